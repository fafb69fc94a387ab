//! Whose is the first write over NBD on a live migration's target: the guest's, or a copy's?
//!
//! With `--copy-storage-all`, QEMU copies the volume onto itself through the target while the guest still runs
//! on the source. No request shows that. Only the target's libvirt knows, and only root may read its record.
//! So the hook leaves a *witness*, a process that reads the record whenever the gateway connects to it.
//!
//! The note `VOLUME.arrival` names the witness's socket. The witness sends a byte if the guest cannot have
//! run here. Once the guest has arrived, it puts a note in its socket's place, and ends.

use std::io::{self, Read, Write};
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, thread};

use ballast_wire::control::{Writer, split_token, with_token};

use super::notes;

const ARRIVED: &str = "arrived";
const OPENING: &str = ".opening";
const LOOK_EVERY: Duration = Duration::from_millis(20);
/// libvirt decides within moments of letting the guest run. If a write waits so long for that, it is
/// QEMU's own, and libvirt is waiting for it. Refusing it fails the migration, and the source goes on.
const DECIDING_LIMIT: Duration = Duration::from_secs(20);

/// How far a domain has come on its target.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Stage {
    /// Its guest is not about to run here: it is too soon, or the migration has failed.
    Absent,
    /// libvirt is finishing the migration, well or badly.
    Deciding,
    /// The migration has passed the point from which the source cannot go on.
    Arrived,
}

fn note(directory: &Path, volume: &str) -> PathBuf {
    directory.join(format!("{volume}.arrival"))
}

/// Tells the gateway that whoever opens the volume from now on may be this arriving domain. That matters
/// for a shared volume, whose target has no door of its own.
pub fn begin_opening(directory: &Path, volume: &str, uuid: &str) -> io::Result<()> {
    notes::write(&directory.join(own_name(volume, uuid) + OPENING), "yes")
}

/// The domain has opened the volume, or never will.
pub fn end_opening(directory: &Path, volume: &str, uuid: &str) {
    _ = fs::remove_file(directory.join(own_name(volume, uuid) + OPENING));
}

/// Stands for the volume's name where a witness speaks only for the connection of one domain.
pub fn own_name(volume: &str, uuid: &str) -> String {
    with_token(volume, uuid.replace('/', ""))
}

/// That name of each domain that may be opening the volume now.
pub(crate) fn openers(directory: &Path, volume: &str) -> Vec<String> {
    notes::list(directory, OPENING).into_iter().filter(|it| split_token(it).0 == volume).collect()
}

/// Makes a witness's socket, for the gateway that serves `directory`.
pub fn listen(directory: &Path, volume: &str) -> io::Result<UnixListener> {
    let name = format!("{:016x}.witness", rand::random::<u64>());
    let listener = UnixListener::bind(directory.join(&name))?;
    notes::write(&note(directory, volume), &name)?;
    Ok(listener)
}

/// Removes what an earlier witness has left.
pub fn forget(directory: &Path, volume: &str) {
    _ = socket_of(directory, volume).map(fs::remove_file);
    _ = fs::remove_file(note(directory, volume));
}

/// Is the witness, until the guest has arrived or `look` says that the domain has gone.
pub fn witness(listener: &UnixListener, look: impl Fn() -> Option<Stage>) -> io::Result<()> {
    let address = listener.local_addr()?;
    let path = address.as_pathname().ok_or(io::ErrorKind::InvalidInput)?;
    listener.set_nonblocking(true)?;
    let (mut askers, mut asked_at) = (Vec::new(), Instant::now());
    loop {
        if askers.is_empty() {
            asked_at = Instant::now();
        }
        // The write came before its asker did, and so before this look.
        askers.extend(listener.incoming().map_while(Result::ok));
        match look() {
            Some(Stage::Arrived) => return notes::write(path, ARRIVED),
            Some(Stage::Deciding) if asked_at.elapsed() < DECIDING_LIMIT => {}
            stage => {
                askers.drain(..).for_each(|mut asker| _ = asker.write_all(&[0]));
                if stage.is_none() {
                    return Ok(());
                }
            }
        }
        thread::sleep(LOOK_EVERY);
    }
}

/// To be asked once the write has come. It blocks while libvirt is deciding.
pub(crate) fn ask(directory: &Path, volume: &str) -> Writer {
    let Some(path) = socket_of(directory, volume) else { return Writer::Unknown };
    match UnixStream::connect(&path).and_then(|mut witness| witness.read_exact(&mut [0])) {
        Ok(()) => Writer::Mirror,
        Err(_) if notes::read(&path).is_some_and(|it| it == ARRIVED) => Writer::Guest,
        Err(_) => Writer::Unknown,
    }
}

/// A guest could have written the note, so it must not lead out of the directory.
fn socket_of(directory: &Path, volume: &str) -> Option<PathBuf> {
    let name = notes::read(&note(directory, volume))?;
    (!name.contains('/')).then(|| directory.join(name))
}
