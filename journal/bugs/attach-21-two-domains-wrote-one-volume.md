# attach-21: two domains wrote one private volume

**Found by** the independent check of attachments at 62589170.

**How it showed.** A domain started on a shared volume, which was then unshared. A second started on the same hypervisor, and both wrote.

**Cause.** The first had no attachment, and a start ignored the clients of its own gateway. The first was cut off, and came back by the second's door.

**Fix.** The leader refuses a start while that gateway has a client of the private volume's bare name. It waits 3 s for one that is leaving.

**Test.** `no_domain_starts_on_a_private_volume_beside_a_client_of_its_bare_name`.

**Cost.** A tool that reads the bare name on a hypervisor keeps the domain from starting there, as it already did on any other. Read a snapshot.
