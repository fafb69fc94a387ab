//! The corners of the protocol that ordinary clients never reach, byte by byte.

use ballast_cast::Cast;
use ballast_nbd::{
    Command, Failure, Handshake, HandshakeError, Piece, Replies, Request, Session, Step, Tls,
};
use bytes::{Buf, BufMut, BytesMut};

const ACK: u32 = 1;
const INVALID: u32 = 1 << 31 | 3;
const GO: &[u8] = b"\0\0\0\x01a\0\0";

fn greeted(tls: Tls) -> Handshake {
    let (mut handshake, _) = Handshake::start(tls);
    handshake.handle_bytes(&3u32.to_be_bytes()).unwrap();
    handshake
}

fn send(handshake: &mut Handshake, option: u32, data: &[u8]) -> Result<Step, HandshakeError> {
    handshake.take_output();
    let header =
        [&b"IHAVEOPT"[..], &option.to_be_bytes(), &data.len().exact::<u32>().to_be_bytes()];
    let step = handshake.handle_bytes(&header.concat());
    if data.is_empty() { step } else { handshake.handle_bytes(data) }
}

/// The type of the first answer to an option.
fn ask(handshake: &mut Handshake, option: u32, data: &[u8]) -> u32 {
    send(handshake, option, data).unwrap();
    (&handshake.take_output()[12..]).get_u32()
}

fn header(flags: u16, kind: u16, offset: u64, len: u32) -> BytesMut {
    let mut bytes = BytesMut::new();
    bytes.put_u32(0x2560_9513);
    bytes.put_u16(flags);
    bytes.put_u16(kind);
    bytes.put_u64(0xc00c1e);
    bytes.put_u64(offset);
    bytes.put_u32(len);
    bytes
}

fn decode(session: &mut Session, mut bytes: BytesMut) -> Request {
    session.decode(&mut bytes).unwrap().unwrap()
}

#[test]
fn a_bad_option_is_answered_and_the_handshake_goes_on() {
    let handshake = &mut greeted(Tls::Unavailable);
    assert_eq!(ask(handshake, 999, b"anything"), 1 << 31 | 1);
    for go in
        [&b"\xff\xff\xff\xffa\0\0"[..], b"\0\0\0\x01\xff\0\0", b"\0\0\0\x01a\0\x02\0\0", b"\0"]
    {
        assert_eq!(ask(handshake, 7, go), INVALID);
    }
    assert_eq!(ask(handshake, 3, b"surplus"), INVALID);
    assert_eq!(send(handshake, 7, GO), Ok(Step::Open("a".into())));
}

#[test]
fn nothing_is_told_before_tls() {
    let handshake = &mut greeted(Tls::Required);
    for (option, data) in [(3, &b""[..]), (6, GO), (7, GO), (8, b"")] {
        assert_eq!(ask(handshake, option, data), 1 << 31 | 5);
    }
    assert_eq!(send(&mut greeted(Tls::Required), 1, b"a"), Err(HandshakeError::TlsRequired));
    assert_eq!(send(handshake, 5, b""), Ok(Step::StartTls));
    handshake.handle_tls_started();
    assert_eq!(ask(handshake, 5, b""), INVALID);
    assert_eq!(send(handshake, 3, b""), Ok(Step::List));
}

#[test]
fn block_status_holds_only_for_the_volume_that_it_was_chosen_for() {
    for (name, command) in
        [(b'a', Command::BlockStatus), (b'b', Command::Answer(Err(Failure::NoContext)))]
    {
        let handshake = &mut greeted(Tls::Unavailable);
        let choice = [&[0, 0, 0, 1, name][..], b"\0\0\0\x01\0\0\0\x0fbase:allocation"].concat();
        assert_eq!(ask(handshake, 10, &choice), INVALID, "it needs structured replies");
        assert_eq!(ask(handshake, 8, b""), ACK);
        assert_eq!(ask(handshake, 10, &choice), 4);
        send(handshake, 7, GO).unwrap();
        let Step::Transmit(mut session) = handshake.handle_volume(Ok(4096)) else { panic!() };
        assert_eq!(decode(&mut session, header(0, 7, 0, 512)).command, command);
    }
}

#[test]
fn a_refused_writes_payload_is_skipped_and_never_stored() {
    let mut session = Session::new(1 << 40, false, false);
    let mut input = header(0, 1, 0, 64 << 20);
    assert_eq!(session.peek(&mut input), Ok(Some(0)));
    let refused = session.decode(&mut input).unwrap().unwrap();
    assert_eq!(refused.command, Command::Answer(Err(Failure::TooLong)));
    for _ in 0..1024 {
        input.put_bytes(0x25, 64 << 10);
        assert_eq!(session.decode(&mut input), Ok(None));
        assert!(input.capacity() < 1 << 20);
    }
    assert_eq!(decode(&mut session, header(0, 0, 0, 1)).command, Command::Read);
}

#[test]
fn holes_are_spelt_out_unless_the_client_takes_fragments() {
    let reply = |structured, flags| {
        let ticket =
            decode(&mut Session::new(64, structured, false), header(flags, 0, 8, 5)).ticket;
        let mut replies = Replies::default();
        replies.read(ticket, [Piece::Data(b"ab"[..].into()), Piece::Hole(3)]);
        let len = replies.remaining();
        let bytes = replies.copy_to_bytes(len);
        bytes.iter().map(|byte| format!("{byte:02x}")).collect::<String>()
    };
    let hex = |spaced: &str| spaced.replace("COOKIE", "0000000000c00c1e").replace([' ', '\n'], "");
    assert_eq!(reply(false, 0), hex("67446698 00000000 COOKIE 6162000000"));
    assert_eq!(
        reply(true, 4),
        hex("668e33ef 0001 0001 COOKIE 0000000d 0000000000000008 6162000000")
    );
    let fragments = "668e33ef 0000 0001 COOKIE 0000000a 0000000000000008 6162
                     668e33ef 0001 0002 COOKIE 0000000c 000000000000000a 00000003";
    assert_eq!(reply(true, 0), hex(fragments));
}
