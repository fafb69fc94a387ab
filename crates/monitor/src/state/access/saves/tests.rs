//! Random histories of one domain and its volume, among replaced instances, tools and an operator.

use std::collections::BTreeMap;

use ballast_map::{GatewayId, Incarnation};
use ballast_wire::control::Token;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;
use crate::admin::{AttachMode, Key, NewVolume, Order, VolumeOrder};
use crate::state::{Command, DoorCommand, GatewayCommand, Proposal};

const DOMAIN: &str = "vm";

#[derive(Default)]
struct History {
    state: State,
    /// Numbers keys and tokens, and serves as the clock.
    count: u64,
    /// Where the domain runs, and whether it was attached there.
    running: BTreeMap<u32, bool>,
    rightful: Option<u32>,
    /// When each was written.
    images: Vec<u64>,
    /// The one that has seen the volume's last change.
    fitting: Option<u64>,
    is_confirmed: bool,
    commands: Vec<Command>,
}

impl History {
    fn new(shared: bool) -> Self {
        let mut history = Self::default();
        history.state.raise_format(FORMAT);
        let new = NewVolume { name: "a".into(), size: 1 << 20, shared };
        history.order(Order::CreateVolumes(vec![new]));
        for number in 0..3 {
            let (gateway, name) = (GatewayId { number, lane: 0 }, format!("g{number}"));
            let (nonce, version) = (history.tick(), Default::default());
            history.apply(Command::BootGateway {
                gateway,
                nonce,
                name,
                version,
                machine_boot: None,
            });
        }
        history
    }

    fn tick(&mut self) -> u64 {
        self.count += 1;
        self.count
    }

    fn volume(&self) -> (VolumeId, &Volume) {
        self.state.catalogue.find("a").unwrap()
    }

    fn apply(&mut self, command: Command) {
        self.commands.push(command.clone());
        self.state.apply(Proposal { unix_ms: 0, commands: vec![command] });
    }

    fn order(&mut self, order: Order) {
        let key = Key::dated(self.tick(), 1);
        self.apply(Command::Order(key, order, None));
    }

    fn change(&mut self, name: &str, order: VolumeOrder) {
        self.order(Order::Volume { name: name.into(), order });
    }

    fn step(&mut self, number: u32, step: DomainStep) {
        let (lane, token) = (GatewayId { number, lane: 0 }, self.tick());
        let (life, holder) = (self.state.map.gateways[&lane], DOMAIN.into());
        let step = DoorCommand::Domain { lane, life, token, holder, step };
        self.apply(Command::Doors(self.volume().0, step));
    }

    fn admits(&self, image: u64) -> bool {
        self.allows(DomainStep::Restore { written_ms: Some(image) })
    }

    fn allows(&self, step: DomainStep) -> bool {
        self.state.hindrances(self.volume().1, 0, DOMAIN, step).is_ok()
    }

    fn save(&mut self, gateway: u32, disk: Save) -> u64 {
        let (began_ms, image, ended_ms) = (self.tick(), self.tick(), self.tick());
        self.step(gateway, DomainStep::SaveImage(Save { began_ms, ended_ms, ..disk }));
        self.images.push(image);
        image
    }

    /// Returns the lane, its life and its token.
    fn open(&mut self, number: u32) -> (GatewayId, Incarnation, u64) {
        let (lane, volume, token) = (GatewayId { number, lane: 0 }, self.volume().0, self.tick());
        let life = self.state.map.gateways[&lane];
        let attach = GatewayCommand::Attach { volume, token, resumes: None, attachment: None };
        self.apply(Command::Gateway(lane, life, attach));
        (lane, life, token)
    }

    /// A tool on the third gateway asks only if its door is shut.
    fn write(&mut self) {
        let ((lane, life, token), volume) = (self.open(2), self.volume().0);
        let door = self.state.doors(self.volume().1, lane).pop().unwrap();
        if !door.may_write {
            self.apply(Command::Doors(volume, DoorCommand::Write { lane, life, door: door.id }));
        }
        self.apply(Command::Gateway(lane, life, GatewayCommand::Detach { volume, token }));
    }

    fn attach(&mut self, holder: &str, mode: AttachMode) -> Token {
        self.change("a", VolumeOrder::Attach { holder: holder.into(), mode });
        let mut all = self.volume().1.attachments.standing.values();
        Token::parse(&all.find(|it| it.holder == holder).unwrap().token).unwrap()
    }

    fn rename_and_back(&mut self) {
        self.change("a", VolumeOrder::Rename("b".into()));
        self.change("b", VolumeOrder::Rename("a".into()));
    }

