//! Gateways' requests, and their leases.
//!
//! A gateway counts its lease from before it asked, and the leader from after it heard, for much
//! longer; a new leader counts every lease from its election. A renewal is answered only once a
//! quorum has confirmed the leader, and never after the gateway's end has been proposed. So when a
//! volume is taken from a gateway, that gateway has stopped relying on it.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ballast_map::{Epoch, GatewayId, Incarnation, Peer, Time, UnknownFormat, Version, VolumeId};
use ballast_wire::control::{
    Arrival, AttachError, FromGateway, Grant, Landing, Listing, Tenure, ToGateway, split_token,
};
use ballast_wire::origin::{ClientReport, MAX_IDENTIFIED, Origins, Registered};

use super::gateway_twins::GatewayTwins;
use super::stale::StaleGuests;
use crate::admin::MAX_NAME;
use crate::leader::World;
use crate::leader::fleet::boots::Boots;
use crate::leader::volumes::reminders::{REMIND_EVERY, Reminders};
use crate::state::{Command, GatewayCommand, Holder, State, Volume};

const LEASE: Duration = Duration::from_secs(3);
pub const LEASE_WITH_MARGIN: Duration = Duration::from_secs(5);
/// How long a holder has to say that it has just closed the volume, before that counts as in use.
pub const CLOSING: Duration = Duration::from_millis(700);
/// A lane that holds nothing is ended after this long a silence, so that groups can forget its requests.
const RETIRE_AFTER: Duration = Duration::from_secs(15);
/// How many of those are ended at once.
const MAX_RETIRED: usize = 256;
/// How long a newcomer to a shared volume waits for a live holder's writes: less than its gateway does.
const MAX_DRAIN: Duration = Duration::from_secs(20);
/// How many volumes one answer lists.
pub const LIST_PAGE: usize = 1000;
/// How many attaches and detaches may wait for one gateway, over all its lanes. It repeats the rest.
const MAX_WAITING: usize = 1024;

type Life = (GatewayId, Incarnation);

#[derive(Default)]
pub struct Gateways {
    renewed: BTreeMap<Life, Time>,
    /// When each gateway last renewed a lease or asked to boot, on any lane and in any life.
    heard: BTreeMap<u32, Time>,
    /// When each was welcomed, for as long as that keeps it from being retired.
    welcomed: BTreeMap<Life, Time>,
    pub stale: StaleGuests,
    pub twins: GatewayTwins,
    /// When each gateway, by name, last said that it lacks descriptors.
    short: BTreeMap<String, Time>,
    /// The proofs that have come since the last decision, by name and gateway.
    ended_clients: BTreeMap<(String, u32), Origins>,
    ending: BTreeSet<Life>,
    /// The lanes that have said their last word.
    gone: BTreeSet<Life>,
    boots: BTreeMap<GatewayId, Boot>,
    /// By token.
    waiting: BTreeMap<(Life, u64), (Time, Waiting)>,
    /// How many of those each gateway has, by its number.
    waiting_counts: BTreeMap<u32, usize>,
    heeded: BTreeMap<(Life, VolumeId), u64>,
    /// The holders that are in the way of a deletion, and will be asked whether they have clients.
    to_ask: BTreeSet<(Life, VolumeId)>,
    /// Those that have none, with their tokens.
    deserted: BTreeMap<(Life, VolumeId), u64>,
    /// The holders that have made way since the last decision, and for whom.
    made_way: BTreeSet<(Arrival, Life)>,
    /// The map under which this leader has let in each volume's last newcomer.
    last_arrivals: BTreeMap<VolumeId, Epoch>,
    /// No earlier leader had a later map than this.
    first_epoch: Option<Epoch>,
    /// Volumes whose holders may not have heeded a change. At first, any.
    changed: Option<Reminders>,
    last_reminder: Time,
    /// The revisions that have been sent out of turn since then.
    announced: BTreeSet<(VolumeId, u64)>,
}

