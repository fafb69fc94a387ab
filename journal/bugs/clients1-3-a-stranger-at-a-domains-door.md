# clients1-3: a hot-plugged disk wrote through another domain's attachment

**Found by** the second independent check of clients and connectors at 62589170.

**How it showed.** The owner read the other domain's bytes.

**Cause.** On a domain's gateway, the bare name led every client to its attachment.

**Fix.** The gateway notes who connects between `prepare` and `started`, and any other client only reads. QEMU's pid from libvirt would not do, since the two may have different namespaces. Clients on loopback cannot be told from a domain that uses loopback too.

**Test.** `no_other_client_writes_through_a_running_domains_attachment`.
