# k-91, k-92, k-93, k-94, k-95, k-96, k-100: tests and promises of 0.3 that had been loosened

An outside reading of 0.3's history named these.

| id | what had changed | now |
| --- | --- | --- |
| k-91 | The last promise check was of another commit. | Each of [the later checks](../checks/README.md) names the commit that it played. |
| k-92 | A roaming tenant lifts whatever bar refuses it, which hides one that is raised wrongly. | **It is still so.** Nearly every scenario with such a tenant harms its gateways, and a gateway can lose a client that has already left and sees nothing. So the tenant cannot tell a right bar from a wrong one. `guest-returns` checks that a client which leaves in good order bars nobody. |
| k-93, k-94 | A check of the seeds gained an excuse, and a scenario changed its order. | [An independent reading](../checks/changed-tests-3.md) found both sound. |
| k-95 | A test sleeps for 7 s, and another gives `forget-guests` after a rollback. | We tried to wait until the volume is free, and waited two minutes in vain: a dead gateway keeps a volume until somebody may take it. The test is about that takeover, whose 5 s are by the clock, so the sleep stays. The other test is about repeated orders, and its rollback rightly bars after a restore. |
| k-96 | Limits were added to the promises. | Each is a bug with its own page, and [the list](../../docs/reference/promises.md) names every row that was narrowed. |
| k-100 | Three tests of latency fail on some draws. | They repeat exactly on one commit, so they cannot fail now and then. twins-3 has the chief cause. |
