//! Which of a domain's disks a gateway on this machine serves, however the XML spells their addresses.
//!
//! A disk that is overlooked gets no attachment, and nothing guards its migration. So addresses are compared
//! by where they lead. Any other server is left to [`super::foreign`].

use std::fs;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs, UdpSocket};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use ballast_daemon::gateway::exports::SUFFIX;
use ballast_daemon::gateway::signpost::Signpost;
use ballast_wire::control::{Token, split_token};
use roxmltree::{Document, Node};

/// The package's gateway has these two side by side.
const NBD_SOCKET: &str = "nbd.sock";
const DIRECTORY: &str = "vhost";
pub const NBD_PORT: u16 = 10809;
/// As in Linux.
const MAX_LINKS: u8 = 40;

/// A volume or snapshot that a domain uses.
pub struct Disk<'a> {
    pub source: Node<'a, 'a>,
    /// Its gateway's directory of vhost sockets.
    pub directory: PathBuf,
    /// Its name, with a token if the operator has attached it.
    pub export: String,
    pub transport: Transport,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Transport {
    Vhost,
    Nbd,
}

/// An error stands for a Ballast disk that the hook cannot look after. `usual` is the directory of
/// the gateway that the hook was installed for.
pub fn find<'a>(domain: &'a Document<'a>, usual: &Path) -> Vec<anyhow::Result<Disk<'a>>> {
    let examine = |node: Node<'a, 'a>| match node.tag_name().name() {
        "source" => of_source(node, usual).transpose(),
        "arg" => check_argument(node.attribute("value")?, usual).err().map(Err),
        _ => None,
    };
    domain.descendants().filter(|node| !is_metadata(*node)).filter_map(examine).collect()
}

impl Disk<'_> {
    pub fn volume(&self) -> &str {
        split_token(&self.export).0
    }

    /// Otherwise it may be an image that many domains read.
    pub fn is_writable(&self) -> bool {
        is_writable(self.source) && !self.is_snapshot()
    }

    /// That of the operator's attachment through which the domain writes it.
    pub fn token(&self) -> Option<Token> {
        split_token(&self.export).1.filter(|_| self.is_writable()).and_then(Token::parse)
    }

    /// Whether `--copy-storage-all` copies it, unless other disks are named.
    pub fn is_copied(&self) -> bool {
        self.transport == Transport::Nbd && self.is_writable() && !self.is_shareable()
    }

    /// Whether its guest expects others to write it.
    pub fn is_shareable(&self) -> bool {
        is_shareable(self.source)
    }

    pub fn is_snapshot(&self) -> bool {
        self.export.contains('@')
    }

    /// Refuses a disk that would not survive a restart of the gateway. libvirt drops what it does not
    /// know without a word, so only here can it be seen what is left of the operator's XML.
    pub fn check(&self) -> anyhow::Result<()> {
        let (volume, reconnect) = (self.volume(), child(self.source, "reconnect"));
        let policy = |name| self.setting("driver").and_then(|driver| driver.attribute(name));
        // The first holds for reads too, unless the second is given.
        let pauses = policy("error_policy") == Some("stop")
            && policy("rerror_policy").is_none_or(|it| it == "stop");
        match self.transport {
            Transport::Vhost => ensure!(
                reconnect.and_then(|it| it.attribute("enabled")) == Some("yes"),
                "{volume} would hang if the gateway restarted: \
                 put <reconnect enabled='yes' timeout='1'/> in its <source>"
            ),
            Transport::Nbd => ensure!(
                reconnect.is_some() || pauses,
                "{volume} would give I/O errors if the gateway restarted, and libvirt before 9.2 drops \
                 <reconnect>: use vhost-user-blk, or put error_policy='stop' in its <driver>, with no \
                 other rerror_policy"
            ),
        }
        Ok(())
    }

    fn setting(&self, name: &str) -> Option<Node<'_, '_>> {
        setting(self.source, name)
    }
}

fn setting<'a>(source: Node<'a, 'a>, name: &str) -> Option<Node<'a, 'a>> {
    child(source.ancestors().find(|it| it.has_tag_name("disk"))?, name)
}

/// Whether the domain means to write what this `<source>` names.
pub fn is_writable(source: Node) -> bool {
    let is_backing = source.ancestors().any(|it| it.has_tag_name("backingStore"));
    !is_backing && setting(source, "readonly").is_none()
}

