# k-61: a replaced client on TCP overwrote its successor

**Found by** the review of known issues at 62589170. It is what the fixes of leads-7, leads-8, k-6 and k-7 had left.

**How it showed.** A qemu-io on loopback lost its gateway, another client wrote, and the first came back and overwrote that.

**Cause.** All NBD clients on TCP had one of two anonymous origins, so none could be refused by itself.

**Fix.** In format 9 each is known by its address, or by its user, control group and process. [replaced-clients](../replaced-clients.md#clients-on-tcp) has the options, and what is left.

**Test.** `a_lost_process_on_tcp_is_refused_too…` and the three tests after it.

**Cost.** A second process's first connection to an open volume now needs the monitors, and a lookup in `/proc`. A machine whose lost client has been replaced is refused until `volume forget-guests`.

**The rest** was an old client on the same machine as its successor. In format 10 [a bare name is read-only from another machine](../refusals.md), unless `trust-bare-names` accepts that risk.
Its tests are `and_a_client_on_the_same_machine_as_its_successor` and `from_another_machine_a_bare_name_is_read_only…`.
