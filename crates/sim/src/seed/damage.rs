//! Faults that destroy data. In one round they all fall on one node and one monitor.
//!
//! That is the limit of what two copies can promise: with two damaged nodes, a group that is down
//! to those two might have nothing left. The victims change once the cluster has healed.
//! Only while every group still has three copies can a second node's disk go back as well.

use ballast_map::{BLOCK_SIZE, Epoch, GroupId, NodeId, Peer};
use ballast_monitor::admin::{NodeOrder, Order, Request};
use ballast_store::testing::{Areas, WriteFault, areas};

use super::nemesis::busy_members;
use super::outage::Remedy;
use crate::world::{Cluster, Dice, DiskFault, Image, name_of};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Damage {
    OldDisk,
    /// Often too few writes back for any heartbeat to have told of them.
    SlightlyOldDisk,
    EmptyDisk,
    OldMonitor,
    EmptyMonitor,
    /// Anywhere that was ever written: data, checksums, index, journal or label.
    FlippedBits,
    LostWrite,
    MisdirectedWrite,
    ReadErrors,
    /// Sectors that cannot be read until they are written again, not even by recovery.
    BadSectors,
}

struct Victim {
    peer: Peer,
    /// Its disk at earlier times.
    images: Vec<Image>,
}

pub(super) struct Saboteur {
    dice: Dice,
    node: Option<Victim>,
    /// A lone monitor has nobody to recover from.
    monitor: Option<Victim>,
    /// The second node to go back, if one has in this round.
    pub accomplice: Option<NodeId>,
    pub relapse: Option<Relapse>,
}

/// Two nodes went back at once.
#[derive(Clone, Copy)]
pub(super) struct Relapse {
    epoch: Epoch,
    /// A third member that was ordered out just then.
    sidelined: Option<NodeId>,
}

/// The victim's disk and another's, as they were at one instant.
pub(super) struct TwoImages {
    epoch: Epoch,
    disks: [(NodeId, Image); 2],
}

impl Damage {
    pub const ALL: [Self; 10] = [
        Self::OldDisk,
        Self::SlightlyOldDisk,
        Self::EmptyDisk,
        Self::OldMonitor,
        Self::EmptyMonitor,
        Self::FlippedBits,
        Self::LostWrite,
        Self::MisdirectedWrite,
        Self::ReadErrors,
        Self::BadSectors,
    ];
}

/// Rots some data on every node, and one twin of every checksum page. Guests may then get errors,
/// but still never a wrong answer.
pub(super) fn rot_everywhere(cluster: &mut Cluster, dice: &mut Dice) {
    let Areas { pages, twins, data, .. } = areas(cluster.spec.disk_bytes, &cluster.spec.store);
    cluster.note(format_args!("data rots on every node"));
    cluster.ledger.may_have_lost_blocks = true;
    for node in cluster.nodes().collect::<Vec<_>>() {
        let disk = &mut cluster.disk_mut(node).contents;
        for offset in disk.written() {
            if (pages..twins).contains(&offset) {
                disk.spoil_sector(offset);
            } else if offset >= data && dice.chance(0.5) {
                disk.flip_bit(offset, dice.below(BLOCK_SIZE * 8) as u64);
            }
        }
    }
}

impl Victim {
    fn new(cluster: &mut Cluster, peer: Peer) -> Self {
        Self { peer, images: vec![cluster.image(peer)] }
    }

    /// Half the time it only takes an image, for a later call to go back to.
    fn roll_back(&mut self, cluster: &mut Cluster, dice: &mut Dice) -> Option<Remedy> {
        if dice.chance(0.5) {
            self.images.push(cluster.image(self.peer));
            return None;
        }
        let latest = self.images.len() - 1;
        let choice = if dice.chance(0.7) { latest } else { dice.below(latest + 1) };
        self.replace_disk(cluster, Some(self.images[choice].clone()))
    }

