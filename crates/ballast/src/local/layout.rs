//! Where a local cluster's members listen. Each has a loopback address of its own, so that a
//! firewall rule can cut any pair, and all use the same few ports.

use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{self, UnixListener};

use anyhow::Context;
use ballast_cast::Cast;
use ballast_daemon::config::{self, Ports};
use serde::{Deserialize, Serialize};

use super::member::Role;

const NVME_PORT: u16 = 4420;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub struct Layout {
    /// Monitors, nodes and gateways are in the three networks after 127.(4 × subnet).0.0/16.
    subnet: u8,
    port: u16,
    pub nbd_port: u16,
}

impl Layout {
    pub const STANDARD: Self = Self { subnet: 0, port: config::PORT, nbd_port: 10809 };

    /// Below the ports that the kernel hands to outgoing connections, which could otherwise take
    /// a member's port while it restarts.
    pub fn unused() -> anyhow::Result<Self> {
        for _ in 0..100 {
            let port = 11_000 + 20 * rand::random_range(0..1000);
            let layout = Self { subnet: rand::random_range(1..64), port, nbd_port: port + 4 };
            if TcpListener::bind(layout.nbd(0)).is_ok() && layout.claim() {
                return Ok(layout);
            }
        }
        None.context("found no free ports")
    }

    /// Keeps [`Layout::unused`] in other processes from choosing these ports while this one lives.
    pub fn claim(&self) -> bool {
        let name = net::SocketAddr::from_abstract_name(format!("ballast-up-{}", self.port));
        name.and_then(|name| UnixListener::bind_addr(&name)).map(std::mem::forget).is_ok()
    }

    pub fn host(&self, role: Role, index: u32) -> IpAddr {
        let network = 4 * self.subnet + 1 + role as u8;
        Ipv4Addr::new(127, network, (index / 250).clamped::<u8>(), (index % 250) as u8 + 1).into()
    }

    pub fn ports(&self, role: Role, index: u32) -> Ports {
        Ports(SocketAddr::new(self.host(role, index), self.port))
    }

    pub fn nbd(&self, gateway: u32) -> SocketAddr {
        (Ipv4Addr::LOCALHOST, self.nbd_port + gateway.clamped::<u16>()).into()
    }

    /// On the gateway's own address, and on the usual port unless that may be another cluster's.
    pub fn nvme(&self, gateway: u32) -> SocketAddr {
        let port = if self.subnet == Self::STANDARD.subnet { NVME_PORT } else { self.port + 1 };
        SocketAddr::new(self.host(Role::Gateway, gateway), port)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_role_has_a_network_and_each_member_a_host_in_it() {
        let host = |role, index| Layout::STANDARD.host(role, index).to_string();
        assert_eq!(host(Role::Monitor, 0), "127.1.0.1");
        assert_eq!(host(Role::Node, 0), "127.2.0.1");
        assert_eq!(host(Role::Node, 1499), "127.2.5.250");
        assert_eq!(host(Role::Gateway, 1), "127.3.0.2");
    }
}
