# A mirror won against a source that had reconnected

**What happened.** Seeds 62,500,000,611 and 62,500,001,048, with no libvirt. The source's gateway restarted after the migration's target had been attached. The idle guest
reconnected, and its QEMU began to copy the disk. The copy's first write ended the source's attachment, so a running guest lost its disk.

**Cause.** Block status gives a mirror away, but it counted only from a client that had written, or had opened the volume before the target was attached.
That was to spare a plain migration from a backup tool that starts meanwhile. A guest that had reconnected looked like such a tool.

**Fix.** A client is taken for a tool only if its door had another client when it came. The price is that a tool which opens the source's name after the source has left,
and asks for block status before the target's first write, has that write refused. Repeating the target's `attach` with `--force` mends that.

**What is left.** Without libvirt, a mirror still wins if its source has no connection just then, or has reconnected between its block status and the copy's first write.

**Test.** `block_status_shows_a_mirror_if_its_client_has_come_alone_and_not_if_it_has_joined_another` fails without the fix.
