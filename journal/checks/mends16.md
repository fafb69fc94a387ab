# An attempt to break six fixes of the store and the guards

## mends16-1: a restore undoes a revocation that was called done

A confirmed order is lost, against the rule that an order is confirmed only once nodes can prove it. With every node down, `credential revoke alice` exits 0. After a restore, alice is an admin again and creates a volume.
It showed in 2 of 2 runs by name and 2 of 2 by serial number. With the nodes up she stays revoked.
By name it is new with ef23e52f, since the earlier program exits 1. By serial number it is older. Release 0.3 was not tried.

`WithoutNodes::of` in `leader/receipts.rs` lists only `Revoke` and `RevokeHolder`. In format 9 the API sends `RevokeAs` and `RevokeExcept`, which wait for no receipt. The test of 36fdc810 gives `Revoke`, so it misses this.
Try `Order::is_revocation` there. The script is `guards/a-restore-undoes-a-confirmed-revocation.py`.

## mends16-2: a kept parent leaves a rebuild no room

Space is not freed (P69), and groups stay on two copies. Two nodes of five are stopped, a clone is flattened, and its parent is deleted. The parent is kept until the rebuild, which is refused because the parent would not fit.
In 2 of 2 runs, 139 of 256 groups still lacked a copy after 60 s. `status` said that the cluster was 96% full, and did not name the parent. It also showed in one run with one node of four down and `keep-room off`.
It is new with 1124fb30: the earlier program was clean within 12 s, with its nodes 52% full. Deleting the clone ends it, as does `node declare-lost`.

Try releasing kept parents when a rebuild is refused for room. The script is `rescue/a-kept-parent-leaves-a-rebuild-no-room.py`.

## mends16-3: a restore frees a kept parent

The last good copy of a block is lost, as in rescue-12, if the monitors are restored from a backup that precedes the flattening. The block gave EIO in 3 of 3 runs, and was mended with a later backup. The earlier program loses it too.
Only `note_flattened` calls `keep_original`, so try calling it in the restore's replay too. The script is `rescue/a-restore-frees-a-kept-parent.py`.

## What held

- Mending gave no wrong byte with clones two deep, their snapshots, later restores, or 2,048 rotten blocks under overwrites. Some of those gave EIO until their turn came. The parent was freed afterwards.
- With one bit flipped at the start of a batch on all three disks, a salvage kept all 30 writes in 3 of 3 runs. The earlier program did not. Both need `declare-lost` first.
- Loopback users were served through reloads from and to 0.3 and through `upgrade finish`, and afterwards on `::1` and 127.3.0.1.
- Four libnbd clients with TLS, two of them slow, made 13,408 requests through 25 reload signals with no error.
- Revoking an admin ended its offspring, through renewals and a restore.

## Leads

- A process that has `ballast-guests` only as its own supplementary group, as systemd can give it, is refused on loopback.
- 7dd6abb5, the recall of a stale member, and a detach with one domain up were only read.
