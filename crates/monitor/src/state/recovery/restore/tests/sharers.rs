//! Which instances of a domain may write a shared volume, before a restore and after it.

use ballast_map::GatewayId;
use ballast_wire::control::DomainStep::{self, Arrive, Release, Start};
use ballast_wire::control::Door;
use ballast_wire::origin::{ClientReport, Identity, Origin};

use super::*;
use crate::state::DoorCommand;

const ID: VolumeId = VolumeId(1);
const DOMAIN: &str = "vm";
const DEPART: DomainStep = DomainStep::Depart { was_attached: true };

/// The shared volume `a`, and four gateways.
#[derive(Clone)]
struct Hosts(State);

fn process(pid: u32) -> Origin {
    Origin { boot: Some(1), identity: Some(Identity::Process { namespace: 1, pid }) }
}

fn lane(number: u32) -> GatewayId {
    GatewayId { number, lane: 0 }
}

impl Hosts {
    /// The domain runs on the first. Its process on each gateway has that gateway's number.
    fn new() -> Self {
        let mut hosts = Self(cluster());
        hosts.order(VolumeOrder::Share(true));
        (0..4).for_each(|it| hosts.boot(it));
        hosts.begin(0, Start);
        hosts
    }

    fn apply(&mut self, command: Command) {
        self.0.apply(Proposal { unix_ms: 0, commands: vec![command] });
    }

    fn order(&mut self, order: VolumeOrder) {
        give(&mut self.0, [change("a", order)]);
    }

    fn confirm(&mut self) {
        self.order(VolumeOrder::Confirm(Some(DOMAIN.into())));
    }

    /// Format 9 has freed the latest of those that are `held` by itself.
    fn confirm_in_format_10(&mut self, held: &[u32]) {
        if FORMAT >= Format::TEN {
            assert_eq!(self.held(), held);
            self.confirm();
        }
    }

    fn volume(&self) -> &crate::state::Volume {
        self.0.catalogue.get(ID).unwrap()
    }

    fn tell(&mut self, gateway: u32, command: GatewayCommand) {
        self.apply(Command::Gateway(lane(gateway), self.0.map.gateways[&lane(gateway)], command));
    }

    /// It opens the volume, and has lost whatever clients it had.
    fn boot(&mut self, number: u32) {
        self.boot_on(number, None);
    }

    fn boot_on(&mut self, number: u32, machine_boot: Option<u64>) {
        let (gateway, name, nonce) = (lane(number), format!("g{number}"), self.0.entries);
        let version = Default::default();
        self.apply(Command::BootGateway { gateway, nonce, name, version, machine_boot });
        let token = self.0.entries;
        self.tell(
            number,
            GatewayCommand::Attach { volume: ID, token, resumes: None, attachment: None },
        );
    }

    /// These are the gateway's clients now, and any others have left.
    fn serve(&mut self, gateway: u32, pids: &[u32]) {
        let present = pids.iter().copied().map(process).collect();
        let report = ClientReport { present, ..ClientReport::default() };
        self.0.take_report(lane(gateway), ID, self.0.entries, report);
    }

    fn step(&mut self, gateway: u32, step: DomainStep) {
        let (lane, token) = (lane(gateway), self.0.entries);
        let (life, holder) = (self.0.map.gateways[&lane], DOMAIN.into());
        self.apply(Command::Doors(ID, DoorCommand::Domain { lane, life, token, holder, step }));
    }

    fn connect(&mut self, gateway: u32) {
        self.serve(gateway, &[gateway]);
        self.step(gateway, DomainStep::Connect(process(gateway)));
    }

    /// Says whether the hook lets it.
    fn begin(&mut self, gateway: u32, step: DomainStep) -> bool {
        let is_allowed = self.0.hindrances(self.volume(), gateway, DOMAIN, step).is_ok();
        if is_allowed {
            self.step(gateway, step);
            self.connect(gateway);
        }
        is_allowed
    }

    fn end(&mut self, gateway: u32, step: DomainStep) {
        self.serve(gateway, &[]);
        self.step(gateway, step);
    }

