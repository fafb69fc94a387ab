//! `ballast join`: turn a token into credentials and configurations, and start the daemons.
//!
//! A member's configuration is written last, and so marks a join as finished. Repeating the command
//! leaves a finished join alone, and completes one that was interrupted. Joins on one machine take turns.

use std::fs::File;
use std::net::{IpAddr, SocketAddr, TcpListener};
use std::os::unix::fs::symlink;
use std::path::{self, Path, PathBuf};
use std::process::Command;
use std::sync::Mutex;
use std::{fs, io};

use anyhow::{Context, anyhow, bail, ensure};
use ballast_daemon::api::Application;
use ballast_daemon::config::{self, GatewayConfig, LogConfig, NodeConfig, Ports};
use ballast_daemon::files::{self, SYSTEM_DIR};
use ballast_daemon::luks::{Encryption, Owner};
use ballast_daemon::{MayFormat, drive};
use ballast_map::{FailureDomain, NodeId};
use ballast_monitor::admin;
use ballast_runtime::trust::{Credential, KeyRequest, Role};
use ballast_store::device::Device;

use super::encrypt::{self, EncryptArgs};
use super::{Token, application, certify, crews, open_if_removed, read_through};
use crate::output::note;

const NBD_SOCKET: &str = "nbd.sock";

const IS_PLAIN: &str =
    "has joined without encryption. Drain it, remove it, and join it with --force";

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("node").args(["disks", "all_disks"])))]
pub struct JoinArgs {
    /// From `ballast token`
    #[arg(env = "BALLAST_TOKEN", hide_env_values = true)]
    token: Token,
    /// For a gateway or a single disk [default: the host's name, and for a node the disk's]
    #[arg(long, conflicts_with = "all_disks")]
    name: Option<String>,
    /// This machine's address in the cluster [default: the one that reaches the monitors]
    #[arg(long)]
    address: Option<IpAddr>,
    /// Where to write the configuration and the credential
    #[arg(long, value_name = "DIR", default_value = SYSTEM_DIR)]
    config_dir: PathBuf,
    /// A block device or file, which becomes one node. It can be repeated
    #[arg(long = "disk", value_name = "PATH")]
    disks: Vec<PathBuf>,
    /// Every drive inside this machine that is blank, has no partitions and is not in use
    #[arg(long)]
    all_disks: bool,
    /// Only say what would join
    #[arg(long)]
    dry_run: bool,
    /// Erase the disk even if it holds foreign data, another cluster's, or a removed node's
    #[arg(long, requires = "disks", conflicts_with = "all_disks")]
    force: bool,
    /// Take a disk for blank if its first and last MiB are, without reading the rest
    // Off by default, since data in between is then lost. It saves the time of one read of the whole
    // disk, so use it for drives that are new. See journal/bugs/tools4-3-a-disk-was-judged-by-its-ends.md.
    #[arg(long, requires = "node")]
    trust_ends: bool,
    /// Leave the holes in a disk file unallocated, so that a full file system can fail writes later
    // Off by default, for that reason. Use it for trials, and for disks in memory; the time that it
    // saves was not measured. See `NodeConfig::sparse`, and journal/relay.md.
    #[arg(long, requires = "node")]
    sparse: bool,
    /// Run up to this many of the new nodes on one thread [default: 4 for drives under systemd, and otherwise 1]
    // Off for files, since a file system can block the thread. Crews of four take 0.71 of the nodes'
    // processor time. Turn it on for files in memory. See journal/crews.md.
    #[arg(long, value_name = "NODES", requires = "node", value_parser = clap::value_parser!(u8).range(1..=64))]
    crew: Option<u8>,
    /// A node's host [default: this machine's name]
    #[arg(long, requires = "node")]
    host: Option<String>,
    /// A node's rack; required if racks are the cluster's failure domains
    #[arg(long)]
    rack: Option<String>,
    #[command(flatten)]
    encryption: EncryptArgs,
    /// The pool that the new nodes join, which is made if it is new [default: `default`]
    #[arg(long, requires = "node", value_parser = crate::cli::pool::parse_name)]
    pool: Option<String>,
    /// The names that a dry run has counted on so far, each with a use of the token.
    #[arg(skip)]
    trials: Mutex<Vec<String>>,
}

