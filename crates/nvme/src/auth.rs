//! DH-HMAC-CHAP, by which each queue's host shows that it knows its secret.
//!
//! The host offers its hashes, fetches a challenge, sends its response and fetches the verdict. With
//! its response it may challenge the gateway in turn, and then has the last word.
//!
//! We choose the null Diffie-Hellman group. An exchange of keys would guard a weak secret against
//! guessing, and these secrets are at least 32 random bytes.

use std::mem;

use aws_lc_rs::{constant_time, hmac};

use crate::Connect;
use crate::command::{Capsule, Reply, Status};
use crate::fields::{Fields, FieldsMut};
use crate::secret::{Secret, Secrets, hash};

const SEND: u8 = 0x05;
const RECEIVE: u8 = 0x06;
/// How both commands name the protocol.
const PROTOCOL: [u8; 3] = [0x01, 0x01, 0xe9];
const HEADER_LEN: usize = 16;
const DESCRIPTOR_LEN: usize = 64;
const NULL_GROUP: u8 = 0;
/// The number of a queue's first challenge, which is also its last.
const SEQUENCE: [u8; 4] = [1, 0, 0, 0];

/// The first two bytes of each message.
mod message {
    pub const NEGOTIATE: [u8; 2] = [0, 0x00];
    pub const CHALLENGE: [u8; 2] = [1, 0x01];
    pub const REPLY: [u8; 2] = [1, 0x02];
    pub const ACCEPTED: [u8; 2] = [1, 0x03];
    pub const CONFIRMED: [u8; 2] = [1, 0x04];
    pub const REFUSED: [u8; 2] = [0, 0xf1];
}

/// How an authentication stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Progress {
    /// It needs another command.
    UnderWay,
    /// The queue may be used.
    Passed,
    /// The connection is to be closed.
    Failed,
}

/// One queue's authentication.
pub struct Authentication {
    connect: Connect,
    secrets: Secrets,
    random: [u8; 64],
    transaction: [u8; 2],
    /// What the host has yet to fetch, before `stage` begins.
    unfetched: Option<Vec<u8>>,
    stage: Stage,
}

#[derive(Clone, Copy)]
enum Stage {
    Negotiation,
    Reply(hmac::Algorithm),
    Confirmation,
    Over(Progress),
}

/// Why a host is refused, as the specification numbers it.
#[derive(Clone, Copy)]
enum Refusal {
    Failed = 1,
    NoCommonProtocol = 2,
    NoSecureChannel = 3,
    NoCommonHash = 4,
    NoCommonGroup = 5,
    BadPayload = 6,
    BadMessage = 7,
}

impl Authentication {
    /// The challenge comes from `random`, which nobody must be able to foresee.
    pub fn new(connect: &Connect, secrets: Secrets, random: [u8; 64]) -> Self {
        let (connect, stage) = (connect.clone(), Stage::Negotiation);
        Self { connect, secrets, random, transaction: [0; 2], unfetched: None, stage }
    }

    /// How it stands once the answer to the last command has been sent.
    pub fn progress(&self) -> Progress {
        match self.stage {
            Stage::Over(progress) if self.unfetched.is_none() => progress,
            _ => Progress::UnderWay,
        }
    }

    /// Answers the queue's next command. One that is out of place ends the attempt.
    pub fn handle(&mut self, capsule: &Capsule) -> Result<Reply, Status> {
        let stage = mem::replace(&mut self.stage, Stage::Over(Progress::Failed));
        let is_ours = capsule.entry.0.array_at(41) == PROTOCOL;
        match (capsule.entry.fabrics_type().filter(|_| is_ours), self.unfetched.take()) {
            (Some(RECEIVE), Some(message)) => {
                self.stage = stage;
                Ok(capsule.reply_with(message))
            }
            (Some(SEND), None) => {
                if let Err(refusal) = self.handle_message(stage, &capsule.data) {
                    let mut message = self.header(message::REFUSED);
                    message.set(6, [1, refusal as u8]);
                    self.unfetched = Some(message);
                }
                Ok(Reply::default())
            }
            (Some(SEND | RECEIVE), _) => Err(Status::OutOfSequence),
            _ => Err(Status::AuthenticationRequired),
        }
    }