    /// The gateways on which the domain's writes wait.
    fn held(&self) -> Vec<u32> {
        let is_held = |it: &u32| {
            let own = Door::of_client(process(*it)).id;
            self.0.doors(self.volume(), lane(*it)).iter().any(|it| it.id == own && it.is_target)
        };
        (0..4).filter(is_held).collect()
    }

    /// Whether that process's first write would have another refused.
    fn would_replace(&self, gateway: u32, pid: u32) -> bool {
        self.0.would_replace(self.volume(), lane(gateway), Some(process(pid)))
    }

    /// The instances on the `running` gateways then connect again.
    fn restore(&mut self, backup: &Self, running: &[u32]) {
        self.0 = restore(backup.0.clone(), &self.0).unwrap().0;
        (0..4).for_each(|it| self.boot(it));
        running.iter().for_each(|it| self.connect(*it));
    }
}

#[test]
fn a_departure_frees_no_target_that_may_have_come_from_a_stranded_one() {
    let mut hosts = Hosts::new();
    assert!(hosts.begin(1, Arrive) && hosts.begin(2, Arrive));
    assert!(!hosts.begin(3, Arrive));
    hosts.end(0, DEPART);
    hosts.confirm_in_format_10(&[1, 2]);
    assert_eq!(hosts.held(), [1]);
    assert!(hosts.begin(3, Arrive));
    hosts.end(1, DEPART);
    assert_eq!(hosts.held(), [3]);
}

#[test]
fn a_late_departure_frees_no_target_that_may_be_a_stranded_ones() {
    for is_restored in [false, true] {
        let mut hosts = Hosts::new();
        let backup = hosts.clone();
        assert!(hosts.begin(1, Arrive) && hosts.begin(2, Arrive));
        hosts.end(2, Release);
        if is_restored {
            hosts.restore(&backup, &[0, 1]);
        }
        assert!(hosts.begin(3, Arrive));
        hosts.end(0, DEPART);
        assert_eq!(hosts.held(), [1, 3]);
        hosts.confirm();
        assert_eq!(hosts.held(), [1]);
    }
}

/// The restore is from before the failed migration, whose target does not connect again.
fn restored_beside_an_idle_stranded_target() -> Hosts {
    let mut hosts = Hosts::new();
    let backup = hosts.clone();
    assert!(hosts.begin(1, Arrive));
    hosts.restore(&backup, &[0]);
    hosts
}

#[test]
fn a_restore_does_not_take_an_idle_stranded_target_to_have_gone() {
    let mut hosts = restored_beside_an_idle_stranded_target();
    assert!(hosts.begin(2, Arrive));
    assert!(!hosts.begin(3, Arrive));
    hosts.end(0, DEPART);
    assert_eq!(hosts.held(), [2]);
    hosts.confirm();
    hosts.connect(1);
    assert_eq!(hosts.held(), [1]);
}

#[test]
fn it_hinders_no_neighbour_and_no_migration_once_it_has_ended_or_is_forgotten() {
    let ends: [fn(&mut Hosts); 2] =
        [|it| it.end(1, Release), |it| it.order(VolumeOrder::ForgetGuests)];
    for end in ends {
        let mut hosts = restored_beside_an_idle_stranded_target();
        hosts.serve(1, &[9]);
        assert!(hosts.0.check_unbarred("a", 1).is_ok());
        assert!(hosts.volume().held_sharer(1, process(9)).is_none());
        end(&mut hosts);
        assert!(hosts.begin(2, Arrive));
        hosts.end(0, DEPART);
        assert!(!hosts.held().contains(&2));
    }
}

#[test]
fn a_migration_needs_no_confirmation_once_the_stranded_targets_have_ended() {
    let mut hosts = Hosts::new();
    assert!(hosts.begin(1, Arrive) && hosts.begin(2, Arrive));
    [2, 1].into_iter().for_each(|it| hosts.end(it, Release));
    assert!(hosts.begin(3, Arrive));
    hosts.end(0, DEPART);
    assert_eq!(hosts.held(), [0; 0]);
}

