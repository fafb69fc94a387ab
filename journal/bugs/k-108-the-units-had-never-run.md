# k-108: the units had never run under systemd

**Found** by reading, and admitted among the known issues at 62589170.

**What was run.** `scripts/check-package` starts systemd 252 in namespaces of its own. It installs 0.3, joins three nodes and a gateway, upgrades, goes back, upgrades again, finishes, renews every credential and restarts every daemon. A user in `ballast-guests` reads a volume back after each restart.

**What it found.** A disk that `truncate` had made could be read by every user who could enter its directory, such as the gateway's. `--give-disk-to` now makes such a file private. The script failed there without that.

**Not run.** A reboot, block devices, libvirt's units, keepers, the NVMe holder, AppArmor and SELinux. The script needs root and a control group, and CI does not run it.