/// Whether its guest expects others to write what this `<source>` names.
pub fn is_shareable(source: Node) -> bool {
    setting(source, "shareable").is_some()
}

/// Whether it is part of what libvirt only stores for others.
pub fn is_metadata(node: Node) -> bool {
    node.ancestors().any(|it| it.has_tag_name("metadata"))
}

/// Whether this export is a volume, and has no token.
pub fn is_bare_volume(export: &str) -> bool {
    !export.is_empty() && !export.contains(['~', '@'])
}

pub fn child<'a, 'b>(node: Node<'a, 'b>, name: &str) -> Option<Node<'a, 'b>> {
    node.children().find(|child| child.has_tag_name(name))
}

/// A `<source>` may be a disk's, a backing store's or the firmware's.
fn of_source<'a>(source: Node<'a, 'a>, usual: &Path) -> anyhow::Result<Option<Disk<'a>>> {
    let disk = |directory, export: &str, transport| {
        Some(Disk { source, directory, export: export.into(), transport })
    };
    let is_vhost = |it: Node| it.has_tag_name("disk") && it.attribute("type") == Some("vhostuser");
    if let Some(path) = source.attribute("path").filter(|_| source.parent().is_some_and(is_vhost)) {
        let Some((directory, file)) = vhost_socket(path.as_ref(), usual) else { return Ok(None) };
        let export = file.strip_suffix(SUFFIX).with_context(|| {
            format!("{path} is no volume's socket: those are called VOLUME{SUFFIX}")
        })?;
        return Ok(disk(directory, export, Transport::Vhost));
    }
    let host = child(source, "host").filter(|_| source.attribute("protocol") == Some("nbd"));
    let (Some(host), export) = (host, source.attribute("name").unwrap_or_default()) else {
        return Ok(None);
    };
    let directory = match host.attribute("socket") {
        Some(socket) => nbd_socket(socket.as_ref(), usual),
        None => nbd_over_tcp(host, export, usual)?,
    };
    let Some(directory) = directory else { return Ok(None) };
    ensure!(!export.is_empty(), "an NBD disk names no volume: put name='VOLUME' in its <source>");
    Ok(disk(directory, export, Transport::Nbd))
}

/// The gateway's directory that `path` leads into, and the name that it has there.
fn vhost_socket(path: &Path, usual: &Path) -> Option<(PathBuf, String)> {
    let path = resolve(path, MAX_LINKS);
    let (parent, file) = (path.parent()?, path.file_name()?.to_string_lossy().into_owned());
    let directory = if is_same(parent, usual) { usual } else { parent };
    (directory == usual || Signpost::read(directory).is_some()).then(|| (directory.into(), file))
}

/// The directory of the gateway that serves NBD at `path`.
fn nbd_socket(path: &Path, usual: &Path) -> Option<PathBuf> {
    let serves = |directory: &PathBuf| match Signpost::read(directory) {
        Some(signpost) => signpost.nbd_socket.is_some_and(|it| is_same(&it, path)),
        // It has not started since the machine did.
        None => directory == usual && is_same(&usual.with_file_name(NBD_SOCKET), path),
    };
    [usual.into(), resolve(path, MAX_LINKS).with_file_name(DIRECTORY)].into_iter().find(serves)
}

fn nbd_over_tcp(host: Node, export: &str, usual: &Path) -> anyhow::Result<Option<PathBuf>> {
    let name = host.attribute("name").unwrap_or_default();
    let port = host.attribute("port").and_then(|it| it.parse().ok()).unwrap_or(NBD_PORT);
    let listening = Signpost::read(usual).and_then(|it| it.nbd);
    if !listening.is_some_and(|it| it.port() == port && reaches(name, it)) {
        return Ok(None);
    }
    let is_loopback = name.parse().is_ok_and(|ip: IpAddr| ip.to_canonical().is_loopback());
    ensure!(
        is_loopback || name == "localhost" || split_token(export).1.is_some(),
        "{export} is reached at {name}, which would still lead to this machine's gateway after the \
         domain had moved to another: use the gateway's Unix socket, or 127.0.0.1"
    );
    Ok(Some(usual.into()))
}