/// See [`FromGateway::Boot`].
struct Boot {
    nonce: u64,
    name: String,
    replaces: Option<Incarnation>,
    version: Version,
    machine_boot: Option<u64>,
}

enum Waiting {
    Attach(Wanted),
    Arrive(Newcomer),
    Detach { volume: VolumeId },
    Transfer { volume: VolumeId, to: Landing },
    Clients { volume: VolumeId, report: ClientReport, earlier: Vec<Registered> },
}

struct Wanted {
    name: String,
    resumes: Option<Tenure>,
}

/// A client of a shared volume, which the other holders must make way for. Only the leader knows of
/// it, and a new leader asks them all again.
struct Newcomer {
    volume: VolumeId,
    /// The holders that have made way.
    clear: BTreeSet<Life>,
    next_reminder: Time,
}

pub fn listing(volume: &Volume) -> Listing {
    Listing { name: volume.name.clone(), size: volume.size }
}

pub fn find<'a>(
    state: &'a State,
    gateway: GatewayId,
    name: &str,
) -> Result<(VolumeId, &'a Volume), AttachError> {
    let (id, volume) = state.catalogue.find_export(name).ok_or(AttachError::Unknown)?;
    let is_granted = volume.is_granted_to(&state.name_of(Peer::Gateway(gateway)));
    is_granted.then_some((id, volume)).ok_or(AttachError::Forbidden)
}

impl Gateways {
    /// As a request comes in, before the quorum has confirmed the leader.
    pub fn note(&mut self, world: &World, gateway: GatewayId, request: &FromGateway) {
        if let FromGateway::Renew { incarnation, .. } | FromGateway::Attach { incarnation, .. } =
            *request
            && world.state.is_current(gateway, incarnation)
        {
            self.renewed.insert((gateway, incarnation), world.now);
            self.heard.insert(gateway.number, world.now);
        }
        if let FromGateway::Boot { .. } = request {
            self.heard.insert(gateway.number, world.now);
        }
    }

    /// Of the gateway with this number. A reload or a restart does not break its record.
    pub fn heard_at(&self, gateway: u32) -> Time {
        self.heard.get(&gateway).copied().unwrap_or_default()
    }

    pub fn shortages(&self, now: Time) -> impl Iterator<Item = String> {
        let recent = self.short.iter().filter(move |(_, at)| now - **at < LEASE_WITH_MARGIN);
        recent.take(8).map(|(name, _)| {
            format!(
                "{name} accepts no new client, since it is near its limit of open files. Raise that"
            )
        })
    }

    pub fn is_up(&self, now: Time, life: Life) -> bool {
        self.silence(now, life) < LEASE
    }

    /// How long ago it last renewed its lease with this leader.
    pub fn silence(&self, now: Time, life: Life) -> Duration {
        now - self.renewed_at(life)
    }

    pub fn renewed_at(&self, life: Life) -> Time {
        self.renewed.get(&life).copied().unwrap_or_default()
    }

