# tools5-2: monitors of 0.3 ignored `--role`, and revoked every holder of the name

**Found by** the independent check tools5.

**How it showed.** The new `ballast` was installed, and the monitors still ran 0.3. `credential revoke gateway-0 --role monitor` also revoked the gateway, whose VM lost its disk.

**Cause.** The role is a query parameter, which 0.3 does not read. Only a monitor of 0.4 refused it before `upgrade finish`.

**Fix.** `credential revoke` and `credential reinstate` refuse `--role` themselves until the cluster has format 9.
We compared the two releases' OpenAPI documents for other inputs that are new on an old route. `keep` spares a renewal, which 0.3 never revokes, and `lacks_rack` only brings a refusal. The rest are new kinds of order.

**What is left.** A program that sends `role` straight to a monitor of 0.3 gets that release's behaviour.

**Test.** `a-monitor-of-0.3-revokes-every-role.py`.
