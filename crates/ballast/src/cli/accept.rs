//! `ballast volume accept-old`.

use anyhow::ensure;
use ballast_daemon::api::Client;
use ballast_daemon::units::{count, parse_size};
use ballast_map::{CHUNK_SIZE, SEGMENT_SIZE};
use ballast_monitor::admin::{ByteRange, OldBlocks, VolumeDetail, VolumeOrder, with_number};

use super::Options;
use super::output::confirm;

#[derive(clap::Args)]
pub struct AcceptOld {
    name: String,
    /// The lost block's offset in bytes, as `ballast status` gives it
    #[arg(value_parser = parse_size)]
    offset: u64,
    /// Do the same for every lost block in so many bytes from there, up to 4M
    #[arg(long, value_name = "SIZE", value_parser = parse_size, default_value = "4K")]
    length: u64,
    /// Do not ask
    #[arg(long)]
    yes: bool,
}

impl AcceptOld {
    pub fn run(self, options: &Options, client: &Client) -> anyhow::Result<()> {
        let Self { name, offset, length, yes } = self;
        // An order for a volume covers its snapshots, which `status` names too.
        let name = name.split_once('@').map_or(&*name, |(volume, _)| volume).to_owned();
        let volume = client.get::<VolumeDetail>(&["volumes", &name])?;
        ensure!((1..=CHUNK_SIZE).contains(&length), "the length must be from 4K to 4M");
        ensure!(offset < volume.size, "{name} has only {} bytes", volume.size);
        ensure!(
            (offset | length).is_multiple_of(4096),
            "the offset and the length must be whole blocks of 4 KiB"
        );
        let risk = format!(
            "The bytes may be old: a lost block of {name} will read as something that it once held, \
             without any later write or trim, and with no error. So it will for all that share it, \
             if it comes from a snapshot. This cannot be undone."
        );
        confirm(yes, &risk, &name)?;

        let (target, end) = (with_number(&name, volume.id), volume.size.min(offset + length));
        let (mut total, mut next) = (OldBlocks::default(), offset);
        while next < end {
            let length = (SEGMENT_SIZE - next % SEGMENT_SIZE).min(offset + length - next);
            let order = VolumeOrder::AcceptOld(ByteRange { offset: next, length });
            let outcome: OldBlocks = client.post(&["volumes", &target], &order)?;
            total.accepted += outcome.accepted;
            total.still_lost += outcome.still_lost;
            next += length;
        }
        let blocks = |number: u32| count(number as usize, "block");
        ensure!(
            total.still_lost == 0,
            "accepted {}, but found no copy to accept for {}: every copy is damaged, or is known to \
             be old. Restore from a backup, by writing each whole block",
            blocks(total.accepted),
            blocks(total.still_lost)
        );
        options.show(&total, |total| match total.accepted {
            0 => format!("No block of {name} is lost there now."),
            number => format!(
                "Accepted an old copy of {} of {name}. The bytes may be old, so have its owner check them.",
                blocks(number)
            ),
        })
    }
}
