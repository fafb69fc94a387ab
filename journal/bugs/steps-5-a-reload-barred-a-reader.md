# steps-5: a reload disconnected a reader, and barred its own gateway

**Found by** the independent check of upgrades and reloads at 62589170.

**How it showed.** A guest wrote through its attachment while a backup read by the bare name. After a reload the backup was cut off, and the bare name needed `forget-guests`.

**Cause.** The boot counts the reader as lost until the new program reports that it has kept everyone. The guest's first write came before that report, and raised the bar. A reader that left during the reload was never reported at all.

**Fix.** No guest of a volume is served until the monitors have heard. A client that has hung up is handed over too, so that the next program sees it leave.

**Test.** `readers_beside_an_attachment_may_stay_or_leave_in_a_reload_and_bar_nobody`.

**Cost.** A reload's pause is longer by one trip to the monitors.