    fn act(&mut self, dice: &mut StdRng) {
        let (gateway, is_private) = (dice.random_range(0..2), !self.volume().1.is_shared());
        match (dice.random_range(0..8), self.running.get(&gateway).copied(), self.rightful) {
            (choice @ 0..5, Some(was_attached), _) => {
                self.running.remove(&gateway);
                let was_rightful = self.rightful.take_if(|it| *it == gateway).is_some();
                if choice == 0 {
                    return self.step(gateway, DomainStep::Release);
                }
                let image = self.save(gateway, Save { was_attached, ..Save::default() });
                self.fitting = was_rightful.then_some(image).or(self.fitting);
            }
            // A snapshot of its memory, or a copy of any image.
            (5, ..) => {
                let image = self.tick();
                self.images.push(image);
            }
            (6, _, Some(_)) if is_private => {
                self.change("a", VolumeOrder::Detach(None));
                self.rightful = None;
            }
            (6, _, None) => {
                self.change("a", VolumeOrder::Confirm(None));
                self.is_confirmed = true;
            }
            (7, _, None) => {
                if dice.random() {
                    self.write()
                } else {
                    self.rename_and_back()
                }
                (self.fitting, self.is_confirmed) = (None, false);
            }
            (choice, None, None) => {
                let image = self.images.iter().copied().find(|it| choice > 0 && self.admits(*it));
                let restore = |it| DomainStep::Restore { written_ms: Some(it) };
                self.step(gateway, image.map_or(DomainStep::Start, restore));
                if let Some(written_ms) = image.filter(|_| choice == 1) {
                    return self.step(gateway, DomainStep::FailRestore { written_ms });
                }
                self.running.insert(gateway, is_private);
                (self.rightful, self.fitting, self.is_confirmed) = (Some(gateway), None, false);
            }
            _ => {}
        }
    }
}

#[test]
fn an_image_is_admitted_just_when_it_has_seen_the_last_change_or_is_confirmed() {
    for seed in 0..1000 {
        let (mut history, dice) = (History::new(seed % 3 == 0), &mut StdRng::seed_from_u64(seed));
        for _ in 0..60 {
            history.act(dice);
            for &image in &history.images {
                let fits = history.is_confirmed || history.fitting == Some(image);
                assert_eq!(history.admits(image), fits, "{image} after {:#?}", history.commands);
            }
        }
    }
}

#[test]
fn an_image_that_may_be_of_another_save_at_the_same_time_is_refused() {
    let mut history = History::new(false);
    for (gateway, began_ms, ended_ms) in [(0, 100, 200), (1, 150, 250)] {
        history.step(gateway, DomainStep::Start);
        let save = Save { began_ms, ended_ms, was_attached: true, ..Save::default() };
        history.step(gateway, DomainStep::SaveImage(save));
    }
    assert_eq!([120, 190, 240, 260].map(|it| history.admits(it)), [false, false, true, false]);
}

#[test]
fn a_guest_that_expects_other_writers_is_refused_only_other_data() {
    let mut history = History::new(true);
    let image = history.save(0, Save { is_shareable: true, ..Save::default() });
    history.write();
    assert!(history.admits(image));
    history.rename_and_back();
    assert!(!history.admits(image));
}

#[test]
fn neither_a_late_save_with_no_attachment_nor_an_earlier_format_admits_an_image() {
    let mut history = History::new(false);
    let image = history.save(0, Save { is_late: true, ..Save::default() });
    assert!(!history.admits(image));
    for old in [Saved::Unknown, Saved::Current(DOMAIN.into(), 0, 0)] {
        history.state.volume_mut(history.volume().0).attachments.saved = old;
        assert!(!history.admits(image));
    }
}

#[test]
fn on_a_shared_volume_only_the_save_of_a_domains_latest_instance_counts() {
    use DomainStep::{Arrive, Release, Start};
    let depart = DomainStep::Depart { was_attached: true };
    for (steps, saved_on, fits) in [
        (&[(0, Start), (1, Start)][..], 1, true),
        (&[(0, Start), (1, Start)], 0, false),
        (&[(0, Start), (1, Start), (1, Release)], 0, false),
        (&[(0, Start), (1, Arrive), (0, depart)], 1, true),
        (&[(0, Start), (1, Arrive), (1, Release)], 0, true),
        (&[(0, Start), (1, Arrive)], 1, false),
        (&[(0, Start), (1, Start), (2, Arrive), (0, depart)], 2, false),
        (&[(0, Start), (1, Start), (1, Release), (1, Arrive), (0, depart)], 1, false),
    ] {
        let mut history = History::new(true);
        steps.iter().for_each(|&(gateway, step)| history.step(gateway, step));
        let image = history.save(saved_on, Save { is_shareable: true, ..Save::default() });
        assert_eq!(history.admits(image), fits, "{steps:?} and a save on {saved_on}");
    }
}

