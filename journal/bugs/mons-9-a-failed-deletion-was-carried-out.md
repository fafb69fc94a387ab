# mons-9: `volume delete` failed with "no quorum", and the volume was deleted 2 s later

Found by the independent check of the monitors at 62589170.

**How it showed.** The volume's gateway was silent, and the leader was restarted while its lease ran out.

**Cause.** The new leader waited for the lease again, and the client gave up after 7 s in any case. Its message did not say that the outcome was open.

**Fix.** A client waits up to 30 s for an order, for as long as the monitors answer a question every 2 s. If it gives up, it says that the order may yet be carried out, and that `ballast events` tells.

**Test.** `an_order_outlasts_a_change_of_leader_or_says_that_its_outcome_is_unknown`.