/// Returns what to tell the operator. One disk that cannot join does not keep out the others.
pub fn join(args: &JoinArgs) -> anyhow::Result<String> {
    let role = args.role()?;
    ensure!(
        args.host.iter().chain(&args.rack).all(|it| it.len() <= admin::MAX_LOCATION),
        "the name of a host or a rack has at most {} bytes",
        admin::MAX_LOCATION
    );
    let _turn = if args.dry_run { None } else { Some(take_turn(&args.config_dir)?) };
    if role == Role::Gateway {
        return args.join_one(role, None);
    }
    let (mut joined, mut failures) = (Vec::new(), Vec::new());
    for disk in args.disks()? {
        match disk.and_then(|disk| args.join_one(role, Some(&disk))) {
            Ok(outcome) => joined.push(outcome),
            Err(error) => failures.push(format!("{error:#}")),
        }
    }
    if !failures.is_empty() {
        joined.iter().for_each(note);
        bail!(failures.join("\n"));
    }
    Ok(joined.join("\n"))
}

/// Waits for any other join on this machine, which goes on only once the file is closed.
fn take_turn(config_dir: &Path) -> anyhow::Result<File> {
    let turn = fs::create_dir_all(config_dir)
        .and_then(|()| tempfile::tempfile_in(config_dir))
        .and_then(|_| File::open(config_dir))
        .with_context(|| format!("cannot write in {}", config_dir.display()))?;
    turn.lock()?;
    Ok(turn)
}

fn hostname() -> io::Result<String> {
    Ok(fs::read_to_string("/proc/sys/kernel/hostname")?.trim().to_owned())
}

impl JoinArgs {
    /// Each disk that is to join, or why one that was named may not.
    fn disks(&self) -> anyhow::Result<Vec<anyhow::Result<PathBuf>>> {
        if !self.all_disks {
            return Ok(self.read_through(&self.disks));
        }
        let leave = |why: &anyhow::Error| note(format!("left alone: {why:#}"));
        let mut disks = Vec::new();
        for disk in drive::unpartitioned("/".as_ref()) {
            let verdict = match self.node_on(&disk) {
                Some(name) if self.is_removed(&name)? => Err(anyhow!("{name} has been removed")),
                Some(_) => Ok(()),
                None if self.resumes_encryption(&disk) => Ok(()),
                None if drive::is_open(&disk) => Err(anyhow!("{} is in use", disk.display())),
                None => self.name_for(Some(&disk)).and_then(|it| self.open(&disk, &it)).map(drop),
            };
            disks.extend(verdict.inspect_err(leave).map(|()| disk));
        }
        let mut disks = self.read_through(&disks);
        disks.retain(|verdict| verdict.as_ref().inspect_err(|why| leave(why)).is_ok());
        ensure!(!disks.is_empty(), "this machine has no blank drive; name one with --disk");
        Ok(disks)
    }

    fn read_through(&self, disks: &[PathBuf]) -> Vec<anyhow::Result<PathBuf>> {
        let is_new = |disk: &Path| {
            !self.force
                && !self.trust_ends
                && self.node_on(disk).is_none()
                && !self.resumes_encryption(disk)
        };
        read_through(disks, is_new, "--trust-ends")
    }

