//! An operator's routine work, done under load and at bad moments.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::Command;

use rustix::process::Signal;
use serde::Deserialize;

use super::client::Tenant;
use super::faults::{Fault, plain_storm, start_operator};
use super::second;
use super::trial::{CHUNK, Trial, USUAL_LIMIT, after, is_raised, sleep, without};
use crate::cluster::{Status, output_of};
use crate::scenario::{Result, Scenario, require};

pub const ALL: &[Scenario] = &[
    second("hasty-restarts", "nodes stop as fast as `ok-to-stop` allows", hasty_restarts)
        .with_nodes(9)
        .in_racks(3),
    second("hasty-restarts-no-lags", "the same, where no node may lag", without_lags)
        .with_nodes(9)
        .in_racks(3),
    second("migrations", "a volume is shared and unshared in a storm", migrations),
    second("monitors-replaced", "each is replaced while another is struck", monitors_replaced),
    second("full-file-systems", "something else fills a daemon's file system", full_file_systems)
        .long(),
];

/// Nobody waits for repair, and yet no group may be left with one copy. But the advice cannot foresee
/// a node that begins to lag afterwards. Only the groups that it shares with a stopped node are
/// excused, and they must regain a second copy unaided. A lag that may have begun before the advice
/// excuses nothing, so the question is then put again.
fn hasty_restarts(trial: &Trial) -> Result {
    trial.admit_usual()?;
    let homes = homes(trial)?;
    let (mut stopped, mut approvals, is_over) = (Vec::<String>::new(), 0, after(30));
    while !is_over() {
        let names = trial.sample(&without(&trial.nodes(), &stopped), trial.pick(&[1, 2]));
        let before = trial.wait_until("a status", USUAL_LIMIT, |_| true)?;
        if trial.attempt(format!("node ok-to-stop {}", names.join(" "))) {
            let advised = trial.wait_until("a status", USUAL_LIMIT, |_| true)?;
            if !began_to_lag(&before, &advised).is_empty() {
                continue;
            }
            trial.end(&names, trial.pick(&[Signal::TERM, Signal::KILL]))?;
            stopped.extend(names.clone());
            approvals += 1;
            let status = trial.wait_until("the verdicts", USUAL_LIMIT, |status| {
                stopped.iter().all(|name| status.is(name, "down"))
            })?;
            if status.groups.one_copy > 0 {
                let fresh = without(&began_to_lag(&advised, &status), &stopped);
                let has = |home: &[String], any: &[String]| home.iter().any(|it| any.contains(it));
                let excused = homes.values().filter(|it| has(it, &stopped) && has(it, &fresh));
                require(
                    status.groups.one_copy <= excused.count() as u64,
                    format!("it was unsafe to stop {names:?} before {fresh:?} lagged: {status:?}"),
                )?;
                trial.wait_until("a second copy", USUAL_LIMIT, |it| it.groups.one_copy == 0)?;
            }
            trial.audit()?;
        } else if !stopped.is_empty() {
            trial.restart(&[stopped.remove(0)])?;
        }
    }
    trial.restart(&stopped)?;
    trial.note(format!("it said yes {approvals} times"));
    require(approvals > 3, "it hardly ever said yes")
}

fn began_to_lag(then: &Status, now: &Status) -> Vec<String> {
    let nodes = then.nodes.iter().zip(&now.nodes);
    let fresh = nodes.filter(|(then, now)| now.times_lagging > then.times_lagging);
    fresh.map(|(_, now)| now.name.clone()).collect()
}

/// The home of every group.
fn homes(trial: &Trial) -> Result<BTreeMap<u32, Vec<String>>> {
    #[derive(Deserialize)]
    struct Location {
        group: u32,
        home: Vec<String>,
    }
    trial.run("volume create atlas --size 1T")?;
    let (total, mut homes) = (trial.wait_healthy()?.groups.total, BTreeMap::new());
    let mut offset = 0;
    while (homes.len() as u64) < total {
        let Location { group, home } =
            trial.cluster.json(&format!("volume locate atlas {offset}"))?;
        homes.insert(group, home);
        offset += CHUNK;
    }
    trial.run("volume delete atlas --yes")?;
    Ok(homes)
}

/// With isolation off there is no excuse for a group with one copy.
fn without_lags(trial: &Trial) -> Result {
    trial.run("config set isolation off")?;
    hasty_restarts(trial)
}

