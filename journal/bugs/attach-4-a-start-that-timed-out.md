# attach-4: a start that timed out kept the volume, and let an outdated image in

**Found by** the independent check of attachments at 62589170.

**How it showed.** A gateway was paused during a start. It later attached the volume for the domain that had failed, and an image that had been refused was then restored.

**Cause.** The order stayed in the socket, and was obeyed after the release that followed it. An attachment on the same gateway then skipped every check of an image.

**Fix.** The gateway passes on any note of an end first, and then obeys the order only if its hook still waits, so the release's note always comes later. That needs no numbered notes. Before a restore, the hook releases whatever an earlier run has left.

**Test.** `the_order_of_a_hook_that_has_given_up_attaches_nothing` and `an_attachment_that_an_earlier_run_has_left_vouches_for_no_image`.

**Cost.** A restore takes one more entry in the monitors' log for each disk.
