# leads-20: pausing a limited vhost guest froze its QEMU

**Found by** the independent check of earlier leads at 62589170.

**How it showed.** With 60 writes behind a limit of one a second, QEMU took 57 s to answer `stop`.

**Cause.** A queue stops only once it has drained, and the requests that had been taken waited for the limit.

**Fix.** They are charged to the volume and go at once. The guest's next request is not taken until that debt is paid, so resetting its disk gains it nothing.

**Test.** `a_limited_guests_queue_stops_at_once_and_takes_no_more_until_the_debt_is_paid`.
