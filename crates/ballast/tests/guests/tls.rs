//! NBD leaves loopback only with TLS, which admits only the clients that the operator has signed.

use std::fs;

use ballast_verify::cluster::Cluster;
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, KeyUsagePurpose};

use crate::raw::Raw;
use crate::{MIB, command, eventually, noise, refused, sh, start};
use crate::{config_of, twin};

/// A folder of certificates, named as QEMU and libnbd expect.
fn make_certificates(cluster: &Cluster, folder: &str) {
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
    let ours = cluster.scratch("ours").display().to_string();
    let tls = format!(
        "[nbd-tls]\ncertificate = '{ours}/server-cert.pem'\nkey = '{ours}/server-key.pem'\n\
         client-authority = '{ours}/ca-cert.pem'\n"
    );
    let config = config_of(&cluster, "gateway-0");
    fs::write(&config, fs::read_to_string(&config).unwrap() + &tls).unwrap();
    cluster.restart("gateway-0").unwrap();
    eventually("the gateway", || Raw::connect(&plain).ok());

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
