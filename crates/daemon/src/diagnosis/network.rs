//! Names the machine whose port drops long packets, from the paths on which they are lost.

use std::collections::{BTreeMap, BTreeSet};

use ballast_monitor::admin::Status;

use super::{Finding, finding, list};

pub(super) fn narrow_paths(status: &Status) -> Option<Finding> {
    let machine = |name: &String| match status.nodes.iter().find(|node| node.name == *name) {
        Some(node) => format!("host {}", node.host),
        None => format!("gateway {name}"),
    };
    let ends =
        status.narrow_paths.iter().map(|path| [machine(&path.from), machine(&path.to)].into());
    Some(finding(
        format!("Long packets are silently dropped {}.", list(places(ends.collect()).into_iter())?),
        "Data goes in short packets there, which takes more processor time. A request that meets a \
         new try of long ones is late.",
        "Give the switch ports and links on the way an MTU as large as the machines'.",
    ))
}

/// A machine that is at one end of several paths stands for them all.
fn places(mut paths: BTreeSet<BTreeSet<String>>) -> Vec<String> {
    let mut places = Vec::new();
    loop {
        let mut counts = BTreeMap::<String, usize>::new();
        paths.iter().flatten().for_each(|end| *counts.entry(end.clone()).or_default() += 1);
        let Some((machine, 2..)) = counts.into_iter().max_by_key(|(_, count)| *count) else {
            break;
        };
        paths.retain(|ends| !ends.contains(&machine));
        places.push(format!("at {machine}"));
    }
    places.extend(
        paths.into_iter().map(|ends| format!("between {}", Vec::from_iter(ends).join(" and "))),
    );
    places
}
