# ci-4: a test stalled a node that was lagging

**How it showed.** In one full run, `stalled-disk-no-monitors` found 7,971 writes acknowledged past a stalled disk.

**Cause.** The scenario named the members once, and later paused the monitors and stalled each in turn, without checking that it was still a member. The logs show that the third had just lagged, and was only partly back:
groups that had it as a member committed nothing, and at least one still had it as a learner. The probe's group logged no stall. We infer that it too was without that node; no log shows its members at that moment.

**Fix.** In the test only. It holds three copies before it pauses the monitors, as the scenarios that take two copies do, and allows lagging again when they return. Its limits and load are the same, and any write past a member still fails it.

**Checked independently.** The change was needed, but holding three copies turns isolation off, and with it the gateway's hedging and steering. So the scenario no longer tries the default setting.
The simulator's `but_takes_no_write_past_a_hung_disk` now does, for each member. It fails under the sabotage `durable-before-ack`.
