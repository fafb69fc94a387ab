# mends17-4: a moved attachment outdated a sound image

**Found by** [an attempt to break the fix of fronts3-7](../checks/mends17.md).

**How it showed.** A saved domain's volume was detached and attached again, to move it to another gateway. Its image was refused, though nothing had been written.

**Cause.** Any new owner outdated the volume's images. That is right for a domain, which is about to run, but an operator attaches the volume before the restore.

**Fix.** In format 9 an operator's attachment outdates nothing. A domain's start on its token does, as [mends17-3](mends17-3-a-replaced-vms-image-is-restored-onto-a.md) has it, and so does any first write.

**Tests.** `a_new_attachment_outdates_an_image_only_by_its_use`, and `leads/a-moved-attachment-outdates-a-sound-image.py` under libvirt.

**Cost.** If some image still fits, the first write of a token's client that has no hook needs the monitors, as a bare name's does.