    /// Says whether the request is left for [`Gateways::decide`].
    pub fn serve(&mut self, world: &mut World, gateway: GatewayId, request: FromGateway) -> bool {
        let state = world.state;
        let first_epoch = *self.first_epoch.get_or_insert(state.map.epoch);
        let reply = match request {
            FromGateway::LacksDescriptors => {
                self.short.insert(state.name_of(Peer::Gateway(gateway)), world.now);
                return false;
            }
            FromGateway::Ending { incarnation } => {
                let life = (gateway, incarnation);
                self.gone.extend(state.is_current(gateway, incarnation).then_some(life));
                return false;
            }
            FromGateway::AskLastArrival { token, volume } => {
                let epoch = self.last_arrivals.get(&volume).copied().unwrap_or(first_epoch);
                ToGateway::LastArrival { token, epoch }
            }
            FromGateway::Renew { incarnation, .. }
                if self.is_over(state, (gateway, incarnation)) =>
            {
                ToGateway::Ended { incarnation }
            }
            FromGateway::Renew { incarnation, sent } => {
                ToGateway::Renewed { incarnation, sent, lease: LEASE }
            }
            FromGateway::List { token, after, host } => {
                let name = state.name_of(Peer::Gateway(gateway));
                let list = |volume: &Volume| {
                    let Some(host) = &host else { return Some(listing(volume)) };
                    let name = state.export_for_host(volume, gateway.number, host)?;
                    Some(Listing { name, ..listing(volume) })
                };
                let all = state.catalogue.after(after.as_deref().map(|it| split_token(it).0));
                let mut all = all.filter(|it| it.is_granted_to(&name)).filter_map(list);
                let volumes = all.by_ref().take(LIST_PAGE).collect();
                ToGateway::Listed { token, volumes, more: all.next().is_some() }
            }
            FromGateway::Describe { token, name, host } => {
                let (name, key) = split_token(&name);
                let result = find(state, gateway, name).and_then(|(_, volume)| {
                    let attachment = match key {
                        Some(_) => state.attachment_for(volume, gateway.number, key)?,
                        None => None,
                    };
                    let is_allowed =
                        host.is_none_or(|it| state.allows_host(volume, attachment, &it));
                    is_allowed.then(|| listing(volume)).ok_or(AttachError::HostNotAllowed)
                });
                if let Err(error) = &result {
                    self.stale.note(world.now, gateway, name, error);
                }
                ToGateway::Described { token, result }
            }
            FromGateway::ClientsEnded { name, ended, .. }
                if state.would_forget_any(&name, gateway.number, &ended) =>
            {
                if ended.len() <= 2 * MAX_IDENTIFIED {
                    self.ended_clients.insert((name, gateway.number), ended);
                }
                return true;
            }
            FromGateway::ClientsEnded { token, name, .. } => {
                let result = find(state, gateway, &name).map(|(_, volume)| listing(volume));
                ToGateway::Described { token, result }
            }
            FromGateway::Transfer { .. } if !state.has_format_10() => return false,
            FromGateway::Boot { nonce, machine_boot, .. }
                if self.may_be_twin(world, gateway, nonce, machine_boot) =>
            {
                self.twins.note_wait(world.now, gateway);
                return false;
            }
            request => {
                self.queue(world.now, gateway, request);
                return true;
            }
        };
        world.tell_gateway(gateway, reply);
        false
    }

    fn may_be_twin(&self, world: &World, lane: GatewayId, nonce: u64, boot: Option<u64>) -> bool {
        let state = world.state;
        state.lanes_of(lane.number).any(|(other, life)| {
            let is_elsewhere =
                state.gateways[&other].machine_boot.zip(boot).is_some_and(|(a, b)| a != b);
            (is_elsewhere || other == lane && self.twins.is_known(lane, nonce))
                && state.is_current(other, life)
                && self.silence(world.now, (other, life)) < LEASE_WITH_MARGIN
        })
    }

    fn queue(&mut self, now: Time, gateway: GatewayId, request: FromGateway) {
        let (incarnation, token, request) = match request {
            FromGateway::Attach { incarnation, token, name, resumes } => {
                (incarnation, token, Waiting::Attach(Wanted { name, resumes }))
            }
            FromGateway::Arrive { incarnation, token, volume } => {
                let newcomer = Newcomer { volume, clear: BTreeSet::new(), next_reminder: now };
                (incarnation, token, Waiting::Arrive(newcomer))
            }
            FromGateway::MadeWay { incarnation, arrival } => {
                self.made_way.insert((arrival, (gateway, incarnation)));
                return;
            }
            FromGateway::Detach { incarnation, token, volume } => {
                (incarnation, token, Waiting::Detach { volume })
            }
            FromGateway::Transfer { incarnation, token, volume, to } => {
                (incarnation, token, Waiting::Transfer { volume, to })
            }
            FromGateway::Clients { incarnation, token, volume, report } if report.is_bounded() => {
                (incarnation, token, Waiting::Clients { volume, report, earlier: Vec::new() })
            }
            FromGateway::ClientsAndEarlier { incarnation, token, volume, report, earlier }
                if report.is_bounded() && earlier.len() <= MAX_IDENTIFIED =>
            {
                (incarnation, token, Waiting::Clients { volume, report, earlier })
            }
            FromGateway::Boot { nonce, name, replaces, version, machine_boot }
                if name.len() <= MAX_NAME =>
            {
                self.boots.insert(gateway, Boot { nonce, name, replaces, version, machine_boot });
                return;
            }
            FromGateway::Deserted { incarnation, token, volume } => {
                self.deserted.insert(((gateway, incarnation), volume), token);
                return;
            }
            FromGateway::Heeded { incarnation, volume, revision } => {
                self.heeded.insert(((gateway, incarnation), volume), revision);
                return;
            }
            _ => return,
        };
        let count = self.waiting_counts.entry(gateway.number).or_default();
        if let Entry::Vacant(place) = self.waiting.entry(((gateway, incarnation), token))
            && *count < MAX_WAITING
        {
            place.insert((now, request));
            *count += 1;
        }
    }

