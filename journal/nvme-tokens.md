# Tokens in NVMe's names, and Cinder's attachments

**The problem.** The Cinder driver allowed a host a volume's one name, and disallowed it again. Linux 6.1 keeps a refused controller and its writes, and goes on trying.
So after a forced detach, a revert and a new attachment to the same host, [the old write landed](bugs/cinder-1-a-forced-off-host-came-back.md). The subsystem's name now has an attachment's token, `VOLUME~TOKEN`.

## Who may use a token

| option | verdict |
| --- | --- |
| the driver attaches, and also allows the host as before | Not built. Allowing a host opens the bare name to it, so a controller from before the upgrade would come back. The driver could not tell such hosts from its own either. |
| the same, but a host that holds an attachment is refused the bare name | Not built. A gateway that has the volume open decides by itself, and does not know of a token until that has been used there. |
| whoever knows the token may use it | Not built. A token is in `sysfs` and in logs, so it is no secret. |
| **an attachment whose holder is an NQN admits that host, by that token, and nothing else** | Chosen. One order attaches, and one detaches. A host that the volume names is exactly one that was attached before the upgrade. |

A token that has any other holder is for the hosts that the volume names. Discovery gives a holder its token, so `nvme connect-all` works.

The namespace's UUID is that of the bare name with a CRC-64 of the token mixed in, so a bare name's has not changed. Without that, Linux makes no disk for a new controller while the old one is still trying.

**A wrong guess.** We expected a token to need nothing more of the gateway. But a lane took all of a host's queues on one volume for one client, because a new controller ends the old.
That holds only for one name. On a shared volume, a host that died under the bare name and came back under a token had its old write land on its new one. A test showed it before any release did.
Two names are now two clients, and the older must show that it is alive. Having one end the other would have let a stale controller and its successor end each other for ever.

## The pings stay

They could go only if every NVMe writer had a token. But `nvme allow` and the bare name are documented, volumes that Cinder attached earlier use them, and the hosts of a shared volume still arrive beside each other.
Without the pings, a dead host's write could again pass a proxy and [land on its successor's](bugs/guests-8b-a-proxy-hides-a-death.md). So their 78 lines stay.
The event now names a vendor's log, 0xC0, which a host can read. A second ping does not wait for that, since Linux never reads it. We did not have the specification's text at hand.

## What the driver asks for

| Cinder's call | the driver's order |
| --- | --- |
| the first host, the same call again, or a second instance on that host | a plain attachment for the host's NQN, which gives the same token each time |
| another host, with multiattach | the volume is shared, and that host gets its own token |
| another host, without it | Cinder allows that only for a live migration, so the attachment is `migrating` |
| the same, but Cinder knows of no other host | its state has been reset, so the other hosts are detached first |
| a host's last instance leaves, is evacuated or is forced off | a detach, which returns once no write of that host can land |
| a revert or a deletion | every host is detached first. An operator's own attachment still stops it |

A live migration used to share the volume, which let both sides write. Keeping that, with a token for each, would have been less to change, and would spare the guest's first write its wait for the monitors.
But then nothing would stop a source that was wrongly resumed. Nova leaves Cinder's volumes out when it copies disks, so the target's first write is its guest's. That is from our knowledge of Nova, which has not been run here.

The driver still counts a host's instances in Cinder's database. A token for each instance would need no counting, but the driver's two calls are not told which instance they are for.

## An independent attempt

A reviewer followed the operators' page with Linux 6.1. The bare name and a second gateway refused the host. Its gateway was paused under four writers, another holder was forced in, and the host was then attached again beside its old controller. No old write landed.

`nvme connect-all` failed, though this page said that it works: nobody had run it. Discovery said that a secure channel was "not required", and nvme-cli then asked the kernel for `tls`. It now says nothing of one, and a test runs the command.