#[test]
fn a_target_that_is_confirmed_is_the_latest_instance() {
    let mut history = History::new(true);
    history.step(0, DomainStep::Start);
    history.step(1, DomainStep::Arrive);
    history.change("a", VolumeOrder::Confirm(Some(DOMAIN.into())));
    for (gateway, fits) in [(0, false), (1, true)] {
        let image = history.save(gateway, Save { is_shareable: true, ..Save::default() });
        assert_eq!(history.admits(image), fits);
    }
}

#[test]
fn a_confirmation_outlasts_a_write_only_for_a_guest_that_expects_it() {
    let mut history = History::new(true);
    history.open(2);
    history.change("a", VolumeOrder::Confirm(None));
    assert!(history.admits(1));
    history.write();
    let as_sharer = DomainStep::RestoreToShare { written_ms: 1 };
    assert!(!history.admits(1) && history.allows(as_sharer));
    history.step(0, as_sharer);
    assert!(!history.allows(as_sharer));
}

#[test]
fn a_reader_uses_a_confirmation_up() {
    let restore = |written_ms| DomainStep::RestoreToRead { written_ms };
    for (step, admitted) in [(restore(7), [true, false]), (DomainStep::StartToRead, [false; 2])] {
        let mut history = History::new(false);
        history.change("a", VolumeOrder::Confirm(None));
        history.step(0, step);
        assert_eq!([7, 6].map(|it| history.allows(restore(it))), admitted);
    }
}

#[test]
fn a_save_on_a_token_counts_only_while_that_may_write() {
    for (mode, old_fits, new_fits) in
        [(AttachMode::Force, false, true), (AttachMode::Migrating, true, false)]
    {
        for (holder, fits) in [(0, old_fits), (1, new_fits)] {
            let mut history = History::new(false);
            let tokens = [history.attach("old", AttachMode::Plain), history.attach("new", mode)];
            let image = history.save(0, Save { token: Some(tokens[holder]), ..Save::default() });
            assert_eq!(history.admits(image), fits, "{mode:?} and a save of holder {holder}");
        }
    }
}

#[test]
fn a_new_attachment_outdates_an_image_only_by_its_use() {
    let mut history = History::new(false);
    let token = Some(history.attach("old", AttachMode::Plain));
    let image = history.save(0, Save { token, ..Save::default() });
    let token = history.attach("new", AttachMode::Force);
    assert!(history.admits(image) && history.volume().1.has_image_at_stake());
    history.step(1, DomainStep::BeginOnToken { token, written_ms: None, is_shareable: false });
    assert!(!history.admits(image) && !history.volume().1.has_image_at_stake());
}

#[test]
fn an_image_on_a_token_is_restored_again_only_if_its_guest_has_never_run() {
    for (is_shareable, ending) in
        [false, true].into_iter().flat_map(|it| [0, 1, 2].map(|n| (it, n)))
    {
        let mut history = History::new(is_shareable);
        let token = history.attach("own", AttachMode::Plain);
        let image = history.save(0, Save { token: Some(token), is_shareable, ..Save::default() });
        let restore = DomainStep::BeginOnToken { token, written_ms: Some(image), is_shareable };
        assert!(history.allows(restore));
        history.step(0, restore);
        assert!(!history.volume().1.has_image_at_stake(), "its first write would need a quorum");
        if ending == 2 {
            history.attach("other", AttachMode::Force);
        }
        history.step(
            0,
            if ending == 0 { DomainStep::Release } else { DomainStep::FailOnToken(token) },
        );
        assert_eq!(history.allows(restore), ending == 1, "{is_shareable} {ending}");
    }
}

#[test]
fn only_the_latest_of_a_readers_images_fits() {
    let mut history = History::new(false);
    let images = [0; 2].map(|_| history.save(0, Save { is_read_only: true, ..Save::default() }));
    assert_eq!(
        images.map(|it| history.allows(DomainStep::RestoreToRead { written_ms: it })),
        [false, true]
    );
}

#[test]
fn a_held_sharers_save_does_not_count_though_no_start_of_its_domain_is_known() {
    let mut history = History::new(true);
    history.step(1, DomainStep::Arrive);
    let image = history.save(1, Save { is_shareable: true, ..Save::default() });
    assert!(!history.admits(image));
}
