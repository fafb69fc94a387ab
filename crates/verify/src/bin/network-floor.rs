//! The least that a network needs for the main job: the datagrams of three copies, and no other work.
//!
//! It runs on every machine at once. Each makes requests at random, and serves the others'. A read
//! takes two datagrams and a write six. It waits for every machine, however slow, and repeats nothing.

use std::io::ErrorKind;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::num::NonZeroU64;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, ensure};
use ballast_cast::Cast;
use ballast_verify::bench::{Figures, Sample};
use clap::Parser;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rustix::event::{PollFd, PollFlags, poll};
use slab::Slab;
use zerocopy::{Immutable, IntoBytes, KnownLayout, TryFromBytes};

const PORT: u16 = 8123;
const WRITE_SHARE: f64 = 0.7;
/// About what Ballast's own datagrams have beside their data.
const HEADER: usize = 96;
const BLOCK: usize = 4096;
const BACKUPS: u8 = 2;
const WARM_UP: Duration = Duration::from_millis(500);
/// How long the last requests have for their answers.
const LINGER: Duration = Duration::from_secs(1);
/// Bounds how long a flood of datagrams holds up this machine's own requests.
const RECEIVED_AT_ONCE: usize = 64;

/// Time the bare datagrams of replication among these machines, and print this one's figures as JSON
#[derive(Parser)]
struct Arguments {
    /// This machine's place among the addresses, from 0
    #[arg(long)]
    index: usize,
    /// The Unix time at which all begin
    #[arg(long)]
    start_at: u64,
    /// How long to make requests for
    #[arg(long)]
    seconds: u64,
    /// Requests a second from this machine
    #[arg(long)]
    rate: NonZeroU64,
    /// Every machine's address, in the same order on each
    addresses: Vec<IpAddr>,
}

#[derive(Clone, Copy, Immutable, IntoBytes, KnownLayout, TryFromBytes)]
#[repr(u64)]
enum Step {
    Read,
    Write,
    Copy,
    Copied,
    Answer,
}

#[derive(Clone, Copy, Immutable, IntoBytes, KnownLayout, TryFromBytes)]
#[repr(C)]
struct Note {
    step: Step,
    /// In a request and its answer, the nanoseconds at which it was due. In a copy, the primary's slot.
    token: u64,
}

struct Write {
    asker: SocketAddr,
    token: u64,
    awaited: u8,
}

struct Machine {
    socket: UdpSocket,
    others: Vec<SocketAddr>,
    random: StdRng,
    start: Instant,
    writes: Slab<Write>,
    answered: Vec<Sample>,
    buffer: [u8; HEADER + BLOCK],
}

impl Machine {
    fn another(&mut self) -> SocketAddr {
        self.others[self.random.random_range(..self.others.len())]
    }

    fn send(&mut self, to: SocketAddr, note: Note, data: usize) {
        note.write_to_prefix(&mut self.buffer).expect("it fits in the header");
        // One that cannot be sent is lost like any other, and its request is counted as unanswered.
        _ = self.socket.send_to(&self.buffer[..HEADER + data], to);
    }

    fn ask(&mut self, due: Duration) {
        let is_write = self.random.random_bool(WRITE_SHARE);
        let (step, data) = if is_write { (Step::Write, BLOCK) } else { (Step::Read, 0) };
        let to = self.another();
        self.send(to, Note { step, token: due.as_nanos().clamped() }, data);
    }

    fn serve(&mut self, from: SocketAddr, Note { step, token }: Note) {
        match step {
            Step::Read => self.send(from, Note { step: Step::Answer, token }, BLOCK),
            Step::Write => {
                let slot = self.writes.insert(Write { asker: from, token, awaited: BACKUPS });
                for _ in 0..BACKUPS {
                    let to = self.another();
                    self.send(to, Note { step: Step::Copy, token: slot as u64 }, BLOCK);
                }
            }
            Step::Copy => self.send(from, Note { step: Step::Copied, token }, 0),
            Step::Copied => {
                let Some(write) = self.writes.get_mut(token.clamped()) else { return };
                write.awaited -= 1;
                if write.awaited == 0 {
                    let Write { asker, token, .. } = self.writes.remove(token.clamped());
                    self.send(asker, Note { step: Step::Answer, token }, 0);
                }
            }
            Step::Answer => {
                self.answered.push(Sample::new(Duration::from_nanos(token), self.start.elapsed()));
            }
        }
    }

    fn receive(&mut self) -> anyhow::Result<()> {
        for _ in 0..RECEIVED_AT_ONCE {
            let (len, from) = match self.socket.recv_from(&mut self.buffer) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                received => received?,
            };
            if let Ok((note, _)) = Note::try_read_from_prefix(&self.buffer[..len]) {
                self.serve(from, note);
            }
        }
        Ok(())
    }

    /// Returns how many requests it made after the warm-up.
    fn run(&mut self, rate: f64, end: Duration) -> anyhow::Result<usize> {
        let (mut due, mut asked) = (Duration::ZERO, 0);
        while self.start.elapsed() < end + LINGER {
            while due < end.min(self.start.elapsed()) {
                self.ask(due);
                asked += usize::from(due >= WARM_UP);
                due += Duration::from_secs_f64(-(1.0 - self.random.random::<f64>()).ln() / rate);
            }
            self.receive()?;
            let next = if due < end { due } else { end + LINGER };
            let wait = next.saturating_sub(self.start.elapsed()).try_into()?;
            let mut socket = [PollFd::new(&self.socket, PollFlags::IN)];
            rustix::io::retry_on_intr(|| poll(&mut socket, Some(&wait)))?;
        }
        Ok(asked)
    }
}

fn main() -> anyhow::Result<()> {
    let Arguments { index, start_at, seconds, rate, mut addresses } = Arguments::parse();
    ensure!(
        index < addresses.len() && addresses.len() > 1,
        "give this machine's address and others'"
    );
    let own = SocketAddr::new(addresses.remove(index), PORT);
    let socket = UdpSocket::bind(own).with_context(|| format!("cannot listen on {own}"))?;
    socket.set_nonblocking(true)?;
    rustix::net::sockopt::set_socket_recv_buffer_size_force(&socket, 32 << 20)
        .and_then(|()| rustix::net::sockopt::set_socket_send_buffer_size_force(&socket, 32 << 20))
        .context("cannot enlarge the socket's buffers, which takes root")?;
    rustix::thread::set_current_timer_slack(NonZeroU64::new(1))?;
    let start = SystemTime::UNIX_EPOCH + Duration::from_secs(start_at);
    std::thread::sleep(start.duration_since(SystemTime::now()).context("its start has passed")?);
    let mut machine = Machine {
        socket,
        others: addresses.into_iter().map(|it| SocketAddr::new(it, PORT)).collect(),
        random: StdRng::seed_from_u64(start_at + index as u64),
        start: Instant::now(),
        writes: Slab::new(),
        answered: Vec::new(),
        buffer: [0; HEADER + BLOCK],
    };
    let asked = machine.run(rate.get() as f64, Duration::from_secs(seconds))?;
    let all = Figures::of(machine.answered.into_iter().filter(|it| it.due() >= WARM_UP));
    println!("{}", serde_json::json!({ "asked": asked, "all": all }));
    Ok(())
}
