# tools5-2: monitors of 0.3 ignored `--role`, and revoked every holder of the name

**Found by** the independent check tools5.

**How it showed.** The new `ballast` was installed, and the monitors still ran 0.3. `credential revoke gateway-0 --role monitor` also revoked the gateway, whose VM lost its disk.

**Cause.** The role was a query parameter, which 0.3 does not read. Only a monitor of 0.4 refused it before `upgrade finish`.

**Fix.** The role is part of the path, under `/v1/roles/`, so a monitor of 0.3 does not know the request. The command then says to complete the upgrade.
The first fix had the command ask for the cluster's format. That left other programs exposed, and caused [tools5-5](tools5-5-outdated-monitors-refuse-a-role.md).
We compared the two releases' OpenAPI documents for other inputs that are new on an old route. `keep` spares a renewal, which 0.3 never revokes, and `lacks_rack` only brings a refusal. The rest are new kinds of order.

**Test.** `a-monitor-of-0.4-revokes-every-role.py`.
