//! TLS 1.3 for NBD, in sessions that outlast a reload.
//!
//! Rustls cannot save a connection. So it does the handshake, and then hands over the secrets. The keys
//! and the sealing of each record are still its own. This frames the records and counts them, and follows
//! updates of the keys (RFC 8446, 4.6.3 and 5). No number is used twice: a session that has been saved
//! seals nothing more, and the next program restores it once.

use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::sync::{Arc, OnceLock};

use anyhow::{Context, bail, ensure};
use bytes::{Buf, BytesMut};
use rustls::crypto::aws_lc_rs::ALL_CIPHER_SUITES;
use rustls::crypto::cipher::{
    AeadKey, InboundOpaqueMessage, Iv, MessageDecrypter, MessageEncrypter, OutboundChunks,
    OutboundPlainMessage,
};
use rustls::crypto::tls13::{HkdfExpander, OkmBlock};
use rustls::internal::{derive_traffic_iv, derive_traffic_key};
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::{
    ConnectionTrafficSecrets, ContentType, KeyLog, ProtocolVersion, ServerConfig, ServerConnection,
    Tls13CipherSuite,
};
use serde::{Deserialize, Serialize};
use tokio_rustls::TlsAcceptor;

/// The most that one record holds.
pub const RECORD_BYTES: usize = 16 << 10;
const HEADER_BYTES: usize = 5;
const MAX_SEALED_BYTES: usize = RECORD_BYTES + 256;
/// The most that is sealed before the socket has taken it.
const SEND_BYTES: usize = 4 * RECORD_BYTES;
/// Half of what AES-GCM allows.
const RECORDS_FOR_A_KEY: u64 = 1 << 23;
/// How many records in a row may have no data. Endless ones would keep a lane busy.
const MAX_IDLE_RECORDS: usize = 32;
const KEY_UPDATE: &[u8] = &[24, 0, 0, 1, 0];
const KEY_UPDATE_WANTING_OURS: &[u8] = &[24, 0, 0, 1, 1];
const CLOSE_NOTIFY: &[u8] = &[1, 0];

/// What admits clients.
#[derive(Clone)]
pub struct Guard {
    pub config: Arc<ServerConfig>,
    pub clients: Arc<dyn ClientCertVerifier>,
}

/// The first secrets of one connection.
#[derive(Default)]
pub struct Secrets {
    client: OnceLock<Vec<u8>>,
    server: OnceLock<Vec<u8>>,
}

/// A connection whose handshake is done.
pub struct Session {
    state: State,
    suite: &'static Tls13CipherSuite,
    sealer: Box<dyn MessageEncrypter>,
    opener: Box<dyn MessageDecrypter>,
    unsent: BytesMut,
    is_saved: bool,
}

#[derive(Serialize, Deserialize)]
struct State {
    suite: u16,
    /// The client's certificates.
    chain: Vec<Vec<u8>>,
    sending: Direction,
    receiving: Direction,
    owes_update: bool,
    has_ended: bool,
    unopened: BytesMut,
    unread: BytesMut,
}

#[derive(Serialize, Deserialize)]
struct Direction {
    secret: Vec<u8>,
    /// How many there have been under this secret.
    records: u64,
}

impl Guard {
    /// For one connection, whose secrets it will note.
    pub fn acceptor(&self) -> (TlsAcceptor, Arc<Secrets>) {
        let (mut config, secrets) = (ServerConfig::clone(&self.config), Arc::<Secrets>::default());
        (config.key_log, config.enable_secret_extraction) = (secrets.clone(), true);
        (Arc::new(config).into(), secrets)
    }
}

impl KeyLog for Secrets {
    fn log(&self, label: &str, _: &[u8], secret: &[u8]) {
        match label {
            "CLIENT_TRAFFIC_SECRET_0" => _ = self.client.set(secret.into()),
            "SERVER_TRAFFIC_SECRET_0" => _ = self.server.set(secret.into()),
            _ => {}
        }
    }
}

impl std::fmt::Debug for Secrets {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Secrets")
    }
}

impl Direction {
    /// The keys may have been updated since the `first` secret, so this seeks the one that is in use.
    fn find(
        suite: &Tls13CipherSuite,
        first: &OnceLock<Vec<u8>>,
        (records, in_use): (u64, ConnectionTrafficSecrets),
    ) -> anyhow::Result<Self> {
        use ConnectionTrafficSecrets::{Aes128Gcm, Aes256Gcm, Chacha20Poly1305};
        let (Aes128Gcm { iv, .. } | Aes256Gcm { iv, .. } | Chacha20Poly1305 { iv, .. }) = in_use
        else {
            bail!("its cipher is unknown")
        };
        let mut found = Self { secret: first.get().context("it has no secret")?.clone(), records };
        for _ in 0..=MAX_IDLE_RECORDS {
            if found.keys(suite).1.as_ref() == iv.as_ref() {
                return Ok(Self { records, ..found });
            }
            found.update(suite);
        }
        bail!("it has updated its keys too often")
    }

