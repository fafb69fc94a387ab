//! `ballast up`: start every member, wait until they serve, say so, and stay until told to stop.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{self, Path};
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::{Duration, Instant};
use std::{env, thread};

use anyhow::{Context, bail, ensure};
use ballast_cast::Cast;
use ballast_daemon::api::Client;
use ballast_daemon::patiently;
use ballast_map::NodeId;
use signal_hook::consts::{SIGCHLD, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

use super::member::{Member, Role};
use super::plan::{DiskArgs, Plan, UpArgs};
use super::preflight;
use super::process::{self, Pids};
use super::readiness::{self, Progress};
use crate::deploy::open_if_removed;
use crate::output::{note, print};

/// A daemon that cannot start has usually said so by then.
const START_CHECK: Duration = Duration::from_millis(500);
const POLL: Duration = Duration::from_millis(50);

enum News {
    Stop,
    ChildEnded,
    /// With so many nodes up.
    Serving(usize),
}

pub fn up(args: &UpArgs) -> anyhow::Result<()> {
    let dir = path::absolute(&args.dir).context("--dir")?;
    fs::create_dir_all(dir.join("logs"))
        .with_context(|| format!("cannot make {}", dir.display()))?;
    let lock = File::create(dir.join("up.lock"))?;
    let locked = patiently(|| lock.try_lock());
    ensure!(locked.is_ok(), "the cluster in {} is already running", dir.display());
    _ = fs::remove_file(dir.join("cluster.json"));

    let mut plan = Plan::from_args(&dir, args)?;
    plan.layout.claim();
    ballast_runtime::raise_descriptor_limit();
    // What a killed `up` left behind.
    process::stop_all(&plan);
    plan.members().try_for_each(preflight::check_ports)?;
    let leftovers = plan.first_files();
    let outcome = run(&mut plan, args.disks.force);
    let has_never_served = outcome.is_err() && !plan.founded;
    // Nodes may have been added meanwhile.
    process::stop_all(&Plan::load(&dir).ok().flatten().filter(|it| it.founded).unwrap_or(plan));
    _ = fs::remove_file(dir.join("cluster.json"));
    // So that the next try, with other arguments, is a first try too.
    for path in leftovers.iter().filter(|_| has_never_served) {
        _ = fs::remove_file(path).or_else(|_| fs::remove_dir_all(path));
    }
    outcome
}

fn run(plan: &mut Plan, force: bool) -> anyhow::Result<()> {
    let (tell, news) = mpsc::channel();
    forward_signals(tell.clone())?;
    // A whole process is forced or none of it, and only new disks may be.
    let first_new = nodes_with_new_disks(plan)?.first().map(|node| node.node_id().0);
    if let Some(node) = first_new.filter(|_| force && plan.founded) {
        plan.end_crews_at(node);
    }
    let members: Vec<_> = plan.members().collect();
    let new = nodes_with_new_disks(plan)?;
    prepare(plan, &members, &new, force)?;
    let pids = start(&members, if force { &new } else { &[] })?;
    let client = plan.client()?;
    let (nodes, founded) = (plan.disks.len(), plan.founded);
    let gateways: Vec<_> = plan.all(Role::Gateway).map(|gateway| gateway.nbd()).collect();
    thread::spawn(move || {
        let nodes_up = wait_for_groups(&client, nodes, founded);
        while !gateways.iter().copied().all(readiness::greets) {
            thread::sleep(POLL);
        }
        tell.send(News::Serving(nodes_up))
    });
    watch(plan, &pids, &news)
}

/// All of a new cluster's, and otherwise those that this command line has added or given another disk.
fn nodes_with_new_disks(plan: &Plan) -> anyhow::Result<Vec<Member<'_>>> {
    let earlier = Plan::load(&plan.dir)?.filter(|it| it.founded);
    let (mut before, mut new) = (earlier.iter().flat_map(|it| it.all(Role::Node)), Vec::new());
    for node in plan.all(Role::Node) {
        match before.next() {
            Some(old) if old.disk() == node.disk() => continue,
            Some(old) => {
                preflight::check_replacement(old, node, plan.cluster_dir().authority()?.cluster())?
            }
            None => {}
        }
        new.push(node);
    }
    Ok(new)
}

