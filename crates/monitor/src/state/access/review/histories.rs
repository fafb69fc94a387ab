//! Random histories of one volume on three gateways of two lanes, applied to the real state.
//!
//! The commands are any that a leader might propose from an outdated view, so nothing here relies on it.

use std::collections::{BTreeMap, BTreeSet};

use ballast_map::{Format, GatewayId, Incarnation, VolumeId};
use ballast_wire::control::DomainStep;
use ballast_wire::origin::{ClientReport, Origin};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::admin::{AttachMode, Key, NewVolume, Order, SnapshotOrder, VolumeOrder};
use crate::state::access::bars::Changer;
use crate::state::{
    Command, DoorCommand, GatewayCommand, LayerCommand, Proposal, Role, State, Volume,
};

const NAME: &str = "a";
const GATEWAYS: u32 = 3;
const LANES: u8 = 2;
const STEPS: usize = 60;

struct History {
    state: State,
    dice: StdRng,
    /// Numbers the keys, nonces and tokens.
    count: u64,
    /// The lives whose last grant was exclusive.
    leased: BTreeSet<(GatewayId, Incarnation)>,
    commands: Vec<Command>,
    faults: BTreeSet<&'static str>,
}

impl History {
    fn new(seed: u64) -> Self {
        let (state, leased, commands, faults) = Default::default();
        let dice = StdRng::seed_from_u64(seed);
        let mut history = Self { state, dice, count: 0, leased, commands, faults };
        history.state.change_settings(|it| it.format = Format::OLDEST);
        let new = NewVolume { name: NAME.into(), size: 1 << 20, shared: false };
        history.order(Order::CreateVolumes(vec![new]));
        (0..GATEWAYS).for_each(|number| history.boot(number));
        history
    }

    fn volume(&self) -> (VolumeId, &Volume) {
        self.state.catalogue.find(NAME).unwrap()
    }

    fn next_number(&mut self) -> u64 {
        self.count += 1;
        self.count
    }

    fn apply(&mut self, command: Command) {
        self.commands.push(command.clone());
        let mut held_back = self.held_back_from(&command);
        let may_share = |number: &u64| {
            let it = &self.volume().1.attachments.standing[number];
            it.role == crate::state::Role::Target
                && !(it.is_domain || it.may_be_stale || it.is_suspended)
        };
        let sharers = Vec::from_iter(held_back.iter().copied().filter(may_share));
        self.state.apply(Proposal { unix_ms: 0, commands: vec![command] });
        // An operator has shared the volume, which takes effect once no holder has a lease.
        held_back.retain(|it| !(self.volume().1.is_shared() && sharers.contains(it)));
        self.check();
        let all = &self.volume().1.attachments.standing;
        if held_back.iter().any(|it| all.get(it).is_some_and(|it| it.is_owner())) {
            self.faults.insert("a target has the volume by no act of its source or an operator");
        }
    }

    /// The targets that this command must not free.
    fn held_back_from(&self, command: &Command) -> Vec<u64> {
        let Ok((_, volume)) = self.state.catalogue.find(NAME) else { return Vec::new() };
        volume.attachments.numbers(|it| match command {
            _ if it.is_owner() => false,
            _ if it.role == Role::Refused => true,
            Command::Order(_, Order::Volume { order, .. }, _) => !matches!(
                order,
                VolumeOrder::Confirm(_)
                    | VolumeOrder::Detach(_)
                    | VolumeOrder::Attach { mode: AttachMode::Force, .. }
            ),
            Command::Doors(
                _,
                DoorCommand::Domain { step: DomainStep::Depart { .. }, lane, .. },
            ) => volume.attachments.owner().is_some_and(|owner| owner.gateway != Some(lane.number)),
            // The leader proposes this once the source has closed the volume.
            Command::Doors(_, DoorCommand::Write { .. }) => it.is_domain,
            _ => true,
        })
    }

    fn order(&mut self, order: Order) {
        let key = Key::dated(self.next_number(), 1);
        self.apply(Command::Order(key, order, None));
    }

