# seeds4-1b: another VM's close freed a replaced one's target

**Found by** a long search of seeds, as 563810004046 and 63810004023.

**How it showed.** A replaced VM was migrated by hand. The rightful one happened to close the volume, and the target's write landed before the detach that would have shown where it came from.

**Cause.** Nothing names a target's source until that detach, so any holder's close passed for the source's.

**Fix.** A close frees no target of a volume from which any holder has been detached, until `volume forget-guests`.

**Test.** Those seeds.

**Cost.** From a volume's second migration on, the target's writes wait for the source's detach, as a busy guest's did already.
