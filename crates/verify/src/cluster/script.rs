//! Faults in words, for a command line.

use std::fmt;
use std::process::Command;
use std::str::FromStr;

use super::{Cluster, Error, Result, output_of};

const FORMS: &str = "write kill|stop|pause|resume|restart|isolate NAME, cut NAME NAME, \
    lose NAME PERCENT, heal-links, disk NODE ORDER, ballast ARGUMENTS or sh COMMAND";

#[derive(Clone, Debug, PartialEq)]
pub struct Action {
    words: String,
    kind: Kind,
}

#[derive(Clone, Debug, PartialEq)]
enum Kind {
    Kill(String),
    Stop(String),
    Pause(String),
    Resume(String),
    Restart(String),
    Lose { name: String, percent: u8 },
    Cut(String, String),
    HealLinks,
    Disk { node: String, order: String },
    Ballast(String),
    Shell(String),
}

impl FromStr for Action {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let kind = match text.split_whitespace().collect::<Vec<_>>()[..] {
            ["kill", name] => Kind::Kill(name.into()),
            ["stop", name] => Kind::Stop(name.into()),
            ["pause", name] => Kind::Pause(name.into()),
            ["resume", name] => Kind::Resume(name.into()),
            ["restart", name] => Kind::Restart(name.into()),
            ["isolate", name] => Kind::Lose { name: name.into(), percent: 100 },
            ["lose", name, percent] => {
                Kind::Lose { name: name.into(), percent: percent.parse().map_err(|_| FORMS)? }
            }
            ["cut", one, other] => Kind::Cut(one.into(), other.into()),
            ["heal-links"] => Kind::HealLinks,
            ["disk", node, ref order @ ..] if !order.is_empty() => {
                Kind::Disk { node: node.into(), order: order.join(" ") }
            }
            ["ballast", ref arguments @ ..] => Kind::Ballast(arguments.join(" ")),
            ["sh", ..] => Kind::Shell(text.trim_start()["sh".len()..].into()),
            _ => return Err(FORMS),
        };
        Ok(Self { words: text.trim().into(), kind })
    }
}

impl fmt::Display for Action {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&self.words)
    }
}

impl Action {
    /// Only a shell command can do without a cluster. It finds one in `BALLAST_CLUSTER`.
    pub fn perform(&self, cluster: Option<&Cluster>) -> Result<()> {
        let needed = || cluster.ok_or_else(|| Error::Missing("directory: give --cluster".into()));
        match &self.kind {
            Kind::Kill(name) => needed()?.kill(name),
            Kind::Stop(name) => needed()?.terminate(name),
            Kind::Pause(name) => needed()?.pause(name),
            Kind::Resume(name) => needed()?.resume(name),
            Kind::Restart(name) => needed()?.restart(name),
            Kind::Lose { name, percent } => {
                needed()?.lose(&[name], &needed()?.others(name), *percent)
            }
            Kind::Cut(one, other) => needed()?.cut(&[one], &[other]),
            Kind::HealLinks => needed()?.heal_links(),
            Kind::Disk { node, order } => needed()?.disk_fault(node, order),
            Kind::Ballast(arguments) => needed()?.run(arguments).map(drop),
            Kind::Shell(script) => {
                let environment = cluster.map(|cluster| ("BALLAST_CLUSTER", cluster.dir()));
                output_of(Command::new("sh").arg("-c").arg(script).envs(environment)).map(drop)
            }
        }
    }
}
