//! The space that each volume and snapshot takes, on a page of its own.
//!
//! Every group has to be asked about each volume, and there are several series for each. So nothing
//! is counted unless this page is scraped. A scrape counts afresh for a few seconds, beginning with
//! the volumes whose figures are oldest, and gives the last known figures for the rest.

use std::collections::BTreeMap;
use std::time::Duration;

use ballast_monitor::admin::{Query, Reply, Usage, VolumeUsage};
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout_at};

use super::Page;
use crate::api::{Ask, Line};

/// Well within the ten seconds that Prometheus waits.
const COUNT_FOR: Duration = Duration::from_secs(5);

/// Where the leading monitor serves it.
pub const PATH: &str = "/metrics/usage";

/// The figures that this monitor has been told so far.
#[derive(Default)]
pub struct Counts(Mutex<BTreeMap<String, Count>>);

#[derive(Default)]
struct Count {
    asked: Option<Instant>,
    found: Option<(Instant, VolumeUsage)>,
}

impl Counts {
    /// Counts some volumes again, and describes all that have been counted.
    pub async fn scrape(&self, line: &Line, ask: &Ask) -> Page {
        let (deadline, mut page) = (Instant::now() + COUNT_FOR, Page::default());
        let query = |query| timeout_at(deadline, line.ask(ask, query));
        let Ok(Ok(Reply::Volumes(volumes))) = query(Query::Volumes).await else { return page };
        let mut counts = self.0.lock().await;
        let kept = volumes.into_iter().map(|it| (counts.remove(&it.name), it.name));
        *counts = kept.map(|(count, name)| (name, count.unwrap_or_default())).collect();
        let mut turns: Vec<_> = counts.iter_mut().collect();
        turns.sort_by_key(|(_, count)| count.asked);
        for (volume, count) in turns.into_iter().take_while(|_| Instant::now() < deadline) {
            count.asked = Some(Instant::now());
            if let Ok(Ok(Reply::Usage(usage))) =
                query(Query::Usage { volume: volume.clone() }).await
            {
                count.found = Some((Instant::now(), usage));
            }
        }
        describe(
            &mut page,
            &counts.values().filter_map(|it| it.found.as_ref()).collect::<Vec<_>>(),
        );
        page
    }
}

fn describe(page: &mut Page, counts: &[&(Instant, VolumeUsage)]) {
    let mut family = |name, help, bytes: fn(&Usage) -> u64| {
        page.family(name, help);
        for (_, VolumeUsage { volume, snapshots, .. }) in counts {
            page.sample(&[("volume", &volume.name), ("snapshot", "")], bytes(volume));
            for snapshot in snapshots {
                page.sample(
                    &[("volume", &volume.name), ("snapshot", &snapshot.name)],
                    bytes(snapshot),
                );
            }
        }
    };
    family("usage_size_bytes", "The size of each volume and snapshot.", |it| it.size);
    family("usage_own_bytes", "The space, in one copy, that only it needs.", |it| it.own);
    family("usage_shared_bytes", "The space that it shares with snapshots or a parent.", |it| {
        it.shared
    });
    page.family("usage_age_seconds", "How long ago each volume was counted.");
    for (counted, usage) in counts {
        page.sample(&[("volume", &usage.volume.name)], counted.elapsed().as_secs());
    }
}
