# Are the changed tests and promises still as strict as before?

A model that had changed none of them compared 782f54cc with f88cd10a, by reading alone. Nothing was run. This follows [the third comparison](changed-tests-3.md).

| What | How it differs | What would restore it |
|---|---|---|
| P133 | **It is weaker.** After a restore, `credential reinstate` no longer takes back a member that was revoked since the backup. It used to say that it had, and revive the wrong certificate. The row, the head of its page and the known issues (tools4-4b) now say so. Its test demands the refusal, so none is expected to fail. | Have the nodes keep which certificate each member last had. |
| The test of rot beside a kept parent, in `protocol/originals.rs` | **It was added and then narrowed.** It now spoils the block after the rebuild has fallen due, which is harder. But it spoils one chunk where it spoiled eight, and no longer plays a rebuild that has begun. | Play a rebuild that has begun as well. The old test cannot return as it was, since it spoiled all three copies of some blocks and relied on the undone fix's scrub. |
| `a_kept_parent_makes_room…` | It passed for a while, and is now expected to fail, since that fix lost a block and was undone. It demands the same. The script of mends16-2, which only reported, has gone. | Mend mends16-2. |
| The scripts of field-3, mends3-4 and mends3-5 | They promise less service, since they now give `volume confirm` before a target writes. Their faults and checks are the same. | Nothing should, since the write that they relied on was the bug fronts3-5b. |
| The simulator's network | **It has one fault fewer.** A message about the map that was sent before a restore is lost. That restore kills every process, so no real link could carry it. | Nothing is missing. No simulated gateway outlives a restore, but none did before. |
| The simulated operator (seeds4-2) | It repeats a refused detach if the volume is to be made private afterwards. The checker is the same, and an operator that never gets through fails the seed. | The seed has been redrawn, so nothing would show that flaw's return but a new search. |
| The simulator's guests | A target whose write a newcomer has passed is taken to be alive at once. So only `a-held-target-on-tcp-keeps-newcomers-out.py dead` checks the new proof of life. | Let a simulated target die while it is held. |
| The script of fronts4-3 | It was added and deleted, and never had a row. A unit test forces the race that it waited for. | Nothing is missing. |

The rest are as strict or stricter. `guarantees.md` has not changed, and nor has any other row of the promises, any check of the simulator or any recorded seed. Every other changed row of `scripts.txt` went to `never`, and the rest of fronts3-5b has a row that is expected to fail. The scripts of tools4-2 and tools4-4 passed on any refusal, and now demand the right one. That of tools4-3 still does, but a test in `operators/disks.rs` demands the words. The scripts of mends19-1 and mends19-3 have no rows, and tests in Rust stand in for them. Of the bugs that were listed in this time, k-63b, mends15-4b and fronts3-9b have no test that is expected to fail, and the script of core4-4 only reports.

## What is frozen

We found no change to what a command does in format 8, and only the pins of format 9 have changed. The new steps of domains are turned into old ones before `upgrade finish`, and the new order, query and shrinking wait for it. A store now files the requests of a lane that is away under numbers from 2³⁰ on. That has the old shape, and release 0.3 forgets them. A member's number would reach that only after about a thousand restores. An older holder of NVMe sockets is sent only the byte that it knows.

## Tests that depend on speed

The script of mons-4 is expected to show a race, and could have missed it on a busy machine. It now starts its commands against paused monitors. That of fronts3-10 only reported, and must now pass, with 15 s for an emulated guest's write, as in mends17-5. That of core4-1 sleeps 3 s for a checkpoint that is due after 0.5 s. We found no other new test with little room.

We also read a draft of the fix of busy-11. It adds three tests and eases none. The busy rig gains only `--force`, so that its slow disks are not read through.
