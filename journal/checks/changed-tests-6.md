# Are the tests that changed since release 0.4 still as strict as before?

A model that had changed none of them compared 524804dc with 228f561d. This follows [the fifth comparison](changed-tests-5.md). It was done by reading, and no test was run.

No limit, seed or workload of the simulator has been eased, and no rule of a checker has changed. Six things cover less than they did. Paths are under `crates/`.

## What covers less

| What | How it differs | To restore it |
|---|---|---|
| `monitor/src/state/recovery/restore/tests/histories.rs:225` | The search of 500 histories of restores ran in the newest format. It still names format 9, so it meets none of format 10's rules. The same holds for `salvage.rs`, `rights.rs`, `originals.rs` and `access/saves/tests.rs`. | Run them in `Format::OLDEST` and `Format::NEWEST`. |
| `monitor/src/state/recovery/restore/tests/sharers.rs:31` | The whole file moved from format 9 to 10. Format 9's rules for sharers differ in two places and are in force until `upgrade finish`. Of these tests, none now runs them. | Run both formats. In 9, keep the two old lists of held targets, and expect mends22-4 and mends24-1 to show. |
| `monitor/src/applier/tests.rs:69` | After every entry, the fold was compared byte for byte with the frozen crate's own state. That has gone. The comparison of conversions was always of every sixteenth entry, and now covers format 8 too. | Apply each entry to a `format7::State` as well, and compare it with `applier.encode(&view)` outside the `if`. |
| Five scenarios that bare names or a confirmation still allow | Each now shows only the refusal or the safe way. They are `guests/bars.rs:392` (k-61), `guests/late.rs:315` (X48), `guests/nvme.rs:196` (X61, whose last assertion has gone), `two-qemus-write-one-private-volume.py container` and `a-failed-migrations-target-writes-a-multiattach-volume.py several beside`. All were expected to show a bug, so no promise has lost its guard. But nothing records what `trust-bare-names`, `forget-guests` and `ballast_trust_migrations` give up. | Add each old body with its setting or confirmation, as `should_panic` or `always`. |
| `node/src/scheduler/mod.rs`, two tests of a long repair | `repair_stays_at_its_floor_if_only_that_keeps_the_promise` demanded a p99 under twice the baseline. `repair_leaves_its_floor_if_tenants_are_far_later_whatever_it_does` allowed repair to add a quarter. Their successors in `pacer.rs` judge the pacer by its own `LATE_SHARE` and `LEAST_SHARE`, so they pass if those are loosened. The simulator's limits on repair have not changed. But the new brake [misses promise 5](../own-harm.md#on-real-processes) on some disks, where the old one kept it. | Assert the figures themselves there, such as a late share under 0.36%. |
| `elections-put-a-rebuild-off-for-ever.py` (core4-4) | It was deleted when its bug was mended. It only reported, and a test in the simulator now demands more. But no test restarts real leaders during the wait. | It is back, on the new rig, as `never`. |

The search of histories, the comparison with format 7 and the pacer's figures have since been restored. So have the tests of restores, sharers and saves, which now run in both formats, and the five scenarios, which show what each setting or confirmation gives up.

## The step from 0.3 to 0.4, which is now the step from 0.4

| What | How it differs | Verdict |
|---|---|---|
| The rolling upgrades, `in_both_formats`, and the scripts of tools4-2 and tools5-2 | They run 0.4, or formats 9 and 10, with the same faults and limits. | They are as strict. |
| The script of k-67 | It goes from 0.3 through 0.4 to this release. | It is stricter. |
| `no_inquiry_is_sent_in_format_8` | It was removed. No gateway runs in format 8 now. | We agree. |
| `release_0_3_gets_a_sessions_changes_in_its_state` | The conversion for a reload to 0.3 has gone with its assertions. The two reloads remain. | We agree. |
| `that_search_finds_what_the_rules_of_format_8_lose` | The same ten seeds must now find the loss when the nodes' rewrites are forgotten. | It is as strict, since it still shows that the search can fail. |
| `two_nodes_of_one_domain…`, `writes_that_were_given_up…`, `a_domains_volume_is_not_shared…` | They expect format 9's result, exactly. | They are as strict. |
| mons-4 | It must now pass, since this release converts format 8 as it starts. | It is stricter. Its row in [the list of bugs](../bugs/README.md) still says "partly". |
| The records of format 7 | They must also finish the upgrade, and keep their contents. | They are stricter. |
| The record `stopped` of format 8 (`old-clusters/open.sh:42`) | It is new. It ignores any monitor's certificate that the record did not list, however many there are. | Nothing is lost. One for each monitor would be tolerance enough. |
| The tests of the conversion, and the pinned entries of 0.3 | They moved to `format8`, or stayed under new names. | They are as strict. |
| `power_cuts.rs` | It demands five mixtures in place of three. | It is stricter. |

