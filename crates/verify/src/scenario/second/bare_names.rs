//! Guests that open a volume by its name alone, and come back after it has changed without them.

use std::net::{IpAddr, Ipv4Addr};
use std::process::Command as Program;
use std::time::Instant;

use super::guest::{Guest, VOLUME_SIZE, open_soon, overwrite_all, require_all, silences};
use super::second;
use super::trial::{Trial, sleep, wait_for};
use super::trust::exchange;
use crate::cluster::output_of;
use crate::nbd::{Command, Connection};
use crate::pattern::BLOCK;
use crate::scenario::{Result, Scenario, require};

pub const ALL: &[Scenario] = &[
    second("stale-guest", "a guest returns after its successor has been and gone", after_successor)
        .long(),
    second("stale-guest-after-orders", "the same, after a rollback or a deletion", after_orders),
    second("guest-returns", "a guest that nobody has replaced is served again", returns).long(),
    second("older-connection", "from afar, an older connection does not overwrite a newer", older)
        .long(),
];

/// An address of this namespace that is not a loopback one.
const AFAR: Ipv4Addr = Ipv4Addr::new(192, 0, 2, 7);

/// Makes a volume, and a guest that writes to it through the second gateway.
fn start_guest(trial: &Trial, volume: &str) -> Result<Guest> {
    trial.cluster.create_volume(volume, VOLUME_SIZE)?;
    Guest::start(trial, &[trial.cluster.uri(1, volume)])
}

fn after_successor(trial: &Trial) -> Result {
    trial.admit_bystander()?;
    let mut stale = Vec::new();
    for (round, [fault, undoing]) in silences("gateway-1").into_iter().enumerate() {
        let volume = format!("disk-{round}");
        let guest = start_guest(trial, &volume)?;
        trial.perform(&fault)?;
        let byte = overwrite_all(trial, &trial.cluster.uri(0, &volume))?;
        let replaced = Instant::now();
        trial.perform(undoing)?;
        guest.is_kept_out(replaced, &format!("after `{fault}` and a takeover"))?;
        stale.push((volume, guest, replaced, byte));
    }
    for question in ["status", "events"] {
        let names_all = |text: String| stale.iter().all(|(volume, ..)| text.contains(volume));
        let what = format!("`{question}` to name each volume that a stale guest asks for");
        wait_for(&what, 30, || Ok(names_all(trial.run(question)?).then_some(())))?;
    }
    // Neither time nor any restart lifts a bar.
    sleep(15.0);
    trial.kill(&trial.everyone())?;
    trial.restart(&trial.everyone())?;
    trial.heals()?;
    for (volume, guest, replaced, byte) in stale {
        guest.is_kept_out(replaced, "after every process had restarted")?;
        require_all(trial, &trial.cluster.uri(0, &volume), byte, "at the end")?;
        guest.shut_down()?;
        trial.run(format!("volume forget-guests {volume}"))?;
        require_all(trial, &trial.cluster.uri(1, &volume), byte, "once the bar was lifted")?;
        overwrite_all(trial, &trial.cluster.uri(1, &volume))?;
    }
    Ok(())
}

/// Each order leaves a volume of zeroes under the name that the guest asks for.
fn after_orders(trial: &Trial) -> Result {
    trial.admit_bystander()?;
    trial.cluster.create_volume("rolled-back", VOLUME_SIZE)?;
    trial.run("snapshot create rolled-back@empty")?;
    let guests = [
        ("rolled-back", Guest::start(trial, &[trial.cluster.uri(1, "rolled-back")])?),
        ("deleted", start_guest(trial, "deleted")?),
        ("renamed", start_guest(trial, "renamed")?),
    ];
    trial.kill(&["gateway-1"])?;
    // A tool that only looks takes each volume from the dead gateway, and leaves in good order.
    for (volume, _) in &guests {
        require_all(trial, &trial.cluster.uri(0, volume), Guest::BYTE, "before the orders")?;
    }
    trial.insist("snapshot rollback rolled-back@empty --yes")?;
    trial.insist("volume delete deleted --yes")?;
    trial.insist("volume rename renamed elsewhere")?;
    trial.cluster.create_volume("deleted", VOLUME_SIZE)?;
    trial.cluster.create_volume("renamed", VOLUME_SIZE)?;
    let changed = Instant::now();
    trial.restart(&["gateway-1"])?;
    guests.iter().try_for_each(|(volume, guest)| {
        let when = &format!("on the volume that was {volume}");
        guest.is_kept_out(changed, when)?;
        require_all(trial, &trial.cluster.uri(0, volume), 0, when)
    })
}

