# Which signing key counts

**The problem.** Each monitor judged and signed by its own copy of `authority.pem`, and drew its own serial numbers. Six bugs came of that:
guards-1 to guards-4, guards-9 and mons-3, which are in [the list](bugs/README.md).

## Where the fact is kept

Only the last design was built. The others were dropped on paper.

| design | verdict |
| --- | --- |
| A list of the keys that count, in format 9's state | It would begin only at `upgrade finish`, reach no node, and after a restore from an earlier backup it would refuse the new key. |
| The old key's two demotions, as revoked serial numbers | It needs no format, reaches every daemon with the map, and outlasts a restore as any revocation does. A restore that loses it falls back on the files, and locks nobody out. |

The first monitor that signs from the file of `switch` revokes the number that means "displaced". If the command did that, the loss of its directory before the copy would leave no key to sign with.
`finish` itself revokes the one that means "retired". Whoever has the old key is an admin too, so that order takes a credential that the new key has signed for itself, and retires only a key that is older than that one.
The API revokes such a number in no other way.

**The first build** had no such order. The first monitor that signed from a step's file recorded that step. An independent check then left the old file on the first monitor alone, which answered every renewal, so that nobody recorded `finish`
([mends7-2](bugs/mends7-2-a-stale-first-monitor-undid-finish.md)).

**A wrong guess** was that a monitor could tell the old key from the order of the two in its files. A stale file beside a renewed credential is the mirror image of a new file
beside an old credential, so that would have displaced the new key. The certificates' dates tell them apart, and `begin` now makes sure that the new one's is later.

A file counts only if it is within one step of the monitor's own credential. Otherwise one early copy of `authority.next.pem` would give daemons credentials that trust none of their peers.

## One certificate for a request

The serial number is a keyed hash of the caller, its idempotency key and its public key, and the leader answers a number that is on record without a proposal.
To use the caller's key as the order's own would have let a daemon fill the monitors' table of answers with keys that have no date.

The reports proposed only that much, which covers a client's copies but not its retry after seven seconds, or after a crash. So a daemon also saves its next private key before it asks.

## Under faults

With the first build, the documented procedure was run eight times on real processes, while monitors were stalled for 0.3 to 8 s or cut off, and daemons of every role were killed. No certificate was revoked in any run, every daemon took each step,
and the old admin was refused afterwards. One command had to be given again. Two of the runs went on to a restore from before `begin`, and then to a second replacement.
Three more runs passed once `finish` recorded the retirement itself. So did one replacement in format 8 with nodes of 0.3, which was followed by a downgrade, an upgrade and another replacement.

## Costs

- Every question to the API now takes one more round of the quorum, for the caller's standing, and a signature takes one or two more. None touches a disk. They were not timed.
- Each demotion shows in `events` as a revoked certificate with a number of 19 or 20 digits.

## What is left

- If `switch`'s first signature is a daemon's, while another monitor is slow and still has the file of `begin`, that daemon may get one answer from each, and later be taken for a thief. The procedure has the operator renew first, which a stale monitor passes on to another.
- A replacement that 0.3 began on a machine whose clock was behind the cluster's founding has its two dates the wrong way round. Finish it before the upgrade.
- `status` does not name a monitor whose file is stale. It only passes its signing on to the others.
