use std::time::Duration;

use ballast_map::Time;
use ballast_runtime::fault::{self, Injector};
use ballast_runtime::{Disk, DiskError, DiskQueue, now};
use ballast_store::device::{Device, Io, IoClass, IoId, IoOp, IoResult, is_aligned};
use bytes::Bytes;
use seccompiler::{BpfProgram, SeccompAction, SeccompFilter};
use tempfile::{NamedTempFile, TempDir};

use crate::host::{Host, PATIENCE, authority};

const ON_DISK: &str = env!("CARGO_TARGET_TMPDIR");
const IN_MEMORY: &str = "/dev/shm";
const BLOCKS: u64 = 1000;

struct Rig {
    host: Host,
    queue: DiskQueue,
    file: NamedTempFile,
    sockets: TempDir,
}

impl Rig {
    fn new(directory: &str) -> Self {
        let (file, sockets) = (NamedTempFile::new_in(directory).unwrap(), TempDir::new().unwrap());
        file.as_file().set_len(BLOCKS * 4096).unwrap();
        let disk = Disk::open(file.path(), false).unwrap();
        disk.preallocate().unwrap();
        let host = Host::node(&authority(), 1);
        let injector = Injector::listen(&sockets.path().join("s"), host.reactor.waker()).unwrap();
        Self { queue: DiskQueue::new(disk, &host.reactor, Some(injector)), host, file, sockets }
    }

    fn inject(&self, command: &str) {
        fault::send(&self.sockets.path().join("s"), command).unwrap();
    }

    fn push(&mut self, id: u64, op: IoOp) {
        let class = if id.is_multiple_of(2) { IoClass::Read } else { IoClass::Apply };
        self.queue.push(now(), Io { id: IoId(id), class, op });
    }

    fn completion_by(&mut self, deadline: Time) -> Option<(IoId, IoResult)> {
        while now() < deadline {
            self.queue.kick(now());
            if let Some(completion) = self.queue.poll_completion(now()) {
                return Some(completion);
            }
            let until = deadline.min(self.queue.poll_timeout());
            self.host.reactor.wait(&mut self.host.notes, until).unwrap();
        }
        None
    }

    fn completion(&mut self) -> (IoId, IoResult) {
        self.completion_by(now() + PATIENCE).expect("a completion")
    }

    fn run(&mut self, op: IoOp) -> IoResult {
        self.push(0, op);
        self.completion().1
    }

    /// More at once than any engine runs, from memory that is not aligned.
    fn exercise(&mut self) {
        (0..BLOCKS).for_each(|block| self.push(block, write(block)));
        (0..BLOCKS).for_each(|_| _ = self.completion().1.unwrap());
        self.run(IoOp::Flush).unwrap();
        (0..BLOCKS).for_each(|block| self.push(block, read(block)));
        for _ in 0..BLOCKS {
            let (IoId(block), bytes) = self.completion();
            let bytes = bytes.unwrap();
            assert!(is_aligned(&bytes, 4096) && bytes == contents(block));
        }
        assert!(self.run(read(BLOCKS)).is_err());
    }
}

fn contents(block: u64) -> Bytes {
    (block + 1).to_le_bytes().repeat(512).into()
}

fn write(block: u64) -> IoOp {
    let parts = vec![contents(block).slice(..7), contents(block).slice(7..)];
    IoOp::Write { offset: block * 4096, parts: parts.into(), durable: block.is_multiple_of(100) }
}

fn read(block: u64) -> IoOp {
    IoOp::Read { offset: block * 4096, len: 4096 }
}

#[test]
fn a_file_on_a_disk_keeps_what_is_written() {
    Rig::new(ON_DISK).exercise();
}

#[test]
fn a_file_in_memory_keeps_what_is_written() {
    let mut rig = Rig::new(IN_MEMORY);
    assert_eq!(rig.queue.engine(), "memory");
    rig.exercise();
}

#[test]
fn threads_take_over_where_io_uring_is_forbidden() {
    // As a container would forbid it. The filter binds this thread and those that it starts.
    let filter = SeccompFilter::new(
        [(libc::SYS_io_uring_setup, vec![])].into(),
        SeccompAction::Allow,
        SeccompAction::Errno(libc::EPERM as u32),
        std::env::consts::ARCH.try_into().unwrap(),
    );
    seccompiler::apply_filter(&BpfProgram::try_from(filter.unwrap()).unwrap()).unwrap();
    let mut rig = Rig::new(ON_DISK);
    assert_ne!(rig.queue.engine(), "io_uring");
    rig.exercise();
}

#[test]
fn a_disk_has_one_owner_at_a_time() {
    let Rig { queue, file, .. } = Rig::new(ON_DISK);
    assert!(matches!(Disk::open(file.path(), true), Err(DiskError::InUse(_))));
    drop(queue);
    let mut disk = Disk::open(file.path(), true).unwrap();
    disk.write(4096, &contents(1)).unwrap();
    assert_eq!(disk.read(4096, 4096).unwrap(), contents(1));
}

#[test]
fn the_injector_stalls_slows_fails_and_flips() {
    let mut rig = Rig::new(IN_MEMORY);
    rig.inject("stall");
    rig.push(0, write(0));
    assert!(rig.completion_by(now() + Duration::from_millis(50)).is_none());
    rig.inject("heal");
    rig.completion().1.unwrap();

    for slow in ["slow 30 0 1", "limit 0 30"] {
        rig.inject(slow);
        let start = now();
        rig.run(read(0)).unwrap();
        assert!(now() - start >= Duration::from_millis(30));
        rig.inject("heal");
    }
    rig.inject("eio 1");
    assert!(rig.run(write(1)).is_err());
    rig.inject("heal");
    assert_eq!(rig.run(read(1)).unwrap(), vec![0; 4096]);
    rig.inject("flip 1");
    assert_ne!(rig.run(read(0)).unwrap(), contents(0));
    assert!(fault::send(&rig.sockets.path().join("s"), "melt").is_err());
}

/// After a failed write the cache holds clean pages that the medium lacks. No others can be staged here.
#[test]
fn opening_a_disk_drops_what_the_kernel_has_cached_of_it() {
    let file = NamedTempFile::new_in(ON_DISK).unwrap();
    std::fs::write(file.path(), [7; 64 << 10]).unwrap();
    file.as_file().sync_all().unwrap();
    let is_cached = || {
        let mut fincore = std::process::Command::new("fincore");
        let output = fincore.args(["--raw", "--noheadings", "--output=PAGES"]).arg(file.path());
        String::from_utf8(output.output().unwrap().stdout).unwrap().trim().parse::<u32>() != Ok(0)
    };
    assert!(is_cached());
    let _disk = Disk::open(file.path(), true).unwrap();
    assert!(!is_cached());
}
