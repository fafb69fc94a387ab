//! A guest that migrates while its gateway dies or restarts.

use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;

use ballast_cast::Cast;
use ballast_gateway::{Answer, Command, CommandError, Segment};
use ballast_vhost::front_end::{
    AVAILABLE, FEATURES, FrontEnd, MEMORY_SIZE, MIGRATING, RING_SIZE, USED, message, request, tell,
};
use ballast_vhost::{Device, Taken};

const DATA: u64 = 0x1000;
const LOG_BYTES: usize = 32;

fn connect(introduce: impl FnOnce(&UnixStream)) -> (UnixStream, Device) {
    let (socket, theirs) = UnixStream::pair().unwrap();
    introduce(&socket);
    let mut device = Device::new(theirs.into(), "disk".into(), 1 << 30);
    while device.handle_message().unwrap() {}
    (socket, device)
}

/// Nothing but the guest's memory reaches the target.
fn migrate(source: &FrontEnd) -> FrontEnd {
    let target = FrontEnd::default();
    target.write(0, &source.read(0, MEMORY_SIZE.exact::<usize>()));
    target
}

fn give_log(socket: &UnixStream, device: &mut Device) -> FrontEnd {
    let log = FrontEnd::default();
    let place = [LOG_BYTES as u64, 0].map(u64::to_ne_bytes);
    tell(socket, message::SET_LOG_BASE, place.as_flattened(), Some(log.memory.as_fd()));
    tell(socket, message::SET_FEATURES, &MIGRATING.to_ne_bytes(), None);
    while device.handle_message().unwrap() {}
    log
}

/// Each write goes to the sector whose number is that of its head.
fn offer(guest: &FrontEnd, head: u16) {
    guest.prepare(head, request::WRITE, head.into(), DATA, 512);
    guest.offer(head);
}

/// The head and tag of every request that can be taken.
fn take_all(device: &mut Device) -> Vec<(u16, u64)> {
    let take = || match device.take(|_| true) {
        Taken::Command(tag, Command::Write { offset, .. }) => {
            Some(((offset / 512).exact::<u16>(), tag))
        }
        Taken::Nothing => None,
        other => panic!("{other:?}"),
    };
    std::iter::from_fn(take).collect()
}

#[test]
fn the_target_does_exactly_what_a_dead_gateway_left_undone() {
    let mut guest = FrontEnd::default();
    let mut unanswered = vec![0, 3, 6, 9, 12];
    unanswered.iter().for_each(|&head| offer(&guest, head));
    // The first request is overtaken for several laps of the ring.
    for round in 0..4 * usize::from(RING_SIZE) {
        let (_socket, mut device) = connect(|socket| guest.introduce(socket));
        let mut taken = take_all(&mut device);
        taken.sort_unstable();
        assert_eq!(Vec::from_iter(taken.iter().map(|&(head, _)| head)), unanswered, "{round}");
        let (head, tag) = taken[1 + round % 4];
        device.complete(tag, Ok(Answer::Done));
        assert_eq!(guest.status(head), Some(0));
        offer(&guest, head);
        guest = migrate(&guest);
    }

    let (_socket, mut device) = connect(|socket| guest.introduce(socket));
    for (head, tag) in take_all(&mut device) {
        device.complete(tag, Ok(Answer::Done));
        let place = u64::from((guest.index(USED) - 1) % RING_SIZE);
        let element = [head.into(), 1].map(u32::to_le_bytes);
        assert_eq!(guest.read(USED + 4 + 8 * place, 8), element.as_flattened());
        unanswered.retain(|&other| other != head);
    }
    assert!(unanswered.is_empty() && guest.index(USED) == guest.index(AVAILABLE));
}

#[test]
fn a_gateway_that_starts_during_a_migration_has_every_page_sent_again() {
    let guest = FrontEnd::default();
    let (socket, mut device) = connect(|socket| {
        tell(socket, message::SET_FEATURES, &MIGRATING.to_ne_bytes(), None);
        guest.introduce(socket);
    });
    assert_eq!(give_log(&socket, &mut device).read(0, LOG_BYTES), [u8::MAX; LOG_BYTES]);
}

#[test]
fn a_migration_that_loses_no_gateway_sends_no_page_again_even_over_a_reload() {
    let guest = FrontEnd::default();
    let (socket, mut device) = connect(|socket| guest.introduce(socket));
    let log = give_log(&socket, &mut device);
    let (_socket, mut next) = connect(|_| ());
    next.restore(device.save().unwrap()).unwrap();
    while next.handle_message().unwrap() {}
    // The first page holds the rings.
    assert_eq!(log.read(0, LOG_BYTES), [&[1][..], &[0; LOG_BYTES - 1]].concat());
}

/// A guest whose migration has begun.
struct Migrating {
    guest: FrontEnd,
    socket: UnixStream,
    device: Device,
    log: FrontEnd,
}

impl Migrating {
    fn new(guest: FrontEnd) -> Self {
        let (socket, mut device) = connect(|socket| guest.introduce(socket));
        let log = give_log(&socket, &mut device);
        Self { guest, socket, device, log }
    }

    /// With a read that has filled the second and third pages.
    fn after_a_read() -> Self {
        let mut it = Self::new(FrontEnd::default());
        it.guest.prepare(0, request::READ, 0, DATA, 8192);
        it.guest.offer(0);
        it.serve();
        assert_eq!(it.guest.read(DATA, 8192), [7; 8192]);
        it
    }

