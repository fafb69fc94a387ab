//! Whole monitors, through their public interface. The simulator adds real nodes and gateways.

mod attachments;
mod bars;
mod consensus;
mod guards;
mod handover;
mod harness;
mod holders;
mod intake;
mod large_state;
mod leases;
mod long_entries;
mod old_disks;
mod orders;
mod restores;

use std::time::Duration;

use ballast_monitor::admin::{NewVolume, Order, Query, Request};

const BACKUP: Request = Request::Query(Query::Backup { even_if_outdated: false });

fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

fn create(name: &str) -> Request {
    let volume = NewVolume { name: name.into(), size: 1 << 20, shared: false };
    Request::Order(Order::CreateVolumes(vec![volume]))
}
