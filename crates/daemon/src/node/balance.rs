//! Which node of a crew should change threads. A thread is filled before the next is used, since a full one
//! wakes less often for each request. But requests queue at one that is too full.
//!
//! Loads are shares of a thread's time. A node's is paired with its place.

/// A thread that works for this share of its time sheds a node.
const BUSY: f64 = 0.85;
/// A node goes only where it makes no more than this, or to a thread that has nothing else to do.
const ROOMY: f64 = 0.7;
/// Less than this is not worth a thread.
const TRIFLE: f64 = 0.05;

/// A node that is to go to another thread, which may be the next to begin.
#[derive(Debug, PartialEq)]
pub struct Move {
    pub place: usize,
    pub load: f64,
    pub to: usize,
}

/// The busiest node of a busy thread. `threads` has all the crew's.
pub fn spread(own: &[(usize, f64)], threads: &[f64]) -> Option<Move> {
    let total: f64 = own.iter().map(|(_, load)| load).sum();
    let &(place, load) = own.iter().max_by(|one, other| one.1.total_cmp(&other.1))?;
    let to = threads.iter().position(|it| it + load <= ROOMY || *it < TRIFLE);
    let to = to.unwrap_or(threads.len());
    (total >= BUSY && total - load >= TRIFLE).then_some(Move { place, load, to })
}

/// A node for which one of the `earlier` threads has room.
pub fn gather(own: &[(usize, f64)], earlier: &[f64]) -> Option<Move> {
    own.iter().find_map(|&(place, load)| {
        Some(Move { place, load, to: earlier.iter().position(|it| it + load <= ROOMY)? })
    })
}

/// Some node of the thread with this number, for no gain.
pub fn shuffle(own: &[(usize, f64)], number: usize) -> Option<Move> {
    own.last().map(|&(place, load)| Move { place, load, to: (number + 1) % 3 })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each node wants so much of a thread, and a full thread shares itself in proportion. Gives each one's nodes.
    fn settle(wants: &[&[f64]]) -> Vec<usize> {
        let mut threads = Vec::from_iter(wants.iter().map(|it| it.to_vec()));
        for _ in 0..12 {
            let total = |nodes: &Vec<f64>| nodes.iter().sum::<f64>();
            let loads = Vec::from_iter(threads.iter().map(|it| total(it).min(1.0)));
            let advice = threads.iter().enumerate().find_map(|(from, nodes)| {
                let own = nodes.iter().map(|it| it / total(nodes).max(1.0)).enumerate();
                let own = Vec::from_iter(own);
                Some((from, spread(&own, &loads).or(gather(&own, &loads[..from]))?))
            });
            let Some((from, Move { place, to, .. })) = advice else {
                return threads.iter().map(Vec::len).collect();
            };
            let node = threads[from].remove(place);
            threads.resize(threads.len().max(to + 1), Vec::new());
            threads[to].push(node);
        }
        panic!("nodes go on moving: {threads:?}");
    }

    #[test]
    fn a_thread_is_filled_before_the_next_is_used() {
        assert_eq!(settle(&[&[0.2; 4]]), [4]);
        assert_eq!(settle(&[&[0.22; 4]]), [3, 1]);
        assert_eq!(settle(&[&[0.3; 4]]), [2, 2]);
        assert_eq!(settle(&[&[2.0; 4]]), [1; 4]);
    }

    #[test]
    fn a_busy_node_gets_a_thread_to_itself_unless_its_neighbours_are_idle() {
        assert_eq!(settle(&[&[0.1, 0.9, 0.1, 0.1]]), [3, 1]);
        assert_eq!(settle(&[&[0.0, 2.0, 0.0, 0.01]]), [4]);
    }

    #[test]
    fn calm_nodes_go_back_only_with_room_to_spare() {
        assert_eq!(settle(&[&[0.1], &[0.1], &[0.1], &[0.1]]), [4, 0, 0, 0]);
        assert_eq!(settle(&[&[0.19; 3], &[0.19]]), [3, 1]);
    }
}
