# sharers-2: a restore forgot whom a successor would replace

**Found by** looking for the mistake of [sharers-1](sharers-1-a-lost-successor-replaced-nobody.md) elsewhere.

**How it showed.** A sharer was lost, and its successor opened the volume. The monitors were restored from an earlier backup before the successor wrote. The old client then returned, and overwrote its block. So it did if the successor came after the restore, and a tool used the old client's gateway before the successor's first write.

**Cause.** In the first case both came back from their gateways' [registers](../register.md) as lost, so neither was a newcomer. In the second, a newcomer replaced only the clients of gateways that had still not spoken.

**Fix.** The register notes whether a client's own door is shut. After a restore, such a client's write replaces every sharer that has not returned. And clients that are recalled join the predecessors of each newcomer that came while they were unknown.

**What we did not do.** The nodes could keep each succession. But while one sharer is lost, every reader would then use up a place in their list of 2,048 changes.

**Test.** `leads/a-successor-that-is-lost-replaces-nobody.py`, with `restore` and with `restore newer heard`. Both failed before.

**Cost.** After a restore such a successor also replaces a rightful neighbour that has yet to return, as any newcomer does. A register's entry has one more field.
