//! libblkio's vhost-user-blk driver, behind a safe face. The benchmark of transports uses it too.

use std::mem::MaybeUninit;
use std::time::Duration;

use blkio::{Blkio, Blkioq, MemoryRegion, ReqFlags};

const MAX_COMPLETIONS: usize = 128;

/// A connection. Each queue has a buffer of its own, which the gateway can see.
pub struct Disk {
    pub queues: Vec<Queue>,
    pub driver: Blkio,
}

pub struct Queue {
    pub ring: Blkioq,
    region: MemoryRegion,
}

// SAFETY: a queue is meant to be moved to the one thread that uses it.
unsafe impl Send for Queue {}

impl Disk {
    pub fn open(socket: &str, queues: i32, buffer_len: usize) -> blkio::Result<Self> {
        let mut driver = Blkio::new("virtio-blk-vhost-user")?;
        driver.set_str("path", socket)?;
        driver.connect()?;
        driver.set_i32("num-queues", queues)?;
        driver.set_i32("queue-size", 512)?;
        let queues = driver.start()?.queues.into_iter().map(|ring| {
            let region = driver.alloc_mem_region(buffer_len)?;
            driver.map_mem_region(&region).map(|()| Queue { ring, region })
        });
        Ok(Self { queues: queues.collect::<blkio::Result<_>>()?, driver })
    }
}

impl Queue {
    pub fn buffer(&mut self) -> &mut [u8] {
        // SAFETY: the region is mapped for as long as the process lives, and is this queue's alone.
        unsafe { std::slice::from_raw_parts_mut(self.region.addr as *mut u8, self.region.len) }
    }

    /// Requests are known by `at`, the place of their data in the buffer.
    pub fn read(&mut self, offset: u64, at: usize, len: usize) {
        let data = self.buffer()[at..at + len].as_mut_ptr();
        self.ring.read(offset, data, len, at, ReqFlags::empty());
    }

    pub fn write(&mut self, offset: u64, at: usize, len: usize) {
        let data = self.buffer()[at..at + len].as_ptr();
        self.ring.write(offset, data, len, at, ReqFlags::empty());
    }

    /// Submits what is queued, and waits for one request or more. Says of each if it succeeded.
    pub fn wait(&mut self) -> Vec<(usize, bool)> {
        let mut done = [const { MaybeUninit::uninit() }; MAX_COMPLETIONS];
        let count =
            self.ring.do_io(&mut done, 1, Some(&mut Duration::from_secs(120)), None).unwrap();
        // SAFETY: `do_io` has filled that many.
        let done = done[..count].iter().map(|done| unsafe { done.assume_init_ref() });
        done.map(|done| (done.user_data, done.ret == 0)).collect()
    }
}
