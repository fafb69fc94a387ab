# fronts2-1: a newcomer during a reload barred a shared volume's client

**Found by** the second independent check of the fronts.

**How it showed.** Tools wrote a shared volume while a client's gateway was reloaded. That client was disconnected, and refused from then on.

**Cause.** To the monitors a reload's clients are lost until they are reported again, and a newcomer's write in that gap replaced them.

**Fix.** A lane that is told to refuse a sharer whose connection has come through its reload says that it was never lost, and reports it again.

**Test.** The script `a-newcomer-during-a-reload-bars-a-sharer.py`.