    fn replace_disk(&self, cluster: &mut Cluster, image: Option<Image>) -> Option<Remedy> {
        cluster.replace_disk(self.peer, image);
        Some(Remedy::Start(vec![self.peer]))
    }
}

impl Relapse {
    /// Whether it is the guarantees' own exception if this group has been left to the two old disks.
    ///
    /// That takes a drop that was decided while the two were thought alive: by an order, or by a lag
    /// whose roll call they had answered. A verdict of death is no excuse, unless one of the two was
    /// a witness then, and was damaged anew while it was the only one.
    pub fn may_strand(self, cluster: &Cluster, id: GroupId) -> bool {
        cluster.ledger.pairs.get(&id).is_some_and(|pair| {
            self.sidelined.is_some_and(|node| pair.dropped == Some(node))
                || pair.was_a_lag && cluster.ledger.next_drop_was_a_lag(self.epoch)
                || pair.has_lost_its_witness
        })
    }

    /// The order may not have been carried out yet.
    pub fn may_strand_any(self, cluster: &Cluster) -> bool {
        self.sidelined.is_some()
            || cluster.ledger.pairs.keys().any(|id| self.may_strand(cluster, *id))
    }
}

impl Saboteur {
    pub fn new(dice: Dice) -> Self {
        Self { dice, node: None, monitor: None, accomplice: None, relapse: None }
    }

    pub fn choose_victims(&mut self, cluster: &mut Cluster) {
        let busy = busy_members(cluster, &mut self.dice);
        let node = self.dice.pick_from(busy.into_iter().chain(cluster.nodes().take(1)));
        self.node = node.map(|id| Victim::new(cluster, id.into()));
        let monitor = self.dice.pick_from(cluster.monitors()).filter(|_| cluster.spec.monitors > 1);
        self.monitor = monitor.map(|id| Victim::new(cluster, id.into()));
    }

    /// The node whose disk may be damaged in this round.
    pub fn victim(&self) -> Option<NodeId> {
        if let Peer::Node(id) = self.node.as_ref()?.peer { Some(id) } else { None }
    }

    pub fn inflict(&mut self, cluster: &mut Cluster, damage: Damage) -> Option<Remedy> {
        let node = self.victim()?;
        match damage {
            Damage::OldDisk => return self.node.as_mut()?.roll_back(cluster, &mut self.dice),
            Damage::SlightlyOldDisk => {
                let share = self.dice.pick(&[0.0, 0.5, 1.0]);
                let others = cluster.nodes().filter(|_| self.dice.chance(share)).collect();
                return Some(Remedy::RollBack(node, Box::new(cluster.image(node)), others));
            }
            Damage::OldMonitor => return self.monitor.as_mut()?.roll_back(cluster, &mut self.dice),
            Damage::EmptyDisk => return self.node.as_ref()?.replace_disk(cluster, None),
            Damage::EmptyMonitor => return self.monitor.as_ref()?.replace_disk(cluster, None),
            Damage::FlippedBits => {
                for _ in 0..self.dice.pick(&[1, 4, 30]) {
                    let offset = self.written_block(cluster, node)?;
                    let reach = self.dice.pick(&[64, BLOCK_SIZE as u64]);
                    let bit = self.dice.among(0..=reach * 8 - 1);
                    cluster.note(format_args!("flip bit {bit} at {offset} on node {node}"));
                    cluster.tamper(node).flip_bit(offset, bit);
                }
            }
            Damage::BadSectors => {
                for _ in 0..self.dice.pick(&[1, 4, 30]) {
                    // Sometimes just past what was written, as at the end of the journal.
                    let beyond = self.dice.among(0..=BLOCK_SIZE as u64 * 3 / 2);
                    let offset = self.written_block(cluster, node)? + beyond;
                    let offset = offset.min(cluster.spec.disk_bytes - 1);
                    cluster.note(format_args!("the sector at {offset} on node {node} goes bad"));
                    cluster.tamper(node).spoil_sector(offset);
                }
            }
            Damage::LostWrite => mishandle(cluster, node, WriteFault::Lost),
            Damage::MisdirectedWrite => {
                let offset = self.written_block(cluster, node)?;
                mishandle(cluster, node, WriteFault::Misdirected(offset));
            }
            Damage::ReadErrors => {
                cluster.tamper(node);
                let reads = self.dice.pick(&[0.1, 1.0]);
                cluster.afflict(node, Some(DiskFault::Errors { reads, writes: 0.0 }));
                return Some(Remedy::Cure(node));
            }
        }
        None
    }