#[test]
fn stranded_targets_hinder_a_migration_until_they_are_destroyed_or_forgotten() {
    let mut hosts = Hosts::new();
    assert!(hosts.begin(1, Arrive) && hosts.begin(2, Arrive));
    let mut destroyed = hosts.clone();
    destroyed.end(2, Release);
    assert!(destroyed.begin(3, Arrive));
    hosts.boot(1);
    assert!(!hosts.begin(3, Arrive));
    hosts.order(VolumeOrder::ForgetGuests);
    assert!(hosts.begin(3, Arrive));
    hosts.end(0, DEPART);
    hosts.connect(1);
    hosts.confirm_in_format_10(&[1, 2, 3]);
    assert_eq!(hosts.held(), [1, 2]);
}

#[test]
fn a_restore_keeps_each_hold_and_each_release_whatever_its_backup_knows() {
    type Deed = fn(&mut Hosts);
    let deeds: [(Deed, &[u32]); 7] = [
        (|it| assert!(it.begin(1, Arrive)), &[0, 1]),
        (|it| it.end(0, DEPART), &[1]),
        (|it| assert!(it.begin(2, Arrive)), &[1, 2]),
        (|it| _ = attachments::attach(&mut it.0, "a", "neighbour"), &[1, 2]),
        (Hosts::confirm, &[1, 2]),
        (|it| it.end(1, Release), &[2]),
        (|it| assert!(it.begin(3, Start)), &[2, 3]),
    ];
    let mut hosts = Hosts::new();
    let mut backups = vec![hosts.clone()];
    for (deed, running) in deeds {
        deed(&mut hosts);
        backups.push(hosts.clone());
        for (age, backup) in backups.iter().rev().enumerate() {
            let mut restored = hosts.clone();
            for _ in 0..2 {
                restored.restore(backup, running);
                assert_eq!(restored.held(), hosts.held(), "{running:?} with a backup of age {age}");
            }
        }
    }
}

#[test]
fn a_hold_that_a_restore_knows_only_by_hashes_ends_with_a_confirmation_and_not_a_departure() {
    let mut backup = Hosts::new();
    backup.end(0, Release);
    let mut hosts = backup.clone();
    assert!(hosts.begin(0, Start) && hosts.begin(1, Arrive));
    hosts.restore(&backup, &[]);
    hosts.serve(1, &[1]);
    let mut departed = hosts.clone();
    departed.end(0, DEPART);
    assert_eq!(departed.held(), [1]);
    hosts.confirm();
    assert_eq!(hosts.held(), [0; 0]);
}

#[test]
fn a_target_replaces_just_those_whom_its_source_would_have() {
    for (is_successor, is_ambiguous) in [(false, false), (true, false), (false, true)] {
        let mut hosts = Hosts::new();
        hosts.serve(3, &[9]);
        hosts.boot(3);
        if is_successor {
            hosts.end(0, Release);
            hosts.begin(0, Start);
        }
        for target in [1, 2] {
            assert!(hosts.begin(target, Arrive));
            if is_ambiguous {
                hosts.step(target, DomainStep::Connect(process(8)));
            }
            hosts.end(target - 1, DEPART);
            assert_eq!(hosts.would_replace(target, target), is_successor || is_ambiguous);
        }
    }
}

#[test]
fn a_newcomer_that_is_lost_before_it_writes_still_replaces_those_who_were_lost_before_it() {
    let mut hosts = Hosts::new();
    hosts.boot(0);
    hosts.serve(1, &[9]);
    hosts.boot(1);
    hosts.serve(1, &[]);
    hosts.serve(1, &[9]);
    assert!(hosts.would_replace(1, 9));
    hosts.connect(0);
    assert!(!hosts.would_replace(1, 9));
}

#[test]
fn a_confirmation_undoes_a_second_start_once_and_not_after_a_migration() {
    let mut hosts = Hosts::new();
    hosts.begin(1, Start);
    let mut migrated = hosts.clone();
    for _ in 0..2 {
        hosts.confirm();
        assert_eq!(hosts.held(), [1]);
    }
    assert!(migrated.begin(2, Arrive));
    migrated.end(1, DEPART);
    migrated.confirm();
    assert_eq!(migrated.held(), [0]);
}

