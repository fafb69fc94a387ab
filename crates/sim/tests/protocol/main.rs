//! Short stories of one group, each with its transcript, so that a change of behaviour reads as a
//! diff (`cargo insta review`). The simulator's checkers watch them as they do any run.

mod advice;
mod attachments;
mod catch_up;
mod cut_leader;
mod damage;
mod deep;
mod deposits;
mod domains;
mod forgotten;
mod former;
mod full;
mod gateways;
mod hindered;
mod identity;
mod last_holders;
mod layers;
mod liars;
mod markers;
mod membership;
mod monitors;
mod peering;
mod reads;
mod relays;
mod repair;
mod reserve;
mod returns;
mod rot;
mod script;
mod scrubs;
mod slow_disks;
mod stalls;
mod strays;
mod summaries;
mod tails;
mod waiting;
