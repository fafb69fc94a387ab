//! An NVMe host on one queue, from its greeting to its last command.

use ballast_gateway::{Answer, Command, Segment};
use ballast_nvme::{
    Authentication, Capsule, Connect, Controller, DISCOVERY_NQN, MAX_BYTES, Namespace, Progress,
    Queue, Reply, Secrets, Status, StreamError, Taken, io, subsystem_nqn,
};
use ballast_wire::send_queue::SendQueue;
use bytes::{Buf, BufMut, BytesMut};

use crate::choices::Choices;

const SECRET: &str = "DHHC-1:01:AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAACtVQoZ:";
const FABRICS: u8 = 0x7f;

/// Panics if the gateway's side does, or if its answers depend on how the bytes arrive.
pub fn run(input: &[u8]) {
    let choices = &mut Choices(input);
    let needs_secret = choices.below(4) == 1;
    let stream = Host::stream(choices, needs_secret);
    let whole = serve(&stream, stream.len(), needs_secret);
    assert!(whole == serve(&stream, 7 + input.len() * 3, needs_secret));
}

struct Host {
    stream: Vec<u8>,
    digests: u8,
}

impl Host {
    fn stream(choices: &mut Choices, needs_secret: bool) -> Vec<u8> {
        let mut host = Self { stream: Vec::new(), digests: 0 };
        let mut greeting = [0; 120];
        (greeting[2], greeting[3]) = (near(choices, 0), choices.byte());
        host.put(choices, 0, &greeting, &[]);
        host.digests = greeting[3] & 3;

        let mut names = [0; 1024];
        let subsystem =
            if choices.below(5) == 1 { DISCOVERY_NQN.into() } else { subsystem_nqn("a") };
        (&mut names[256..]).put_slice(subsystem.as_bytes());
        let (queue, cattr) = (choices.byte() % 2, choices.byte());
        host.command(choices, [FABRICS, 1], &[0, 0, queue, 0, 15, 0, cattr], &names);
        if needs_secret {
            host.authenticate(choices);
        }
        host.command(choices, [FABRICS, 0], &[0, 0, 0, 0, 0x14, 0, 0, 0, 1], &[]);
        while choices.remain() && host.stream.len() < 1 << 16 {
            host.anything(choices);
        }
        host.stream
    }

    fn authenticate(&mut self, choices: &mut Choices) {
        let offer = [&[0, 0, 0, 0, 0, 0, 0, 1, 1, 0, 1, 1, choices.byte() % 4][..], &[0; 59]];
        for mut message in [offer.concat(), [&[1, 2][..], &[0; 142]].concat()] {
            while choices.rarely() {
                choices.spoil(&mut message);
            }
            self.command(choices, [FABRICS, 5], &[0, 1, 1, 0xe9], &message);
            self.command(choices, [FABRICS, 6], &[0, 1, 1, 0xe9], &[]);
        }
    }

    fn anything(&mut self, choices: &mut Choices) {
        let opcode = [1, 2, 6, 8, 9, 0, 0x0a, 0x0c, 0x18, FABRICS, 0xff][choices.below(11)];
        if opcode == 0xff || choices.below(8) == 1 {
            let (offset, len) = (choices.below(2) * 256, 256 << choices.below(2));
            let mut fields = vec![0; 4];
            for field in [offset, len, 0] {
                fields.put_slice(&choices.near(field as u64).to_le_bytes()[..4]);
            }
            return self.put(choices, 6, &fields, &vec![7; len]);
        }
        let first = [0x70, 0x0b, choices.number(), choices.number()][choices.below(4)];
        let words = [first, choices.near(0)].map(u64::to_le_bytes).concat();
        let data =
            choices.bytes(32).repeat(if opcode & 3 == 1 { 16 * choices.below(2) } else { 0 });
        let kind = near(choices, 1);
        self.command(choices, [opcode, kind], &words, &data);
    }

    /// `kind` is the opcode and the next word's first byte, and `words` begin at the tenth.
    fn command(&mut self, choices: &mut Choices, kind: [u8; 2], words: &[u8], data: &[u8]) {
        let mut entry = vec![0; 64];
        (entry[0], entry[4], entry[39]) =
            (kind[0], kind[1], if data.is_empty() { 0x5a } else { 1 });
        let len = choices.near(if data.is_empty() { 512 } else { data.len() as u64 });
        (&mut entry[32..]).put_slice(&len.to_le_bytes()[..4]);
        (&mut entry[40..]).put_slice(words);
        while choices.rarely() {
            entry[choices.below(64)] = choices.byte();
        }
        self.put(choices, 4, &entry, data);
    }

