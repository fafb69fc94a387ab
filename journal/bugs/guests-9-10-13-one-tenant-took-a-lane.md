# guests-9b, guests-9c, layers-7, guests-10, guests-13a: one tenant took a lane's time, memory or places

**How it showed.** Writes that were refused escaped the limits (guests-9b). Two deep connections that overlapped stopped the lane for seconds
(guests-9c, layers-7). Small writes among padding held hundreds of MiB (guests-10). One NVMe host took every place on a lane (guests-13a).

**Cause.** Only the transports charged for refusals, and not the gateway's machine, and vhost copied a write to a snapshot before it was refused. Each
guarded write that ended compared every held command with every guard. A small write kept its whole input buffer alive. A queue's number could be used
any number of times, and each snapshot counted as another volume.

**Fix.** `submit` charges what it refuses, and vhost refuses such a write before the copy. Each held command is filed under one guard, and is looked
at again only when that ends. A payload of under 16 KiB is copied. A number that is in use is refused, and a snapshot counts with its volume.

**Test.** `a_refused_write_counts_against_the_limits` and `two_deep_clients_that_overlap_take_turns_without_stopping_the_lane`, in the gateway's
`protocol` tests; vhost's `so_is_a_write_to_a_snapshot`; `isolation::small_writes_among_padding_hold_only_their_own_length`;
`nvme::a_queues_number_is_refused_while_it_is_in_use`.

**Afterwards.** None of the five reproducers showed its bug.

**Cost.** One more copy of each small write over NBD and NVMe, which has not been measured.

**Attacked.** The change was read, and each reproducer was run again on a later build. Nothing was found.