#[test]
fn an_instance_that_a_restore_forgot_is_held_only_if_another_has_started_since() {
    for has_successor in [false, true] {
        let mut hosts = Hosts::new();
        let backup = hosts.clone();
        hosts.end(0, Release);
        hosts.begin(1, Start);
        hosts.restore(&backup, &[]);
        if has_successor {
            assert!(hosts.begin(2, Start));
        }
        hosts.connect(1);
        assert_eq!(hosts.held(), Vec::from_iter(has_successor.then_some(1)));
    }
}

#[test]
fn and_a_second_restore_does_not_free_it() {
    let mut hosts = Hosts::new();
    let backup = hosts.clone();
    hosts.end(0, Release);
    hosts.begin(1, Start);
    hosts.restore(&backup, &[]);
    assert!(hosts.begin(2, Start));
    let backup = hosts.clone();
    hosts.restore(&backup, &[]);
    hosts.connect(1);
    assert_eq!(hosts.held(), [1]);
}

#[test]
fn no_confirmation_chooses_between_two_instances_that_restores_forgot() {
    let mut hosts = Hosts::new();
    let backup = hosts.clone();
    hosts.end(0, Release);
    hosts.begin(1, Start);
    hosts.restore(&backup, &[]);
    assert!(hosts.begin(2, Start));
    let backup = hosts.clone();
    hosts.end(2, Release);
    hosts.begin(3, Start);
    hosts.restore(&backup, &[]);
    [1, 3].into_iter().for_each(|it| hosts.connect(it));
    assert_eq!(hosts.held(), [1, 3]);
    assert!(hosts.0.free_sharer("a", DOMAIN).is_err());
    for restarted in [1, 3] {
        let mut hosts = hosts.clone();
        hosts.boot(restarted);
        assert!(hosts.0.free_sharer("a", DOMAIN).is_err());
    }
    let mut forgotten = hosts.clone();
    forgotten.boot(1);
    forgotten.order(VolumeOrder::ForgetGuests);
    forgotten.confirm();
    assert!(!forgotten.held().contains(&3));
    hosts.serve(1, &[]);
    hosts.confirm();
    assert!(!hosts.held().contains(&3));
}

#[test]
#[should_panic = "known issue mends18-2b"]
fn a_forgotten_instance_is_held_though_its_gateway_cannot_name_it() {
    let mut hosts = Hosts::new();
    let backup = hosts.clone();
    hosts.end(0, Release);
    hosts.begin(1, Start);
    hosts.restore(&backup, &[]);
    assert!(hosts.begin(2, Start));
    hosts.serve(1, &[1]);
    let mut named = hosts.clone();
    named.connect(1);
    assert_eq!(named.held(), [1]);
    assert_eq!(hosts.held(), [1], "known issue mends18-2b: it may write beside its successor");
}

#[test]
#[should_panic = "known issue mends15-4b"]
fn a_replaced_reader_stops_no_migration_of_an_instance_that_its_gateway_cannot_name() {
    let held_after_migration = |is_named: bool| {
        let mut hosts = Hosts::new();
        hosts.end(0, Release);
        hosts.order(VolumeOrder::Share(false));
        hosts.step(0, Start);
        hosts.serve(0, &[0, 9]);
        hosts.boot(0);
        hosts.serve(0, &[0]);
        hosts.order(VolumeOrder::Share(true));
        if is_named {
            hosts.connect(0);
        }
        hosts.serve(2, &[2]);
        hosts.0.replace_losers(ID, lane(2), Some(process(2)));
        assert_eq!(hosts.0.replaced_on("a", 0), [process(9)].into());
        assert!(hosts.begin(1, Arrive));
        hosts.end(0, DEPART);
        hosts.held()
    };
    assert_eq!(held_after_migration(true), [0; 0]);
    assert_eq!(held_after_migration(false), [0; 0], "known issue mends15-4b: the target waits");
}

