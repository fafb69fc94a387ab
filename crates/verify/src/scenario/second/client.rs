//! The second client's process, which is told what to do in lines of JSON.

use std::collections::BTreeMap;
use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::os::unix::net::{UnixListener, UnixStream};
use std::process::Command;
use std::sync::{LazyLock, Mutex};
use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::trial::wait_for;
use crate::cluster::{self, Cluster, output_of};
use crate::scenario::{Error, Result};

/// Debian's own, since that is the one that has `python3-libnbd`.
const PYTHON: &str = "/usr/bin/python3";
const SOURCES: [(&str, &str); 5] = [
    ("main.py", include_str!("../../../second_client/main.py")),
    ("links.py", include_str!("../../../second_client/links.py")),
    ("shadow.py", include_str!("../../../second_client/shadow.py")),
    ("snapshots.py", include_str!("../../../second_client/snapshots.py")),
    ("tenant.py", include_str!("../../../second_client/tenant.py")),
];
/// The client gives up on a tenant long before this, and says which.
const ANSWER_LIMIT: Duration = Duration::from_secs(900);

/// Whether this machine has what the second client needs.
pub fn is_installed() -> bool {
    static FOUND: LazyLock<bool> =
        LazyLock::new(|| output_of(Command::new(PYTHON).args(["-c", "import nbd"])).is_ok());
    *FOUND
}

/// What a tenant asks for. Each is a class in `tenant.py`.
#[derive(Clone, Copy, Serialize)]
enum Habit {
    /// Reads, writes and trims of any alignment.
    Tenant,
    /// The same, and it reads each change back at once.
    Echo,
    /// The same, changing through its second gateway and reading through its first.
    Onlooker,
}

/// One volume's client.
#[derive(Clone, Serialize)]
pub struct Tenant {
    kind: Habit,
    pub name: String,
    /// The volume's size.
    pub chunks: u64,
    /// It has a connection through each of these.
    #[serde(skip)]
    pub gateways: Vec<usize>,
    #[serde(skip)]
    pub uses_vhost: bool,
    pub shared: bool,
    /// Requests a second.
    rate: u32,
    roams: bool,
    /// The error numbers that a write may be given.
    tolerated: Vec<i32>,
}

impl Tenant {
    pub fn new(name: impl ToString, chunks: u64, gateways: &[usize]) -> Self {
        Self {
            kind: Habit::Tenant,
            name: name.to_string(),
            chunks,
            gateways: gateways.into(),
            uses_vhost: false,
            shared: false,
            rate: 1500,
            roams: false,
            tolerated: Vec::new(),
        }
    }

    pub fn echo(self) -> Self {
        Self { kind: Habit::Echo, rate: 700, ..self }
    }

    pub fn onlooker(self) -> Self {
        Self { kind: Habit::Onlooker, ..self.echo().shared() }
    }

    pub fn shared(self) -> Self {
        Self { shared: true, ..self }
    }

    pub fn over_vhost(self) -> Self {
        Self { uses_vhost: true, ..self }
    }

    /// It uses its gateways in turn, and leaves each with requests in flight.
    pub fn roaming(self) -> Self {
        Self { roams: true, ..self }
    }

    pub fn at_rate(self, rate: u32) -> Self {
        Self { rate, ..self }
    }

    pub fn tolerating_no_space(self) -> Self {
        Self { tolerated: vec![libc::ENOSPC], ..self }
    }
}

/// What tenants can be told. Each answers once it has obeyed.
#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Order {
    /// Read back everything that was ever touched.
    Audit,
    /// Wait for what is in flight, and send no more.
    Hold,
    Go,
}

/// What a tenant has counted, by name.
#[derive(Deserialize)]
pub struct Counts(BTreeMap<String, f64>);

impl Counts {
    pub fn get(&self, name: &str) -> f64 {
        self.0.get(name).copied().unwrap_or_default()
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
enum Reply<T> {
    Done(T),
    Wrong(String),
}

pub struct SecondClient(Mutex<BufReader<UnixStream>>);

impl SecondClient {
    pub fn start(cluster: &Cluster) -> Result<Self> {
        let folder = cluster.scratch("second-client");
        fs::create_dir(&folder)?;
        SOURCES.iter().try_for_each(|(name, text)| fs::write(folder.join(name), text))?;
        let listener = UnixListener::bind(folder.join("socket"))?;
        listener.set_nonblocking(true)?;
        let mut command = Command::new(PYTHON);
        command.arg(folder.join("main.py")).arg(&folder);
        command.arg(cluster.program()).arg(cluster.dir());
        cluster.launch("second-client", &mut command)?;
        let accept = || Ok(listener.accept().ok().map(|(stream, _)| stream));
        let stream = wait_for("the second client, which needs python3-libnbd", 60, accept)?;
        stream.set_read_timeout(Some(ANSWER_LIMIT))?;
        Ok(Self(Mutex::new(BufReader::new(stream))))
    }

    /// `places` are NBD URIs, or the path of a vhost-user socket.
    pub fn add(&self, tenant: &Tenant, places: &[String]) -> Result {
        self.call(json!(["add", tenant, places]))
    }

    /// Adds the tenant `curator`, which takes, judges, clones and deletes snapshots of its own volumes.
    pub fn add_curator(&self, seed: u64, tolerated: &[i32]) -> Result {
        self.call(json!(["add_curator", seed, tolerated]))
    }

    /// Kills a tenant, with whatever it has in flight.
    pub fn remove(&self, name: &str) -> Result {
        self.call(json!(["remove", name]))
    }

    pub fn tell(&self, name: &str, order: Order) -> Result<Counts> {
        self.call(json!(["tell", name, order]))
    }

    pub fn tell_all(&self, order: Order) -> Result<Vec<Counts>> {
        self.call(json!(["tell_all", order]))
    }

    /// Fails if some tenant has had a wrong answer, and waits for none.
    pub fn check(&self) -> Result {
        self.call(json!(["check"]))
    }

    /// Waits for so long, and names the echoing tenants that have had a write acknowledged which
    /// they sent meanwhile.
    pub fn writers_during(&self, seconds: f64) -> Result<Vec<String>> {
        self.call(json!(["writers_during", seconds]))
    }

    fn call<T: DeserializeOwned>(&self, request: Value) -> Result<T> {
        let mut stream = self.0.lock().expect("a panic ends the scenario");
        writeln!(stream.get_mut(), "{request}")?;
        let mut line = String::new();
        stream.read_line(&mut line)?;
        match serde_json::from_str(&line).map_err(cluster::Error::from)? {
            Reply::Done(answer) => Ok(answer),
            Reply::Wrong(finding) => Err(Error::Broken(finding)),
        }
    }
}
