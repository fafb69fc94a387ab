# leads-29, k-65: a write was acknowledged by two nodes on one machine

**Found by** the independent check of earlier leads at 62589170.

**How it showed.** Two of three nodes came to listen at one address, and the third was killed. Writes went on.

**Cause.** A group kept its last member of another domain only by the operator's labels, so that an upgrade would stall nothing. A group that already had just those two had no way to stop.

**Fix.** From format 9 on, the plan goes by machines too. The map marks a group whose members are all on one machine, and its primary admits no writes.

**Tests.** `identity::a_group_of_two_that_comes_to_be_on_one_machine_…`. The two stories before it asserted that such writes are acknowledged, and now assert that they wait and then complete.

**Cost.** A cluster that turns out to have two machines takes no writes while the lone node's is down.
