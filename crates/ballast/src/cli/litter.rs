//! What a command clears away if a signal ends it, wherever it is waiting just then.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::{io, thread};

use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;
use signal_hook::low_level::emulate_default_handler;

type Chores = Vec<Box<dyn FnOnce() + Send>>;

#[derive(Clone)]
pub struct Litter(Arc<Mutex<Chores>>);

impl Litter {
    pub fn watch() -> io::Result<Self> {
        let mut signals = Signals::new([SIGHUP, SIGINT, SIGTERM].into_iter().filter(is_heeded))?;
        let litter = Self(Arc::default());
        let watched = litter.clone();
        thread::spawn(move || {
            signals.forever().try_for_each(|signal| {
                // The process ends with the lock held, so it makes nothing after the last chore.
                let mut chores = watched.chores();
                chores.drain(..).for_each(|chore| chore());
                emulate_default_handler(signal)
            })
        });
        Ok(litter)
    }

    /// Hold this while you make litter and add its chore: a signal waits meanwhile.
    /// The chore must be harmless if the command has already cleared the litter away.
    pub fn chores(&self) -> MutexGuard<'_, Chores> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// `nohup` and a shell's background jobs are started with some signals ignored.
fn is_heeded(signal: &i32) -> bool {
    // SAFETY: zeroes are a valid action, and with no new one the call only fills in the old.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        libc::sigaction(*signal, std::ptr::null(), &raw mut action);
        action.sa_sigaction != libc::SIG_IGN
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;
    use std::path::Path;
    use std::process::Command;
    use std::{env, fs};

    use super::*;

    /// The test runs itself as a second process, which makes files until its signal ends it.
    #[test]
    fn nothing_is_made_after_the_last_chore() {
        if let Some(folder) = env::var_os("LITTER_FOLDER") {
            let litter = Litter::watch().unwrap();
            for number in 0..u64::MAX {
                let (mut chores, path) =
                    (litter.chores(), Path::new(&folder).join(number.to_string()));
                fs::write(&path, "").unwrap();
                chores.push(Box::new(|| fs::remove_file(path).unwrap()));
                drop(chores);
                signal_hook::low_level::raise(SIGTERM).unwrap();
            }
        }
        for _ in 0..50 {
            let folder = tempfile::tempdir().unwrap();
            let mut again = Command::new(env::current_exe().unwrap());
            again.arg("nothing_is_made_after_the_last_chore").env("LITTER_FOLDER", folder.path());
            assert_eq!(again.output().unwrap().status.signal(), Some(SIGTERM));
            assert_eq!(fs::read_dir(&folder).unwrap().count(), 0);
        }
    }
}
