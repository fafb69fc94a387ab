//! `ballast scrub`.

use std::mem;
use std::time::{Duration, Instant};

use ballast_daemon::api::ScrubRound;
use ballast_monitor::admin::{ScrubProgress, Status};

use super::Options;
use super::status::describe_scrub;
use super::wait::{self, Progress};

/// A node that is out may only be restarting.
const WAIT_FOR_SKIPPED: Duration = Duration::from_secs(60);

/// Says how long a round is worth waiting for.
struct Watch {
    round: u64,
    checked: u64,
    last_busy: Instant,
}

impl Watch {
    fn goes_on(&mut self, scrub: &ScrubProgress, has_stalled_groups: bool, now: Instant) -> bool {
        // The survivor of a stalled group verifies nothing of it, and never finishes.
        let has_moved = mem::replace(&mut self.checked, scrub.checked) != scrub.checked;
        if scrub.round < self.round || scrub.nodes_left > 0 && (has_moved || !has_stalled_groups) {
            self.last_busy = now;
            return true;
        }
        scrub.nodes_left + scrub.nodes_skipped > 0 && now - self.last_busy < WAIT_FOR_SKIPPED
    }
}

pub fn scrub(options: &Options, wait: bool) -> anyhow::Result<()> {
    let client = options.client()?;
    let started: ScrubRound = client.post(&["scrub"], &())?;
    if !wait {
        return options
            .show(&started, |_| "Scrubbing. `ballast status` shows how far it is.".into());
    }
    let mut watch = Watch { round: started.round, checked: 0, last_busy: Instant::now() };
    let status = wait::follow(&client, |Status { scrub, nodes, groups, .. }| {
        watch.goes_on(scrub, groups.stalled > 0, Instant::now()).then(|| Progress {
            done: (nodes.len() as u64).saturating_sub(scrub.nodes_left.into()),
            total: nodes.len() as u64,
            message: describe_scrub(scrub),
        })
    })?;
    options.show(&status.scrub, describe_scrub)?;
    anyhow::ensure!(
        status.scrub.nodes_left == 0,
        "the scrub has not finished: some groups are stalled, and their copies cannot be verified \
         until they serve again. `ballast status` shows what they wait for"
    );
    anyhow::ensure!(
        status.scrub.nodes_skipped == 0,
        "the scrub has not finished: the copies on nodes that are down, sidelined or full have not \
         been verified. Each node does that when it is back; `ballast status` shows which are out"
    );
    anyhow::ensure!(
        status.scrub.repaired >= status.scrub.corrupt,
        "the scrub has left some corrupt copies unrepaired. `ballast status` names the blocks that \
         are lost, or the nodes that may have a good copy"
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_wait_ends_a_minute_after_only_stalled_groups_are_left() {
        let start = Instant::now();
        let mut watch = Watch { round: 1, checked: 0, last_busy: start };
        let mut goes_on = |seconds, checked, has_stalled_groups| {
            let scrub = ScrubProgress { round: 1, nodes_left: 1, checked, ..Default::default() };
            watch.goes_on(&scrub, has_stalled_groups, start + Duration::from_secs(seconds))
        };
        assert!(goes_on(100, 0, false), "a slow scrub is awaited");
        assert!(goes_on(200, 5, true), "so is one that moves beside a stalled group");
        assert!(goes_on(259, 5, true));
        assert!(!goes_on(260, 5, true));
    }
}
