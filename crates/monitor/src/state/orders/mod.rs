//! Carries out an operator's orders, or says why not. An order that is refused changes nothing.

pub(super) mod answers;
pub(super) mod audit;
pub(super) mod numbered;

use std::borrow::Cow;

use ballast_map::{Change, GatewayId, Group, Incarnation, NodeId, Peer, PoolId, Rewrite, VolumeId};

use super::members::nodes::Sideline;
use super::volumes::catalogue::check_size;
use super::{Doubts, Fate, Presence, State, Volume};
use crate::admin::{
    Answer, AttachMode, BackupOrder, Error, Event, EventKind, ImportStep, Key, NewVolume,
    NodeOrder, Order, Reply, Role, Setting, SnapshotOrder, VolumeOrder,
};

const WEIGHTS: std::ops::RangeInclusive<u32> = 1..=1000;

impl State {
    /// An order that must wait is left to be given again. Says whether it was carried out.
    pub(super) fn take_order(&mut self, key: Key, given: &Order) -> bool {
        let order = self.resolve(given);
        let must_wait = order.as_ref().is_ok_and(|order| self.must_wait(order));
        if must_wait || self.answers.fate_of(self.step.unix_ms, key, given) != Fate::New {
            return false;
        }
        self.answers.take(self.step.unix_ms, key, given);
        let order = order.and_then(|order| self.check_spares_import(given, &order).map(|()| order));
        let answer = match order.map(Cow::into_owned) {
            Ok(Order::Snapshot { volume, name, order: SnapshotOrder::Create }) => {
                let Err(error) = self.begin_snapshot(key, &volume, &name) else { return true };
                Err(error)
            }
            Ok(Order::CreateSnapshots(all)) => {
                let Err(error) = self.begin_snapshots(key, &all) else { return true };
                Err(error)
            }
            Ok(Order::Backup(BackupOrder::Begin(all))) => {
                let Err(error) = self.begin_backup(key, &all) else { return true };
                Err(error)
            }
            // With no holder to wait for, the snapshot is published at once.
            Ok(
                ref order @ Order::Import {
                    ref volume,
                    step: ImportStep::Finish(Some(ref name)),
                    ..
                },
            ) => self
                .check_obstacles(order)
                .and_then(|()| self.begin_snapshot(key, volume, name))
                .and_then(|()| match given {
                    Order::Import { step, .. } => self.date_import(volume, step),
                    _ => Ok(()),
                })
                .and_then(|()| self.obey(order.clone())),
            order => order.and_then(|order| self.obey(order)),
        };
        let is_done = answer.is_ok();
        self.answers.give(key, answer);
        is_done
    }

