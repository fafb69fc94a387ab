# One scoreboard

## The problem

Each kind of incident had a script of its own: six of them, in shell and Python, each with its own idea of a figure. Their faults came
from an injector inside the node, or from a FUSE disk that the project did not contain. Figures were copied into the documents by hand,
among the commits that they came from. One miss in `docs/concepts/repair.md` had no known cause, because its report had not been kept. And the next
changes would drop and readmit members within milliseconds, which a poll of `status` every 200 ms cannot see.

## Choices

**A program of its own.** `scoreboard` is not a subcommand of `ballast`, so that today's driver can score an old build, and so that it
builds in 24 s where the whole program takes 66. It reuses the generator, the checks and the throwaway cluster of `ballast bench`.

**Incidents are data.** A table in TOML has 132 of them, with `like` for the variants. Targets are bounds on named figures, and results files keep figures, so
a verdict can always be worked out again. We thought of a function for each incident, as `ballast verify` has for its scenarios. Those need
logic, and these do not: a list of timed actions, random stalls and one flood covered every row.

**The disk does each operation at once, and holds back only the answer.** The other way is to hold the request and carry it out when it is due. That
must copy every delayed write, and puts all the I/O that a stall has gathered on one timer thread, which on a real disk would add to the stall. A disk
may store a write before it says so, so nothing is lost in realism. A loss of power then needs only what each write replaced. With this disk
f130ff7's healthy p99 is 1.2 to 2.3 ms at 4,000 requests a second; the earlier figures, with the outside disk and on another machine, were 0.8 to 1.3. We did not
run the two side by side.

**Time on two copies is sampled.** One `ballast status` costs 22 ms of processor time, so it cannot be run often. A counter in the monitor would be
exact, but old builds have none, and the program would be marking its own work. The leader's metrics page costs little and every build has it.
It is read at random times, 25 ms apart on average, so that no rhythm of drops can hide between samples. As a check, one node of nine out for
a whole run should give a third, and gave 33.0% to 33.2%.

**Small volumes are pooled in each window separately.** The smallest of 16 skewed volumes has 1,100 requests in the healthy 15 s, so its p99 would
be its eleventh slowest. Pooling by the incident's window alone would still have divided by such a figure. With no fault, the worst volume then read 1.04x and
1.12x in two runs, and its worst 10 s 1.27x and 1.11x. So a target of 1.25x has little room over the noise, and less than about 1.1x means nothing.

**A freeze excuses only what it could have caused.** Leaving out every request that overlaps a freeze would let 4 ms of it excuse a wait of 300.
So the wait must also be at most twice the freeze. Verdicts ignore freezes altogether.

**A 3 ms network without `netem`,** which our kernels lack: packets are diverted to a TUN device and written back later. Reads then took 4.0 ms at the median and writes 7.8, on a busy machine.

## What went wrong

- **The first scoring of f130ff7, 36 runs in 54 minutes, gave no figure at all.** The machine had no nftables. Each run failed at its very end, as it mended
  links that had never been cut, and only the tail of its output was kept. A trial of one short run would have shown it. The scoreboard now tries those tools first.
  That is why the baseline has one run of each incident, and not three.
- **The probe for freezes does not see a host that is merely short.** In one run of `calm` the host withheld 3.9 cores, from one processor at a time. The probe
  rightly saw no freeze, the healthy p99 was 14 ms instead of 1.3, and every ratio looked fine. A bad healthy window flatters an incident, so read `healthy_p99_ms` and
  `others_cores` before any ratio. The run is kept, and the table of noise shows both.
- **We first spread the stalls' lengths over their logarithm,** for a mean of 85 ms. The model that the targets came from spreads them evenly, for 155 ms, which makes overlaps
  nearly twice as common. The scoreboard follows the model.
- **Twice the peak was no overload** when the peak was taken with 32 requests in flight on each volume, and packets were the limit. A deeper queue packs more into each packet: f130ff7 served 1.9 times
  that peak, on a busy machine. The overloads now take their peak at a depth of 256.

## The first scores

f130ff7 and b8cbba5 each played the core once, on fresh machines of one kind but not alternately. Only each run's figures came back from those machines, not its report and logs.

- Of the new build's twelve incidents, the nine of sick and stalling nodes met every target. With no fault its worst volume read 1.00x.
- Both floods and the rebuild missed: the small flood took the worst volume to 2.12x and kept 39% of its rate, the large one kept 44%, and the rebuild ran at 118 MiB/s. The floods' own longest waits were 4.7 and 10.7 s.
- f130ff7 rebuilt at only 57 MiB/s here, against 105 to 220 elsewhere. We do not know why. These machines may be slow to supply memory that has never been touched, which a rebuild onto disks in memory needs.
- `stalls` is close to the edge in a short run. Over 60 s the worst volume read 1.13x. An earlier state of the same detector read 1.69x over the first 30 s of the same stalls, where most of the long waits came as two stalls overlapped.
- The largest node's memory reached 177 MiB in `calm` and 620 in `rebuild`, against 46 and 104 before. That covers the filling of the volumes too, and we have not looked for the cause.

## Readings of the targets

Where a target left room, `incidents.toml` says beside it how it was read. "No worse than now", for the shapes of gray failure, is the published figure of f130ff7, or the bound on `slow` where that
figure was within the noise. "What one disk allows" is 80% of its bandwidth. A failure domain stands for a host, and a starved one is stopped by signals for 20 ms in every 23.