#[test]
#[should_panic = "known issue fronts3-9b"]
fn a_confirmed_target_does_not_replace_its_sources_neighbour() {
    let mut hosts = Hosts::new();
    hosts.serve(3, &[9]);
    hosts.boot(3);
    assert!(hosts.begin(1, Arrive));
    let mut departed = hosts.clone();
    departed.end(0, DEPART);
    assert!(!departed.would_replace(1, 1));
    hosts.serve(0, &[]);
    hosts.confirm();
    assert!(!hosts.held().contains(&1));
    assert!(!hosts.would_replace(1, 1), "known issue fronts3-9b: the neighbour would be refused");
}

#[test]
fn a_late_departure_frees_no_target_of_the_next_migration() {
    let mut hosts = Hosts::new();
    assert!(hosts.begin(1, Arrive));
    hosts.boot(0);
    assert!(hosts.begin(2, Arrive));
    hosts.end(0, DEPART);
    // Until `upgrade finish` that is mends22-4.
    hosts.confirm_in_format_10(&[1, 2]);
    assert_eq!(hosts.held(), [1]);
}

#[test]
#[should_panic = "known issue mends23-1"]
fn a_source_whose_end_was_never_reported_stalls_no_later_migration() {
    let stalls = |is_forgotten: bool| {
        let mut hosts = Hosts::new();
        assert!(hosts.begin(1, Arrive));
        hosts.boot(0);
        hosts.confirm();
        if is_forgotten {
            hosts.order(VolumeOrder::ForgetGuests);
        }
        let places = hosts.0.unconfirmed_beside(hosts.volume(), 2, DOMAIN);
        assert_eq!(places, Vec::from_iter((!is_forgotten).then_some("g0")));
        assert!(hosts.begin(2, Arrive));
        hosts.end(1, DEPART);
        hosts.held().contains(&2)
    };
    assert!(!stalls(true));
    assert!(!stalls(false), "known issue mends23-1: the target waits");
}

#[test]
fn a_departure_frees_no_target_of_an_idle_instance_that_a_restore_forgot() {
    let is_freed = |is_restored: bool| {
        let mut hosts = Hosts::new();
        hosts.end(0, Release);
        let backup = hosts.clone();
        assert!(hosts.begin(1, Start));
        if is_restored {
            hosts.restore(&backup, &[]);
        }
        assert!(hosts.begin(0, Start) && hosts.begin(2, Arrive));
        // This target comes from the replaced instance, which only then connects again.
        let has_arrived = hosts.begin(3, Arrive);
        hosts.connect(1);
        hosts.end(0, DEPART);
        has_arrived && !hosts.held().contains(&3)
    };
    assert!(!is_freed(false));
    assert_eq!(is_freed(true), FORMAT < Format::TEN, "until `upgrade finish` that is mends24-1");
}

#[test]
#[should_panic = "known issue mends24-2"]
fn a_stranded_target_whose_host_reboots_during_a_restore_stalls_no_migration() {
    let stalls = |reboots_afterwards: bool| {
        let mut hosts = Hosts::new();
        hosts.boot_on(1, Some(1));
        let backup = hosts.clone();
        assert!(hosts.begin(1, Arrive));
        hosts.restore(&backup, &[0]);
        if reboots_afterwards {
            hosts.boot_on(1, Some(1));
        }
        hosts.boot_on(1, Some(2));
        assert!(hosts.begin(2, Arrive));
        hosts.end(0, DEPART);
        hosts.held().contains(&2)
    };
    assert!(!stalls(true));
    assert!(!stalls(false), "known issue mends24-2");
}

#[test]
fn the_departure_of_an_instance_that_a_restore_forgot_frees_nothing_once_it_has_a_successor() {
    for has_successor in [false, true] {
        let mut hosts = Hosts::new();
        hosts.end(0, Release);
        let backup = hosts.clone();
        assert!(hosts.begin(1, Start));
        hosts.restore(&backup, &[]);
        assert!(!has_successor || hosts.begin(0, Start));
        assert!(hosts.begin(3, Arrive));
        hosts.end(1, DEPART);
        let is_held = has_successor && FORMAT >= Format::TEN;
        assert_eq!(hosts.held(), Vec::from_iter(is_held.then_some(3)));
    }
}
