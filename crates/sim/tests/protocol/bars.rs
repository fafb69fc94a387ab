//! A guest that has lost its connection comes back only to a volume that nobody else has written.

use ballast_sim::check::Intent;
use ballast_sim::world::{ConnectionState, Route, gateway, millis, seconds};
use ballast_wire::control::AttachError;

use crate::script::{Script, VOLUME, block};

/// Gateway 0 dies, a guest of gateway 1 makes a request and leaves, and then gateway 0's guest is back.
fn return_after(s: &mut Script, intent: Intent) -> ConnectionState {
    s.power_off(gateway(0));
    let other = s.open(gateway(1), VOLUME);
    s.perform(other, intent, block(0, 0));
    s.hang_up(other);
    s.start(gateway(0));
    s.guest = s.reconnect(gateway(0), VOLUME);
    s.run_for(seconds(2));
    s.state_of(s.guest).clone()
}

#[test]
fn a_lost_guest_is_back_after_a_read_elsewhere_and_only_a_new_one_after_a_write() {
    let mut s = Script::exclusive();
    assert_eq!(return_after(&mut s, Intent::Read), ConnectionState::Open);
    s.write(block(0, 0));
    let state = return_after(&mut s, Intent::Write);
    assert!(matches!(state, ConnectionState::Refused(AttachError::Barred(_))), "{state:?}");
    s.guest = s.open(gateway(0), VOLUME);
    s.write(block(0, 0));
    s.end();
}

#[test]
fn no_guest_is_served_before_the_monitors_know_of_it() {
    let mut s = Script::exclusive();
    let first = s.guest;
    s.hang_up(first);
    s.run_for(millis(100));
    let reports = s.lose(Route::out_of(gateway(0)).only("Clients"));
    s.guest = s.connect(gateway(0), VOLUME);
    s.run_for(seconds(1));
    let was_served = *s.state_of(s.guest) == ConnectionState::Open;
    s.power_off(gateway(0));
    s.mend(reports);
    s.start(gateway(0));
    // If it has been served, the simulator takes it for a stale guest.
    return_after(&mut s, Intent::Write);
    assert!(!was_served);
    s.end();
}
