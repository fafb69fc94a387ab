# upgrade-1: the step from release 0.2 let replaced guests in

**This bug is mended, and was never released.** Old writes landed on acknowledged ones.

**How it showed.** A gateway died under release 0.2, and its volumes went to another. After the step it came back, with its guests still running.

- A vhost-user-blk guest that 0.2 would have refused overwrote its successor's block. So did one whose volume was first written elsewhere after the step.
- An NBD client took the volume while its successor's gateway was restarting, wrote, and so had the successor barred.

**Cause.** The conversion made bars only from format 7's awaited names, and those are cleared when any gateway opens the volume. The keeper's revision,
by which 0.2 refused a guest, had been deleted as redundant. An NBD client had only ever been kept out by its successor's hold, which the step's stop ends.

| option | result |
| --- | --- |
| bar every gateway that 0.2 might have refused | Not built. Format 7 keeps two takers of a volume, and forgets one that never wrote. So this is every gateway but one for every volume, and each first move would need `forget-guests`. It would still let in a stale guest on the latest taker |
| **read the revision that an old keeper still shows** | Chosen for vhost-user-blk. It refuses just the guests that 0.2 would have. Converted volumes keep their takers, and a first write on another gateway is noted there |
| **bar the former taker of a volume that is in use** | Chosen for the others, which show nothing. It costs one `forget-guests` if a VM goes back there with neither the hook nor an attachment |

The first version compared gateways by number. A machine that had joined again has a new number and its old name, so its own guests would have been barred.

**What is left.** An NBD or NVMe guest that 0.2 had replaced gets in if nobody was using its volume at the step, or if two other gateways have written since.
Release 0.2 let it in too, whenever the volume was free.

**Tests.** `replaced.sh` runs the real 0.2.0 with QEMU. Without the fix all three of its volumes were lost. With it they were kept, after SIGTERM and after SIGKILL,
and a fourth guest that nobody had replaced went on. It needs the old program, so CI has only the two tests in `state/convert/bars.rs`.
