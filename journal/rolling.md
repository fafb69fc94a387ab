# Letting later upgrades roll

**The problem.** The documents promised upgrades one host at a time, and three things stood in the way. Nothing noticed a message that
changed without a new number. No encoder was told the format, so a release could not have written two layouts of anything. And the
stand-in for the next release changed no field and no rule: it marked or inverted whole encodings, by a flag for the whole process. The
simulator knew no formats at all.

## Pins

| option | why not |
| --- | --- |
| Sample messages, written by hand | They guard only the variants that somebody thought of, and there are hundreds. |
| One hash for each type | It says that something has changed, and not what. Any two changes conflict. |
| Shapes alone | They come from `Deserialize`. They miss the encoder, the frame's prefix, and which messages have a payload. |
| **A line for each part, and a made-up sample for each variant, through the real encoders** | Chosen. |

That was 6,070 lines and 557 KB when first recorded. Each number in a sample follows from its path, so two fields that change places give
other bytes. Whether a format is released is a line in `releases.txt`, which a test holds against the recorded clusters.

Samples merge less well than shapes. Three new lines of shape in the state rewrote 72 of its samples, since each holds a whole state. A
conflict is settled by recording again. Letting the pins' crate encode JSON itself failed too: `serde_json` then reached the transport's
tests, where its `PartialEq<Value> for u32` broke type inference. Callers now bring their own encoder.

The steps after a release were tried once by hand, in the stand-in's tree. Format 9's pins were recorded beside format 8's, which passed
unchanged. With the new field written in format 8 too, the message's, the entry's and the state's pins each failed.

## Telling the encoders

| option | why not |
| --- | --- |
| The reader goes by its own map | During `finish`, two maps differ. |
| Each link agrees on a format | Datagrams have no link, and a frame may wait in a queue through the change. |
| A byte before each head | It is simple, but it makes every message longer, and so changes the timing of every seed. |
| **Five spare bits of the prefix** | Chosen. They count from 8, so no frame of format 8 changed. They last until format 39. |

`Machine::format` gives the map's format to whoever frames. A record already began with its format, but that was a constant. The data path
gains a minimum and a shift in writing, and a compare in reading. That was not timed. Packed news of the map is now a frame of its own,
which is 9 bytes more.

Serde's derived code cannot be given an argument, so something else has to lay a field out by format.

| option | why not |
| --- | --- |
| Keep the old type, and add a variant | It suits a message. For a field deep in the state it means a copy of every type above that. |
| A serializer that wraps postcard's, and skips marked fields | It is the most general. But it puts a layer under every message, for no user yet. It was not built. |
| A thread-local format | It is a global by another name. |
| **A trait with `write` and `read`, and new fields after the rest** | Chosen. Today's four implementations are empty. Signatures and digests stay the old format's. |

**Found by reading:** a monitor could be taken back to the old release between the leader's check and the entry that raises the format.
It would apply that entry and those after it by the old rules, and might fold the result into its snapshot before it stopped. The new
release would then trust that. A monitor now folds no state whose format it does not know, and never marks bytes with such a format.

## Two releases in one simulator

| option | why not |
| --- | --- |
| A feature or hooks in the program, with a version for each process | The program carries the stand-in. The "old" release is then the new code behind a condition, and a missing condition is the very bug to be caught. |
| Link both releases of every machine | The checkers look inside nodes and their stores. Each would need two forms, or would be blind to half the cluster. |
| **Link the old monitor and the old framing; keep one kind of node and gateway** | Chosen. The checkers see only a monitor's map. |

The stand-in is still a patch, so the program carries none of it. In this tree the simulator's "previous release" is an alias of the same
crates, so its adapter is compiled and linted like all else. The patch points the alias at an unpatched copy. The limit is that an old node
or gateway is the new machine with the old version number, whose every frame the old code must read. The stand-in changes no rule of theirs,
and the test with real processes runs the real old ones. The simulator has no hello, so only that test turns an old daemon away.

The stand-in adds a field to a node's boot. It passes through the log into the state, and changes the incarnations that later boots get.
Each sabotage is a switch inside the patch, so one build serves them all. In 20 seeds each:

| sabotage | seeds that fail | how |
| --- | --- | --- |
| the message has the field before `finish` | 20 | the old release cannot read a frame |
| the entry has | 20 | a monitor cannot read an entry |
| the snapshot has | 20 | a monitor cannot read a snapshot |
| the rule applies before `finish` | 20 | two monitors have different maps for one epoch |
| the snapshot never has the field | 7 | the same, after `finish` |
| the message or the entry never has it, or the rule never applies | 0 | all monitors still agree, so nothing is wrong but the feature |

Without a sabotage, all of 2,000 seeds passed: 500 each of the plain kind, with snapshots, over the real transport, and with both. So they
found no bug. In the first 40, `finish` was refused every time while one process was old, and 28 upgrades were finished among faults.
