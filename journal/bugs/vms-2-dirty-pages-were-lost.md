# vms-2: a gateway that restarted during a migration left the guest with stale pages

**How it showed.** After the migration, 256 pages of the guest's cache differed from the source's, and nothing reported an error.

**Cause.** There were two. When QEMU reconnects it starts the queues before it gives the log of dirty pages, and inherited requests were served
in between. Trying the fix showed the second, which needs no race: QEMU drops the old log unread when the socket closes, so every page that the
last gateway had filled since QEMU's last look was lost too.

**Fix.** No request is served until its queue is enabled. And a connection that begins with logging already on marks all of the guest's memory
as dirty, 256 MiB at a time, before it hears another message (`crates/vhost/src/dirty.rs`). A reload keeps the log, and marks nothing. A gateway that is told to stop first lets migrations end, for up to 60 s.

**Tests.** `a_gateway_that_starts_during_a_migration_has_every_page_sent_again`, and under QEMU `pages_that_a_gateway_filled_before_it_restarted_reach_the_target`
and `a_gateway_that_is_told_to_stop_lets_a_migration_end_first`.

**Afterwards** the reproducer gave `0 pages differ`. So did a variant that kills the gateway after the read, which gave 257 before.

**Cost.** Each restart during a migration sends the guest's memory once more. A stop can take 60 s longer, during which guests are served.

**What was left** was vms-8: the pages were still lost if the gateway died, and the migration ended before QEMU had reconnected. See [the keeper](vms-8-qemu-saw-its-socket-close.md).

**Attacked.** The change was read, and each reproducer was run again on a later build. Nothing was found.
