//! Attachments: once one has ended, nothing is written through it again, whatever befalls the cluster.

use std::time::Instant;

use serde::Deserialize;

use super::client::Tenant;
use super::guest::{Guest, VOLUME_SIZE, open_soon, overwrite_all, require_all, silences};
use super::races::{settle, strike, with_hiccups};
use super::second;
use super::trial::{CHUNK, Trial, USUAL_LIMIT, is_raised, sleep, wait_for};
use super::trust::exchange;
use super::upkeep::{back_up_monitors, restore_monitors};
use crate::nbd::{self, Command, Connection};
use crate::pattern::BLOCK;
use crate::scenario::{Result, Scenario, require};

pub const ALL: &[Scenario] = &[
    second("attachment-ends", "a guest is replaced, while its gateway fails in each way", ends)
        .on_fuse()
        .long(),
    second("attachments-in-storm", "guests are replaced amid stalls and crashes", in_storm)
        .on_fuse()
        .long(),
    second("attachments-restored", "a restore of the monitors revives no token", restored).long(),
    second("one-side-writes", "of a migration's two sides, only one can write", one_side).long(),
    second("attachment-in-tunnel", "a tunnel delivers a dead client's write late", in_tunnel)
        .long(),
    second("attachment-orders", "no order on a volume revives an ended export", orders).long(),
];

/// Returns the name of the export. `how` is the holder, and any options.
fn attach(trial: &Trial, volume: &str, how: &str) -> Result<String> {
    #[derive(Deserialize)]
    struct Attached {
        export: String,
    }
    let line = format!("volume attach {volume} --holder {how}");
    Ok(trial.cluster.json::<Attached>(&line)?.export)
}

/// The same, through any spell without a quorum.
fn insist_on_attaching(trial: &Trial, volume: &str, how: &str) -> Result<String> {
    let what = format!("{volume} to be attached to {how}");
    wait_for(&what, USUAL_LIMIT, || Ok(attach(trial, volume, how).ok()))
}

/// An export's URI on this gateway, and then on the other.
fn everywhere(trial: &Trial, first: usize, export: &str) -> [String; 2] {
    [first, 1 - first].map(|gateway| trial.cluster.uri(gateway, export))
}

/// Makes a volume, and a guest that writes to it through an attachment on the second gateway.
fn start_guest(trial: &Trial, volume: &str) -> Result<(String, Guest)> {
    trial.cluster.create_volume(volume, VOLUME_SIZE)?;
    let export = attach(trial, volume, "old")?;
    let guest = Guest::start(trial, &everywhere(trial, 1, &export))?;
    Ok((export, guest))
}

fn require_refusal(trial: &Trial, export: &str, when: &str) -> Result {
    everywhere(trial, 0, export).iter().try_for_each(|uri| {
        wait_for("a gateway's answer", USUAL_LIMIT, || match Connection::<()>::open(uri) {
            Err(nbd::Error::Refused(_)) => Ok(Some(())),
            Err(_) => Ok(None),
            Ok(_) => require(false, format!("the ended {uri} opened {when}")).map(Some),
        })
    })
}

/// A tenant of the second client, which works through an attachment that never ends.
fn admit_attached(trial: &Trial) -> Result {
    let tenant = Tenant::new("attached", 16, &[0]).at_rate(500);
    trial.cluster.create_volume(&tenant.name, tenant.chunks * CHUNK)?;
    let export = attach(trial, &tenant.name, "tenant")?;
    trial.client.add(&tenant, &[trial.cluster.uri(0, &export)])
}