## The new refusals

| What | How it differs | Verdict |
|---|---|---|
| Tests and scripts that write a bare name from afar or into a container, but for the five above | They set `trust-bare-names`, and do what they did. New cases demand the refusal on NBD, NVMe and vhost. | They are as strict. We found none that passes only because its writer is now refused. |
| Three tests of proxies in `late.rs` | A successor on another machine now closes the old client, and they demand that. One on the same machine is tested as before. | They are as strict. |
| A sharer's migration with a write in doubt | The old scenarios share the volume only after the crash. New ones demand that the migration waits, and then that the bytes are right. | They are as strict, and record-3b must now pass. |
| Targets beside a stranded sharer | They must wait, and are then confirmed. The old outcome is demanded after that. | They are stricter. |
| `a-neighbour-strands-a-migrations-target.py abort` | It sets `ballast_trust_migrations`. | It is as strict. |
| tools5-3, mends22-2, fronts5-5 over TCP | They must now pass. tools5-3 follows the way that its refusal names. | They are stricter. |

## The rig and the schedule

| What | How it differs | Verdict |
|---|---|---|
| The thirteen rigs | The scripts keep their nodes, disks' sizes, signals, loads and verdicts. Only the time after which a script is taken to hang has grown in `leaves/`, from 175 to 300 s. Some waits poll more often. | They are as strict. |
| `check.cc`, `client.cc`, `flakydisk.c` | They were deleted, and no script used them. | Nothing that CI ran is lost. |
| The parts of `scripts/test-all` | Each filter excludes those before it, the last is `all()`, and the simulator's package has a part of its own. | Every test runs once, with no retry. |
| Its verdict | A part that fails, matches no test, cannot be built or never starts fails the run. | We found no way to lose a failure. |
| The simulator's profile | It is optimised, and keeps debug assertions and overflow checks. A hang is ended after 40 minutes, and not 15. The searches have their old ranges. | It is as strict. The searches in `seeds.rs` take a thread for each core whatever `RAYON_NUM_THREADS` says, so they may use more memory than is reserved. |
| Two new tests of backups | They need micromamba. Without it they are skipped by hand, and fail in CI. | No failure is hidden. |

## The brake, the leaves and the cold start

| What | How it differs | Verdict |
|---|---|---|
| `a_copy_that_takes_long_is_not_given_up` | It writes eight times as much, so that the copy still takes over 6 s. Its limits are the same. | It is as strict. It is the only older test in `sim/tests` that changed. |
| The snapshots' workload | One snapshot in four is taken together with another volume's, and both are checked. | It covers more. |
| `failed_seeds.txt`, `reached.txt` and the older sabotage patches | The lists are unchanged, and the patches only follow the code. | They are as strict. But the draws have moved, so a recorded seed need not meet its old fault. `scripts/sabotage` would show whether each patch is still caught, and CI does not run it. |
| The other nine tests of the old brake, its start and its yardstick | They went with their mechanisms. New ones cover harmless work, a stopped process and the least share. | We agree. |
| Two tests of the maps' fixed rate in `transfers.rs` | They went with that rate. `outflow.rs` and `starts.rs` test what replaced it. | We agree. |
| `store/src/pacing.rs` | A checkpoint now has the whole generation, and its tests' figures follow that. | They are as strict. |
