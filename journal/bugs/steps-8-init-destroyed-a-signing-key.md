# steps-8, k-49: init destroyed a signing key

**Found by** the independent check of upgrades and procedures at 62589170.

**How it showed.** `init` replaced the key in the monitors' folders if the rest of its directory had gone. Two at once both succeeded, and mixed two clusters' files. `join --name authority` replaced a monitor's key too.

**Cause.** Each looked for only some of the files that it would write, and nothing was locked.

**Fix.** No key is made in a directory whose `credentials` or `monitors` holds anything, by `up` either. `init`, `monitor add` and `replace-authority` lock the directory before they read it. `join` replaces no `.pem` but its own.

**Test.** `nor_where_only_a_monitor_s_folder_is_left`, `of_several_inits_at_once_only_one_makes_a_cluster` and `a_join_replaces_no_key_that_has_its_name`.
