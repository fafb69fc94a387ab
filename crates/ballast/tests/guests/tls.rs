//! NBD leaves loopback only with TLS, which admits only the clients that the operator has signed.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;

use ballast_cast::Cast;
use ballast_verify::cluster::Cluster;
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, KeyUsagePurpose};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};

use crate::raw::{self, Raw, header};
use crate::{MIB, command, eventually, noise, refused, sh, start};
use crate::{config_of, late, twin};

/// A folder of certificates, named as QEMU and libnbd expect.
pub fn make_certificates(cluster: &Cluster, folder: &str) {
    let folder = cluster.scratch(folder);
    fs::create_dir(&folder).unwrap();
    let mut authority = CertificateParams::default();
    authority.distinguished_name.push(DnType::CommonName, "authority");
    authority.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    authority.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    let key = KeyPair::generate().unwrap();
    fs::write(folder.join("ca-cert.pem"), authority.self_signed(&key).unwrap().pem()).unwrap();
    let issuer = Issuer::new(authority, key);
    for side in ["server", "client"] {
        let key = KeyPair::generate().unwrap();
        let names = CertificateParams::new(["127.0.0.1".to_owned()]).unwrap();
        let certificate = names.signed_by(&key, &issuer).unwrap();
        fs::write(folder.join(format!("{side}-cert.pem")), certificate.pem()).unwrap();
        fs::write(folder.join(format!("{side}-key.pem")), key.serialize_pem()).unwrap();
    }
}

/// The gateway's settings for the certificates in the folder "ours".
pub fn settings(cluster: &Cluster) -> String {
    let ours = cluster.scratch("ours").display().to_string();
    format!(
        "[nbd-tls]\ncertificate = '{ours}/server-cert.pem'\nkey = '{ours}/server-key.pem'\n\
         client-authority = '{ours}/ca-cert.pem'\n"
    )
}

/// Restarts the gateway at `plain` with those.
fn require_tls(cluster: &Cluster, plain: &str) {
    let config = config_of(cluster, "gateway-0");
    fs::write(&config, fs::read_to_string(&config).unwrap() + &settings(cluster)).unwrap();
    cluster.restart("gateway-0").unwrap();
    eventually("the gateway", || Raw::connect(plain).ok());
}

/// Opens the volume "disk" with the certificates in the folder "ours".
fn open(cluster: &Cluster, plain: &str) -> StreamOwned<ClientConnection, TcpStream> {
    let file = |name| cluster.scratch("ours").join(name);
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(file("ca-cert.pem")).unwrap()).unwrap();
    let certificate = CertificateDer::from_pem_file(file("client-cert.pem")).unwrap();
    let key = PrivateKeyDer::from_pem_file(file("client-key.pem")).unwrap();
    let provider = rustls::crypto::aws_lc_rs::default_provider().into();
    let config = ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots)
        .with_client_auth_cert(vec![certificate], key)
        .unwrap();
    let mut raw = Raw::connect(plain).unwrap();
    raw.receive(18).unwrap();
    raw.send(b"\0\0\0\x03IHAVEOPT\0\0\0\x05\0\0\0\0");
    raw.receive(20).unwrap();
    let connection = ClientConnection::new(config.into(), "127.0.0.1".try_into().unwrap());
    let mut stream = StreamOwned::new(connection.unwrap(), raw.0);
    stream.write_all(b"IHAVEOPT\0\0\0\x01\0\0\0\x04disk").unwrap();
    stream.read_exact(&mut [0; 10]).unwrap();
    stream
}