    fn join_one(&self, role: Role, disk: Option<&Path>) -> anyhow::Result<String> {
        let known = disk.map_or_else(|| self.renamed_gateway(), |disk| Ok(self.node_on(disk)))?;
        let name = known.clone().map_or_else(|| self.name_for(disk), Ok)?;
        let config = self.file(&name, "toml");
        let is_removed = self.is_removed(&name)?;
        ensure!(
            !is_removed || self.force,
            "{name} has been removed; --force erases the disk, and joins it as a new node"
        );
        let is_finished = config.exists() && !is_removed;
        if is_finished {
            let is_same = self.begun(&name).is_some() && (known.is_some() || disk.is_none());
            ensure!(is_same, "{} already exists, for another disk or cluster", config.display());
            ensure!(
                self.encryption.source()?.is_none()
                    || config::load::<NodeConfig>(&config)?.encryption.is_some(),
                "{name} {IS_PLAIN}"
            );
            ensure!(
                !self.is_revoked(&name),
                "{name} has joined, and has been revoked. A token cannot take it back: \
                 run `ballast credential reinstate {name}` as an admin"
            );
        } else {
            if is_removed && !self.dry_run {
                self.node(&name).map_or(Ok(()), |node| self.owner(node).lock())?;
                self.forget(&name)?;
            }
            self.enrol(role, &name, disk)?;
        }
        let on_disk = disk.map(|disk| format!(", on {}", disk.display())).unwrap_or_default();
        let outcome = match (is_finished, self.dry_run) {
            (true, _) => "had already joined",
            (false, true) => "would join",
            (false, false) => "has joined",
        };
        let start = if self.dry_run { String::new() } else { self.start(role, &name, &config)? };
        Ok(format!("{name} {outcome}{on_disk}. {start}"))
    }

    fn enrol(&self, role: Role, name: &str, path: Option<&Path>) -> anyhow::Result<()> {
        // Whatever can fail here fails before the token is spent and the name taken.
        let ports = self.free_ports()?;
        let pem = self.file(name, "pem");
        ensure!(
            !pem.is_file() || self.begun(name).is_some(),
            "{} exists, and is not a credential of {name} for this cluster; choose another name",
            pem.display()
        );
        let source = self.encryption.source()?;
        let key = source.as_ref().zip(path).map(|(it, path)| encrypt::prepare(it, name, path));
        let (key, resumes) = (key.transpose()?, path.is_some_and(|it| self.resumes_encryption(it)));
        if let Some(path) = path.filter(|_| self.force && !resumes)
            && let Some(mut disk) =
                open_if_removed(path, self.token.cluster, |it| self.ask_if_removed(it))?
        {
            if self.dry_run {
                return self.try_to_apply(role, name);
            }
            ballast_daemon::erase(&mut disk)?;
        }
        let mut disk = path.filter(|_| !resumes).map(|path| self.open(path, name)).transpose()?;
        // The node's file may have been lost, so only the disk shows this.
        if let Some(disk) = disk.as_mut().filter(|_| key.is_some()) {
            ensure!(ballast_daemon::owner(disk, self.token.cluster).is_none(), "{name} {IS_PLAIN}");
        }
        if self.dry_run {
            let has_credential = self.begun(name).is_some() && !self.is_removed(name)?;
            return if has_credential { Ok(()) } else { self.try_to_apply(role, name) };
        }
        let credential = self.begun(name).map_or_else(|| self.apply(role, name), Ok)?;
        _ = fs::remove_file(self.file(name, "join-key"));
        let Some(path) = path else {
            let config = toml::to_string(&self.gateway_config(name, ports))?;
            return files::replace(&self.file(name, "toml"), config);
        };
        let node = NodeId(credential.identity().number.try_into()?);
        let (mut disk, place) = if let Some(key) = key {
            drop(disk);
            self.link(name, "luks", path)?;
            (encrypt::open(self.owner(node), path, key, self.force)?, self.owner(node).mapping())
        } else {
            (disk.expect("only an encrypted drive is not open yet"), path.to_owned())
        };
        let sizes = ballast_store::Config::for_disk(disk.size());
        let format = MayFormat::by_order(self.force);
        ballast_daemon::claim(&mut disk, self.token.cluster, node, &sizes, &format)?;
        self.link(name, "disk", &place)?;
        let device = format!("{name}.luks").into();
        let encryption = source.map(|key| Encryption { device, key });
        let config = NodeConfig { encryption, ..self.node_config(name, &place, ports)? };
        let is_usual = self.is_for_systemd() && !path.is_file();
        let size =
            self.crew.map(usize::from).unwrap_or(if is_usual { crews::USUAL_SIZE } else { 1 });
        if size > 1 && crews::crew_of(&self.file(name, "toml")).is_none() {
            crews::enlist(&self.config_dir, name, &config.host, size)?;
        }
        files::replace(&self.file(name, "toml"), toml::to_string(&config)?)
    }

