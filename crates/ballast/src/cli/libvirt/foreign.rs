//! Refuses a volume that a domain would write through a gateway with which the hook cannot speak.
//!
//! It would get no attachment, and nothing would check its saved images or its migrations. So each NBD
//! server that is not known is asked a question, by whose answer a gateway of any release gives itself
//! away. No export is opened, since a server may take whoever does that for its only client.

use std::fs::File;
use std::io::{self, ErrorKind, Read, Write};
use std::net::TcpStream;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::time::Duration;

use anyhow::{Context, ensure};
use roxmltree::{Document, Node};
use rustix::net::sockopt::{Timeout, set_socket_timeout};

use super::disks::{Disk, NBD_PORT, child, is_bare_volume, is_metadata, is_writable};

/// Longer than a gateway waits for its monitors.
const PATIENCE: Duration = Duration::from_secs(20);
/// A client's flags, and `NBD_OPT_INFO` for the name `@`, which no volume has.
const QUESTION: &[u8] = b"\0\0\0\x01IHAVEOPT\0\0\0\x06\0\0\0\x07\0\0\0\x01@\0\0";
/// How a gateway's answer begins.
const ANSWERS: [&str; 3] =
    [r#"there is no volume named "@""#, r#"cannot open "@": "#, "this gateway requires TLS"];
const ABORT: &[u8] = b"IHAVEOPT\0\0\0\x02\0\0\0\0";
const MAX_ANSWER: u32 = 4096;

/// The `known` disks are this machine's gateways'.
pub fn check(domain: &Document, known: &[Disk]) -> anyhow::Result<()> {
    let sources = domain.descendants().filter(|it| it.attribute("protocol") == Some("nbd"));
    for source in
        sources.filter(|it| !is_metadata(*it) && known.iter().all(|own| own.source != *it))
    {
        let export = source.attribute("name").unwrap_or_default();
        if let Some(host) =
            child(source, "host").filter(|_| is_bare_volume(export) && is_writable(source))
        {
            let is_gateway = is_gateway(host)
                .with_context(|| format!("cannot tell whether {export}'s server is Ballast's"))?;
            ensure!(
                !is_gateway,
                "{export} is served by a gateway with which the hook cannot speak: use this machine's, \
                 or the name that `ballast volume attach` prints"
            );
        }
    }
    Ok(())
}

fn is_gateway(host: Node) -> io::Result<bool> {
    let port = host.attribute("port").and_then(|it| it.parse().ok()).unwrap_or(NBD_PORT);
    let name = host.attribute("name").unwrap_or_default();
    let socket = match host.attribute("socket") {
        Some(path) => UnixStream::connect(path).map(OwnedFd::from),
        None => TcpStream::connect((name, port)).map(OwnedFd::from),
    };
    let socket = match socket {
        // A later hook may start that server. Otherwise QEMU fails in the same way.
        Err(error)
            if matches!(error.kind(), ErrorKind::ConnectionRefused | ErrorKind::NotFound) =>
        {
            return Ok(false);
        }
        socket => socket?,
    };
    set_socket_timeout(&socket, Timeout::Recv, Some(PATIENCE))?;
    let (mut socket, mut greeting, mut header) = (File::from(socket), [0; 18], [0; 20]);
    socket.read_exact(&mut greeting)?;
    if &greeting != b"NBDMAGICIHAVEOPT\0\x03" {
        return Ok(false);
    }
    socket.write_all(QUESTION)?;
    socket.read_exact(&mut header)?;
    let length = u32::from_be_bytes(*header.last_chunk().expect("it is longer"));
    let mut answer = Vec::new();
    (&socket).take(length.min(MAX_ANSWER).into()).read_to_end(&mut answer)?;
    _ = socket.write_all(ABORT).and_then(|()| socket.read_exact(&mut header));
    Ok(ANSWERS.iter().any(|it| answer.starts_with(it.as_bytes())))
}
