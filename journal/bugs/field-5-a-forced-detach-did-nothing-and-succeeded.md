# field-5: a forced detach did nothing and succeeded

**Found by** the independent check of the Cinder driver and imports at 62589170.

**How it showed.** A forced detach whose connector had no NQN succeeded, and the host went on writing.

**Cause.** The driver took such a connector for a host that could never have been attached.

**Fix.** It finds the host by its name or initiator in Cinder's records. If it cannot, and the volume has any host, it fails.

**Test.** `known_issues/field/forced-detach-leaves-the-host-writing.py`, under Cinder's own services, which failed at 62589170.