    fn is_over(&self, state: &State, life: Life) -> bool {
        !state.is_current(life.0, life.1) || self.ending.contains(&life)
    }

    pub fn decide(&mut self, world: &mut World, nodes: &Boots, commands: &mut Vec<Command>) {
        let state = world.state;
        self.ending.clear();
        self.boots.retain(|&gateway, Boot { nonce, name, replaces, version, machine_boot }| {
            let (nonce, version, format) = (*nonce, *version, state.map.settings.format);
            let reply = match state.map.gateways.get(&gateway).copied() {
                _ if !version.knows(format) => ToGateway::Rejected(UnknownFormat(format)),
                Some(incarnation) if state.gateways[&gateway].nonce == nonce => {
                    self.welcomed.entry((gateway, incarnation)).or_insert(world.now);
                    let past =
                        state.past_of(gateway, |it| nodes.may_have_just_started(world.now, it));
                    ToGateway::Welcome {
                        nonce,
                        incarnation,
                        checksum_key: state.checksum_key,
                        past,
                    }
                }
                Some(incarnation) if *replaces != Some(incarnation) => {
                    ToGateway::Occupied { nonce, incarnation }
                }
                occupant => {
                    if occupant.is_some() {
                        self.twins.note_boot(gateway, nonce, state.gateways[&gateway].nonce);
                    }
                    commands.push(Command::BootGateway {
                        gateway,
                        nonce,
                        name: name.clone(),
                        version,
                        machine_boot: *machine_boot,
                    });
                    return true;
                }
            };
            world.tell_gateway(gateway, reply);
            false
        });
        for (((gateway, life), volume), revision) in std::mem::take(&mut self.heeded) {
            let latest = state.catalogue.get(volume).map_or(0, |it| it.revision);
            let holder = state.holder(gateway, life, volume);
            if state.is_current(gateway, life)
                && holder.is_some_and(|it| it.is_news(revision, latest))
            {
                let heeded = GatewayCommand::Heeded { volume, revision };
                commands.push(Command::Gateway(gateway, life, heeded));
            }
        }
        for (((gateway, life), volume), token) in std::mem::take(&mut self.deserted) {
            let holder = state.holder(gateway, life, volume);
            if state.is_current(gateway, life)
                && holder.is_some_and(|it| !it.is_deserted() && token > it.token)
            {
                let deserted = GatewayCommand::Deserted { volume, token };
                commands.push(Command::Gateway(gateway, life, deserted));
            }
        }
        for ((name, gateway), ended) in std::mem::take(&mut self.ended_clients) {
            commands.push(Command::ClientsEnded { name, gateway, ended });
        }
        let mut waiting = std::mem::take(&mut self.waiting);
        waiting.retain(|&(life, token), (since, request)| {
            let (gateway, incarnation) = life;
            let reply = match request {
                _ if self.is_over(state, life) => Some(ToGateway::Ended { incarnation }),
                Waiting::Attach(wanted) => {
                    self.attach(world, life, token, wanted, *since, commands)
                }
                Waiting::Arrive(newcomer) => {
                    let result = self.arrive(world, life, token, newcomer, *since, commands);
                    result.map(|result| ToGateway::Attached { incarnation, token, result })
                }
                Waiting::Clients { volume, report, .. }
                    if state.has_heard(gateway, incarnation, *volume, token) =>
                {
                    Some(self.stale.answer_report(world, life, token, *volume, &report.present))
                }
                Waiting::Clients { volume, report, earlier } => {
                    let (volume, report, earlier) = (*volume, report.clone(), earlier.clone());
                    if !earlier.is_empty() {
                        let recall = GatewayCommand::EarlierClients { volume, earlier };
                        commands.push(Command::Gateway(gateway, incarnation, recall));
                    }
                    let clients = GatewayCommand::Clients { volume, token, report };
                    commands.push(Command::Gateway(gateway, incarnation, clients));
                    None
                }
                &mut Waiting::Transfer { volume, to } => {
                    let answer = super::transfer::decide(state, life, token, volume, to, commands);
                    answer.inspect(|_| self.changed.iter_mut().for_each(|it| it.add(volume)))
                }
                Waiting::Detach { volume, .. }
                    if state.is_detached(gateway, incarnation, *volume, token) =>
                {
                    Some(ToGateway::Done { incarnation, token })
                }
                &mut Waiting::Detach { volume } => {
                    let detach = GatewayCommand::Detach { volume, token };
                    commands.push(Command::Gateway(gateway, incarnation, detach));
                    None
                }
            };
            reply.map(|reply| world.tell_gateway(gateway, reply)).is_none()
        });
        self.made_way.clear();
        self.waiting_counts.clear();
        for ((gateway, _), _) in waiting.keys() {
            *self.waiting_counts.entry(gateway.number).or_default() += 1;
        }
        self.waiting = waiting;
    }

