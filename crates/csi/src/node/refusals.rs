//! Disconnects attachments that have ended, as newer kernels do by themselves.
//!
//! Linux 6.1 retries a name that is refused for ever, and whatever waits for that disk cannot even be killed. So a
//! node that was given up could never end its old pods. Only the kernel's log tells a refusal from a gateway that is away.

use std::fs::File;
use std::io::{ErrorKind, Read, Seek, SeekFrom};
use std::thread;

use anyhow::Context;
use ballast::nvme_host::Host;

pub fn heed(host: Host) -> anyhow::Result<()> {
    let mut log = File::open("/dev/kmsg").context("cannot open /dev/kmsg")?;
    log.seek(SeekFrom::End(0))?;
    thread::spawn(move || {
        let mut record = [0; 8192];
        loop {
            match log.read(&mut record) {
                Ok(len) => {
                    if let Err(error) =
                        cut_if_refused(&host, &String::from_utf8_lossy(&record[..len]))
                    {
                        tracing::warn!("{error:#}");
                    }
                }
                // Some records have been overwritten. The kernel says it again each second.
                Err(error) if error.kind() == ErrorKind::BrokenPipe => {}
                Err(error) => return tracing::error!(%error, "cannot read the kernel's log"),
            }
        }
    });
    Ok(())
}

fn cut_if_refused(host: &Host, record: &str) -> anyhow::Result<()> {
    let Some((volume, export)) = refused(record, &host.nqn) else { return Ok(()) };
    for connection in
        host.connections(volume)?.iter().filter(|it| it.export == export && !it.is_live())
    {
        tracing::warn!(export, "this attachment has ended, so its requests now fail");
        connection.cut()?;
    }
    Ok(())
}

/// The volume and the attachment. Only the kernel's own errors have the priority 3.
fn refused<'a>(record: &'a str, host: &str) -> Option<(&'a str, &'a str)> {
    let (_, rest) =
        record.strip_prefix("3,")?.lines().next()?.split_once(": Connect for subsystem ")?;
    let (_, export) =
        rest.strip_suffix(host)?.strip_suffix(" is not allowed, hostnqn: ")?.split_once(':')?;
    Some((export.split_once('~')?.0, export))
}