    fn expander(&self, suite: &Tls13CipherSuite) -> Box<dyn HkdfExpander> {
        suite.hkdf_provider.expander_for_okm(&OkmBlock::new(&self.secret))
    }

    fn keys(&self, suite: &Tls13CipherSuite) -> (AeadKey, Iv) {
        let expander = self.expander(suite);
        (derive_traffic_key(&*expander, suite.aead_alg), derive_traffic_iv(&*expander))
    }

    fn sealer(&self, suite: &Tls13CipherSuite) -> Box<dyn MessageEncrypter> {
        let (key, iv) = self.keys(suite);
        let mut sealer = suite.aead_alg.encrypter(key, iv);
        // AWS-LC checks that the numbers rise, and takes the first that it sees for zero. This is never sent.
        if self.records > 0 {
            let (typ, version) = (ContentType::ApplicationData, ProtocolVersion::TLSv1_2);
            let payload = OutboundChunks::new_empty();
            _ = sealer.encrypt(OutboundPlainMessage { typ, version, payload }, 0);
        }
        sealer
    }

    fn opener(&self, suite: &Tls13CipherSuite) -> Box<dyn MessageDecrypter> {
        let (key, iv) = self.keys(suite);
        suite.aead_alg.decrypter(key, iv)
    }

    fn update(&mut self, suite: &Tls13CipherSuite) {
        let len = u16::try_from(self.secret.len()).expect("it is as long as a hash").to_be_bytes();
        let next = self.expander(suite).expand_block(&[&len, b"\x11tls13 traffic upd\0"]);
        *self = Self { secret: next.as_ref().into(), records: 0 };
    }
}

impl Session {
    /// Goes on where rustls has come to. NBD's client is silent until it has the last answer of its
    /// handshake. If it has begun a record all the same, the rest of that cannot be opened.
    pub fn take_over(mut connection: ServerConnection, secrets: &Secrets) -> anyhow::Result<Self> {
        let left = connection.process_new_packets()?;
        let mut unread = BytesMut::zeroed(left.plaintext_bytes_to_read());
        connection.reader().read_exact(&mut unread)?;
        ensure!(!connection.wants_write(), "some records have not been sent");
        let suite = connection
            .negotiated_cipher_suite()
            .and_then(|it| it.tls13())
            .context("it is not TLS 1.3")?;
        let chain = connection
            .peer_certificates()
            .unwrap_or_default()
            .iter()
            .map(|it| it.to_vec())
            .collect();
        let in_use = connection.dangerous_extract_secrets()?;
        Self::new(State {
            suite: suite.common.suite.into(),
            chain,
            sending: Direction::find(suite, &secrets.server, in_use.tx)?,
            receiving: Direction::find(suite, &secrets.client, in_use.rx)?,
            owes_update: false,
            has_ended: left.peer_has_closed(),
            unopened: BytesMut::new(),
            unread,
        })
    }

    fn new(state: State) -> anyhow::Result<Self> {
        let suite = ALL_CIPHER_SUITES.iter().find(|it| it.suite() == state.suite.into());
        let suite = suite.and_then(|it| it.tls13()).context("its cipher is unknown")?;
        let (sealer, opener) = (state.sending.sealer(suite), state.receiving.opener(suite));
        Ok(Self { state, suite, sealer, opener, unsent: BytesMut::new(), is_saved: false })
    }

    /// From now on the session is the next program's.
    pub fn save(&mut self) -> anyhow::Result<Vec<u8>> {
        ensure!(self.unsent.is_empty(), "some records have not been sent");
        self.is_saved = true;
        Ok(serde_json::to_vec(&self.state)?)
    }

    /// Fails if `guard` would no longer admit the client.
    pub fn restore(saved: &[u8], guard: &Guard) -> anyhow::Result<Self> {
        let state: State = serde_json::from_slice(saved)?;
        let chain = Vec::from_iter(state.chain.iter().map(|it| CertificateDer::from(&it[..])));
        let (own, others) = chain.split_first().context("its client has no certificate")?;
        guard.clients.verify_client_cert(own, others, UnixTime::now())?;
        Self::new(state)
    }

    /// Never writes. Zero is the end of the stream.
    pub fn read(&mut self, mut socket: impl Read, buffer: &mut [u8]) -> io::Result<usize> {
        let mut records = 0;
        while self.state.unread.is_empty() && !self.state.has_ended {
            if records > MAX_IDLE_RECORDS {
                return Err(invalid("too many records have no data"));
            }
            let record = self.next_record(&mut socket)?;
            self.open(record)?;
            records += 1;
        }
        (&mut self.state.unread).reader().read(buffer)
    }