fn returns(trial: &Trial) -> Result {
    trial.admit_bystander()?;
    let guest = start_guest(trial, "disk")?;
    for [fault, undoing] in silences("gateway-1") {
        trial.perform(&fault)?;
        require_all(trial, &trial.cluster.uri(0, "disk"), Guest::BYTE, "to a reader")?;
        trial.perform(undoing)?;
        guest.writes(&format!("after `{fault}`, and a visitor who only read"))?;
    }
    // One that has left in good order bars nobody.
    guest.shut_down()?;
    trial.cluster.create_volume("roaming", VOLUME_SIZE)?;
    for gateway in [1, 0, 1, 0] {
        let byte = overwrite_all(trial, &trial.cluster.uri(gateway, "roaming"))?;
        require_all(trial, &trial.cluster.uri(1 - gateway, "roaming"), byte, "after a move")?;
    }
    Ok(())
}

fn older(trial: &Trial) -> Result {
    trial.admit_bystander()?;
    output_of(Program::new("ip").args(["address", "add", &AFAR.to_string(), "dev", "lo"]))?;
    let write = |link: &mut Connection<()>, block: u64, byte| {
        exchange(link, Command::Write, block * BLOCK as u64, &mut [byte; BLOCK])
    };
    let first_byte = |link: &mut Connection<()>| {
        let mut block = [0; BLOCK];
        exchange(link, Command::Read, 0, &mut block).map(|()| block[0])
    };

    let uri = &trial.cluster.create_volume("near", VOLUME_SIZE)?;
    let (mut old, mut new) = (open_soon(uri)?, open_soon(uri)?);
    require(old.offers_multi_conn(), "MULTI_CONN is not offered on loopback")?;
    write(&mut new, 0, 1)?;
    write(&mut old, 0, 2)?;
    require(first_byte(&mut new)? == 2, "WRONG ANSWER: a write on loopback was lost")?;

    let open_from_afar = |uri: &str| Connection::open_from(IpAddr::V4(AFAR), uri);
    _ = write(&mut open_from_afar(uri)?, 0, 3);
    require(first_byte(&mut new)? == 2, "WRONG ANSWER: a bare name was written from afar")?;
    drop((old, new));

    trial.cluster.trust_bare_names()?;
    let late = [
        (Command::Write, BLOCK),
        (Command::Write, 1),
        (Command::Trim, BLOCK),
        (Command::WriteZeroes, BLOCK),
    ];
    for (round, (command, length)) in late.into_iter().enumerate() {
        let uri = &trial.cluster.create_volume(&format!("far-{round}"), VOLUME_SIZE)?;
        let (mut old, mut new) = (open_from_afar(uri)?, open_from_afar(uri)?);
        write(&mut old, 0, 1)?;
        write(&mut new, 0, 2)?;
        // Jobs that keep to their own blocks are left alone.
        write(&mut old, 1, 1)?;
        let answer = old.exchange(command, 0, &mut vec![3; length]);
        let complaint = format!("WRONG ANSWER: an older connection's {command:?} has landed");
        require(first_byte(&mut new)? == 2, complaint)?;
        require(answer.is_err(), "an older connection stayed open after a late write")?;
        require(!new.offers_multi_conn(), "MULTI_CONN is offered beyond loopback")?;
        trial.count(1, 4);
    }

    // The newer one may have left by the time that the late write comes.
    let uri = &trial.cluster.create_volume("left", VOLUME_SIZE)?;
    let (mut old, mut new) = (open_from_afar(uri)?, open_from_afar(uri)?);
    write(&mut new, 0, 2)?;
    drop(new);
    sleep(1.0);
    _ = write(&mut old, 0, 3);
    let has_landed = first_byte(&mut open_from_afar(uri)?)? != 2;
    require(!has_landed, "WRONG ANSWER: a late write landed once its successor had left")
}
