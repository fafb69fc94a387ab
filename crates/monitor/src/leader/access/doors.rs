//! What the leader must see before it takes a domain's step, lets a first write through, or says that
//! an attachment has ended.
//!
//! Only the leader knows who is silent, and what a migration's source has answered. A new leader
//! finds both out again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ballast_map::{GatewayId, Incarnation, Peer, Time, VolumeId};
use ballast_wire::control::{
    AttachError, DomainStep, Door, DoorRequest, Grant, Listing, ToGateway, Writer,
};

use super::gateways::{CLOSING, Gateways, LEASE_WITH_MARGIN, find, listing};
use super::handover::{SourceAnswer, Write};
use crate::admin::{AttachMode, Error, VolumeOrder, check_holder};
use crate::leader::volumes::layers::UNSPREAD;
use crate::leader::{Leader, World};
use crate::state::{Command, DoorCommand, Role, Volume};

/// How long a domain's start waits to hear that the last client on its gateway has left.
const LEAVING: std::time::Duration = std::time::Duration::from_secs(3);

/// How long other gateways have to hear of a save, before its image needs a confirmation.
const HEEDING: Duration = Duration::from_secs(2);

type Life = (GatewayId, Incarnation);

#[derive(Default)]
pub struct Doors {
    /// Each lane's latest.
    steps: BTreeMap<Life, Step>,
    /// By the door at which each waits.
    pub writes: BTreeMap<(Life, VolumeId, u64), Write>,
    lost_sources: BTreeSet<(VolumeId, GatewayId)>,
    /// The volumes whose sources have written and then closed, each with its [uses](Volume::uses) then.
    /// One with nothing has lost its source. They are here only until that is on record.
    pub closed: BTreeMap<VolumeId, Option<u64>>,
}

struct Step {
    token: u64,
    name: String,
    holder: String,
    step: DomainStep,
    since: Time,
}

/// What is at hand while a request is judged.
struct Turn<'a, 'b> {
    world: &'a mut World<'b>,
    gateways: &'a mut Gateways,
    commands: &'a mut Vec<Command>,
}

impl Doors {
    pub fn hear(&mut self, world: &World, life: Life, request: DoorRequest) {
        let (since, state) = (world.now, world.state);
        if !state.is_current(life.0, life.1) {
            return;
        }
        match request {
            DoorRequest::Domain { token, name, holder, step } => {
                if self.steps.get(&life).is_none_or(|known| known.token < token) {
                    self.steps.insert(life, Step { token, name, holder, step, since });
                }
            }
            DoorRequest::Write { token, volume, door, writer, only_zeroes, .. } => {
                let place = (life, volume, door);
                match self.writes.get_mut(&place) {
                    Some(known) if known.token >= token => known.hear_again(since, only_zeroes),
                    _ => {
                        _ = self.writes.insert(place, Write::new(token, since, writer, only_zeroes))
                    }
                }
            }
            DoorRequest::SourceLost(volume) | DoorRequest::SourceWrote(volume) => {
                let held = state.holder(life.0, life.1, volume).and(state.catalogue.get(volume));
                if let Some(held) = held.filter(|it| !it.is_mere_target(life.0)) {
                    let has_closed = matches!(request, DoorRequest::SourceWrote(_));
                    self.closed.insert(volume, has_closed.then_some(held.uses));
                }
                self.lost_sources
                    .extend(state.holder(life.0, life.1, volume).map(|_| (volume, life.0)));
            }
            DoorRequest::Source { target, still_runs, last_write, has_closed } => {
                for (&(asker, volume, _), write) in &mut self.writes {
                    if (asker.1, write.token) == (target.incarnation, target.token)
                        && state.holder(life.0, life.1, volume).is_some()
                    {
                        write.hear_source(
                            life,
                            SourceAnswer { at: since, still_runs, last_write, has_closed },
                        );
                    }
                }
            }
        }
    }

