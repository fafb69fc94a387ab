//! Refuses a volume that a domain would write as a block device of the host, by its bare name.
//!
//! The host holds that volume, and the domain would get no attachment. Nothing would check its saved
//! images or its migrations. Nothing says which server is behind a device of NBD, so those are refused too,
//! unless the disk's alias vouches for them.
//!
//! With a token the host is still one client, so no gateway can keep two of its domains apart. That is done here.

use std::fs;
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::{Path, PathBuf};

use anyhow::{bail, ensure};
use ballast_nvme::subsystem_nqn;
use roxmltree::{Document, Node};
use rustix::fs::{major, minor};

use super::daemon::running_domains;
use super::disks::{child, is_bare_volume, is_metadata, is_shareable, is_writable};

/// How the namespace of Nova's metadata begins.
const NOVA: &str = "http://openstack.org/xmlns/libvirt/nova/";

/// How the alias of such a disk begins, if it is no volume's bare name.
const VOUCHED: &str = "ua-unchecked";

/// A block device that a domain means to write.
struct Written<'a> {
    source: Node<'a, 'a>,
    path: &'a str,
    /// The directories in sysfs of that device, and then of all those on which it lies.
    stack: Vec<PathBuf>,
}

pub fn check(domain: &Document) -> anyhow::Result<()> {
    check_with(domain, running_domains, |path| {
        let device = fs::metadata(path).ok().filter(|it| it.file_type().is_block_device())?.rdev();
        Some(format!("/sys/dev/block/{}:{}", major(device), minor(device)).into())
    })
}

/// `in_sysfs` finds a block device's directory.
fn check_with(
    domain: &Document,
    running: impl Fn() -> Vec<String>,
    in_sysfs: impl Fn(&str) -> Option<PathBuf>,
) -> anyhow::Result<()> {
    let mut namespaces = domain.descendants().filter_map(|it| it.tag_name().namespace());
    // Cinder says which hosts may write, even those that an earlier driver gave a bare name.
    if namespaces.any(|it| it.starts_with(NOVA)) {
        return Ok(());
    }
    for own in written_by(domain.root_element(), &in_sysfs) {
        let Written { source, path, ref stack } = own;
        ensure!(
            !stack.iter().any(|it| is_nbd(it)) || is_vouched_for(source),
            "{path} is on a device of NBD, which may be a volume that the hook cannot attach there: give the \
             domain the volume itself. If it is no volume, or has an attachment, add <alias name='{VOUCHED}-1'/> to the disk"
        );
        if let Some(volume) =
            stack.iter().filter_map(|it| export_of(it)).find(|it| is_bare_volume(it))
        {
            bail!(
                "{path} is on the volume {volume}, which the hook cannot attach there: give the domain \
                 the volume itself, or connect the host to the name that `ballast volume attach` prints"
            );
        }
        if stack.iter().any(|it| is_nbd(it) || export_of(it).is_some()) {
            running().iter().try_for_each(|record| own.check_apart_from(record, &in_sysfs))?;
        }
    }
    Ok(())
}

fn written_by<'a>(
    domain: Node<'a, 'a>,
    in_sysfs: impl Fn(&str) -> Option<PathBuf>,
) -> Vec<Written<'a>> {
    let sources = domain.descendants().filter(|it| it.has_tag_name("source") && !is_metadata(*it));
    let written = sources.filter(|it| is_writable(*it)).filter_map(|source| {
        let path = source.attribute("dev").or(source.attribute("file"))?;
        Some(Written { source, path, stack: stack_of(&in_sysfs(path)?) })
    });
    written.collect()
}

impl Written<'_> {
    /// Refuses it if the domain in this record of libvirt's is another, and writes the same blocks.
    fn check_apart_from(
        &self,
        record: &str,
        in_sysfs: impl Fn(&str) -> Option<PathBuf>,
    ) -> anyhow::Result<()> {
        let Ok(record) = Document::parse(record) else { return Ok(()) };
        let Some(other) = child(record.root_element(), "domain") else { return Ok(()) };
        let name = name_of(other);
        let is_in_the_way = |it: &Written| {
            (it.lies_on(self) || self.lies_on(it))
                && !(is_shareable(it.source) && is_shareable(self.source))
        };
        ensure!(
            name == name_of(self.source.document().root_element())
                || !written_by(other, in_sysfs).iter().any(is_in_the_way),
            "the domain {name} already writes {}, and no gateway can tell two domains apart behind one device of the \
             host: stop that one, or if both guests expect it, put <shareable/> in both disks",
            self.path
        );
        Ok(())
    }

    fn lies_on(&self, other: &Written) -> bool {
        other.stack.first().is_some_and(|it| self.stack.contains(it))
    }
}