/// Whether a client on this machine that dials `host` gets to a socket that listens at that address.
fn reaches(host: &str, listening: SocketAddr) -> bool {
    let ours = listening.ip().to_canonical();
    let is_ours = |ip: IpAddr| match ours.is_unspecified() {
        true => (ours.is_ipv6() || ip.is_ipv4()) && UdpSocket::bind((ip, 0)).is_ok(),
        false => ip == ours || ip.is_unspecified() && ours.is_loopback(),
    };
    let addresses = (host, listening.port()).to_socket_addrs();
    addresses.into_iter().flatten().any(|it| is_ours(it.ip().to_canonical()))
}

/// libvirt passes these to QEMU unread, and a disk can be spelt there in many ways.
fn check_argument(argument: &str, usual: &Path) -> anyhow::Result<()> {
    let split = |marks: &'static str| argument.split(move |it| marks.contains(it));
    let mut paths = split(",=:?&\" ").filter(|it| it.starts_with('/')).map(Path::new);
    let mut words = split(",=:/[]\" ");
    let listening = Signpost::read(usual).and_then(|it| it.nbd).filter(|it| {
        let has = |word: &str| words.clone().any(|it| it == word);
        has("nbd") && (it.port() == NBD_PORT || has(&it.port().to_string()))
    });
    let is_host = |word: &&str| *word == "localhost" || word.parse::<IpAddr>().is_ok();
    let is_ours = paths
        .any(|it| vhost_socket(it, usual).is_some() || nbd_socket(it, usual).is_some())
        || listening.is_some_and(|at| words.any(|it| is_host(&it) && reaches(it, at)));
    if is_ours && split_token(argument).1.is_none() {
        bail!(
            "the hook cannot attach a volume that is in <qemu:commandline>: give it a <disk>, or use \
             the name that `ballast volume attach` prints ({argument})"
        );
    }
    Ok(())
}

fn is_same(one: &Path, other: &Path) -> bool {
    // Bind mounts are no links.
    let file = |path: &Path| path.metadata().map(|it| (it.dev(), it.ino())).ok();
    resolve(one, MAX_LINKS) == resolve(other, MAX_LINKS)
        || file(one).is_some_and(|it| Some(it) == file(other))
}

