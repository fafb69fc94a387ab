//! A disk whose faults come from outside the program that uses it, served through FUSE.
//!
//! `MOUNT/disk` holds a file's bytes, with no page cache in between, and `MOUNT/ctl` takes
//! [`ORDERS`]. An order is in force once the write to `ctl` has returned.
//!
//! Each operation is carried out as it arrives, and only its answer is held back, as a real disk
//! is free to do. So no thread waits for a fault, operations do not queue behind one another
//! unless a limit says so, and a healthy disk adds only the trip through FUSE.

mod medium;
mod timing;

use std::ffi::OsStr;
use std::io;
use std::num::NonZeroU64;
use std::path::Path;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use fuser::{
    Config, Errno, FallocateFlags, FileAttr, FileHandle, FileType, Filesystem, FopenFlags,
    Generation, INodeNo, KernelConfig, LockOwner, MountOption, OpenFlags, ReplyAttr, ReplyData,
    ReplyEmpty, ReplyEntry, ReplyOpen, ReplyWrite, Request, SetAttr, WriteFlags,
};
use rustix::io::ReadWriteFlags;

use medium::Medium;
pub use timing::ORDERS;
use timing::{Operation, Order, Timing};

const DISK: INodeNo = INodeNo(2);
const CONTROL: INodeNo = INodeNo(3);
/// Nothing about the files ever changes.
const FOREVER: Duration = Duration::from_secs(1 << 30);
/// How many operations can be at the medium at once.
const THREADS: usize = 8;
/// The kernel's default lets only twelve asynchronous operations be outstanding.
const MAX_OUTSTANDING: u16 = 32768;

type Answer = Box<dyn FnOnce() + Send>;

struct Server {
    medium: Medium,
    queue: Arc<Queue>,
}

/// The answers that are being held back.
struct Queue {
    start: Instant,
    timing: Mutex<Timing<Answer>>,
    /// Signalled when the next answer may be due sooner than it was.
    sooner: Condvar,
}

/// Serves `file` until `mount` is unmounted.
pub fn serve(file: &Path, mount: &Path) -> io::Result<()> {
    // Threads inherit this. The default would add 50 µs to every delay.
    rustix::thread::set_current_timer_slack(NonZeroU64::new(1))?;
    let timing = Mutex::new(Timing::new(rand::random()));
    let queue = Arc::new(Queue { start: Instant::now(), timing, sooner: Condvar::new() });
    let server = Server { medium: Medium::open(file)?, queue: queue.clone() };
    thread::spawn(move || queue.answer_when_due());
    let mut config = Config::default();
    config.mount_options = vec![MountOption::FSName("fault-disk".into()), MountOption::NoAtime];
    config.n_threads = Some(THREADS);
    fuser::mount(server, mount, &config)
}

impl Queue {
    fn timing(&self) -> MutexGuard<'_, Timing<Answer>> {
        self.timing.lock().expect("not poisoned")
    }

    fn answer_when_due(&self) {
        loop {
            let (mut timing, now) = (self.timing(), self.start.elapsed());
            if let Some(answer) = timing.release(now) {
                drop(timing);
                answer();
            } else {
                let wait = timing.next_due().map_or(FOREVER, |due| due - now);
                drop(self.sooner.wait_timeout(timing, wait));
            }
        }
    }

    fn obey(&self, text: &[u8]) -> Result<(), ()> {
        let lines = str::from_utf8(text).map_err(drop)?.lines();
        let orders: Vec<Order> = lines.map(str::parse).collect::<Result<_, _>>()?;
        orders.into_iter().for_each(|order| self.timing().obey(order, self.start.elapsed()));
        self.sooner.notify_one();
        Ok(())
    }
}

impl Server {
    /// Does `work` now, unless the operation is to fail, and passes its result on when that is due.
    fn perform<T: Send + 'static>(
        &self,
        operation: Operation,
        work: impl FnOnce(&Medium) -> io::Result<T>,
        reply: impl FnOnce(Result<T, Errno>) + Send + 'static,
    ) {
        let fails = self.queue.timing().fails();
        let result = if fails { Err(Errno::EIO) } else { work(&self.medium).map_err(Errno::from) };
        let mut timing = self.queue.timing();
        let Some(due) = timing.arrive(operation, self.queue.start.elapsed()) else {
            drop(timing);
            return reply(result);
        };
        timing.hold(due, operation, Box::new(move || reply(result)));
        let is_next = timing.next_due() == Some(due);
        drop(timing);
        if is_next {
            self.queue.sooner.notify_one();
        }
    }

    fn attributes(&self, ino: INodeNo) -> FileAttr {
        let size = if ino == DISK { self.medium.size() } else { 0 };
        let (kind, perm) = match ino {
            INodeNo::ROOT => (FileType::Directory, 0o755),
            _ => (FileType::RegularFile, 0o644),
        };
        FileAttr {
            ino,
            size,
            blocks: size / 512,
            atime: SystemTime::UNIX_EPOCH,
            mtime: SystemTime::UNIX_EPOCH,
            ctime: SystemTime::UNIX_EPOCH,
            crtime: SystemTime::UNIX_EPOCH,
            kind,
            perm,
            nlink: 1,
            uid: rustix::process::getuid().as_raw(),
            gid: rustix::process::getgid().as_raw(),
            rdev: 0,
            blksize: 4096,
            flags: 0,
        }
    }
}

