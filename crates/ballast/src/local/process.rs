//! Starting, finding and stopping a local cluster's processes.
//!
//! Anyone may restart a member by running its `argv`, so members are found by their arguments,
//! which name a file in the cluster's directory, and not by remembered process ids.

use std::collections::HashMap;
use std::fs::{self, OpenOptions};
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::process::{Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};
use std::{env, thread};

use anyhow::Context;
use ballast_cast::Cast;
use ballast_daemon::files;
use rustix::process::{Pid, Signal, WaitOptions, kill_process, wait};

use super::member::Member;
use super::plan::Plan;

/// How long members have to stop by themselves, and then how long to die of SIGKILL.
const PATIENCE: Duration = Duration::from_secs(2);

/// The process id of each member, by name.
pub type Pids = HashMap<String, u32>;

fn program() -> anyhow::Result<String> {
    Ok(env::current_exe().context("cannot find this program")?.display().to_string())
}

/// The caller collects the child with [`reap`].
pub fn start(member: Member, force: bool) -> anyhow::Result<u32> {
    let log = OpenOptions::new().create(true).append(true).open(member.log())?;
    let mut command = Command::new(program()?);
    if member.is_one_of_a_crowd() {
        // SAFETY: the closure makes one system call, and touches no memory.
        unsafe {
            command.pre_exec(|| {
                libc::nice(10);
                Ok(())
            })
        };
    }
    let child = command
        .args(member.arguments())
        .args(force.then_some("--force"))
        .stdin(Stdio::null())
        .stdout(log.try_clone()?)
        .stderr(log)
        .spawn();
    Ok(child.with_context(|| format!("cannot start {}", member.name()))?.id())
}

pub fn reap() -> Option<(u32, ExitStatus)> {
    let (pid, status) = wait(WaitOptions::NOHANG).ok()??;
    Some((pid.as_raw_pid().exact::<u32>(), ExitStatus::from_raw(status.as_raw())))
}

/// Why a member ended, in its own words if it had any.
pub fn last_words(member: Member, status: ExitStatus) -> String {
    let log = fs::read_to_string(member.log()).unwrap_or_default();
    match log.rsplit_once("\nerror: ") {
        Some((_, error)) if status.code() == Some(1) => error.trim_end().to_owned(),
        _ => format!("{status}; see {}", member.log().display()),
    }
}

pub fn running(plan: &Plan) -> Vec<(String, u32)> {
    let names: HashMap<_, _> = plan.members().map(|it| (it.config_path(), it.name())).collect();
    let members = |entry: fs::DirEntry| {
        let pid = entry.file_name().to_str()?.parse().ok()?;
        let line = fs::read_to_string(entry.path().join("cmdline")).ok()?;
        let mut arguments = line.split('\0').skip(1);
        arguments.next().filter(|it| *it == "daemon")?;
        Some(Vec::from_iter(arguments.filter_map(|it| Some((names.get(it)?.clone(), pid)))))
    };
    fs::read_dir("/proc").into_iter().flatten().flatten().filter_map(members).flatten().collect()
}

/// SIGINT, unlike SIGTERM, has no member hand its work to others, who are stopping too.
pub fn stop_all(plan: &Plan) {
    for signals in [&[Signal::INT, Signal::CONT][..], &[Signal::KILL]] {
        let mut left = running(plan);
        left.sort_by_key(|(name, _)| !name.starts_with("monitor"));
        for pid in left.iter().filter_map(|(_, pid)| Pid::from_raw((*pid).clamped::<i32>())) {
            signals.iter().for_each(|signal| _ = kill_process(pid, *signal));
        }
        let deadline = Instant::now() + PATIENCE;
        while !left.is_empty() && Instant::now() < deadline {
            thread::sleep(Duration::from_millis(5));
            while reap().is_some() {}
            left.retain(|(_, pid)| is_alive(*pid));
        }
    }
}

fn is_alive(pid: u32) -> bool {
    fs::read_to_string(format!("/proc/{pid}/stat")).is_ok_and(|stat| {
        let is_ours = stat.split(' ').nth(3) == Some(&std::process::id().to_string());
        is_ours || !stat.contains(") Z ")
    })
}

pub fn publish(plan: &Plan, pids: &Pids) -> anyhow::Result<()> {
    let program = program()?;
    let entry = |member: Member| Some(member.entry(&program, *pids.get(&member.name())?));
    let processes: Vec<_> = plan.members().filter_map(entry).collect();
    let json = serde_json::to_string_pretty(&serde_json::json!({ "processes": processes }))?;
    files::replace(&plan.dir.join("cluster.json"), &(json + "\n"))
}

pub fn published(plan: &Plan) -> anyhow::Result<Pids> {
    let json: serde_json::Value = files::read(&plan.dir.join("cluster.json"))?.parse()?;
    let pid = |entry: &serde_json::Value| {
        Some((entry["name"].as_str()?.to_owned(), entry["pid"].as_u64()?.clamped::<u32>()))
    };
    Ok(json["processes"].as_array().into_iter().flatten().filter_map(pid).collect())
}
