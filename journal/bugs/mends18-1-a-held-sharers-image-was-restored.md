# mends18-1: a held sharer's image was restored

**Found by** an attempt to break the fixes for sharers (mends18), under real libvirt.

**How it showed.** An instance whose writes to a shared volume were held was saved and restored, and then overwrote the rightful guest's data.
It was a failed migration's target whose domain had no start on record, or a replaced VM after a restore of the monitors.

**Cause.** A sharer's save counted unless a later start of its domain was on record. Nobody asked whether that instance was held.

**Fix.** A held instance's save never counts.

**Tests.** `a_held_sharers_save_does_not_count_though_no_start_of_its_domain_is_known`, and `leads/a-stranded-sharers-image-is-restored.py`.

**What is left** is mends18-1b, for which no fix has been tried. `leads/a-held-sharers-image-is-restored.py` shows it with `successor`. If a sharer has moved since a backup from which the monitors are restored, its own next image needs `volume confirm`.