    pub(super) fn obey(&mut self, order: Order) -> Answer {
        self.check_unattached(&order)?;
        self.check_obstacles(&order)?;
        match order {
            Order::Snapshot { volume, name, order } => {
                self.order_snapshot(&volume, &name, order)?
            }
            Order::CreateSnapshots(_) | Order::Backup(BackupOrder::Begin(_)) => {
                unreachable!("it is answered later")
            }
            Order::Backup(BackupOrder::End { saved, released }) => {
                self.end_backup(&saved, &released)
            }
            Order::CreateVolumes(volumes) => _ = self.create_volumes(volumes, None)?,
            Order::Volume { name, order: VolumeOrder::ForgetGuests } => {
                self.forget_guests(&name)?
            }
            Order::Volume { name, order: VolumeOrder::Attach { holder, mode } } => {
                return self.order_attach(&name, holder, mode);
            }
            Order::Volume { name, order: VolumeOrder::Detach(holder) } => {
                self.order_detach(&name, holder.as_deref())?
            }
            Order::Volume { name, order: VolumeOrder::Vacate } => self.order_vacate(&name)?,
            Order::Volume { name, order: VolumeOrder::Confirm(None) } if name.contains('@') => {
                self.confirm_snapshot(&name)?
            }
            Order::Volume { name, order: VolumeOrder::Confirm(holder) } => {
                if !holder.as_ref().map_or(Ok(false), |it| self.free_sharer(&name, it))? {
                    self.confirm_target(&name, holder.as_deref())?;
                    self.order_confirm(&name, holder.as_deref())?;
                }
            }
            Order::Volume { name, order } => self.order_volume(&name, order)?,
            Order::Import { volume, token, step } => self.order_import(volume, token, &step)?,
            Order::Node { name, order: NodeOrder::Remove } if self.is_unstarted(&name) => {
                self.forget_unstarted(name);
            }
            Order::Hosts { names, order } => self.order_hosts(&names, order)?,
            Order::Renew(renewal) => self.renew(renewal)?,
            Order::NoteUse { serial, authorities } => self.note_use(serial, authorities)?,
            Order::RenewAll => self.renew_all(),
            Order::RaiseFormat { format, .. } if format <= self.map.settings.format => {}
            Order::RaiseFormat { format, .. } => {
                self.raise_format(format);
                self.record(EventKind::Ordered, String::new(), format!("format {format} in use"));
            }
            Order::Node { name, order } => self.order_node(self.find_node(&name)?, order)?,
            Order::Set(setting) => self.set(setting)?,
            Order::Scrub => {
                self.change_settings(|settings| settings.scrub_round += 1);
                return Ok(Reply::ScrubRound(self.map.settings.scrub_round));
            }
            Order::AddMonitor { id, monitor } => {
                let name = monitor.name.clone();
                self.add_monitor(id, monitor)?;
                self.record(EventKind::Ordered, name, "added");
            }
            Order::NameMonitor { id, name } => self.name_monitor(id, name)?,
            Order::MoveMonitor { id, address } => self.move_monitor(id, address)?,
            Order::RemoveMonitor { name, .. } => {
                self.remove_monitor(&name)?;
                self.record(EventKind::Ordered, name, "removed");
            }
            Order::AddToken { hash, role, lifetime, uses } => {
                self.add_token(hash, role, lifetime, uses)
            }
            Order::WithdrawTokens => self.withdraw_tokens(),
            Order::Enrol(enrolment) => return self.enrol(enrolment).map(Reply::Enrolled),
            Order::Certify(certificate) => self.certify(certificate),
            Order::Reissue { certificate, old_serial, is_own } => {
                match is_own {
                    true => self.note_parent(certificate.serial, old_serial),
                    false => self.note_issuer(certificate.serial, old_serial),
                }
                self.certify(certificate);
            }
            Order::Revoke { .. }
            | Order::RevokeExcept { .. }
            | Order::RevokeHolder { .. }
            | Order::RevokeAs { .. } => self.revoke(&order)?,
            Order::DeclareGatewayLost { name } => self.declare_gateway_lost(name)?,
            Order::Reinstate { name } => self.reinstate(name, None)?,
            Order::ReinstateAs { name, role } => self.reinstate(name, Some(role))?,
        }
        Ok(Reply::Done)
    }

    /// They are to be clones if their `parents` pool is given.
    pub(super) fn create_volumes(
        &mut self,
        volumes: Vec<NewVolume>,
        parents: Option<PoolId>,
    ) -> Result<Vec<VolumeId>, Error> {
        let place = |new: NewVolume| {
            self.place_volume(&new.name, parents)
                .map(|(pool, name)| (pool, NewVolume { name, ..new }))
        };
        let volumes: Vec<_> = volumes.into_iter().map(place).collect::<Result<_, _>>()?;
        let names: Vec<_> = volumes.iter().map(|(_, volume)| volume.name.clone()).collect();
        let ids = self.catalogue.create_in(volumes)?;
        self.note_new_names(&names);
        self.record_volumes(&names, parents.map_or("created", |_| "created as a clone"));
        Ok(ids)
    }