fn name_of<'a>(domain: Node<'a, '_>) -> &'a str {
    child(domain, "name").and_then(|it| it.text()).unwrap_or_default()
}

/// The `device` may be a partition, or be made of others, as by LVM or LUKS.
fn stack_of(device: &Path) -> Vec<PathBuf> {
    let whole = device.join("partition").exists().then(|| device.join(".."));
    let parts = fs::read_dir(device.join("slaves")).into_iter().flatten().flatten();
    let beneath = parts.map(|it| it.path()).chain(whole).flat_map(|it| stack_of(&it));
    device.canonicalize().into_iter().chain(beneath).collect()
}

fn export_of(drive: &Path) -> Option<String> {
    let nqn = fs::read_to_string(drive.join("device/subsysnqn")).ok()?;
    nqn.trim().strip_prefix(&subsystem_nqn("")).map(str::to_owned)
}

fn is_nbd(drive: &Path) -> bool {
    drive.file_name().is_some_and(|it| it.as_encoded_bytes().starts_with(b"nbd"))
}

fn is_vouched_for(source: Node) -> bool {
    let alias = source.parent().and_then(|disk| child(disk, "alias")?.attribute("name"));
    alias.is_some_and(|it| it.starts_with(VOUCHED))
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use super::*;

    /// Each drive has two partitions, and a mapped device on the first.
    fn sysfs() -> tempfile::TempDir {
        let root = tempfile::TempDir::new().unwrap();
        let path = |it: &str| root.path().join(it);
        let nqns = [
            subsystem_nqn("a"),
            subsystem_nqn("a~a1"),
            "nqn.2014-08.other:a".into(),
            String::new(),
        ];
        for (name, nqn) in ["bare", "token", "other", "nbd0"].into_iter().zip(nqns) {
            let mapped = path(&format!("on-{name}/slaves"));
            for directory in [
                &path(name).join("device"),
                &path(name).join("p1"),
                &path(name).join("p2"),
                &mapped,
            ] {
                fs::create_dir_all(directory).unwrap();
            }
            fs::write(path(name).join("device/subsysnqn"), nqn + "\n").unwrap();
            fs::write(path(name).join("p1/partition"), "1\n").unwrap();
            fs::write(path(name).join("p2/partition"), "2\n").unwrap();
            symlink(path(name).join("p1"), mapped.join("p1")).unwrap();
        }
        root
    }

    #[test]
    fn two_domains_do_not_write_the_same_blocks_of_one_device() {
        let root = sysfs();
        let domain = |name: &str, (device, more): (&str, &str)| {
            format!(
                "<domain><name>{name}</name><disk><source dev='{device}'/>{more}</disk></domain>"
            )
        };
        let (token, shared, vouched) =
            (("token", ""), ("token", "<shareable/>"), ("nbd0", "<alias name='ua-unchecked'/>"));
        for (first, second, name, is_refused) in [
            (token, token, "b", true),
            (token, token, "a", false),
            (token, ("on-token", ""), "b", true),
            (("on-token", ""), ("token/p1", ""), "b", true),
            (("on-token", ""), ("token/p2", ""), "b", false),
            (("token", "<readonly/>"), token, "b", false),
            (token, shared, "b", true),
            (shared, shared, "b", false),
            (vouched, vouched, "b", true),
            (("other", ""), ("other", ""), "b", false),
        ] {
            let running = || vec![format!("<domstatus>{}</domstatus>", domain("a", first))];
            let xml = domain(name, second);
            let outcome = check_with(&Document::parse(&xml).unwrap(), running, |it| {
                Some(root.path().join(it))
            });
            assert_eq!(outcome.is_err(), is_refused, "{xml} beside {first:?}");
        }
    }

    #[test]
    fn a_bare_name_is_found_beneath_partitions_and_mapped_devices() {
        let root = sysfs();
        let path = |it: &str| root.path().join(it);
        let nova = format!("<metadata><n:instance xmlns:n='{NOVA}1.1'/></metadata>");
        for (device, more, is_refused) in [
            ("bare", "", true),
            ("bare/p1", "", true),
            ("on-bare", "", true),
            ("bare", "<readonly/>", false),
            ("bare", &nova, false),
            ("on-token", "", false),
            ("on-other", "", false),
            ("nbd0", "", true),
            ("on-nbd0", "", true),
            ("nbd0", "<readonly/>", false),
            ("nbd0", "<alias name='ua-unchecked-1'/>", false),
            ("bare", "<alias name='ua-unchecked-1'/>", true),
        ] {
            let xml = format!("<domain><disk><source dev='{device}'/>{more}</disk></domain>");
            let outcome =
                check_with(&Document::parse(&xml).unwrap(), Vec::new, |it| Some(path(it)));
            assert_eq!(outcome.is_err(), is_refused, "{xml}");
        }
    }
}
