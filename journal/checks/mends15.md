# Attempts to break 1da507ba and 8b8b136d

Six bugs showed, of which two are new. Every script's control passed. None was run against release 0.3. The causes come from reading, and no fix has been tried.

## mends15-5: a stranded sharer takes its source's departure

This loses data. A failed migration leaves its target running on a shared volume. The source begins another migration, and then so does the stranded target. When the source departs, the stranded guest's target is freed. Its write landed, and the rightful guest's waited, in 2 of 2 runs. The earlier program does the same. libvirt.md promises that the volume stays with the source.

`Sharers::follow` frees the latest arrival, and `check_sharers_arrival` minds only replaced instances. It could also refuse an arrival while another instance is held, as a private volume does. The script is `leads/a-stranded-sharer-takes-its-sources-departure.py`.

## mends15-6: a restore frees a stranded sharer

This loses data, against the same promise. The monitors are restored from a backup that is older than the failed migration. The target's waiting write landed on the source's in 2 of 2 runs, and with the earlier program. It did not with a newer backup, or on a private volume.

Only the monitors know of the hold. The nodes or the gateway's notes could keep it too. The script is `leads/a-restore-frees-a-stranded-sharer.py`.

## mends15-2: a late deletion leaves an evacuated instance writing

This breaks P128. A neighbour stays on the host, and the evacuated instance's old attachment is deleted when Nova lists the evacuation as done or failed. Nothing is refused or cut off, and the old instance's write was confirmed in 2 of 2 runs, one for each status. The earlier driver does the same.

The driver asks Nova only beside a pending record, and counts only an evacuation that has not ended. It could go by the instance's newest migration from that host. The script is `field/a-late-deletion-leaves-an-evacuated-instance-writing.py`.

## mends15-1: sharers that fail over replace each other

This is new, and loses no data. Two machines share a volume over NBD. Their gateway is stopped or killed, and both go to another. Once the first has written, the second is refused there: 2 of 2 runs. The earlier program serves both. The runbook describes this refusal, and names `volume forget-guests` as its remedy.

The first machine counts as a newcomer, though it was lost with the second, and `replace_everywhere` extends the refusal. An origin that another gateway has lost could count as known. The script is `leads/sharers-that-fail-over-replace-each-other.py`.

## mends15-3: an old evacuation cuts a living host off

This is new, and loses no data. If Nova still lists an old evacuation as `accepted`, a later cold migration takes the disk from a running neighbour: 2 of 2 runs. The earlier driver does not. That record came from the stand-in, so how often a real Nova leaves one is unknown.

`is_under_way` takes any evacuation in the instance's history. The fix for mends15-2 would cover it. The script is `field/an-old-evacuation-cuts-a-living-host-off.py`.

## mends15-4: a lost backup still stops a migrated sharer

mends13-2 remains if the domain last connected before `volume share` or `upgrade finish`. After a successful migration its write still waited after 20 s, in one run of each. The earlier program does the same after `volume share`.

No `Connect` has been sent, so a replaced tool counts as the domain. The gateway could send it from its notes before the departure. The script is `leads/a-lost-backup-still-stops-a-migrated-sharer.py`.

## What held

- A domain with shared disks on vhost and NBD migrated 14 times, while its gateways were told to reload every 1 to 2 s and `upgrade finish` was run. Four neighbours had no error, and waited at most 0.12 s.
- A stranded target stayed held through a snapshot, a resize and its gateway's crash, on both transports, and its neighbours wrote. Its waiting write put a reload off.
- A stranded target's saved image was refused.

## Leads

There was no time for the register on disk, the notes of plugged disks, the refusal of NBD devices, NVMe sharers, or `volume unshare` during a migration.
