# A gateway remembers its clients for restored monitors

## The problem

A restore forgets the clients that were lost since its backup. It makes up for that by [doubting every volume's name](bare-names.md), which bars all gateways but the first to write. That left two holes: a replaced process on that very gateway (tools2-2), and the readers of snapshots (tools2-3).

## The choice

| option | outcome |
| --- | --- |
| List each replacement for the nodes | Not enough. It misses a client that is lost in the restore's own stop, which is the usual case. |
| List each open, or each new snapshot's name | Not built. A night's backups would push all 2,048 changes of attachments off that list. |
| Doubt every snapshot's name | Not built. Each name that is rotated, and each `volume export`, would need `forget-guests`. |
| Admit only the first writer of a doubted name | Not built. Each VM's first restart would need `forget-guests`. |
| Refuse processes that are older than the restore | Not built. It tells nothing of TCP or NVMe. |
| **The gateway keeps a register** | Chosen. It already knows the fact. |

Each name has a small file in shared memory, which is written before a client is served, and goes when the last one leaves in good order. If the map shows a later restore, the lane sends the entries with its reports of clients. The monitors take each gateway's word once for each name, and not after a `forget-guests`.

A client is refused if it had another volume or snapshot under that name. Otherwise it counts as lost, and the usual rules replace it.

**A wrong guess.** The register first also judged who had been replaced, by whether somebody had opened the volume there since. It could see no successor on another gateway, nor one that had come earlier (mends7-1, mends7-4). That guess is gone, and the first option is built too: the monitors decide, and the nodes keep a hash of each client that they replace.

## What it costs, and what is left

An open and a close each read and write one small file in memory. That was not timed. The message needs format 9.

Each file has a copy on disk ([tools2-3b](bugs/tools2-3-a-restore-gave-a-reader-another-snapshot.md)). A client that has not yet been replaced is forgotten if its gateway loses both, and the monitors are restored. So is a client that may only read since it has read beside an attachment, and all but the latest 32 clients of a name.