    fn attach(
        &mut self,
        world: &mut World,
        (gateway, incarnation): Life,
        token: u64,
        Wanted { name, resumes }: &Wanted,
        since: Time,
        commands: &mut Vec<Command>,
    ) -> Option<ToGateway> {
        let state = world.state;
        let answer = |result| Some(ToGateway::Attached { incarnation, token, result });
        let (name, key) = split_token(name);
        let (id, volume) = match find(state, gateway, name) {
            Ok(found) => found,
            Err(error) => return answer(Err(error)),
        };
        if resumes.is_some_and(|tenure| tenure.volume != id) {
            return answer(Err(AttachError::Lapsed));
        }
        let attachment = match state.attachment_for(volume, gateway.number, key) {
            Ok(attachment) => attachment,
            Err(error) => {
                self.stale.note(world.now, gateway, name, &error);
                return answer(Err(error));
            }
        };
        if state.gateways[&gateway].has_detached(id, token) {
            return Some(ToGateway::Done { incarnation, token });
        }
        if state.holder(gateway, incarnation, id).is_some_and(|holder| holder.token >= token) {
            if volume.successor() == Some(gateway) && !volume.is_for_target(attachment) {
                self.displace_rivals(world, id, gateway, commands);
                return None;
            }
            if state.doors(volume, gateway).iter().any(|door| door.admits(key)) {
                self.changed.iter_mut().for_each(|changed| changed.add(id));
                return answer(Ok(state.grant(gateway, incarnation, id, volume)));
            }
        }
        let resumes = resumes.map(|tenure| tenure.incarnation);
        if let Some(old) = resumes.filter(|_| state.holder(gateway, incarnation, id).is_none()) {
            match volume.lane_of(gateway, old) {
                None => return answer(Err(AttachError::Lapsed)),
                // No boot has ended it, since the new program has fewer lanes.
                Some(lane) if state.is_current(lane, old) => {
                    commands.push(Command::Gateway(lane, old, GatewayCommand::Retire));
                    return None;
                }
                Some(_) => {}
            }
        }
        let rivals = state.rivals_for(volume, gateway, attachment);
        if rivals.is_empty() {
            let attach = GatewayCommand::Attach { volume: id, token, resumes, attachment };
            commands.push(Command::Gateway(gateway, incarnation, attach));
        }
        // The holder of a volume that has become shared only has to hear of it.
        let since = if volume.is_shared() { since + LEASE } else { since };
        let user = self.contend(world.now, &rivals, since, commands)?;
        answer(Err(AttachError::InUse(state.name_of(Peer::Gateway(user)))))
    }

