//! A guest that writes anything in its rings, behind a front end that says anything on its socket.

use std::io::Read;
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;

use ballast_cast::Cast;
use ballast_gateway::{Answer, Command, CommandError, MAX_BYTES, Segment};
use ballast_vhost::front_end::{
    AVAILABLE, Descriptor, FREE, FrontEnd, MEMORY_SIZE, RING_SIZE, message, tell,
};
use ballast_vhost::{Device, Taken};

use crate::choices::Choices;

const DATA: u64 = 0x1000;
/// The used ring can be laid over the available one, so that answers pose as new requests.
const MAX_TAKEN_AT_ONCE: usize = 64;

struct Rig {
    guest: FrontEnd,
    socket: UnixStream,
    device: Device,
    outstanding: Vec<(u64, Command)>,
}

/// Plays the guest and front end that `input` describes. Panics if the device does.
pub fn run(input: &[u8]) {
    let choices = &mut Choices(input);
    let mut rig = Rig::connect(FrontEnd::default());
    while choices.remain() {
        match choices.below(16) {
            0..8 => rig.offer(choices),
            8..11 => rig.complete(choices),
            11 => {
                rig.guest.write(choices.below(FREE.exact::<usize>() + 512) as u64, choices.bytes(2))
            }
            12 => rig.guest.write(AVAILABLE + 2, &choices.number().wrapped::<u16>().to_le_bytes()),
            13 if choices.rarely() => {
                rig.guest.memory.set_len(DATA * choices.below(2) as u64).unwrap()
            }
            13 => rig = Rig::connect(rig.guest),
            _ => rig.say(choices),
        }
        let is_connected = rig.serve(choices.byte() > 16);
        rig.guest.memory.set_len(MEMORY_SIZE).unwrap();
        if !is_connected {
            rig = Rig::connect(rig.guest);
        }
    }
}

impl Rig {
    fn connect(guest: FrontEnd) -> Self {
        let (socket, theirs) = UnixStream::pair().unwrap();
        socket.set_nonblocking(true).unwrap();
        guest.introduce(&socket);
        let device = Device::new(theirs.into(), "disk".into(), 1 << 30);
        Self { guest, socket, device, outstanding: Vec::new() }
    }

    fn offer(&self, choices: &mut Choices) {
        let head = choices.below(usize::from(RING_SIZE) - 2).exact::<u16>();
        let kind = [0, 1, 4, 8, 11, 13][choices.below(6)];
        let len = if kind > 8 { 16 } else { 512 * choices.below(9) as u64 };
        let range = [choices.number(), choices.number()].map(u64::to_le_bytes);
        self.guest.write(DATA, range.as_flattened());
        let (kind, data, len) = (
            choices.near(kind).wrapped::<u32>(),
            choices.near(DATA),
            choices.near(len).wrapped::<u32>(),
        );
        self.guest.prepare(head, kind, choices.number(), data, len);
        while choices.byte() > 200 {
            let (address, len) = (choices.number(), choices.number().wrapped::<u32>());
            let (flags, next) = (choices.below(8).exact::<u16>(), choices.below(20).exact::<u16>());
            self.guest.describe(
                head + choices.below(3).exact::<u16>(),
                Descriptor { address, len, flags, next },
            );
        }
        self.guest.offer(choices.near(head.into()).wrapped::<u16>());
    }

    fn say(&self, choices: &mut Choices) {
        let kind = choices.below(40).exact::<u32>();
        let mut word =
            || if choices.byte() > 128 { choices.number() } else { choices.number() << 32 };
        let body: Vec<_> = (0..6).flat_map(|_| word().to_ne_bytes()).collect();
        let body = &body[..choices.near(48).min(48) as usize];
        // An interrupt that was written to the guest's memory would only change that memory.
        let has_file = kind != message::SET_VRING_CALL && !choices.rarely();
        tell(&self.socket, kind, body, has_file.then(|| self.guest.memory.as_fd()));
    }

    fn complete(&mut self, choices: &mut Choices) {
        if self.outstanding.is_empty() {
            return;
        }
        let (tag, command) = self.outstanding.swap_remove(choices.below(self.outstanding.len()));
        let result = match command {
            _ if choices.rarely() => Err(CommandError::NoSpace),
            Command::Read { len, .. } => {
                let segments = [Segment::Hole(len - 1), Segment::Data(b"x"[..].into())];
                Ok(Answer::Read(segments.into_iter().collect()))
            }
            _ => Ok(Answer::Done),
        };
        self.device.complete(tag, result);
        self.device.announce();
    }

    /// Returns false if the device has dropped the front end.
    fn serve(&mut self, has_room: bool) -> bool {
        loop {
            match self.device.handle_message() {
                Ok(true) => _ = self.socket.read(&mut [0; 4096]),
                Ok(false) => break,
                Err(_) => return false,
            }
        }
        while self.device.poll_watch().is_some() {}
        for _ in 0..MAX_TAKEN_AT_ONCE {
            match self.device.take(|cost| has_room && cost <= MAX_BYTES as usize) {
                Taken::Command(tag, command) => self.outstanding.push((tag, command)),
                Taken::Answered | Taken::Refused => {}
                Taken::Blocked if has_room => panic!("a request is too large"),
                Taken::Blocked | Taken::Nothing => break,
            }
        }
        assert_eq!(self.device.is_drained(), self.outstanding.is_empty());
        true
    }
}