fn ends(trial: &Trial) -> Result {
    admit_attached(trial)?;
    // So that a write is in flight at any moment, and for long enough to be overtaken.
    trial.every_disk("slow 0 60 0.2")?;
    let mut ended = Vec::new();
    let faults = [None, None].into_iter().chain(silences("gateway-1").map(Some));
    for (round, (fault, is_forced)) in
        faults.flat_map(|it| [(it.clone(), true), (it, false)]).enumerate()
    {
        let volume = &format!("disk-{round}");
        let (old, guest) = start_guest(trial, volume)?;
        require(attach(trial, volume, "old")? == old, "one holder was given two exports")?;
        require(attach(trial, volume, "new").is_err(), "an attachment was ended without --force")?;
        guest.writes("after another holder was refused")?;

        fault.iter().try_for_each(|[fault, _]| trial.perform(fault))?;
        if !is_forced {
            trial.insist(format!("volume detach {volume} --holder old"))?;
        }
        let detached = Instant::now();
        let new =
            insist_on_attaching(trial, volume, if is_forced { "new --force" } else { "new" })?;
        require(new != old, "two holders were given one export")?;
        // The first two successors come to the old guest's own gateway.
        let uri = &trial.cluster.uri(usize::from(round < 2), &new);
        let byte = overwrite_all(trial, uri)?;
        let replaced = if is_forced { Instant::now() } else { detached };
        fault.iter().try_for_each(|[_, undoing]| trial.perform(undoing))?;

        let when = &format!("after {fault:?}, with force: {is_forced}");
        guest.is_kept_out(replaced, when)?;
        require_all(trial, uri, byte, when)?;
        trial.run(format!("volume detach {volume} --holder new"))?;
        require(attach(trial, volume, "old")? != old, "an ended export was given out again")?;
        ended.extend([old, new]);
    }
    trial.every_disk("heal")?;
    trial.power_off(&trial.everyone())?;
    trial.restart(&trial.everyone())?;
    settle(trial)?;
    ended.iter().try_for_each(|export| require_refusal(trial, export, "after a power cut"))
}

/// Every guest that has been replaced goes on trying, on both gateways, to the end.
fn in_storm(trial: &Trial) -> Result {
    trial.every_disk("volatile on")?;
    admit_attached(trial)?;
    trial.cluster.create_volume("disk", VOLUME_SIZE)?;
    let operator = trial.in_background(|trial, is_over| {
        let mut stale = Vec::new();
        for round in (0..).take_while(|_| !is_raised(is_over)) {
            let export = insist_on_attaching(trial, "disk", &format!("vm-{round} --force"))?;
            let uris = everywhere(trial, trial.pick(&[0, 1]), &export);
            let byte = overwrite_all(trial, &uris[0])?;
            let now = Instant::now();
            sleep(trial.between(0.0, 1.0));
            require_all(trial, &uris[0], byte, &format!("in round {round}"))?;
            let has_written = stale.iter().any(|it: &Guest| it.has_written_since(now));
            require(!has_written, "WRONG ANSWER: a guest that was replaced wrote again")?;
            stale.push(Guest::start(trial, &uris)?);
        }
        require(stale.len() > 3, "hardly any guest was replaced")
    });
    with_hiccups(trial, 1.0, || strike(trial, 45))?;
    operator.finish()?;
    settle(trial)
}

/// The backup knows of none of the ends, and of only some of the attachments.
fn restored(trial: &Trial) -> Result {
    trial.admit_bystander()?;
    let (_, replaced) = start_guest(trial, "replaced")?;
    let (_, detached) = start_guest(trial, "detached")?;
    let backup = back_up_monitors(trial)?;
    let unknown = attach(trial, "replaced", "unknown --force")?;
    let unknown = Guest::start(trial, &everywhere(trial, 1, &unknown))?;
    let last = attach(trial, "replaced", "last --force")?;
    let byte = overwrite_all(trial, &trial.cluster.uri(0, &last))?;
    trial.run("volume detach detached --holder old")?;
    let (ended, guests) = (Instant::now(), [replaced, detached, unknown]);

    restore_monitors(trial, &backup)?;
    trial.heals()?;
    guests.iter().try_for_each(|it| it.is_kept_out(ended, "after a restore"))?;
    // New attachments must not be given the tokens that the backup has forgotten.
    for holder in ["old", "unknown", "another"] {
        let export = attach(trial, "replaced", &format!("{holder} --force"))?;
        attach(trial, "detached", &format!("{holder} --force"))?;
        guests.iter().try_for_each(|it| it.is_kept_out(ended, "after a restore and an attach"))?;
        require_all(trial, &trial.cluster.uri(0, &export), byte, "after a restore")?;
    }
    Ok(())
}

