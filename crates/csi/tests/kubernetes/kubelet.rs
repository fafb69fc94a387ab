//! Kubernetes itself: its control plane beside the cluster, and two guests as its nodes, with the manifests that we ship.
//!
//! The test stands in for the provisioner and the attacher, which no package has.

use std::thread;

use ballast_verify::cluster::{Cluster, Options};
use serde_json::{Value, json};

use crate::driver::{Controller, claim, claim_from, texts};
use crate::guest::{self, SERVERS};
use crate::machine::{Machine, NO_ERRORS};
use crate::{Background, HERE, MIB, command, eventually, options, sh};

/// Each is named after the address of its own gateway.
const NODES: [&str; 2] = ["127.3.0.1", "127.3.0.2"];

struct Kubernetes<'a> {
    cluster: &'a Cluster,
    driver: Controller,
    _servers: Vec<Background>,
}

impl<'a> Kubernetes<'a> {
    fn start(cluster: &'a Cluster) -> Self {
        sh(
            cluster,
            &format!(
                "ip address add 10.9.0.1/32 dev lo; cp {HERE}/files/kubeconfig .; openssl genrsa -out accounts.key 2048"
            ),
        );
        sh(cluster, "echo token,admin,1,system:masters >tokens.csv");
        let client = "--kubeconfig=kubeconfig --leader-elect=false --secure-port=0";
        let servers = [
            "etcd --data-dir etcd --listen-client-urls http://127.0.0.1:2379 --advertise-client-urls http://127.0.0.1:2379 \
             --listen-peer-urls http://127.0.0.1:2380",
            "kube-apiserver --etcd-servers=http://127.0.0.1:2379 --bind-address=127.0.0.1 --advertise-address=10.9.0.1 \
             --cert-dir=certs --token-auth-file=tokens.csv --service-account-key-file=accounts.key \
             --service-account-signing-key-file=accounts.key --service-account-issuer=https://localhost \
             --service-cluster-ip-range=10.96.0.0/24 --allow-privileged --disable-admission-plugins=ServiceAccount",
            &format!(
                "kube-controller-manager {client} --node-monitor-grace-period=20s --node-monitor-period=1s"
            ),
            &format!("kube-scheduler {client}"),
        ];
        let start = |line: &str| {
            let name = line.split(' ').next().unwrap();
            let line = format!(
                "exec setpriv --pdeathsig KILL env -i {SERVERS}/{line} >{}/logs/{name}.log 2>&1",
                cluster.dir().display()
            );
            Background::start(&mut command(cluster, &line))
        };
        let mut it = Self {
            cluster,
            driver: Controller::start(cluster),
            _servers: servers[..2].iter().map(|it| start(it)).collect(),
        };
        eventually("the API server", || {
            it.request("GET", "api/v1/namespaces/default", &Value::Null)
                .filter(|it| it["kind"] == "Namespace")
        });
        it._servers.extend(servers[2..].iter().map(|it| start(it)));
        it
    }

    #[track_caller]
    fn kubectl(&self, line: &str) -> String {
        sh(
            self.cluster,
            &format!("env -i {SERVERS}/kubectl --kubeconfig kubeconfig --cache-dir cache {line}"),
        )
    }

    fn request(&self, method: &str, path: &str, patch: &Value) -> Option<Value> {
        let mut curl = std::process::Command::new("curl");
        curl.args(["-sfk", "--noproxy", "*", "-H", "Authorization: Bearer token", "-X", method]);
        if !patch.is_null() {
            curl.args([
                "-H",
                "Content-Type: application/merge-patch+json",
                "-d",
                &patch.to_string(),
            ]);
        }
        serde_json::from_slice(
            &curl.arg(format!("https://127.0.0.1:6443/{path}")).output().unwrap().stdout,
        )
        .ok()
    }