    /// The key is saved first, since the monitors give a name's certificate again only for the same key.
    fn apply(&self, role: Role, name: &str) -> anyhow::Result<Credential> {
        let (key, application) = self.application(role, name)?;
        files::replace_secret(&self.file(name, "join-key"), key.to_pem())?;
        let route = ["join", &self.token.secret];
        let credential = certify(key, &self.token.client()?, &route, &application)?;
        files::replace_secret(&self.file(name, "pem"), credential.to_pem())?;
        Ok(credential)
    }

    /// Fails as [`Self::apply`] would, and changes nothing.
    fn try_to_apply(&self, role: Role, name: &str) -> anyhow::Result<()> {
        let (_, application) = self.application(role, name)?;
        let mut trials = self.trials.lock().expect("nothing panics while it is locked");
        ensure!(!trials.iter().any(|it| it == name), "two disks would be named {name}");
        let after = trials.len().to_string();
        let route = ["join", &self.token.secret, "trial", &after];
        self.token.client()?.post_question(&route, &application)?;
        trials.push(name.into());
        Ok(())
    }

    fn application(&self, role: Role, name: &str) -> anyhow::Result<(KeyRequest, Application)> {
        admin::check_name(name)?;
        let saved = fs::read_to_string(self.file(name, "join-key")).ok();
        let saved = saved.and_then(|pem| KeyRequest::from_pem(&pem).ok());
        let key = saved.map_or_else(KeyRequest::generate, Ok)?;
        let lacks_rack = role == Role::Node && self.rack.is_none();
        let application = Application { lacks_rack, ..application(&key, role, name) };
        Ok((key, application))
    }

    /// The kernel's name for a drive may be another's after a reboot.
    fn link(&self, name: &str, extension: &str, disk: &Path) -> anyhow::Result<()> {
        let (given, link) = (path::absolute(disk)?, path::absolute(self.file(name, extension))?);
        if given == link {
            return Ok(());
        }
        let target = drive::lasting_name("/".as_ref(), &given).unwrap_or(given);
        if link.is_symlink() {
            fs::remove_file(&link)?;
        }
        symlink(target, &link).with_context(|| format!("cannot make {}", link.display()))
    }

    fn open(&self, disk: &Path, name: &str) -> anyhow::Result<ballast_runtime::Disk> {
        let (cluster, format) = (self.token.cluster, MayFormat::by_order(self.force));
        ballast_daemon::open_vetted(disk, self.sparse, cluster, self.node(name), &format)
    }

    fn owner(&self, node: NodeId) -> Owner {
        Owner { cluster: self.token.cluster, node }
    }

    /// Whether a join like this one has encrypted the drive, and was then interrupted.
    fn resumes_encryption(&self, disk: &Path) -> bool {
        let node = self.name_for(Some(disk)).ok().and_then(|name| self.node(&name));
        matches!(self.encryption.source(), Ok(Some(_)))
            && node.is_some_and(|node| Owner::at(disk).is_ok_and(|it| it == Some(self.owner(node))))
    }

    /// The number of the node that has joined under this name, or has begun to.
    fn node(&self, name: &str) -> Option<NodeId> {
        let credential = self.begun(name).filter(|it| it.identity().role == Role::Node)?;
        credential.identity().number.try_into().ok().map(NodeId)
    }

    fn is_removed(&self, name: &str) -> anyhow::Result<bool> {
        let Some(node) = self.node(name) else { return Ok(false) };
        let answer = self.ask_if_removed(node);
        answer.with_context(|| format!("cannot tell whether {name} is still a member"))
    }

    /// A finished join may be repeated with a token that has expired, or while the monitors are away.
    fn is_revoked(&self, name: &str) -> bool {
        self.ask_if_revoked(name).unwrap_or(false)
    }

    fn ask_if_revoked(&self, name: &str) -> anyhow::Result<bool> {
        let path = ["join", &self.token.secret, "revoked", name];
        Ok(self.token.client()?.post(&path, &())?)
    }

