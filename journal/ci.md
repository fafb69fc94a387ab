# A shorter CI

CI took 52 to 61 minutes on 32 cores, where it had once taken 20. The aim was 20 again, with no test dropped, shortened or loosened.
`scripts/test-all` is the schedule, and `.config/test-costs.tsv` has each test's cost, as `scripts/test-costs` measured it.

**Its one clean run took 21.5 minutes, without the build,** which takes 3.3 more ([below](#two-whole-runs)). Every other figure here is from 32 cores that other builds and tests kept
full, and are from 524804dc or b8d62b4a. Times on the clock are too long, and processor times somewhat so.

## What the tests cost

Processor time and memory include a test's daemons and guests.

| what | tests | minutes, added up | processor minutes | the longest | most memory |
| --- | --- | --- | --- | --- | --- |
| scenarios of faults | 135 | about 55, estimated from 70 of them | about 115, at 2.1 cores each | 360 s, starved | 1.3 GiB |
| guests | 328 | 72 | 38 | 158 s | 1 GiB |
| operators | 160 | 35 | 14 | 109 s | 1.8 GiB |
| ordinary scripts | 246 | 90 | 25 | 183 s | 1.6 GiB |
| busy scripts | 15 | 33 | 51 | 253 s | 8.3 GiB |
| rolling upgrades | 3 | 8 | not measured | 266 s | |
| the other crates' own | 943 | 13 | 10 | 91 s | 2 GiB |
| the simulator, optimised | 696 | 183, at the idle priority | 133 | 421 processor seconds | 6.5 GiB |
| the scale test | 1 | 1 | 1.4 | 58 s | 1.3 GiB |

| build | processor minutes |
| --- | --- |
| all tests, with debugging information | 56 (2:52 on 32 quiet cores) |
| the simulator's tests in the `sim` profile | 35 |
| release 0.2, and 0.3 | 10, and 11; now cached |
| clippy, with its libraries already checked | 7 |
| the guest, Cinder and the linters | 1; now cached |

With the stand-in, whose two programs were not timed, a run needs about 500 processor minutes. **So the limit on 32 cores is about 16 minutes,** and the scale
test, which runs alone, adds one. No schedule does much better without cheaper tests or builds.

## The schedule

| change | what it gains by itself, by these costs |
| --- | --- |
| A test reserves what it uses, and not four cores. | The 870 ordinary tests on real clusters add up to about 250 minutes. Eight at once take 31. Their reservations fill 24 cores for about 16. |
| The busy scripts run beside them, on eight cores of their own. | The 7 to 9 minutes that they took at the end. |
| The simulator, the lints and the stand-in run at the idle priority, beside all that. | The simulator's 6 to 9 minutes, and 1 or 2 of lints. |
| Earlier releases and fetched tools are cached. | 4 minutes of building, during which tests held their places. |
| The longest go first. | A tail of up to 4 minutes. |
| CI builds no debugging information. | Its `target` takes 3.6 GB, where the tests alone took 6.9. The time was not measured. |

That predicts 3 minutes of building, 15 to 18 of overlapped tests, and 2 for `calm` and `scale`: **20 to 23 minutes.** An empty cache adds about 5.
To measure the costs again, on a quiet machine, run `scripts/test-costs .config/test-costs.tsv .ci/run`. If tests fail from crowding,
`NEXTEST_TEST_THREADS=24 .ci/run` plans for 24 cores and spreads over all.

## Its first run

That was of b8d62b4a, planned for 13 cores, of which it got 8 to 10. It was stopped after 53 minutes, with ten busy scripts, 65 scenarios, one test of the simulator and the scale test
not finished. The short tests ran apart from it, with the same reservations. One test failed from crowding (below). Two scripts that ran 0.3 beside format 10 failed, and have since been replaced.
Two of the simulator's tests failed, which no schedule can cause: `a_scrub_takes_little_longer_among_stalls` took 62 s against 38, and in
`a_volume_that_asks_for_less_than_its_share_does_not_wait_for_the_backlog` seed 229 waited 230 ms. Neither was bisected.

## Two whole runs

| | 1d4a067a | 1525296d |
| --- | --- | --- |
| the machine | its host took 15 to 26% at most looks, and the simulator's tests ran beside it by hand | the record of promises ran beside it for ten minutes |
| the build | 3:17 | done beforehand, as were the lints and the simulator's |
| the stand-in is built at | 24:41 | 7:46 |
| the tests on real clusters end at | 28:30 | 17:51 |
| the end | 30:26, without the simulator's part | 21:28 |
| tests | six failed, all from real faults of the tests, the code or a link | all 2,669 passed |

So a fresh checkout should take 25 minutes or somewhat more, and the aim of 20 is missed. No test failed from crowding in either run.

- **The scenarios of faults are the longest stretch.** They took about 12 minutes in the first run, eight at a time, while several mostly waited. Recording their costs on a quiet machine comes first.
- **Idle builds starve.** The simulator's had not ended after 12 minutes in the first run, and its tests also wait for the stand-in. The dev profile ran them all in 13 minutes on about twelve cores, with no build of their own.
- **The busy scripts' eight cores** go only to idle work once those have ended.

## Wrong guesses, and what failed

- **"Tests on real clusters mostly wait."** Scripts do, at 0.3 cores. A scenario of faults sends 4,200 requests a second whatever happens, and takes 2.1 cores.
  Sixteen at once, with under one core each, took 50 to 190 s in place of 13 to 60, and twice the processor time or more. So they reserve three cores, which is also the default.
  They are not in the table of costs, because a starved run records too few cores for them.
- **"Optimised daemons would make those cheap."** `cut-node` took 0.54 ms of processor time for each request in a release build without LTO, and 0.57 ms in the tests' own. One run each.
- **"The `sim` profile is several times faster."** Twelve tests took 335 processor seconds in it, and 436 without. Its build eats much of that gain.
  It stays, because that build is idle work and takes the simulator's tests out of the build that everything waits for.
- **The simulator needs memory.** A test runs a world on each of rayon's threads, and with 32 of those one took 7.6 GiB. Each test now gets three threads, and reserves its memory.
- **The idle priority holds only within one session** of the kernel's, where `sched_autogroup_enabled` is set. Idle compilers from other terminals took 22 of 32 cores from the tests.
  CI is one session, so its own idle work does give way.
- **One test cannot bear crowding.** `the_dashboard_shows_an_incident_in_a_browser` counts the nodes that are up at one moment, and found one too few in two crowded runs.
  With priority it passed three times of three. It now runs after the rest. The scale test also failed when crowded, as expected, and runs alone.
- **`a-catch-up-discards-old-copies-beyond-its-notes.py` took 85 and 97 s of its 118.** It has the least room of the scripts.
- **A script that only reports can break unseen.** Eleven ended without a verdict while the rig was being folded, and passed. The log's end now names such scripts.

## One rig

Thirteen files of 3,205 lines were thirteen dialects: `run` asserted success in four and did not in five, and `stop` sent either signal. The largest folder's dialect won,
and the others' scripts were rewritten by pattern. All 246 ordinary scripts then gave their expected verdicts on the same program, two of them after a mend to the rig, and each keeps its time limit.
Waits now poll every 50 ms unless a script says otherwise, and a command's limit is 90 s, where the folders had from 30 s to none. The recorded client, its checker and a flaky disk had no user left, and are gone.

## `scripts/start`

It built four programs with fat LTO in one code unit, for about nine minutes. It now builds only `ballast`, without LTO, in 16 units. From a fresh checkout it had a cluster serving in 125 s, on 32 quiet cores with the libraries already downloaded, in one run.
It sets this in the environment, and has no profile of its own, so that the program stays at `target/release/ballast`, and a plain `cargo build --release` is still the fastest program.
