# Alarms that can be believed

## The problem

A trial as a cloud's operator found that the figures an operator would page on were false.

- Four nodes gave ENOSPC with their disks 73% full. `health` exited with 0, and the alert waited for 85%.
- On hosts of 512 MiB, 2 GiB and 2 GiB, `df` promised 1,331 MiB and tenants got 414. Cinder then still saw 936 MiB free.
- `health` exited with 0 with one rack of three gone. `status` listed its disks one by one, and said both that they would be rebuilt and that one could not be.
- A rollback left no event, and no event said who had ordered it.
- A revoked gateway blamed the monitors' quorum.

The first two have one cause. Five places (`df`, the diagnosis, `volume create`, the alert and Cinder) each made their own sum from the raw disks.

## Space

`admin/space.rs` now works it out once. New data falls evenly on the groups, so a disk that is home to `h` of `g` groups and has `f` bytes left for tenants
admits `f * g / h` more. The least of those is what can be written. What the other disks have beyond it is shown as unusable.

| option | why not |
| --- | --- |
| the sum over three, less the reserve | mends the first case, and leaves the second at three times the truth |
| the best placement that the disks would allow | it is not the placement in use, and ignores weights and chance |
| each node reports its own room | it is exact for a live node, but an absent home holds writes back too, and would need this sum anyway |

The tests in `operators/space.rs` write until the first ENOSPC:

| disks | the old sum promised | `df` now promises | tenants got |
| --- | --- | --- | --- |
| four of 256 MiB | 272 MiB | 198.3 MiB | 191.5 MiB |
| 256 MiB, 1 GiB and 1 GiB | 640 MiB | 197.5 MiB | 197.5 MiB |

The 3% in the first row is chance, since only 766 pieces fell on four disks. It shrinks as the square root of the number of chunks.

Whether a loss would fit is asked of `check_room_on`, which is what later decides the rebuild, so the two cannot disagree. Asking it for every host costs the square of the fleet.
It is asked for the largest, and for the one that leaves its failure domain smallest. An odd mix of weights could make a third one worse.

## Health

Each finding has a `kind` and makes the cluster healthy, degraded or failing. The metrics export the findings, so the alerts on space have no thresholds of their own.
Nagios's exit statuses (1 for a warning, 2 for critical) were considered. But 1 has been released as "needs attention now", and 2 is a wrong command line, so degraded is 3.
A third level was needed for advice: without it, a cluster of four racks would be degraded for good once it was two thirds full, and a rolling restart that waits for 0 would hang.

Every alert has a test that causes its fault under a real Prometheus, with two seconds for each minute, and compares the set of alerts that ever fired.
Writing them showed that a host in maintenance would fire `BallastSlowDisk` and `BallastNodeDown`, and that a change of leader restarted most rules' `for`.
The first run fired `BallastNoQuorum` in every test. That was the test's fault: Prometheus waits five seconds before its first scrape, which in quick time is a lost quorum.

## Events

An order carries its giver's name through the log. Whatever is recorded while it is carried out gets that name, and an order that records nothing is described
by an exhaustive `match`, so that a new kind cannot be forgotten. Recording in the API's server was simpler, but would lose the record with that monitor, and would record retries.
One ring of 4,096 would be emptied by one night's snapshots, so events that leave it go to two further rings, for orders and for verdicts.

## Taking a gateway back

| option | why not |
| --- | --- |
| `join` with a new token | whoever holds any token could take the name of a revoked gateway, and the volumes granted to it |
| issue a new credential | it needs a file copied to the hypervisor, as before |
| **make the latest certificate good again** | chosen. Daemons' sets of revoked certificates could only grow, and now follow the newest map |

## Commands with 60,000 volumes

`bench/commands --nodes 4 --orders 100 --runs 3` gave these medians, with 60 volumes busy. It was a test build, with the whole cluster on two cores of a crowded machine, so they are only upper bounds.

| `status` | `health` | `df` | `top` | `events` | `volume list` | the same as JSON | `volume explain` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 58 ms | 47 ms | 48 ms | 57 ms | 19 ms | 430 ms | 184 ms | 34 ms |
