//! Moves volumes between lanes, as [`balance`](super::balance) advises, and ends the lanes that are idle.
//!
//! A volume's guests stay connected. Their requests wait while those under way are answered, and then for
//! one entry of the monitors' log.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use ballast_gateway::Destination;
use tokio::time::{Instant, sleep, timeout};

use super::super::lane::moving::Reading;
use super::Lanes;
use super::balance::{self, Load, Shift};
use super::roster::{LaneHandle, Recipient, ask_each};

/// How long the load is measured for.
const WINDOW: Duration = Duration::from_millis(100);
/// How often it is measured while there are several lanes, and none is busy.
const REVIEW: Duration = Duration::from_secs(1);
/// How long lanes must have been calm before they merge.
const CALM_FOR: Duration = Duration::from_secs(10);
/// How long a volume's guests wait for its slowest request, at first and after many failures.
const PAUSES: (Duration, Duration) = (Duration::from_millis(20), Duration::from_millis(320));
/// They wait for so many times what the lane's commands usually take, if that is longer.
const LATENCIES: u32 = 4;
/// After a failure they are served for so many times as long.
const REST: u32 = 50;
const BOOT_LIMIT: Duration = Duration::from_secs(1);

/// If this is set, volumes change lanes ten times a second, whatever the load. It is off by default, as it
/// gains nothing and pauses guests. Set it to test moves. See journal/filling-lanes.md.
const RESTLESS: &str = "BALLAST_RESTLESS_LANES";

struct Mover {
    lanes: Arc<Lanes>,
    /// Those that could not be moved: when to try again, and with how long a pause.
    stuck: HashMap<String, (Instant, Duration)>,
}

/// Never returns.
pub async fn run(lanes: Arc<Lanes>) {
    lanes.booted().await;
    let mut mover = Mover { lanes: lanes.clone(), stuck: HashMap::new() };
    while std::env::var_os(RESTLESS).is_some() {
        let loads = measure(&lanes.roster.all()).await;
        if let Some(shift) = balance::shuffle(&loads, lanes.roster.can_grow(), rand::random()) {
            mover.shift(shift).await;
        }
    }
    let (roster, mut unsettled_at) = (&lanes.roster, Instant::now());
    loop {
        match roster.all().len() {
            1 if !roster.can_grow() => return,
            1 => roster.await_busy().await,
            _ => _ = timeout(REVIEW, roster.await_busy()).await,
        }
        let loads = measure(&roster.all()).await;
        let (spread, gather) =
            (balance::spread(&loads, roster.can_grow()), balance::gather(&loads));
        if spread.is_some() || gather.is_none() {
            unsettled_at = Instant::now();
        }
        if let Some(shift) = spread.or(gather.filter(|_| unsettled_at.elapsed() >= CALM_FOR)) {
            mover.shift(shift).await;
        } else if matches!(&loads[..], [_, .., last] if last.0.is_empty()) {
            let _choosing = lanes.ways.lock().await;
            roster.shrink().await;
        }
    }
}

async fn measure(lanes: &[LaneHandle]) -> Vec<Load> {
    let before = ask_each(lanes, |lane, now| lane.reading(now)).await;
    sleep(WINDOW).await;
    let after = ask_each(lanes, |lane, now| lane.reading(now)).await;
    after.into_iter().zip(&before).map(|(it, before)| Load(Reading::since(it, before))).collect()
}

impl Mover {
    async fn shift(&mut self, Shift { from, to, volumes }: Shift) {
        let (roster, now) = (&self.lanes.roster, Instant::now());
        self.stuck.retain(|_, (due, _)| now < *due + REST * PAUSES.1);
        let is_due = |it: &String| self.stuck.get(it).is_none_or(|(due, _)| now >= *due);
        let volumes = Vec::from_iter(volumes.into_iter().filter(is_due));
        let can_transfer = roster.first.ask(|lane, _| lane.gateway.can_transfer());
        if volumes.is_empty() || can_transfer.await != Ok(true) {
            return;
        }
        if to == roster.all().len()
            && let Some(new) = roster.grow().await
        {
            let has_booted = new.until(|gateway, now| gateway.is_in_touch(now).then_some(()));
            _ = timeout(BOOT_LIMIT, has_booted).await;
        }
        let all = roster.all();
        let (Some(source), Some(target)) = (all.get(from), all.get(to)) else { return };
        for volume in volumes {
            let pause = self.stuck.remove(&volume).map_or(PAUSES.0, |(_, pause)| pause);
            let latency = source.ask(|lane, _| lane.gateway.usual_latency()).await;
            let limit = (LATENCIES * latency.unwrap_or_default()).clamp(pause, PAUSES.1);
            let began = Instant::now();
            // A reload waits for it, as for a client that is coming in.
            let ((), pass) = self.lanes.gate.admit(async {}).await;
            if pass.covering(self.transfer(&volume, source, target, limit)).await.is_some() {
                tracing::info!(volume, from, to, took = ?began.elapsed(), "a volume has changed lanes");
            } else {
                self.stuck.insert(volume, (began + REST * pause, PAUSES.1.min(2 * pause)));
            }
        }
    }

    /// Nothing if the volume has stayed where it was.
    async fn transfer(
        &self,
        volume: &str,
        source: &LaneHandle,
        target: &LaneHandle,
        pause: Duration,
    ) -> Option<()> {
        let mut ways = self.lanes.ways.lock().await;
        let name = volume.to_owned();
        let id = source.ask(move |lane, _| lane.gateway.volume_id(&name)).await.ok()??;
        let name = volume.to_owned();
        let landing = target.ask(move |lane, now| lane.gateway.expect_volume(now, &name, id));
        let (landing, way) = (landing.await.ok()??, ways.lead(volume, source.clone()));
        way.hold();
        drop(ways);

        let name = volume.to_owned();
        let sent = source.ask(move |lane, now| lane.send_away(name, id, landing, now + pause));
        let sent = async { sent.await.ok()?.await.ok() }.await;
        let has_moved = |it: &Destination| matches!(it, Destination::Held(life, _) if *life == landing.incarnation);
        let has_moved = sent.as_ref().is_some_and(|(_, destination)| has_moved(destination));
        let (holder, other) = if has_moved { (target, source) } else { (source, target) };
        if let Some((luggage, destination)) = sent {
            let awaited = destination.clone();
            _ = holder.until(move |it, now| it.is_ready_for(now, &awaited).then_some(())).await;
            holder.tell(move |lane, now| lane.receive(now, luggage, &destination));
        }
        other.tell(move |lane, _| lane.gateway.end_transfer(id));
        // An opening must not come between this and its own choice of a lane.
        let _choosing = self.lanes.ways.lock().await;
        way.release(holder.clone());
        has_moved.then_some(())
    }
}
