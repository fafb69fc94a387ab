//! Pins what monitors store and tell each other. The envelope's test is beside that.

use ballast_shape::pin;
use ballast_wire::frame::Encoded;

use crate::durable::{decode_record, encode_record};
use crate::state::{Proposal, State};

pub fn pin_record<T: Encoded>(name: &str) {
    pin::<T>(
        name,
        |format, value| encode_record(format, &value).into(),
        |_, record| decode_record(record).unwrap(),
    );
}

#[test]
fn the_entries_of_the_log_are_pinned() {
    pin_record::<Proposal>("entry");
}

#[test]
fn snapshots_and_backups_are_pinned() {
    pin_record::<State>("state");
}
