# New addresses, short frames, and the order of booting

Three situations from other systems' bug reports each took Ballast down.

## Monitors that move

Monitors dialled the addresses in their state, whatever their files said. After the third had moved there was no quorum, and `status` had said Healthy until then.

| option | why not |
| --- | --- |
| a command, `monitor move` | it needs a quorum, so it cannot move all at once, and forgetting it is the same trap |
| the file always wins | one file that nobody corrected would cut a daemon off for good |
| **a monitor claims its own address, and whoever has no leader tries the state's and the file's in turn** | chosen. TLS shows who answers, so a wrong address costs only time |

The first version failed its test at the third move. I had taken a restarted monitor to know its whole state, but it applies its log only once it has found the others, and their moves were in that log.
It now reads them from the log as it starts.

## A port that drops long packets

The datagrams fell back to short packets, but TCP to the monitors hung. `tcp_mtu_probing` in the package's sysctl file would mend that only for the package, and changes the whole machine.
Links and the HTTP ports now ask for segments of 1,220 bytes. Headers are then about 6% of a link's bytes, against 1% with jumbo frames. No data of volumes goes that way.

To name the port, an active probe would need another open port, so the transport's own suspicion is used. Six losses in a row also happen on a path that is only lossy, so a path is called narrow
after three such strikes with no long packet getting through in between. It then keeps to short packets for a minute, where it used to try again every two seconds, and each try can make its node lag.
The leader keeps the last few reports of each sender, and the diagnosis names the machine that they have in common.

## A hypervisor that boots first

libvirt tries an autostart once. Holding the gateway's unit back until it reaches the cluster would keep libvirt from starting at all, even for local domains, and would hang `systemctl restart` without a quorum.
So the unit is ready once its sockets listen, and the hook waits while the gateway says that it is starting, for up to half an hour in all.
The test uses a real libvirt, and checks the notification on a socket of its own. It has not been run under systemd.
