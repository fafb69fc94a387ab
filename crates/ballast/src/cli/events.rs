//! `ballast events`: verdicts, failovers and orders.

use std::thread;
use std::time::Duration;

use anyhow::ensure;
use ballast_daemon::api::Client;
use ballast_monitor::admin::{Event, EventFilter};

use super::Options;
use super::moment::Moment;
use super::output::word;
use crate::output::{Reader, note};

const POLL: Duration = Duration::from_millis(250);
const USUALLY_SHOWN: u32 = 4096;

#[derive(clap::Args)]
pub struct Events {
    /// Only what concerns this volume, snapshot, node, gateway, monitor, host or rack
    name: Option<String>,
    /// Only from this time on: 14:02 or 2027-01-08T14:02 in UTC, or how long ago, such as 2h
    #[arg(long, value_name = "TIME")]
    since: Option<Moment>,
    /// Only up to this time
    #[arg(long, value_name = "TIME", conflicts_with = "follow")]
    until: Option<Moment>,
    /// Only the orders that were given with the credential of this name
    #[arg(long, value_name = "NAME")]
    by: Option<String>,
    /// Only the latest so many [default: 4096]
    #[arg(long, short = 'n', value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..))]
    last: Option<u32>,
    /// Go on printing them as they happen
    #[arg(long, short)]
    follow: bool,
}

impl Events {
    pub fn run(self, options: &Options) -> anyhow::Result<()> {
        let Self { name, since, until, by, last, follow } = self;
        ensure!(until.is_none() || since <= until, "--since is later than --until");
        let client = options.client()?;
        let [since_ms, until_ms] = [since, until].map(|it| it.map(|it| it.unix_ms));
        let mut filter = EventFilter {
            after: 0,
            since_ms,
            until_ms,
            name,
            by,
            last: last.or(Some(USUALLY_SHOWN)),
        };
        let mut events = client.events(&filter)?;
        if last.is_none() && events.len() == USUALLY_SHOWN as usize {
            note(format!("note: these are the latest {USUALLY_SHOWN}; --last shows more"));
        }
        filter.last = None;
        loop {
            let reader =
                options.show_part(&events, |all| all.iter().map(describe_event).collect())?;
            filter.after = events.drain(..).next_back().map_or(filter.after, |event| event.number);
            if !follow || reader == Reader::Gone {
                return Ok(());
            }
            while events.is_empty() {
                thread::sleep(POLL);
                events = client.events(&filter)?;
            }
        }
    }
}

pub fn events_after(client: &Client, number: u64) -> anyhow::Result<Vec<Event>> {
    Ok(client.get(&["events", &number.to_string()])?)
}

pub fn describe_event(Event { unix_ms, kind, subject, detail, by, .. }: &Event) -> String {
    let time = humantime::format_rfc3339_millis(Moment { unix_ms: *unix_ms }.into());
    let by = by.as_ref().map(|name| format!(" (by {name})")).unwrap_or_default();
    format!("{time}  {:10}  {subject:10}  {detail}{by}\n", word(kind))
}
