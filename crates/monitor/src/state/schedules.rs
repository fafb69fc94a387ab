//! Snapshots that the monitors take by themselves, and delete again.
//!
//! A schedule deletes only what it has taken, and only in the entry that publishes newer ones. It goes
//! by their count and never by their age, so neither failures nor a wrong clock can leave it with too few.

use std::time::{Duration, UNIX_EPOCH};

use ballast_map::{GatewayId, Peer, VolumeId};
use serde::{Deserialize, Serialize};

use super::{State, Volume, short_hash};
use crate::admin::{Error, EventKind, Key, MAX_NAME, NewSnapshot, ScheduleSummary, ScheduleTerms};

const MAX_SCHEDULES: usize = 1 << 16;
/// Fewer than a volume may have, since a new one is taken before an old one goes.
const MAX_KEPT: u32 = 1000;
/// This leaves room for the time.
const MAX_SCHEDULE_NAME: usize = MAX_NAME - "-20270108T020000Z".len();
const RETRY_AFTER_MS: u64 = 60_000;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Schedule {
    volumes: Vec<VolumeId>,
    every_seconds: u32,
    keep: u32,
    /// Its periods are counted from then, so that the schedules of a fleet do not all fall due at once.
    made_ms: u64,
    tried_ms: Option<u64>,
    /// When it began the last try that succeeded.
    taken_ms: Option<u64>,
    failure: Option<String>,
}

impl Schedule {
    /// However many periods have been missed, one snapshot makes up for them.
    fn is_due(&self, now_ms: u64) -> bool {
        let every_ms = u64::from(self.every_seconds) * 1000;
        let period = |time: u64| time.abs_diff(self.made_ms) / every_ms;
        let is_same_period = |time| period(time) == period(now_ms);
        let has_just_tried = self
            .tried_ms
            .is_some_and(|it| is_same_period(it) && now_ms.abs_diff(it) < RETRY_AFTER_MS);
        !self.taken_ms.is_some_and(is_same_period) && !has_just_tried
    }
}

impl State {
    /// To give a schedule its terms again takes no snapshot, and so pushes none out.
    pub(super) fn set_schedule(
        &mut self,
        name: String,
        terms: Option<ScheduleTerms>,
    ) -> Result<(), Error> {
        let Some(ScheduleTerms { volumes, every_seconds, keep }) = terms else {
            let missing = || Error::NotFound(format!("schedule: {name}"));
            return self.forest.schedules.remove(&name).map(drop).ok_or_else(missing);
        };
        if volumes.is_empty() || every_seconds == 0 || !(1..=MAX_KEPT).contains(&keep) {
            let why = format!(
                "a schedule needs a volume and a period of a second or more, and keeps 1 to {MAX_KEPT}"
            );
            return Err(Error::Invalid(why));
        }
        if name.len() > MAX_SCHEDULE_NAME {
            return Err(Error::Invalid(format!(
                "a schedule's name has at most {MAX_SCHEDULE_NAME} characters"
            )));
        }
        let ids = volumes.iter().map(|name| Ok(self.catalogue.find(name)?.0));
        let mut volumes: Vec<_> = ids.collect::<Result<_, Error>>()?;
        volumes.sort_unstable();
        volumes.dedup();
        let all = &mut self.forest.schedules;
        if all.len() >= MAX_SCHEDULES && !all.contains_key(&name) {
            return Err(Error::Refused(format!(
                "there are {MAX_SCHEDULES} schedules, which is the limit"
            )));
        }
        let old = all
            .remove(&name)
            .unwrap_or(Schedule { made_ms: self.step.unix_ms, ..Schedule::default() });
        all.insert(name, Schedule { volumes, every_seconds, keep, ..old });
        Ok(())
    }

