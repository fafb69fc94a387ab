# vhost2-1: a source's late write landed on that of a migration's target

**How it showed.** A guest's write was under way at a gateway that had fallen silent. The guest's rings moved to a gateway that already had the shared volume open, and it wrote that block again and was answered. The first write then arrived, and the answered one was lost.

**Cause.** A newcomer stays behind other gateways' writes only from when it opens the volume. The target of a migration opens it long before it runs.

**Fix.** A vhost connection arrives a second time when its rings first run, and takes no request until then (`Succession` in `vhost.rs`, `arrive_again` in `lane/arrivals.rs`). The other holders finish their writes, or are ended and fenced.

**Test.** `a_sources_late_write_does_not_land_on_that_of_a_target_which_was_already_open`, which read the old data without the fix.

**Cost.** On a shared volume, a guest's first request after a migration waits for one round trip through the leader, and so needs the monitors. It waits 5 s if the source's gateway is silent. A private volume asks nobody.

**Attacked.** On real processes, a scripted front end opened its volume, all the monitors were paused, and then its rings started. With a private volume its write was answered. With a shared one it waited for longer than an open would,
and was answered once the monitors were back. That held too when the gateway was reloaded meanwhile, which drops such a guest until its keeper returns.
