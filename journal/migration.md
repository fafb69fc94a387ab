# Who shares a volume for a live migration

**The problem.** During a migration both gateways need the volume, and afterwards only one should have it: a shared volume's reads cost
another round trip, and nothing stops its VM from being started twice. libvirt tells only the target that a migration begins.
Its end shows as the domain's release, on the source or on the target, and looks like any other shutdown.

Only the last option was built.

| option | why not |
| --- | --- |
| The hook runs `volume share` and `volume unshare` | Every hypervisor would hold an admin credential. And each shutdown would unshare a volume that an operator had shared on purpose. |
| Sharing ends by itself when one of two holders lets go | A source gateway that restarts in mid-migration lets go too, and could not come back. |
| **The hook asks its own gateway, which asks the monitors. They note that the sharing is a migration's** | |

So a gateway can share any volume that is granted to it. It could already open each of them whenever it was closed.

The hook never removes a socket. Two domains may use one snapshot, and the one that stays would be unable to reconnect.

**XML that libvirt weakens.** libvirt 9.0 accepts `<reconnect>` on an NBD disk and drops it. A page can warn, but the hook is given the XML that
libvirt has kept, so it refuses a disk that would not survive a restart of the gateway. The test takes its XML from the page, and validates it.

**Cinder** has an admin credential anyway, and knows each attachment. Its driver shares a volume for as long as that names two hosts.
Its test runs the real os-brick in a guest, which showed one thing that a stand-in would have hidden: os-brick cannot
find the device to disconnect unless its caller has remembered the path, as Nova does.
