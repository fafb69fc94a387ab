# mends17-3: a replaced VM's image was restored onto a token

**Found by** [an attempt to break the fix of fronts3-7](../checks/mends17.md).

**How it showed.** A domain whose disk had a token was replaced, and only then saved. Its image was restored with the successor's token, and overwrote the successor's data.

**Cause.** The hook reported such a disk as one that the domain only read. The monitors vouch for any reader's save, and take no note of a reader's run. By reading, that left two more holes.
A stranded migration's target could be saved and restored. And a `<shareable/>` disk's image, which no write outdates, could be restored any number of times.

**Fix.** The hook names the token when such a domain begins, is saved or fails to be restored, and its images follow a writer's rules. A save counts only if that attachment may write on that gateway.
A token that has ended never stands again, so the domain cannot have been replaced meanwhile. A start outdates the earlier images, and a restore uses its image up unless the guest never runs.

**Tests.** `a_save_on_a_token_counts_only_while_that_may_write`, `an_image_on_a_token_is_restored_again_only_if_its_guest_has_never_run`, and `leads/a-replaced-vms-image-is-restored-onto-a-token.py` under libvirt. `leads/a-failed-restore-on-a-token-is-tried-again.py` has the rightful retry.

**Cost.** Format 9 has two more steps, and a token in each save. An image on a token can be restored only once, even if its guest then writes nothing, as is so for a bare name.
In return the first write after a restore no longer needs the monitors, which was half of attach-10.