    /// The holders that must let go of `volume` before `order` can be obeyed.
    pub(super) fn in_the_way(
        &self,
        volume: &Volume,
        order: &VolumeOrder,
    ) -> Vec<(GatewayId, Incarnation)> {
        let holders = volume.holders.iter().filter(|(id, holder)| match order {
            // One that has ended may be reloading, with its guests still connected.
            VolumeOrder::Delete => !holder.is_deserted(),
            VolumeOrder::Rename(_) | VolumeOrder::Move(_) => true,
            // Its clients have no attachment, and may be a VM's.
            VolumeOrder::Attach { mode: AttachMode::Plain, .. } => {
                !volume.is_shared() && volume.attachments.standing.is_empty() && !holder.is_beside
            }
            // Its end would lose its clients afterwards.
            VolumeOrder::ForgetGuests => self.is_current(**id, holder.incarnation),
            VolumeOrder::Share(false) if volume.is_shared() && volume.holders.len() > 1 => true,
            VolumeOrder::Share(is_shared) => {
                self.in_the_way_of_sharing(volume, *is_shared).contains(&(**id, holder.incarnation))
            }
            VolumeOrder::Confirm(meant) => self
                .in_the_way_of_confirm(volume, meant.as_deref())
                .contains(&(**id, holder.incarnation)),
            VolumeOrder::Grant(Some(names)) => !names.contains(&self.gateways[id].name),
            _ => false,
        });
        holders.map(|(id, holder)| (*id, holder.incarnation)).collect()
    }

    /// The snapshots whose grants `order` changes, as well as their volume's.
    pub fn snapshots_changed_by(&self, volume: VolumeId, order: &VolumeOrder) -> Vec<VolumeId> {
        match order {
            VolumeOrder::AllowHost(_) | VolumeOrder::DisallowHost(_) => {
                self.snapshots_of(volume).map(|(id, ..)| id).collect()
            }
            _ => Vec::new(),
        }
    }

    fn order_volume(&mut self, name: &str, order: VolumeOrder) -> Result<(), Error> {
        let (id, _) = self.catalogue.find(name)?;
        if let VolumeOrder::AllowHost(host) = &order {
            self.check_no_old_controller(name, host)?;
        }
        let snapshots = self.snapshots_changed_by(id, &order);
        let volume = self.catalogue.get_mut(id).expect("just found");
        let (old_size, was_shared) = (volume.size, volume.is_shared());
        let old_rights = volume.rights();
        match order {
            VolumeOrder::Delete => {
                self.note_rewrite(Rewrite::Deleted(id));
                self.delete_volume(id);
                self.record(EventKind::Ordered, name.into(), "volume deleted");
                return Ok(());
            }
            VolumeOrder::Rename(new) => {
                self.catalogue.rename(id, &new)?;
                self.note_renaming(id, name, &new);
                self.bar_family(name);
                self.note_rewrite(Rewrite::Renamed(id));
                self.record(EventKind::Ordered, name.into(), format!("volume renamed to {new}"));
                return Ok(());
            }
            VolumeOrder::ForgetGuests => {
                unreachable!("it needs no volume, so it takes another path")
            }
            VolumeOrder::Attach { .. }
            | VolumeOrder::Detach(_)
            | VolumeOrder::Vacate
            | VolumeOrder::Confirm(_) => {
                unreachable!("it changes no terms, so it takes another path")
            }
            VolumeOrder::Grow(_) | VolumeOrder::ChangeLimits(_) => {
                unreachable!("it has been resolved")
            }
            VolumeOrder::AcceptOld(range) => return self.record_acceptance(name, range),
            VolumeOrder::Move(pool) => return self.move_volume(id, name, &pool),
            VolumeOrder::Flatten => return self.begin_flattening(id),
            VolumeOrder::FlattenWithoutLostBlocks => {
                self.begin_flattening(id)?;
                self.forest.giving_up_lost.extend(self.flattening_of(id));
                return Ok(());
            }
            VolumeOrder::Resize(size) if size < volume.size => {
                let why = format!("{name} has {} bytes, and a volume can only grow", volume.size);
                return Err(Error::Refused(why));
            }
            VolumeOrder::Resize(size) => volume.size = check_size(size).map(|()| size)?,
            VolumeOrder::Share(is_shared) => {
                let since = volume.shared_since.unwrap_or(volume.revision + 1);
                volume.shared_since = is_shared.then_some(since);
            }
            VolumeOrder::Limit(limits) => volume.limits = limits,
            VolumeOrder::Grant(names) => volume.granted_to = names,
            VolumeOrder::AllowHost(host) => volume.allow_host(host)?,
            VolumeOrder::DisallowHost(host) => volume.hosts.retain(|other| *other != host),
        }
        let size = volume.size;
        if was_shared && !volume.is_shared() {
            self.bar_all_but_holders(id);
        }
        self.revise_terms(id);
        self.note_rights(id, &old_rights);
        if size != old_size {
            self.note_size(id);
            self.record(EventKind::Ordered, name.into(), format!("volume resized to {size} bytes"));
        }
        self.pass_on_grant(id);
        snapshots.into_iter().for_each(|snapshot| self.revise(snapshot));
        Ok(())
    }

