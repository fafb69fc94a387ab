# fronts5-5: a former owner writes beside the next

**This bug is open.** [A check of the clients and connectors](../checks/fronts5.md) found it.

**How it shows.** A domain's private volume is unplugged and detached, and a second domain on that hypervisor starts with it. If it is plugged into the first again, both write it, and nothing warns of that.

**Cause.** The first domain's `.held` and `.clients` notes outlive the detach. `clients::meet` asks every domain that has a note, so it takes that QEMU for the holder of the attachment.

**A fix to try.** Remove other domains' notes of a private volume when one is attached to it. None has been tried.

**Test.** `leads/a-former-owner-writes-beside-the-next.py` is expected to fail.