/// Writes the members' files, once the disks of those that are `new` have been found fit.
fn prepare(plan: &Plan, members: &[Member], new: &[Member], force: bool) -> anyhow::Result<()> {
    let authority = plan.cluster_dir().authority()?;
    let is_node = |member: &&Member| member.role == Role::Node;
    preflight::check_disks(new.iter(), authority.cluster(), force)?;
    if !plan.sparse {
        let sizes = members.iter().filter(is_node).filter_map(Member::disk_to_create);
        preflight::check_room(&plan.dir, sizes.fold(0, u64::saturating_add))?;
    }
    members.iter().filter(is_node).try_for_each(Member::create_disk)?;
    plan.save()?;
    if !plan.founded {
        plan.cluster_dir().set_founders(plan.monitor_addresses())?;
    }
    members.iter().try_for_each(|member| member.write_files(&authority))
}

/// Those that are `forced` format a disk that holds foreign data.
fn start(members: &[Member], forced: &[Member]) -> anyhow::Result<Pids> {
    let forced: BTreeSet<_> = forced.iter().map(Member::name).collect();
    let mut pids = Pids::new();
    for member in members {
        if !pids.contains_key(&member.name()) {
            let pid = process::start(*member, member.crew().all(|it| forced.contains(&it.name())))?;
            pids.extend(member.crew().map(|it| (it.name(), pid)));
        }
    }
    Ok(pids)
}

fn forward_signals(tell: Sender<News>) -> anyhow::Result<()> {
    let mut signals = Signals::new([SIGINT, SIGTERM, SIGCHLD])?;
    thread::spawn(move || {
        let news = |signal| if signal == SIGCHLD { News::ChildEnded } else { News::Stop };
        signals.forever().try_for_each(|signal| tell.send(news(signal)))
    });
    Ok(())
}

fn wait_for_groups(client: &Client, nodes: usize, founded: bool) -> usize {
    let (mut last, mut changed, mut reported) =
        (Progress::default(), Instant::now(), Instant::now());
    while !last.is_enough(nodes, founded, changed.elapsed()) {
        thread::sleep(POLL * (1 + nodes.clamped::<u32>() / 100));
        let status = client.get::<ballast_daemon::api::Report>(&["status"]);
        let mut now = status.as_ref().map(|it| Progress::of(&it.status)).unwrap_or_default();
        // A pool that is new gets its groups a moment after its nodes have come up.
        if status.iter().flat_map(|it| &it.pools).any(|pool| pool.groups.total == 0) {
            (now.groups, now.stalled) = (now.groups + 1, now.stalled + 1);
        }
        if now != last {
            (last, changed) = (now, Instant::now());
        }
        if reported.elapsed() > Duration::from_secs(5) {
            reported = Instant::now();
            let Progress { nodes_up, groups, stalled, .. } = now;
            match status {
                Ok(_) => note(format!(
                    "waiting: {nodes_up} of {nodes} nodes up, {} of {groups} groups active",
                    groups - stalled
                )),
                Err(error) => note(format!("waiting: {error}")),
            }
        }
    }
    last.nodes_up
}

fn watch(plan: &mut Plan, pids: &Pids, news: &Receiver<News>) -> anyhow::Result<()> {
    let (mut serving, mut monitors_left) = (false, plan.monitors);
    loop {
        match news.recv()? {
            News::Stop => return Ok(()),
            News::Serving(nodes_up) => {
                // Nodes may have been added, or members started again, meanwhile.
                let (latest, _turn) = take_plan(&plan.dir, "ballast up")?;
                plan.disks = latest.disks;
                let welcome = welcome(plan, nodes_up);
                (serving, plan.founded) = (true, true);
                plan.save()?;
                publish_running(plan, pids.clone())?;
                // A failure to print is no reason to stop a cluster.
                _ = print(welcome);
            }
            News::ChildEnded => {
                while let Some((pid, status)) = process::reap() {
                    let is_it = |member: &Member| pids.get(&member.name()) == Some(&pid);
                    let Some(member) = plan.members().find(is_it) else { continue };
                    let words =
                        format!("{}: {}", member.name(), process::last_words(member, status));
                    monitors_left -= u32::from(member.role == Role::Monitor);
                    let is_hopeless = member.role == Role::Gateway || monitors_left == 0;
                    if !serving && (!plan.founded || is_hopeless) {
                        bail!(words);
                    }
                    _ = writeln!(io::stderr(), "{words}");
                }
            }
        }
    }
}

fn welcome(plan: &Plan, nodes_up: usize) -> String {
    let program = env::args().next().unwrap_or_default();
    let (dir, nodes, nbd) = (plan.dir.display(), plan.disks.len(), plan.layout.nbd(0));
    let dashboard = plan.layout.ports(Role::Monitor, 0).dashboard();
    let nodes = if nodes_up < nodes { format!("{nodes_up} of {nodes}") } else { nodes.to_string() };
    let first_steps = match plan.founded {
        true => format!("{program} volume list"),
        false => format!(
            "{program} volume create disk0 --size 1G
    qemu-io -f raw nbd://{nbd}/disk0 -c 'write -P 7 0 1M' -c 'read -P 7 0 1M'"
        ),
    };
    format!(
        "Ballast is serving, on {nodes} nodes. Ctrl-C stops it. In another terminal, try:

    export BALLAST_CLUSTER={dir}
    {first_steps}
    {program} status
    {program} bench

The dashboard is at http://{dashboard}/ and the logs are in {dir}/logs.
"
    )
}

