# spikes-1: on disks that stall, every scrub of one seed met a change of the map

**How it shows.** Seed 86 ends with "the map changes during every scrub". No answer was wrong, and no write was lost. It was the only failure of the first 2,000 seeds.

**Causes.** Its seven disks take 42 ms over one operation in a hundred, even after the faults are healed. A node whose journal meets such a stall gets a leave, as it is meant to, though no tenant is waiting. That happened in nine of the ten scrubs.
The other was disturbed by [resting](../resting.md). It woke groups that had rested since the last leave, and some were then given other primaries. By reading, that is because the monitors settle a group only once it is active in its present interval.

**Tried.** With no reports of stragglers the seed passes, but that is only another draw: four of its five scrubs still met a leave.
It also passes if the disks' stalls are ended after ten tries, and ten more are given. That asks less of seeds with such disks.

**The next step** is for the leader to wake a resting group that it has yet to settle.
