//! A node that has crashed its crew runs in a process of its own, so that it cannot do so again.
//!
//! That process ends with the crew's. Once it has stopped in good order, the node may come back.

use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command};
use std::{env, thread};

use anyhow::{Context, ensure};
use rustix::io::retry_on_intr;
use rustix::process::{
    Pid, Signal, WaitId, WaitIdOptions, kill_process, set_parent_process_death_signal, waitid,
};

use super::voice::Voice;

pub struct Apart {
    child: Child,
    voice: Voice,
}

impl Apart {
    /// Call it on the process's first thread. `ended` is called on another.
    pub fn start(
        config: &Path,
        voice: Voice,
        ended: impl FnOnce() + Send + 'static,
    ) -> anyhow::Result<Self> {
        voice
            .speak(|| tracing::warn!("this node has crashed its crew, so it gets its own process"));
        let mut command = Command::new(env::current_exe()?);
        command.args(["daemon", "node"]).arg(config);
        // SAFETY: the closure makes one system call, and touches no memory.
        unsafe { command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?)) };
        let child = command.spawn().context("cannot start a node's own process")?;
        let pid = Pid::from_child(&child);
        thread::Builder::new().name("apart".into()).spawn(move || {
            // It is not collected here, so that its id stays good for a signal.
            let options = WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
            _ = retry_on_intr(|| waitid(WaitId::Pid(pid), options));
            ended();
        })?;
        Ok(Self { child, voice })
    }

    /// Has it hand its duties over.
    pub fn stop(&self) {
        _ = kill_process(Pid::from_child(&self.child), Signal::TERM);
    }

    /// To be called once it has ended.
    pub fn collect(mut self) -> (Voice, anyhow::Result<()>) {
        let outcome = self.child.wait().map_err(Into::into).and_then(|status| {
            ensure!(status.success(), "its own process ended with {status}");
            self.voice.forgive();
            Ok(())
        });
        (self.voice, outcome)
    }
}
