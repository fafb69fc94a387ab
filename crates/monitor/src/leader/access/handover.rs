//! A write that waits at a migration's target, and what the leader knows of that target's source.
//!
//! The write is let through here only if the source has closed the volume itself, and has not written
//! since the target was attached. Whatever else either side says
//! can only refuse it, or keep an operator from freeing it by mistake.

use std::collections::BTreeMap;
use std::time::Duration;

use ballast_map::{GatewayId, Incarnation, Peer, Time, VolumeId};
use ballast_wire::control::{Arrival, HandOver, ToGateway, Writer};

use crate::admin::Error;
use crate::leader::volumes::reminders::REMIND_EVERY;
use crate::leader::{Leader, World};
use crate::state::{Attachment, DoorCommand, State, Volume};

/// A hand-over that needs no operator is over well within this time.
const REPORT_AFTER: Duration = Duration::from_secs(2);
/// A source's lane that has not answered for so long may have died with its source.
const ANSWER_WITHIN: Duration = Duration::from_secs(1);
const MAX_REPORTED: usize = 64;

type Life = (GatewayId, Incarnation);

pub struct Write {
    pub token: u64,
    pub since: Time,
    pub writer: Writer,
    /// When the lane last said that it waits.
    heard: Time,
    only_zeroes: bool,
    /// Each source's latest.
    answers: BTreeMap<Life, SourceAnswer>,
    next_question: Time,
}

/// See [`DoorRequest::Source`](ballast_wire::control::DoorRequest::Source).
#[derive(Clone, Copy)]
pub struct SourceAnswer {
    pub at: Time,
    pub still_runs: bool,
    pub last_write: u64,
    pub has_closed: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Source {
    Closed,
    Open,
    /// It has died or lost its connection, or its gateway does not answer.
    Lost,
}

impl Write {
    pub fn new(token: u64, since: Time, writer: Writer, only_zeroes: bool) -> Self {
        Self {
            token,
            since,
            heard: since,
            writer,
            only_zeroes,
            answers: BTreeMap::new(),
            next_question: since,
        }
    }

    pub fn hear_again(&mut self, now: Time, only_zeroes: bool) {
        self.heard = now;
        self.only_zeroes &= only_zeroes;
    }

    pub fn hear_source(&mut self, source: Life, answer: SourceAnswer) {
        let known = self.answers.get(&source).map_or(answer.last_write, |it| it.last_write);
        let has_written = answer.last_write > known;
        self.answers.insert(source, SourceAnswer { last_write: known, ..answer });
        // A guest that is known to have arrived is no copy, and may have left writes behind.
        if has_written || answer.still_runs && self.writer != Writer::Guest {
            self.writer = Writer::Mirror;
        }
    }

    /// For one at a target's door. Nothing while it must wait.
    pub fn judge(
        &mut self,
        world: &mut World,
        (lane, life): Life,
        id: VolumeId,
        door: u64,
    ) -> Option<DoorCommand> {
        let volume = world.state.catalogue.get(id)?;
        if self.writer == Writer::Mirror {
            return Some(DoorCommand::Refuse(door));
        }
        let attachment = &volume.attachments.standing[&door];
        if world.now >= self.next_question {
            self.next_question = world.now + REMIND_EVERY;
            let (target, since) =
                (Arrival { incarnation: life, token: self.token }, attachment.since);
            for (lane, incarnation) in volume.sources() {
                let question =
                    HandOver { incarnation, volume: id, target, since, marks: Vec::new() };
                world.tell_gateway(lane, ToGateway::HandOver(question));
            }
        }
        let is_free = world.state.is_freed_by_close(id, door)
            && self.source(world, volume, attachment) == Source::Closed
            && !self.may_be_copy();
        is_free.then_some(DoorCommand::Write { lane, life, door })
    }

    fn may_be_copy(&self) -> bool {
        self.writer == Writer::Bulk || self.only_zeroes && self.writer != Writer::Guest
    }

    fn source(&self, world: &World, volume: &Volume, target: &Attachment) -> Source {
        let of = |life: Life| match self
            .answers
            .get(&life)
            .filter(|it| world.now - it.at < ANSWER_WITHIN)
        {
            Some(it) if it.has_closed => Source::Closed,
            Some(_) => Source::Open,
            None => Source::Lost,
        };
        // While its holder is away, a reader may have had the volume on another gateway.
        let is_reader = volume.attachments.owner().is_some_and(|it| it.gateway != target.source);
        match volume.sources()[..] {
            _ if is_reader || target.is_source_lost => Source::Lost,
            [] if target.source.is_some() => Source::Closed,
            [only] => of(only),
            _ => Source::Lost,
        }
    }
}

impl Leader {
    /// A source is also detached when its VM has died, and that must not let a copy of its disk land.
    pub(crate) fn check_detach(
        &self,
        world: &World,
        name: &str,
        holder: &str,
    ) -> Result<(), Error> {
        let Ok((id, volume)) = world.state.catalogue.find(name) else { return Ok(()) };
        let Some(door) = world.state.freed_by_detach(volume, holder) else { return Ok(()) };
        let target = &volume.attachments.standing[&door];
        let has_closed = self
            .access
            .doors
            .closed
            .get(&id)
            .map_or(world.state.has_source_closed(id), Option::is_some);
        let is_suspect = |write: &Write| match write.source(world, volume, target) {
            _ if write.writer == Writer::Mirror => true,
            Source::Closed => false,
            Source::Open => write.only_zeroes && write.writer == Writer::Bulk,
            Source::Lost => write.may_be_copy() && !has_closed,
        };
        let mut writes = self.access.doors.writes.iter();
        if !writes.any(|(&(_, of, at), write)| (of, at) == (id, door) && is_suspect(write)) {
            return Ok(());
        }
        Err(Error::Refused(format!(
            "{holder} has not closed {name}, and a write waits at its migration's target that may begin \
             a copy of the disk onto itself. If the migration has completed, run `ballast volume attach \
             {name} --holder {target} --force`. If not, detach that holder first",
            target = quoted(&target.holder)
        )))
    }

