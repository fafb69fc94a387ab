//! A device on its own, mostly with descriptors and memory that no real driver would give it.

use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;

use ballast_gateway::{Answer, Command, Segment};
use ballast_vhost::front_end::{
    AVAILABLE, Descriptor, FrontEnd, INDIRECT, MEMORY_SIZE, MIGRATING, NEXT, RING_SIZE, USED,
    WRITABLE, message, request, tell,
};
use ballast_vhost::{Device, Taken};

const DATA: u64 = 0x1000;

fn connect(guest: &FrontEnd) -> (UnixStream, Device) {
    connect_to("disk", guest)
}

fn connect_to(name: &str, guest: &FrontEnd) -> (UnixStream, Device) {
    let (socket, theirs) = UnixStream::pair().unwrap();
    guest.introduce(&socket);
    let mut device = Device::new(theirs.into(), name.into(), 1 << 30);
    while device.handle_message().unwrap() {}
    (socket, device)
}

#[track_caller]
fn take(device: &mut Device) -> (u64, Command) {
    match device.take(|_| true) {
        Taken::Command(tag, command) => (tag, command),
        other => panic!("{other:?}"),
    }
}

fn offer(guest: &FrontEnd, head: u16, kind: u32, sector: u64) {
    guest.prepare(head, kind, sector, DATA, 512);
    guest.offer(head);
}

#[test]
fn a_request_is_beyond_the_guests_reach_once_it_is_taken() {
    let guest = FrontEnd::default();
    let (_socket, mut device) = connect(&guest);
    guest.write(DATA, &[1; 512]);
    offer(&guest, 0, request::WRITE, 2);
    offer(&guest, 3, request::READ, 2);
    let ((_, write), (read, _)) = (take(&mut device), take(&mut device));

    guest.write(DATA, &[2; 512]);
    guest.describe(4, Descriptor { address: 2 * DATA, len: u32::MAX, flags: WRITABLE, next: 0 });
    assert_eq!(write, Command::Write { offset: 1024, data: vec![1; 512].into() });
    device.complete(read, Ok(Answer::Read([Segment::Data(vec![3; 512].into())].into())));
    assert_eq!((guest.read(DATA, 512), guest.read(2 * DATA, 1)), (vec![3; 512], vec![0]));
}

#[test]
fn a_malformed_chain_halts_its_queue_and_none_of_it_is_written() {
    let part = Descriptor { address: DATA, len: 512, flags: NEXT, next: 2 };
    for spoilt in [
        Descriptor { next: 1, ..part },
        Descriptor { next: RING_SIZE, ..part },
        Descriptor { address: MEMORY_SIZE - 511, ..part },
        Descriptor { address: u64::MAX - 100, ..part },
        Descriptor { flags: NEXT | WRITABLE, next: 0, ..part },
        // A table whose first entry is this descriptor itself.
        Descriptor { address: 16, flags: INDIRECT, ..part },
    ] {
        let guest = FrontEnd::default();
        let (_socket, mut device) = connect(&guest);
        offer(&guest, 0, request::WRITE, 0);
        guest.describe(1, spoilt);
        offer(&guest, 3, request::WRITE, 0);
        assert!(matches!(device.take(|_| true), Taken::Nothing), "{spoilt:?}");
        assert!(matches!(device.take(|_| true), Taken::Nothing), "{spoilt:?}");
    }
}

#[test]
fn a_request_that_makes_no_sense_fails_and_the_queue_goes_on() {
    let guest = FrontEnd::default();
    let (_socket, mut device) = connect(&guest);
    let (failed, unsupported) = (Some(1), Some(2));
    for (kind, sector, len, status) in [
        (request::WRITE, 0, 513, failed),
        (request::READ, 0, 0, failed),
        (request::READ, u64::MAX / 256, 512, failed),
        (request::DISCARD, 0, 15, failed),
        (request::DISCARD, 0, 32, unsupported),
        (99, 0, 512, unsupported),
    ] {
        guest.prepare(0, kind, sector, DATA, len);
        guest.offer(0);
        assert!(matches!(device.take(|_| true), Taken::Refused));
        assert_eq!(guest.status(0), status, "{kind} of {len}");
    }
}

#[test]
fn a_write_past_the_end_is_refused_before_it_costs_any_memory() {
    let guest = FrontEnd::default();
    let (_socket, mut device) = connect(&guest);
    for sector in [(1 << 21) - 7, 1 << 40] {
        guest.prepare(0, request::WRITE, sector, DATA, 4096);
        guest.offer(0);
        assert!(matches!(device.take(|cost| cost == 0), Taken::Refused));
        assert_eq!(guest.status(0), Some(1));
    }
}

#[test]
fn so_is_a_write_to_a_snapshot() {
    let guest = FrontEnd::default();
    let (_socket, mut device) = connect_to("disk@monday", &guest);
    offer(&guest, 0, request::WRITE, 0);
    assert!(matches!(device.take(|cost| cost == 0), Taken::Refused));
}

#[test]
fn a_guest_cannot_have_more_under_way_than_its_ring_holds() {
    let guest = FrontEnd::default();
    let (_socket, mut device) = connect(&guest);
    let mut taken = 0;
    for _ in 0..10 * RING_SIZE {
        offer(&guest, 0, request::READ, 0);
        taken += u16::from(matches!(device.take(|_| true), Taken::Command(..)));
    }
    assert_eq!(taken, RING_SIZE);
}

