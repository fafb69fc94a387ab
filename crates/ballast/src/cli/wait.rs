//! `--wait`: follow the status, with a progress bar on a terminal.

use std::thread;
use std::time::Duration;

use anyhow::bail;
use ballast_daemon::api::Client;
use ballast_monitor::admin::{Flattening, Status, VolumeDetail};
use ballast_wire::control::FlattenObstacle;
use indicatif::{ProgressBar, ProgressStyle};

use super::status::describe_repair;

const POLL: Duration = Duration::from_millis(200);
/// A gateway's report of an obstacle may be a second old, so one that has just gone is still named.
const POLLS_AT_AN_OBSTACLE: u32 = 15;
/// A block is sought for 30 s before a flattening may go on without it.
const POLLS_OF_A_SEARCH: u32 = 300;

pub struct Progress {
    pub done: u64,
    pub total: u64,
    pub message: String,
}

/// Shown only on a terminal.
pub fn bar() -> anyhow::Result<ProgressBar> {
    let style = ProgressStyle::with_template("{bar:30} {percent:>3}%  {wide_msg}")?;
    Ok(ProgressBar::new(1).with_style(style))
}

/// For so many bytes, if that is known.
pub fn transfer_bar(bytes: Option<u64>) -> anyhow::Result<ProgressBar> {
    let style = ProgressStyle::with_template("{bytes} at {bytes_per_sec}")?;
    let Some(bytes) = bytes else { return Ok(ProgressBar::no_length().with_style(style)) };
    bar().inspect(|bar| bar.set_length(bytes))
}

/// Follows the flattening of a clone to its end, or to an obstacle.
pub fn until_flat(client: &Client, name: &str, gives_up_lost: bool) -> anyhow::Result<()> {
    follow_flattening(name, gives_up_lost, || {
        Ok(client.get::<VolumeDetail>(&["volumes", name])?.flattening)
    })
}

fn follow_flattening(
    name: &str,
    gives_up_lost: bool,
    mut ask: impl FnMut() -> anyhow::Result<Option<Flattening>>,
) -> anyhow::Result<()> {
    let (bar, mut polls_held_up) = (bar()?, 0);
    while let Some(Flattening { done, total, obstacle }) = ask()? {
        polls_held_up =
            if obstacle.is_some() && done == bar.position() { polls_held_up + 1 } else { 0 };
        let will_pass = gives_up_lost && obstacle == Some(FlattenObstacle::Unreadable.to_string());
        let patience = if will_pass { POLLS_OF_A_SEARCH } else { POLLS_AT_AN_OBSTACLE };
        if let Some(obstacle) = obstacle.filter(|_| polls_held_up >= patience) {
            bail!("cannot flatten {name}: {obstacle}. It reads as before, and goes on when it can");
        }
        bar.set_length(total);
        bar.set_position(done);
        thread::sleep(POLL);
    }
    bar.finish_and_clear();
    Ok(())
}

/// Returns the first status for which `progress` has nothing more to report.
pub fn follow(
    client: &Client,
    mut progress: impl FnMut(&Status) -> Option<Progress>,
) -> anyhow::Result<Status> {
    let bar = bar()?;
    loop {
        let status = client.status()?;
        let Some(Progress { done, total, message }) = progress(&status) else {
            bar.finish_and_clear();
            return Ok(status);
        };
        bar.set_length(total.max(1));
        bar.set_position(done);
        bar.set_message(message);
        thread::sleep(POLL);
    }
}

pub fn until_clean(client: &Client) -> anyhow::Result<Status> {
    follow(client, |status| {
        let (groups, repair) = (status.groups, status.repair);
        (groups.total == 0 || groups.clean < groups.total).then(|| Progress {
            done: repair.bytes_done,
            total: repair.bytes_done + repair.bytes_left,
            message: format!(
                "{} groups to go; {}",
                groups.total - groups.clean,
                describe_repair(&repair)
            ),
        })
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flattening_fails_only_at_an_obstacle_that_lasts() {
        let held_up = || Flattening { done: 0, total: 1, obstacle: Some("a block is lost".into()) };
        let mut reports = std::iter::repeat_with(held_up).take(5);
        follow_flattening("clone", false, || Ok(reports.next())).unwrap();
        follow_flattening("clone", false, || Ok(Some(held_up()))).unwrap_err();
    }
}
