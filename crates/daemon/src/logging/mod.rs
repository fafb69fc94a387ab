//! A daemon's log. `BALLAST_LOG`, such as `info,ballast_node=debug`, overrides the configured level.

mod queue;

use std::collections::BTreeMap;
use std::fs::{File, OpenOptions};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;
use std::{env, io, panic};

use anyhow::Context;
use tracing::{Dispatch, Level};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

pub use self::queue::DROPPED;
use self::queue::Queue;
use crate::config::{LogConfig, LogFormat, LogLevel};

/// How long a process that is ending waits for each log.
const LAST_WORDS: Duration = Duration::from_millis(500);

/// By file. The nodes of a crew may each have their own.
static QUEUES: Mutex<BTreeMap<Option<PathBuf>, Arc<Queue>>> = Mutex::new(BTreeMap::new());

pub fn start(config: &LogConfig) -> anyhow::Result<()> {
    subscriber(config)?.init();

    // A daemon that has lost a thread would look alive and do nothing.
    panic::set_hook(Box::new(|panic| {
        tracing::error!(backtrace = %std::backtrace::Backtrace::force_capture(), "{panic}");
        finish();
        std::process::abort();
    }));
    Ok(())
}

/// For a process that is about to end, or to become another program.
pub fn finish() {
    let queues = QUEUES.lock().unwrap_or_else(PoisonError::into_inner).clone();
    queues.values().for_each(|queue| queue.drain(LAST_WORDS));
}

fn queue(config: &LogConfig) -> anyhow::Result<Arc<Queue>> {
    let queues = || QUEUES.lock().unwrap_or_else(PoisonError::into_inner);
    if let Some(queue) = queues().get(&config.file) {
        return Ok(queue.clone());
    }
    let format = config.format;
    let confess = move |count| {
        let words = format!("{count} lines were dropped here, since the log was not taking them");
        match format {
            LogFormat::Text => format!("WARN {words}\n"),
            LogFormat::Json => {
                format!("{}\n", serde_json::json!({"level": "WARN", "message": words}))
            }
        }
    };
    let queue = match &config.file {
        None => Queue::start(io::stderr(), confess)?,
        Some(path) => Queue::start(open(path)?, confess)?,
    };
    queues().insert(config.file.clone(), queue.clone());
    Ok(queue)
}

pub fn subscriber(config: &LogConfig) -> anyhow::Result<Dispatch> {
    let writer = queue(config)?;
    // Unset by default, so that the configuration's level counts. Gain: a level for each module;
    // its cost was not measured. Set it to look for a fault in one module. No journal entry covers
    // it.
    let filter = match env::var("BALLAST_LOG") {
        Ok(text) => text.parse().context("BALLAST_LOG")?,
        Err(_) => Targets::new().with_default(level(config.level)),
    };
    let layer = tracing_subscriber::fmt::layer().with_writer(writer).log_internal_errors(false);
    let layer = match config.format {
        LogFormat::Text => layer.boxed(),
        LogFormat::Json => layer.json().flatten_event(true).boxed(),
    };
    Ok(tracing_subscriber::registry().with(layer).with(filter).into())
}

/// For a start that must not fail: the log goes to the standard error if its file cannot be opened.
pub fn without_lost_file(config: &LogConfig) -> LogConfig {
    LogConfig { file: config.file.clone().filter(|path| open(path).is_ok()), ..config.clone() }
}

fn open(path: &Path) -> anyhow::Result<File> {
    let file = OpenOptions::new().create(true).append(true).open(path);
    file.with_context(|| format!("cannot open {}", path.display()))
}

fn level(level: LogLevel) -> Level {
    match level {
        LogLevel::Error => Level::ERROR,
        LogLevel::Warn => Level::WARN,
        LogLevel::Info => Level::INFO,
        LogLevel::Debug => Level::DEBUG,
        LogLevel::Trace => Level::TRACE,
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::Ordering;

    use rustix::fs::{CWD, Mode, mkfifoat};

    use super::*;

    #[test]
    fn a_thread_goes_on_though_its_log_has_stalled() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("log");
        mkfifoat(CWD, &path, Mode::RWXU).unwrap();
        let _reader = OpenOptions::new().read(true).write(true).open(&path).unwrap();
        let log = subscriber(&LogConfig { file: Some(path), ..LogConfig::default() }).unwrap();
        tracing::dispatcher::with_default(&log, || {
            (0..3000).for_each(|number| tracing::error!("{number:01000}"));
        });
        assert!(DROPPED.load(Ordering::Relaxed) > 0);
    }
}
