# leads-16, field-9: some tar archives were imported as disks

**Found by** the independent check of the Cinder driver and imports at 62589170.

**How it showed.** `import --raw` took an archive from `tar --format v7` or `tar --label` for a disk, and likewise a padded LZMA file.

**Cause.** Tar was known only by the word `ustar`, which those headers lack.

**Fix.** A first sector whose tar checksum is right is an archive, and LZMA's usual first bytes are known. We did not accept only known partition tables and file systems, since a database's or an encrypted disk has neither. So a container that nobody has named, with whole sectors, is still taken byte for byte.

**Test.** Three more rows of `CONTAINERS` in `guests/containers.rs`.
