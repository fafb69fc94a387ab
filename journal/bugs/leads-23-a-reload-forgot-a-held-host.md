# leads-23, clients-1b: reloads gave a limited NVMe host errors

**Found by** the independent check of earlier leads at 62589170.

**How it showed.** Five reloads, 8 s apart, failed 16 to 18 of the 40 writes that a host without multipath had queued behind its limit.

**Cause.** The next program did not know that the host was being held, or what had been saved up for it. So each reload cost the host retries.

**Fix.** At a reload or a stop, the gateway leaves its table of held hosts in shared memory, and the next program takes it. That covers hosts that are held for a stall too. A crash still loses the table.

**Test.** `what_a_host_left_waiting_for_its_limits_is_saved_up_for_after_a_reload_and_a_restart`.