#[test]
fn under_tls_a_dead_clients_write_is_dropped_and_a_live_ones_is_done() {
    let cluster = start();
    let plain = cluster.create_volume("disk", 64 * MIB).unwrap();
    make_certificates(&cluster, "ours");
    require_tls(&cluster, &plain);
    let write = |offset, data: &[u8]| {
        [&header(raw::WRITE, 0, offset, data.len().exact::<u32>()), data].concat()
    };
    let ask = |stream: &mut StreamOwned<_, _>, request: &[u8]| {
        let mut reply = [0; 16];
        stream.write_all(request).and_then(|()| stream.read_exact(&mut reply)).unwrap();
        assert_eq!(reply[..8], *b"\x67\x44\x66\x98\0\0\0\0");
    };
    let (mut live, mut old) = (open(&cluster, &plain), open(&cluster, &plain));
    ask(&mut old, &write(0, &noise(1, 8 * MIB)));
    late::slow_down(&old.sock);
    // The second write keeps the end of the stream, which TLS takes for an error, from the first.
    let writes = [write(0, &noise(2, 256 << 10)), write(MIB, &noise(3, 256 << 10))].concat();
    old.write_all(&writes).and_then(|()| old.flush()).unwrap();
    let wait_until_closed = late::kill(old.sock);

    let mut new = open(&cluster, &plain);
    ask(&mut new, &write(0, b"new "));
    ask(&mut live, &write(4, b"live"));
    wait_until_closed();
    let mut found = [0; 8];
    ask(&mut new, &header(raw::READ, 0, 0, 8));
    new.read_exact(&mut found).unwrap();
    assert_eq!(&found, b"new live");
}

#[test]
fn plain_nbd_beyond_loopback_needs_a_flag() {
    let cluster = start();
    refused(&mut twin(&cluster, "gateway-0", "nbd = '0.0.0.0:7003'"), "nbd-insecure");
}

#[test]
fn tls_carries_data_and_keeps_out_everyone_else() {
    let cluster = start();
    let plain = cluster.create_volume("disk", 64 * MIB).unwrap();
    make_certificates(&cluster, "ours");
    make_certificates(&cluster, "theirs");
    require_tls(&cluster, &plain);

    let port = plain.split([':', '/']).nth(4).unwrap();
    let with = |folder: &str| {
        format!(
            "--object tls-creds-x509,id=tls,endpoint=client,dir={folder} --image-opts \
             driver=nbd,host=127.0.0.1,port={port},export=disk,tls-creds=tls"
        )
    };
    fs::write(cluster.scratch("image"), noise(1, 64 * MIB)).unwrap();
    sh(
        &cluster,
        &format!(
            "qemu-img convert -n -W --target-image-opts {}",
            with("ours").replace("--image-opts", "image")
        ),
    );
    sh(&cluster, &format!("qemu-img convert {} copy; cmp image copy", with("ours")));
    sh(&cluster, &format!("qemu-io -c 'write -P 5 1 32M' -c 'read -P 5 1 32M' {}", with("ours")));

    refused(&mut command(&cluster, &format!("qemu-img info {plain}")), "requires TLS");
    refused(&mut command(&cluster, &format!("nbdinfo --list {}", cluster.uri(0, ""))), "");
    assert!(Raw::open(&plain).is_err());
    sh(&cluster, "mkdir nameless; cp ours/ca-cert.pem nameless");
    refused(&mut command(&cluster, &format!("qemu-img info {}", with("nameless"))), "TLS");
    // QEMU will not show a certificate from an authority that it does not trust, but libnbd will.
    let secure = plain.replace("nbd:", "nbds:");
    let nbdinfo = |folder| format!("nbdinfo '{secure}?tls-certificates={folder}'");
    sh(&cluster, &format!("cp ours/ca-cert.pem theirs; {}", nbdinfo("ours")));
    refused(&mut command(&cluster, &nbdinfo("theirs")), "");
}

#[test]
fn a_reload_keeps_a_client_that_uses_tls() {
    let cluster = start();
    let plain = cluster.create_volume("disk", MIB).unwrap();
    make_certificates(&cluster, "ours");
    require_tls(&cluster, &plain);
    let mut client = open(&cluster, &plain);
    for word in [b"one", b"two"] {
        client.write_all(&header(raw::WRITE, 0, 0, 3)).unwrap();
        crate::reload::reload(&cluster);
        client.conn.refresh_traffic_keys().unwrap();
        client.write_all(word).and_then(|()| client.read_exact(&mut [0; 16])).unwrap();
        let mut reply = [0; 19];
        client.write_all(&header(raw::READ, 0, 0, 3)).unwrap();
        client.read_exact(&mut reply).unwrap();
        assert_eq!(reply[16..], *word);
    }
    // A reload still shuts out the clients of an authority that has been replaced.
    fs::remove_dir_all(cluster.scratch("ours")).unwrap();
    make_certificates(&cluster, "ours");
    crate::reload::reload(&cluster);
    let sent = client.write_all(&header(raw::READ, 0, 0, 3));
    assert!(sent.and_then(|()| client.read_exact(&mut [0; 19])).is_err());
}
