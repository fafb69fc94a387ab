//! Puts the monitors' signature on the disk when they ask, so that they cannot forget an order unnoticed.

use ballast_map::Epoch;
use ballast_store::Ticket;
use ballast_wire::control::FromNode;

use crate::context::Context;

#[derive(Default)]
pub(crate) struct Notary {
    asked: Option<Epoch>,
    /// The signature that is on its way to the disk.
    recording: Option<(Ticket, Epoch)>,
}

impl Notary {
    pub fn handle_question(&mut self, epoch: Epoch) {
        self.asked = Some(epoch);
    }

    /// Only while the node serves, since its store follows the map only then.
    pub fn advance(&mut self, cx: &mut Context) {
        if let Some((_, epoch)) = self.recording.take_if(|(it, _)| cx.store.durable() >= *it) {
            cx.tell_monitor(FromNode::Receipt(epoch));
        }
        let held = cx.feed.signature().reach().epoch;
        if self.recording.is_none() && self.asked.take_if(|asked| *asked <= held).is_some() {
            self.recording = Some((cx.store.record_signature(), held));
        }
    }
}
