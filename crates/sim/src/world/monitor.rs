//! A monitor of either release.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use ballast_map::{Map, MonitorId, NodeId, Time};
use ballast_monitor::admin::{Answer, Key, MonitorState, Request};
use ballast_monitor::{Config, Save, Stored};
use ballast_wire::{Machine, Marker};

use super::Program;
use super::previous::PreviousMonitor;

/// Its methods are those of [`ballast_monitor::Monitor`].
pub(crate) enum Monitor {
    This(Box<ballast_monitor::Monitor>),
    Previous(Box<PreviousMonitor>),
}

macro_rules! forward {
    ($(fn $name:ident($self:ident: $this:ty $(, $arg:ident: $kind:ty)*) $(-> $result:ty)?;)*) => {$(
        pub fn $name($self: $this $(, $arg: $kind)*) $(-> $result)? {
            match $self {
                Self::This(it) => it.$name($($arg),*),
                Self::Previous(it) => it.$name($($arg),*),
            }
        }
    )*};
}

impl Monitor {
    pub fn new(program: Program, config: Config, stored: Stored, now: Time) -> Self {
        match program {
            Program::This => {
                let monitor = ballast_monitor::Monitor::new(config, stored, now);
                Self::This(monitor.expect("the monitor's state is sound").into())
            }
            Program::Previous => Self::Previous(PreviousMonitor::new(&config, stored, now).into()),
        }
    }

    pub fn machine(&mut self) -> &mut dyn Machine {
        match self {
            Self::This(it) => &mut **it,
            Self::Previous(it) => &mut **it,
        }
    }

    /// Runs the next long job, if there is one.
    pub fn run_job(&mut self, now: Time) {
        match self {
            Self::This(it) => {
                it.poll_job(now).into_iter().for_each(|job| it.handle_finished(now, job.run()))
            }
            Self::Previous(it) => it.run_job(now),
        }
    }

    /// The previous release has no fronts.
    pub fn hold_front(&mut self, front: usize, until: Time) {
        if let Self::This(it) = self {
            it.hold_front(front, until);
        }
    }

    forward! {
        fn map(self: &Self) -> &Map;
        fn state(self: &Self) -> MonitorState;
        fn marker(self: &Self) -> Marker;
        fn poll_save(self: &mut Self, now: Time) -> Option<Save>;
        fn handle_saved(self: &mut Self, now: Time);
        fn handle_admin(self: &mut Self, now: Time, key: Key, request: Request);
        fn poll_admin(self: &mut Self) -> Option<(Key, Answer)>;
        fn order_lag(self: &mut Self, node: NodeId, is_lagging: bool);
        fn handle_cpu_time(self: &mut Self, used: Duration);
        fn handle_wall_clock(self: &mut Self, unix_ms_at_zero: u64);
        fn handle_configuration(self: &mut Self, monitors: BTreeMap<MonitorId, SocketAddr>);
    }
}
