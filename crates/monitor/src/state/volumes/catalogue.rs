//! The volumes, by name and by number.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use ballast_map::{Epoch, GatewayId, Incarnation, PoolId, VolumeId};
use ballast_wire::Serial;
use ballast_wire::control::Limits;
use serde::{Deserialize, Serialize};

use super::imports::Import;
use crate::admin::{Error, NewVolume, check_name};
use crate::state::Holder;
use crate::state::access::attachments::Attachments;

const SECTOR: u64 = 512;
const MAX_VOLUME_BYTES: u64 = 1 << 50;
/// Every grant of a volume carries its NVMe hosts.
const MAX_HOSTS: usize = 64;
/// More numbers than can have been given out with no node's disk hearing of it.
const LOST_IDS: u64 = 1 << 24;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Catalogue {
    volumes: BTreeMap<VolumeId, Volume>,
    ids: BTreeMap<String, VolumeId>,
    /// Of the entries that have an [owner](Volume::owner). They may be millions, so they are kept apart
    /// from the volumes, and no listing has to pass over them.
    export_ids: BTreeMap<String, VolumeId>,
    last_id: VolumeId,
    /// The entries that may have changed since the last [review](crate::state::access::review).
    #[serde(skip)]
    touched: BTreeSet<VolumeId>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Volume {
    pub name: String,
    pub size: u64,
    /// Set for those that format 7 stored, whose guests know them by [`Serial::cut`].
    #[serde(default = "is_from_format_7")]
    pub has_cut_serial: bool,
    pub limits: Limits,
    pub granted_to: Option<Vec<String>>,
    /// The NVMe hosts that may use it and its snapshots.
    pub hosts: Vec<String>,
    pub revision: u64,
    /// The revision at which it became shared. A holder that has heeded that one holds no lease.
    pub shared_since: Option<u64>,
    /// See [`Grant::fence`](ballast_wire::control::Grant::fence).
    pub fence: Epoch,
    /// Some may have ended, so ask for `State::live_holders`, `ended_holders` or `rivals` instead.
    pub(crate) holders: BTreeMap<GatewayId, Holder>,
    #[serde(default)]
    pub attachments: Attachments,
    pub takers: crate::state::access::takers::Takers,
    /// The lanes that have been given a pass for it which may still be good.
    pub passes: BTreeMap<GatewayId, Incarnation>,
    /// Set if this is no volume, but the export of a snapshot of that one, or of its flattening.
    pub owner: Option<VolumeId>,
    /// Set while it may be half written.
    pub import: Option<Import>,
    /// Rises whenever it is attached, rolled back or imported into.
    pub uses: u64,
}

/// Only format 7 lacks the field.
fn is_from_format_7() -> bool {
    true
}

impl Volume {
    pub fn serial(&self) -> Serial {
        if self.has_cut_serial { Serial::cut(&self.name) } else { Serial::of(&self.name) }
    }

    /// What takes its name in another pool: its terms, and none of its holders or attachments.
    pub(crate) fn for_other_pool(&self, size: u64) -> Self {
        let Self {
            name,
            has_cut_serial,
            limits,
            granted_to,
            hosts,
            revision,
            shared_since,
            uses,
            ..
        } = self.clone();
        let (revision, uses) = (revision + 1, uses + 1);
        let mut next = Self {
            name,
            size,
            has_cut_serial,
            limits,
            granted_to,
            hosts,
            revision,
            shared_since,
            uses,
            ..Self::default()
        };
        next.attachments.saved.outdate();
        next
    }

    pub fn is_shared(&self) -> bool {
        self.shared_since.is_some()
    }

    pub fn is_granted_to(&self, gateway: &str) -> bool {
        self.granted_to.as_ref().is_none_or(|names| names.iter().any(|name| name == gateway))
    }

    pub(crate) fn allow_host(&mut self, host: String) -> Result<(), Error> {
        if self.hosts.contains(&host) {
            return Ok(());
        }
        if self.hosts.len() >= MAX_HOSTS {
            let why = format!("{} allows {MAX_HOSTS} hosts, which is the limit", self.name);
            return Err(Error::Refused(why));
        }
        self.hosts.push(host);
        Ok(())
    }
}

impl Catalogue {
    pub fn count(&self) -> usize {
        self.ids.len()
    }

    /// Of snapshots and flattenings.
    pub fn export_count(&self) -> usize {
        self.export_ids.len()
    }

    /// Every volume and export, in no useful order.
    #[cfg(test)]
    pub fn all(&self) -> impl Iterator<Item = &Volume> {
        self.volumes.values()
    }

    /// The sum of the volumes' sizes.
    pub fn provisioned_bytes(&self) -> u64 {
        self.after(None).fold(0, |sum, volume| sum.saturating_add(volume.size))
    }

    pub fn last_id(&self) -> VolumeId {
        self.last_id
    }

    pub fn get(&self, id: VolumeId) -> Option<&Volume> {
        self.volumes.get(&id)
    }

    /// The NVMe hosts that may use a volume, or one of its snapshots.
    pub fn hosts_of<'a>(&'a self, export: &'a Volume) -> &'a [String] {
        &export.owner.and_then(|owner| self.get(owner)).unwrap_or(export).hosts
    }

    pub(crate) fn get_mut(&mut self, id: VolumeId) -> Option<&mut Volume> {
        self.touched.insert(id);
        self.volumes.get_mut(&id)
    }

    pub(crate) fn take_touched(&mut self) -> BTreeSet<VolumeId> {
        std::mem::take(&mut self.touched)
    }

    pub fn find(&self, name: &str) -> Result<(VolumeId, &Volume), Error> {
        let found = self.find_export(name).filter(|(_, volume)| volume.owner.is_none());
        found.ok_or_else(|| Error::NotFound(format!("volume: {name}")))
    }

    /// Anything that a gateway can open.
    pub fn find_export(&self, name: &str) -> Option<(VolumeId, &Volume)> {
        let id = self.ids.get(name).or_else(|| self.export_ids.get(name))?;
        Some((*id, &self.volumes[id]))
    }

    pub(crate) fn volume_ids(&self) -> impl Iterator<Item = VolumeId> {
        self.volumes.iter().filter(|(_, volume)| volume.owner.is_none()).map(|(id, _)| *id)
    }

    /// It opens on the same gateways as its owner.
    pub(crate) fn add_export(&mut self, owner: VolumeId, new: Volume) -> Result<VolumeId, Error> {
        self.check_numbers(1)?;
        self.last_id.0 += 1;
        let granted_to = self.volumes[&owner].granted_to.clone();
        self.export_ids.insert(new.name.clone(), self.last_id);
        self.volumes.insert(self.last_id, Volume { owner: Some(owner), granted_to, ..new });
        Ok(self.last_id)
    }

    /// In order of name.
    pub fn after(&self, name: Option<&str>) -> impl Iterator<Item = &Volume> {
        let start = name.map_or(Bound::Unbounded, Bound::Excluded);
        let all = self.ids.range::<str, _>((start, Bound::Unbounded));
        all.map(|(_, id)| &self.volumes[id])
    }

    /// The volumes whose names begin with `prefix` and come `after` that one, in order of name.
    pub(crate) fn volumes_from<'a>(
        &'a self,
        prefix: &'a str,
        after: Option<&str>,
    ) -> impl Iterator<Item = (VolumeId, &'a Volume)> {
        self.stretch(&self.ids, prefix, after)
    }

    /// The same, of snapshots and flattenings.
    pub(crate) fn exports_from<'a>(
        &'a self,
        prefix: &'a str,
        after: Option<&str>,
    ) -> impl Iterator<Item = (VolumeId, &'a Volume)> {
        self.stretch(&self.export_ids, prefix, after)
    }

    fn stretch<'a>(
        &'a self,
        ids: &'a BTreeMap<String, VolumeId>,
        prefix: &'a str,
        after: Option<&str>,
    ) -> impl Iterator<Item = (VolumeId, &'a Volume)> {
        let start =
            after.filter(|it| *it >= prefix).map_or(Bound::Included(prefix), Bound::Excluded);
        let all = ids.range::<str, _>((start, Bound::Unbounded));
        all.take_while(move |(name, _)| name.starts_with(prefix))
            .map(|(_, id)| (*id, &self.volumes[id]))
    }

    /// Each volume with its id, in order of name.
    pub fn with_ids(&self) -> impl Iterator<Item = (VolumeId, &Volume)> {
        self.ids.values().map(|id| (*id, &self.volumes[id]))
    }

    #[cfg(test)]
    pub(crate) fn create(&mut self, volumes: Vec<NewVolume>) -> Result<(), Error> {
        self.create_in(volumes.into_iter().map(|it| (PoolId::DEFAULT, it)).collect()).map(drop)
    }

    /// Returns their ids.
    pub(crate) fn create_in(
        &mut self,
        volumes: Vec<(PoolId, NewVolume)>,
    ) -> Result<Vec<VolumeId>, Error> {
        let (mut names, mut ids) = (BTreeSet::new(), Vec::new());
        for (_, NewVolume { name, size, .. }) in &volumes {
            check_name(name)?;
            check_size(*size)?;
            if self.ids.contains_key(name) || !names.insert(name) {
                return Err(Error::Exists(format!("volume {name}")));
            }
        }
        self.check_numbers(volumes.len())?;
        for (pool, NewVolume { name, size, shared }) in volumes {
            self.last_id.0 += 1;
            let id = pool.volume(self.last_id);
            self.ids.insert(name.clone(), id);
            let shared_since = shared.then_some(0);
            let mut volume = Volume { name, size, shared_since, ..Volume::default() };
            volume.attachments.saved.outdate();
            self.volumes.insert(id, volume);
            ids.push(id);
        }
        Ok(ids)
    }

    /// It must have been [checked](Self::check_numbers) that one is left.
    pub(crate) fn take_number(&mut self) -> VolumeId {
        self.last_id.0 += 1;
        self.last_id
    }

    /// Its name and its id are free.
    pub(crate) fn insert(&mut self, id: VolumeId, volume: Volume) {
        self.note_taken(id.number());
        self.ids.insert(volume.name.clone(), id);
        self.volumes.insert(id, volume);
    }

    /// Its snapshots are named after it, and follow.
    pub(crate) fn rename(&mut self, id: VolumeId, new: &str) -> Result<(), Error> {
        check_name(new)?;
        if self.ids.contains_key(new) {
            return Err(Error::Exists(format!("volume {new}")));
        }
        let old = self.volumes[&id].name.clone();
        let first_snapshot = format!("{old}@");
        let later = self.export_ids.range(first_snapshot.clone()..).map(|(name, _)| name);
        let snapshots = later.take_while(|name| name.starts_with(&first_snapshot));
        for name in snapshots.chain([&old]).cloned().collect::<Vec<_>>() {
            let ids = if name == old { &mut self.ids } else { &mut self.export_ids };
            let id = ids.remove(&name).expect("it is listed");
            let renamed = format!("{new}{}", &name[old.len()..]);
            ids.insert(renamed.clone(), id);
            let volume = self.volumes.get_mut(&id).expect("it is listed");
            volume.has_cut_serial &= Serial::cut(&renamed) == Serial::cut(&name);
            volume.attachments.saved.outdate();
            volume.name = renamed;
        }
        Ok(())
    }

    pub(crate) fn remove(&mut self, id: VolumeId) {
        if let Some(volume) = self.volumes.remove(&id) {
            let ids = if volume.owner.is_none() { &mut self.ids } else { &mut self.export_ids };
            ids.remove(&volume.name);
        }
    }

    /// Whether so many more volumes or exports can be numbered.
    pub(crate) fn check_numbers(&self, count: usize) -> Result<(), Error> {
        if count as u64 <= VolumeId::LAST.0 - self.last_id.0 {
            return Ok(());
        }
        let why = "the cluster has run out of volume numbers. What it has goes on working, but it \
                   can make nothing more; copy the volumes to a new cluster";
        Err(Error::Refused(why.into()))
    }

    /// Every number up to `id` has been given out, though perhaps after this catalogue was backed up.
    pub(crate) fn note_taken(&mut self, id: VolumeId) {
        self.last_id = id.clamp(self.last_id, VolumeId::LAST);
    }

    /// A new volume must never inherit the chunks of one that a backup knows nothing of.
    pub(crate) fn skip_lost_ids(&mut self) {
        self.last_id = VolumeId(self.last_id.0 + LOST_IDS).min(VolumeId::LAST);
    }
}

