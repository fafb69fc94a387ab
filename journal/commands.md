# What each command says of its outcome, and what it may replace

Every command was read against two rules. This is a reading of the code, and only the bugs that it names were run.

1. An order was done, or was refused and never will be, or has an unknown outcome and says how to find out. A retry takes effect once. A command with several targets checks them first, or says which it did.
2. No command replaces a key, a credential, a backup or a disk that cannot be made again.

**One order** meets the first rule by itself. The client sends it under one key, the leader logs a refusal before it gives it, and a client that gives up points to `ballast events`. **In turn** means `cli/several.rs`, whose error names the targets that were done.

| commands | orders | files and disks |
| --- | --- | --- |
| `status`, `health`, `tree`, `df`, `top`, `events`, `version`, `completions`, `config show`, `upgrade status`, every `list`, `info`, `explain` and `ok-to-stop`, `volume usage` and `locate`, `snapshot diff`, `node inventory` | none | none |
| `volume attach`, `detach`, `rename`, `forget-guests`, `share`, `unshare`, `grant`, `flatten` | one order | none |
| `snapshot create`, `delete` | one order; a deletion names the snapshot's number | none |
| `node drain`, `undrain`, `sideline`, `readmit`, `reweight`, `salvage`, `maintenance begin`, `end` | one order, for all its nodes. "Safe to remove" was false after an `undrain` (rescue-19). | none |
| `gateway declare-lost`, `upgrade finish`, `config set`, `scrub`, `nvme allow`, `token`, `monitor found`, `credential revoke`, `reinstate`, `renew-daemons`, `withdraw-tokens` | one order | none |
| `volume resize`, `limit` | one order, which used to carry a value that had been read earlier (mons-4) | none |
| `volume create`, `clone` | one order for each thousand, in turn, after a check of all names (mons-8) | none |
| `volume confirm`, `node remove`, `node declare-lost`, `monitor declare-lost` | in turn (rescue-18) | none |
| `volume delete`, `snapshot rollback` | in turn, after every name has been found. With `--force`, see leads-24. | none |
| `volume accept-old` | one order for each 256 KiB. A failure does not say how far it got, but a repetition does no harm. | none |
| `nvme disallow` | two orders, of which the second detaches the host. A repetition finishes it. | none |
| `volume export`, `snapshot export` | a snapshot of its own, which it also deletes at SIGINT or SIGTERM (leads-28) | never replaces a file, and names only a whole stream |
| `volume import`, `snapshot import` | steps under one token. The volume stays closed until the last, and a failure undoes them or says how to. | none |
| `vhost add`, `remove`, `hook` | orders to the gateway, and a domain's steps | only sockets and notes of its own |
| `monitor add`, `remove` | a credential and then one order; one order | the new monitor's folder, and the list of monitors |
| `monitor backup` | none | replaces only a backup that this one follows from |
| `monitor restore` | none | fills only an empty state directory |
| `init`, `join` | a join that is repeated is recognised | replace no other key or credential (steps-8). A disk with data needs `--force`. |
| `credential issue`, `renew`, `replace-authority`, `recover-admin` | see mons-3 and guards-1 | replace only the holder's own credential (guards-8) |
| `up`, `start`, `node add`, `daemon` | none. `up` lost a node from its plan (steps-9). | A disk with data needs `--force`. |
| `bench`, `demo`, `verify` | volumes of their own. Others need `--overwrite`. | replaced any file with a report (reports-1) |
