# streams-6: containers were taken for disks

**How it showed.** Without `--raw`, a file such as `debian.raw.xz`, a VMDK or a gzipped backup got the advice to pass `--raw`. With it, the import said "Imported", and the volume held
the container's bytes. A restore from a compressed backup thus succeeded and was useless.

**Cause.** The guard knew one signature, qcow2's, and `--size` switched even that off, so nothing that came through a pipe was looked at.

**Fix.** Every raw import is looked at, from a file or a pipe (`ballast/src/backup/container.rs`). A container is refused, with the step that gets the disk out of it. Without `--raw` it gets
the same advice, in place of the advice to pass `--raw`. `--as-is` imports any bytes, since a guest may begin its disk with whatever it likes.

| option | why not, or why |
| --- | --- |
| Decompress and convert inside `import` | Five codecs and eight image formats, with backing files, are what `xz` and `qemu-img` are for. A raw import also needs its size first, which most compressed files do not give. |
| Refuse all that the library recognises | It has some hundreds of signatures, and several are two bytes long. `MZ` begins some bootable ISOs. |
| **Refuse the library's archives, compressed files and disk images, and web pages** | Chosen. ISO 9660 and SquashFS pass, since a guest mounts those as they are. |

**A wrong guess.** We expected the `file-format` crate to be enough. It looks for `connectix` where a VHD has `conectix`, and lacks QED, Parallels and Proxmox's VMA. So a short table stands beside it,
which also has VDI's true signature and VMDK's descriptor. A fixed VHD, as Azure gives them, has no header at all: it is the raw disk with one more sector, which would have put
the GPT's second copy in the wrong place. So the last sector is checked too: before the copying for a file, and at its end for a pipe.

The first version read 64 KiB before it looked at any input. A stream that came slowly through a pipe then did not begin, which `an_import_that_has_lost_its_volume…` caught.

**Tests.** `a_disk_in_a_container_is_refused_with_advice_from_a_file_or_a_pipe` makes 21 kinds of file with the real tools, but for a web page. Two more tests in `guests/containers.rs` cover our own streams,
file systems and `--as-is`. The signatures of DMG and VMA have not been tried on real files.

**Cost.** A disk that begins with random bytes, as with plain dm-crypt, matches one of the short signatures about once in ten thousand, and then needs `--as-is`.

**An attempt to break it** tried some 35 kinds of file. It still said "Imported" for the output of `pzstd`, a tar of the oldest kind, error messages in plain text or JSON, and made-up
files with the signatures of `lz4 -l`, zlib, `age`, `openssl enc`, Partclone and Android's sparse images. No table will know them all. But a disk has whole sectors, and a compressed
or encrypted file seldom has, so any other length now needs `--as-is`. The two codecs' signatures were added too. **What is left** is an unknown container
that happens to have whole sectors, as that tar always does.
