# Another base of the same name

This covers streams-1, which broke P71 and P93, and streams-4, which is what is left of it.

**How it showed.** Two volumes each had a snapshot `monday`. An increment of one was imported into the other. The command exited 0, and the new snapshot was a mixture of the two disks.

**Cause.** A stream gave only the name of its base.

**Fix.** An increment now carries the SHA-256 of its base's blocks that are not zeroes, with their offsets. The import computes the same of its own snapshot before it writes anything.
A digest needs no state, and accepts a base with the right bytes however they came there, as from a raw image. The code is in `ballast/src/backup/contents.rs`.

**Test.** `an_increment_is_refused_by_another_base_of_the_same_name`, whose bases differ in one byte, was seen to fail without the fix. The import that first showed the bug is now refused.

**Cost.** It is large: the export and the import of an increment each read all that the base holds, and of a clone its whole size. One changed byte over 512 MiB of data took 2.5 s to export, where it takes 0.03 s
without the digest, in a debug build on a busy machine. A lost block in the base fails the command too. `--by-name` does as before, for those who accept the risk.
An identity that the monitors kept for each imported snapshot would be cheap, and has not been built. The digest is one more field in the stream's first record, so earlier streams can still be read, by name.

**streams-4.** `rbd export-diff` writes two names, a size and the changed bytes. Two images that differ only where neither changed therefore give the very same diff, and no reader
of it can take one and refuse the other. We first gave up there, and took such diffs in silence. That was the wrong conclusion: a reader that cannot tell can refuse both.

An increment without a digest is now refused unless the import is given `--by-name`. That covers Ceph's diffs, and our own streams that were exported with that flag, which had switched off
the importer's check without the importer's consent. The flag will become a habit, and the guide had every image's snapshots called `1`, `2` and `last`, which is the worst case. It now puts the image's
name into each, so a diff that goes to the wrong volume is out of order even with the flag. An import that runs `rbd` itself and records the image's id would need no flag, and has not been built.

`a_diff_of_cephs_is_refused_by_another_base_of_the_same_name` was expected to fail, and now passes. The cost is one flag in every script that imports Ceph's diffs.
