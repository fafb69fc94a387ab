//! `ballast vhost hook`: what libvirt's hook does for a domain's disks.
//!
//! It speaks only to this machine's gateway, so a hypervisor needs no admin credential.

use std::io;
use std::path::Path;

use anyhow::{Context, ensure};
use ballast_daemon::gateway::exports::{self, Order};
use ballast_daemon::gateway::migration;
use roxmltree::{Document, Node};

use super::arrival::Arrival;
use crate::output::print;

/// The gateway's socket for NBD, which lies beside its directory of vhost sockets.
const NBD_SOCKET: &str = "nbd.sock";

/// What libvirt passes to a hook. The domain's XML comes on standard input.
#[derive(clap::Args)]
pub struct Hook {
    domain: String,
    operation: String,
    /// Ignored
    rest: Vec<String>,
}

/// A disk that this machine's gateway serves.
#[derive(Debug, PartialEq)]
enum Disk<'a> {
    Vhost(&'a str),
    Nbd(&'a str),
}

impl Hook {
    /// An error keeps the domain from starting, or from migrating here. libvirt takes whatever is
    /// printed for the domain's new XML.
    pub fn run(&self, directory: &Path) -> anyhow::Result<()> {
        let xml = io::read_to_string(io::stdin())?;
        if !["migrate", "restore", "prepare", "started", "release"].contains(&&*self.operation) {
            return Ok(());
        }
        let domain = Document::parse(&xml).context("libvirt's XML makes no sense")?;
        let disks = domain.descendants().filter(|node| node.has_tag_name("disk"));
        let disks: Vec<_> = disks.filter_map(|node| Some((node, find(node, directory)?))).collect();
        if disks.is_empty() {
            return Ok(());
        }
        let uuid = child(domain.root_element(), "uuid").and_then(|it| it.text());
        let arrival = Arrival::of(&self.domain, uuid.unwrap_or(&self.domain), directory);
        let outcome = match &*self.operation {
            // Only the target is told of a migration.
            "migrate" => arrival.announce(&domain).and_then(|xml| Ok(print(xml).map(drop)?)),
            "prepare" => prepare(&disks, arrival.is_believed(&domain)?, directory),
            "started" => arrival.confirm(),
            "restore" => {
                arrival.forget();
                Ok(())
            }
            // Its source releases the domain if it succeeds, and its target if it fails after `prepare`.
            _ => {
                arrival.forget();
                // One volume's trouble must not leave the others shared.
                let ends = disks.iter().map(|(_, disk)| migration::end(directory, disk.volume()));
                ends.collect::<Vec<_>>().into_iter().collect()
            }
        };
        outcome.with_context(|| format!("{}'s Ballast disk", self.domain))
    }
}

impl Disk<'_> {
    fn volume(&self) -> &str {
        let (Self::Vhost(volume) | Self::Nbd(volume)) = self;
        volume
    }
}

/// Sockets are never removed: another domain may have the same snapshot, and need to reconnect.
fn prepare(disks: &[(Node, Disk)], is_arriving: bool, directory: &Path) -> anyhow::Result<()> {
    for (node, disk) in disks {
        check(*node, disk)?;
        if let Disk::Vhost(volume) = *disk {
            exports::order(directory, &Order::Add(volume.into()))?;
        }
    }
    let mut shared = disks.iter().filter(|_| is_arriving);
    shared.try_for_each(|(_, disk)| migration::begin(directory, disk.volume()))
}

fn find<'a>(disk: Node<'a, '_>, directory: &Path) -> Option<Disk<'a>> {
    let source = child(disk, "source")?;
    if disk.attribute("type") == Some("vhostuser") {
        let name = Path::new(source.attribute("path")?).strip_prefix(directory).ok()?;
        return name.to_str()?.strip_suffix(exports::SUFFIX).map(Disk::Vhost);
    }
    let socket = child(source, "host")?.attribute("socket")?;
    let is_ours = source.attribute("protocol")? == "nbd"
        && directory.with_file_name(NBD_SOCKET) == Path::new(socket);
    source.attribute("name").filter(|_| is_ours).map(Disk::Nbd)
}

/// Refuses a disk that would not survive a restart of the gateway. libvirt drops what it does not
/// know without a word, so only here can it be seen what is left of the operator's XML.
fn check(node: Node, disk: &Disk) -> anyhow::Result<()> {
    let reconnect = child(node, "source").and_then(|source| child(source, "reconnect"));
    let policy = |name| child(node, "driver").and_then(|driver| driver.attribute(name));
    // The first holds for reads too, unless the second is given.
    let pauses = policy("error_policy") == Some("stop")
        && policy("rerror_policy").is_none_or(|it| it == "stop");
    match disk {
        Disk::Vhost(volume) => ensure!(
            reconnect.and_then(|it| it.attribute("enabled")) == Some("yes"),
            "{volume} would hang if the gateway restarted: \
             put <reconnect enabled='yes' timeout='1'/> in its <source>"
        ),
        Disk::Nbd(volume) => ensure!(
            reconnect.is_some() || pauses,
            "{volume} would give I/O errors if the gateway restarted, and libvirt before 9.2 drops \
             <reconnect>: use vhost-user-blk, or put error_policy='stop' in its <driver>, with no \
             other rerror_policy"
        ),
    }
    Ok(())
}

fn child<'a, 'b>(node: Node<'a, 'b>, name: &str) -> Option<Node<'a, 'b>> {
    node.children().find(|child| child.has_tag_name(name))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_this_gateways_disks_are_found() {
        let xml = "<devices>
            <disk type='vhostuser'><source path='/run/ballast/vhost/a@1.sock'/></disk>
            <disk type='vhostuser'><source path='/run/other/b.sock'/></disk>
            <disk><source protocol='nbd' name='c'><host socket='/run/ballast/nbd.sock'/></source></disk>
            <disk><source protocol='nbd' name='d'><host name='elsewhere'/></source></disk>
            <disk type='file'/>
        </devices>";
        let devices = Document::parse(xml).unwrap();
        let found = devices.descendants().filter_map(|it| find(it, "/run/ballast/vhost".as_ref()));
        assert!(found.eq([Disk::Vhost("a@1"), Disk::Nbd("c")]));
    }

    #[test]
    fn an_nbd_disk_that_does_not_reconnect_must_pause_its_guest_for_reads_too() {
        for (policies, survives) in [
            ("error_policy='stop'", true),
            ("error_policy='stop' rerror_policy='stop'", true),
            ("error_policy='stop' rerror_policy='report'", false),
            ("error_policy='stop' rerror_policy='ignore'", false),
            ("rerror_policy='stop'", false),
        ] {
            let xml = format!("<disk><driver {policies}/></disk>");
            let outcome = check(Document::parse(&xml).unwrap().root_element(), &Disk::Nbd("a"));
            assert_eq!(outcome.is_ok(), survives, "{policies}");
        }
    }
}
