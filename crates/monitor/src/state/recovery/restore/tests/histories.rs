//! Random orders, writes, backups, restores and salvages, applied to the real state.
//!
//! The nodes are played by one table of blocks, which each volume reads and writes through its layers.
//! A model says what each volume must hold, and who must stay out of it.

use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};

use super::attachments::try_attach;
use super::salvage::{order_node, strand_a_group};
use super::*;

const BLOCKS: usize = 4;
const BLOCK_BYTES: u64 = (1 << 20) / BLOCKS as u64;
const NAMES: [&str; 5] = ["a", "b", "c", "d", "e"];

/// The number of the write that each block holds.
type Contents = [u64; BLOCKS];

struct History {
    state: State,
    dice: StdRng,
    backups: Vec<State>,
    /// By volume, block and layer.
    stored: BTreeMap<(VolumeId, usize), BTreeMap<u32, u64>>,
    /// Of each volume and snapshot that there has been.
    model: BTreeMap<VolumeId, Contents>,
    tokens: Vec<(VolumeId, String)>,
    restores: usize,
}

impl History {
    fn new(seed: u64, format: Format) -> Self {
        let mut state = cluster();
        give(&mut state, [Order::RaiseFormat { format, without: Vec::new() }]);
        let (backups, dice) = (vec![state.clone()], StdRng::seed_from_u64(seed));
        let (stored, model, tokens) = Default::default();
        Self { state, dice, backups, stored, model, tokens, restores: 0 }
    }

    fn head_of(&self, id: VolumeId) -> LayerSet {
        self.state.forest.trees.get(&id).map_or(LayerSet::up_to(0), |it| it.head.clone().unwrap())
    }

    fn read(&self, id: VolumeId, layers: &LayerSet) -> Contents {
        let forest = &self.state.forest;
        let ancestors = forest.ancestors(id);
        let ancestors = ancestors
            .map(|it| (it.volume, &forest.trees[&it.volume].snapshots[&it.snapshot].layers));
        let levels = Vec::from_iter([(id, layers)].into_iter().chain(ancestors));
        std::array::from_fn(|block| {
            let found = levels.iter().find_map(|(id, layers)| {
                self.stored.get(&(*id, block))?.iter().rfind(|(layer, _)| layers.contains(**layer))
            });
            found.map_or(0, |(_, write)| *write)
        })
    }

    fn expected(&self, id: VolumeId) -> Contents {
        self.model.get(&id).copied().unwrap_or_default()
    }

    /// Returns the number of the volume or snapshot that it has made, if it has.
    fn order(&mut self, order: Order) -> Option<VolumeId> {
        let before = self.state.catalogue.last_id();
        give(&mut self.state, [order]);
        Some(self.state.catalogue.last_id()).filter(|last| *last > before)
    }

    /// Nothing if the step that was drawn is not possible now.
    fn step(&mut self, count: u64) -> Option<()> {
        let [name, other] = [(); 2].map(|()| NAMES[self.dice.random_range(0..NAMES.len())]);
        let Ok((id, volume)) = self.state.catalogue.find(name) else {
            let new = NewVolume { name: name.into(), size: 1 << 20, shared: false };
            return self.order(Order::CreateVolumes(vec![new])).map(drop);
        };
        let (is_attached, size) = (!volume.attachments.standing.is_empty(), volume.size);
        let old = self.state.snapshots_of(id).choose(&mut self.dice);
        let old = old.map(|(id, name, _)| (self.expected(id), name.to_owned()));
        match self.dice.random_range(0..24) {
            0..4 => {
                let (block, layer) = (self.dice.random_range(0..BLOCKS), self.head_of(id).top()?);
                self.stored.entry((id, block)).or_default().insert(layer, count);
                self.model.entry(id).or_default()[block] = count;
            }
            4 | 5 => {
                let new =
                    self.order(snapshot(name, &format!("s{count}"), SnapshotOrder::Create))?;
                self.model.insert(new, self.expected(id));
            }
            6 => {
                let (contents, old) = old.filter(|_| !is_attached)?;
                self.order(snapshot(name, &old, SnapshotOrder::Rollback));
                self.model.insert(id, contents);
            }
            7 | 8 => {
                let (contents, old) = old?;
                self.order(change(other, VolumeOrder::Delete));
                let new =
                    self.order(snapshot(name, &old, SnapshotOrder::Clone(vec![other.into()])))?;
                self.model.insert(new, contents);
            }
            9 => _ = self.order(snapshot(name, &old?.1, SnapshotOrder::Delete)),
            10..14 => self.flatten_a_block(name, id)?,
            14 => _ = self.order(change(name, VolumeOrder::Delete)),
            15 => _ = self.order(change(name, VolumeOrder::Rename(other.into()))),
            16 => {
                let orders = [
                    VolumeOrder::Resize(size + 512),
                    VolumeOrder::Share(count.is_multiple_of(2)),
                    VolumeOrder::Grant(Some(vec![other.into()])),
                ];
                let order = orders.into_iter().choose(&mut self.dice)?;
                self.order(change(name, order));
            }
            17 => {
                let export = try_attach(&mut self.state, name, other).ok()?;
                self.tokens.push((id, export.split_once('~')?.1.into()));
            }
            18 => _ = self.order(change(name, VolumeOrder::Detach(None))),
            19 => _ = self.order(Order::Revoke { serial: count }),
            20 | 21 => self.backups.push(self.state.clone()),
            22 => self.restore()?,
            _ => self.salvage(),
        }
        Some(())
    }

