//! Bad links, reordering and narrow paths, beside every other fault of a round.

use std::time::Duration;

use ballast_map::Peer;

use crate::world::{Cluster, Dice, Flaw, Harm, micros, millis};

/// Plans those of the round that begins now. All of them end with it.
pub(super) fn plan(cluster: &mut Cluster, round: Duration, dice: &mut Dice) {
    let now = cluster.now();
    for _ in 0..dice.among(1..=3) {
        let (links, loss) = (dice.pick(&[2, 4, 8]), dice.pick(&[0.3, 1.0]));
        let (bad_link, reorders) =
            (Harm::BadLink { links, loss }, Harm::Reorders(dice.any_scale(micros(20), millis(10))));
        let harm = dice.pick(&[bad_link, bad_link, reorders, Harm::Narrow(1300)]);
        let at = dice.pick_from(cluster.peers().filter(|it| !matches!(it, Peer::Monitor(_))));
        let [one, other] = [(); 2].map(|()| now + dice.up_to(round));
        let flaw = Flaw {
            during: one.min(other)..one.max(other),
            at: at.filter(|_| dice.chance(0.5)),
            harm,
        };
        cluster.note(format_args!("{flaw:?}"));
        cluster.network.fabric.add(flaw, dice.fork());
    }
}
