# vms-6: one refusal stopped an NVMe host for two minutes

**How it showed.** A Linux host with a secret reconnected while the monitors had no quorum, and was told that the controller was busy. It went on only 120 s after the cluster was well.

**Cause.** The refusal is the answer to the last command of authentication, and the gateway then closed the socket. Linux reports the failure in another command, and waited out two timeouts of 60 s for an answer.

**Fix.** A host that has authenticated gets the same refusal to every command until it hangs up, for at most 30 s.

**Test.** `a_host_with_a_secret_that_is_refused_as_busy_waits_out_no_timeout` boots Linux 6.12, and fails without the fix. It replaces the script that was expected to fail. In the first reproducer the host now goes on as soon as the cluster is well.

**Cost.** A refused host that knows its secret can keep its place among the handshakes for 30 s more.

**Reloads.** A reload waits for handshakes, and tells a host that it is holding back to try again. `a_reload_answers_a_host_that_it_was_holding` was seen to fail without the latter.

**A death in the handshake** cost Linux a timeout of 60 s too, since it ignores the end of a socket until its controller is live. The holder now gets each socket when it is accepted.
Through the tether's pipe it hears the queue's state, and which command has no answer. If the pipe closes, it refuses that command and all later ones as busy, for at most 30 s.
An admin queue counts as connecting until its host chooses events or sends a keep-alive. A gateway that stops leaves its handshakes to the holder in the same way.

Its tests are `a-death-in-an-nvme-handshake-leaves-no-answer.py` and `a_host_that_is_still_connecting_has_each_command_refused_when_its_gateway_is_killed`.
A handshake now takes three descriptors in the gateway, and two in the holder. The holder parses commands of strangers, at most 1,024 connections at once, but has no volume and no secret.

**What is left.** A command cannot be read or answered in one step with its report, so a death between the two still costs the minute. So does a holder that dies too. Both are in the row of [leads-22](leads-22-programs-on-an-nvme-host-get-sigpipe.md).
