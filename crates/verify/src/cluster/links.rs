//! Links that are narrow or long. Both divert packets as they arrive on the cluster's loopback,
//! since a sender would be told of a drop on the way out. NBD's own traffic is left alone.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::num::NonZeroU64;
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, poll};

use super::{Cluster, Result, output_of};

/// How many packets wait for a narrow link before more are dropped.
const QUEUE_PACKETS: u32 = 500;
const MAX_PACKET: usize = 65535;
/// How soon an idle delay line notices that its cluster has gone.
const IDLE: Duration = Duration::from_millis(100);
const DELAY_DEVICE: &str = "delay";
/// Each also does the kernel's work of receiving. A flow keeps to one, and so stays in order.
const DELAY_THREADS: usize = 4;
const SPARE_NBD: [&str; 3] = [
    "qdisc replace dev lo ingress",
    "filter add dev lo ingress protocol ip prio 1 u32 match ip src 127.0.0.1 flowid 1:1",
    "filter add dev lo ingress protocol ip prio 1 u32 match ip dst 127.0.0.1 flowid 1:1",
];

/// Holds packets back for as long as it lives. Many kernels lack `netem`, so a few threads
/// read them from a TUN device and later write them back.
pub struct DelayLine {
    over: Arc<AtomicBool>,
}

impl Cluster {
    /// Puts each set of processes behind a link of its own, with this rate in each direction.
    /// Traffic within a set stays unlimited. A cluster's links can be shaped only once.
    pub fn narrow(&self, machines: &[Vec<String>], mbit: u32) -> Result<()> {
        self.network.require_private()?;
        ip("link add narrow up mtu 9000 txqueuelen 10000 type ifb")?;
        let mut orders = Vec::from(SPARE_NBD.map(String::from));
        orders.push("qdisc add dev narrow root handle 1: htb".into());
        let on_arrival = "filter add dev lo ingress protocol ip";
        let mut classes = 10..;
        for names in machines {
            let hosts = self.hosts(names)?;
            for (one, other) in hosts.iter().flat_map(|a| hosts.iter().map(move |b| (a, b))) {
                let within = format!("match ip src {one} match ip dst {other}");
                orders.push(format!("{on_arrival} prio 1 u32 {within} flowid 1:1"));
            }
            for (end, class) in ["dst", "src"].into_iter().zip(classes.by_ref()) {
                let rate = format!("htb rate {mbit}mbit quantum 9000");
                orders.push(format!("class add dev narrow parent 1: classid 1:{class} {rate}"));
                orders.push(format!(
                    "qdisc add dev narrow parent 1:{class} pfifo limit {QUEUE_PACKETS}"
                ));
                // A packet between two narrow links queues only for its receiver's.
                let priority = if end == "dst" { 1 } else { 2 };
                for matches in hosts.iter().map(|host| format!("u32 match ip {end} {host}")) {
                    let sort = "filter add dev narrow parent 1: protocol ip";
                    orders.push(format!("{sort} prio {priority} {matches} flowid 1:{class}"));
                    let divert = "action mirred egress redirect dev narrow";
                    orders.push(format!("{on_arrival} prio 2 {matches} {divert}"));
                }
            }
        }
        self.tc(&orders)
    }

    /// Makes every round trip between two daemons take so much longer.
    pub fn lengthen_links(&self, round_trip: Duration) -> Result<DelayLine> {
        self.network.require_private()?;
        let queues = (0..DELAY_THREADS).map(|_| open_tun(DELAY_DEVICE));
        let queues = queues.collect::<io::Result<Vec<_>>>()?;
        ip(&format!("link set {DELAY_DEVICE} up mtu {MAX_PACKET} txqueuelen 30000"))?;
        // Packets between loopback addresses will come in through the device.
        for (setting, value) in [("route_localnet", "1"), ("accept_local", "1"), ("rp_filter", "0")]
        {
            for scope in ["all", DELAY_DEVICE] {
                fs::write(format!("/proc/sys/net/ipv4/conf/{scope}/{setting}"), value)?;
            }
        }
        let over = Arc::new(AtomicBool::new(false));
        for queue in queues {
            let over = over.clone();
            thread::spawn(move || {
                carry(queue, round_trip / 2, &over).expect("the delay line works")
            });
        }
        let line = DelayLine { over };
        let mut orders = Vec::from(SPARE_NBD.map(String::from));
        let divert = format!("match u32 0 0 action mirred egress redirect dev {DELAY_DEVICE}");
        orders.push(format!("filter add dev lo ingress protocol ip prio 2 u32 {divert}"));
        self.tc(&orders)?;
        Ok(line)
    }

    /// Undoes both [`Cluster::narrow`] and [`Cluster::lengthen_links`], if either was done.
    pub fn restore_links(&self) -> Result<()> {
        self.network.require_private()?;
        self.tc(&[SPARE_NBD[0].into(), "qdisc del dev lo ingress".into()])
    }

    fn tc(&self, orders: &[String]) -> Result<()> {
        let batch = self.scratch("tc.batch");
        fs::write(&batch, orders.join("\n") + "\n")?;
        output_of(Command::new("tc").arg("-batch").arg(batch)).map(drop)
    }
}

impl Drop for DelayLine {
    fn drop(&mut self) {
        self.over.store(true, Relaxed);
    }
}

fn ip(line: &str) -> Result<()> {
    output_of(Command::new("ip").args(line.split(' '))).map(drop)
}

fn open_tun(name: &str) -> io::Result<File> {
    let mut options = File::options();
    let device =
        options.read(true).write(true).custom_flags(libc::O_NONBLOCK).open("/dev/net/tun")?;
    // A `struct ifreq`: the name, and then the flags.
    let mut request = [0u8; size_of::<libc::ifreq>()];
    request[..name.len()].copy_from_slice(name.as_bytes());
    let flags = i16::try_from(libc::IFF_TUN | libc::IFF_NO_PI | libc::IFF_MULTI_QUEUE)
        .expect("the flags are a short");
    request[libc::IFNAMSIZ..][..2].copy_from_slice(&flags.to_ne_bytes());
    // SAFETY: the descriptor is open, and `request` is as long as what the call reads and writes.
    match unsafe { libc::ioctl(device.as_raw_fd(), libc::TUNSETIFF, request.as_mut_ptr()) } {
        0 => Ok(device),
        _ => Err(io::Error::last_os_error()),
    }
}

fn carry(mut device: File, delay: Duration, over: &AtomicBool) -> io::Result<()> {
    rustix::thread::set_current_timer_slack(NonZeroU64::new(1))?;
    let mut in_flight: VecDeque<(Instant, Vec<u8>)> = VecDeque::new();
    let mut buffer = vec![0; MAX_PACKET];
    while !over.load(Relaxed) {
        while let Some((_, packet)) = in_flight.pop_front_if(|(due, _)| *due <= Instant::now()) {
            device.write_all(&packet)?;
        }
        match device.read(&mut buffer) {
            Ok(length) => in_flight.push_back((Instant::now() + delay, buffer[..length].into())),
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                let wait = in_flight.front().map_or(IDLE, |(due, _)| *due - Instant::now());
                let wait = wait.try_into().map_err(io::Error::other)?;
                let watched = &mut [PollFd::new(&device, PollFlags::IN)];
                rustix::io::retry_on_intr(|| poll(watched, Some(&wait)))?;
            }
            Err(error) => return Err(error),
        }
    }
    Ok(())
}
