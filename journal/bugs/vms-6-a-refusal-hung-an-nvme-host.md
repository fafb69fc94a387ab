# vms-6: one refusal stopped an NVMe host for two minutes

**How it showed.** A Linux host with a secret reconnected while the monitors had no quorum, and was told that the controller was busy. It went on only 120 s after the cluster was well.

**Cause.** The refusal is the answer to the last command of authentication, and the gateway then closed the socket. Linux reports the failure in another command, and waited out two timeouts of 60 s for an answer.

**Fix.** A host that has authenticated gets the same refusal to every command until it hangs up, for at most 30 s.

**Test.** `a_host_with_a_secret_that_is_refused_as_busy_waits_out_no_timeout` boots Linux 6.12, and fails without the fix. It replaces the script that was expected to fail. In the first reproducer the host now goes on as soon as the cluster is well.

**Cost.** A refused host that knows its secret can keep its place among the handshakes for 30 s more.

**Reloads.** A reload waits for handshakes, and tells a host that it is holding back to try again. `a_reload_answers_a_host_that_it_was_holding` was seen to fail without the latter.

**What is left.** A gateway that dies in the middle of a handshake still costs Linux a timeout of 60 s. Only a holder that followed each handshake could answer in its place, and that has not been tried. `a-death-in-an-nvme-handshake-leaves-no-answer.py` is expected to fail.