    /// What the attacher does. Kubernetes takes a volume for detached once the finalizer has gone.
    fn attach_and_detach(&self) {
        const ALL: &str = "apis/storage.k8s.io/v1/volumeattachments";
        for it in self.request("GET", ALL, &Value::Null).unwrap()["items"].as_array().unwrap() {
            let [name, node, volume] = [
                &it["metadata"]["name"],
                &it["spec"]["nodeName"],
                &it["spec"]["source"]["persistentVolumeName"],
            ]
            .map(|it| it.as_str().unwrap());
            let patch = |part, patch| self.request("PATCH", &format!("{ALL}/{name}{part}"), &patch);
            if it["metadata"]["deletionTimestamp"].is_string() {
                if self.driver.unpublish(volume, node).is_ok() {
                    patch("", json!({"metadata": {"finalizers": []}}));
                }
            } else if it["status"]["attached"] != true
                && patch("", json!({"metadata": {"finalizers": ["test/attacher"]}})).is_some()
            {
                let context = match self.driver.publish(volume, node) {
                    Err(error) if error.code() == tonic::Code::Unavailable => continue,
                    outcome => outcome.unwrap(),
                };
                patch(
                    "/status",
                    json!({"status": {"attached": true, "attachmentMetadata": context}}),
                );
            }
        }
    }

    /// An emulated guest is slow, and Kubernetes has timers of its own, so only a hang reaches this limit.
    #[track_caller]
    fn wait(&self, what: &str, mut is_so: impl FnMut() -> bool) {
        let began = std::time::Instant::now();
        while !is_so() {
            assert!(
                began.elapsed() < 3 * crate::LIMIT,
                "gave up waiting for {what}\n{}",
                self.kubectl("get nodes,pods,events -A -o wide")
            );
            self.attach_and_detach();
            thread::sleep(std::time::Duration::from_millis(500));
        }
        println!("waited {:.0?} for {what}", began.elapsed());
    }

    /// Until the pod on this node has committed some more rows.
    #[track_caller]
    fn await_commits(&self, what: &str, node: &mut Machine) {
        node.run("rows() { cat /pod/acknowledged 2>/dev/null | wc -l; }; before=$(rows)");
        self.wait(what, || node.succeeds("[ $(rows) -gt $((before + 20)) ]"));
    }
}

