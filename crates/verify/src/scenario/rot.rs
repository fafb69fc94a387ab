//! Bytes that change on a disk, behind its node's back.

use std::fs::File;
use std::os::unix::fs::FileExt;

use ballast_cast::Cast;
use ballast_history::Stamp;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustix::fs::{SeekFrom, seek};

use super::trial::{Trial, sleep};
use super::{Needs, Result, Scenario, require, scenario};
use crate::nbd::{Command, Connection};
use crate::pattern::{BLOCK, Content, Pattern};

pub const ALL: &[Scenario] = &[
    scenario("flipped-bytes", "scrub finds rot that nobody has read, and repairs it", scrubbed),
    scenario("flipped-twice", "reads get past rot in two of three copies", read_past),
    scenario("flipped-thrice", "with no good copy, that block alone gives EIO", lost_block),
    scenario("flipped-anywhere", "bytes flip all over a disk, in metadata too", anywhere),
    scenario("flipped-on-reading", "a disk garbles what it reads", on_reading)
        .needing(Needs::BuiltInInjector),
    scenario("flipped-sources", "a zeroed disk is rebuilt from two with rot", rotten_sources)
        .on_three_nodes(),
    scenario(
        "flipped-survivor",
        "the last copy has rot, until the good ones return",
        rotten_survivor,
    ),
];

const COLD: &str = "cold";
const COLD_BLOCKS: usize = 256;
const EIO: u32 = 5;

/// A volume that nothing else touches, so that rot stays until it is looked for.
struct Cold<'a> {
    trial: &'a Trial,
    connection: Connection<()>,
    data: Vec<u8>,
    holders: Vec<String>,
}

impl<'a> Cold<'a> {
    fn write(trial: &'a Trial) -> Result<Self> {
        let mut data = vec![0; COLD_BLOCKS * BLOCK];
        Pattern::of(COLD).fill(0, Stamp(1), &mut data);
        let mut connection = Connection::open(&trial.cluster.create_volume(COLD, 4 << 20)?)?;
        require(connection.exchange(Command::Write, 0, &mut data)?.is_ok(), "a write failed")?;
        // Time for it to settle wherever the store keeps it.
        sleep(5.0);
        Ok(Self { trial, connection, data, holders: trial.members_of(COLD)? })
    }

    /// Flips a bit in each of these blocks, wherever it is found on a holder's disk.
    fn spoil(&self, holder: usize, chosen: impl Fn(usize) -> bool) -> Result {
        let disk = Disk::of(self.trial, &self.holders[holder])?;
        let mut found = 0;
        disk.each_sector(|position, sector| {
            let Some(offset) = Pattern::claimed_offset(sector) else { return Ok(()) };
            let is_cold =
                Pattern::of(COLD).identify(offset, sector).eq([Content::Intact(Stamp(1))]);
            if is_cold
                && offset.is_multiple_of(BLOCK as u64)
                && chosen(offset.exact::<usize>() / BLOCK)
            {
                found += 1;
                disk.flip(position + 100)?;
            }
            Ok(())
        })?;
        require(found > 0, "the blocks are not on the disk as they were written")
    }

    /// Returns the blocks that gave EIO. Any other must be right.
    fn read(&mut self) -> Result<Vec<usize>> {
        let mut failed = Vec::new();
        for (block, written) in self.data.chunks(BLOCK).enumerate() {
            let mut read = [0; BLOCK];
            match self.connection.exchange(Command::Read, (block * BLOCK) as u64, &mut read)? {
                Err(EIO) => failed.push(block),
                answer => {
                    require(answer.is_ok() && read == written, "WRONG ANSWER: rot was served")?
                }
            }
        }
        Ok(failed)
    }

    fn is_readable(&mut self) -> Result {
        let failed = self.read()?;
        require(
            failed.is_empty(),
            format!("blocks {failed:?} gave EIO, though they have a good copy"),
        )
    }
}

struct Disk(File);

impl Disk {
    fn of(trial: &Trial, node: &str) -> Result<Self> {
        Ok(Self(File::options().read(true).write(true).open(trial.cluster.storage(node)?)?))
    }

    /// Skips the holes.
    fn each_sector(&self, mut visit: impl FnMut(u64, &[u8]) -> Result) -> Result {
        let (mut position, mut piece) = (0, vec![0; 64 << 10]);
        while let Ok(start) = seek(&self.0, SeekFrom::Data(position)) {
            let length = self.0.read_at(&mut piece, start)?;
            let mut sectors = piece[..length].chunks_exact(512).zip((start..).step_by(512));
            sectors.try_for_each(|(sector, at)| visit(at, sector))?;
            position = start + length as u64;
        }
        Ok(())
    }