    fn change(&mut self, order: VolumeOrder) {
        self.order(Order::Volume { name: NAME.into(), order });
    }

    fn boot(&mut self, number: u32) {
        for lane in 0..LANES {
            let (gateway, name) = (GatewayId { number, lane }, format!("g{number}"));
            let (nonce, version) = (self.next_number(), Default::default());
            self.apply(Command::BootGateway { gateway, nonce, name, version, machine_boot: None });
        }
    }

    fn take_grant(&mut self, lane: GatewayId, life: Incarnation) {
        let (id, volume) = self.volume();
        let is_held = self.state.holder(lane, life, id).is_some();
        if is_held && self.state.grant(lane, life, id, volume).exclusive {
            self.leased.insert((lane, life));
        } else {
            self.leased.remove(&(lane, life));
        }
    }

    /// Nothing if the step that was drawn is not possible now.
    fn step(&mut self) -> Option<()> {
        let (number, token) = (self.dice.random_range(0..GATEWAYS), self.next_number());
        let any = GatewayId { number, lane: self.dice.random_range(0..LANES) };
        let (choice, draw) = (self.dice.random_range(0..22), self.dice.random_range(0..6));
        let (id, volume) = self.volume();
        // As the daemon chooses: the lane that holds the volume, or else any.
        let held = self.state.users_of(volume).find(|it| it.number == number);
        let lane = held.unwrap_or(any);
        let (life, holder) = (self.state.map.gateways[&lane], format!("h{number}"));
        let ask = |command| Command::Gateway(lane, life, command);
        let report = |present: &[Origin]| {
            let present = present.iter().copied().collect();
            let report = ClientReport { present, ..Default::default() };
            ask(GatewayCommand::Clients { volume: id, token, report })
        };
        match choice {
            0 | 1 => self.boot(number),
            2..=6 => {
                let all = &volume.attachments.standing;
                let key = all.values().nth(draw % (all.len() + 1)).map(|it| &*it.token);
                let attachment = self.state.attachment_for(volume, number, key).ok()?;
                let resumes = None;
                self.apply(ask(GatewayCommand::Attach { volume: id, token, resumes, attachment }));
                if held.is_none() {
                    self.take_grant(lane, life);
                }
                if attachment.is_none() {
                    self.apply(report(&[Origin::default()]));
                }
            }
            7 => {
                self.leased.remove(&(lane, life));
                self.apply(report(&[]));
                self.apply(ask(GatewayCommand::Detach { volume: id, token }));
            }
            8 | 9 => {
                let revision = volume.revision;
                self.take_grant(lane, life);
                self.apply(ask(GatewayCommand::Heeded { volume: id, revision }));
            }
            10 => {
                let (lane, life) = self.state.ended_holders(volume).next()?;
                self.apply(Command::Gateway(lane, life, GatewayCommand::End));
            }
            11 | 12 => {
                let modes = [AttachMode::Plain, AttachMode::Force, AttachMode::Migrating];
                self.change(VolumeOrder::Attach { holder, mode: modes[draw.min(2)] });
            }
            13 => self.change(VolumeOrder::Detach((draw > 0).then_some(holder))),
            14 => self.share(draw < 2),
            15 => {
                self.apply(Command::Layers(LayerCommand::Spread(self.state.map.epoch)));
                self.apply(Command::Layers(LayerCommand::Settle(id)));
                let (volume, name) = (NAME.into(), format!("s{token}"));
                self.order(Order::Snapshot { volume, name, order: SnapshotOrder::Create });
            }
            16 | 17 => {
                let doors = self.state.doors(volume, held?);
                let door = doors.get(draw % doors.len().max(1))?.id;
                let role = volume.attachments.standing.get(&door).map(|it| it.role);
                let command = match (role, draw) {
                    (Some(Role::Target), 5) => DoorCommand::Refuse(door),
                    _ => DoorCommand::Write { lane, life, door },
                };
                self.apply(Command::Doors(id, command));
            }
            18 | 19 => {
                let step = [
                    DomainStep::Start,
                    DomainStep::Arrive,
                    DomainStep::Release,
                    DomainStep::Depart { was_attached: true },
                    DomainStep::Save { was_attached: true, began_ms: 0 },
                    DomainStep::Restore { written_ms: Some(1) },
                ][draw];
                let step = DoorCommand::Domain { lane, life, token, holder: "vm".into(), step };
                self.apply(Command::Doors(id, step));
            }
            20 => self.change(VolumeOrder::ForgetGuests),
            _ => self.change(VolumeOrder::Confirm((draw > 2).then_some(holder))),
        }
        Some(())
    }

