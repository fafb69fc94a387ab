# gateway-3: a reload that closely followed another was refused

**Found by** a new test of the gateway, `signal_storm.rs`, whose logs showed it twice in one run.

**How it showed.** The gateway said that its configuration named none of the monitors, "which are at []", and did not reload.

**Cause.** The new program checked its successor before it had a map.

**Fix.** It waits for one first.

**Test.** `nobody_who_works_migrates_or_backs_up_notices_reloads_and_pauses` demands that no reload is refused so.

**Also seen.** That test first closed each migration's source and did not detach it, and a target then waited. [The manual](../../docs/operating/attachments.md#live-migration) asks for the detach if the source's gateway has been reloaded, so in that one way a reload still shows.