    /// Its holders must hear that its size, limits, hosts or sharing have changed.
    pub(super) fn revise_terms(&mut self, id: VolumeId) {
        let volume = self.catalogue.get_mut(id).expect("it has just been changed");
        volume.revision += 1;
        if volume.is_shared() {
            self.forest.pause(id);
        }
        self.review_passes(id);
    }

    /// One event however many they are, or a large batch would push every other event out.
    pub(super) fn record_volumes(&mut self, names: &[String], what: &str) {
        let Some((first, rest)) = names.split_first() else { return };
        let detail = match rest.len() {
            0 => format!("volume {what}"),
            more => format!("volume {what}, with {more} more"),
        };
        self.record(EventKind::Ordered, first.clone(), detail);
    }

    pub fn find_node(&self, name: &str) -> Result<NodeId, Error> {
        let found = self.nodes.iter().find(|(_, node)| node.name == name);
        found.map(|(id, _)| *id).ok_or_else(|| Error::NotFound(format!("node: {name}")))
    }

    pub(super) fn order_node(&mut self, id: NodeId, order: NodeOrder) -> Result<(), Error> {
        let name = self.nodes[&id].name.clone();
        let refusal =
            |verb: &str, why: String| Error::Refused(format!("cannot {verb} {name}: {why}"));
        match order {
            NodeOrder::Drain if self.nodes[&id].draining => {}
            NodeOrder::Drain => {
                self.check_room(Some(id)).map_err(|why| refusal("drain", why))?;
                self.drain(id);
            }
            NodeOrder::Undrain => {
                self.step.homes_outdated |= std::mem::take(&mut self.node_mut(id).draining);
                self.touch(id, EventKind::Ordered, "no longer draining");
            }
            NodeOrder::Remove => self.remove_node(id).map_err(|why| refusal("remove", why))?,
            NodeOrder::Reweight(percent) if !WEIGHTS.contains(&percent) => {
                let why = "a weight is from 1 to 1000 percent; to empty a node, drain it";
                return Err(Error::Invalid(why.into()));
            }
            NodeOrder::Reweight(percent) => {
                self.try_layout(|state| &mut state.node_mut(id).weight_percent, percent)
                    .map_err(|why| refusal("reweight", why))?;
                self.touch(id, EventKind::Ordered, format!("weight {percent}%"));
            }
            NodeOrder::DeclareLost if self.map.is_alive(id) => {
                return Err(refusal(
                    "give up on",
                    "it is alive, or no node at all is running".into(),
                ));
            }
            NodeOrder::DeclareLost => {
                self.node_mut(id).presence = Presence::Lost;
                self.give_up_writes(Some(self.groups_that_rely_on(id)));
                self.touch(id, EventKind::Ordered, Event::DECLARED_LOST);
                self.rebuild(id);
            }
            NodeOrder::Salvage => self.salvage(id)?,
            NodeOrder::Sideline => {
                self.sideline(
                    id,
                    Sideline { reason: "an operator's order".into(), by_operator: true },
                );
            }
            NodeOrder::Readmit => {
                self.check_readmission(id)?;
                self.readmit(id, "an operator's order");
            }
        }
        Ok(())
    }

    pub(super) fn drain(&mut self, id: NodeId) {
        if !self.nodes[&id].draining {
            self.vacate(id);
            self.node_mut(id).draining = true;
            self.touch(id, EventKind::Ordered, "draining");
        }
    }

    pub(super) fn check_readmission(&self, id: NodeId) -> Result<(), Error> {
        let node = &self.nodes[&id];
        if !node.faulty {
            return Ok(());
        }
        let why = format!("cannot readmit {}: its disk has failed, so it must restart", node.name);
        Err(Error::Refused(why))
    }

