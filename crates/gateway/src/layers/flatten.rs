//! Flattening a clone: copying its ancestors' blocks into its bottom layer.
//!
//! That layer lies beneath all that the clone's guest ever writes, so the copy needs no order with
//! those writes, and need not be made by the clone's holder. The monitor names an export that reads
//! through the bottom layer and writes to it, and the lane is that export's guest. Its commands are all
//! excess, so the scheduler holds them back as it would a flood's.
//!
//! A block that is lost holds the flattening up, since a disk may yet read it. If an operator gives it
//! up, it is copied as a damaged one, once the nodes have ended their search for it.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use ballast_map::Time;
use ballast_wire::control::{FlattenObstacle, FlattenProgress, FromGateway};

use crate::path::divide::BLOCK;
use crate::{Answer, ClientId, Command, CommandError, Event, Gateway, Opened, Opener, Segment};

/// On one lane, not counting those at an obstacle, which may stay for good. The monitor goes on asking
/// for the others.
const MAX_FLATTENINGS: usize = 4;
/// How much is read at a time, and then written.
const STEP_BYTES: u64 = ballast_map::SEGMENT_SIZE;
const RETRY_AFTER: Duration = Duration::from_millis(500);

pub struct Flattening {
    name: String,
    client: ClientId,
    /// Known once it is open.
    size: Option<u64>,
    /// Everything below this is a hole, or copied, or in `to_copy`.
    surveyed: u64,
    to_copy: VecDeque<Range<u64>>,
    /// The commands that are under way for this step.
    outstanding: usize,
    /// Where this step ends, if it copies anything and has not failed.
    step_end: Option<u64>,
    /// Up to here a step is one block, since some of them are lost.
    careful_until: u64,
    gives_up_lost: bool,
    obstacle: Option<FlattenObstacle>,
    /// When the next step may begin.
    due: Time,
}

impl Flattening {
    pub fn poll_timeout(&self) -> Time {
        let is_unfinished = self.size.is_some_and(|size| self.done() < size);
        if is_unfinished && self.outstanding == 0 { self.due } else { Time::NEVER }
    }

    fn done(&self) -> u64 {
        self.to_copy.front().map_or(self.surveyed, |range| range.start)
    }

    fn begin_step(&mut self) -> Command {
        self.outstanding = 1;
        let Some(range) = self.to_copy.front() else {
            let size = self.size.expect("it is open");
            return Command::Status { offset: self.surveyed, len: size - self.surveyed };
        };
        let step = if range.start < self.careful_until { BLOCK } else { STEP_BYTES };
        let end = range.end.min((range.start / step + 1) * step);
        self.step_end = Some(end);
        Command::Read {
            offset: range.start,
            len: (end - range.start).try_into().expect("a step is short"),
        }
    }

    /// Returns the writes that the answer calls for.
    fn handle_answer(&mut self, now: Time, result: Result<Answer, CommandError>) -> Vec<Command> {
        let mut writes = Vec::new();
        match result {
            Ok(Answer::Status(extents)) => {
                for extent in extents {
                    let range = self.surveyed..self.surveyed + extent.len;
                    self.surveyed = range.end;
                    self.to_copy.extend((!extent.is_hole).then_some(range));
                }
            }
            Ok(Answer::Read(segments)) => {
                let mut offset = self.done();
                for segment in segments {
                    let len = segment.len() as u64;
                    if let Segment::Data(data) = segment {
                        writes.push(Command::Write { offset, data });
                    }
                    offset += len;
                }
            }
            Ok(Answer::Done) => {}
            Err(CommandError::Hopeless)
                if self.gives_up_lost && self.done() < self.careful_until =>
            {
                writes.push(Command::Damage { offset: self.done() });
            }
            Err(CommandError::Hopeless) if self.gives_up_lost => {
                self.careful_until = self.step_end.take().unwrap_or(0)
            }
            Err(error) => {
                (self.step_end, self.due) = (None, now + RETRY_AFTER);
                self.obstacle = match error {
                    CommandError::NoSpace => Some(FlattenObstacle::NoSpace),
                    CommandError::Unreadable => Some(FlattenObstacle::Unreadable),
                    CommandError::Hopeless => Some(FlattenObstacle::Lost),
                    _ => None,
                };
            }
        }
        self.outstanding = self.outstanding + writes.len() - 1;
        if let Some(end) = self.step_end.take_if(|_| self.outstanding == 0) {
            self.to_copy[0].start = end;
            self.to_copy.pop_front_if(|range| range.is_empty());
            self.obstacle = None;
        }
        writes
    }
}

