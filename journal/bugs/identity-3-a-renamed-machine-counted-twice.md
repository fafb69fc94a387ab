# identity-3: a renamed machine counted as two failure domains

**This bug is mended.** It broke P14, and the loss of one machine could have taken two copies.

**How it showed.** `store1` became `store1.example.org`, and a second disk joined there. Then 32 of 64 chunks had two copies on that machine, and `status` said Healthy.
`maintenance begin store1` dealt with one of the two nodes. On a renamed hypervisor, a repeated `join` made a second gateway. A mistyped rack split a machine likewise.

**Cause.** A failure domain was a label that was never compared with anything.

**Fix.** Nodes that share an address are one machine, with one host and one rack: see [machines.md](../machines.md). `status` counts the groups that have two copies in one
domain, and `ok-to-stop` counts such a pair as one copy. `join` finds the gateway that already has the machine's socket.

**Tests.** `a_renamed_machine_is_one_failure_domain_and_keeps_its_one_gateway` on network namespaces, two stories in the simulator's `identity`, and
`state/machines/tests.rs`, which begins two of its tests from a state of format 7. They fail without the fix, but for two that guard against uniting too much.
A cluster that release 0.2 had left with those 32 chunks was also stopped, and started with this program. It had none within 6 s and with no command, no group stalled
meanwhile, and it still had none after that machine's nodes had restarted without their markers.

**Cost.** A trial cluster whose nodes all listen on one address is now one host, whatever `--host` says. One that exists goes on serving, and a new one is not founded.

**An attempt to break it** found [identity-4](identity-4-machines-behind-nat-were-one.md). By reading, it also found that a dead machine was united with one that had gained its address
but listened on another. That has a test now too.
