# stalls2-2, stalls2-3, stalls2-4: one gateway's claims hindered the cure of real faults

All three came with the fix of [quorum-3](quorum-3-groups-waited-for-a-verdict.md). In each, a gateway says that primaries do not answer it.

| id | how it showed, and why | the fix | its test in `protocol/stalls.rs` |
| --- | --- | --- | --- |
| stalls2-2 | After such claims, a real stall had not been cured in 15 s. Each move of the lead had doubled the wait for the next change, which can reach 64 s | Only changes on a primary's word lengthen the wait for the next of those | `a_gateways_claims_do_not_put_off…` |
| stalls2-3 | While they went on, other tenants' writes waited for a hung disk for all of a 40 s run. Each interval ended before its primary could report the stall | A group that has lately been changed is changed again on a gateway's word only once it is active | `nor_can_it_end_each_interval…` |
| stalls2-4 | A sidelined node went on leading ten groups. The gateway had passed over the other members, and a primary is never dropped | Gateways have no say in the lead while a group can shed a sick member | `a_gateway_cannot_keep_the_lead_on_a_sick_node` |

Each test fails without its fix, and there is no other reproducer.

**Cost.** A gateway that can reach only the sidelined member of a group waits until the cut or the sidelining ends. It already did if the sidelining came first.

**Attacked.** For stalls2-4, an honest gateway was cut off from a well primary while a sidelined member could be dropped, and while it could not. It was served both times
(`a_gateway_that_misses_a_well_node…` and the test after it). The other two fixes were only read.