    fn share(&mut self, is_shared: bool) {
        let was_shared = self.volume().1.is_shared();
        self.change(VolumeOrder::Share(is_shared));
        let (state, (_, volume)) = (&self.state, self.volume());
        let user = state.users_of(volume).next();
        let spared = user.map_or(Changer::Other, |it| Changer::Bare(it.number));
        let is_unshared = was_shared && !volume.is_shared();
        if is_unshared && state.would_bar(NAME, spared) {
            self.faults.insert("unsharing has spared a gateway that has no client");
        }
    }

    fn check(&mut self) {
        let (state, (id, volume)) = (&self.state, self.volume());
        let live = Vec::from_iter(state.users_of(volume));
        let writes = |lane| state.doors(volume, lane).iter().any(|it| it.may_write);
        let mut faults = Vec::new();
        for &lane in &live {
            let all = &volume.attachments;
            let own = all.numbers(|it| it.is_owner() && it.gateway == Some(lane.number)).pop();
            if own.is_some() && volume.is_beside(lane) && state.rivals(volume, lane).is_empty() {
                faults.push("an owner waits for nobody");
            }
            if own.is_some_and(|own| state.doors(volume, lane).iter().all(|it| it.id != own)) {
                faults.push("an owner has lost its door");
            }
            let mut others = state.live_holders(volume).filter(|(other, _)| *other != lane);
            if writes(lane) && others.any(|(id, it)| self.leased.contains(&(id, it.incarnation))) {
                faults.push("a lane may write under another's lease");
            }
            if volume.holders.keys().any(|it| it.number == lane.number && *it != lane) {
                faults.push("a gateway holds the volume twice");
            }
        }
        if live.len() > 1 && state.pending_of(id).is_some_and(|it| !it.is_paused) {
            faults.push("a snapshot with two holders does not pause");
        }
        if !volume.is_shared() && live.iter().filter(|it| writes(**it)).count() > 1 {
            faults.push("two lanes may write a private volume");
        }
        if !volume.is_shared() && volume.attachments.numbers(|it| it.is_owner()).len() > 1 {
            faults.push("a private volume has two owners");
        }
        self.faults.extend(faults);
    }
}

/// Fails with the shortest history of each fault.
fn search(seeds: u64, steps_in_format_9: usize) {
    let mut found = BTreeMap::<_, Vec<Command>>::new();
    for seed in 0..seeds {
        let mut history = History::new(seed);
        (0..steps_in_format_9).for_each(|_| _ = history.step());
        history.order(Order::RaiseFormat { format: Format::TEN, without: Vec::new() });
        for _ in steps_in_format_9..STEPS {
            history.step();
            for fault in std::mem::take(&mut history.faults) {
                if found.get(fault).is_none_or(|it| it.len() > history.commands.len()) {
                    found.insert(fault, history.commands.clone());
                }
            }
        }
    }
    for (fault, commands) in &found {
        println!("{fault}:");
        commands.iter().for_each(|command| println!("    {command:?}"));
    }
    assert!(found.is_empty(), "{:#?}", found.keys());
}

#[test]
fn the_holders_are_in_order_after_every_command() {
    search(10_000, 0);
}

#[test]
fn and_from_the_moment_that_format_9_is_left() {
    search(10_000, STEPS / 2);
}
