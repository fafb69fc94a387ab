# Are the changed tests and the simulator's checks still as strict as before?

A model that had changed none of them compared f88cd10a with de972f63. This follows [the fourth comparison](changed-tests-4.md). It was done by reading, except for one count below.

No assertion, limit, recorded seed or rule of a checker has been eased. The simulated operator covers a little less than it did.

| What | How it differs | Verdict |
|---|---|---|
| The simulated operator (seeds4-5) | It no longer forces a bare VM's target if a third VM's write may have replaced the source. That is right, since `--force` is the operator's word. But `has_rival` also counts a write that was refused, and the migration still counts as done though both sides are shut down. In 74 seeds from 62500000000 on, the step came 8 times and forced the target each time. | **It covers a little less.** To count only writes that had no answer or landed would restore that. Its test demands that a target with no rival is forced. |
| The simulated operator (seeds4-6) | It repeats the order that makes its volume, if that is refused for lack of failure domains. | It is as strict. An operator that never gets through fails the seed. |
| `seed/vms/vm.rs` (seeds4-3) | A VM answers `Doubted` if it is alive and can reach its gateway, by the same test that decides whether it keeps its connection. One that is away gives no answer. The answer waits while the gateway is paused. | It is as strict. A target that used to wait for ever now goes on, so the checker sees more writes. The answer comes at once, so no seed plays a probe that is slow. |
| `check/writers.rs` | It gains `has_rival`, which only the operator calls. | It is as strict. |
| The check of the kernel's log (ci-10) | The driver's line about a missing path is excused for any opcode. The block layer's "transport error" now fails every test that checks the log, unless this test finds it to be of a read-ahead. | It is stricter for plain reads, and as strict for writes, with one gap. Linux limits the rate of both lines separately, so in a burst a write's line from the block layer could be dropped while the driver's is kept and excused. The guest's check of its files remains. |
| Guests' tests that pause a gateway (ci-11) | Five places now wait until every thread of the gateway has stopped. | They are as strict, and the fault is now sure to have begun. |
| `a-dry-run-passes-two-disks-of-one-name.py` | It was deleted, and had no row. `a_dry_run_is_refused_as_its_join_would_be_and_uses_nothing_up` demands the refusal and its words. | Nothing that CI ran is lost. |
| `busy/rig.py` | It gives `up` `--force`, so that its new, slow disks are not read through. | It is as strict. Its faults, load and limits are the same. |
| `scripts.txt` and `failed_seeds.txt` | They only gain rows. The new rows of open bugs are expected to fail, or only report. No older row has changed. | They are as strict. |

The other changes add tests: of restores, of checkpoints beside a rebuild, of the yardstick, of promise 5 and of open bugs. `guarantees.md` has not changed, and nor has the wording of any promise. The row of P95 names one more test that is expected to fail.

## Later changes

Another model, which had changed none of them, compared de972f63 with 5ab9e5c2 by reading. No assertion, limit, workload or seed has been eased, and no test was deleted.

| What | How it differs | Verdict |
|---|---|---|
| `scripts.txt` | The rows of tools5-5 and fronts5-5 must now pass. A new row expects fronts5-5 to fail over TCP. | It is stricter. |
| `a-former-owner-writes-beside-the-next.py` | It gains the option `tcp`, and does the same as before without it. | It is as strict. |
| `no_confirmation_chooses_between_two_instances_that_restores_forgot` | It also restarts each gateway, and forgets guests, on copies of its state. | It is stricter. |
| `nextest.toml` | The script of core5-4 runs last, and with fewer tests beside it. | Its load and limit are the same. It only reports, and may show its bug less often on a quieter machine. |

The other changes add tests. The fix of ci-12 changes the node, and not the test that failed.
