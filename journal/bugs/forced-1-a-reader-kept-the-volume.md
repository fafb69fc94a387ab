# A reader kept a volume from the holder that had been forced in

**What happened.** A volume had an attachment, and its VM was down. Some client opened the bare name, which may be read: a backup, or a second VM that
was started by mistake and paused at its first write. `volume attach --force` returned a name, but every other gateway refused that name, because the
volume was open. No order helped. Found by reading, and seen with qemu-io on real processes.

**Cause.** A forced attach cut off the bare name's clients only if the volume had no attachment. It took them for harmless otherwise, since they cannot
write. But a reader holds the volume's lease as a writer does.

**Fix.** A forced attach always cuts them off and bars their gateway, unless the volume is shared. So a backup that reads by the bare name fails if
somebody forces an attach meanwhile, even for the same holder.

**Test.** `a_forced_attach_cuts_off_a_client_of_the_bare_name_though_the_volume_has_an_attachment` fails without the fix. The [seeds with VMs](../stale-guests-in-seeds.md) have such readers too.