    /// The volume is this lane's. Its other holders are told to let go, and are ended if they are silent.
    pub fn displace_rivals(
        &mut self,
        world: &mut World,
        id: VolumeId,
        lane: GatewayId,
        commands: &mut Vec<Command>,
    ) {
        let (now, state) = (world.now, world.state);
        let rivals = state.catalogue.get(id).map_or(Vec::new(), |it| state.rivals(it, lane));
        self.announce(world, id);
        self.contend(now, &rivals, now, commands);
    }

    /// Answers once every other holder has made way or has ended. The grant then names the map that
    /// ended it, so that the newcomer is fenced from its writes.
    fn arrive(
        &mut self,
        world: &mut World,
        (gateway, incarnation): Life,
        token: u64,
        newcomer: &mut Newcomer,
        since: Time,
        commands: &mut Vec<Command>,
    ) -> Option<Result<Grant, AttachError>> {
        let (now, state, id) = (world.now, world.state, newcomer.volume);
        let held = state.holder(gateway, incarnation, id).and(state.catalogue.get(id));
        let Some(volume) = held else { return Some(Err(AttachError::Unknown)) };
        let arrival = Arrival { incarnation, token };
        let others = state.live_holders(volume).filter(|(other, _)| *other != gateway);
        let mut others: Vec<_> = others.map(|(other, it)| (other, it.incarnation)).collect();
        newcomer.clear.extend(others.iter().filter(|it| self.made_way.contains(&(arrival, **it))));
        others.retain(|other| !newcomer.clear.contains(other));
        if others.is_empty() {
            self.last_arrivals.insert(id, state.map.epoch);
            return Some(Ok(state.grant(gateway, incarnation, id, volume)));
        }
        if now >= newcomer.next_reminder {
            newcomer.next_reminder = now + REMIND_EVERY;
            for &(other, incarnation) in &others {
                world.tell_gateway(other, ToGateway::Arrived { incarnation, volume: id, arrival });
            }
        }
        let stuck = self.contend(now, &others, since + MAX_DRAIN, commands)?;
        Some(Err(AttachError::Undrained(state.name_of(Peer::Gateway(stuck)))))
    }

    /// Ends those `holders` whose leases have run out. Returns one that is alive and has had time to
    /// let go, counting from `since`, if there is one.
    pub fn contend(
        &mut self,
        now: Time,
        holders: &[Life],
        since: Time,
        commands: &mut Vec<Command>,
    ) -> Option<GatewayId> {
        let mut user = None;
        for &(gateway, incarnation) in holders {
            let renewed = self.renewed_at((gateway, incarnation));
            if renewed >= since + CLOSING {
                user = Some(gateway);
            } else if now - renewed >= LEASE_WITH_MARGIN
                && self.ending.insert((gateway, incarnation))
            {
                commands.push(Command::Gateway(gateway, incarnation, GatewayCommand::End));
            }
        }
        user
    }