    pub fn decide(
        &mut self,
        world: &mut World,
        gateways: &mut Gateways,
        commands: &mut Vec<Command>,
    ) {
        let state = world.state;
        self.lost_sources.retain(|&(id, lane)| {
            let is_news = |it: &Volume| it.has_watched_target() && !it.is_mere_target(lane);
            let is_news = state.catalogue.get(id).is_some_and(is_news);
            match is_news {
                true => commands.push(Command::Doors(id, DoorCommand::LoseSource(lane))),
                false => gateways.announce(world, id),
            }
            is_news
        });
        self.closed.retain(|id, uses| {
            let volume =
                state.catalogue.get(*id).filter(|it| uses.is_none_or(|uses| it.uses == uses));
            let matters =
                volume.is_some_and(|it| it.attachments.standing.values().any(|it| it.is_target()));
            let is_news = matters && uses.is_some() != state.has_source_closed(*id);
            if is_news {
                commands.push(Command::Doors(*id, DoorCommand::CloseSource(*uses)));
            }
            is_news
        });
        let mut turn = Turn { world, gateways, commands };
        self.steps.retain(|&(lane, life), step| {
            if !state.is_current(lane, life) || step.token < state.gateways[&lane].last_step {
                return false;
            }
            let Some(result) = turn.step((lane, life), step).transpose() else { return true };
            turn.world.tell_gateway(
                lane,
                ToGateway::Stepped { incarnation: life, token: step.token, result },
            );
            false
        });
        self.writes.retain(|&((lane, incarnation), id, door), write| {
            if !state.is_current(lane, incarnation) {
                return false;
            }
            let outcome = turn.write((lane, incarnation), id, door, write);
            let Some(result) = outcome.transpose() else { return true };
            let token = write.token;
            turn.world.tell_gateway(lane, ToGateway::Attached { incarnation, token, result });
            false
        });
    }
}

impl Turn<'_, '_> {
    fn step(&mut self, (lane, life): Life, asked: &Step) -> Result<Option<Listing>, AttachError> {
        let (now, state) = (self.world.now, self.world.state);
        let &Step { token, ref holder, step, since, .. } = asked;
        let is_connection = matches!(step, DomainStep::Connect(_));
        check_holder(holder).map_err(|_| AttachError::BadHolder)?;
        let (id, volume) = find(state, lane, &asked.name)?;
        if state.gateways[&lane].last_step == token {
            let mut behind = self.gateways.tell_of_doors(self.world, id, self.commands);
            behind.retain(|(it, _)| !is_connection || it.number == lane.number);
            // A lane that has not heard of a save can still write without asking.
            if step.leaves_image()
                && volume.has_image_at_stake()
                && behind
                    .iter()
                    .any(|(it, _)| it.number != lane.number && !volume.is_mere_target(*it))
            {
                let doubt = Command::Doors(id, DoorCommand::DoubtImages);
                self.commands.extend((now - since >= HEEDING).then_some(doubt));
                return Ok(None);
            }
            return Ok((behind.is_empty() || step.is_end()).then(|| listing(volume)));
        }
        let hindrances = state.hindrances(volume, lane.number, holder, step)?;
        if state.has_client_in_the_way(id, lane.number, step) {
            let refusal = match hindrances.attachments.first() {
                Some(number) => state.refusal_for(&volume.attachments.standing[number]),
                None => AttachError::InUse(state.name_of(Peer::Gateway(lane))),
            };
            return if now - since < LEAVING { Ok(None) } else { Err(refusal) };
        }
        self.abandon(id, volume, &hindrances.attachments, since)?;
        if let Some(user) = self.gateways.contend(now, &hindrances.holders, since, self.commands) {
            return Err(AttachError::InUse(state.name_of(Peer::Gateway(user))));
        }
        if hindrances.attachments.is_empty() && hindrances.holders.is_empty() {
            let step = DoorCommand::Domain { lane, life, token, holder: holder.clone(), step };
            self.commands.push(Command::Doors(id, step));
        }
        Ok(None)
    }

