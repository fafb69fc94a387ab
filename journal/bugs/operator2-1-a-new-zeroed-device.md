# operator2-1 and operator2-2: a zeroed device was refused, and an operator's credential was passed over

| id | how it showed | cause | fix |
| --- | --- | --- | --- |
| operator2-1 | a node of `up` that was run again on a new, zeroed loop device behind the same name exited, although it must rejoin with no command | since [operator-8](operator-7-disks-were-taken-by-name.md) a node formatted no device but the one on record | under `up` it reads such a device to its end, and formats it if all is zeroes. Nodes that have joined are as strict as before |
| operator2-2 | a daemon kept a credential that a fast clock had signed, even a revoked one, in place of the operator's replacement. After a renewal by a slow clock, a restart went back to the older one | of the file in `/etc` and the renewed one, the later expiry won | the renewed file names the certificate that it stands in for, and is used while that is the one in `/etc`, or that one has ended |

**Tests.** `a_node_of_up_rejoins_unbidden_on_a_new_device_of_zeroes_and_on_no_other` in `operators/disks.rs`, and
`the_credential_that_came_last_is_used_whatever_its_signers_clock_said` in `renewal.rs`. Each fails without its fix.

**Cost.** A node of `up` reads a new device once before it formats it. A new device that is blank only at its ends is still refused.

**Attacked.** By reading only. The node opens the device exclusively, reads and formats it through that one descriptor, and takes an error for data. No way was found for it to format anything but zeroes.
