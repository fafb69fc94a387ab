//! `ballast backup`, to a directory and to a real S3 server.

use std::fs::{self, File};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::thread;
use std::time::{Duration, SystemTime};

use ballast_cast::Cast;
use ballast_verify::cluster::{Cluster, Options, output_of};
use ballast_verify::nbd::{self, Connection};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};

use crate::machine::{Machine, NO_ERRORS};
use crate::{LIMIT, MIB, PROGRAM, command, eventually, noise, options, refused, sh, start};

/// Made by `scripts/fetch-servers`.
const SERVERS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../target/servers");
const NO_SERVERS: &str = "install micromamba, and then run scripts/install-test-tools";
const KEY: &str = "a key of more than thirty-two bytes, for tests\n";
const S3: &str = "s3://bucket/some/prefix";

/// A cluster, and where its backups go.
struct Site {
    cluster: Cluster,
    store: String,
}

impl Site {
    fn new(cluster: Cluster, store: &str) -> Self {
        fs::write(cluster.scratch("key"), KEY).unwrap();
        Self { cluster, store: store.into() }
    }

    /// Nothing in its environment leads anywhere but to this test's own server.
    fn command(&self, line: &str) -> Command {
        let mut command = Command::new(PROGRAM);
        command.env_clear().current_dir(self.cluster.scratch("")).args(line.split(' '));
        command.env("BALLAST_CLUSTER", self.cluster.dir()).envs([
            ("BALLAST_STORE", &*self.store),
            ("BALLAST_KEY_FILE", "key"),
            ("AWS_ENDPOINT_URL", "http://127.0.0.1:8333"),
            ("AWS_ACCESS_KEY_ID", "tester"),
            ("AWS_SECRET_ACCESS_KEY", "only-for-tests"),
        ]);
        command
    }

    #[track_caller]
    fn run(&self, line: &str) -> Value {
        serde_json::from_str(&output_of(self.command(line).arg("--json")).unwrap()).unwrap()
    }

    /// The backup's name, and the bytes that were read and stored.
    #[track_caller]
    fn back_up(&self, rest: &str) -> (String, [u64; 2]) {
        let report = self.run(&format!("backup create {rest}"));
        let bytes = ["read_bytes", "stored_bytes"].map(|it| report[it].as_u64().unwrap());
        (report["backup"].as_str().unwrap().into(), bytes)
    }

    fn column(&self, line: &str, field: &str) -> Vec<String> {
        let rows = self.run(line);
        rows.as_array().unwrap().iter().map(|it| it[field].as_str().unwrap().into()).collect()
    }

    fn backups(&self) -> Vec<String> {
        self.column("backup list", "backup")
    }

    fn snapshots(&self, volume: &str) -> Vec<String> {
        self.column(&format!("snapshot list {volume}"), "name")
    }

    fn exchange(&self, command: nbd::Command, volume: &str, offset: u64, data: &mut [u8]) {
        let mut disk =
            eventually("the volume", || Connection::open(&self.cluster.uri(0, volume)).ok());
        for (at, part) in (offset..).step_by(MIB.exact()).zip(data.chunks_mut(MIB.exact())) {
            disk.exchange(command, at, part).unwrap().unwrap();
        }
    }

    fn write(&self, volume: &str, offset: u64, data: &[u8]) {
        self.exchange(nbd::Command::Write, volume, offset, &mut data.to_vec());
    }

    #[track_caller]
    fn assert_holds(&self, volume: &str, offset: u64, expected: &[u8]) {
        let mut found = vec![1; expected.len()];
        self.exchange(nbd::Command::Read, volume, offset, &mut found);
        assert!(found == expected, "{volume} differs after {offset}");
    }

    fn create_with(&self, volume: &str, size: u64, data: &[u8]) {
        self.cluster.create_volume(volume, size).unwrap();
        self.write(volume, 0, data);
    }