    fn write(
        &mut self,
        (lane, life): Life,
        id: VolumeId,
        door: u64,
        write: &mut Write,
    ) -> Result<Option<Grant>, AttachError> {
        let state = self.world.state;
        let held = state.holder(lane, life, id).and(state.catalogue.get(id));
        let volume = held.ok_or(AttachError::Unknown)?;
        let grant = state.grant(lane, life, id, volume);
        let found = grant.doors.iter().find(|it| it.id == door);
        if Door::is_of_client(door) {
            let Some(found) = found else { return Ok(Some(grant)) };
            let write = Command::Doors(id, DoorCommand::Write { lane, life, door });
            self.commands.extend((!found.is_target).then_some(write));
            return Ok(None);
        }
        if found.ok_or(AttachError::Ended)?.may_write {
            let other = state.users_of(volume).find(|it| it.number != lane.number);
            if let Some(other) =
                other.filter(|_| write.writer == Writer::Wipe && volume.is_shared())
            {
                let refusal = AttachError::InUse(state.name_of(Peer::Gateway(other)));
                return if self.world.now - write.since < CLOSING {
                    Ok(None)
                } else {
                    Err(refusal)
                };
            }
            self.gateways.announce(self.world, id);
            return Ok(Some(grant));
        }
        if state.is_doubted(volume, lane.number, door) {
            return Err(AttachError::Barred([Default::default()].into()));
        }
        let standing = &volume.attachments.standing;
        if let Some(number) = volume.in_the_way_of_write(lane, door).first() {
            // A domain's release may be just behind this write.
            let may_end = standing[number].is_domain && self.world.now - write.since < CLOSING;
            return if may_end { Ok(None) } else { Err(state.refusal_for(&standing[number])) };
        }
        match standing.get(&door) {
            Some(it) if it.role == Role::Refused => return Err(AttachError::SourceRuns),
            Some(it)
                if volume.is_shared() && (it.may_share() || volume.successor() == Some(lane)) =>
            {
                self.gateways.displace_rivals(self.world, id, lane, self.commands);
            }
            Some(it) if it.is_target() && state.has_sharers(volume) => {}
            Some(it) if it.is_target() => {
                let verdict = write.judge(self.world, (lane, life), id, door);
                self.commands.extend(verdict.map(|it| Command::Doors(id, it)));
            }
            None if volume.is_mere_target(lane) => {
                let domain = state.reader_on(volume, lane.number).unwrap_or_default();
                return Err(AttachError::Attached(format!(
                    "domain {domain} here, only for reading"
                )));
            }
            _ if !grant.exclusive && !volume.is_shared() => {
                self.gateways.displace_rivals(self.world, id, lane, self.commands);
            }
            _ => self.commands.push(Command::Doors(id, DoorCommand::Write { lane, life, door })),
        }
        Ok(None)
    }

    /// Ends these attachments once all are of domains whose gateways are silent. Refuses if one is an
    /// operator's, or its gateway is alive and has had time to release it, counting from `since`.
    fn abandon(
        &mut self,
        id: VolumeId,
        volume: &Volume,
        numbers: &[u64],
        since: Time,
    ) -> Result<(), AttachError> {
        let (now, state) = (self.world.now, self.world.state);
        let mut are_all_silent = true;
        for attachment in numbers.iter().map(|number| &volume.attachments.standing[number]) {
            let gateway = attachment.gateway.filter(|_| attachment.is_domain);
            let heard =
                self.gateways.heard_at(gateway.ok_or_else(|| state.refusal_for(attachment))?);
            if heard >= since + CLOSING {
                return Err(state.refusal_for(attachment));
            }
            are_all_silent &= now - heard >= LEASE_WITH_MARGIN;
        }
        let ends = numbers.iter().map(|number| Command::Doors(id, DoorCommand::Abandon(*number)));
        self.commands.extend(ends.filter(|_| are_all_silent));
        Ok(())
    }
}

impl Leader {
    /// Why an order that has been carried out cannot be answered yet: a write might still land through
    /// an attachment that has ended. A holder that has been ended is refused once that map has spread.
    /// And until some node knows of the end, a restore would undo it.
    pub(crate) fn delay_of_doors(
        &mut self,
        world: &mut World,
        id: VolumeId,
        order: &VolumeOrder,
        commands: &mut Vec<Command>,
    ) -> Option<Error> {
        let state = world.state;
        let may_end_some = match order {
            VolumeOrder::Attach { mode, .. } => *mode == AttachMode::Force,
            VolumeOrder::Detach(_) | VolumeOrder::Vacate => true,
            _ => return None,
        };
        let &Volume { fence, ref attachments, .. } = state.catalogue.get(id)?;
        let noted_in = attachments.noted_in;
        let why = match self.access.gateways.tell_of_doors(world, id, commands).first() {
            Some((lane, _)) => {
                format!("{} has writes that do not finish", state.name_of(Peer::Gateway(*lane)))
            }
            None if may_end_some && fence > state.spread_in(id.pool()) => {
                self.volumes.layers.wants_spread = true;
                UNSPREAD.into()
            }
            None if may_end_some && !self.volumes.layers.is_known(state, noted_in) => {
                "no node has heard of it".into()
            }
            None => return None,
        };
        Some(Error::Refused(format!(
            "the change is on record, but an earlier write may still land: {why}. Give the same \
             order again"
        )))
    }
}

impl Gateways {
    /// Returns the holders that have yet to act on the volume's doors. Those that stay silent are ended.
    fn tell_of_doors(
        &mut self,
        world: &mut World,
        id: VolumeId,
        commands: &mut Vec<Command>,
    ) -> Vec<Life> {
        let state = world.state;
        let behind = state.catalogue.get(id).map_or(Vec::new(), |it| state.behind_on_doors(it));
        self.announce(world, id);
        self.contend(world.now, &behind, world.now, commands);
        behind
    }
}
