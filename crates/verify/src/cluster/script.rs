//! Faults in words, for a command line.

use std::fmt;
use std::process::Command;
use std::str::FromStr;

use super::{Cluster, Error, Result, output_of};

const FORMS: &str = "write kill|stop|pause|resume|restart|roll|isolate NAME, cut NAME NAME, \
    lose NAME PERCENT, drop FROM TO PERCENT, police NAME PACKETS, heal-links, narrow MBIT NAME..., \
    confine NAME PROCESSORS, disk NODE ORDER, ballast ARGUMENTS, refused ARGUMENTS or sh COMMAND; \
    a name may be several, with commas between";

/// The processes that an action applies to.
type Names = Vec<String>;

/// One fault or remedy, parsed from words such as `kill node-1`.
#[derive(Clone, Debug, PartialEq)]
pub struct Action {
    words: String,
    kind: Kind,
}

#[derive(Clone, Debug, PartialEq)]
enum Kind {
    Kill(Names),
    Stop(Names),
    Pause(Names),
    Resume(Names),
    Restart(Names),
    Lose {
        names: Names,
        percent: u8,
    },
    Drop {
        from: Names,
        to: Names,
        percent: u8,
    },
    Cut(Names, Names),
    HealLinks,
    Roll(Names),
    Police {
        names: Names,
        packets: u32,
    },
    Narrow {
        machines: Vec<Names>,
        mbit: u32,
    },
    Confine {
        names: Names,
        processors: usize,
    },
    Disk {
        names: Names,
        order: String,
    },
    Ballast(String),
    /// A command that must fail.
    Refused(String),
    Shell(String),
}

impl FromStr for Action {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let list = |names: &str| names.split(',').map(String::from).collect();
        let kind = match text.split_whitespace().collect::<Vec<_>>()[..] {
            ["kill", name] => Kind::Kill(list(name)),
            ["stop", name] => Kind::Stop(list(name)),
            ["pause", name] => Kind::Pause(list(name)),
            ["resume", name] => Kind::Resume(list(name)),
            ["restart", name] => Kind::Restart(list(name)),
            ["isolate", name] => Kind::Lose { names: list(name), percent: 100 },
            ["lose", name, percent] => Kind::Lose { names: list(name), percent: number(percent)? },
            ["drop", from, to, percent] => {
                Kind::Drop { from: list(from), to: list(to), percent: number(percent)? }
            }
            ["cut", one, other] => Kind::Cut(list(one), list(other)),
            ["roll", name] => Kind::Roll(list(name)),
            ["police", name, packets] => {
                Kind::Police { names: list(name), packets: number(packets)? }
            }
            ["narrow", mbit, ref machines @ ..] if !machines.is_empty() => Kind::Narrow {
                machines: machines.iter().map(|it| list(it)).collect(),
                mbit: number(mbit)?,
            },
            ["confine", name, count] => {
                Kind::Confine { names: list(name), processors: number(count)? }
            }
            ["heal-links"] => Kind::HealLinks,
            ["disk", node, ref order @ ..] if !order.is_empty() => {
                Kind::Disk { names: list(node), order: order.join(" ") }
            }
            ["ballast", ref arguments @ ..] => Kind::Ballast(arguments.join(" ")),
            ["refused", ref arguments @ ..] => Kind::Refused(arguments.join(" ")),
            ["sh", ..] => Kind::Shell(text.trim_start()["sh".len()..].into()),
            _ => return Err(FORMS),
        };
        Ok(Self { words: text.trim().into(), kind })
    }
}

fn number<T: FromStr>(word: &str) -> Result<T, &'static str> {
    word.parse().map_err(|_| FORMS)
}

impl fmt::Display for Action {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&self.words)
    }
}

impl Action {
    /// Whether it ends this process on purpose.
    pub fn ends(&self, process: &str) -> bool {
        matches!(&self.kind, Kind::Kill(names) | Kind::Stop(names) if names.iter().any(|it| it == process))
    }

    /// Only a shell command can do without a cluster. It finds one in `BALLAST_CLUSTER`.
    pub fn perform(&self, cluster: Option<&Cluster>) -> Result<()> {
        let needed = || cluster.ok_or_else(|| Error::Missing("directory: give --cluster".into()));
        let each = |names: &Names, act: &dyn Fn(&Cluster, &str) -> Result<()>| {
            names.iter().try_for_each(|name| act(needed()?, name))
        };
        match &self.kind {
            Kind::Kill(names) => each(names, &Cluster::kill),
            Kind::Stop(names) => each(names, &Cluster::terminate),
            Kind::Pause(names) => each(names, &Cluster::pause),
            Kind::Resume(names) => each(names, &Cluster::resume),
            Kind::Restart(names) => each(names, &Cluster::restart),
            Kind::Lose { names, percent } => {
                let mut others = needed()?.everyone();
                others.retain(|other| !names.contains(other));
                needed()?.lose(names, &others, *percent)
            }
            Kind::Drop { from, to, percent } => needed()?.lose_one_way(from, to, *percent),
            Kind::Cut(one, other) => needed()?.cut(one, other),
            Kind::Roll(names) => needed()?.roll(names),
            Kind::Police { names, packets } => each(names, &|it, name| it.police(name, *packets)),
            Kind::Narrow { machines, mbit } => needed()?.narrow(machines, *mbit),
            Kind::Confine { names, processors } => {
                each(names, &|it, name| it.confine(name, *processors))
            }
            Kind::HealLinks => needed()?.heal_links(),
            Kind::Disk { names, order } => {
                each(names, &|cluster, name| cluster.disk_fault(name, order))
            }
            Kind::Ballast(arguments) => needed()?.run(arguments).map(drop),
            Kind::Refused(arguments) => match needed()?.run(arguments) {
                Ok(_) => {
                    Err(Error::Command { command: self.to_string(), stderr: "it succeeded".into() })
                }
                Err(_) => Ok(()),
            },
            Kind::Shell(script) => {
                let environment = cluster.map(|cluster| ("BALLAST_CLUSTER", cluster.dir()));
                output_of(Command::new("sh").arg("-c").arg(script).envs(environment)).map(drop)
            }
        }
    }
}