    fn ask_if_removed(&self, node: NodeId) -> anyhow::Result<bool> {
        let path = ["join", &self.token.secret, "removed", &node.to_string()];
        Ok(self.token.client()?.post(&path, &())?)
    }

    /// The credential goes last, since it is what shows that the rest was a removed node's.
    fn forget(&self, name: &str) -> anyhow::Result<()> {
        let files = ["toml", "join-key", "pem"].map(|extension| self.file(name, extension));
        files.iter().filter(|path| path.exists()).try_for_each(|path| {
            fs::remove_file(path).with_context(|| format!("cannot remove {}", path.display()))
        })
    }

    fn file(&self, name: &str, extension: &str) -> PathBuf {
        self.config_dir.join(format!("{name}.{extension}"))
    }

    /// The credential from an earlier join of this cluster under this name, finished or not.
    fn begun(&self, name: &str) -> Option<Credential> {
        Credential::load(self.file(name, "pem")).ok().filter(|credential| {
            let holder = credential.identity();
            (holder.cluster, holder.role.as_str(), holder.name.as_str())
                == (self.token.cluster, self.token.role.as_str(), name)
        })
    }

    fn configs(&self) -> impl Iterator<Item = PathBuf> {
        let paths =
            fs::read_dir(&self.config_dir).into_iter().flatten().flatten().map(|it| it.path());
        paths.filter(|path| path.extension().is_some_and(|it| it == "toml"))
    }

    /// The name of the node here that has this disk, by whatever path.
    fn node_on(&self, disk: &Path) -> Option<String> {
        let disk = fs::canonicalize(disk).ok()?;
        let has_it = |path: &PathBuf| {
            let drive = |it: NodeConfig| it.encryption.map_or(it.disk, |it| it.device);
            let own = config::load(path).map(|it| self.config_dir.join(drive(it)));
            own.is_ok_and(|own| fs::canonicalize(own).is_ok_and(|own| own == disk))
        };
        Some(self.configs().find(has_it)?.file_stem()?.display().to_string())
    }

    /// The gateway that has joined here under an earlier name of the machine, and has the socket that a
    /// new one would be given. Any other `--name` than the machine's asks for a second gateway.
    fn renamed_gateway(&self) -> anyhow::Result<Option<String>> {
        let name = self.name_for(None)?;
        let is_the_machine_s = self.name.is_none() || name == hostname()?;
        if !is_the_machine_s || self.file(&name, "toml").exists() {
            return Ok(None);
        }
        let socket = Some(self.sockets().join(NBD_SOCKET));
        let has_it = |name: &String| {
            let config = config::load::<GatewayConfig>(&self.file(name, "toml"));
            config.is_ok_and(|it| it.nbd_socket == socket) && self.begun(name).is_some()
        };
        let names = self.configs().filter_map(|path| Some(path.file_stem()?.display().to_string()));
        Ok(names.filter(has_it).min())
    }

    /// The token's, if the other arguments suit it.
    fn role(&self) -> anyhow::Result<Role> {
        if self.token.role != admin::Role::Node {
            ensure!(
                self.disks.is_empty() && !self.all_disks,
                "this is a gateway's token, and a gateway has no disk"
            );
            return Ok(Role::Gateway);
        }
        ensure!(
            !self.disks.is_empty() || self.all_disks,
            "this is a node's token: name its disk with --disk, or pass --all-disks"
        );
        ensure!(self.name.is_none() || self.disks.len() == 1, "--name is for a single disk");
        // A default would count as one more rack, and let two copies share a real one.
        ensure!(
            self.token.failure_domain != FailureDomain::Rack || self.rack.is_some(),
            "this cluster keeps copies apart by rack: pass --rack"
        );
        Ok(Role::Node)
    }

    /// A drive is named by its serial number, as the kernel's name for it can change at a reboot.
    fn name_for(&self, disk: Option<&Path>) -> anyhow::Result<String> {
        if let Some(name) = &self.name {
            return Ok(name.clone());
        }
        let mut name = self.host.clone().map_or_else(hostname, Ok)?;
        if let Some(disk) = disk {
            let serial = drive::own_serial(disk);
            let word = if disk.is_file() { disk.file_stem() } else { disk.file_name() };
            let word = word
                .map(|it| it.display().to_string())
                .ok_or(anyhow!("{} is not a disk", disk.display()));
            name = format!("{name}-{}", serial.map_or(word, Ok)?);
        }
        Ok(name.replace(|c: char| !c.is_ascii_alphanumeric() && c != '.', "-"))
    }

