//! The daemons that hold credentials. Two of different roles may have one name.

use ballast_monitor::admin::{Certificate, NodeCondition, Status};
use ballast_runtime::trust::Role;

pub struct Daemon {
    role: Role,
    name: String,
    has_namesake: bool,
}

impl Daemon {
    /// Those that run, and those that are down.
    pub fn all(status: &Status) -> (Vec<Self>, Vec<Self>) {
        let monitors = status.monitors.iter().map(|it| (Role::Monitor, &it.name, it.votes()));
        let nodes =
            status.nodes.iter().map(|it| (Role::Node, &it.name, it.state != NodeCondition::Down));
        let gateways = status.gateways.iter().map(|it| (Role::Gateway, &it.name, it.up));
        Self::sort_out(&Vec::from_iter(monitors.chain(nodes).chain(gateways)))
    }

    fn sort_out(all: &[(Role, &String, bool)]) -> (Vec<Self>, Vec<Self>) {
        let daemon = |&(role, name, _): &(Role, &String, bool)| Self {
            role,
            name: name.clone(),
            has_namesake: all.iter().any(|other| other.0 != role && other.1 == name),
        };
        let those = |is_up| all.iter().filter(|it| it.2 == is_up).map(daemon).collect();
        (those(true), those(false))
    }

    pub fn holds(&self, certificate: &Certificate) -> bool {
        certificate.role == self.role.as_str() && certificate.name == self.name
    }

    /// For a message.
    pub fn list<'a>(daemons: impl IntoIterator<Item = &'a Self>) -> String {
        let label = |it: &Self| match it.has_namesake {
            true => format!("the {} {}", it.role.as_str(), it.name),
            false => it.name.clone(),
        };
        Vec::from_iter(daemons.into_iter().map(label)).join(", ")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_certificate_does_not_count_for_a_namesake_of_another_role() {
        let [shared, other] = ["a", "b"].map(String::from);
        let (mut running, down) = Daemon::sort_out(&[
            (Role::Monitor, &shared, true),
            (Role::Gateway, &shared, true),
            (Role::Gateway, &other, true),
            (Role::Node, &shared, false),
        ]);
        let renewed = Certificate {
            serial: 1,
            role: Role::Monitor.as_str().into(),
            name: shared,
            revoked: false,
            signed_ms: None,
            used_with: Some(1),
        };
        running.retain(|it| !it.holds(&renewed));
        assert_eq!(Daemon::list(&running), "the gateway a, b");
        assert_eq!(Daemon::list(&down), "the node a");
    }
}