#[test]
fn a_pods_database_survives_the_loss_of_its_node_which_lives_on_and_tries_to_write() {
    if !guest::can_run() {
        return;
    }
    let cluster = Options { gateways: 2, ..options() }.start().unwrap();
    guest::pack(&cluster, &format!("sh make-image {SERVERS}/image.tar; rm ballast ballast-csi"));
    // Linux 6.1 keeps the writes of an attachment that has ended, and goes on trying.
    let boot = |name: &str, kernel| {
        let mut machine =
            guest::boot(&cluster, name, kernel, "", &format!("-serial file:{name}.said"));
        machine.run(&format!("sh /own/start-node {name} >/log 2>&1 & :"));
        machine
    };
    let kubernetes = Kubernetes::start(&cluster);
    let (mut old, mut new) = (boot(NODES[0], "kernel"), boot(NODES[1], "kernel-6.12"));
    for disk in ["data", "wal"] {
        cluster
            .run(&format!(
                "snapshot import {SERVERS}/{disk}.disk k-first-{disk} --raw --gateway {}",
                cluster.gateways()[0]
            ))
            .unwrap();
        let request = claim_from(&format!("k-first-{disk}"), disk, 256 * MIB);
        kubernetes
            .driver
            .create(ballast_csi::messages::CreateVolumeRequest {
                parameters: texts(&[("iops", "5000")]),
                ..request
            })
            .unwrap();
    }
    for name in ["blank", "raw"] {
        kubernetes.driver.create(claim(name, 256 * MIB)).unwrap();
    }
    for name in ["data", "wal", "blank", "raw"] {
        let mode = if name == "raw" { "Block" } else { "Filesystem" };
        sh(
            &cluster,
            &format!("sed 's/NAME/{name}/; s/MODE/{mode}/' {HERE}/files/claim.yaml >>claims.yaml"),
        );
    }
    kubernetes.kubectl(&format!("apply --warnings-as-errors -k {HERE}/../../../../packaging/kubernetes --dry-run=client -o yaml >manifests.yaml"));
    sh(
        &cluster,
        "sed -i 's/replicas: 2/replicas: 0/; s/value: 127.0.0.1:4420/value: $(BALLAST_NODE):4420/' manifests.yaml",
    );
    kubernetes.kubectl("apply --warnings-as-errors -f manifests.yaml -f claims.yaml");
    sh(
        &cluster,
        &format!(
            "sed -n '/^```yaml/,/^```$/ {{ /```/!p }}' {HERE}/../../../../docs/operating/kubernetes.md >manual.yaml"
        ),
    );
    assert_eq!(kubernetes.kubectl("apply --dry-run=server -f manual.yaml").lines().count(), 2);
    let drivers = || kubernetes.kubectl("get csinodes -o 'jsonpath={..nodeID}'");
    kubernetes.wait("the drivers to register", || drivers() == NODES.join(" "));
    kubernetes.kubectl(&format!("cordon {}", NODES[1]));
    kubernetes.kubectl(&format!("apply -f {HERE}/files/database.yaml"));
    kubernetes.await_commits("the database", &mut old);

    old.run("driver=$(pidof ballast-csi) && kill -9 $driver");
    cluster.reload("gateway-0").unwrap();
    kubernetes.wait("the driver to restart", || {
        old.succeeds("again=$(pidof ballast-csi) && [ $again != $driver ]")
    });
    kubernetes.await_commits("commits after a restart of the driver and a reload", &mut old);
    old.run(&format!("[ $(wc -l </pod/starts) = 1 ] && {NO_ERRORS}"));

    // Kubernetes loses touch with the node, where the database runs on. Nor does the driver there help.
    old.run("kill -STOP $(pidof kubelet ballast-csi)");
    kubernetes.await_commits("commits on the lost node", &mut old);
    kubernetes.kubectl(&format!("uncordon {}", NODES[1]));
    kubernetes.kubectl(&format!(
        "taint node {} node.kubernetes.io/out-of-service=nodeshutdown:NoExecute",
        NODES[0]
    ));
    kubernetes.await_commits("the database on the other node", &mut new);
    old.run("pidof postgres && dmesg | grep -m 1 'Connect for subsystem .* is not allowed'");
    old.run("before=$(rows)");
    kubernetes.await_commits("more commits there", &mut new);
    old.run("[ $(rows) = $before ]");

    // Every row that the old node saw committed is there, and it has added none since the new one began.
    let (ask, node) = ("ask() { sh /own/ask \"$1\"; }", NODES[0]);
    new.run(&format!("{ask}; grep 'automatic recovery' /pod/log"));
    old.run("tail -n 1 /pod/acknowledged >/dev/ttyS1");
    let last = eventually("the number", || {
        sh(&cluster, &format!("cat {node}.said")).strip_suffix("\r\n").map(String::from)
    });
    new.run(&format!(
        "[ $(ask \"select count(*) from ledger where node = '{node}' and n <= {last}\") = {last} ]"
    ));
    new.run(&format!("[ $(ask \"select max(n) from ledger where node = '{node}'\") -lt $(head -n 1 /pod/acknowledged) ]"));
    new.run(&format!(
        "[ $(cat /pod/raw) = {node} ] && [ \"$(xargs </pod/nodes)\" = '{}' ]",
        NODES.join(" ")
    ));
    let sums = "select sum(abalance) from pgbench_accounts union select sum(tbalance) from pgbench_tellers \
        union select sum(bbalance) from pgbench_branches union select sum(delta) from pgbench_history";
    new.run(&format!("[ $(ask '{sums}' | wc -l) = 1 ]"));

    // The node comes back, and lets go of what it had.
    old.run("kill -CONT $(pidof kubelet ballast-csi)");
    kubernetes.kubectl("scale statefulset database --replicas 0");
    let is_clean =
        "! grep -q nvme /proc/mounts && [ -z \"$(ls /sys/class/nvme)\" ] && ! pidof postgres";
    kubernetes.wait("both nodes to let go", || {
        old.succeeds(is_clean)
            && new.succeeds(is_clean)
            && !cluster.run("volume list").unwrap().contains("nqn.")
    });
    new.run(NO_ERRORS);
    for disk in ["data", "wal"] {
        sh(
            &cluster,
            &format!(
                "nbdcopy {} copy; e2fsck -fn copy; dumpe2fs -h copy | grep '^Block count: *262144'",
                cluster.uri(0, &format!("k-{disk}"))
            ),
        );
    }
}
