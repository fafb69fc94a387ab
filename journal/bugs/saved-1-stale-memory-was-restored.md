# Stale memory was restored onto a disk that had changed

A reviewer found both with real libvirt 9.0, before the hook's check of saved domains was released.

**A boot that failed vouched for any image.** Save a domain, write its volume, and see the restore refused. Then try a plain start that fails after the hook, as for a missing file. The same restore now passed.
The hook released every domain that had failed to start as if it had been saved, so that a failed restore could be tried again. It now does that only between a restore's `prepare` and its `started`.
So where the hook cannot read libvirt's record, a save now vouches for nothing, and `volume confirm` is needed.

**`managedsave` was not safe, though we said so.** It keeps one image, but one on each hypervisor. Save on A, boot and save on B, and `virsh start` on A resumed A's old image, since the domain's UUID was the same.
`libvirt-guests` does both steps unasked when a host restarts. The monitors now record which gateway's save is the current one, and which gateways have made a save that nobody has restored. One of the latter is refused, unless the current save is its own.

| option | why not |
| --- | --- |
| restore only where the domain was saved | it would end moving a domain by its image |
| forget a hypervisor's image when a domain boots there | the hook cannot tell `--force-boot`, which discards the image, from `virsh create`, which we believe leaves it |

The price is one needless refusal: a hypervisor that has discarded its image is refused another's, until `volume confirm`. Two files from `virsh save` still cannot be told apart.

The tests are `a_boot_that_fails_lets_in_no_image_that_was_out_of_date` and `a_hypervisor_does_not_resume_its_own_image…`, in `crates/ballast/tests/guests`.
