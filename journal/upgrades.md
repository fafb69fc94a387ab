# Upgrades, and a gateway that keeps its guests

**The problem.** Every change of format had stranded the clusters before it: links, disks and monitors each refused any version but
their own. A gateway's restart also cut off every guest on its machine.

## One number, raised by an operator

| option | why not |
| --- | --- |
| Each link agrees on its best common version | It says nothing about disks, or about what applying a command does. Datagrams have no link. And a disk would be converted before anyone had decided to stay. |
| Three numbers, for the wire, the disks and the monitors | An operator would have three things to finish, and the tests nine combinations. A disk's number already had to wait for the same order. |
| Encodings with field names or tags | They cost time on the data path, and still need a gate for a change of meaning. |
| **One number in the map** | Chosen. Whoever writes asks the map, and everyone who can read that map can read the result. |

So the disk's format became 4, like the other two. The leader raises the number only when every member has said that it knows the next.
It waits for any boot in the same proposal first, and every later boot is judged by the new number, so no old daemon slips in between.

**A wrong guess:** that turning an old daemon away at its boot would be enough. The refusal is a message, and so is the map that comes with
it. A release that changes how messages are framed cannot be understood even when it says no. So the hello that opens a link, which never
changes, now carries the format in use. The old daemon only logs that. If it stopped on a peer's word, one bad node could stop others.

The release under test has only one format, so the stand-in for the next has to bring the second. Its patch touches four files. It uses a
flag for the whole process, which keeps it out of the code that changes most. A real release would ask the map.
[Both have since been replaced](rolling.md), and the gap below is closed.

**Not guarded:** a message that changes without a new number. The recorded disks and states catch that for what is stored, but nothing
records the wire.

## The gateway

The target was to hand guests on, or to have them back within a second. The second cannot be met from our side. QEMU 7.2 waits a whole second before
it tries again, and Linux's NVMe host waits ten unless it is told one.

| option | why not |
| --- | --- |
| A second process takes the sockets over a Unix socket | The supervisor sees its process end. Two gateways with one name also run at once. |
| systemd keeps the descriptors | It works only under systemd. |
| **`exec` in place** | Chosen. The process keeps its number, and descriptors pass by staying open. |

- **Drain first.** A connection with nothing in flight is only descriptors and a few facts. Passing requests in flight would have made the
  gateway's inner state into a format. The cost is that all guests wait for the slowest, which is why that wait has a limit.
- **Give up the attempt, not the guest.** At first a guest that was not answered in half a second was disconnected. The upgrade test hit that on a machine
  with a load average of 100. Why that request took so long is not known, since the test then kept no waits. But a client that cannot reconnect would have had an
  I/O error for a hiccup. Now the lanes only pause, and go on serving if they are not all drained in 25 ms. Later attempts wait longer.
- **Do not detach.** An orderly stop lets go of the volumes, and in that gap another gateway or a waiting `rollback` could have had one, with the
  guest still connected and none the wiser. So a reload looks like a crash to the cluster, which is also the path that the simulator has tried most.
- **A vhost device is saved as the messages that would build it.** They are vhost-user's own, so there is no new format to keep.
- **Order matters when guests come back.** A dead client must not pass for the newest. So doubt about an NBD client is saved with it, a socket that has
  hung up is dropped, NVMe queues rejoin their controller before they write, and nobody new is accepted until all are seated.
- **SIGUSR2, not SIGHUP.** A terminal that closes sends SIGHUP to everything under `ballast up`, and the gateway alone would have survived it.

NBD over TLS is not handed on: its keys would have to leave the TLS library.

## Figures

All were taken on six cores of a busy machine, with disks in memory, so they are no benchmark. No run had an error or a wrong answer.

| what | build | longest wait |
| --- | --- | --- |
| 13 changes of host and the `finish`, under 4,200 requests a second; timed from sending | the tests' | 36, 31, 55, 62, 122, 86 and 104 ms in seven runs |
| the same on cores with a load average near 100 | the tests' | 706 ms, and over 200 ms for every host, with a gateway or without |
| a reload with 60 volumes at 2,000 requests a second; timed from arrival | optimised | 23, 24, 31, 31, 32 and 40 ms. Without one, 12 to 22 ms |
| the same | the tests' | 29, 35, 35, 36, 52 and 78 ms |
| SIGTERM or SIGKILL and a start, until the first write of a client that retries every 5 ms | the tests' | 16 to 25 ms in six tries |

The tests' build is barely optimised. The reloads were timed before the pause was added. About 6 ms of one is the `exec`, and the rest is the boot, the
attachments and new keys for every node.

## The longest wait was the monitor's

The target was 50 ms, and five of those seven runs missed it. We suspected the gateway's reload, and then a starting monitor's high priority. It was neither. Most
of the long waits began in the first 90 ms of a host's turn, which is when its monitor restarts. Stopping a monitor alone gave 52 and 57 ms, with or without the
priority, and starting one gave nothing.

A leader that hands over sends its subscribers away before it knows its successor. They then asked again only after 50 ms, and had no new map meanwhile.
Now the first tries come after 3 ms, and grow to 50. Three runs each of twelve restarts of the leader, under 4,000 requests a second:

| | restarts with a wait over 50 ms | the longest in each run |
| --- | --- | --- |
| before | 8 of 36 | 75, 60 and 65 ms |
| after | 2 of 36 | 73, 67 and 19 ms |

The cause of the two that remain is not known. With no restart, the longest wait on those cores was 10 to 13 ms.

**The target is still not shown to be met.** Three more runs of the upgrade test, after this change, gave 165, 74 and 84 ms. Their long waits no longer
bunch at the monitor's restart, and some came a second after anything was restarted. Other programs were using the same cores, which is the likely
cause and is not proved. Three runs on an empty machine, still with the tests' build, then gave 76, 45 and 82 ms. Two of their 39 changes of host were over 50 ms, both on the leader's host.
In nine restarts of an optimised leader on a busy machine, the long waits came as a monitor started, and none as it handed over. So the cause is still not known.