/// The volume's client moves between the gateways all the while.
fn migrations(trial: &Trial) -> Result {
    trial.admit(Tenant::new("migrant", 8, &[0, 1]).shared().roaming())?;
    let operator = trial.in_background(|trial, is_over| {
        let mut times_unshared = 0;
        while !is_raised(is_over) {
            times_unshared += u32::from(trial.attempt("volume unshare migrant"));
            sleep(0.1);
            trial.attempt("volume share migrant");
            sleep(0.1);
        }
        require(times_unshared > 3, "it was hardly ever unshared")
    });
    plain_storm(trial, after(40))?;
    operator.finish()
}

fn monitors_replaced(trial: &Trial) -> Result {
    trial.admit_usual()?;
    let (operator, mut newest) = (start_operator(trial), String::new());
    for (old, number) in trial.monitors().iter().zip(3..) {
        let (new, host) = (format!("monitor-{number}"), format!("127.1.0.{}", number + 1));
        trial.kill(&[old])?;
        trial.insist(format!("monitor remove {old}"))?;
        trial.cluster.forget(old);
        let bystander = trial.pick(&trial.monitors());
        let states = trial.cluster.scratch("");
        trial.run(format!("monitor add {new} {host} --state-dir {}", states.display()))?;
        let config = trial.cluster.dir().join(format!("monitors/{new}/{new}.toml"));
        let text = fs::read_to_string(&config)?;
        newest = text.split_inclusive('\n').filter(|it| !it.starts_with("dashboard")).collect();
        fs::write(&config, &newest)?;
        trial.cluster.start_monitor(&new, &host, &config)?;
        sleep(trial.between(0.0, 0.2));
        let undo = trial.pick(&[Fault::Crash, Fault::Pause]).strike(trial, &bystander)?;
        sleep(1.0);
        undo.perform(trial)?;
        trial.heals()?;
    }
    trial.kill(&["node-0"])?;
    trial.audit()?;
    operator.finish()?;
    // Its file names no monitor that is left, so the operator brings that up to date.
    let config = trial.cluster.process("node-0")?.config();
    let text = fs::read_to_string(&config)?;
    fs::write(config, text.replace(monitors_table(&text), monitors_table(&newest)))?;
    trial.restart(&["node-0"])
}

fn monitors_table(config: &str) -> &str {
    let (_, rest) = config.split_once("[monitors]\n").expect("every daemon's file has one");
    rest.split_once('[').map_or(rest, |(table, _)| table)
}

/// A daemon may end for that, but nothing may be lost.
fn full_file_systems(trial: &Trial) -> Result {
    let names = [vec!["node-0".into()], trial.monitors()].concat();
    let mounts = names.iter().map(|name| move_to_own_file_system(trial, name));
    let mounts = mounts.collect::<Result<Vec<_>>>()?;
    trial.admit_usual()?;
    let operator = start_operator(trial);
    for (number, (name, mount)) in names.iter().zip(mounts).enumerate() {
        let junk = mount.join("junk");
        fill(&junk)?;
        trial.admit(Tenant::new(format!("fresh-{number}"), 32, &[0]))?;
        trial.attempt(format!("volume create many-{number} --size 1G --count 5000"));
        sleep(2.0);
        trial.audit()?;
        fs::remove_file(junk)?;
        if !trial.is_alive(name) {
            trial.restart(&[name])?;
        }
        trial.heals()?;
    }
    operator.finish()
}

fn fill(path: &Path) -> Result {
    let (mut file, zeroes) = (File::create(path)?, vec![0; 1 << 20]);
    while file.write_all(&zeroes).is_ok() {}
    Ok(())
}

fn move_to_own_file_system(trial: &Trial, name: &str) -> Result<PathBuf> {
    let (mount, storage) =
        (trial.cluster.scratch(&format!("{name}.mount")), trial.cluster.storage(name)?);
    fs::create_dir(&mount)?;
    output_of(Command::new("mount").args(["-t", "tmpfs", "-o", "size=400M", "small"]).arg(&mount))?;
    trial.kill(&[name])?;
    output_of(Command::new("mv").args([&storage, &mount.join(name)]))?;
    symlink(mount.join(name), storage)?;
    trial.restart(&[name])?;
    Ok(mount)
}
