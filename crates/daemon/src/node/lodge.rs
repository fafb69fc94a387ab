//! The crew's end of its [stand-ins'](super::stand_in) connections. Each has a thread, which opens and closes the
//! node's disk, and so may block.

use std::io::{self, BufRead, BufReader};
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::Duration;
use std::{fs, thread};

use anyhow::Context;
use ballast_runtime::{Sender, StopSignal};

use super::crew::News;
use super::stand_in::{self, Ending, Request};
use super::voice::Voice;
use super::{NodeDaemon, Opening};
use crate::config::{self, NodeConfig};
use crate::farewell::Farewell;
use crate::renewal;

/// What the crew's thread knows of a node that has a stand-in.
pub struct Lodger {
    /// It is said once the stand-in wants the node to stop.
    pub farewell: Farewell,
    /// Takes the node when it has ended, to be closed.
    pub back: mpsc::Sender<(Option<NodeDaemon>, anyhow::Result<()>)>,
}

/// Takes nodes for the crew that has this file, until it is told to `stop`.
pub fn open(crew: &Path, news: Sender<News>, stop: StopSignal) -> anyhow::Result<()> {
    let address = stand_in::address(crew)?;
    let listener = crate::patiently(|| UnixListener::bind_addr(&address))
        .with_context(|| format!("the crew of {} runs already", crew.display()))?;
    let accept = move || {
        // Whoever comes after the stop waits until this process has gone, and then finds the next.
        let mut late = Vec::new();
        for stream in listener.incoming() {
            let Ok(stream) = stream else {
                thread::sleep(Duration::from_millis(100));
                continue;
            };
            let Some(pid) = stand_in::colleague(&stream) else { continue };
            if stop.is_raised() {
                late.push(stream);
                continue;
            }
            let news = news.clone();
            _ = thread::Builder::new().name("lodger".into()).spawn(move || {
                let farewell = Farewell::default();
                let outcome = host(&stream, pid, &farewell, &news);
                farewell.say();
                let ending: Ending = outcome.map_err(|error| format!("{error:#}"));
                _ = serde_json::to_writer(&stream, &ending);
                _ = stream.shutdown(std::net::Shutdown::Both);
            });
        }
    };
    thread::Builder::new().name("lodge".into()).spawn(accept)?;
    Ok(())
}

/// Returns once the node has ended, and its disk is closed.
fn host(
    stream: &UnixStream,
    pid: i32,
    farewell: &Farewell,
    news: &Sender<News>,
) -> anyhow::Result<()> {
    let (mut reader, mut line) = (BufReader::new(stream.try_clone()?), String::new());
    reader.read_line(&mut line)?;
    let Request { config: path, renewed, force } = serde_json::from_str(&line)?;
    let (leaving, tell) = (farewell.clone(), news.clone());
    thread::Builder::new().name("stand-in".into()).spawn(move || {
        _ = io::copy(&mut reader, &mut io::sink());
        leaving.say();
        _ = tell.send(News::Farewell);
    })?;

    let config: NodeConfig = config::load(&path)?;
    renewal::keep_renewed_at(&config.credential, as_seen_by(pid, &renewed));
    let file = fs::canonicalize(&config.disk).ok().filter(|it| it.is_file());
    let disk = file.map_or(config.disk.clone(), |file| as_seen_by(pid, &file));
    let voice = Voice::of(&config, &path)?;
    let opening = Opening { path, disk, force, farewell: farewell.clone() };
    let Some(opened) = voice.speak(|| super::open(&config, opening))? else { return Ok(()) };
    let (back, ended) = mpsc::channel();
    let lodger = Lodger { farewell: farewell.clone(), back };
    _ = news.send(News::Lodger(voice, Box::new(opened), lodger));
    let Ok((daemon, outcome)) = ended.recv() else {
        // The crew is stopping, and not the node. Its stand-in learns of that as the process ends.
        loop {
            thread::park();
        }
    };
    drop(daemon);
    outcome
}

/// Only a node's own unit may write in its directory, or to a disk that is a file.
fn as_seen_by(pid: i32, absolute: &Path) -> PathBuf {
    let mut path = std::ffi::OsString::from(format!("/proc/{pid}/root"));
    path.push(absolute);
    path.into()
}
