//! Finds out whether a command that its host gave up on would be answered now, and changes no data.

use std::ops::Range;

use ballast_cast::Cast;
use ballast_gateway::{Command, MAX_STATUS_BYTES};
use serde::{Deserialize, Serialize};

/// One range of such a command, or what is left to try of it.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Rehearsal {
    kind: Kind,
    range: Range<u64>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Kind {
    Read,
    Data,
    Zeroes,
}

impl Rehearsal {
    pub fn of(command: &Command) -> Self {
        let kind = match command {
            Command::Write { .. } => Kind::Data,
            Command::Zero { .. } | Command::Fill { .. } => Kind::Zeroes,
            _ => Kind::Read,
        };
        Self { kind, range: command.range() }
    }

    /// The commands that meet the waits of its first stretch, and the rest of it.
    pub fn step(&self) -> (Vec<Command>, Option<Self>) {
        let offset = self.range.start;
        let len = (self.range.end - offset).min(MAX_STATUS_BYTES);
        let commands = match self.kind {
            // Any block may be an ancestor's, or have its only good copy on a node that is away.
            Kind::Read => vec![Command::Read { offset, len: len.clamped() }],
            Kind::Data | Kind::Zeroes => vec![
                Command::Knock { is_zeroes: self.kind == Kind::Zeroes },
                Command::Survey { offset, len },
                // A block at either end may be written in part, which needs the rest of it.
                Command::Read { offset, len: 1 },
                Command::Read { offset: (offset + len).saturating_sub(1), len: 1 },
            ],
        };
        let rest = Self { kind: self.kind, range: offset + len..self.range.end };
        (commands, Some(rest).filter(|it| !it.range.is_empty()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn all_of_a_read_is_tried_and_all_of_a_long_trim_and_nothing_is_written() {
        let read = Command::Read { offset: 512, len: 1 << 20 };
        assert_eq!(Rehearsal::of(&read).step().0, [read]);

        let trim = Command::Zero { offset: 512, len: 3 * MAX_STATUS_BYTES + 1 };
        let (mut rest, mut reached) = (Some(Rehearsal::of(&trim)), 512);
        while let Some((commands, later)) = rest.map(|it| it.step()) {
            use Command::{Knock, Read, Survey};
            let [Knock { is_zeroes: true }, Survey { offset, len }, Read { .. }, Read { .. }] =
                commands[..]
            else {
                panic!("{commands:?}")
            };
            assert_eq!(offset, reached);
            (rest, reached) = (later, offset + len);
        }
        assert_eq!(reached, trim.range().end);
    }
}
