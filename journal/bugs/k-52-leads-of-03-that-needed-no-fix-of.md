# k-52, k-102, k-103, k-109, k-110, k-111, k-112: leads of 0.3 that needed no fix of their own

An outside reading of 0.3's history named these.

- **k-52,** a new record in a journal whose root named the old format, [now has a test](../format-8.md) at every moment of a start. tools2-9 was the same gap in format 9.
- **k-102** was a load on 1,500 nodes that once ended with an error, whose message was lost. Three later runs had none. We have not run that fleet again, so it is not ruled out.
- **k-103,** a wrong sector after a migration, [shows with a plain file too](../checks/clients1.md). It is a fault of QEMU 7.2's emulation.
- **k-109 to k-112** are faults of `volume move`, of schedules and of a draft detector. None of that code is here.
