# An import had company

This covers streams-2 and streams-3, which broke P71.

**How it showed.** In streams-2, a guest opened a volume on the gateway through which an import was writing to it. The import exited 0. One of the guest's writes was in the imported snapshot, and the stream had overwritten another.

In streams-3, an import made its volume and then waited for a frozen gateway. The operator deleted the volume, imported it again through another gateway, and wrote to it. When the first gateway woke, the first import
opened the new volume, wrote its stream there, failed, deleted the volume, and said "Nothing was changed".

**Cause.** A gateway let any number of clients open a volume. And until it had a connection, an import knew its volume only by name.

**Fix.** An import opens `VOLUME~TOKEN`, with a random token. A lane admits a client only if all the volume's others gave the same token, or all gave none, whichever transport they speak, and a reload keeps the token.
The import now opens the volume before it checks it, and refuses one that is shared, since other gateways would not know. It also notes the volume's number at the start, and opens, resizes or deletes no other.

**Tests.** `no_guest_opens_a_volume_while_an_import_writes_to_it` and `an_import_that_waits_for_its_gateway_spares_the_next_volume_of_that_name` were both seen to fail without the fix.
In the script that first showed them the guest is now refused, and the later writes survive. A guest was also refused throughout a reload of a gateway with three lanes, after a resize.

**Cost.** A shared volume must be unshared for an increment. If the import's host dies, guests are refused until the gateway finds its connection dead. What passes through a reload has one more field.

**Where it ends.** The volume is held only while the import has it open. It can be opened, half written, after an import has been killed, and in the moment between a failed import's closing it and undoing it.
A guest that has it open then makes the undoing fail, with an error that says so. That is [streams-5](streams-5-a-killed-import.md), whose fix has replaced the lane's rule with one in the monitors.
