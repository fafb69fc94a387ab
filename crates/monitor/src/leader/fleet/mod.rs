//! What the leader hears of nodes and groups, and what it proposes for them.

pub(super) mod boots;
pub(super) mod cuts;
pub(super) mod damaged;
pub(super) mod deposits;
pub(super) mod groups;
mod hear;
pub(super) mod joins;
mod judge;
pub(super) mod lag;
pub(super) mod leaves;
pub(super) mod liveness;
pub(super) mod long_lags;
pub(super) mod marks;
pub(super) mod overrule;
pub(super) mod paths;
pub(super) mod roll_call;
pub(super) mod stalls;
pub(super) mod start;
pub(super) mod steps;
pub(super) mod strain;
pub(super) mod twins;
pub(super) mod waits;
mod welcomes;

use ballast_wire::relay::Carrier;

use crate::health::Healths;
use crate::seekers::Openers;
use crate::state::State;

pub(super) struct Fleet {
    pub boots: boots::Boots,
    pub carrier: Carrier,
    pub cuts: cuts::Cuts,
    pub deposits: deposits::Deposits,
    pub damaged: damaged::Damaged,
    pub groups: groups::Groups,
    pub health: Healths,
    pub joins: joins::Joins,
    pub lag: lag::Lag,
    pub bad_paths: paths::BadPaths,
    pub lag_roll_call: roll_call::LagRollCall,
    pub leaves: leaves::Leaves,
    pub liveness: liveness::Liveness,
    pub long_lags: long_lags::LongLags,
    pub openers: Openers,
    pub overrule: overrule::Overrule,
    pub marks: marks::Marks,
    pub stalls: stalls::Stalls,
    pub start: start::Start,
    pub steps: steps::Steps,
    pub waits: waits::Waits,
}

impl Fleet {
    pub fn new(term: u64, state: &State) -> Self {
        Self {
            boots: Default::default(),
            carrier: Default::default(),
            cuts: Default::default(),
            deposits: deposits::Deposits::new(term),
            damaged: Default::default(),
            groups: Default::default(),
            health: Healths::new(state),
            joins: Default::default(),
            lag: Default::default(),
            bad_paths: Default::default(),
            lag_roll_call: Default::default(),
            leaves: Default::default(),
            liveness: liveness::Liveness::new(term),
            long_lags: Default::default(),
            openers: Default::default(),
            overrule: Default::default(),
            marks: Default::default(),
            stalls: Default::default(),
            start: start::Start::new(state),
            steps: Default::default(),
            waits: Default::default(),
        }
    }
}
