//! The I/O queues' commands, in the gateway's terms.

use ballast_gateway::{Answer, Command, CommandError};
use smallvec::{SmallVec, smallvec};

use crate::command::{Capsule, Reply, Status};
use crate::fields::Fields;
use crate::identify::NAMESPACE;

/// The bytes in a logical block. Guests expect 512, although 4 KiB is what is cheap.
pub(crate) const SECTOR: u64 = 512;
/// The bytes that are written in one step.
const BLOCK: u64 = 4096;

const FLUSH: u8 = 0x00;
const WRITE: u8 = 0x01;
const READ: u8 = 0x02;
const WRITE_ZEROES: u8 = 0x08;
const MANAGE_DATASET: u8 = 0x09;

const ALL_NAMESPACES: u32 = u32::MAX;
const FUSED: u8 = 0b11;
const ZEROES_DEALLOCATE: u32 = 1 << 25;
const DATASET_DEALLOCATE: u32 = 1 << 2;
const RANGE_LEN: usize = 16;

/// What the gateway must do before `capsule` is answered, which may be nothing. It is the gateway
/// that knows where the volume ends, and whether it can be written.
pub fn commands(capsule: Capsule) -> Result<SmallVec<[Command; 1]>, Status> {
    let Capsule { entry, data } = capsule;
    let len = (u64::from(entry.0.u16_at(48)) + 1) * SECTOR;
    let offset = offset_of(entry.0.u64_at(40));
    let command = match entry.opcode() {
        _ if entry.fabrics_type().is_some() => return Err(Status::InvalidOpcode),
        _ if entry.0[1] & FUSED != 0 => return Err(Status::InvalidField),
        // Every write is durable before it is answered.
        FLUSH if [NAMESPACE, ALL_NAMESPACES].contains(&entry.namespace()) => {
            return Ok(smallvec![]);
        }
        _ if entry.namespace() != NAMESPACE => return Err(Status::InvalidNamespace),
        READ | WRITE if u64::from(entry.data_len()) != len => return Err(Status::DataLength),
        READ => Command::Read { offset: offset?, len: entry.data_len() },
        WRITE => Command::Write { offset: offset?, data },
        WRITE_ZEROES if entry.dword(12) & ZEROES_DEALLOCATE != 0 => {
            Command::Zero { offset: offset?, len }
        }
        WRITE_ZEROES => Command::Fill { offset: offset?, len },
        MANAGE_DATASET if entry.dword(11) & DATASET_DEALLOCATE == 0 => return Ok(smallvec![]),
        MANAGE_DATASET => {
            let ranges = data.get(..(usize::from(entry.0[40]) + 1) * RANGE_LEN);
            let ranges = ranges.ok_or(Status::DataLength)?.chunks(RANGE_LEN);
            let parts = ranges.filter(|range| range.u32_at(4) > 0).map(discard);
            return parts.collect::<Result<_, _>>().map(join_within_blocks);
        }
        _ => return Err(Status::InvalidOpcode),
    };
    Ok(smallvec![command])
}

/// What the gateway's answer to one of the [`commands`] means to the host.
pub fn reply(result: Result<Answer, CommandError>) -> Result<Reply, Status> {
    match result {
        Ok(Answer::Read(data)) => Ok(Reply { value: 0, data }),
        Ok(Answer::Done | Answer::Status(_)) => Ok(Reply::default()),
        Err(CommandError::OutOfRange) => Err(Status::OutOfRange),
        Err(CommandError::BadLength) => Err(Status::DataLength),
        Err(CommandError::NoSpace) => Err(Status::CapacityExceeded),
        Err(CommandError::Unreadable | CommandError::Hopeless) => Err(Status::Unreadable),
        Err(CommandError::Denied) => Err(Status::AccessDenied),
        Err(CommandError::ReadOnly) => Err(Status::WriteProtected),
    }
}

fn discard(range: &[u8]) -> Result<Command, Status> {
    let len = u64::from(range.u32_at(4)) * SECTOR;
    Ok(Command::Zero { offset: offset_of(range.u64_at(8))?, len })
}

/// Joins the ranges that meet inside a block, which would otherwise be zeroed in two steps.
fn join_within_blocks(mut parts: SmallVec<[Command; 1]>) -> SmallVec<[Command; 1]> {
    parts.sort_unstable_by_key(|part| part.range().start);
    parts.dedup_by(|next, last| {
        let (former, latter) = (last.range(), next.range());
        let is_joined = latter.start < former.end
            || latter.start == former.end && !former.end.is_multiple_of(BLOCK);
        if is_joined {
            let len = former.end.max(latter.end) - former.start;
            *last = Command::Zero { offset: former.start, len };
        }
        is_joined
    });
    parts
}

fn offset_of(sector: u64) -> Result<u64, Status> {
    sector.checked_mul(SECTOR).ok_or(Status::OutOfRange)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_discards_ranges_that_meet_inside_a_block_are_one_command() {
        let zero = |(offset, len)| Command::Zero { offset, len };
        let parts = [(512, 3584), (9216, 512), (0, 512), (4096, 4096)].map(zero);
        let joined = [(0, 4096), (4096, 4096), (9216, 512)].map(zero);
        assert_eq!(join_within_blocks(parts.into_iter().collect())[..], joined);
    }
}