impl Gateway {
    pub(crate) fn handle_flatten(
        &mut self,
        now: Time,
        name: String,
        done: u64,
        gives_up_lost: bool,
    ) {
        let all = &self.flattenings;
        if let Some(at) = all.iter().position(|it| it.name == name) {
            self.flattenings[at].gives_up_lost |= gives_up_lost;
            self.report_flattening(at);
        } else if all.iter().filter(|it| it.obstacle.is_none()).count() < MAX_FLATTENINGS {
            // It need not wait for another gateway's copies, which have the same bytes.
            let client = self.open_export(now, &name, Opener::Companion);
            let volume = self.lane.volumes.names[&name];
            self.lane.volumes[volume].backlog.is_background = true;
            self.flattenings.push(Flattening {
                name,
                client,
                size: None,
                surveyed: done,
                to_copy: VecDeque::new(),
                outstanding: 0,
                step_end: None,
                careful_until: 0,
                gives_up_lost,
                obstacle: None,
                due: now,
            });
        }
    }

    /// Leaves the flattenings that are under way here to other gateways.
    pub fn stop_flattening(&mut self, now: Time) {
        for flattening in std::mem::take(&mut self.flattenings) {
            self.close(now, flattening.client);
        }
    }

    pub(crate) fn advance_flattenings(&mut self, now: Time) {
        for at in 0..self.flattenings.len() {
            let flattening = &mut self.flattenings[at];
            if flattening.poll_timeout() <= now {
                let (client, command) = (flattening.client, flattening.begin_step());
                self.submit(now, client, 0, command);
            }
        }
        while let Some((at, event)) = self.take_flattening_event() {
            let flattening = &mut self.flattenings[at];
            match event {
                Event::Opened { result: Ok(Opened { size, .. }), .. } => {
                    flattening.size = Some(size)
                }
                // The grant has been withdrawn. If it has not, the monitor will ask again.
                Event::Completed { client, result: Err(CommandError::Denied), .. } => {
                    self.flattenings.swap_remove(at);
                    self.close(now, client);
                }
                Event::Completed { client, result, .. } => {
                    let writes = flattening.handle_answer(now, result);
                    if flattening.size == Some(flattening.done()) {
                        self.report_flattening(at);
                    }
                    writes.into_iter().for_each(|write| _ = self.submit(now, client, 0, write));
                }
                Event::Opened { .. } | Event::Dropped { .. } => {
                    self.flattenings.swap_remove(at);
                }
                _ => {}
            }
        }
    }

    fn take_flattening_event(&mut self) -> Option<(usize, Event)> {
        let all = &self.flattenings;
        let owner = |event: &Event| all.iter().position(|it| Some(it.client) == event.client());
        let (place, at) =
            self.lane.events.iter().enumerate().find_map(|(i, it)| Some((i, owner(it)?)))?;
        Some((at, self.lane.events.remove(place)?))
    }

    fn report_flattening(&mut self, at: usize) {
        let flattening = &self.flattenings[at];
        let volume = self
            .lane
            .volumes
            .clients
            .get(&flattening.client)
            .map(|it| &self.lane.volumes[it.volume]);
        if let Some(grant) = volume.and_then(|volume| volume.grant())
            && let Some(incarnation) = self.lane.session.incarnation()
        {
            let (export, done, obstacle) = (grant.volume, flattening.done(), flattening.obstacle);
            let progress = FlattenProgress { incarnation, export, done, obstacle };
            self.lane.tell_monitor(FromGateway::Flattening(progress));
        }
    }
}
