# fronts-2: a vhost guest was given another cluster's volume

**Found by** the independent check of NVMe and vhost-user-blk at 62589170.

**How it showed.** A gateway of another cluster took over the directory of sockets, and a running guest overwrote the volume of the same name and number there.

**Cause.** A keeper remembered only the volume's number.

**Fix.** It is told the cluster too, and a gateway of any other refuses it before it opens anything. The cluster comes third in the message, after a word that release 0.3 reads as a revision which no takeover follows. A guest that 0.3 last admitted has no cluster until it next connects.

**Test.** `a_guest_never_gets_another_clusters_volume_of_the_same_name_and_number`.