pub(crate) fn check_size(size: u64) -> Result<(), Error> {
    if size.is_multiple_of(SECTOR) && (SECTOR..=MAX_VOLUME_BYTES).contains(&size) {
        return Ok(());
    }
    Err(Error::Invalid(format!(
        "a volume's size must be a multiple of {SECTOR} bytes, above zero and at most 1 PiB"
    )))
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use super::*;

    #[test]
    fn a_volume_of_format_7_keeps_its_serial_number_until_its_name_begins_differently() {
        let mut catalogue = Catalogue::default();
        let name = "billing-postgres-prod-data".into();
        catalogue.create(vec![NewVolume { name, size: 512, shared: false }]).unwrap();
        let id = catalogue.last_id();
        catalogue.get_mut(id).unwrap().has_cut_serial = true;
        for (name, serial) in [
            ("billing-postgres-prod-old", "billing-postgres-pro".into()),
            ("payroll-postgres-prod-old", Serial::of("payroll-postgres-prod-old").to_string()),
        ] {
            catalogue.rename(id, name).unwrap();
            assert_eq!(catalogue.get(id).unwrap().serial().to_string(), serial);
        }
    }

    #[test]
    #[should_panic = "known issue k-87"]
    fn volumes_of_format_7_whose_names_begin_alike_have_different_serial_numbers() {
        let mut catalogue = Catalogue::default();
        let [data, log] = ["billing-postgres-prod-data", "billing-postgres-prod-wal"].map(|name| {
            catalogue
                .create(vec![NewVolume { name: name.into(), size: 512, shared: false }])
                .unwrap();
            let volume = catalogue.get_mut(catalogue.last_id()).unwrap();
            volume.has_cut_serial = true;
            volume.serial()
        });
        assert!(data != log, "known issue k-87: both have {data}");
    }

    /// The best of many tries, and a ratio, so that a busy machine makes no difference.
    #[test]
    fn snapshots_hardly_add_to_the_cost_of_a_listing() {
        let cost = |snapshots| {
            let mut catalogue = Catalogue::default();
            let new = |number| NewVolume { name: format!("v{number}"), size: 512, shared: false };
            catalogue.create((1..=100).map(new).collect()).unwrap();
            for (owner, number) in (1..=100).flat_map(|it| (0..snapshots).map(move |at| (it, at))) {
                let export = Volume { name: format!("v{owner}@{number}"), ..Volume::default() };
                catalogue.add_export(VolumeId(owner), export).unwrap();
            }
            let time = |_| {
                let began = Instant::now();
                let sizes = catalogue.after(None).map(|volume| volume.size);
                assert_eq!(sizes.sum::<u64>(), catalogue.provisioned_bytes());
                began.elapsed()
            };
            (0..100).map(time).min().unwrap()
        };
        let (without, with) = (cost(0), cost(1000));
        assert!(with < without * 30, "{with:?}, against {without:?}");
    }
}
