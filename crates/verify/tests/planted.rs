//! The checks can fail: a small NBD server is given one bug at a time, and each must be caught.

use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use ballast_verify::bench::{Fleet, Layout, Pace, Workload};
use ballast_verify::check::{
    Answer, CHUNK, Event, Footprint, History, Load, Session, Subject, Summary, Violation,
};
use ballast_verify::nbd::Command;

const LIMIT: Duration = Duration::from_secs(60);
const DISCONNECT: u8 = 2;
#[expect(clippy::cast_possible_truncation, reason = "a small constant")]
const SIZE: usize = 2 * CHUNK as usize;

#[derive(Clone, Copy, PartialEq)]
enum Bug {
    None,
    LosesWrites,
    TearsWrites,
    RepeatsWrites,
    /// Merges part of a block into what the block held one write ago.
    MergesStale,
    ReadsStale,
    FlipsBits,
    Misdirects,
    /// Holds a write back unanswered, and applies it after the next client's first read of it.
    LandsLate,
}

struct Disk {
    bug: Bug,
    bytes: Vec<u8>,
    /// What each byte held before the last write to it.
    earlier: Vec<u8>,
    requests: usize,
    held: Option<(usize, usize, Vec<u8>)>,
}

impl Disk {
    fn strikes(&self, bug: Bug) -> bool {
        self.bug == bug && self.requests.is_multiple_of(7)
    }

    fn put(&mut self, offset: usize, data: &[u8]) {
        let range = offset..offset + data.len();
        self.earlier[range.clone()].copy_from_slice(&self.bytes[range.clone()]);
        self.bytes[range].copy_from_slice(data);
    }

    /// Says whether to answer.
    fn write(&mut self, client: usize, offset: usize, data: &[u8]) -> bool {
        if self.strikes(Bug::LandsLate) && data[0] != 0 && data.len() == 4096 && self.held.is_none()
        {
            self.held = Some((client, offset, data.to_vec()));
            return false;
        }
        if self.strikes(Bug::MergesStale) {
            let head = offset / 4096 * 4096..offset;
            self.bytes[head.clone()].copy_from_slice(&self.earlier[head]);
        }
        let skipped = if self.strikes(Bug::TearsWrites) { 512 } else { 0 };
        if !self.strikes(Bug::LosesWrites) {
            self.put(offset + skipped, &data[skipped..]);
        }
        if self.bug == Bug::RepeatsWrites && self.requests.is_multiple_of(50) {
            let last = self.held.replace((client, offset, data.to_vec()));
            last.iter().for_each(|(_, offset, data)| self.put(*offset, data));
        }
        true
    }

    fn read(&mut self, client: usize, offset: usize, length: usize) -> Vec<u8> {
        let source = if self.strikes(Bug::ReadsStale) { &self.earlier } else { &self.bytes };
        let from = if self.strikes(Bug::Misdirects) { offset.saturating_sub(4096) } else { offset };
        let mut data = source[from..from + length].to_vec();
        data[300] ^= u8::from(self.strikes(Bug::FlipsBits));
        let range = offset..offset + length;
        if let Some((_, offset, late)) =
            self.held.take_if(|it| it.0 != client && range.contains(&it.1))
        {
            self.put(offset, &late);
        }
        data
    }
}

fn take(stream: &mut TcpStream, length: usize) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; length];
    stream.read_exact(&mut bytes).map(|()| bytes)
}

fn number(bytes: &[u8]) -> usize {
    bytes.iter().fold(0, |number, byte| number << 8 | usize::from(*byte))
}

fn converse(mut stream: TcpStream, client: usize, disk: &Mutex<Disk>) -> io::Result<()> {
    stream.set_nodelay(true)?;
    stream.write_all(b"NBDMAGICIHAVEOPT\0\x03")?;
    let option = take(&mut stream, 20)?;
    take(&mut stream, number(&option[16..]))?;
    let header = |kind: u8, length: u8| [&[0; 12][..], &[0, 0, 0, kind, 0, 0, 0, length]].concat();
    stream.write_all(
        &[&header(3, 12)[..], &[0; 2], &SIZE.to_be_bytes(), &[0; 2], &header(1, 0)].concat(),
    )?;
    loop {
        let request = take(&mut stream, 28)?;
        let (command, offset, length) =
            (request[7], number(&request[16..24]), number(&request[24..]));
        if command == DISCONNECT {
            return Ok(());
        }
        let data = if command == 1 { take(&mut stream, length)? } else { vec![0; length] };
        let mut disk = disk.lock().unwrap();
        disk.requests += 1;
        let read = if command == 0 { disk.read(client, offset, length) } else { Vec::new() };
        if command == 0 || disk.write(client, offset, &data) {
            stream.write_all(&[b"\x67\x44\x66\x98\0\0\0\0", &request[8..16], &read].concat())?;
        }
    }
}

