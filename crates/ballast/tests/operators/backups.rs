//! A backup of a large fleet takes longer than any other command may.

use std::io::{Read, copy};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::process::Command;
use std::time::Duration;
use std::{fs, thread};

use ballast_verify::cluster::{Options, output_of};

use crate::{MIB, PROGRAM, options, refused, sh};

/// More than a handshake and a short answer take.
const PROMPT_BYTES: u64 = 8 << 10;
const STALL: Duration = Duration::from_secs(10);

/// Passes connections on to a monitor, and holds up the end of any long answer.
fn relay_slowly(listener: TcpListener, monitor: SocketAddr) {
    for near in listener.incoming().flatten() {
        let Ok(far) = TcpStream::connect(monitor) else { continue };
        let (near_too, far_too) = (near.try_clone().unwrap(), far.try_clone().unwrap());
        thread::spawn(move || _ = copy(&mut &near_too, &mut &far_too));
        thread::spawn(move || {
            if copy(&mut (&far).take(PROMPT_BYTES), &mut &near).is_ok_and(|it| it == PROMPT_BYTES) {
                thread::sleep(STALL);
                _ = copy(&mut &far, &mut &near);
            }
            _ = near.shutdown(Shutdown::Both);
        });
    }
}

#[test]
fn a_slow_backup_is_waited_for_but_only_while_there_is_a_quorum() {
    let cluster = Options { nodes: 3, ..options() }.start().unwrap();
    for number in 0..40 {
        cluster.create_volume(&format!("{number:0100}"), MIB).unwrap();
    }
    let known = fs::read_to_string(cluster.dir().join("client.toml")).unwrap();
    let first: SocketAddr = known.split('"').find_map(|it| it.parse().ok()).unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    // The API is on the port after a monitor's own.
    let port = listener.local_addr().unwrap().port() - 1;
    thread::spawn(move || relay_slowly(listener, (first.ip(), first.port() + 1).into()));
    sh(&cluster, "mkdir far; cp -a cluster/credentials far");
    fs::write(cluster.scratch("far/client.toml"), format!("[monitors]\n1 = '127.0.0.1:{port}'"))
        .unwrap();

    let mut back_up = Command::new(PROGRAM);
    back_up.args("--cluster far monitor backup saved".split(' ')).current_dir(cluster.scratch(""));
    output_of(&mut back_up).unwrap();
    assert!(fs::metadata(cluster.scratch("saved")).unwrap().len() > PROMPT_BYTES);

    ["monitor-1", "monitor-2"].iter().for_each(|name| cluster.kill(name).unwrap());
    refused(&mut back_up, "no quorum");
}
