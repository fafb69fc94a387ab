# core1-5: `status` named 16 lost blocks for each node, and said that every other block was served

**Found by** the independent check of the core at 62589170.

**How it showed.** 40 blocks of two volumes gave EIO. `status` named 16, and left one volume out.

**Cause.** A heartbeat carried the first 16, and nothing said that there were more.

**Fix.** A heartbeat carries 257, shared out among the chunks. `status` lists 256, shared out among the volumes, and says when there may be more.

**Tests.** `damage::it_names_hundreds_and_says_when_there_are_more`, in the simulator, failed before the fix.