/// The plan of a local cluster, and a lock that keeps others from changing it meanwhile.
fn take_plan(dir: &Path, elsewhere: &str) -> anyhow::Result<(Plan, File)> {
    let dir = path::absolute(dir)?;
    let turn = File::open(&dir)?;
    turn.lock()?;
    let plan = Plan::load(&dir)?;
    Ok((plan.with_context(|| format!("not a local cluster: elsewhere, use `{elsewhere}`"))?, turn))
}

fn publish_running(plan: &Plan, mut known: Pids) -> anyhow::Result<()> {
    known.extend(process::running(plan));
    process::publish(plan, &known)
}

/// Until `up` has announced the cluster there is no list, and it will find the newcomers itself.
fn publish_newcomers(plan: &Plan) -> anyhow::Result<()> {
    if !plan.dir.join("cluster.json").exists() {
        return Ok(());
    }
    publish_running(plan, process::published(plan)?)
}

/// Starts those of these members of a running local cluster that have ended.
pub fn start_again(dir: &Path, names: &[String]) -> anyhow::Result<String> {
    let (plan, _turn) = take_plan(dir, "systemctl start")?;
    let is_up = File::open(plan.dir.join("up.lock")).is_ok_and(|lock| lock.try_lock().is_err());
    ensure!(is_up, "the cluster is not running: `ballast up --dir {}` starts it", dir.display());
    let find = |name: &String| {
        let member = plan.members().find(|member| member.name() == *name);
        member.with_context(|| format!("no such monitor, node or gateway: {name}"))
    };
    let mut members: Vec<_> = names.iter().map(find).collect::<Result<_, _>>()?;
    let running: Pids = process::running(&plan).into_iter().collect();
    members.retain(|member| !running.contains_key(&member.name()));
    let pids = start(&members, &[])?;
    thread::sleep(START_CHECK);
    check_alive(&members, &pids)?;
    publish_newcomers(&plan)?;
    Ok(format!("Running: {}.", names.join(", ")))
}

fn check_alive(members: &[Member], pids: &Pids) -> anyhow::Result<()> {
    let Some((pid, status)) = process::reap() else { return Ok(()) };
    let member = members.iter().find(|it| pids[&it.name()] == pid).context("a stray child")?;
    bail!("{}: {}", member.name(), process::last_words(*member, status))
}

/// Adds nodes to a running local cluster, and returns their names once they are up. One that cannot
/// start leaves no trace.
pub fn add_node(dir: &Path, args: &DiskArgs) -> anyhow::Result<Vec<String>> {
    let (mut plan, _turn) = take_plan(dir, "ballast join")?;
    ensure!(plan.founded, "the cluster has yet to serve: wait until `up` has announced it");
    let (client, mut names) = (plan.client()?, Vec::new());
    client.status()?;
    let cluster = plan.cluster_dir().admin()?.identity().cluster;
    let is_removed = |node: NodeId| Ok(client.get(&["removed", &node.to_string()])?);
    for disk in plan.disks_to_add(args)? {
        if let Some(path) = disk.given_path().filter(|_| args.force)
            && let Some(mut old) = open_if_removed(path, cluster, is_removed)?
        {
            ballast_daemon::erase(&mut old)?;
        }
        plan.add_node(disk)?;
        let node = plan.all(Role::Node).last().expect("one has just been added");
        let new_file = node.disk_to_create().map(|_| node.disk());
        let forced = Vec::from_iter(args.force.then_some(node));
        let started =
            prepare(&plan, &[node], &[node], args.force).and_then(|()| start(&[node], &forced));
        let mut failure = started.as_ref().err().map(|error| format!("{error:#}"));
        while failure.is_none() && client.status()?.nodes.iter().all(|it| it.name != node.name()) {
            thread::sleep(POLL);
            failure = started
                .iter()
                .find_map(|pids| check_alive(&[node], pids).err())
                .map(|it| it.to_string());
        }
        if let Some(failure) = failure {
            new_file.iter().for_each(|path| _ = fs::remove_file(path));
            plan.disks.pop();
            plan.save()?;
            bail!(failure);
        }
        names.push(node.name());
        publish_newcomers(&plan)?;
    }
    Ok(names)
}
