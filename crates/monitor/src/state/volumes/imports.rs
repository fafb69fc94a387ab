//! A volume that an import has begun to write, and has not finished.
//!
//! Such a volume is *marked* with the import's token. It opens only under a name that has the token,
//! and that name opens nothing at any other time. The mark is set and cleared only while no gateway
//! holds the volume, so what was true when a gateway attached it stays true, with or without monitors.
//!
//! Every later step of an import names its token. So one that has been given up, by a rollback or a
//! deletion, can do nothing to whatever has come after it.

use std::borrow::Cow;

use ballast_map::{ImportBase, Rewrite, VolumeId};
use ballast_wire::control::AttachError;
use serde::{Deserialize, Serialize};

use super::catalogue::check_size;
use super::tree::Snapshot;
use crate::admin::{Error, ImportStep, NewVolume, Order, SnapshotOrder, VolumeOrder};
use crate::state::access::bars::Changer;
use crate::state::{State, Volume};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Import {
    /// Nothing if the monitors have been restored from before it began, or writes have been given up since.
    pub token: Option<u64>,
    /// The snapshot that it builds on, unless it has made the volume.
    pub base: Option<VolumeId>,
}

impl Volume {
    /// Whether it opens under a name with this token. One token has only one spelling.
    pub fn admits(&self, token: Option<&str>) -> Result<(), AttachError> {
        let own = self.import.and_then(|import| import.token).map(|it| it.to_string());
        match token {
            None if self.import.is_some() => Err(AttachError::Importing),
            Some(token) if own.as_deref() != Some(token) => Err(AttachError::NotImporting),
            _ => Ok(()),
        }
    }
}

impl State {
    /// What to do about a marked volume, if its import is not going to finish.
    pub fn import_remedy(&self, volume: &Volume) -> Option<String> {
        let name = &volume.name;
        Some(match volume.import?.base.map(|base| self.catalogue.get(base)) {
            None => format!("ballast volume delete {name}"),
            Some(Some(base)) => format!("ballast snapshot rollback {}", base.name),
            // Only after a restore with `--risk-wrong-data`, or with no number left for it.
            Some(None) => format!("ballast snapshot rollback {name}@ANY-SNAPSHOT"),
        })
    }

    /// Refuses if there is a volume of this name, and it is marked.
    pub(crate) fn check_unmarked(&self, name: &str) -> Result<(), Error> {
        let remedy = self.catalogue.find(name).ok().and_then(|(_, it)| self.import_remedy(it));
        remedy.map_or(Ok(()), |remedy| Err(Error::unfinished_import(name, &remedy)))
    }

    /// Refuses what would keep or spoil a half-written volume, unless its import asks for it.
    pub(crate) fn check_spares_import(&self, given: &Order, order: &Order) -> Result<(), Error> {
        match order {
            _ if matches!(given, Order::Import { .. }) => Ok(()),
            Order::Volume { name, order: VolumeOrder::Resize(_) }
            | Order::Snapshot { volume: name, order: SnapshotOrder::Create, .. } => {
                self.check_unmarked(name)
            }
            Order::Snapshot { volume, name, order: SnapshotOrder::Delete } => {
                let (_, id, _) = self.find_snapshot(volume, name)?;
                let base = self.catalogue.find(volume)?.1.import.and_then(|import| import.base);
                if base == Some(id) { self.check_unmarked(volume) } else { Ok(()) }
            }
            _ => Ok(()),
        }
    }

