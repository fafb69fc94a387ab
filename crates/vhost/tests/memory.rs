//! Memory that fails under a device, and front ends that share more than the gateway can hold.

use std::fs::File;
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;

use ballast_gateway::{Answer, Segment};
use ballast_vhost::front_end::{FrontEnd, MEMORY_SIZE, USED, message, request, tell};
use ballast_vhost::{Device, Taken};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

const DATA: u64 = 0x1000;

struct Connection {
    socket: UnixStream,
    device: Device,
}

impl Connection {
    fn new(volume: &str) -> Self {
        let (socket, theirs) = UnixStream::pair().unwrap();
        Self { socket, device: Device::new(theirs.into(), volume.into(), 1 << 30) }
    }

    fn of(guest: &FrontEnd) -> Self {
        let mut connection = Self::new("disk");
        guest.introduce(&connection.socket);
        while connection.device.handle_message().unwrap() {}
        connection
    }

    fn accepts(&mut self, kind: u32, words: &[u64], file: &File) -> bool {
        let body = Vec::from_iter(words.iter().flat_map(|word| word.to_ne_bytes()));
        tell(&self.socket, kind, &body, Some(file.as_fd()));
        self.device.handle_message().is_ok()
    }

    fn maps(&mut self, address: u64, size: u64, file: &File) -> bool {
        self.accepts(message::ADD_MEM_REG, &[0, address, size, 0, 0], file)
    }

    fn take(&mut self) -> Option<u64> {
        match self.device.take(|_| true) {
            Taken::Command(tag, _) => Some(tag),
            _ => None,
        }
    }
}

fn empty_file(size: u64) -> File {
    let file = FrontEnd::default().memory;
    file.set_len(size).unwrap();
    file
}

fn mappings() -> usize {
    std::fs::read_to_string("/proc/self/maps").unwrap().lines().count()
}

/// Connects to one volume again and again, and keeps each connection for which `fill` succeeds.
fn hoard(most: usize, fill: impl Fn(&mut Connection) -> bool) -> Vec<Connection> {
    let connect = || Some(Connection::new("greedy")).and_then(|mut it| fill(&mut it).then_some(it));
    std::iter::from_fn(connect).take(most).collect()
}

#[test]
fn a_read_into_a_page_that_faults_is_not_answered_and_is_done_again() {
    let guest = FrontEnd::default();
    let data = || Ok(Answer::Read([Segment::Data(vec![7; 512].into())].into()));
    let mut connection = Connection::of(&guest);
    guest.prepare(0, request::READ, 0, DATA, 512);
    guest.offer(0);
    let tag = connection.take().unwrap();
    guest.memory.set_len(DATA).unwrap();
    connection.device.complete(tag, data());
    guest.memory.set_len(MEMORY_SIZE).unwrap();
    assert_eq!((guest.status(0), guest.index(USED)), (None, 0));
    assert!(connection.device.handle_message().is_err());

    let mut connection = Connection::of(&guest);
    let tag = connection.take().unwrap();
    connection.device.complete(tag, data());
    assert_eq!((guest.status(0), guest.read(DATA, 512)), (Some(0), vec![7; 512]));
}

#[test]
fn a_write_from_a_page_that_faults_is_neither_submitted_nor_answered() {
    let guest = FrontEnd::default();
    let mut connection = Connection::of(&guest);
    guest.prepare(0, request::WRITE, 0, DATA, 512);
    guest.offer(0);
    guest.memory.set_len(DATA).unwrap();
    assert_eq!((connection.take(), guest.status(0), guest.index(USED)), (None, None, 0));
    guest.memory.set_len(MEMORY_SIZE).unwrap();
    assert!(Connection::of(&guest).take().is_some());
}

#[test]
fn memory_that_has_shrunk_cannot_be_split_into_many_mappings() {
    let guest = FrontEnd::default();
    let mut connection = Connection::of(&guest);
    guest.memory.set_len(DATA).unwrap();
    let before = mappings();
    for page in (DATA..MEMORY_SIZE).step_by(2 * 4096) {
        guest.prepare(0, request::GET_SERIAL, 0, page, 20);
        guest.offer(0);
        connection.take();
    }
    assert!(mappings() < before + 50, "{before} mappings became {}", mappings());
}

#[test]
fn one_volume_cannot_take_the_address_space_that_others_need() {
    let (size, file) = (1 << 40, empty_file(1 << 40));
    let greedy = hoard(200, |connection| connection.maps(0, size, &file));
    assert!((1..=32).contains(&greedy.len()), "it has {} TiB", greedy.len());
    assert!(!Connection::new("greedy@snapshot").accepts(message::SET_LOG_BASE, &[size, 0], &file));
    assert!(Connection::new("modest").maps(0, size, &file));
    drop(greedy);
    assert!(Connection::new("greedy").maps(0, size, &file));
}

#[test]
fn one_volume_cannot_take_the_descriptors_that_others_need() {
    let limit = Rlimit { current: Some(1024), ..getrlimit(Resource::Nofile) };
    setrlimit(Resource::Nofile, limit).unwrap();
    let file = empty_file(4096);
    let fill = |connection: &mut Connection| {
        (0..10).all(|queue| connection.accepts(message::SET_VRING_CALL, &[queue], &file))
    };
    let greedy = hoard(60, fill);
    assert!((1..25).contains(&greedy.len()), "it has {} connections", greedy.len());
    assert!(fill(&mut Connection::new("modest")));
}

/// Has each of 64 volumes take all the address space that it may.
fn exhaust_the_pool() -> Vec<Connection> {
    let file = empty_file(1 << 46);
    let grab = |volume: u32| {
        let attempt = |bits: u32| {
            let mut connection = Connection::new(&volume.to_string());
            connection.maps(0, 1u64 << bits, &file).then_some(connection)
        };
        Vec::from_iter((12..46).rev().filter_map(attempt))
    };
    (0..64).flat_map(grab).collect()
}

#[test]
fn whoever_holds_many_volumes_leaves_a_large_guest_room_to_migrate() {
    let (size, file, mut guest) = (1 << 40, empty_file(1 << 40), Connection::new("large"));
    assert!(guest.maps(0, size, &file));
    let _greedy = exhaust_the_pool();
    for _ in 0..2 {
        assert!(guest.accepts(message::SET_LOG_BASE, &[size / 4096 / 8, 0], &file));
    }
}
