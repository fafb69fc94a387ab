# monitor2-4 and monitor3-3: an unused copy of a cluster's directory founded a second cluster, and an old cluster's refusal made no sense

**How it showed.** The directory was copied straight after `init`, as the guide advised. Later every monitor lost its state. The first command from the copy founded an empty cluster,
which answered until a node arrived (monitor2-4). Against a cluster of format 4, every command said only "idempotency-key must be a 64-bit number" (monitor3-3).

**Causes.** Leave to found was a line in `client.toml`, so each copy of the file had it, for ever. The API's answers did not say how old their sender was.

**Fix.**

- Once a monitor has seen a leader, it notes beside its renewed credential that the cluster has been founded (`daemon/src/monitor/founded.rs`). With that note, it takes no first command for an order to found one.
- Only `ballast monitor found` then does. That asks first, and the error for monitors that have no quorum names it.
- Each answer of the API names the monitor's newest format. A refusal that names none, or one that is too old, is reported as coming from monitors that are too old.

**Tests.** `deploy::nor_does_a_copy_of_the_directory_that_has_never_been_used`, on real processes, failed before, and is the first reproducer. It replaces a test that expected
empty monitors to refuse the order itself, which they cannot, as that is all that a new cluster sees. `a_refusal_by_monitors_that_are_too_old…` is in `api/client.rs`.
Against a cluster of 165251f, commands now say that the monitors are too old, and to use their own program.

**Attacked (monitor4-2).** The first fix tied the leave to the inode and time of change of `client.toml`, and let it lapse after an hour. So a new cluster did not start if its monitors
came up the next day, or its directory had been copied, or merely made private with `chmod -R`. That met far more people than the bug did, and the note has replaced it.
`the_first_command_founds_the_cluster_though…` and `or_is_a_copy` failed before.

**What was left.** If the first founder loses its note too, as when its machine is installed afresh, an unused copy founds a cluster unless a node or gateway has reached that monitor.
Every file and process is then just as in a first deployment from that copy, so no rule can allow the one and refuse the other. The guide now has the copy taken after the first command.

**Checked independently.** That argument holds for as long as an ordinary command founds a cluster. Whatever the first founding leaves behind is in a directory or on a machine that this story has lost.
Keeping the leave outside the directory, or letting it lapse, only moves the corner, and brings monitor4-2 back. The one cure is that `init` gives no leave at all, so that every deployment must say `ballast monitor found`.
That was built, and dropped: `init` followed by `status` no longer worked, so every script that follows the guide today would have waited for a quorum.

**Mended after all.** Both arguments were about the founding, but the harm was in the answers: the empty cluster said that there were no volumes, and took `volume create`.
Those can be withheld. Until a first node has booted, the leader refuses every question and order about volumes, names `monitor restore`, and leaves gateways' opens unanswered
(`monitor/src/leader/unjoined.rs`). The first node settles the matter, since it is either blank or stops the monitors with what it has seen. `status`, `token` and `join` work as before, so the guide's order does too.
`monitors_that_were_installed_afresh_say_nothing_about_volumes` was the expected failure. Its fixture now founds with `status`, since `volume list` is refused.
The cost is that a script cannot make volumes before it has joined a node.

**Cost.** One small file for each monitor, outside its `state`. A monitor that cannot write it warns, and goes on.

The note was attacked with three monitors that had all lost their state, on real processes. A command with `founding = true` founded nothing, and after a restore the same directory worked.
`nor_does_a_copy_…` was moved onto a shared fixture, and an independent check found the same steps and assertions.
The test of monitor3-3 was later seen to fail with its fix taken out. Nothing checked that a real monitor names its format, which a refusal in `operators/commands.rs` now does.

**An attempt to break it,** by reading only, found one limit. If the first node to join monitors that were installed afresh is a blank one, they answer
"no such volume" until an old node reaches them.
