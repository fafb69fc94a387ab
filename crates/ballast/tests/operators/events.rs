//! `events` as an audit trail: every order, who gave it, and finding it again.

use serde_json::Value;

use crate::{refused, start};

#[test]
fn every_order_is_recorded_with_its_giver_and_found_by_name_time_and_giver() {
    let cluster = start();
    let alice = cluster.scratch("alice.pem").display().to_string();
    cluster.run(&format!("credential issue admin alice -o {alice}")).unwrap();
    cluster.run("volume create db-2 --size 8M").unwrap();
    let events = |filter: &str| cluster.json::<Vec<Value>>(&format!("events {filter}")).unwrap();
    let orders = [
        ("volume create db --size 8M", "db", "created"),
        ("volume limit db --iops 200", "db", "200 requests"),
        ("volume share db", "db", "shared"),
        ("volume unshare db", "db", "no longer shared"),
        ("snapshot create db@monday", "db@monday", "snapshot"),
        ("snapshot rollback db@monday --yes", "db@monday", "rolled back"),
        ("snapshot delete db@monday --yes", "db@monday", "deleted"),
        ("volume attach db --holder vm7", "db", "vm7"),
        ("volume detach db --holder vm7", "db", "vm7"),
        ("volume delete db --yes", "db", "deleted"),
        ("node reweight node-1 90", "node-1", "90%"),
        ("config set rebuild-after 1h", "", "rebuild-after"),
        ("scrub", "", "scrub"),
        ("token node", "", "token"),
    ];
    for (given, (order, subject, words)) in orders.iter().enumerate() {
        cluster.run(&format!("--credential {alice} {order}")).unwrap();
        let hers = events("--by alice");
        assert_eq!(hers.len(), given + 1, "{order}: {hers:#?}");
        assert_eq!(hers[given]["subject"], *subject);
        assert!(hers[given]["detail"].as_str().unwrap().contains(words), "{}", hers[given]);
    }
    refused(&mut cluster.command(&format!("--credential {alice} volume share db")), "no such");

    cluster.kill(cluster.status().unwrap().leader().unwrap()).unwrap();
    let hers = events("--by alice");
    assert_eq!(hers.len(), orders.len());
    assert_eq!(events("db"), hers[..10]);
    assert_eq!(events("db@monday --last 2"), hers[5..7]);
    assert_eq!(events("host-1 --by alice"), hers[10..11]);
    assert_eq!(events("db-2 --since 1h")[0]["by"], "admin");
    assert_eq!(events("--until 1h"), [Value::Null; 0]);
    let printed = cluster.run("events db@monday").unwrap();
    let rollback = printed.lines().nth(1).unwrap();
    assert!(rollback.ends_with("(by alice)"), "{printed}");
    let time = rollback.split(' ').next().unwrap();
    assert_eq!(events(&format!("--by alice --since {time} --until {time}")), hers[5..6]);
    refused(&mut cluster.command("events --since yesterday"), "such as 14:02");
    refused(&mut cluster.command("events --since 1h --until 2h"), "later than");
}