fn finish(reply: ReplyEmpty, result: Result<(), Errno>) {
    match result {
        Ok(()) => reply.ok(),
        Err(errno) => reply.error(errno),
    }
}

impl Filesystem for Server {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        let refused = |_| io::Error::other("FUSE allows too few outstanding operations");
        config.set_max_background(MAX_OUTSTANDING).map_err(refused)?;
        config.set_congestion_threshold(MAX_OUTSTANDING).map_err(refused)?;
        Ok(())
    }

    fn lookup(&self, _: &Request, _: INodeNo, name: &OsStr, reply: ReplyEntry) {
        match name.to_str() {
            Some("disk") => reply.entry(&FOREVER, &self.attributes(DISK), Generation(0)),
            Some("ctl") => reply.entry(&FOREVER, &self.attributes(CONTROL), Generation(0)),
            _ => reply.error(Errno::ENOENT),
        }
    }

    fn getattr(&self, _: &Request, ino: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        reply.attr(&FOREVER, &self.attributes(ino));
    }

    /// Like a block device, both files ignore an attempt to truncate them.
    fn setattr(
        &self,
        _: &Request,
        ino: INodeNo,
        _: SetAttr,
        _: Option<FileHandle>,
        _: bool,
        reply: ReplyAttr,
    ) {
        reply.attr(&FOREVER, &self.attributes(ino));
    }

    fn open(&self, _: &Request, _: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        let flags = FopenFlags::FOPEN_DIRECT_IO | FopenFlags::FOPEN_PARALLEL_DIRECT_WRITES;
        reply.opened(FileHandle(0), flags | FopenFlags::FOPEN_NOFLUSH);
    }

    fn read(
        &self,
        _: &Request,
        ino: INodeNo,
        _: FileHandle,
        offset: u64,
        size: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        if ino != DISK {
            return reply.data(&[]);
        }
        let length = size as usize;
        let read = |medium: &Medium| medium.read(offset, length);
        self.perform(Operation::Read(length), read, |result| match result {
            Ok(data) => reply.data(&data),
            Err(errno) => reply.error(errno),
        });
    }

    fn write(
        &self,
        _: &Request,
        ino: INodeNo,
        _: FileHandle,
        offset: u64,
        data: &[u8],
        _: WriteFlags,
        flags: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        let length = u32::try_from(data.len()).expect("FUSE counts a write's bytes in 32 bits");
        let reply = move |result| match result {
            Ok(()) => reply.written(length),
            Err(errno) => reply.error(errno),
        };
        if ino != DISK {
            return reply(self.queue.obey(data).map_err(|()| Errno::EINVAL));
        }
        let is_durable = flags.0 & libc::O_DSYNC != 0;
        let flags = if is_durable { ReadWriteFlags::DSYNC } else { ReadWriteFlags::empty() };
        self.perform(Operation::Write(data.len()), |it| it.write(offset, data, flags), reply);
    }

    fn fsync(&self, _: &Request, _: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        self.perform(Operation::Flush, Medium::flush, |result| finish(reply, result));
    }

    fn fallocate(
        &self,
        _: &Request,
        ino: INodeNo,
        _: FileHandle,
        offset: u64,
        length: u64,
        mode: FallocateFlags,
        reply: ReplyEmpty,
    ) {
        let zeroing = FallocateFlags::FALLOC_FL_PUNCH_HOLE | FallocateFlags::FALLOC_FL_ZERO_RANGE;
        if ino != DISK || !mode.intersects(zeroing) {
            // A disk has all of its blocks already.
            return reply.ok();
        }
        let discard = |medium: &Medium| medium.discard(offset, length);
        self.perform(Operation::Write(0), discard, |result| finish(reply, result));
    }
}
