//! Telling a disk that reads nothing right from one with a bad moment, or with a rotten label.
//!
//! Such a disk still takes writes, so nothing else would ever show that its copies count for nothing.

use crate::Store;
use crate::device::IoClass;
use crate::ops::Purpose;

/// How often in a row the label must be wrong, once it has been written afresh.
const MAX_WRONG_LABELS: u8 = 10;

/// Since a read last found the label wrong.
#[derive(Debug, Default)]
pub struct LabelWatch {
    is_rewritten: bool,
    is_reading: bool,
    wrong: u8,
}

impl Store {
    /// Call about once a second. While the disk [is unreadable](Store::is_unreadable), this writes the
    /// label afresh and then reads it. If it stays wrong, the disk is faulty.
    pub fn watch_label(&mut self) {
        let watch = &mut self.label_watch;
        if !self.reads.is_disk_unreadable || self.is_faulty || watch.is_reading {
            return;
        }
        self.is_stirred = true;
        if !std::mem::replace(&mut watch.is_rewritten, true) {
            self.checkpoints.ask(&self.core);
        } else if watch.wrong > 0 || !self.checkpoints.is_asked(&self.core) {
            watch.is_reading = true;
            let len = self.core.layout.shape.sector_size;
            self.core.ops.read(Purpose::WatchLabel, IoClass::Background, 0, len);
        }
    }

    /// `bytes` is empty after an error.
    pub(crate) fn handle_label(&mut self, purpose: Purpose, bytes: &[u8]) {
        let (is_sound, watch) = (self.checkpoints.root().fills(bytes), &mut self.label_watch);
        self.reads.is_disk_unreadable = !is_sound;
        match purpose {
            Purpose::ReadLabel(read) => self.reads.handle_label(read),
            _ => (watch.is_reading, watch.wrong) = (false, watch.wrong + 1),
        }
        if is_sound {
            (watch.is_rewritten, watch.wrong) = (false, 0);
        } else if watch.wrong >= MAX_WRONG_LABELS {
            self.fail(&std::io::Error::other("it reads nothing right, not even its label"));
        }
    }
}
