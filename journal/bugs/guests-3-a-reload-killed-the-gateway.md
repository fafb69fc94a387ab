# guests-3: a reload killed the gateway if it could not start on its configuration

**How it showed.** Widening `nvme` from loopback, a mistyped secret or a missing certificate passed the check. The next program then
exited, and took every guest with it.

**Cause.** The check only parsed the file and loaded the credential. And the next program bound its new addresses before it closed the old.

**Fix.** The check (`trial.rs`) runs the start's own steps, and tries each new address and socket. It also refuses another gateway's
credential, and a file that names no current monitor. It is repeated before each attempt to pause. The next program closes unwanted
listeners first, and if one still fails it logs that and keeps its guests. A wrong line of secrets shuts out only its own host, unless there is no good line.

**Tests.** `reload::a_reload_is_refused_for_whatever_the_next_program_could_not_start_on`, and
`reload::a_reload_widens_an_address_and_outlives_a_wrong_secret_and_a_port_that_is_taken_meanwhile`.

**Afterwards.** The reproducer's guest was served through all four changes.

**Cost.** None.

**Attacked.** A configuration that was spoilt between the programs still ended the gateway, and so did a spoilt credential or a log's directory that had gone.

**Second fix.** The check writes out what it has read: the configuration, the credential, and the certificates and key for NBD. The old program hands that to the next in memory,
without reading it, and the next opens none of those files (`setup.rs`). The secrets are read for each connection, so a reload no longer needs them. A log that cannot be opened goes to the standard error.
`reload::a_configuration_that_is_spoilt_after_the_last_check_costs_no_guest` and `reload::nor_does_any_file_that_the_configuration_names` both fail without that.
The program itself is still found by its path, so it must not be replaced in the middle of a reload.

**Attacked again.** The second fix was read, for a file that the next program still needs and for a secret that might reach the log. Nothing was found.