    pub fn image_two(&mut self, cluster: &mut Cluster) -> Option<TwoImages> {
        let victim = self.victim()?;
        let groups = cluster.map().groups.iter().filter(|group| group.acting.contains(&victim));
        let partners = groups.flat_map(|group| group.acting.clone()).filter(|it| *it != victim);
        let disks = [victim, self.dice.pick_from(partners)?].map(|it| (it, cluster.image(it)));
        Some(TwoImages { epoch: cluster.map().epoch, disks })
    }

    /// Many processes stop at once, and the two disks go back. Returns those that stay down.
    pub fn roll_back_two(&mut self, cluster: &mut Cluster, images: TwoImages) -> Option<Remedy> {
        let map = cluster.map();
        if map.epoch != images.epoch || !map.groups.iter().all(|group| map.is_clean(group)) {
            return None;
        }
        self.accomplice = Some(images.disks[1].0);
        self.relapse = Some(Relapse { epoch: images.epoch, sidelined: None });
        if self.dice.chance(0.3) {
            return self.roll_back_as_third_goes(cluster, images);
        }
        let (share, unpowered) = (self.dice.pick(&[0.5, 1.0]), self.dice.pick(&[0.0, 0.5, 1.0]));
        let is_old = |peer: Peer| images.disks.iter().any(|(node, _)| peer == (*node).into());
        let stopped = cluster.peers().filter(|peer| is_old(*peer) || self.dice.chance(share));
        let mut absent = Vec::new();
        let stopped: Vec<_> = stopped.collect();
        for &peer in &stopped {
            if self.dice.chance(unpowered) {
                cluster.power_off(peer)
            } else {
                cluster.kill(peer)
            }
            if matches!(peer, Peer::Node(_)) && !is_old(peer) && self.dice.chance(0.7) {
                absent.push(peer);
            }
        }
        images.disks.into_iter().for_each(|(node, it)| cluster.replace_disk(node, Some(it)));
        stopped.into_iter().filter(|it| !absent.contains(it)).for_each(|it| cluster.start(it));
        Some(Remedy::Start(absent))
    }

    /// The monitor takes the two for alive, since their links stay open.
    fn roll_back_as_third_goes(
        &mut self,
        cluster: &mut Cluster,
        images: TwoImages,
    ) -> Option<Remedy> {
        let two = images.disks.each_ref().map(|(node, _)| *node);
        let groups = cluster.map().groups.iter().map(|group| &group.acting);
        let shared = groups.filter(|acting| two.iter().all(|node| acting.contains(node)));
        let third =
            self.dice.pick_from(shared.flatten().copied().filter(|it| !two.contains(it)))?;
        let (monitor, name) = (cluster.leader()?, name_of(third));
        for (node, image) in images.disks {
            cluster.power_off(node);
            cluster.replace_disk(node, Some(image));
        }
        cluster
            .send_admin(monitor, Request::Order(Order::Node { name, order: NodeOrder::Sideline }));
        self.relapse = Some(Relapse { epoch: images.epoch, sidelined: Some(third) });
        Some(Remedy::Start(two.map(Peer::from).into()))
    }

    fn written_block(&mut self, cluster: &Cluster, node: NodeId) -> Option<u64> {
        self.dice.pick_from(cluster.disk(node).contents.written())
    }
}

fn mishandle(cluster: &mut Cluster, node: NodeId, write_fault: WriteFault) {
    cluster.note(format_args!("the next write of node {node} is {write_fault:?}"));
    cluster.tamper(node).mishandle_next_write(write_fault);
}