    /// Tells the gateways not to hold what they have seen acknowledged against the copies that are left,
    /// in these `groups` or else in all.
    pub(super) fn give_up_writes(&mut self, groups: Option<Vec<ballast_map::GroupId>>) {
        self.void_proofs(groups);
        self.doubt_backups();
        self.restart_flattenings();
        self.fail_imports();
    }

    fn remove_node(&mut self, id: NodeId) -> Result<(), String> {
        let is_lost = self.nodes[&id].presence == Presence::Lost;
        let last = self.without_live_copy(|node| self.map.is_alive(node));
        let last = last.filter(|(group, it)| self.salvageable(*group, it).any(|node| node == id));
        if let groups @ 1.. = last.count() {
            return Err(format!(
                "its disk may hold the last copy of {groups} groups. Keep that disk, and start it or \
                 another of their members. If all their disks are gone, start those nodes on blank \
                 ones, and give the data up with `ballast node salvage`"
            ));
        }
        let relies = |(group, doubts): &(&Group, &Doubts)| {
            let has_copy = group.informs(id) || doubts.former.is_some_and(|it| it.node == id);
            group.home.contains(&id) || has_copy && !is_lost && !doubts.last_hopes.contains(&id)
        };
        let held = self.map.groups.iter().zip(&self.doubts).filter(relies).count();
        if held > 0 {
            return Err(format!("{held} groups still rely on it; drain it first, and wait"));
        }
        self.give_up_last_hope(id);
        self.cancel_leave(id);
        let node = self.nodes.remove(&id).expect("the node exists");
        self.bytes_copied_before =
            self.bytes_copied_before.saturating_add(node.progress.bytes_copied);
        for paths in [&mut self.cuts, &mut self.detours] {
            paths.retain(|&(from, to)| from != Peer::Node(id) && to != id);
        }
        self.ten.away_for.remove(&id);
        self.removed.insert(id);
        self.forget_member(Role::Node, id.0.into(), &node.name);
        self.revoke_removed_node(&node.name);
        self.change(Change::Node(id, None));
        self.forget_empty_pools();
        self.record_removal(node);
        Ok(())
    }

    fn set(&mut self, setting: Setting) -> Result<(), Error> {
        let detail = match setting {
            Setting::RebuildAfter(wait) => {
                self.policy.rebuild_after = wait;
                format!("rebuild-after {wait:?}")
            }
            Setting::TrustDisks(on) => {
                self.policy.trust_disks = on;
                self.step.nodes.extend(self.awaited());
                self.stop_awaiting(|_| on);
                format!("trust-disks {}", if on { "on" } else { "off" })
            }
            Setting::KeepRoom(on) => {
                self.policy.keep_room = on;
                format!("keep-room {}", if on { "on" } else { "off" })
            }
            Setting::Isolation(on) => {
                self.change_settings(|settings| settings.isolation = on);
                let judged = self.nodes.iter().filter(|(_, node)| {
                    !on && node.sideline.as_ref().is_some_and(|sideline| !sideline.by_operator)
                });
                for id in judged.map(|(id, _)| *id).collect::<Vec<_>>() {
                    self.readmit(id, "isolation is off");
                }
                if !on {
                    self.cancel_leaves();
                }
                format!("isolation {}", if on { "on" } else { "off" })
            }
            Setting::FailureDomain(domain) => {
                self.try_layout(|state| &mut state.policy.failure_domain, domain)
                    .map_err(Error::Refused)?;
                // Two members of any plain group may now share one.
                self.step.nodes.extend(self.nodes.keys());
                format!("failure-domain {domain:?}").to_lowercase()
            }
        };
        self.record(EventKind::Ordered, String::new(), detail);
        Ok(())
    }

    /// Sets one of placement's inputs, unless the data would then have nowhere to go.
    fn try_layout<T>(
        &mut self,
        input: impl Fn(&mut Self) -> &mut T,
        value: T,
    ) -> Result<(), String> {
        let old = std::mem::replace(input(self), value);
        let verdict = if self.map.groups.is_empty() { Ok(()) } else { self.check_room(None) };
        match verdict {
            Ok(()) => self.step.homes_outdated = true,
            Err(_) => *input(self) = old,
        }
        verdict
    }
}