    fn files(&self, folder: &str) -> Vec<String> {
        let found = sh(&self.cluster, &format!("find {}/{folder} -type f || true", self.store));
        found.lines().map(String::from).collect()
    }

    /// Returns once it has stored a new piece.
    fn begin_slowly(&self, rest: &str) -> Child {
        let before = self.files("pieces").len();
        let mut backup = self.command(&format!("backup create {rest} --bandwidth 1M"));
        let backup = backup.stderr(Stdio::piped()).spawn().unwrap();
        eventually("a piece", || {
            (self.files("pieces").iter().filter(|it| !it.contains('#')).count() > before)
                .then_some(())
        });
        backup
    }

    /// As if the runs that were killed had been silent for an hour.
    fn let_time_pass(&self) {
        for sign in self.files("running") {
            let sign = File::open(self.cluster.scratch(&sign)).unwrap();
            sign.set_modified(SystemTime::now() - Duration::from_secs(3600)).unwrap();
        }
    }
}

/// SeaweedFS, in the cluster's network.
struct Server(Child);

impl Server {
    fn start(cluster: &Cluster) -> Self {
        let credentials = [json!({"accessKey": "tester", "secretKey": "only-for-tests"})];
        let identity = json!({"name": "tester", "credentials": credentials, "actions": ["Admin", "Read", "Write", "List"]});
        fs::write(cluster.scratch("s3.json"), json!({"identities": [identity]}).to_string())
            .unwrap();
        let weed = format!("env -i {SERVERS}/weed");
        let server = format!(
            "mkdir weed; exec setpriv --pdeathsig KILL {weed} server -dir=weed -ip=127.0.0.1 -ip.bind=127.0.0.1 \
             -master.telemetry=false -master.volumeSizeLimitMB=64 -volume.max=30 -volume.minFreeSpace=0 \
             -filer.localSocket=filer.sock -s3 -s3.localSocket=s3.sock -s3.port.iceberg=0 -s3.config=s3.json 2>weed.log"
        );
        let server = Self(command(cluster, &server).spawn().unwrap());
        eventually("the S3 server", || std::net::TcpStream::connect("127.0.0.1:8333").ok());
        sh(
            cluster,
            &format!("echo s3.bucket.create -name bucket | {weed} shell -master 127.0.0.1:9333"),
        );
        server
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

#[test]
fn clones_go_to_a_bucket_at_the_cost_of_what_has_changed_and_come_back_thin() {
    if !Path::new(SERVERS).exists() {
        return crate::needs::skip(NO_SERVERS);
    }
    if !ballast_verify::cluster::has_namespaces() {
        return crate::needs::skip("the S3 server needs a network of its own");
    }
    let (site, image) = (Site::new(start(), S3), noise(1, 24 * MIB));
    let _server = Server::start(&site.cluster);
    site.create_with("image", 32 * MIB, &image);
    site.run("snapshot create image@s");
    site.run("volume clone image@s vm --count 2");
    site.run("volume resize vm-0 --size 4T");
    site.run("volume limit vm-0 --iops 5000 --weight 7");
    site.run("volume create log --size 1G --shared");
    let (first, [read, stored]) = site.back_up("a vm-0 log");
    assert!(read == 24 * MIB && (24 * MIB..25 * MIB).contains(&stored), "{read} {stored}");
    assert_eq!(site.back_up("b vm-1").1, [24 * MIB, 0]);
    site.write("vm-0", 3 << 40, &[7; 4096]);
    let (second, [read, stored]) = site.back_up("a vm-0 log");
    assert!(read == 65536 && stored < 4096, "{read} {stored}");
    assert_eq!([site.snapshots("vm-0").len(), site.snapshots("log").len()], [1, 1]);
    assert!(!site.cluster.run("events").unwrap().contains("backup-"));

    site.run(&format!("backup delete {first} --yes"));
    site.run("backup verify");
    refused(&mut site.command(&format!("backup restore {second}")), "vm-0 already exists");
    site.run(&format!("backup restore {second} --prefix new-"));
    site.assert_holds("new-vm-0", 0, &image);
    site.assert_holds("new-vm-0", 3 << 40, &[[7; 4096], [0; 4096]].concat());
    for (volume, field) in [("vm-0", "size"), ("vm-0", "limits"), ("log", "shared")] {
        let [old, new] = ["", "new-"]
            .map(|prefix| site.run(&format!("volume info {prefix}{volume}"))[field].take());
        assert_eq!(old, new);
    }
    assert!(site.run("volume usage new-vm-0")["total"].as_u64().unwrap() < 25 * MIB);
    let listed = site.run("backup list a");
    assert_eq!(listed[0]["volumes"], json!(["vm-0", "log"]));
    assert_eq!(site.run("snapshot list new-log")[0]["unix_ms"], listed[0]["unix_ms"]);

    refused(site.command("backup list").env_remove("AWS_SECRET_ACCESS_KEY"), "needs credentials");
    refused(site.command("backup list").env("AWS_SECRET_ACCESS_KEY", "wrong"), "403");
    refused(&mut site.command("backup list --from s3://bucket/other"), "is not a store of backups");
    fs::write(site.cluster.scratch("other"), noise(2, 32)).unwrap();
    refused(&mut site.command("backup create a log --key-file other"), "wrong key");
    site.backups().iter().for_each(|it| _ = site.run(&format!("backup delete {it} --yes")));
    assert!(site.back_up("b vm-1").1[1] > 24 * MIB, "the image has been pruned");
}

#[test]
fn a_rollback_or_another_snapshot_of_the_same_name_misleads_no_backup() {
    let (site, mut bytes) = (Site::new(start(), "store"), noise(1, 8 * MIB));
    let check = |number: u32, bytes: &[u8], read: u64| {
        let (backup, counts) = site.back_up("vm disk --keep 2");
        assert_eq!(counts[0], read);
        site.run(&format!("backup restore {backup} --prefix {number}-"));
        site.assert_holds(&format!("{number}-disk"), 0, bytes);
    };
    site.create_with("disk", 8 * MIB, &bytes);
    site.run("snapshot create disk@old");
    site.write("disk", MIB, &[1; 4096]);
    site.back_up("vm disk");
    site.run("snapshot rollback disk@old --yes");
    check(1, &bytes, 65536);

    site.run("volume resize disk --size 16M");
    site.write("disk", 12 * MIB, &[2; 4096]);
    site.back_up("vm disk");
    site.run("snapshot rollback disk@old --yes");
    check(2, &bytes, 8 * MIB);
    site.run("volume resize disk --size 16M");
    bytes.resize((16 * MIB).exact(), 0);
    check(3, &bytes, 0);

    let kept = site.snapshots("disk").remove(1);
    site.run(&format!("snapshot delete disk@{kept} --yes"));
    site.write("disk", 0, &[3; 4096]);
    bytes[..4096].fill(3);
    site.run(&format!("snapshot create disk@{kept}"));
    check(4, &bytes, 8 * MIB);
    assert_eq!(
        (site.backups().len(), &site.snapshots("disk")[..2]),
        (2, &["old".into(), kept][..])
    );
}

#[test]
fn a_node_that_is_declared_lost_fails_a_running_backup_and_the_next_reads_everything() {
    let site = Site::new(Options { nodes: 5, ..options() }.start().unwrap(), "store");
    site.create_with("disk", 64 * MIB, &noise(1, 32 * MIB));
    site.back_up("vm disk");
    site.cluster.kill("node-4").unwrap();
    site.write("disk", 0, &noise(2, 4 * MIB));
    let backup = site.begin_slowly("vm disk");
    sh(&site.cluster, &format!("kill -STOP {}", backup.id()));
    eventually("the order", || site.cluster.run("node declare-lost node-4 --yes").ok());
    sh(&site.cluster, &format!("kill -CONT {}", backup.id()));
    let words = String::from_utf8(backup.wait_with_output().unwrap().stderr).unwrap();
    assert!(words.contains("writes were given up during the backup"), "{words}");
    assert_eq!((site.backups().len(), site.snapshots("disk").len()), (1, 1));
    assert_eq!(site.back_up("vm disk").1[0], 32 * MIB);
}

#[test]
fn a_backup_fails_rather_than_end_a_gateway_that_is_silent() {
    let site = Site::new(Options { gateways: 2, ..options() }.start().unwrap(), "store");
    site.run("volume create disk --size 1M --count 2");
    let mut guest = Connection::open(&site.cluster.uri(1, "disk-0")).unwrap();
    site.cluster.pause("gateway-1").unwrap();
    refused(&mut site.command("backup create vm disk-0"), "gateway-1 did not answer");
    refused(&mut site.command("backup create vm disk-0 disk-1"), "does not answer");
    site.cluster.resume("gateway-1").unwrap();
    guest.exchange(nbd::Command::Write, 0, &mut [1; 4096]).unwrap().unwrap();
    assert_eq!(site.back_up("vm disk-0 disk-1").1[0], 65536);
}

#[test]
fn damage_and_a_full_store_get_errors_and_leave_no_volume_and_no_snapshot() {
    let site = Site::new(start(), "store");
    site.create_with("disk", 32 * MIB, &noise(1, 16 * MIB));
    let script = format!(
        r#"mkdir small; mount -t tmpfs -o size=8M tmpfs small
        ballast() {{ {PROGRAM} --cluster {} backup "$@" --key-file key; }}
        ballast create vm disk --to small 2>&1 | grep 'cannot write small/.*No space left'
        cat /dev/zero >small/filler || true
        [ $(ballast list --from small --json) = [] ]
        ballast prune --from small
        [ -z "$(find small/pieces -type f)" ]"#,
        site.cluster.dir().display()
    );
    output_of(
        Command::new("unshare")
            .args(["--mount", "--map-root-user", "bash", "-ec", &script])
            .current_dir(site.cluster.scratch("")),
    )
    .unwrap();
    assert!(site.snapshots("disk").is_empty());

    let backup = site.back_up("vm disk").0;
    let piece = site
        .files("pieces")
        .into_iter()
        .max_by_key(|it| fs::metadata(site.cluster.scratch(it)).unwrap().len())
        .unwrap();
    for (harm, words) in [("truncate -s -1", "is damaged"), ("rm", "is missing")] {
        sh(&site.cluster, &format!("{harm} {piece}"));
        refused(&mut site.command("backup verify"), &format!("{backup}: {piece} {words}"));
        refused(&mut site.command(&format!("backup restore {backup} --prefix new-")), words);
        assert_eq!(site.column("volume list", "name"), ["disk"]);
    }
    site.back_up("vm disk --full");
    site.run("backup verify");
}

#[test]
fn a_jobs_credential_backs_up_only_the_volumes_with_its_prefix_and_does_nothing_else() {
    let site = Site::new(start(), "store");
    for volume in ["db-1", "web-1"] {
        site.create_with(volume, MIB, &[1; 4096]);
    }
    site.run("snapshot create db-1@own");
    site.run("credential issue backup db- --output job.pem");
    let as_job = |line: &str| site.command(&format!("--credential job.pem {line}"));
    (0..2).for_each(|_| _ = site.back_up("db db-1 --credential job.pem"));
    refused(
        &mut as_job("backup create web db-1 web-1"),
        r#"begin with "db-", and web-1 is not one"#,
    );
    for line in [
        "status",
        "volume list",
        "snapshot delete db-1@own --yes",
        "volume delete db-1 --yes",
        "monitor backup state",
    ] {
        refused(&mut as_job(line), "a backup credential may not");
    }
    let credential =
        ballast_runtime::trust::Credential::load(site.cluster.scratch("job.pem")).unwrap();
    let tls = ballast_runtime::trust::Keyring::new(credential).unwrap().client_config();
    let status: ballast_monitor::admin::Status = site.cluster.json("status").unwrap();
    let client =
        ballast_daemon::api::Client::new(tls, status.monitors.iter().map(|it| it.address)).unwrap();
    let snapshot = |volume: &str| json!([{"volume": volume, "name": "own"}]);
    client.order(&["backups"], &json!({"begin": snapshot("web-1")})).unwrap_err();
    client.get::<Value>(&["diff", "web-1", "-", "own", "0"]).unwrap_err();
    client
        .order(&["backups"], &json!({"end": {"saved": [], "released": snapshot("db-1")}}))
        .unwrap();
    assert_eq!([site.snapshots("db-1").len(), site.snapshots("web-1").len()], [2, 0]);
    site.run("credential revoke db-");
    refused(&mut as_job("backup create db db-1"), "");
}

/// Each round changes two volumes, and kills one part while they are saved and the store is pruned.
#[test]
fn every_backup_that_is_listed_holds_its_moments_bytes_whatever_is_killed() {
    const VOLUMES: [&str; 2] = ["a", "b"];
    let (site, mut dice) = (Site::new(start(), "store"), StdRng::seed_from_u64(1));
    let (cluster, mut model) = (&site.cluster, [noise(1, 12 * MIB), noise(2, 12 * MIB)]);
    VOLUMES.iter().zip(&model).for_each(|(name, bytes)| site.create_with(name, 12 * MIB, bytes));
    let mut listed = vec![(site.back_up("vm a b").0, model.clone())];
    for round in 0..15 {
        for change in 0..12 {
            let (disk, offset) = (change % 2, dice.random_range(0..2560) * 4096);
            let mut data = noise(dice.random(), 4096 << dice.random_range(0..10));
            data.iter_mut().filter(|_| change < 3).for_each(|byte| *byte = 0);
            site.write(VOLUMES[disk], offset, &data);
            model[disk][offset.exact()..][..data.len()].copy_from_slice(&data);
        }
        let victim = match round % 5 {
            0 => Some("gateway-0".to_owned()),
            1 => cluster.status().unwrap().leader().map(String::from),
            2 => Some(format!("node-{}", dice.random_range(0..4))),
            _ => None,
        };
        let mut clients = ["backup create vm a b --bandwidth 16M --keep 3", "backup prune"]
            .map(|it| site.command(it).spawn().unwrap());
        thread::sleep(Duration::from_millis(1 << dice.random_range(3..9)));
        match &victim {
            Some(victim) => cluster.kill(victim).and_then(|()| cluster.restart(victim)).unwrap(),
            None => clients[round % 5 - 3].kill().unwrap(),
        }
        let is_saved = clients[0].wait().unwrap().success();
        site.let_time_pass();
        clients[1].wait().unwrap();
        cluster.wait_healthy(LIMIT).unwrap();
        let now = site.backups();
        let new = now.iter().find(|it| listed.iter().all(|(old, _)| old != *it));
        println!("round {round}: killed {victim:?}, and saved {new:?}");
        assert!(new.is_some() || !is_saved);
        assert!(listed.iter().rev().take(2).all(|(old, _)| now.contains(old)));
        listed.extend(new.map(|name| (name.clone(), model.clone())));
        listed.retain(|(name, _)| now.contains(name));
        site.run("backup verify");
        let (backup, bytes) = &listed[dice.random_range(0..listed.len())];
        site.run(&format!("backup restore {backup} --prefix {round}-"));
        VOLUMES
            .iter()
            .zip(bytes)
            .for_each(|(name, bytes)| site.assert_holds(&format!("{round}-{name}"), 0, bytes));
    }

    site.write("a", 0, &noise(3, 8 * MIB));
    let mut cut_short = site.begin_slowly("vm a b");
    cut_short.kill().and_then(|()| cut_short.wait()).unwrap();
    eventually("its snapshots close", || {
        (site.run("snapshot list a").as_array()?.iter().all(|it| it["open"] == false)).then_some(())
    });
    assert!(site.back_up("vm a").1[1] < 8 * MIB);
    site.back_up("vm a b");
    assert_eq!(VOLUMES.map(|it| site.snapshots(it).len()), [1, 1]);
    site.let_time_pass();
    site.backups().iter().for_each(|it| _ = site.run(&format!("backup delete {it} --yes")));
    assert_eq!([site.files("pieces"), site.files("running")].concat(), [] as [String; 0]);
}

/// A guest that runs PostgreSQL, with its tables on the volume `data` and its log on `wal`, through two gateways.
fn database(cluster: &Cluster) -> Machine {
    let volumes = [(0, "data"), (1, "wal")].map(|(gateway, name)| {
        format!("-drive file={},format=raw,if=virtio", cluster.uri(gateway, name))
    });
    let programs = format!("-drive file={SERVERS}/postgres.disk,format=raw,if=virtio,readonly=on");
    let mut machine = Machine::boot(cluster, &format!("{programs} {}", volumes.join(" ")));
    machine.run("mount -o ro /dev/vda /mnt && mount /dev/vdb /mnt/data && mount /dev/vdc /mnt/wal");
    machine.run("mount -o bind /dev /mnt/dev && chown -R 65534 /mnt/data /mnt/wal");
    machine.run("pg() { PATH=/pg/bin LD_LIBRARY_PATH=/pg/lib PGHOST=/data PGUSER=postgres /bin/chroot /mnt /usr/bin/setpriv --reuid 65534 \"$@\"; }");
    machine.run("ask() { pg psql -Atc \"$1\"; }; rm -f /mnt/data/pg/postmaster.pid /mnt/data/.s.*; pg postgres -D /data/pg -k /data 2>/log & :");
    machine.run(
        "until ask 'select 1'; do pidof postgres || { cat /log; poweroff -f; }; sleep 1; done",
    );
    machine
}

#[test]
fn a_busy_database_on_two_disks_is_restored_sound_in_another_cluster() {
    if !Path::new(SERVERS).exists() {
        return crate::needs::skip(NO_SERVERS);
    }
    let store = tempfile::tempdir().unwrap();
    let site = || {
        Site::new(
            Options { gateways: 2, ..options() }.start().unwrap(),
            store.path().to_str().unwrap(),
        )
    };
    let rows = |count| format!("[ $(ask 'select count(*) from pgbench_history') -ge {count} ]");
    let backup = {
        let site = site();
        for disk in ["data", "wal"] {
            site.run(&format!("snapshot import {SERVERS}/{disk}.disk {disk} --raw"));
        }
        let mut machine = database(&site.cluster);
        machine.run("pg pgbench -n -c 4 -T 3600 & :");
        // Checkpoints keep the tables' disk busy too.
        machine.run("while ask checkpoint; do sleep 0.2; done >/dev/null & :");
        let backups = [100, 200, 300].map(|count| {
            machine.run(&format!("until {}; do sleep 0.2; done", rows(count)));
            site.back_up("db data wal --keep 1").0
        });
        machine.run(&format!("pidof pgbench && {NO_ERRORS}"));
        backups[2].clone()
    };
    let site = site();
    site.run(&format!("backup restore {backup}"));
    let mut machine = database(&site.cluster);
    machine.run(&format!("grep 'automatic recovery' /log && {}", rows(300)));
    let sums = "select sum(abalance) from pgbench_accounts union select sum(tbalance) from pgbench_tellers \
        union select sum(bbalance) from pgbench_branches union select sum(delta) from pgbench_history";
    machine.run(&format!("[ $(ask '{sums}' | wc -l) = 1 ]"));
    machine
        .run(&format!("pg pg_ctl -D /data/pg stop && pg pg_checksums -D /data/pg && {NO_ERRORS}"));
}
