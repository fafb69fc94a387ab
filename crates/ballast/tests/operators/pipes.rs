//! Commands whose reader has gone, as in `ballast status | head -1`.

use std::io;
use std::process::{Command, Stdio};

use crate::{PROGRAM, eventually, start};

fn closed_pipe() -> Stdio {
    io::pipe().unwrap().1.into()
}

#[track_caller]
fn exit_code_unread(command: &mut Command) -> Option<i32> {
    let mut child = command.stdout(closed_pipe()).stderr(closed_pipe()).spawn().unwrap();
    eventually("the command's end", || child.try_wait().unwrap()).code()
}

#[test]
fn a_command_whose_output_is_not_read_ends_as_it_would_have() {
    for line in ["completions bash", "--help"] {
        assert_eq!(
            exit_code_unread(Command::new(PROGRAM).args(line.split(' '))),
            Some(0),
            "{line}"
        );
    }
    let cluster = start();
    for (line, code) in [
        ("status", 0),
        ("top", 0),
        ("events --follow", 0),
        ("volume create v --size 1M", 0),
        ("volume grant v no-such-gateway", 0),
        ("volume info no-such-volume", 1),
        ("bench --volumes 1 --size 1M --rate 100 --healthy 1s --duration 1s", 0),
    ] {
        assert_eq!(exit_code_unread(&mut cluster.command(line)), Some(code), "{line}");
    }
}
