//! `ballast vhost hook`: what libvirt's hook does for a domain's disks.
//!
//! It speaks only to this machine's gateway, so a hypervisor needs no admin credential.

mod arrival;
mod daemon;
mod devices;
mod disks;
mod foreign;
mod image;
mod reading;
mod ticket;

use std::collections::{BTreeMap, BTreeSet};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::{fs, io};

use anyhow::{Context, ensure};
use ballast_daemon::gateway::domains::Use;
use ballast_daemon::gateway::exports::{self, Order};
use ballast_daemon::gateway::{handover, notes};
use ballast_wire::control::{DomainStep, Save};
use roxmltree::Document;
use rustix::fs::Mode;

use crate::output::print;
use arrival::Arrival;
use daemon::Ending;
pub use daemon::Record;
use disks::{Disk, Transport, child};

const OPERATIONS: [&str; 7] =
    ["migrate", "restore", "prepare", "start", "started", "stopped", "release"];

/// What libvirt passes to a hook. The domain's XML comes on standard input.
#[derive(clap::Args)]
pub struct Hook {
    domain: String,
    operation: String,
    /// Ignored
    rest: Vec<String>,
}

struct Domain<'a> {
    name: &'a str,
    uuid: &'a str,
    xml: &'a Document<'a>,
    disks: &'a [Disk<'a>],
    /// The directory of vhost sockets in which one call of the hook leaves notes for the next.
    directory: &'a Path,
}

impl Hook {
    /// An error keeps the domain from starting, or from migrating here. libvirt takes whatever is
    /// printed for the domain's new XML.
    pub fn run(&self, usual: &Path) -> anyhow::Result<()> {
        let xml = io::read_to_string(io::stdin())?;
        if !OPERATIONS.contains(&&*self.operation) {
            return Ok(());
        }
        let xml = Document::parse(&xml).context("libvirt's XML makes no sense")?;
        self.act(&xml, usual).with_context(|| format!("{}'s Ballast disk", self.domain))
    }

    fn act(&self, xml: &Document, usual: &Path) -> anyhow::Result<()> {
        let mut found = disks::find(xml, usual);
        found.retain(|disk| disk.is_ok() || !matches!(&*self.operation, "stopped" | "release"));
        let disks = &found.into_iter().collect::<anyhow::Result<Vec<_>>>()?;
        let (name, directory) = (&*self.domain, disks.first().map_or(usual, |it| &it.directory));
        let uuid = child(xml.root_element(), "uuid").and_then(|it| it.text()).unwrap_or(name);
        let domain = Domain { name, uuid, xml, disks, directory };
        if self.operation == "prepare" {
            foreign::check(xml, disks)?;
        }
        // Of two domains that start at once, neither is on libvirt's record at the other's `prepare`.
        if matches!(&*self.operation, "prepare" | "started") {
            devices::check(xml)?;
        }
        match &*self.operation {
            // A migration's source is released if it succeeds, and its target if it fails after `prepare`.
            "release" => domain.release(),
            "stopped" if domain.is_reading() => domain.note_ending(),
            _ if disks.is_empty() => Ok(()),
            // Only the target is told of a migration.
            "migrate" => Ok(print(domain.arrival().announce(xml)?).map(drop)?),
            "restore" => domain.expect_restore(),
            "prepare" => domain.prepare(),
            // Only now has libvirt read from each image's header what backs it.
            "start" => {
                disks.iter().try_for_each(Disk::check)?;
                domain.begin_to_read_the_rest()
            }
            "started" => {
                _ = fs::remove_file(domain.note("loading"));
                for disk in domain.bare_disks().filter(|it| it.is_writable()) {
                    domain.use_of(disk).note_started(&disk.directory)?;
                }
                domain.watch_arrival()
            }
            _ => domain.note_ending(),
        }
    }
}

