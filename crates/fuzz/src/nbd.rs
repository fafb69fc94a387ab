//! An NBD client, from its greeting to its last request.

use ballast_cast::Cast;
use ballast_nbd::{
    Command, Extent, Handshake, MAX_BYTES, Piece, Refusal, Replies, Request, Session, Step, Tls,
};
use bytes::{Buf, BufMut, BytesMut};

use crate::choices::Choices;

const SIZE: u64 = 1 << 32;

/// Plays the client that `input` describes. Panics if the server does.
pub fn run(input: &[u8]) {
    let choices = &mut Choices(input);
    let tls = if choices.rarely() { Tls::Required } else { Tls::Unavailable };
    let stream = client_stream(choices);
    let mut rest = &stream[..];
    let Some(session) = negotiate(tls, &mut rest) else { return };
    let whole = decode(session.clone(), rest, rest.len().max(1));
    assert_eq!(
        whole,
        decode(session, rest, input.len() % 31 + 1),
        "how bytes arrive changes nothing"
    );
    let mut replies = Replies::default();
    for request in whole {
        answer(request, &mut replies);
        let len = replies.remaining().min(input.len());
        replies.advance(len);
    }
    while replies.has_remaining() {
        let len = replies.chunk().len();
        assert!(len > 0);
        replies.advance(len);
    }
}

fn client_stream(choices: &mut Choices) -> Vec<u8> {
    let mut stream = Vec::new();
    stream.put_u32(choices.near(3).wrapped::<u32>());
    for _ in 0..choices.below(6) {
        put_option(choices.below(12).exact::<u32>(), choices, &mut stream);
    }
    put_option(7, choices, &mut stream);
    while choices.remain() {
        stream.put_u32(if choices.rarely() {
            choices.near(0x2560_9513).wrapped::<u32>()
        } else {
            0x2560_9513
        });
        stream.put_u16(if choices.rarely() { choices.byte().into() } else { 0 });
        let (kind, offset, len) =
            (choices.below(9).exact::<u16>(), choices.number(), choices.number().wrapped::<u32>());
        stream.put_u16(kind);
        stream.put_u64(stream.len() as u64);
        stream.put_u64(offset);
        stream.put_u32(len);
        stream.put_bytes(7, if kind == 1 { len.min(5000) as usize } else { 0 });
    }
    stream
}

fn put_option(option: u32, choices: &mut Choices, stream: &mut Vec<u8>) {
    let mut data = match option {
        1 => b"disk".to_vec(),
        6 | 7 => b"\0\0\0\x04disk\0\x01\0\x03".to_vec(),
        9 | 10 => b"\0\0\0\x04disk\0\0\0\x01\0\0\0\x0fbase:allocation".to_vec(),
        _ => Vec::new(),
    };
    while choices.rarely() {
        data.extend(choices.bytes(1));
        choices.spoil(&mut data);
    }
    stream.put_slice(b"IHAVEOPT");
    stream.put_u32(option);
    stream.put_u32(choices.near(data.len() as u64).wrapped::<u32>());
    stream.extend(data);
}

fn negotiate(tls: Tls, stream: &mut &[u8]) -> Option<Session> {
    let (mut handshake, mut step) = Handshake::start(tls);
    let mut is_locked = tls == Tls::Required;
    loop {
        assert!(handshake.take_output().len() < 16 << 10);
        step = match step {
            Step::Read(len) => {
                assert!((1..=64 << 10).contains(&len));
                handshake.handle_bytes(stream.split_off(..len)?).ok()?
            }
            Step::StartTls => {
                is_locked = false;
                handshake.handle_tls_started()
            }
            Step::Close => return None,
            _ if is_locked => panic!("{step:?} before TLS"),
            Step::List => handshake.handle_list(Ok(vec!["disk".into()])),
            Step::Describe(name) | Step::Open(name) => handshake.handle_volume(if name == "disk" {
                Ok(SIZE)
            } else {
                Err(Refusal::Unknown(name))
            }),
            Step::Transmit(session) => return Some(session),
        };
    }
}

fn decode(mut session: Session, stream: &[u8], at_a_time: usize) -> Vec<Request> {
    let (mut input, mut requests) = (BytesMut::new(), Vec::new());
    for bytes in stream.chunks(at_a_time) {
        input.extend_from_slice(bytes);
        loop {
            match session.decode(&mut input) {
                Ok(Some(request)) => requests.push(request),
                Ok(None) => break,
                Err(_) => return requests,
            }
        }
    }
    requests
}

fn answer(Request { ticket, command }: Request, replies: &mut Replies) {
    let is_within =
        ticket.len > 0 && ticket.offset < SIZE && u64::from(ticket.len) <= SIZE - ticket.offset;
    assert!(is_within || matches!(command, Command::Answer(_) | Command::Disconnect));
    match command {
        Command::Read => {
            assert!(ticket.len <= MAX_BYTES);
            let hole = (ticket.len > 1).then(|| Piece::Hole(ticket.len - 1));
            replies.read(ticket, hole.into_iter().chain([Piece::Data(b"x"[..].into())]));
        }
        Command::Write(data) => {
            assert_eq!(data.len(), ticket.len as usize);
            replies.done(ticket, Ok(()));
        }
        Command::BlockStatus => replies.extents(ticket, &[Extent { len: ticket.len, hole: true }]),
        Command::Answer(result) => replies.done(ticket, result),
        Command::Zero | Command::Trim | Command::Fill | Command::Disconnect => {}
    }
}