    /// Sharing would let such a copy land too.
    pub(crate) fn check_share(&self, world: &World, name: &str) -> Result<(), Error> {
        let Ok((id, volume)) = world.state.catalogue.find(name) else { return Ok(()) };
        let is_target =
            |door| volume.attachments.standing.get(door).is_some_and(Attachment::is_target);
        let mut writes =
            self.access.doors.writes.iter().filter(|((_, of, at), _)| *of == id && is_target(at));
        match writes.any(|(_, write)| write.may_be_copy() || write.writer == Writer::Mirror) {
            true => Err(Error::Refused(format!(
                "a write waits at the target of {name}'s migration that may begin a copy of the disk \
                 onto itself. Finish that migration or detach its target first"
            ))),
            false => Ok(()),
        }
    }

    /// One for each write that has waited for a while, with the command that frees it.
    pub(crate) fn waiting_writes(&self, world: &World) -> Vec<String> {
        let late = self.access.doors.writes.iter().filter(|(_, it)| {
            world.now - it.since >= REPORT_AFTER && world.now - it.heard < REPORT_AFTER
        });
        let mut late = late.filter_map(|(&((lane, _), id, door), _)| {
            Some((world.state.catalogue.get(id)?, lane, door))
        });
        let describe = |(volume, lane, door)| describe_wait(world.state, volume, lane, door);
        let mut lines = Vec::from_iter(late.by_ref().take(MAX_REPORTED).map(describe));
        if let more @ 1.. = late.count() {
            lines.push(format!("writes to {more} more volumes wait for a hand-over"));
        }
        lines
    }
}

/// `places` are the gateways of a sharing domain's other instances that await confirmation.
fn describe_doubt(name: &str, places: &[String]) -> String {
    let rule = "No departure frees a target that may have come from another instance that waits";
    if places.is_empty() {
        return rule.into();
    }
    format!(
        "{rule}, and one may still run on {}. Later migrations wait too until that is destroyed. If it \
         has gone, run `ballast volume forget-guests {name}`, but not before a dead gateway's volumes \
         have been taken from it",
        places.join(" and ")
    )
}

fn describe_wait(state: &State, volume: &Volume, lane: GatewayId, door: u64) -> String {
    let (name, all) = (&volume.name, &volume.attachments);
    let place = state.name_of(Peer::Gateway(lane));
    let client = state.client_at(volume, lane, door);
    if let Some(domain) = client.and_then(|it| volume.held_sharer(lane.number, it)) {
        let doubt = describe_doubt(name, &state.unconfirmed_beside(volume, lane.number, domain));
        let domain = quoted(domain);
        return format!(
            "a write to {name} waits at a migration's target or a replaced instance, domain {domain} on \
             {place}. If that is the instance to keep, end the other \
             and run `ballast volume confirm {name} --holder {domain}`. \
             If not, destroy the domain there. {doubt}"
        );
    }
    let Some(target) = all.standing.get(&door).filter(|it| it.is_target()) else {
        return format!(
            "a write to {name} waits on {place} until the volume's last gateway has finished its own \
             writes. It needs no command"
        );
    };
    let command = |verb, it: &Attachment| {
        format!("`ballast volume {verb} {name} --holder {}`", quoted(&it.holder))
    };
    let frees = match all.owner().filter(|_| !target.is_domain && !state.has_sharers(volume)) {
        Some(source) => command("detach", source),
        None => command("confirm", target),
    };
    let gives_up = match target.is_domain {
        true => "destroy the domain there".into(),
        false => format!("run {}", command("detach", target)),
    };
    let doubt =
        if target.may_be_stale { " Its guest may be a VM that has been replaced." } else { "" };
    format!(
        "a write to {name} waits at a migration's target, {}.{doubt} If the volume's rightful guest has \
         moved there, end its source and run {frees}. If not, {gives_up}",
        state.describe_holder(target)
    )
}

/// As a shell would take it for one word.
fn quoted(text: &str) -> String {
    let is_plain = text.chars().all(|it| it.is_ascii_alphanumeric() || "@.:_-/".contains(it));
    if is_plain { text.into() } else { format!("'{}'", text.replace('\'', r"'\''")) }
}
