# steps-4: a reload forgot the monitors

**Found by** the independent check of upgrades and reloads at 62589170.

**How it showed.** The monitors that the gateway's file named were down, and others had the quorum. The reload passed its checks, and the next program dropped every guest.

**Cause.** The next program started from the file alone.

**Fix.** The manifest has the monitors of the last map, and the lanes ask those as well. Release 0.3 ignores them, so bring the file up to date before going back to it.

**Test.** `a_reload_finds_the_monitors_though_all_that_the_configuration_names_are_down`.
