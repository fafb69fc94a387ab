//! Who may open a volume, and who may write to it.

pub(super) mod attach;
pub(super) mod attachments;
pub(super) mod bars;
pub(super) mod cautions;
pub(super) mod domains;
pub(super) mod doors;
pub(super) mod handover;
pub(super) mod nvme_hosts;
pub(super) mod readers;
pub(super) mod replaced;
pub(super) mod review;
pub(super) mod saves;
pub(super) mod sharers;
pub(super) mod takers;
pub(super) mod transfer;
pub(super) mod unheard;
pub(super) mod writers;
