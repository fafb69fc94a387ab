//! A node's metrics. Its own thread copies the figures, and another writes them out.

use ballast_map::{Epoch, SEGMENT_SIZE};
use ballast_node::Node;
use ballast_runtime::Counters as TransportCounters;
use ballast_store::Stats;
use ballast_wire::Histogram;

use super::{Page, describe_transport};

pub struct Snapshot {
    epoch: Epoch,
    faulty: bool,
    capacity_segments: u32,
    free_segments: u32,
    stats: Stats,
    waits: [Histogram; 2],
    transport: TransportCounters,
}

impl Snapshot {
    pub fn of(node: &Node, transport: TransportCounters) -> Self {
        let store = node.store();
        Self {
            epoch: node.map().epoch,
            faulty: store.is_faulty(),
            capacity_segments: store.capacity_segments(),
            free_segments: store.free_segments(),
            stats: *store.stats(),
            waits: node.disk_waits(),
            transport,
        }
    }

    pub fn describe(self) -> Page {
        let (mut page, stats) = (Page::default(), self.stats);
        let bytes = |segments: u32| u64::from(segments) * SEGMENT_SIZE;
        page.single("node_epoch", "The version of the map that this node holds.", self.epoch);
        page.single(
            "disk_faulty",
            "Whether the disk has failed a write, or reads nothing right.",
            u8::from(self.faulty),
        );
        page.single("disk_capacity_bytes", "Room for data.", bytes(self.capacity_segments));
        page.single("disk_free_bytes", "Room that is left.", bytes(self.free_segments));
        page.family(
            "disk_wait_duration_seconds",
            "Waits for the disk, as the detector times them.",
        )
        .histogram(&[("kind", "read")], &self.waits[0])
        .histogram(&[("kind", "write")], &self.waits[1]);
        page.family("disk_operations_total", "Operations on the disk.")
            .sample(&[("kind", "read")], stats.reads)
            .sample(&[("kind", "write")], stats.writes)
            .sample(&[("kind", "flush")], stats.flushes);
        page.family("disk_bytes_total", "Bytes to and from the disk.")
            .sample(&[("kind", "read")], stats.bytes_read)
            .sample(&[("kind", "write")], stats.bytes_written);
        page.single("disk_read_errors_total", "Reads that the disk failed.", stats.read_errors);
        describe_transport(&mut page, [&self.transport].into_iter());
        page
    }
}
