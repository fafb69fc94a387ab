# A migration's source lets go, and its target takes nothing

**The problem.** A target's first write used to take the volume, if [a witness or a guess](hand-over.md) called it the guest's. Six losses of data came of that, such as [attach-1](bugs/attach-1-a-failed-migrations-target-took-the-volume.md)
and [k-3](bugs/k-3-a-copier-beat-an-idle-source.md). The question was wrong: a write can be a guest's while another copy of that guest still runs. Only the source or an operator knows that it does not.

| option | outcome |
| --- | --- |
| The target's gateway reports its guest's arrival, and a later write of the source refuses it | Not built. An idle source still loses, and any gateway can make that report ([k-17](bugs/k-17-any-gateway-could-pose-as-a-target.md)). |
| The witness admits a write only in post-copy | Not built. It is still the target's word. |
| A witness on the source says when post-copy has begun | Not built. No hook runs on a source, so every domain would need a process for its whole life. It would spare post-copy its wait. |
| A target takes over from a source whose gateway is silent | Not built. A failed migration and a gateway's restart would then lose data. |
| Only a detach frees an operator's target | Built later, [for a source that has written](#a-close-is-no-proof). |
| **The source departs, closes the volume or is detached, or an operator confirms** | Built. The witness and the questions to the source remain, and can only refuse. |

Most of this is the leader declining to propose, so it holds in format 8 too. Candidates, readers, the doubt about replaced VMs and the end of targets at a save need format 9.

## The pause

A guest wrote one block after another during six runs of `virsh migrate --live` on each transport, the last two with `--p2p`. The table has the longest gap between two writes in each, in seconds by the guest's clock.
That was under libvirt 9.0 with no KVM, on four cores of a machine that was busy with other tests. The new program was a debug build, and the old one a release build.

| | 0.3 | now |
| --- | --- | --- |
| NBD | 0.22, 0.23, 0.20, 0.33, 0.19, 0.34 | 0.32, 0.23, 0.22, 0.19, 0.38, 0.25 |
| vhost-user-blk | 0.19, 0.15, 0.15, 0.16, 0.30, 0.17 | 0.37, 0.38, 0.39, 0.37, 0.23, 0.23 |

Neither a real post-copy migration nor Nova was run.

## Smaller choices

- **A close is a positive word.** An empty list of holders used to count as consent. Now the lane must have known of the target, and have seen a client that can be the source say goodbye. A local NBD client that is killed has not.
- **`volume confirm` is refused while another gateway has the volume open.** The command also vouches for images and for suspended attachments, and is given for lists of volumes, so it must not rob a running source.
- **A domain has one target at a time,** so that a departure can mean only that one. A dead target delays the next migration until its gateway has been silent for five seconds.
- **A reader is no role.** The plan had a role `Reader`. But a restore recalls every attachment that is no owner as a target, two readers on one gateway would have shared a door, and every test for "has an attachment" would have needed an exception. A separate record has none of those faults.
- **`--migrating` does not name its source.** An optional flag would have left the default unsafe, and a required one would break every script. The detach that ends a migration names the source already.
  Our first version doubted only the direct target of a holder that it knew to have been replaced. Seed 62500000202 migrated such a VM a second time, and it inherited the volume. So the doubt now passes on, and a holder that is unknown raises it too.
- **The refusal of a detach is narrow.** Refusing whenever any write waits would break Cinder, and each script that detaches before it ends the source.

## A close is no proof

The first version let any orderly close of the source free its target. Three losses came of that: a [tool's goodbye](bugs/mends4-6-a-look-at-a-lost-sources-disk.md), a [crash](bugs/mends4-7-a-vhost-sources-crash-frees-its-target.md) and a [shutdown after a failed migration](bugs/k-60-a-shut-down-source-freed-its-target.md).

| option | outcome |
| --- | --- |
| A close counts only if the target's write was already waiting | Not built. The source may have written just before that write came. |
| On vhost-user-blk it counts if the rings stopped while QEMU logged dirty pages | Not built. A save to a file looks the same, and NBD has no such sign. |
| No close counts | Not built. A bare source that has only read would need an operator for nothing. |
| **It counts only if the source has written nothing since the target was attached** | Built. The target's guest then cannot have missed a write, whatever has become of the migration. |

The documented steps, Cinder and the hook all end with a detach or a departure, so none needs a further command. The price is that a close is no longer always enough, as release 0.3 promised: the scenario `one-side-writes` and two tests had relied on that.
One thing nearly went wrong: if a source that had written were reported as lost, its detach would be refused while a trim waited.
So the lane says which it is, and the leader remembers that for the detach alone. A new leader, or one in format 8, refuses that detach and names the command to run.

Two cases are left, and each has a test that is expected to fail.

- **The source of a failed migration is detached before its target.** The orders and requests are then those of a completed one: attach the target, the source writes, the source closes, detach it, the target writes. Cinder's migration is that very sequence and must need no operator, so no default can refuse it.
- **A copy between two gateways of a shared volume.** One sharer asks for block status and reads a range, as its backup would, and another writes that range. On one gateway we refuse that, at the price of a rare needless `EPERM`.
  Across gateways it would take a question to every holder before a sharer's first large write, which would then stall without a quorum, against P39. That was not built.

## What is left

A copier with small writes is freed if it still waits when its source is detached. A new leader knows of a waiting copy only once its gateway has repeated the request, so a detach just after an election is not refused.

The simulator's VMs share a volume only between the two sides of a migration (k-98).

## A search of seeds

Of 1,500 new seeds with VMs, none let a replaced VM, a mirror or a stranded target write. Seven never converged, each in an order that its operator kept repeating. By reading, the order had been refused, and a refusal is now final for its key.
The operator now gives it anew. Those seven then passed, but on a later commit, where a seed is another run.

We then gave the VMs second lanes, reloads, peers on TCP, successors on one gateway and sharing, in a range of seeds of their own. Two of the first 100 failed, because our reload reported its clients as kept before they were open again, which the daemon does not.
With that corrected, 400 passed. We have not shown that these seeds fail without the fixes.
