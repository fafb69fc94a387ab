//! The first command of every queue, and the names in it.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::command::{Capsule, Reply, Status};
use crate::controller::{CONTROLLER_ID, MAX_QUEUES};
use crate::fields::Fields;
use crate::queue::MAX_DEPTH;

/// The subsystem that lists the others.
pub const DISCOVERY_NQN: &str = "nqn.2014-08.org.nvmexpress.discovery";
const VOLUME_PREFIX: &str = "nqn.2027-01.local.ballast:";

const CONNECT: u8 = 0x01;
const DATA_LEN: usize = 1024;
const NQN_LEN: usize = 256;
const NO_FLOW_CONTROL: u8 = 1 << 2;
const MUST_AUTHENTICATE: u32 = 1 << 17;

/// The NVMe qualified name of a volume, of its attachment `VOLUME~TOKEN`, or of the snapshot `VOLUME@NAME`.
pub fn subsystem_nqn(volume: &str) -> String {
    format!("{VOLUME_PREFIX}{volume}")
}

/// What a host asks for when it opens a queue.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Connect {
    /// The name that the host gives itself.
    pub host: String,
    /// Either [`DISCOVERY_NQN`] or a [`subsystem_nqn`].
    pub subsystem: String,
    /// Zero is the admin queue, which makes a new controller.
    pub queue: u16,
    /// The host has no more commands than this under way on the queue.
    pub entries: u16,
    pub(crate) wants_flow_control: bool,
    pub(crate) keep_alive: Duration,
}

impl Connect {
    /// Fails for any other command.
    pub fn parse(Capsule { entry, data }: &Capsule) -> Result<Self, Status> {
        if entry.fabrics_type() != Some(CONNECT) {
            return Err(Status::OutOfSequence);
        }
        if data.len() != DATA_LEN || entry.0.u16_at(40) != 0 {
            return Err(Status::InvalidField);
        }
        let connect = Self {
            host: name(&data[512..]).ok_or(Status::InvalidHost)?,
            subsystem: name(&data[256..]).ok_or(Status::InvalidHost)?,
            queue: entry.0.u16_at(42),
            entries: entry.0.u16_at(44).saturating_add(1),
            wants_flow_control: entry.0[46] & NO_FLOW_CONTROL == 0,
            keep_alive: Duration::from_millis(entry.dword(12).into()),
        };
        let last_queue = match connect.volume() {
            Some(_) => MAX_QUEUES,
            None if connect.subsystem == DISCOVERY_NQN => 0,
            None => return Err(Status::InvalidHost),
        };
        // A full queue has one entry free, and hosts differ over whether they count it.
        let is_valid =
            connect.queue <= last_queue && (2..=MAX_DEPTH + 1).contains(&connect.entries);
        is_valid.then_some(connect).ok_or(Status::InvalidQueue)
    }

    /// The volume or snapshot that it names, with any token, unless it is for discovery.
    pub fn volume(&self) -> Option<&str> {
        self.subsystem.strip_prefix(VOLUME_PREFIX)
    }

    /// The answer that opens the queue.
    pub fn accepted() -> Reply {
        Reply::value(CONTROLLER_ID)
    }

    /// The answer that opens the queue only for an [`Authentication`](crate::Authentication).
    pub fn challenged() -> Reply {
        Reply::value(u32::from(CONTROLLER_ID) | MUST_AUTHENTICATE)
    }
}

fn name(field: &[u8]) -> Option<String> {
    let len = field[..NQN_LEN].iter().position(|&byte| byte == 0)?;
    Some(str::from_utf8(&field[..len]).ok()?.to_owned())
}
