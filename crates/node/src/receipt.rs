//! What is kept of a gateway's request until it is answered.

use ballast_map::{ChunkKey, Epoch, GatewayId, Incarnation};
use ballast_wire::client::{Action, Request};

use crate::scheduler::Turn;

/// All that is needed to answer a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Receipt {
    pub gateway: GatewayId,
    pub incarnation: Incarnation,
    pub number: u64,
    pub key: ChunkKey,
    pub epoch: Epoch,
    pub turn: Turn,
    pub is_confirmed_read: bool,
}

impl Receipt {
    pub fn new(gateway: GatewayId, request: &Request, turn: Turn) -> Self {
        let Request { incarnation, number, key, epoch, .. } = *request;
        let is_confirmed_read = matches!(request.action, Action::Read(read) if read.confirm);
        Self { gateway, incarnation, number, key, epoch, turn, is_confirmed_read }
    }
}