    pub fn schedules(&self) -> Vec<ScheduleSummary> {
        let summary = |(name, schedule): (&String, &Schedule)| {
            let volumes = self.scheduled_volumes(name).map(|it| it.name.clone()).collect();
            let &Schedule { every_seconds, keep, taken_ms, ref failure, .. } = schedule;
            let terms = ScheduleTerms { volumes, every_seconds, keep };
            ScheduleSummary {
                name: name.clone(),
                terms,
                taken_unix_ms: taken_ms,
                failure: failure.clone(),
            }
        };
        self.forest.schedules.iter().map(summary).collect()
    }

    /// Those that have not been deleted.
    pub fn scheduled_volumes(&self, schedule: &str) -> impl Iterator<Item = &Volume> {
        self.forest.schedules[schedule].volumes.iter().filter_map(|id| self.catalogue.get(*id))
    }

    /// Those that have waited longest come first.
    pub fn due_schedules(&self, now_ms: u64) -> Vec<&String> {
        let mut due: Vec<_> =
            self.forest.schedules.iter().filter(|(_, it)| it.is_due(now_ms)).collect();
        due.sort_by_key(|(_, schedule)| schedule.tried_ms);
        due.into_iter().map(|(name, _)| name).collect()
    }

    /// See [`State::must_wait`].
    pub fn schedule_must_wait(&self, name: &str) -> bool {
        self.scheduled_volumes(name).any(|volume| self.is_changing(&volume.name))
    }

    /// It ends by itself once all its volumes have gone.
    pub(super) fn run_schedule(&mut self, name: &str, silent: Option<GatewayId>) {
        let now_ms = self.step.unix_ms;
        if !self.forest.schedules.get(name).is_some_and(|it| it.is_due(now_ms))
            || self.schedule_must_wait(name)
        {
            return;
        }
        let time = humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(now_ms));
        let snapshot = format!("{name}-{}", time.to_string().replace(['-', ':'], ""));
        let new =
            |volume: &Volume| NewSnapshot { volume: volume.name.clone(), name: snapshot.clone() };
        let all: Vec<_> = self.scheduled_volumes(name).map(new).collect();
        if all.is_empty() {
            self.forest.schedules.remove(name);
            return;
        }
        self.forest.schedules.get_mut(name).expect("it is due").tried_ms = Some(now_ms);
        let key = Key::dated(now_ms, u64::from_le_bytes(short_hash(&name)));
        let outcome = match silent.map(|gateway| self.name_of(Peer::Gateway(gateway))) {
            Some(gateway) => Err(Error::Refused(format!("{gateway} is not answering"))),
            None => self.begin_snapshots(key, &all, Some(name)),
        };
        if let Err(error) = outcome {
            self.note_schedule_failed(name, error.to_string());
        }
    }

    pub(super) fn note_schedule_failed(&mut self, name: &str, why: String) {
        let Some(schedule) = self.forest.schedules.get_mut(name) else { return };
        if schedule.failure.replace(why.clone()).is_none() {
            self.record(EventKind::Ordered, name.into(), format!("the schedule is failing: {why}"));
        }
    }

    /// A snapshot that is open, or on which an import builds, stays until a later time.
    pub(super) fn note_schedule_succeeded(&mut self, name: &str, volumes: &[VolumeId]) {
        let Some(schedule) = self.forest.schedules.get_mut(name) else { return };
        (schedule.taken_ms, schedule.failure) = (schedule.tried_ms, None);
        let keep = schedule.keep as usize;
        for &volume in volumes {
            let own =
                self.snapshots_of(volume).filter(|(.., it)| it.schedule.as_deref() == Some(name));
            let mut old: Vec<_> = own.map(|(id, ..)| id).collect();
            old.truncate(old.len().saturating_sub(keep));
            let base = self.catalogue.get(volume).and_then(|it| it.import?.base);
            old.retain(|&id| {
                Some(id) != base && self.catalogue.get(id).is_some_and(|it| it.holders.is_empty())
            });
            old.into_iter().for_each(|id| self.delete_snapshot(volume, id));
        }
    }
}
