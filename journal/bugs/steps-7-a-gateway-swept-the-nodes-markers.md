# steps-7: a gateway deleted the markers of the nodes on its machine

**Found by** the independent check of upgrades and reloads at 62589170.

**How it showed.** Nodes crashed, and a gateway whose sandbox hid their drives started before they did. Their markers were gone, so their restart counted as a power cut.

**Cause.** Any daemon removed each unlocked marker whose disk did not exist in its own view.

**Fix.** No daemon judges a file of its own cluster, a gateway judges only gateways' files and the other daemons only markers, and a link counts as there wherever it leads. Containers of two clusters that share one `/dev/shm` and one user can still sweep each other's files.

**Test.** `a_marker_is_kept_by_daemons_that_may_merely_be_unable_to_see_its_disk`.

**Cost.** The files of a daemon that has been removed stay in shared memory until the machine restarts.
