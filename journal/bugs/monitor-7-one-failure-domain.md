# monitor-7, own-4, monitor-8: the planner mistook who shares a failure domain

**How they showed.**

- monitor-7: after `node remove` of a lost member, a group had both its copies on one host.
- own-4: new labels put two members of a group in one rack. When the third then died or lagged it was dropped, and writes were acknowledged within that rack.
- monitor-8: a learner of the group's home was recruited again as its own substitute, so no second healthy copy was begun.

**Causes.** A removed node had the default domain, which is also the first node's. Dropping a member relied on no two ever sharing a domain, which new labels can
undo. And the exception that lets a crowded home have three members also made a node of the home differ from itself.

**Fix.** The planner now has a plain question, whether two nodes share a domain, to which the answer for a removed node is no. Recruiting asks that one.
A member is not dropped if it alone keeps its group from lying within one domain. It leaves by exchange, once a learner has caught up.

**Tests.** The report's `a_member_that_has_been_removed_is_in_no_failure_domain` and `a_learner_at_home_is_not_its_own_substitute`, in `monitor/src/state/tests.rs`,
and `domains::new_labels_leave_no_write_within_one_rack` in the simulator. Each fails without the fix.

**Cost.** After new labels, a crowded group whose third member dies takes no writes until it has a new copy, and one whose third member lags waits for it.
A group that was already on two members when the labels put both in one domain goes on with them until its copy has moved.