    fn flatten_a_block(&mut self, name: &str, id: VolumeId) -> Option<()> {
        self.order(change(name, VolumeOrder::Flatten));
        let export = self.state.flattening_of(id)?;
        let done = self.state.forest.flattening[&export];
        let block = usize::try_from(done / BLOCK_BYTES).unwrap();
        let write = self.read(id, &LayerSet::up_to(0))[block];
        self.stored.entry((id, block)).or_default().insert(0, write);
        self.state.step.epoch = self.state.map.epoch.next();
        let is_last = block + 1 == BLOCKS;
        self.state.note_flattened(export, if is_last { u64::MAX } else { done + BLOCK_BYTES });
        Some(())
    }

    /// The disks have gone back to before the copies of every flattening that is under way.
    fn salvage(&mut self) {
        for export in self.state.forest.flattening.keys() {
            let clone = self.state.catalogue.get(*export).unwrap().owner.unwrap();
            let blocks = self.stored.range_mut((clone, 0)..(clone, BLOCKS));
            blocks.for_each(|(_, layers)| _ = layers.remove(&0));
        }
        self.state.step.epoch = self.state.map.epoch.next();
        strand_a_group(&mut self.state);
        let member = self.state.map.groups[0].primary();
        order_node(&mut self.state, member.0, NodeOrder::Salvage);
        assert_eq!(self.state.stranded().count(), 0);
    }

    /// The backup may be of monitors that had gone back to it, and had gained epochs since.
    fn restore(&mut self) -> Option<()> {
        let mut backup = self.backups.iter().choose(&mut self.dice)?.clone();
        if self.dice.random_bool(0.3) {
            (0..5).for_each(|_| give(&mut backup, [Order::Scrub]));
            backup.outdated_by = Some(NodeId(0));
        }
        let mut inventories = inventories(&self.state);
        for it in &mut inventories {
            it.boot.mark.incarnation = self.state.incarnation_of(it.node)?;
            it.boot.nonce = self.dice.random();
        }
        let (restored, _) = restore_from(backup, &inventories, RestoreOptions::default()).ok()?;
        let truth = std::mem::replace(&mut self.state, restored);
        self.restores += 1;
        self.check_rights(&truth);
        Some(())
    }

    fn check_rights(&self, truth: &State) {
        let state = &self.state;
        assert!(state.map.settings.revoked.is_superset(&truth.map.settings.revoked), "revocations");
        for id in state.catalogue.volume_ids() {
            let volume = state.catalogue.get(id).unwrap();
            let Some(real) = truth.catalogue.get(id) else { panic!("a deleted volume is back") };
            assert_eq!((volume.size, volume.is_shared()), (real.size, real.is_shared()));
            assert!(volume.name == real.name || volume.name.contains(".renamed-"), "a wrong name");
            assert!(NAMES.iter().all(|it| volume.is_granted_to(it) <= real.is_granted_to(it)));
            for (_, token) in self.tokens.iter().filter(|(owner, _)| *owner == id) {
                let opens = |state: &State, it| state.attachment_for(it, 1, Some(token)).is_ok();
                assert_eq!(opens(state, volume), opens(truth, real), "a token's fate has changed");
            }
        }
    }

    fn check_bytes(&self) {
        for id in self.state.catalogue.volume_ids() {
            assert_eq!(self.read(id, &self.head_of(id)), self.expected(id), "volume {id}");
            for (export, name, snapshot) in self.state.snapshots_of(id) {
                assert_eq!(self.read(id, &snapshot.layers), self.expected(export), "{id}@{name}");
            }
        }
    }
}

/// Which of the first `seeds` fail, and how many restores the others have had.
fn search(seeds: u64, format: Format, after_step: fn(&mut State)) -> (Vec<u64>, usize) {
    let (mut failed, mut restores) = (Vec::new(), 0);
    for seed in 0..seeds {
        let play = || {
            let mut history = History::new(seed, format);
            for count in 1..150 {
                history.step(count);
                after_step(&mut history.state);
                history.check_bytes();
            }
            history.restores
        };
        match std::panic::catch_unwind(play) {
            Ok(count) => restores += count,
            Err(_) => failed.push(seed),
        }
    }
    (failed, restores)
}

#[test]
fn volumes_keep_their_bytes_and_their_writers_through_restores_and_salvages() {
    for format in [Format::OLDEST, Format::NEWEST] {
        let (failed, restores) = search(500, format, |_| {});
        assert_eq!(failed, [0; 0]);
        assert!(restores > 1000, "only {restores} restores were not refused");
    }
}

#[test]
fn that_search_finds_what_is_lost_if_the_nodes_keep_no_rewrites() {
    let forget = |state: &mut State| Arc::make_mut(&mut state.map).rewrites = Rewrites::default();
    assert!(!search(10, Format::NINE, forget).0.is_empty());
}