#[test]
fn a_request_that_is_not_admitted_stays_in_the_ring() {
    let guest = FrontEnd::default();
    let (_socket, mut device) = connect(&guest);
    offer(&guest, 0, request::READ, 7);
    assert!(matches!(device.take(|cost| cost < 512), Taken::Blocked));
    assert_eq!(take(&mut device).1, Command::Read { offset: 7 * 512, len: 512 });
}

#[test]
fn memory_that_shrinks_under_the_device_does_not_end_the_process() {
    let guest = FrontEnd::default();
    let (_socket, mut device) = connect(&guest);
    offer(&guest, 0, request::READ, 0);
    let (tag, _) = take(&mut device);
    guest.memory.set_len(0).unwrap();
    device.complete(tag, Ok(Answer::Read([Segment::Hole(512)].into())));
    device.announce();
    device.take(|_| true);
}

#[test]
fn a_queue_is_not_said_to_have_stopped_until_it_has_drained() {
    let guest = FrontEnd::default();
    let (socket, mut device) = connect(&guest);
    offer(&guest, 0, request::WRITE, 0);
    let (tag, _) = take(&mut device);
    offer(&guest, 3, request::WRITE, 1);
    tell(&socket, message::GET_VRING_BASE, &[0; 8], None);
    while device.handle_message().unwrap() {}
    assert!(device.is_stopping() && matches!(device.take(|_| true), Taken::Nothing));

    device.complete(tag, Ok(Answer::Done));
    while device.handle_message().unwrap() {}
    let mut reply = [0; 20];
    std::io::Read::read_exact(&mut &socket, &mut reply).unwrap();
    assert_eq!(reply[16..], 1u32.to_ne_bytes(), "the second request is left for a successor");
}

#[test]
fn the_next_life_does_exactly_what_was_left_undone() {
    let guest = FrontEnd::default();
    let (_socket, mut device) = connect(&guest);
    (0..4).for_each(|request| offer(&guest, 3 * request, request::READ, request.into()));
    let tags = [(); 3].map(|()| take(&mut device).0);
    device.complete(tags[1], Ok(Answer::Read([Segment::Hole(512)].into())));

    let (_socket, mut device) = connect(&guest);
    let mut sectors = [(); 3].map(|()| match take(&mut device) {
        (tag, Command::Read { offset, .. }) => {
            device.complete(tag, Ok(Answer::Read([Segment::Hole(512)].into())));
            offset / 512
        }
        other => panic!("{other:?}"),
    });
    sectors.sort_unstable();
    assert_eq!(sectors, [0, 2, 3]);
    assert!(matches!(device.take(|_| true), Taken::Nothing));
    assert_eq!(guest.index(USED), guest.index(AVAILABLE));
}

#[test]
fn every_page_that_the_device_changes_is_logged_for_a_migration() {
    let (guest, log) = (FrontEnd::default(), FrontEnd::default());
    let (socket, mut device) = connect(&guest);
    let length_and_offset = [MEMORY_SIZE, 0].map(u64::to_ne_bytes);
    tell(
        &socket,
        message::SET_LOG_BASE,
        length_and_offset.as_flattened(),
        Some(log.memory.as_fd()),
    );
    tell(&socket, message::SET_FEATURES, &MIGRATING.to_ne_bytes(), None);
    while device.handle_message().unwrap() {}
    guest.prepare(0, request::READ, 0, 10 * 4096 - 512, 1024);
    guest.prepare(3, request::WRITE, 0, 20 * 4096, 1024);
    [0, 3].into_iter().for_each(|head| guest.offer(head));
    let ((read, _), (write, _)) = (take(&mut device), take(&mut device));
    device.complete(read, Ok(Answer::Read([Segment::Hole(1024)].into())));
    device.complete(write, Ok(Answer::Done));
    // The rings and statuses are in page 0, and the read straddles pages 9 and 10.
    assert_eq!(log.read(0, 4), [0b1, 0b110, 0, 0]);
}

#[test]
fn a_snapshot_is_offered_as_a_read_only_disk() {
    for (name, is_read_only) in [("disk", false), ("disk@1", true)] {
        let (mut socket, mut device) = connect_to(name, &FrontEnd::default());
        tell(&socket, message::GET_FEATURES, &[], None);
        while device.handle_message().unwrap() {}
        let mut reply = [0; 20];
        std::io::Read::read_exact(&mut socket, &mut reply).unwrap();
        assert_eq!(reply[12] & 1 << 5 != 0, is_read_only);
    }
}

#[test]
fn a_disk_that_is_plugged_in_again_on_its_old_socket_is_served() {
    let guest = FrontEnd::default();
    let (socket, mut device) = connect(&guest);
    tell(&socket, message::GET_VRING_BASE, &[0; 8], None);
    tell(&socket, message::SET_OWNER, &[], None);
    guest.introduce(&socket);
    while device.handle_message().unwrap() {}
    offer(&guest, 0, request::READ, 2);
    assert_eq!(take(&mut device).1, Command::Read { offset: 1024, len: 512 });
}

#[test]
fn a_front_end_that_waits_for_the_size_is_told_before_its_device_is_saved() {
    let (mut socket, theirs) = UnixStream::pair().unwrap();
    let mut device = Device::unopened(theirs.into(), "disk".into(), ballast_vhost::Slots::Offered);
    tell(&socket, message::GET_CONFIG, &[0, 8, 0, 0, 0].map(u32::to_ne_bytes).concat(), None);
    while device.handle_message().unwrap() {}
    device.resize(1 << 30);
    device.save().unwrap();
    socket.set_nonblocking(true).unwrap();
    std::io::Read::read_exact(&mut socket, &mut [0; 32]).unwrap();
}
