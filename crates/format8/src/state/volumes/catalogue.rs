//! The volumes, by name and by number.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use serde::{Deserialize, Serialize};

use super::imports::Import;
use crate::admin::{Error, NewVolume, check_name};
use crate::map::{Epoch, GatewayId, Incarnation, VolumeId};
use crate::state::Holder;
use crate::state::access::attachments::Attachments;
use crate::wire::Serial;
use crate::wire::control::Limits;

const SECTOR: u64 = 512;
const MAX_VOLUME_BYTES: u64 = 1 << 50;
/// Every grant of a volume carries its NVMe hosts.
const MAX_HOSTS: usize = 64;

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
    /// See [`Grant::fence`](crate::wire::control::Grant::fence).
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

impl Volume {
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
    pub fn last_id(&self) -> VolumeId {
        self.last_id
    }

    pub fn get(&self, id: VolumeId) -> Option<&Volume> {
        self.volumes.get(&id)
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

    pub(crate) fn create(&mut self, volumes: Vec<NewVolume>) -> Result<(), Error> {
        let mut names = BTreeSet::new();
        for NewVolume { name, size, .. } in &volumes {
            check_name(name)?;
            check_size(*size)?;
            if self.ids.contains_key(name) || !names.insert(name) {
                return Err(Error::Exists(format!("volume {name}")));
            }
        }
        self.check_numbers(volumes.len())?;
        for NewVolume { name, size, shared } in volumes {
            self.last_id.0 += 1;
            self.ids.insert(name.clone(), self.last_id);
            let shared_since = shared.then_some(0);
            let mut volume = Volume { name, size, shared_since, ..Volume::default() };
            volume.attachments.saved.outdate();
            self.volumes.insert(self.last_id, volume);
        }
        Ok(())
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
}

pub(crate) fn check_size(size: u64) -> Result<(), Error> {
    if size.is_multiple_of(SECTOR) && (SECTOR..=MAX_VOLUME_BYTES).contains(&size) {
        return Ok(());
    }
    Err(Error::Invalid(format!(
        "a volume's size must be a multiple of {SECTOR} bytes, above zero and at most 1 PiB"
    )))
}

fn is_from_format_7() -> bool {
    true
}