    fn flip(&self, position: u64) -> Result {
        let mut byte = [0];
        self.0.read_exact_at(&mut byte, position)?;
        Ok(self.0.write_all_at(&[byte[0] ^ 0x10], position)?)
    }
}

fn scrub_repairs_all(trial: &Trial) -> Result<u64> {
    let scrub = trial.cluster.scrub()?;
    require(scrub.repaired == scrub.corrupt, format!("scrub left damage: {scrub:?}"))?;
    Ok(scrub.corrupt)
}

fn scrubbed(trial: &Trial) -> Result {
    let mut cold = Cold::write(trial)?;
    // Every copy of these blocks is spoilt in turn, so each repair must really have happened.
    for holder in 0..3 {
        cold.spoil(holder, |block| block.is_multiple_of(16))?;
        let corrupt = scrub_repairs_all(trial)?;
        require(corrupt == 16, format!("16 blocks were spoilt, and scrub found {corrupt}"))?;
    }
    cold.is_readable()
}

fn read_past(trial: &Trial) -> Result {
    let mut cold = Cold::write(trial)?;
    (0..3).try_for_each(|holder| cold.spoil(holder, |block| block % 3 != holder))?;
    cold.is_readable()?;
    scrub_repairs_all(trial).map(drop)
}

fn lost_block(trial: &Trial) -> Result {
    const LOST: usize = 77;
    let mut cold = Cold::write(trial)?;
    (0..3).try_for_each(|holder| cold.spoil(holder, |block| block == LOST))?;
    let failed = cold.read()?;
    require(failed == [LOST], format!("block {LOST} has no good copy, and {failed:?} gave EIO"))?;
    let (scrub, has_succeeded) = trial.cluster.try_scrub()?;
    require(!has_succeeded, "a scrub that left damage succeeded")?;
    require((scrub.corrupt, scrub.repaired) == (3, 0), format!("scrub reported {scrub:?}"))?;
    let offset = LOST * BLOCK;
    let names_it = (0..50).any(|_| {
        sleep(0.1);
        let status = trial.cluster.run("status").unwrap_or_default();
        status.contains(COLD) && status.contains(&offset.to_string())
    });
    require(names_it, "status does not name the lost block's volume and offset")?;
    let block = &mut cold.data[offset..][..BLOCK];
    let rewritten = cold.connection.exchange(Command::Write, offset as u64, block)?;
    require(rewritten.is_ok(), "a lost block cannot be overwritten")?;
    cold.is_readable()
}

/// Sectors that are not a client's data are the store's own, and are hit far more often.
fn anywhere(trial: &Trial) -> Result {
    let mut random = SmallRng::seed_from_u64(trial.seed);
    for (node, while_dead) in trial.probed()?.iter().zip([false, true, true]) {
        if while_dead {
            trial.cluster.kill(node)?;
        }
        let disk = Disk::of(trial, node)?;
        disk.each_sector(|position, sector| {
            let odds = if Pattern::claimed_offset(sector).is_some() { 2000 } else { 100 };
            // The label at the very start tells whose disk it is. Without it, the disk is foreign.
            let is_hit = position >= 64 << 10 && sector != [0; 512] && random.random_ratio(1, odds);
            if is_hit { disk.flip(position + random.random_range(0..512)) } else { Ok(()) }
        })?;
        trial.audit("with rot on a disk")?;
        trial.cluster.restart(node)?;
        trial.heals("with rot on a disk")?;
        scrub_repairs_all(trial)?;
    }
    Ok(())
}

fn on_reading(trial: &Trial) -> Result {
    let [primary, ..] = &trial.probed()?;
    trial.cluster.disk_fault(primary, "flip 0.3")?;
    sleep(3.0);
    trial.audit("with a disk garbling reads")?;
    Ok(trial.cluster.disk_fault(primary, "heal")?)
}

fn rotten_sources(trial: &Trial) -> Result {
    let mut cold = Cold::write(trial)?;
    (0..2).try_for_each(|holder| cold.spoil(holder, |block| block % 2 == holder))?;
    trial.cluster.kill(&cold.holders[2])?;
    trial.cluster.wipe(&cold.holders[2])?;
    trial.cluster.restart(&cold.holders[2])?;
    trial.heals("after a disk was zeroed")?;
    scrub_repairs_all(trial)?;
    cold.is_readable()
}

fn rotten_survivor(trial: &Trial) -> Result {
    let mut cold = Cold::write(trial)?;
    cold.spoil(0, |block| block.is_multiple_of(16))?;
    trial.cluster.strike(&cold.holders[1..])?;
    sleep(6.0);
    trial.each(&cold.holders[1..], |it, node| it.restart(node))?;
    trial.heals("with the good copies back")?;
    scrub_repairs_all(trial)?;
    cold.is_readable()
}
