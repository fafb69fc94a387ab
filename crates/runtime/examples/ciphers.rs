//! What it costs to seal and open 4 KiB, with each provider and cipher, and through rustls.

use std::io::{BufRead, Write};
use std::time::{Duration, Instant};

use ballast_map::ClusterId;
use ballast_runtime::Keyring;
use ballast_runtime::trust::{ANY_MONITOR, Authority, Role};
use rustls::{ClientConnection, Connection, ServerConnection};

fn time(name: &str, mut once: impl FnMut()) {
    let start = Instant::now();
    (0..200_000).for_each(|_| once());
    println!("{name:32} {:?}", start.elapsed() / 200_000);
}

macro_rules! bare {
    ($provider:ident, $cipher:ident) => {{
        use $provider::aead::*;
        let key = LessSafeKey::new(UnboundKey::new(&$cipher, &[1; 32][..$cipher.key_len()]).unwrap());
        let (nonce, mut block) = (|| Nonce::assume_unique_for_key([0; 12]), vec![0; 4096]);
        time(stringify!($provider $cipher), || {
            key.seal_in_place_append_tag(nonce(), Aad::empty(), &mut block).unwrap();
            key.open_in_place(nonce(), Aad::empty(), &mut block).unwrap();
            block.truncate(4096);
        });
    }};
}

fn carry(from: &mut Connection, to: &mut Connection, wire: &mut Vec<u8>) {
    wire.clear();
    while from.wants_write() {
        from.write_tls(wire).unwrap();
    }
    let mut sealed = &wire[..];
    while !sealed.is_empty() {
        to.read_tls(&mut sealed).unwrap();
        to.process_new_packets().unwrap();
    }
}

fn main() {
    bare!(aws_lc_rs, AES_128_GCM);
    bare!(aws_lc_rs, AES_256_GCM);
    bare!(aws_lc_rs, CHACHA20_POLY1305);
    bare!(ring, AES_128_GCM);

    let authority = Authority::generate(ClusterId(1)).unwrap();
    let credential = authority.issue(Role::Monitor, 1, "m", Duration::from_secs(60)).unwrap();
    let keyring = Keyring::new(credential).unwrap();
    let name = ANY_MONITOR.try_into().unwrap();
    let mut a = ClientConnection::new(keyring.client_config(), name).unwrap().into();
    let mut b = ServerConnection::new(keyring.server_config()).unwrap().into();
    let mut wire = Vec::new();
    for _ in 0..2 {
        carry(&mut a, &mut b, &mut wire);
        carry(&mut b, &mut a, &mut wire);
    }
    time("through rustls", || {
        a.writer().write_all(&[0; 4096]).unwrap();
        carry(&mut a, &mut b, &mut wire);
        let len = b.reader().fill_buf().unwrap().len();
        b.reader().consume(len);
    });
}