    fn next_record(&mut self, mut socket: impl Read) -> io::Result<BytesMut> {
        let unopened = &mut self.state.unopened;
        loop {
            if let [_, _, _, high, low, ref rest @ ..] = unopened[..] {
                let len = usize::from(u16::from_be_bytes([high, low]));
                if len > MAX_SEALED_BYTES {
                    return Err(invalid("a record is too long"));
                }
                if len <= rest.len() {
                    return Ok(unopened.split_to(HEADER_BYTES + len));
                }
            }
            let mut bytes = [0; RECORD_BYTES];
            match socket.read(&mut bytes)? {
                0 => return Err(ErrorKind::UnexpectedEof.into()),
                len => unopened.extend_from_slice(&bytes[..len]),
            }
        }
    }

    fn open(&mut self, mut record: BytesMut) -> io::Result<()> {
        let (kind, state) = (ContentType::from(record[0]), &mut self.state);
        if kind != ContentType::ApplicationData {
            return Err(invalid("a record is not sealed"));
        }
        let sealed =
            InboundOpaqueMessage::new(kind, ProtocolVersion::TLSv1_2, &mut record[HEADER_BYTES..]);
        let plain = self
            .opener
            .decrypt(sealed, state.receiving.records)
            .map_err(|it| invalid(&it.to_string()))?;
        state.receiving.records += 1;
        match (plain.typ, plain.payload) {
            (ContentType::ApplicationData, data) => state.unread.extend_from_slice(data),
            (ContentType::Handshake, KEY_UPDATE | KEY_UPDATE_WANTING_OURS) => {
                state.owes_update |= plain.payload == KEY_UPDATE_WANTING_OURS;
                state.receiving.update(self.suite);
                self.opener = state.receiving.opener(self.suite);
            }
            (ContentType::Alert, CLOSE_NOTIFY) => state.has_ended = true,
            _ => {
                return Err(invalid(
                    "the client has sent an alert, or a message that is out of place",
                ));
            }
        }
        Ok(())
    }

    /// Never reads. What the socket does not take now is left for [`Self::flush`], which says why.
    pub fn write(&mut self, mut socket: impl Write, slices: &[IoSlice]) -> io::Result<usize> {
        self.flush(&mut socket)?;
        let slices = Vec::from_iter(slices.iter().map(|it| &it[..]));
        let (mut rest, _) = OutboundChunks::new(&slices).split_at(SEND_BYTES);
        let len = rest.len();
        if self.state.owes_update || self.state.sending.records >= RECORDS_FOR_A_KEY {
            self.seal(ContentType::Handshake, KEY_UPDATE.into())?;
            self.state.sending.update(self.suite);
            (self.sealer, self.state.owes_update) = (self.state.sending.sealer(self.suite), false);
        }
        while !rest.is_empty() {
            let (record, later) = rest.split_at(RECORD_BYTES);
            self.seal(ContentType::ApplicationData, record)?;
            rest = later;
        }
        _ = self.flush(socket);
        Ok(len)
    }

    fn seal(&mut self, typ: ContentType, payload: OutboundChunks) -> io::Result<()> {
        if self.is_saved {
            return Err(ErrorKind::NotConnected.into());
        }
        let plain = OutboundPlainMessage { typ, version: ProtocolVersion::TLSv1_2, payload };
        let sealed =
            self.sealer.encrypt(plain, self.state.sending.records).map_err(io::Error::other)?;
        self.state.sending.records += 1;
        self.unsent.extend_from_slice(&sealed.encode());
        Ok(())
    }

    /// Sends what has been sealed.
    pub fn flush(&mut self, mut socket: impl Write) -> io::Result<()> {
        while !self.unsent.is_empty() {
            match socket.write(&self.unsent)? {
                0 => return Err(ErrorKind::WriteZero.into()),
                len => self.unsent.advance(len),
            }
        }
        Ok(())
    }

    /// Says that nothing more will be sent.
    pub fn close(&mut self, socket: impl Write) -> io::Result<()> {
        self.seal(ContentType::Alert, CLOSE_NOTIFY.into())?;
        self.flush(socket)
    }
}

fn invalid(why: &str) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, why)
}

#[cfg(test)]
mod tests {
    use std::os::unix::net::UnixStream;