fn serve(bug: Bug) -> (String, Arc<Mutex<Disk>>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let uri = format!("nbd://{}", listener.local_addr().unwrap());
    let disk = Disk { bug, bytes: vec![0; SIZE], earlier: vec![0; SIZE], requests: 0, held: None };
    let disk = Arc::new(Mutex::new(disk));
    let served = disk.clone();
    thread::spawn(move || {
        for (client, stream) in listener.incoming().enumerate() {
            let disk = served.clone();
            thread::spawn(move || converse(stream?, client, &disk));
        }
    });
    (uri, disk)
}

fn wait_for(disk: &Mutex<Disk>, ready: impl Fn(&Disk) -> bool) {
    while !ready(&disk.lock().unwrap()) {
        thread::sleep(Duration::from_millis(10));
    }
}

fn load() -> Load {
    let footprint = Footprint { chunks: 2, reach: 64 << 10 };
    Load::new(vec![Subject { name: "v".into(), shared: false, footprint }], 1)
}

fn record(bug: Bug) -> Result<Summary, Violation> {
    let ((uri, disk), load) = (serve(bug), load());
    load.add_client(0, &uri, 4000.0);
    load.add_client(0, &uri, 4000.0);
    wait_for(&disk, |disk| disk.requests > 6000);
    load.audit(LIMIT).unwrap();
    load.finish().judge()
}

fn wrong_reads_in_bench(bug: Bug) -> u64 {
    let (uri, disk) = serve(bug);
    let mut fleet = Fleet::open(&[format!("{uri}/v")], Layout::default()).unwrap();
    let workload = Workload { pace: Pace::Depth(8), ..Workload::default() };
    let (record, ()) =
        fleet.run(&workload, |_| wait_for(&disk, |it| it.requests > 20_000)).unwrap();
    record.tally().wrong
}

#[test]
fn a_correct_server_passes() {
    let summary = record(Bug::None).unwrap();
    assert!(summary.reads > 1000 && summary.writes > 1000);
    assert_eq!(wrong_reads_in_bench(Bug::None), 0);
}

#[test]
fn both_checkers_catch_each_bug() {
    use Bug::*;
    for bug in [LosesWrites, TearsWrites, RepeatsWrites, ReadsStale, FlipsBits, Misdirects] {
        assert!(record(bug).is_err(), "bug {} was missed", bug as u8);
        assert!(wrong_reads_in_bench(bug) > 0, "bench missed bug {}", bug as u8);
    }
}

#[test]
fn a_partial_write_that_undoes_its_neighbour_is_caught() {
    assert!(record(Bug::MergesStale).is_err());
}

#[test]
fn a_write_that_lands_after_its_client_has_reconnected_is_caught() {
    let ((uri, disk), load) = (serve(Bug::LandsLate), load());
    let client = load.add_client(0, &uri, 500.0);
    for _ in 0..20 {
        wait_for(&disk, |disk| disk.held.is_some());
        load.hang_up(client);
        load.audit(LIMIT).unwrap();
        thread::sleep(Duration::from_millis(50));
    }
    assert!(load.finish().judge().is_err());
}

#[test]
fn two_gateways_serving_one_volume_are_caught() {
    let ((uri, disk), load) = (serve(Bug::None), load());
    load.add_client(0, &uri, 1000.0);
    load.add_client(0, &uri.replace("127.0.0.1", "localhost"), 1000.0);
    wait_for(&disk, |disk| disk.requests > 500);
    load.serves(LIMIT).unwrap();
    assert!(matches!(load.finish().judge(), Err(Violation::TwoGateways { .. })));
}

#[test]
fn a_write_that_a_deposed_gateway_acknowledges_must_have_landed() {
    let session = |gateway: &str, opened| Session {
        subject: 0,
        gateway: gateway.into(),
        asked: opened,
        opened,
        closed: None,
        broke: None,
    };
    let event = |session, command, sent, done, stamp| {
        let (answer, stamps) = (Answer::Done(done), vec![(stamp, 8)]);
        Event { session, command, offset: 0, length: 4096, sent, answer, stamps }
    };
    let heir_reads = |stamp| History {
        subjects: load().finish().subjects,
        sessions: vec![session("old", 0), session("new", 10)],
        events: vec![event(0, Command::Write, 5, 20, 1), event(1, Command::Read, 30, 31, stamp)],
    };
    assert!(heir_reads(1).judge().is_ok());
    assert!(heir_reads(0).judge().is_err());
}