    fn serve(&mut self) {
        let Taken::Command(tag, command) = self.device.take(|_| true) else { panic!("no request") };
        let answer = match command {
            Command::Read { len, .. } => {
                Answer::Read([Segment::Data(vec![7; len as usize].into())].into_iter().collect())
            }
            _ => Answer::Done,
        };
        self.device.complete(tag, Ok(answer));
    }

    fn tell(&mut self, kind: u32, word: u64) {
        tell(&self.socket, kind, &word.to_ne_bytes(), None);
        while self.device.handle_message().unwrap() {}
    }

    /// Clears these marks of the first eight pages, as the front end does when it collects them.
    fn collect(&self, marks: u8) {
        self.log.write(0, &[self.log.read(0, 1)[0] & !marks]);
    }

    fn answers(&mut self) -> u16 {
        assert!(matches!(self.device.take(|_| true), Taken::Nothing));
        self.guest.index(USED)
    }
}

#[test]
fn a_read_is_answered_only_when_the_front_end_has_collected_every_page_that_it_changed() {
    for last in [0b001, 0b010, 0b100] {
        let mut source = Migrating::after_a_read();
        source.collect(!last);
        assert_eq!(source.answers(), 0);
        assert!(source.device.has_withheld_answers());
        source.collect(last);
        assert_eq!(source.answers(), 1);
        assert_eq!(source.guest.read(USED + 4, 8), [0, 8193].map(u32::to_le_bytes).concat());
        assert!(!source.device.has_withheld_answers());
    }
}

#[test]
fn or_when_the_migration_is_cancelled() {
    let mut source = Migrating::after_a_read();
    assert_eq!(source.answers(), 0);
    source.tell(message::SET_FEATURES, FEATURES);
    source.tell(message::SET_FEATURES, MIGRATING);
    assert_eq!(source.answers(), 1);
}

#[test]
fn a_new_log_does_not_pass_for_one_that_has_been_collected() {
    let mut source = Migrating::after_a_read();
    source.log = give_log(&source.socket, &mut source.device);
    assert_eq!(source.answers(), 0);
    source.collect(u8::MAX);
    assert_eq!(source.answers(), 1);
}

/// The front end could lose its socket before it has stopped the other queues and read the log.
#[test]
fn a_queue_stops_with_a_withheld_answer_owed_and_the_target_reads_again() {
    let mut source = Migrating::after_a_read();
    source.tell(message::GET_VRING_BASE, 0);
    assert!(!source.device.is_stopping());
    source.collect(u8::MAX);
    assert_eq!(source.answers(), 0);

    let mut target = Migrating::new(migrate(&source.guest));
    target.tell(message::SET_FEATURES, FEATURES);
    target.serve();
    assert_eq!(target.answers(), 1);
}

#[test]
fn a_reload_loses_no_withheld_answer() {
    let mut source = Migrating::after_a_read();
    let steps = source.device.save().unwrap();
    (source.socket, source.device) = connect(|_| ());
    source.device.restore(steps).unwrap();
    source.serve();
    assert_eq!(source.answers(), 0);
    source.collect(u8::MAX);
    assert_eq!(source.answers(), 1);
}

#[test]
fn a_write_waits_only_if_its_status_has_changed_the_guests_memory() {
    let mut source = Migrating::new(FrontEnd::default());
    offer(&source.guest, 0);
    source.serve();
    assert_eq!(source.answers(), 0);

    // The next gateway finds the status in place, but the mark has gone with the old log.
    let mut source = Migrating::new(source.guest);
    assert!(matches!(source.device.take(|_| true), Taken::Answered));
    assert_eq!(source.answers(), 0);
    source.collect(u8::MAX);
    assert_eq!(source.answers(), 1);

    source.guest.offer(0);
    source.serve();
    assert_eq!(source.answers(), 2);
}

/// On a shared volume another client may have read that write, and overwritten it.
#[test]
fn a_write_whose_answer_is_withheld_is_not_done_again() {
    let mut source = Migrating::new(FrontEnd::default());
    [0, 3, 6].into_iter().for_each(|head| offer(&source.guest, head));
    source.guest.write(FrontEnd::status_at(6), &[0]);
    let taken = take_all(&mut source.device);
    source.device.complete(taken[1].1, Err(CommandError::NoSpace));
    // The last is answered at once, which moves the first's place in the used ring.
    [0, 2].into_iter().for_each(|it| _ = source.device.complete(taken[it].1, Ok(Answer::Done)));
    assert_eq!(source.answers(), 1);

    let steps = source.device.save().unwrap();
    (source.socket, source.device) = connect(|_| ());
    source.device.restore(steps).unwrap();
    let is_repeated = |taken| match taken {
        Taken::Command(tag, Command::Write { offset, .. }) => Some((tag, offset / 512)),
        _ => None,
    };
    let repeated = Vec::from_iter((0..2).filter_map(|_| is_repeated(source.device.take(|_| true))));
    let [(tag, 3)] = repeated[..] else { panic!("only the failed write is due: {repeated:?}") };
    source.device.complete(tag, Ok(Answer::Done));
    source.tell(message::GET_VRING_BASE, 0);
    assert_eq!(source.answers(), 1);

    let target = migrate(&source.guest);
    [0, 3].into_iter().for_each(|head| target.write(FrontEnd::status_at(head), &[0xff]));
    let (_socket, mut device) = connect(|socket| target.introduce(socket));
    (0..2).for_each(|_| assert!(matches!(device.take(|_| true), Taken::Answered)));
    assert_eq!((target.index(USED), target.status(0), target.status(3)), (3, Some(0), Some(0)));

    offer(&target, 0);
    assert_eq!(take_all(&mut device).len(), 1, "a new write was taken for done");
}