    use rustls::server::WebPkiClientVerifier;
    use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};

    use super::*;

    type Client = StreamOwned<ClientConnection, UnixStream>;

    /// Both ends, over sockets that never block. The client has already updated its keys once.
    fn connect(suite: usize) -> (Guard, Session, UnixStream, Client) {
        let made = rcgen::generate_simple_self_signed(["gateway".to_owned()]).unwrap();
        let (chain, key) = (
            vec![made.cert.der().clone()],
            rustls::pki_types::PrivateKeyDer::from(made.signing_key),
        );
        let mut provider = rustls::crypto::aws_lc_rs::default_provider();
        provider.cipher_suites = vec![ALL_CIPHER_SUITES[suite]];
        let (provider, mut roots) = (Arc::new(provider), RootCertStore::empty());
        roots.add(chain[0].clone()).unwrap();
        let clients =
            WebPkiClientVerifier::builder_with_provider(roots.clone().into(), provider.clone())
                .build()
                .unwrap();
        let server = ServerConfig::builder_with_provider(provider.clone())
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_client_cert_verifier(clients.clone())
            .with_single_cert(chain.clone(), key.clone_key());
        let client = ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_root_certificates(roots)
            .with_client_auth_cert(chain, key);
        let guard = Guard { config: server.unwrap().into(), clients };
        let (acceptor, secrets) = guard.acceptor();
        let mut server = ServerConnection::new(acceptor.config().clone()).unwrap();
        let mut client =
            ClientConnection::new(client.unwrap().into(), "gateway".try_into().unwrap()).unwrap();
        let (mut near, mut far) = UnixStream::pair().unwrap();
        [&near, &far].iter().for_each(|socket| socket.set_nonblocking(true).unwrap());
        while server.is_handshaking() {
            _ = (client.complete_io(&mut far), server.complete_io(&mut near));
        }
        client.refresh_traffic_keys().unwrap();
        let (mut client, mut server) =
            (StreamOwned::new(client, far), StreamOwned::new(server, near));
        client.write_all(b"?").and_then(|()| server.read_exact(&mut [0])).unwrap();
        server.write_all(b"!").and_then(|()| client.read_exact(&mut [0])).unwrap();
        (guard, Session::take_over(server.conn, &secrets).unwrap(), server.sock, client)
    }

    fn sealed(client: &mut Client, data: &[u8]) -> Vec<u8> {
        let mut records = Vec::new();
        client.conn.writer().write_all(data).unwrap();
        client.conn.write_tls(&mut records).unwrap();
        records
    }

    #[test]
    fn a_session_can_be_saved_after_any_byte_with_any_cipher() {
        for suite in 0..3 {
            let (guard, mut session, socket, mut client) = connect(suite);
            for round in 0..4 {
                match round {
                    1 => client.conn.refresh_traffic_keys().unwrap(),
                    2 => session.state.owes_update = true,
                    _ => {}
                }
                let (mut request, mut byte) = (Vec::new(), [0]);
                let mut records = sealed(&mut client, b"request").into_iter();
                for _ in 0..100 {
                    client.sock.write_all(records.next().as_slice()).unwrap();
                    request.extend(session.read(&socket, &mut byte).map(|_| byte[0]));
                    let saved = session.save().unwrap();
                    assert!(session.close(&socket).is_err());
                    session = Session::restore(&saved, &guard).unwrap();
                }
                assert_eq!(request, b"request");
                let (reply, mut found) = ([round; 20_000], [9; 40_000]);
                assert_eq!(session.write(&socket, &[IoSlice::new(&reply); 2]).unwrap(), 40_000);
                client.read_exact(&mut found).unwrap();
                assert_eq!(found, [round; 40_000]);
            }
        }
    }

    #[test]
    fn a_repeated_record_is_refused_and_so_is_a_client_whose_authority_has_gone() {
        let (_, mut session, socket, mut client) = connect(0);
        assert!(Session::restore(&session.save().unwrap(), &connect(0).0).is_err());
        let twice = sealed(&mut client, b"write").repeat(2);
        client.sock.write_all(&twice).unwrap();
        assert_eq!(session.read(&socket, &mut [0; 64]).unwrap(), 5);
        assert_eq!(session.read(&socket, &mut [0; 64]).unwrap_err().kind(), ErrorKind::InvalidData);
    }

    #[test]
    fn sending_to_a_full_socket_leaves_a_request_where_it_raises_an_event() {
        let (_, session, socket, mut client) = connect(0);
        let mut stream = crate::gateway::nbd::stream::Stream::Tls(socket.into(), session.into());
        client.write_all(b"request").unwrap();
        let reply = [0; RECORD_BYTES];
        while stream.send(&[IoSlice::new(&reply)]).is_ok_and(|len| len > 0) {}
        assert_eq!(stream.flush().unwrap_err().kind(), ErrorKind::WouldBlock);
        assert!(rustix::io::ioctl_fionread(&stream).unwrap() > 0);
        let mut input = BytesMut::with_capacity(64);
        stream.receive(&mut input, 64).unwrap();
        assert_eq!(input, b"request"[..]);
    }
}