    fn put(&mut self, choices: &mut Choices, kind: u8, fields: &[u8], data: &[u8]) {
        let flags = if data.is_empty() { self.digests & 1 } else { self.digests };
        let digest = |bytes: &[u8], flag: u8| {
            let digest = crc_fast::crc32_iscsi(bytes).to_le_bytes();
            digest[..if flags & flag == 0 { 0 } else { 4 }].to_vec()
        };
        let header_len = u8::try_from(8 + fields.len()).expect("headers are short");
        let data_at = header_len + 4 * (flags & 1);
        let tail = [data, &digest(data, 2)].concat();
        let len = u64::from(data_at) + tail.len() as u64;
        let mut header =
            [&[kind, flags, header_len, data_at], &len.to_le_bytes()[..4], fields].concat();
        if choices.rarely() {
            header[choices.below(8)] = near(choices, 0);
        }
        let mut pdu = [&header[..], &digest(&header, 1), &tail].concat();
        if choices.rarely() {
            choices.spoil(&mut pdu);
        }
        self.stream.extend(pdu);
    }
}

fn near(choices: &mut Choices, right: u8) -> u8 {
    if choices.rarely() { choices.byte() } else { right }
}

/// What the gateway is doing with the queue.
enum Stage {
    Connecting,
    Authenticating(Box<Authentication>),
    Admin(Box<Controller>),
    Io,
}

/// A checksum of all that the gateway sends.
fn serve(stream: &[u8], at_a_time: usize, needs_secret: bool) -> u64 {
    let (mut queue, mut input, mut output) = <(Queue, BytesMut, SendQueue)>::default();
    let mut stage = Stage::Connecting;
    let mut take = |input: &mut BytesMut, output: &mut SendQueue| {
        while let Some(cost) = queue.peek(input)?
            && queue.has_pdu(input)?
        {
            assert!(cost <= 2 * MAX_BYTES as usize && queue.held() <= 8 * MAX_BYTES as usize);
            if let Taken::Command(capsule) = queue.take_pdu(input, output)? {
                let ticket = capsule.ticket();
                if let Some(result) = stage.handle(&mut queue, capsule, needs_secret) {
                    queue.answer(output, ticket, result);
                }
            }
        }
        Ok(())
    };
    for bytes in stream.chunks(at_a_time) {
        input.extend_from_slice(bytes);
        if take(&mut input, &mut output).map_err(|it: StreamError| it.report(&mut output)).is_err()
        {
            break;
        }
    }
    let mut digest = crc_fast::Digest::new(crc_fast::CrcAlgorithm::Crc64Nvme);
    while output.has_remaining() {
        let len = output.chunk().len();
        assert!(len > 0);
        digest.update(output.chunk());
        output.advance(len);
    }
    digest.finalize()
}

impl Stage {
    fn handle(
        &mut self,
        queue: &mut Queue,
        capsule: Capsule,
        needs_secret: bool,
    ) -> Option<Result<Reply, Status>> {
        match self {
            Self::Connecting => Some(Connect::parse(&capsule).map(|connect| {
                *self = Self::after(&connect, queue, needs_secret);
                Connect::accepted()
            })),
            Self::Authenticating(authentication) => {
                let result = authentication.handle(&capsule);
                assert_ne!(authentication.progress(), Progress::Passed, "it had no secret");
                Some(result)
            }
            Self::Admin(controller) => {
                if controller.wants_volumes(&capsule) {
                    controller.set_volumes(([127, 0, 0, 1], 4420).into(), ["a", "b"].into_iter());
                }
                controller.resize(capsule.data_len() as u64);
                controller.poll_event();
                controller.handle(&capsule)
            }
            Self::Io => Some(io::commands(capsule).and_then(|commands| {
                io::reply(Ok(commands.into_iter().map(perform).last().unwrap_or(Answer::Done)))
            })),
        }
    }

    fn after(connect: &Connect, queue: &mut Queue, needs_secret: bool) -> Self {
        queue.configure(connect);
        if needs_secret {
            let host = SECRET.parse().expect("it is well formed");
            let secrets = Secrets { host, controller: None };
            return Self::Authenticating(Authentication::new(connect, secrets, [7; 64]).into());
        }
        if connect.queue > 0 {
            queue.begin_io();
            return Self::Io;
        }
        let namespace = |name: &str| Namespace {
            token: String::new(),
            serial: name.into(),
            size: 1 << 32,
            is_read_only: false,
            cluster: 1,
            volume: 1,
        };
        Self::Admin(Controller::new(connect, connect.volume().map(namespace)).into())
    }
}

fn perform(command: Command) -> Answer {
    match command {
        Command::Read { len, .. } => {
            assert!((512..=MAX_BYTES).contains(&len));
            Answer::Read(
                [Segment::Hole(len - 1), Segment::Data(b"x"[..].into())].into_iter().collect(),
            )
        }
        Command::Write { data, .. } => {
            assert!(
                data.len().is_multiple_of(512) && (1..=MAX_BYTES as usize).contains(&data.len())
            );
            Answer::Done
        }
        _ => Answer::Done,
    }
}
