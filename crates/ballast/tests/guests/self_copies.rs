//! A copy of a volume onto itself, between two clients that may both write it, loses nothing.

use ballast_verify::cluster::Cluster;

use crate::attachments::{attach, open, start};
use crate::{MIB, path_of, sh};

#[test]
fn qemu_may_not_begin_by_zeroing_a_volume_beside_an_older_client_of_any_attachment() {
    for holder in ["source", "target"] {
        let cluster = &start();
        if holder == "target" {
            cluster.run("volume share disk").unwrap();
        }
        let mut source = open(cluster, 0, &attach(cluster, "source"));
        assert_eq!(source.write(MIB, b"kept"), 0);
        let uri = cluster.uri(0, &attach(cluster, holder));
        let said = sh(cluster, &format!("qemu-io -f raw -c 'write -zu 0 32M' {uri} 2>&1 || true"));
        assert!(said.contains("not permitted"), "{said}");
        source.assert_holds(MIB, b"kept");
    }
}

/// Copies 64 KiB twice as QEMU's mirror does, and has the guest write between the second read and its
/// write. Returns what the guest then reads. The target is another process.
fn copy_under_a_guest(cluster: &Cluster, [source, target]: [&str; 2], gateway: usize) -> String {
    let uri = |export, gateway| {
        let socket = path_of(cluster, &format!("gateway-{gateway}"), "nbd_socket");
        format!("nbd+unix:///{export}?socket={socket}")
    };
    let (source, target) = (uri(source, 0), uri(target, gateway));
    let script = format!(
        "import nbd, subprocess
source = nbd.NBD()
source.add_meta_context('base:allocation')
source.connect_uri('{source}')
target = subprocess.Popen(['qemu-io', '-f', 'raw', '{target}'], 0, stdin=-1, stdout=-1)
def await_prompt():
    while target.stdout.read(1) not in (b'>', b''): pass
await_prompt()
for is_racing in (False, True):
    source.block_status(65536, 0, lambda *_: 0)
    source.pread(65536, 0)
    if is_racing: source.pwrite(b'newer', 0)
    target.stdin.write(b'write -P 79 0 64k\\n')
    await_prompt()
print(source.pread(5, 0).decode())"
    );
    sh(cluster, &format!("/usr/bin/python3 -c \"{script}\"")).trim().into()
}

#[test]
fn a_copy_that_has_begun_before_the_guests_first_write_ends_with_that() {
    assert_eq!(copy_under_a_guest(&start(), ["disk"; 2], 0), "newer");
}

#[test]
fn so_does_one_between_two_attachments_of_a_shared_volume() {
    let cluster = &start();
    cluster.run("volume share disk").unwrap();
    let (source, target) = (attach(cluster, "source"), attach(cluster, "target"));
    assert_eq!(copy_under_a_guest(cluster, [&source, &target], 0), "newer");
}

#[test]
#[should_panic = "known issue k-60"]
fn and_one_between_two_gateways() {
    let cluster = &start();
    cluster.run("volume share disk").unwrap();
    let found = copy_under_a_guest(cluster, ["disk"; 2], 1);
    assert!(found == "newer", "known issue k-60: the guest reads {found}");
}
