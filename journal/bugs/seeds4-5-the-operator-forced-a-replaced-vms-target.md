# seeds4-5: the simulated operator forced the target of a replaced VM

**Found by** a long search of seeds, as 572900000297 on the code of 8bbf1c97.

**How it showed.** "A replaced VM wrote: #19 of VM 5 was acknowledged, though it has read #17 in place of {Stamp(13)}".

**Cause.** The flaw was the simulator's. A second VM took a bare name over, and its first write, #17, landed just as its gateway lost power, so it had no answer. Ballast rightly barred the first VM from then on.
The operator migrates no bare VM that is known to have been replaced, but it knew that only from acknowledged writes. So it migrated the barred VM by hand, and gave `attach --force` for the target.
The target's writes reached the nodes only after that order, which is documented to take the volume from whoever has it. The guarantee assumes that whoever gives it is right.

**Fix.** Just before that order, the operator looks whether a third VM has sent a write that may land, since the last one that the source remembers. If so, it shuts both sides down.
The checker's rules are unchanged, and the migration runs as before up to that point, so such a target must still be kept from writing. The new step draws no dice.

**Test.** `no_target_is_forced_whose_source_an_unanswered_write_may_have_replaced`, and that seed, which passes on 8bbf1c97 with this change.

**Wrong guesses.** The seed also restores the monitors, but that played no part.

**Cost.** The seeds no longer play `--force` for such a target. A replaced VM that is forced in still overwrites its successor, as that order says.
