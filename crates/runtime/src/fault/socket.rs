//! Both ends of the injector's socket.

use std::io::{self, BufRead, BufReader, Write};
use std::os::unix::fs::{FileTypeExt, PermissionsExt};
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use std::{fs, thread};

use super::command::Faults;
use crate::Waker;

/// Neither end waits for ever on one that is paused.
const PATIENCE: Duration = Duration::from_secs(10);

/// Returns once the command is in force.
pub fn send(socket: &Path, command: &str) -> io::Result<()> {
    let mut stream = UnixStream::connect(socket)?;
    stream.set_read_timeout(Some(PATIENCE))?;
    writeln!(stream, "{command}")?;
    let mut answer = String::new();
    BufReader::new(stream).read_line(&mut answer)?;
    match answer.trim_end() {
        "ok" => Ok(()),
        refusal => Err(io::Error::other(refusal.trim_start_matches("error: "))),
    }
}

pub(super) fn serve(socket: &Path, faults: Arc<Mutex<Faults>>, waker: Waker) -> io::Result<()> {
    if fs::symlink_metadata(socket).is_ok_and(|stale| stale.file_type().is_socket()) {
        fs::remove_file(socket)?;
    }
    let listener = UnixListener::bind(socket)?;
    fs::set_permissions(socket, fs::Permissions::from_mode(0o600))?;
    thread::Builder::new().name("faults".into()).spawn(move || {
        for stream in listener.incoming().flatten() {
            // A client that goes away harms only itself.
            _ = converse(&stream, &faults, &waker);
        }
    })?;
    Ok(())
}

fn converse(mut stream: &UnixStream, faults: &Mutex<Faults>, waker: &Waker) -> io::Result<()> {
    stream.set_read_timeout(Some(PATIENCE))?;
    for line in BufReader::new(stream).lines() {
        let line = line?;
        let outcome = faults.lock().expect("nothing panics while it holds the faults").obey(&line);
        waker.wake();
        match outcome {
            Ok(()) => stream.write_all(b"ok\n")?,
            Err(error) => writeln!(stream, "error: {error}")?,
        }
    }
    Ok(())
}
