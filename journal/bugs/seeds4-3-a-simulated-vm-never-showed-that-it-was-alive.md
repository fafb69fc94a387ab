# seeds4-3: a simulated VM never showed that it was alive

**Found by** the test of seeds with VMs, as 62500000299, and by a long search, as 63900000198 on the code of 8bbf1c97.

**How it showed.** A seed ended with "a rightful VM is shut out". A migration's source had been detached and its target's door was open, but the target's first writes never left their gateway.

**Cause.** The flaw was the simulator's. While those writes waited, another VM had asked for the volume on another gateway, and had gone ahead of them.
Since [fronts2-11b](fronts2-11b-a-held-target-kept-newcomers-out.md), the gateway then asks its transport whether the client is alive (`Event::Doubted`), and holds the writes until it is told.
The daemon answers by probing the client, or disconnects it. The simulator's ordinary guests were taught to answer too. Its VMs get their events by another path, which dropped the question, so their writes waited for ever.

**Fix.** A VM answers if it is alive and can reach its gateway. One that has ended or is cut off gives no answer, and loses its connection as before. The checks and the product are unchanged.

**Test.** Seed 62500000299, which is kept in `failed_seeds.txt`. Its trace now shows the answer just after the door opens.

**Wrong guesses.** We suspected the operator's repeated detach and the monitors' rules for targets. Both traces have a grant that lets the target write.

A model that had not written the change read it. It lets only a VM that could really answer do so, and leaves every check as it was.