impl Domain<'_> {
    fn arrival(&self) -> Arrival<'_> {
        Arrival::of(self.name, self.uuid, self.directory)
    }

    fn note(&self, kind: &str) -> PathBuf {
        self.directory.join(format!("{}.{kind}", self.uuid.replace('/', "")))
    }

    fn use_of(&self, disk: &Disk) -> Use {
        Use {
            volume: disk.volume().into(),
            uuid: self.uuid.into(),
            is_read_only: !disk.is_writable(),
        }
    }

    /// The operator's own attachments are left to the operator.
    fn bare_disks(&self) -> impl Iterator<Item = &Disk<'_>> {
        self.disks.iter().filter(|disk| disk.export == disk.volume())
    }

    /// Those that get no attachment, and have only their images checked. Even a snapshot can be deleted,
    /// and another given its name.
    fn read_disks(&self) -> impl Iterator<Item = &Disk<'_>> {
        self.disks.iter().filter(|it| !it.is_writable() || it.export != it.volume())
    }

    fn expect_restore(&self) -> anyhow::Result<()> {
        self.arrival().forget();
        Ok(print(image::announce(self.xml, self.uuid, self.directory)?).map(drop)?)
    }

    /// Sockets are never removed: another domain may have the same snapshot, and need to reconnect.
    fn prepare(&self) -> anyhow::Result<()> {
        let mut image = image::expected_ms(self.xml, self.uuid, self.directory);
        // A machine with two gateways may have two hooks, and the first has used the image's record up.
        let loading = image.map(|it| format!("{it} {}", image::ticket(self.xml).unwrap_or(0)));
        if loading.is_some() && notes::read(&self.note("loading")) == loading {
            image = None;
        }
        for kind in ["stopped", "loading"] {
            _ = fs::remove_file(self.note(kind));
        }
        let step = match (self.arrival().is_believed(self.xml)?, image) {
            (true, _) => DomainStep::Arrive,
            (false, Some(_)) => DomainStep::Restore { written_ms: image },
            (false, None) => DomainStep::Start,
        };
        for disk in self.disks {
            disk.check()?;
            // libvirt tries only once to start a domain at boot, perhaps before the cluster is up.
            exports::await_start(&disk.directory);
            if disk.transport == Transport::Vhost {
                exports::order(&disk.directory, &Order::Add(disk.export.clone()))?;
            } else if step == DomainStep::Arrive && disk.is_writable() {
                handover::begin_opening(&disk.directory, disk.volume(), self.uuid)?;
            }
        }
        if let DomainStep::Restore { .. } = step {
            // What an earlier run has left here must not pass for this restore's own.
            let mut writable = self.disks.iter().filter(|it| it.is_writable());
            writable.try_for_each(|it| self.use_of(it).end(&it.directory, DomainStep::Release))?;
            notes::write(&self.note("loading"), &loading.unwrap_or_default())?;
        }
        self.begin_to_read(step)?;
        for disk in self.bare_disks().filter(|it| it.is_writable()) {
            let step = match step {
                DomainStep::Restore { written_ms: Some(written_ms) } if disk.is_shareable() => {
                    DomainStep::RestoreToShare { written_ms }
                }
                step => step,
            };
            self.use_of(disk).begin(&disk.directory, step)?;
        }
        Ok(())
    }

    /// QEMU runs by now, and a migration's source has yet to send it anything.
    fn watch_arrival(&self) -> anyhow::Result<()> {
        self.disks
            .iter()
            .for_each(|it| handover::end_opening(&it.directory, it.volume(), self.uuid));
        let Some(record) = self.arrival().confirm()? else { return Ok(()) };
        let copies_storage = record.copies_storage();
        let may_be_copied = |it: &Disk| it.transport == Transport::Nbd && it.is_writable();
        ensure!(
            !(record.has_synchronous_writes() && self.disks.iter().any(may_be_copied)),
            "migrate without --copy-storage-synchronous-writes: libvirt does not say which disks it \
             copies, and with that option QEMU can crash when a volume refuses to be copied"
        );
        for disk in self.disks.iter().filter(|it| it.is_copied() && copies_storage) {
            self.use_of(disk).begin(&disk.directory, DomainStep::Copy)?;
        }
        let Record { path, pid } = record;
        // The gateway is another user. The directory decides who may connect.
        rustix::process::umask(Mode::empty());
        let on_nbd = self.disks.iter().filter(|it| it.transport == Transport::Nbd);
        let may_be_named =
            on_nbd.clone().filter(|it| copies_storage && it.is_writable() && !it.is_copied());
        let own = may_be_named.map(|it| (it, handover::own_name(it.volume(), self.uuid)));
        for (disk, name) in on_nbd.map(|it| (it, it.volume().to_owned())).chain(own) {
            let listener = handover::listen(&disk.directory, &name)?;
            let mut witness = Command::new("/proc/self/exe");
            witness.arg0("ballast").args(["vhost", "witness"]).arg(&path).arg(&pid);
            // libvirt reads until the hook's output is closed.
            witness.stdin(OwnedFd::from(listener)).stdout(Stdio::null()).stderr(Stdio::null());
            witness.process_group(0).spawn()?;
        }
        Ok(())
    }

    /// libvirt removes its record before it releases the domain.
    fn note_ending(&self) -> anyhow::Result<()> {
        let Some(ending) = Record::of(self.name).and_then(|it| it.ending(self.name)) else {
            return Ok(());
        };
        Ok(notes::write(&self.note("stopped"), &serde_json::to_string(&ending)?)?)
    }

    fn release(&self) -> anyhow::Result<()> {
        self.arrival().forget();
        for disk in self.disks {
            handover::end_opening(&disk.directory, disk.volume(), self.uuid);
            handover::forget(&disk.directory, disk.volume());
            handover::forget(&disk.directory, &handover::own_name(disk.volume(), self.uuid));
        }
        let note = self.note("stopped");
        let ending: Option<Ending> =
            notes::read(&note).and_then(|it| serde_json::from_str(&it).ok());
        _ = fs::remove_file(note);
        let loaded_ms =
            notes::read(&self.note("loading")).and_then(|it| it.split(' ').next()?.parse().ok());
        _ = fs::remove_file(self.note("loading"));
        let read = self.end_reading();
        let directories = self.disks.iter().map(|it| &*it.directory).chain([self.directory]);
        let held = BTreeSet::from_iter(directories.flat_map(|directory| {
            Use::held(directory, self.uuid).into_iter().map(move |it| (directory, it))
        }));
        // An unplugged disk is no longer in the XML.
        held.iter().for_each(|(directory, it)| handover::forget(directory, &it.volume));
        let mut ends = BTreeMap::from_iter(held.iter().map(|it| (it.clone(), DomainStep::Release)));
        for (directory, used) in &read {
            let (disk, token) = self.on_token(&used.volume).unzip();
            let step = match ending {
                Some(Ending::Saved { began_ms, ended_ms }) => DomainStep::SaveImage(Save {
                    began_ms,
                    ended_ms,
                    is_read_only: token.is_none(),
                    is_shareable: disk.is_some_and(Disk::is_shareable),
                    token,
                    ..Save::default()
                }),
                Some(Ending::Migrated) => DomainStep::DepartAsReader,
                None => loaded_ms.and(token).map_or(DomainStep::Release, DomainStep::FailOnToken),
                Some(Ending::Final) => DomainStep::Release,
            };
            ends.insert((directory, used.clone()), step);
        }
        for disk in self.bare_disks().filter(|it| it.is_writable()) {
            let used = (&*disk.directory, self.use_of(disk));
            let was_attached = used.1.is_attached(used.0);
            let step = match (ending, loaded_ms) {
                // The monitors cannot tell it from the writer, which has no attachment either.
                _ if used.1.is_second(used.0) => DomainStep::Release,
                (Some(Ending::Saved { began_ms, ended_ms }), _) => DomainStep::SaveImage(Save {
                    began_ms,
                    ended_ms,
                    was_attached,
                    is_shareable: disk.is_shareable(),
                    ..Save::default()
                }),
                (Some(Ending::Migrated), _) => DomainStep::Depart { was_attached },
                (None, Some(written_ms)) if was_attached => DomainStep::FailRestore { written_ms },
                (None | Some(Ending::Final), _) => DomainStep::Release,
            };
            ends.insert(used, step);
        }
        // One volume's trouble must not leave the others attached.
        let outcomes = ends.into_iter().map(|((directory, used), step)| used.end(directory, step));
        Vec::from_iter(outcomes).into_iter().collect()
    }
}

/// Is the [witness](handover) whose socket is standard input.
pub fn witness(record: &Record) -> anyhow::Result<()> {
    let listener = io::stdin().as_fd().try_clone_to_owned()?.into();
    Ok(handover::witness(&listener, || record.stage())?)
}
