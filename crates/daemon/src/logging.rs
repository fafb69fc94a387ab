//! A daemon's log. `BALLAST_LOG`, such as `info,ballast_node=debug`, overrides the configured level.

use std::fs::{File, OpenOptions};
use std::path::Path;
use std::{env, io, panic};

use anyhow::Context;
use tracing::{Dispatch, Level};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::fmt::writer::BoxMakeWriter;
use tracing_subscriber::prelude::*;

use crate::config::{LogConfig, LogFormat, LogLevel};

pub fn start(config: &LogConfig) -> anyhow::Result<()> {
    subscriber(config)?.init();

    // A daemon that has lost a thread would look alive and do nothing.
    panic::set_hook(Box::new(|panic| {
        tracing::error!(backtrace = %std::backtrace::Backtrace::force_capture(), "{panic}");
        std::process::abort();
    }));
    Ok(())
}

pub fn subscriber(config: &LogConfig) -> anyhow::Result<Dispatch> {
    let writer = match &config.file {
        None => BoxMakeWriter::new(io::stderr),
        Some(path) => BoxMakeWriter::new(open(path)?),
    };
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