    /// Ends the lanes that seem to have gone for good. One that has not only has to boot again.
    pub fn retire_idle(&mut self, world: &World, commands: &mut Vec<Command>) {
        let lives = world.state.map.gateways.iter().map(|(id, life)| (*id, *life));
        if self.last_arrivals.len() > 2 * world.state.catalogue.count() {
            self.last_arrivals.retain(|volume, _| world.state.catalogue.get(*volume).is_some());
        }
        self.welcomed.retain(|_, at| world.now - *at < RETIRE_AFTER);
        let is_new = |life| self.welcomed.contains_key(&life);
        let gone = std::mem::take(&mut self.gone);
        let is_silent = |life| self.silence(world.now, life) >= RETIRE_AFTER && !is_new(life);
        let silent = lives.filter(|life| gone.contains(life) || is_silent(*life));
        let idle = silent.filter(|(id, life)| {
            let mut volumes = world.state.gateways[id].volumes.iter();
            volumes.all(|volume| world.state.holder(*id, *life, *volume).is_none())
        });
        for (id, life) in idle.take(MAX_RETIRED).collect::<Vec<_>>() {
            self.ending.insert((id, life));
            commands.push(Command::Gateway(id, life, GatewayCommand::Retire));
        }
    }

    /// Writes that wait for room must not keep their volume from being deleted, which would make some.
    pub fn ask_if_deserted(&mut self, obstacles: &[(VolumeId, Life)]) {
        self.to_ask.extend(obstacles.iter().map(|&(volume, life)| (life, volume)));
    }

    /// Whether a gateway that is up could still give a new client the volume as it was before a change.
    /// One whose older requests are stalled has the change long before it says so, so this lasts only
    /// for a lease from when the change was asked for.
    pub fn awaits_heeding(&self, world: &World, id: VolumeId, since: Time) -> bool {
        let Some(volume) = world.state.catalogue.get(id) else { return false };
        let is_behind = |(lane, holder): (GatewayId, Holder)| {
            holder.heeded < volume.revision && self.is_up(world.now, (lane, holder.incarnation))
        };
        world.now - since < LEASE && world.state.live_holders(volume).any(is_behind)
    }

    pub fn volume_changed(&mut self, volume: VolumeId) {
        self.changed.iter_mut().for_each(|changed| changed.add(volume));
        self.last_reminder = Time(0);
    }

    /// Tells the holders of a change at once, since writes or an order may be waiting for it.
    pub fn announce(&mut self, world: &mut World, id: VolumeId) {
        let revision = world.state.catalogue.get(id).map_or(0, |volume| volume.revision);
        if self.announced.insert((id, revision)) {
            self.changed.iter_mut().for_each(|changed| changed.add(id));
            remind_holders(world, id);
        }
    }

    /// Tells holders of changes that they have not heeded, and of grants that they may not want.
    pub fn remind(&mut self, world: &mut World) {
        let (now, state) = (world.now, world.state);
        if now - self.last_reminder < REMIND_EVERY {
            return;
        }
        self.last_reminder = now;
        self.announced.clear();
        self.to_ask.retain(|(life, _)| state.is_current(life.0, life.1));
        for ((gateway, incarnation), volume) in std::mem::take(&mut self.to_ask) {
            world.tell_gateway(gateway, ToGateway::AskDeserted { incarnation, volume });
        }
        self.renewed
            .retain(|life, at| now - *at < LEASE_WITH_MARGIN || state.is_current(life.0, life.1));
        let all = || {
            let (held, mut all) = (state.gateways.values(), Reminders::default());
            held.flat_map(|gateway| &gateway.volumes).for_each(|id| all.add(*id));
            all
        };
        self.changed.get_or_insert_with(all).send_round(now, |id| remind_holders(world, id));
    }
}

/// Returns whether any holder is behind.
fn remind_holders(world: &mut World, id: VolumeId) -> bool {
    let state = world.state;
    let Some(volume) = state.catalogue.get(id) else { return false };
    let holders = state.live_holders(volume);
    let behind = holders.filter(|(_, holder)| !holder.accepted || holder.heeded < volume.revision);
    let remind = |(gateway, Holder { incarnation, .. })| {
        let grant = state.grant(gateway, incarnation, id, volume);
        if state.has_timed_pause(id) && volume.holders.len() == 1 {
            let leave = ToGateway::MayResume { incarnation, volume: id, revision: grant.revision };
            world.tell_gateway(gateway, leave);
        }
        world.tell_gateway(gateway, ToGateway::Changed { incarnation, grant });
    };
    behind.map(remind).count() > 0
}