    /// The first ports that nothing listens on, and that no other daemon's file here names.
    fn free_ports(&self) -> anyhow::Result<Ports> {
        let address = self.address.map_or_else(|| self.route_to_monitors(), Ok)?;
        TcpListener::bind((address, 0)).with_context(|| format!("cannot listen on {address}"))?;
        let taken: String = self.configs().flat_map(fs::read_to_string).collect();
        let is_free =
            |at: SocketAddr| !taken.contains(&at.to_string()) && TcpListener::bind(at).is_ok();
        let mut all =
            (1..100).map(|step| Ports(SocketAddr::new(address, config::PORT + 10 * step)));
        all.find(|ports| is_free(ports.cluster()) && is_free(ports.metrics()))
            .context("no port is free")
    }

    fn route_to_monitors(&self) -> anyhow::Result<IpAddr> {
        let monitor = self.token.monitors.values().next().context("the token names no monitor")?;
        ballast_daemon::source_towards(*monitor).with_context(|| format!("no route to {monitor}"))
    }

    fn node_config(&self, name: &str, disk: &Path, ports: Ports) -> io::Result<NodeConfig> {
        Ok(NodeConfig {
            credential: format!("{name}.pem").into(),
            listen: ports.cluster(),
            disk: format!("{name}.disk").into(),
            drive: drive::identity(disk),
            any_zeroed_drive: false,
            encryption: None,
            sparse: self.sparse,
            never_poll: false,
            never_segment: false,
            checksum_cache_bytes: None,
            host: self.host.clone().map_or_else(hostname, Ok)?,
            pool: self.pool.clone().filter(|it| it != admin::DEFAULT_POOL),
            rack: self.rack.clone().unwrap_or(admin::NO_RACK.into()),
            faults: None,
            metrics: Some(ports.metrics()),
            monitors: self.token.monitors.clone(),
            log: LogConfig::default(),
        })
    }

    fn sockets(&self) -> &Path {
        Path::new(if self.is_for_systemd() { "/run/ballast" } else { "" })
    }

    fn gateway_config(&self, name: &str, ports: Ports) -> GatewayConfig {
        let sockets = self.sockets();
        GatewayConfig {
            credential: format!("{name}.pem").into(),
            address: Some(ports.cluster().ip()),
            nbd_socket: Some(sockets.join(NBD_SOCKET)),
            vhost: Some(sockets.join("vhost")),
            metrics: Some(ports.metrics()),
            monitors: self.token.monitors.clone(),
            ..GatewayConfig::default()
        }
    }

    fn is_for_systemd(&self) -> bool {
        self.config_dir == Path::new(SYSTEM_DIR) && Path::new("/run/systemd/system").exists()
    }

    fn start(&self, role: Role, name: &str, config: &Path) -> anyhow::Result<String> {
        let crew = crews::crew_of(config);
        if !self.is_for_systemd() {
            let crew = crew.map(|crew| self.file(&crew, "toml"));
            let first =
                crew.map(|it| format!("Its crew must run: ballast daemon node {}\n", it.display()));
            let first = first.unwrap_or_default();
            return Ok(format!("{first}Start it with: ballast daemon {role} {}", config.display()));
        }
        let unit = |name: &str| format!("ballast-{role}@{name}");
        for unit in crew.as_deref().into_iter().chain([name]).map(unit) {
            let status = Command::new("systemctl").args(["enable", "--now", &unit]).status()?;
            ensure!(
                status.success(),
                "{name} has joined, but `systemctl enable --now {unit}` failed"
            );
        }
        let crew = crew.map(|crew| format!(", in the crew {}", unit(&crew))).unwrap_or_default();
        Ok(format!("It runs as {}{crew}.", unit(name)))
    }
}
