# cinder-1 to cinder-4: a host that Cinder had forced off wrote to the reverted volume, and smaller faults

| id | how it showed | cause | fix |
| --- | --- | --- | --- |
| cinder-1 | after a forced detach, a revert and a new attachment to the same host, a write from before the detach landed | Linux 6.1 keeps a refused controller, and the driver allowed the same name again | each attachment has [its own name](../nvme-tokens.md), which is refused for ever once it has ended |
| cinder-2 | just after `extend_volume`, the host saw the old size in 9 tries of 10, and Nova asks only once | the monitors answer before the gateway has heard | the driver waits until no gateway is `unaware`, and fails after 15 s |
| cinder-3 | with a name for `ballast_gateway_address`, os-brick found no device | os-brick compares the text with a number | the option takes only an IP address |
| cinder-4 | the driver refused a `client.toml` that the command accepts | it began with a byte-order mark | the mark is skipped |

**Tests.** `a_host_that_cinder_has_migrated_from_evacuated_or_forced_off_never_writes_again` runs `packaging/cinder/tests/moves.py` under Cinder, with os-brick in a Linux 6.1 guest. It has a step for each, which was seen to fail with the old driver.
`nvme_tokens.rs` gives the same orders by hand, to Linux 6.1 and 6.12.

**Afterwards.** The reproducer gives the old driver's orders by hand, with the bare name. Its write no longer lands either, because the rollback bars that name on the gateway.

**What is left.** `nvme disallow` and then `nvme allow` still let a host's old controller back in, unless the volume has changed meanwhile and so barred that name. That is what allowing a host means. An attachment is the way to end one for good.
