//! Steps of the map as the monitors have encoded them. Nobody encodes one again, since it is those
//! very bytes that are signed.
//!
//! A step is its length, its format, its epoch's stamp and its changes. Its place tells its epoch.

use bytes::Bytes;

use crate::map::{Change, Format};
use crate::wire::frame::{Encoded, serialize};

pub struct Steps;

impl Encoded for Change {}

impl Steps {
    /// One step. The stamp makes its chain differ from that of the same changes in another history.
    pub fn encode(format: Format, stamp: u32, changes: &[Change]) -> Bytes {
        let format = format.or_newest();
        let mut body = vec![format.0];
        body.extend(stamp.to_le_bytes());
        changes.iter().for_each(|change| change.write(format, &mut body));
        let mut step = Vec::new();
        serialize(&body.len(), &mut step);
        step.extend_from_slice(&body);
        step.into()
    }
}
