//! What operators do to a cluster, and what it does for itself.

use ballast_cast::Cast;

use super::trial::{Trial, sleep};
use super::{Needs, Result, Scenario, Tolerance, require, scenario};
use crate::check::CHUNK;
use crate::cluster::Cluster;
use crate::nbd::{Command, Connection};
use crate::pattern::BLOCK;

const ENOSPC: u32 = 28;

pub const ALL: &[Scenario] = &[
    scenario("drain", "half of the nodes are drained, and then zeroed", drain).bulky(),
    scenario("rebuild", "nodes die for good, each once the last is rebuilt", rebuild).bulky(),
    scenario("death-in-rebuild", "a second node dies during a rebuild", death_in_rebuild).bulky(),
    scenario("grow", "nodes are added until groups split, and one dies meanwhile", grow)
        .on_three_nodes()
        .needing(Needs::BuiltInInjector),
    scenario("rolling-restart", "every node and monitor is restarted in turn", rolling_restart),
    Scenario {
        tolerance: Tolerance { disconnects: false, error: Some(ENOSPC) },
        ..scenario("full", "the cluster fills up, and a node dies while it is full", full)
    },
];

fn is_settled(status: &crate::cluster::Status) -> bool {
    status.is_clean() && status.groups.moving == 0
}

fn drain(trial: &Trial) -> Result {
    let drained = trial.probed()?;
    trial.each(&drained, |it, node| it.run(&format!("node drain {node}")))?;
    trial.wait_until("the drain to finish", is_settled)?;
    trial.each(&drained, Cluster::kill)?;
    trial.each(&drained, Cluster::wipe)?;
    trial.audit("without the drained nodes")?;
    trial.each(&drained, Cluster::restart)?;
    trial.each(&drained, |it, node| it.run(&format!("node undrain {node}"))).map(drop)
}

fn kill_and_miss(trial: &Trial, node: &str) -> Result {
    trial.cluster.kill(node)?;
    trial.wait_until("a node down", |status| status.is(node, "down")).map(drop)
}

fn rebuild(trial: &Trial) -> Result {
    trial.cluster.run("config set rebuild-after 2s")?;
    let doomed = trial.probed()?;
    for node in &doomed {
        kill_and_miss(trial, node)?;
        trial.wait_until("the rebuild to finish", is_settled)?;
    }
    trial.audit("after three rebuilds")?;
    trial.each(&doomed, Cluster::restart).map(drop)
}

fn death_in_rebuild(trial: &Trial) -> Result {
    trial.cluster.run("config set rebuild-after 1s")?;
    trial.every_disk("limit 40 0")?;
    let (doomed, before) = (&trial.probed()?[..2], trial.cluster.status()?.bytes_copied);
    kill_and_miss(trial, &doomed[0])?;
    trial.wait_until("a rebuild", |it| it.groups.moving > 0 && it.bytes_copied > before)?;
    kill_and_miss(trial, &doomed[1])?;
    trial.wait_until("the rebuild to finish", is_settled)?;
    trial.audit("after the rebuild")?;
    trial.each(doomed, Cluster::restart)?;
    sleep(2.0);
    trial.every_disk("limit 0 0")
}

fn grow(trial: &Trial) -> Result {
    let before = trial.cluster.status()?.groups.total;
    for _ in 0..9 {
        trial.cluster.run("node add --disk-size 1G")?;
    }
    trial.cluster.find_processes()?;
    trial.cluster.kill("node-0")?;
    trial.serves("while growing")?;
    trial.cluster.restart("node-0")?;
    trial.wait_until("groups to split", |status| status.groups.total > before).map(drop)
}

fn rolling_restart(trial: &Trial) -> Result {
    for name in [trial.cluster.names("node"), trial.cluster.names("monitor")].concat() {
        trial.cluster.terminate(&name)?;
        trial.cluster.restart(&name)?;
        trial.heals("in a rolling restart")?;
    }
    Ok(())
}

fn full(trial: &Trial) -> Result {
    // Each write takes a segment of 256 KiB.
    const CHUNKS: u64 = 32_768;
    let mut hog = Connection::open(&trial.cluster.create_volume("hog", CHUNKS * CHUNK)?)?;
    let mut write = |chunk: u64| hog.exchange(Command::Write, chunk * CHUNK, &mut [7; BLOCK]);
    let answers = (0..CHUNKS).map(&mut write).collect::<Result<Vec<_>, _>>()?;
    let refused = answers.iter().rposition(|answer| *answer == Err(ENOSPC));
    require(
        answers.iter().all(|it| matches!(it, Ok(()) | Err(ENOSPC))),
        "an error other than ENOSPC",
    )?;
    require(refused.is_some(), "8 GiB fitted in 2 GiB")?;
    trial.cluster.kill("node-0")?;
    trial.serves("in a full cluster, with a node dead")?;
    for chunk in (0..CHUNKS).filter(|chunk| answers[(*chunk).exact::<usize>()].is_ok()) {
        require(write(chunk)?.is_ok(), "a full cluster refused an overwrite")?;
    }
    trial.cluster.restart("node-0")?;
    trial.heals("in a full cluster")?;
    drop(hog);
    trial.run_soon("volume delete hog --yes")?;
    room_returns(trial)
}

fn room_returns(trial: &Trial) -> Result {
    let mut next = Connection::open(&trial.cluster.create_volume("next", 64 * CHUNK)?)?;
    let mut tries = 0;
    for offset in (0..64).map(|chunk| chunk * CHUNK) {
        while next.exchange(Command::Write, offset, &mut [8; 512])?.is_err() {
            tries += 1;
            require(tries < 600, "deleting a volume made no room")?;
            sleep(0.1);
        }
        let mut block = [0; BLOCK];
        let answer = next.exchange(Command::Read, offset, &mut block)?;
        let is_clean = answer.is_ok() && block[512..].iter().all(|byte| *byte == 0);
        require(is_clean, "WRONG ANSWER: a new volume shows a deleted one's bytes")?;
    }
    Ok(())
}
