# guests-1, guests-2, guests-13d: a reload lost hold of its guests' volumes

**How it showed.** A `volume delete` that was waiting to be refused went through when the gateway reloaded (guests-1). After a reload
that took over 5 s, a connection that had never broken read and wrote another volume of the same name, or a rolled-back one (guests-2).
A reload that lowered `lanes` stalled the lost lanes' guests for 5 s (guests-13d).

**Cause.** To the monitors a reload is a crash. Deleting and renaming ignored a holder whose incarnation had ended, and the next program
opened its guests' volumes by name alone.

**Fix.** Deleting and renaming now wait for every holder, as a rollback does. So nothing can happen to a volume while an incarnation holds
it, and that hold is given a name: a `Tenure`. Each saved guest carries its tenure, and the monitors attach the volume for it only while
that lasts. Otherwise the guest is disconnected. If the tenure is of a lane that no longer boots, the request ends that lane at once.

**Tests.** In the monitor's `leases`: `an_order_that_needs_a_volume_closed_is_refused_though_its_gateway_reloads_meanwhile` and the two
`a_tenure_is_…`. On real processes: `reload::a_guest_is_not_given_another_volume_or_an_older_one_by_a_slow_reload`.

**Afterwards.** The first reproducer deleted no volume in five. In the second, all three connections were cut off.

**Cost.** Deleting or renaming a volume waits up to 5 s after its gateway was killed and restarted. `Attach` and the saved guests have a new field.

**Attacked.** The rules of tenure were read against a takeover, sharing and unsharing between the programs, and a change of lane. Three gateways were reloaded 111 times under clients that came and went
(see [guests-8a](guests-7-8-late-writes.md)). Nothing broke. A reload during a stop's wait did cancel the stop, which is [mended](guests2-1-a-guest-waited-for-a-volume-that-had-moved-on.md).
