# k-61b: a paused client wrote beside its successor

**Found by** an independent check of 524804dc. The known issues had said that no default could prevent it.

**How it showed.** A client on one machine had a private volume open by its bare name, and paused. Its successor on another machine opened it through the same gateway, and wrote.
The first woke and overwrote a block that the successor had only read. `status` said "Healthy".

**Cause.** An older connection was closed only when it wrote bytes that a newer one had written.

**Fix.** A client's first write to a private volume's bare name closes the older connections of every other machine (`gateway/src/access/machines.rs`).

**A wrong guess.** Closing them seemed enough. But QEMU reconnects at once, is then the newer client, and would close its successor in turn. The monitors replace a lost client only at another's next write, and only while it is absent.
So the lane holds those origins back, reports them lost, and then tells the monitors of the write that it has already made.

| option | outcome |
| --- | --- |
| Hold the first write until the monitors have replaced the old client | Not built. An open volume would need the monitors, against P39. |
| Replace the old client when the new one opens the volume | Not built. `qemu-img info` on another machine would end a running VM. |
| **Write at once, and tell the monitors afterwards** | Chosen. |

**Test.** `a_paused_client_never_writes_again_once_another_machine_has_even_with_no_monitor`.

**Cost.** A tool that has the volume open for writing on another machine is closed too, and its machine is refused until `volume forget-guests`.

**What is left.** If the gateway dies between the write and its report, the monitors know only that both clients are lost, and the first to write again replaces the other.
