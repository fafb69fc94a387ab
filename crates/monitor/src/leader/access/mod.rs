//! Gateways' leases, and what the leader must see before a client may open or write a volume.

pub(super) mod doors;
pub(super) mod gateway_twins;
pub(super) mod gateways;
pub(super) mod handover;
pub(super) mod stale;
mod transfer;
pub(super) mod unheard;
pub(super) mod writers;

#[derive(Default)]
pub(super) struct Access {
    pub gateways: gateways::Gateways,
    pub doors: doors::Doors,
    pub unheard: unheard::Unheard,
    pub writers: writers::Writers,
}
