# Format 8: opening all that release 0.2 stored

**The problem.** 7c67ab9b is released, and stores format 7. Nearly every planned change touches the messages, the monitors' state or
the planner. The live structs were the format, encoded by position, so any such change would have misread old bytes in silence. No
migration had ever been tested: the stand-in release changes no field, and the recorded cluster had been replaced ten times.

## The old log

A monitor that has stopped, even in good order, has entries after its snapshot. It does not know which are committed, since the commit
index is never saved. Applying one runs the planner, and nodes have acted on the maps that came of it.

| option | why not |
| --- | --- |
| Decode old entries into new commands, and apply them by the new rules | A new planner makes another map of the same epoch. That can name a member which lacks acknowledged writes. |
| Require an orderly stop that folds the log | The released program does not fold at a stop, and a crash must be covered too. |
| Each monitor converts its own disk at its start, with all its entries | Monitors' logs differ. One would apply an entry that Raft then discards. It could not go back, either. |
| Ship the old binary, and have it settle the log first | Two programs in the package, and the old control plane for a whole release. |
| **Run Raft over the log as it is, and apply old entries by frozen rules** | Chosen. |

The first entry of format 8 converts the state, so every monitor does it at the same index. A monitor that Raft has elected proposes
that entry, and does not lead until it has applied it. This gave the gate for nothing. Old and new monitors have no links, so only a
quorum of new ones can elect anybody. A monitor marks its records as format 7 until its log first holds something newer. From then on
its promises say 8, and that is the record which the old program checks. A monitor that was away is an ordinary straggler.

The conversion takes an epoch of its own, so that no two maps share one. The log is then folded at once, so a later release can drop
the frozen crate.

**The cost** is 6,900 frozen lines: the state machine, the map and the orders, less all that the compiler showed `apply` not to need.
To check the trimming, a temporary build applied every entry to both the frozen and the live state, while those were still the same,
and compared their bytes. They agreed on 545,945 applied entries in 600 seeds, and in three runs of real clusters. Thirteen of those logs
are kept, with a hash after each entry. Ten were chosen to cover every kind of command that the seeds gave. The three real ones add
snapshots, imports and credentials. No kept log has an enrolment or a migration, so only the copying vouches for those rules.

## From the old state to the new

| option | why not |
| --- | --- |
| Write a `From` for each type | The compiler checks it. But the state has 600 parts, and everyone who changes one must edit it. |
| Re-decode the bytes by position | It misreads in silence. |
| A tree of JSON values, edited by path | JSON has no keys that are structs. A tree of a million volumes would take gigabytes, by our estimate, and paths are not checked. |
| **CBOR bytes, decoded by name, with typed steps before and after** | Chosen. An unchanged field costs no code. |

Going by name has silences of its own: a field that has gone is dropped, a new `Option` is `None`, and a missing field fails only if the
data happens to hold that struct. So `ballast-shape` walks both types through serde, every variant included. A test wants one line in
`differences.txt` for each difference, and another converts made-up states that hold every variant. It caught its first change in the
rebase that landed it. We did not use `serde-reflection`: as we know it, it keys types by their bare names, and needs each nested enum traced by hand.

In the tests' barely optimised build, on a busy machine, once each:

| volumes | state | decoding it | converting it |
| --- | --- | --- | --- |
| 60,000 | 5 MB | 0.09 s | 0.42 s |
| 1,000,000 | 89 MB | 1.6 s | 5.7 s |

A monitor converts about twice: at its start, to learn its peers and who is revoked, and when the old entries have been applied. That
holds up its thread, and may cost an election. It was not tried on a running cluster of that size.

## Disks

A disk holds parts of the map and of messages, but none of those had to change. Freezing the store too would have doubled the frozen
code for nothing. So its types are pinned by their shapes, and may only gain variants. Converting a disk is one checkpoint with a new
number in its root, which took 20 operations on a recorded disk.

**A wrong guess:** that the existing `use_format` was gate enough. It ran in the background after the node had begun to serve, so a new
kind of record could have reached the journal under a root that said 7. The old program would have taken that for damage. A node now
waits for that checkpoint before it records its boot. This was found by reading (k-52). `markers::no_record_reaches_a_journal_until_…` now looks after every event of a start, so it covers a cut at any moment.

## Saying no

The old program accepts a hello from the next format, and would then have misread its messages. It refuses only a peer that says that
a later format is *in use*. So the new program always says so, even before it has had a map. The old log then says "the cluster uses
format 8" also when only one host has been upgraded. That is not quite true, but it is the only refusal that the old program has.
Datagrams need no gate: their keys are drawn at each start, and travel over those links.

An old gateway asks its successor whether it knows format 7 before it reloads. The new one says no, so the guests stay where they are.

## The leap

A restore skipped 2^32 epochs, and a tally counted restores as the epoch divided by that. At 1,000 epochs a second it would count one
every 50 days.

| option | why not |
| --- | --- |
| Only widen the constant | A cluster that format 7 had restored would count fewer restores than its disks do. |
| Widen it, and move a converted cluster's epoch to match | Stamps need consecutive epochs. |
| **Count restores in the map, from where format 7 had come** | Chosen. `LEAP` is then free, and is 2^44: 557 years. |

Incarnations and revisions keep 2^32, since the nodes' incarnations count restores in the same way, and rise only with boots.

## Tests

Four clusters were recorded once from 7c67ab9b, 1.5 MB in all. They keep their credentials, which last five years, so the test sets the
programs' clock with `libfaketime`. Recording an uncommitted entry took three tries. With the followers stopped, the command line's
first question has no answer. A bare request fares no better, since the leader confirms its quorum before it proposes. It worked once
only the follower's saving thread was stopped. The test that wants both fates of that entry is what showed the first record to lack it.

Four faults were planted, and each failed its test: a frozen hash that differs by a bit, two records of the store swapped, a monitor
that writes format 8 alone, and restores that are not carried over. A fifth went unnoticed: forgetting the digests that format 7 kept
of orders. No recorded order's encoding has changed yet, so that test has nothing to catch so far.

In `guest.sh` a Linux guest writes and checks files through NBD, vhost-user-blk and NVMe at once. One host goes forward and back, and
then all take the step. The guest saw no error, after SIGTERM or after SIGKILL. On four nodes with disks in memory the cluster served
again 0.5 s after the new daemons were started, in both runs.

## An attempt to break it

Somebody who had not written the step ran it with the real 0.2.0 under a checked writer, once for each of these cases. All kept every acknowledged write, and ended clean.

- One monitor had an empty disk, or an old one with or without its marker, and another had missed a volume's creation. Those two started first, and never denied that volume.
- A monitor had been added and never started, or had joined and was away, or the cluster was killed 30 ms into the command that removes one.
- The leader, a node and the gateway went forward and back, twice.
- A backup of format 7 was restored after the step, past a deletion and a rollback, with one disk that was never converted. The same was done on a cluster
  that 0.2 had restored, and then again from a backup that was older than that restore.

The API's description has lost no field or route, and no metric's name has gone. What did break was the refusal of replaced guests: see [upgrade-1](bugs/upgrade-1-a-replaced-guest-was-let-in.md).
