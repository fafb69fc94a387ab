//! A disk whose faults come from outside the program that uses it, served through FUSE.
//!
//! `MOUNT/disk` holds a file's bytes, with no page cache in between, and `MOUNT/ctl` takes
//! [`ORDERS`]. An order is in force once the write to `ctl` has returned.
//!
//! Each operation is carried out as it arrives, and only its answer is held back, as a real disk
//! is free to do. So no thread waits for a fault, operations do not queue behind one another
//! unless a limit says so, and a healthy disk adds only the trip through FUSE.

mod cache;
mod disk;
mod medium;
mod order;
mod timing;

use std::ffi::OsStr;
use std::io;
use std::num::NonZeroU64;
use std::path::Path;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, SystemTime};

use fuser::{
    Config, Errno, FallocateFlags, FileAttr, FileHandle, FileType, Filesystem, FopenFlags,
    Generation, INodeNo, KernelConfig, LockOwner, MountOption, OpenFlags, ReplyAttr, ReplyData,
    ReplyEmpty, ReplyEntry, ReplyOpen, ReplyWrite, Request, SetAttr, WriteFlags,
};

use disk::Disk;
use medium::{Buffer, Durability, Medium};
pub use order::ORDERS;
use order::Order;

const DISK: INodeNo = INodeNo(2);
const CONTROL: INodeNo = INodeNo(3);
/// Nothing about the files ever changes.
const FOREVER: Duration = Duration::from_secs(1 << 30);
/// How many operations can be at the medium at once.
const THREADS: usize = 8;
/// The kernel's default lets only twelve asynchronous operations be outstanding.
const MAX_OUTSTANDING: u16 = 32768;

struct Server(Arc<Disk>);

/// Serves `file` until `mount` is unmounted.
pub fn serve(file: &Path, mount: &Path) -> io::Result<()> {
    // Threads inherit this. The default would add 50 µs to every delay.
    rustix::thread::set_current_timer_slack(NonZeroU64::new(1))?;
    let disk = Arc::new(Disk::new(Medium::open(file)?));
    let server = Server(disk.clone());
    thread::spawn(move || disk.answer_when_due());
    let mut config = Config::default();
    config.mount_options = vec![MountOption::FSName("fault-disk".into()), MountOption::NoAtime];
    config.n_threads = Some(THREADS);
    fuser::mount(server, mount, &config)
}

impl Server {
    /// Obeys none of the lines unless all are orders.
    fn obey(&self, text: &[u8]) -> io::Result<()> {
        let orders = String::from_utf8_lossy(text).lines().map(str::parse).collect();
        let orders: Vec<Order> = Result::map_err(orders, |()| rustix::io::Errno::INVAL)?;
        orders.into_iter().try_for_each(|order| self.0.obey(order))
    }

    fn attributes(&self, ino: INodeNo) -> FileAttr {
        let size = if ino == DISK { self.0.size() } else { 0 };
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

fn finish(reply: ReplyEmpty, result: io::Result<()>) {
    match result {
        Ok(()) => reply.ok(),
        Err(error) => reply.error(error.into()),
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
        self.0.read(offset, size as usize, |result: io::Result<Buffer>| match result {
            Ok(data) => reply.data(&data),
            Err(error) => reply.error(error.into()),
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
        let reply = move |result: io::Result<()>| match result {
            Ok(()) => reply.written(length),
            Err(error) => reply.error(error.into()),
        };
        if ino != DISK {
            return reply(self.obey(data));
        }
        let is_durable = flags.0 & libc::O_DSYNC != 0;
        let durability = if is_durable { Durability::Durable } else { Durability::Cached };
        self.0.write(offset, data, durability, reply);
    }

    fn fsync(&self, _: &Request, _: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        self.0.flush(|result| finish(reply, result));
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
        self.0.discard(offset, length, |result| finish(reply, result));
    }
}
