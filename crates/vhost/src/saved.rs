//! Passing a device to another program, while its front end stays connected.
//!
//! A device is saved as the messages that a front end would send to build it. Those are vhost-user's
//! own or a keeper's, so any two releases agree on them.

use std::io;
use std::os::fd::{AsFd, OwnedFd};

use vm_memory::MmapRegion;

use crate::control::ControlError;
use crate::device::Device;
use crate::memory::Region;
use crate::message::{Message, kind};
use crate::queue::Queue;

/// One message of a saved device.
pub struct Step {
    /// vhost-user's number for it.
    pub kind: u32,
    /// What follows its header.
    pub body: Vec<u8>,
    /// The descriptor that goes with it.
    pub file: Option<OwnedFd>,
}

fn step(kind: u32, body: &[&[u8]], file: Option<&dyn AsFd>) -> io::Result<Step> {
    let file = file.map(|file| file.as_fd().try_clone_to_owned()).transpose()?;
    Ok(Step { kind, body: body.concat(), file })
}

fn log_step(region: &MmapRegion) -> io::Result<Step> {
    let source = region.file_offset().ok_or(io::ErrorKind::NotFound)?;
    let place = [region.size() as u64, source.start()].map(u64::to_ne_bytes);
    step(kind::SET_LOG_BASE, &[place.as_flattened()], Some(source.file()))
}

impl Device {
    /// Fails unless every request has been answered, and the front end is not in the middle of a
    /// message. The device must not be used afterwards.
    pub fn save(&mut self) -> io::Result<Vec<Step>> {
        self.answer_what_is_due().map_err(io::Error::other)?;
        if !self.is_drained() || self.stopping.is_some() || !self.inbox.is_empty() {
            return Err(io::Error::other("the device is in the middle of something"));
        }
        self.announce();
        while self.memory.report_more() {}
        self.check_memory().map_err(io::Error::other)?;
        let mut steps = Vec::new();
        if let Some(socket) = &self.holder.kept {
            steps.push(step(kind::KEEP, &[], Some(socket))?);
        }
        if let Some(features) = self.features {
            steps.push(step(kind::SET_FEATURES, &[&features.to_ne_bytes()], None)?);
        }
        for (Region { guest, size, front_end, file_offset }, file) in self.memory.files() {
            let body = [0, guest, size, front_end, file_offset].map(u64::to_ne_bytes);
            steps.push(step(kind::ADD_MEM_REG, &[body.as_flattened()], Some(file))?);
        }
        steps.extend(self.memory.log().map(log_step).transpose()?);
        if let Some(channel) = &self.back_channel {
            steps.push(step(kind::SET_BACKEND_REQ_FD, &[], Some(channel))?);
        }
        for (index, queue) in (0..).zip(&self.queues) {
            steps.extend(queue_steps(index, queue)?);
        }
        Ok(steps)
    }

    /// Makes a new device what [`Device::save`] described. The front end is told nothing.
    pub fn restore(&mut self, steps: Vec<Step>) -> Result<(), ControlError> {
        self.rebuild(steps.into_iter().map(|Step { kind, body, file }| Message {
            kind,
            needs_reply: false,
            body,
            files: Vec::from_iter(file),
        }))
    }

    pub(crate) fn rebuild(
        &mut self,
        messages: impl IntoIterator<Item = Message>,
    ) -> Result<(), ControlError> {
        self.has_negotiated = true;
        messages.into_iter().try_for_each(|message| self.obey(message).map(drop))?;
        self.memory.trust_log();
        Ok(())
    }
}

fn queue_steps(index: u32, queue: &Queue) -> io::Result<Vec<Step>> {
    let set = |kind, value: u32, rest: &[u8]| {
        step(kind, &[&index.to_ne_bytes(), &value.to_ne_bytes(), rest], None)
    };
    let give = |kind, file: &OwnedFd| step(kind, &[&u64::from(index).to_ne_bytes()], Some(file));
    let (layout, base) = (queue.layout, queue.ring.as_ref().map_or(queue.base, |ring| ring.base()));
    let addresses = [layout.table, layout.used, layout.available].map(u64::to_ne_bytes);
    let steps = [
        (layout.size > 0).then(|| set(kind::SET_VRING_NUM, layout.size.into(), &[])),
        Some(set(kind::SET_VRING_ADDR, 0, addresses.as_flattened())),
        Some(set(kind::SET_VRING_BASE, base.into(), &[])),
        queue.call.as_ref().map(|call| give(kind::SET_VRING_CALL, call)),
        queue.kick.as_ref().map(|kick| give(kind::SET_VRING_KICK, kick)),
        Some(set(kind::SET_VRING_ENABLE, queue.enabled.into(), &[])),
    ];
    steps.into_iter().flatten().collect()
}
