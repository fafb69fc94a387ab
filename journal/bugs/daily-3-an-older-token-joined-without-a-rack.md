# daily-3: an older token joined a host in no rack

**Found by** the independent check of daily operations at 62589170.

**How it showed.** With a token from before `config set failure-domain rack`, a join without `--rack` succeeded. 54 of 100 chunks then had two copies in the host's real rack.

**Cause.** `join` went by the token's copy of the setting, and the monitors took the rack `default` for one like any other.

**Fix.** A join tells the monitor that it has no rack, and is refused by the present setting before anything is enrolled. Racks cannot be made the failure domains while a node has none. If one has got in all the same, as by joining before the change and starting after it, `status` names it.

**Tests.** `deploy.sh` joins with an older token, and `identity::racks_are_not_made_…` tries the setting.