    /// The order as it is to be judged. A step of an import that still has its volume becomes the
    /// ordinary order that does the same, if there is one.
    pub fn resolve<'a>(&self, order: &'a Order) -> Result<Cow<'a, Order>, Error> {
        let Order::Import { volume, token, step } = order else {
            return self.check_number(order).map(|order| self.make_absolute(order));
        };
        if matches!(step, ImportStep::Create { .. } | ImportStep::Begin { .. }) {
            return Ok(Cow::Borrowed(order));
        }
        let (id, found) = self.catalogue.find(volume)?;
        if found.import.is_some_and(|import| import.token.is_none())
            && let Some(remedy) = self.import_remedy(found)
        {
            return Err(Error::Refused(format!(
                "this import no longer has {volume}, since a salvage, a lost node or a restore may have \
                 undone some of its writes. Run `{remedy}`, and import again"
            )));
        }
        let import = found.import.filter(|import| import.token == Some(*token));
        let import =
            import.ok_or_else(|| Error::Refused(format!("this import no longer has {volume}")))?;
        let change = |order| Order::Volume { name: volume.clone(), order };
        let snapshot = |name: &str, order| Order::Snapshot {
            volume: volume.clone(),
            name: name.into(),
            order,
        };
        Ok(Cow::Owned(match (step, import.base) {
            // No other order shrinks a volume but a rollback. Nobody else has this one open.
            (ImportStep::Resize(size), _) if *size < found.size => {
                return check_size(*size).map(|()| Cow::Borrowed(order));
            }
            (ImportStep::Resize(size), _) => change(VolumeOrder::Resize(*size)),
            (ImportStep::Snapshot(name), _) => snapshot(name, SnapshotOrder::Create),
            (ImportStep::FinishDated { snapshot, .. }, _) => {
                let step = ImportStep::Finish(Some(snapshot.clone()));
                Order::Import { volume: volume.clone(), token: *token, step }
            }
            (ImportStep::Undo, None) => change(VolumeOrder::Delete),
            (ImportStep::Undo, Some(base)) => {
                let found = self.snapshots_of(id).find(|(id, ..)| *id == base);
                let gone = || Error::NotFound("snapshot as the import builds on".into());
                snapshot(found.ok_or_else(gone)?.1, SnapshotOrder::Rollback)
            }
            _ => return Ok(Cow::Borrowed(order)),
        }))
    }

    pub(crate) fn order_import(
        &mut self,
        name: String,
        token: u64,
        step: &ImportStep,
    ) -> Result<(), Error> {
        let token = Some(token);
        match *step {
            ImportStep::Create { size } => {
                self.check_unmarked(&self.place_volume(&name, None)?.1)?;
                let id =
                    self.create_volumes(vec![NewVolume { name, size, shared: false }], None)?[0];
                let volume = self.catalogue.get_mut(id).expect("just found");
                volume.import = Some(Import { token, base: None });
            }
            ImportStep::Begin { base, uses } => {
                self.check_unmarked(&name)?;
                let (id, volume) = self.catalogue.find(&name)?;
                let is_base = |(id, _, snapshot): (VolumeId, _, &Snapshot)| {
                    id.0 == base && snapshot.size == volume.size
                };
                if volume.uses != uses || !self.snapshots_of(id).any(is_base) {
                    return Err(Error::Refused(format!(
                        "{name} was opened or changed while the import checked it. Leave it \
                         alone, and import again"
                    )));
                }
                self.bar_losers(&name, Changer::Other);
                self.set_import(id, Some(Import { token, base: Some(VolumeId(base)) }));
            }
            ImportStep::Finish(_) => self.set_import(self.catalogue.find(&name)?.0, None),
            // The import has zeroed the end, so the volume may grow again.
            ImportStep::Resize(size) => {
                let (id, _) = self.catalogue.find(&name)?;
                self.catalogue.get_mut(id).expect("just found").size = size;
                self.revise_terms(id);
                self.note_size(id);
                self.pass_on_grant(id);
            }
            ImportStep::Date { .. } => self.date_import(&name, step)?,
            ImportStep::Snapshot(_) | ImportStep::FinishDated { .. } | ImportStep::Undo => {
                unreachable!("it has been resolved")
            }
        }
        Ok(())
    }

    /// Gives the snapshot the time that `step` names, if it names one.
    pub(crate) fn date_import(&mut self, volume: &str, step: &ImportStep) -> Result<(), Error> {
        if let ImportStep::Date { snapshot, unix_ms }
        | ImportStep::FinishDated { snapshot, unix_ms } = step
        {
            let (owner, id, _) = self.find_snapshot(volume, snapshot)?;
            // No later than now, so that every program can show it.
            let unix_ms = self.step.unix_ms.min(*unix_ms);
            self.forest.tree_mut(owner).snapshots.entry(id).and_modify(|it| it.unix_ms = unix_ms);
        }
        Ok(())
    }

    /// Changes the mark of a volume that a backup may know, and that nobody holds.
    pub(crate) fn set_import(&mut self, id: VolumeId, import: Option<Import>) {
        let volume = self.catalogue.get_mut(id).expect("it is in the catalogue");
        volume.uses += 1;
        volume.attachments.saved.outdate();
        if std::mem::replace(&mut volume.import, import).is_some() || import.is_some() {
            let (uses, base) = (volume.uses, import.and_then(|import| import.base));
            let base = base.map(|base| {
                let Snapshot { layers, size, .. } = &self.forest.trees[&id].snapshots[&base];
                let top = layers.top().expect("every view has a layer");
                ImportBase { id: base, top, size: *size }
            });
            self.note_rewrite(Rewrite::Import { volume: id, uses, base });
        }
    }
}
