# Under overload, one read that rightly waited stopped its whole volume

This covers promises-8.

**How it showed.** A read waited for a block whose only good copy was down. The volume's other reads of that group waited with it, until they filled the guest's queue.

**Cause.** Under a window, a group that owed an overdue answer was taken for stalled, and its other commands were set aside until it answered. With only that read at the group, it never did.

**Fix.** Whenever nothing has been sent to such a group for a round trip or two, the next command goes all the same (`gateway/src/window.rs`). Its answer frees those that were set aside.

**A second fix.** If that command had to wait too, and the guest's whole queue was set aside before the next trial was due, no further command came. Once the volume has had no answer for a second, a timer takes one of those that were set aside. At first it did so in every round trip, and `no_write_waits_many_times_as_long_as_the_rest` then had writes wait 2 s. `every_command_that_is_set_aside_is_tried_though_the_guest_sends_no_more` shows that. It was not run without the fix, and the case has not been played on real processes.

**Test.** `a_piece_that_waits_for_its_own_sake_holds_up_no_other_of_its_group` in `window.rs`, seen to fail without the fix.

**The reproducer afterwards.** `waiting-read.py` passed. The longest wait of any other request was 1.8 s, and the volume was served as fast as the others.

**Cost.** A group that has truly stalled is sent one more command of each volume in every round trip or two.