/// As [`fs::canonicalize`], for a path whose end may not exist yet.
fn resolve(path: &Path, links: u8) -> PathBuf {
    let (Some(parent), Some(file)) = (path.parent(), path.file_name()) else {
        return fs::canonicalize(path).unwrap_or_else(|_| path.into());
    };
    let parent = resolve(parent, links);
    match fs::read_link(parent.join(file)) {
        Ok(target) if links > 0 => resolve(&parent.join(target), links - 1),
        _ => parent.join(file),
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use tempfile::TempDir;

    use super::*;

    /// Two gateways, under `run/ballast` and `run/second`. `var` is a link to `run`.
    fn machine(nbd: &str) -> TempDir {
        let root = TempDir::new().unwrap();
        for name in ["ballast", "second"] {
            let home = root.path().join("run").join(name);
            fs::create_dir_all(home.join(DIRECTORY)).unwrap();
            let signpost = Signpost { nbd_socket: Some(home.join("n")), nbd: nbd.parse().ok() };
            signpost.put_up(&home.join(DIRECTORY)).unwrap();
        }
        symlink("run", root.path().join("var")).unwrap();
        symlink("var/ballast/vhost/a.sock", root.path().join("link")).unwrap();
        root
    }

    /// Each disk's gateway and name, or the refusal.
    fn found(root: &TempDir, devices: &str) -> String {
        let xml = format!("<domain>{devices}</domain>");
        let xml = xml.replace("ROOT", root.path().to_str().unwrap());
        let describe = |disk: anyhow::Result<Disk>| match disk {
            Ok(disk) => {
                let gateway = disk.directory.parent().unwrap().file_name().unwrap().display();
                let mode = if disk.is_writable() { "" } else { " to read" };
                format!("{gateway} {}{mode}", disk.export)
            }
            Err(error) => error.to_string(),
        };
        let (domain, usual) =
            (Document::parse(&xml).unwrap(), root.path().join("run/ballast/vhost"));
        find(&domain, &usual).into_iter().map(describe).collect()
    }

    fn nbd(host: &str) -> String {
        format!("<source protocol='nbd' name='a'><host {host}/></source>")
    }

    #[test]
    fn a_socket_is_known_by_where_its_path_leads() {
        let root = machine("");
        for (path, expected) in [
            ("run/ballast/vhost/a@1.sock", "ballast a@1 to read"),
            ("var/ballast/vhost/a.sock", "ballast a"),
            ("run//second/../ballast/./vhost/a~a1.sock", "ballast a~a1"),
            ("link", "ballast a"),
            ("var/second/vhost/a.sock", "second a"),
            ("run/other/a.sock", ""),
        ] {
            let disk = format!("<disk type='vhostuser'><source path='ROOT/{path}'/></disk>");
            assert_eq!(found(&root, &disk), expected, "{path}");
        }
        for (path, expected) in
            [("var/ballast/n", "ballast a"), ("run/second/n", "second a"), ("run/second/m", "")]
        {
            assert_eq!(found(&root, &nbd(&format!("socket='ROOT/{path}'"))), expected, "{path}");
        }
        let odd = "<disk type='vhostuser'><source path='ROOT/run/ballast/vhost/a'/></disk>";
        assert!(found(&root, odd).contains("is no volume's socket"));
    }

    #[test]
    fn a_gateway_that_has_yet_to_start_is_expected_where_the_package_puts_it() {
        let root = machine("");
        fs::remove_dir_all(root.path().join("run/ballast")).unwrap();
        assert_eq!(found(&root, &nbd("socket='ROOT/var/ballast/nbd.sock'")), "ballast a");
        let vhost = "<disk type='vhostuser'><source path='ROOT/link'/></disk>";
        assert_eq!(found(&root, vhost), "ballast a");
    }

    #[test]
    fn over_tcp_only_an_address_that_means_the_same_on_every_machine_will_do() {
        for (listening, host, expected) in [
            ("127.0.0.1:10809", "name='127.0.0.1'", "ballast a"),
            ("127.0.0.1:10809", "name='localhost' port='10809'", "ballast a"),
            ("127.0.0.1:10809", "name='::ffff:127.0.0.1'", "ballast a"),
            ("127.0.0.1:10809", "name='127.0.0.1' port='10810'", ""),
            ("127.0.0.1:10809", "name='127.0.0.2'", ""),
            ("0.0.0.0:10809", "name='127.0.0.2'", "ballast a"),
            ("0.0.0.0:10809", "name='192.0.2.1'", ""),
            ("", "name='127.0.0.1'", ""),
        ] {
            assert_eq!(found(&machine(listening), &nbd(host)), expected, "{listening} {host}");
        }
        let refusal = found(&machine("192.0.2.1:10809"), &nbd("name='192.0.2.1'"));
        assert!(refusal.contains("use the gateway's Unix socket"), "{refusal}");
    }

    #[test]
    fn a_volume_is_found_anywhere_in_the_xml_but_in_its_metadata() {
        let (root, source) = (machine("127.0.0.1:10809"), nbd("name='localhost'"));
        for (around, expected) in [
            ("<disk><source file='/f'/><backingStore>?</backingStore></disk>", "ballast a to read"),
            ("<disk>?<readonly/></disk>", "ballast a to read"),
            ("<os><nvram>?</nvram></os>", "ballast a"),
            ("<metadata><disk>?</disk></metadata>", ""),
        ] {
            assert_eq!(found(&root, &around.replace('?', &source)), expected, "{around}");
        }
        for (argument, is_refused) in [
            ("socket,id=d,path=ROOT/var/ballast/vhost/a.sock", true),
            ("socket,id=d,path=ROOT/var/ballast/vhost/a~a1.sock", false),
            ("file=nbd+unix:///a?socket=ROOT/run/ballast/n", true),
            ("{\"driver\":\"nbd\",\"server\":{\"path\":\"ROOT/run/ballast/n\"}}", true),
            ("file=nbd://127.0.0.1/a", true),
            ("file=nbd://192.0.2.1/a", false),
            ("file=ROOT/run/a.img", false),
        ] {
            let xml = format!("<q:arg xmlns:q='urn:q' value='{argument}'/>");
            assert_eq!(found(&root, &xml).contains("give it a <disk>"), is_refused, "{argument}");
        }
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
            let xml = format!("<disk><driver {policies}/>{}</disk>", nbd("socket='/n/nbd.sock'"));
            let domain = Document::parse(&xml).unwrap();
            let disk = find(&domain, "/n/vhost".as_ref()).remove(0).unwrap();
            assert_eq!(disk.check().is_ok(), survives, "{policies}");
        }
    }
}