    fn handle_message(&mut self, stage: Stage, message: &[u8]) -> Result<(), Refusal> {
        let start = message.get(..8).ok_or(Refusal::BadPayload)?;
        if let Stage::Negotiation = stage {
            self.transaction = start.array_at(4);
        }
        match (stage, start.array_at(0)) {
            _ if start.array_at(4) != self.transaction => Err(Refusal::BadPayload),
            (Stage::Negotiation, message::NEGOTIATE) => self.challenge(message),
            (Stage::Reply(algorithm), message::REPLY) => self.judge(algorithm, message),
            (Stage::Confirmation, message::CONFIRMED) => {
                self.stage = Stage::Over(Progress::Passed);
                Ok(())
            }
            // The host has refused us, and fetches nothing more.
            (Stage::Confirmation, _) => Ok(()),
            _ => Err(Refusal::BadMessage),
        }
    }

    fn challenge(&mut self, offer: &[u8]) -> Result<(), Refusal> {
        if offer[6] != 0 {
            return Err(Refusal::NoSecureChannel);
        }
        let mut protocols = offer[8..].chunks_exact(DESCRIPTOR_LEN).take(offer[7].into());
        let chap = protocols.find(|it| it[0] == 1).ok_or(Refusal::NoCommonProtocol)?;
        let list = |at: usize, len: u8| chap[at..at + 30].iter().take(len.into()).copied();
        let chosen = list(4, chap[2]).find_map(|number| Some((number, hash(number)?)));
        let (number, algorithm) = chosen.ok_or(Refusal::NoCommonHash)?;
        if list(34, chap[3]).all(|group| group != NULL_GROUP) {
            return Err(Refusal::NoCommonGroup);
        }
        let mut message = self.header(message::CHALLENGE);
        message.set(6, [hash_len(algorithm), 0, number, NULL_GROUP]);
        message.set(12, SEQUENCE);
        message.extend(&self.random[..hash_len(algorithm).into()]);
        (self.unfetched, self.stage) = (Some(message), Stage::Reply(algorithm));
        Ok(())
    }

    fn judge(&mut self, algorithm: hmac::Algorithm, reply: &[u8]) -> Result<(), Refusal> {
        let len = usize::from(hash_len(algorithm));
        let values = reply.get(HEADER_LEN..HEADER_LEN + 2 * len).ok_or(Refusal::BadPayload)?;
        let ((response, theirs), ours) = (values.split_at(len), &self.random[..len]);
        let Connect { host, subsystem, .. } = &self.connect;
        let respond =
            |secret: &Secret, challenge, sequence, role: &str, [own, other]: [&str; 2]| {
                let names = format!("\0{role}{own}\0{other}");
                let message =
                    [challenge, sequence, &self.transaction[..], names.as_bytes()].concat();
                hmac::sign(&secret.key(own, algorithm), &message)
            };
        let expected =
            respond(&self.secrets.host, ours, &SEQUENCE[..], "HostHost", [host, subsystem]);
        constant_time::verify_slices_are_equal(response, expected.as_ref())
            .map_err(|_| Refusal::Failed)?;
        let mut message = self.header(message::ACCEPTED);
        message.set(6, [hash_len(algorithm)]);
        if reply[8] & 1 != 0 {
            let secret = self.secrets.controller.as_ref().filter(|_| theirs != ours);
            let secret = secret.ok_or(Refusal::Failed)?;
            message.set(8, [1]);
            message.extend(
                respond(secret, theirs, &reply[12..16], "Controller", [subsystem, host]).as_ref(),
            );
        }
        let is_mutual = reply[8] & 1 != 0 && reply.u32_at(12) != 0;
        self.stage = if is_mutual { Stage::Confirmation } else { Stage::Over(Progress::Passed) };
        self.unfetched = Some(message);
        Ok(())
    }

    fn header(&self, kind: [u8; 2]) -> Vec<u8> {
        let mut message = vec![0; HEADER_LEN];
        message.set(0, kind);
        message.set(4, self.transaction);
        message
    }
}

fn hash_len(algorithm: hmac::Algorithm) -> u8 {
    algorithm.tag_len().try_into().expect("no hash is longer than 64 bytes")
}