fn one_side(trial: &Trial) -> Result {
    admit_attached(trial)?;
    let (source, guest) = start_guest(trial, "disk")?;

    // A target that mirrors the disk onto itself zeroes or writes while the source's guest still runs.
    for command in [Command::WriteZeroes, Command::Write] {
        let mirror = trial.cluster.uri(0, &attach(trial, "disk", "mirror --migrating")?);
        require_all(trial, &mirror, Guest::BYTE, "on a migration's target")?;
        let answer = open_soon(&mirror)?.exchange(command, BLOCK as u64, &mut [1; BLOCK]);
        let complaint = format!("a target's {command:?} succeeded while the source's guest ran");
        require(!matches!(answer, Ok(Ok(()))), complaint)?;
        guest.writes("after its migration's target tried to")?;
        trial.run("volume detach disk --holder mirror")?;
        guest.writes("after a migration had failed")?;
    }

    // In a plain migration the source stops first, and leaves only once the target runs.
    let target = &trial.cluster.uri(0, &attach(trial, "disk", "target --migrating")?);
    let (mut link, mut block) = (open_soon(target)?, [1; BLOCK]);
    guest.writes("beside a migration's target")?;
    exchange(&mut link, Command::Read, BLOCK as u64, &mut block)?;
    require(block == [0; BLOCK], "WRONG ANSWER: the mirror's write has landed")?;
    guest.freeze()?;
    require(guest.troubles() == 0, "the source's guest was disturbed")?;
    let leaving = trial.in_background(|trial, _| {
        sleep(0.5);
        guest.shut_down()?;
        trial.run("volume detach disk --holder old")?;
        Ok(())
    });
    exchange(&mut link, Command::Write, 0, &mut block)?;
    leaving.finish()?;
    drop(link);
    let byte = overwrite_all(trial, target)?;
    require_refusal(trial, &source, "after the hand-over")?;
    require_all(trial, target, byte, "after the hand-over")
}

/// A tunnel that ends on loopback keeps a dead client's connection open, and seems to be that client.
fn in_tunnel(trial: &Trial) -> Result {
    trial.admit_bystander()?;
    trial.cluster.create_volume("disk", VOLUME_SIZE)?;
    let uri = &trial.cluster.uri(1, &attach(trial, "disk", "vm")?);
    for command in [Command::Write, Command::WriteZeroes, Command::Trim] {
        let mut dead = open_soon(uri)?;
        exchange(&mut dead, Command::Write, 0, &mut [Guest::BYTE; BLOCK])?;
        // A tool that only looks does not disturb it.
        exchange(&mut open_soon(uri)?, Command::Read, 0, &mut [0; BLOCK])?;
        exchange(&mut dead, Command::Write, 0, &mut [Guest::BYTE; BLOCK])?;
        let byte = overwrite_all(trial, uri)?;
        _ = dead.exchange(command, 0, &mut [Guest::BYTE; BLOCK]);
        require_all(trial, uri, byte, &format!("after an older connection's {command:?}"))?;
    }
    Ok(())
}

/// In each round the guest's gateway is dead or alive while its volume is changed under it.
fn orders(trial: &Trial) -> Result {
    trial.admit_bystander()?;
    trial.cluster.create_volume("blank", VOLUME_SIZE)?;
    trial.run("snapshot create blank@empty")?;
    let detach = "volume detach DISK --holder old";
    let (create, clone) =
        (&*format!("volume create DISK --size {VOLUME_SIZE}"), "volume clone blank@empty DISK");
    let changes: [&[&str]; 4] = [
        &["snapshot rollback DISK@empty --yes --force"],
        &["volume delete DISK --yes --force", create],
        &[detach, "volume rename DISK DISK-before", clone],
        &[detach, "volume share DISK", "snapshot rollback DISK@empty --yes"],
    ];
    for (round, orders) in changes.iter().flat_map(|it| [it, it]).enumerate() {
        let (volume, dies) = (&format!("disk-{round}"), round % 2 == 1);
        trial.cluster.create_volume(volume, VOLUME_SIZE)?;
        trial.run(format!("snapshot create {volume}@empty"))?;
        let guest = Guest::start(trial, &everywhere(trial, 1, &attach(trial, volume, "old")?))?;
        if dies {
            trial.kill(&["gateway-1"])?;
        }
        orders.iter().try_for_each(|order| trial.insist(order.replace("DISK", volume)))?;
        let changed = Instant::now();
        trial.restart_the_dead()?;
        let export = attach(trial, volume, "old")?;
        let when = &format!("after {orders:?}");
        guest.is_kept_out(changed, when)?;
        require_all(trial, &trial.cluster.uri(0, &export), 0, when)?;
    }
    Ok(())
}
