//! What the benchmarks of a fleet rely on.

use std::io::Write;
use std::process::{Output, Stdio};

use ballast_verify::cluster::Cluster;
use serde_json::Value;

use crate::start;

fn runs(cluster: &Cluster, lines: &str) -> Output {
    let mut bench = cluster.command("bench --runs-from-stdin --overwrite --volumes 2 --size 1M");
    bench.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut child = bench.spawn().unwrap();
    child.stdin.take().unwrap().write_all(lines.as_bytes()).unwrap();
    child.wait_with_output().unwrap()
}

#[test]
fn each_line_is_a_run_of_its_own_on_the_same_volumes() {
    let cluster = start();
    cluster.run("volume create bench-0 bench-1 --size 1M").unwrap();
    let output = runs(
        &cluster,
        r#"["--prefill", "--writes", "100", "--rate", "200", "--warm-up", "0s", "--duration", "1s"]
           ["--writes", "0", "--rate", "200", "--warm-up", "0s", "--duration", "1s"]"#,
    );
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let reports = serde_json::Deserializer::from_slice(&output.stdout).into_iter::<Value>();
    let kinds = reports.map(|report| {
        let report = report.unwrap();
        assert_eq!(report["tally"]["unchecked"], 0);
        ["writes", "reads"].map(|kind| report[kind]["count"].as_u64().unwrap() > 0)
    });
    assert_eq!(Vec::from_iter(kinds), [[true, false], [false, true]]);

    let output = runs(&cluster, "--rate 200\n");
    assert!(!output.status.success());
    assert!(String::from_utf8_lossy(&output.stderr).contains("a JSON array of options"));
}
