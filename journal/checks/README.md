# Independent checks

Each was made on real processes, by a model that had not written the code. A page gives the finds, what held, and the leads that were left.

| check | of |
| --- | --- |
| [core1](core1.md), with its [verdict on each promise](core1-verdicts.md) | replication, the store and the monitors, at 62589170 |
| [clients1](clients1.md) | the fronts, libvirt and Cinder, at 62589170 |
| [tools1](tools1.md) | the operator's tools, at 62589170 |
