//! Which volumes should change lanes. A lane is filled before the next is used, since each costs its own
//! wake-ups here, and its own lease, map and keys in the cluster.

/// A lane that works for this share of its time sheds volumes.
pub const BUSY: f64 = 0.75;
/// One that works for no more than this has room for others'. Calm lanes merge only into so much.
pub const ROOMY: f64 = 0.5;
/// A volume or a lane with less load than this does not count.
const TRIFLE: f64 = 0.005;
/// A smaller difference between two lanes is not worth a pause.
const WORTHWHILE: f64 = 0.2;

/// Each volume of a lane, with the share of the lane's time that it has lately taken.
#[derive(Clone, Default)]
pub struct Load(pub Vec<(String, f64)>);

/// Volumes that are to go from one lane to another, which may be the next to begin.
#[derive(Debug, PartialEq)]
pub struct Shift {
    pub from: usize,
    pub to: usize,
    pub volumes: Vec<String>,
}

impl Load {
    fn names(&self) -> Vec<String> {
        self.0.iter().map(|(name, _)| name.clone()).collect()
    }

    fn total(&self) -> f64 {
        self.0.iter().map(|(_, load)| load).sum()
    }

    fn heaviest(&self) -> f64 {
        self.0.iter().map(|(_, load)| *load).fold(TRIFLE, f64::max)
    }

    /// A full lane's total says nothing of what is wanted, so its busiest volume is taken to want a lane.
    fn crowd(&self) -> f64 {
        self.total() / self.heaviest()
    }

    /// The busiest volumes that together have no more than this load.
    fn pick(&self, mut room: f64) -> Vec<String> {
        let mut all = Vec::from_iter(self.0.iter().filter(|(_, load)| *load >= TRIFLE));
        all.sort_by(|one, other| other.1.total_cmp(&one.1));
        all.retain(|(_, load)| {
            let fits = *load <= room;
            room -= if fits { *load } else { 0.0 };
            fits
        });
        all.into_iter().map(|(name, _)| name.clone()).collect()
    }
}

/// What would relieve the most crowded of the busy lanes that can be relieved.
pub fn spread(lanes: &[Load], can_grow: bool) -> Option<Shift> {
    let mut busy = Vec::from_iter((0..lanes.len()).filter(|it| lanes[*it].total() >= BUSY));
    busy.sort_by(|one, other| lanes[*other].crowd().total_cmp(&lanes[*one].crowd()));
    busy.into_iter().find_map(|from| relieve(lanes, from, can_grow))
}

fn relieve(lanes: &[Load], from: usize, can_grow: bool) -> Option<Shift> {
    let (own, unused) = (&lanes[from], Load::default());
    let shift = |to, volumes: Vec<_>| (!volumes.is_empty()).then_some(Shift { from, to, volumes });
    let others = || lanes.iter().chain(can_grow.then_some(&unused)).enumerate();
    let rest = own.total() - own.heaviest();
    if (TRIFLE..own.heaviest()).contains(&rest)
        && let Some((to, _)) = others().find(|(_, it)| it.total() < TRIFLE)
    {
        // One volume is most of the load, and gets a lane to itself.
        return shift(to, own.pick(own.heaviest()));
    }
    let least = |measure: fn(&Load) -> f64| {
        others().min_by(|(_, one), (_, other)| measure(one).total_cmp(&measure(other)))
    };
    let (to, other) = others().find(|(_, it)| it.total() <= ROOMY).or(least(Load::total))?;
    if other.total() < BUSY {
        let gap = Some(own.total() - other.total()).filter(|it| *it >= WORTHWHILE)?;
        // A little over half, or else one of two equal volumes might never fit.
        return shift(to, own.pick(gap * 0.55));
    }
    let (to, other) = least(Load::crowd)?;
    let gap = Some(own.crowd() - other.crowd()).filter(|it| *it >= 1.5)?;
    shift(to, own.pick(gap * 0.55 * own.heaviest()))
}

/// Empties the last lane that has volumes into the first that has room for them all.
pub fn gather(lanes: &[Load]) -> Option<Shift> {
    let from = lanes.iter().rposition(|it| !it.0.is_empty())?;
    let to = lanes[..from].iter().position(|it| it.total() + lanes[from].total() <= ROOMY)?;
    Some(Shift { from, to, volumes: lanes[from].names() })
}

/// Empties some lane into the next, for no gain.
pub fn shuffle(lanes: &[Load], can_grow: bool, draw: u8) -> Option<Shift> {
    let used = Vec::from_iter((0..lanes.len()).filter(|it| !lanes[*it].0.is_empty()));
    let from = *used.get(usize::from(draw).checked_rem(used.len())?)?;
    let to = Some((from + 1) % (lanes.len() + usize::from(can_grow))).filter(|to| *to != from)?;
    Some(Shift { from, to, volumes: lanes[from].names() })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each volume wants so much of a lane, and a full lane shares itself in proportion.
    fn settle(wants: &[&[f64]], most: usize) -> Vec<Vec<f64>> {
        let mut names = (0..).map(|it: u32| it.to_string());
        let mut name = |wants: &&[f64]| Vec::from_iter(names.by_ref().zip(wants.to_vec()));
        let mut lanes = Vec::from_iter(wants.iter().map(&mut name));
        for _ in 0..8 {
            let measure = |lane: &Vec<(String, f64)>| {
                let total = Load(lane.clone()).total().max(1.0);
                Load(lane.iter().map(|(name, want)| (name.clone(), want / total)).collect())
            };
            let loads = Vec::from_iter(lanes.iter().map(measure));
            let Some(Shift { from, to, volumes }) = spread(&loads, lanes.len() < most) else {
                return lanes.iter().map(|it| it.iter().map(|it| it.1).collect()).collect();
            };
            lanes.resize(lanes.len().max(to + 1), Vec::new());
            let moved = Vec::from_iter(lanes[from].extract_if(.., |it| volumes.contains(&it.0)));
            lanes[to].extend(moved);
        }
        panic!("volumes go on moving: {lanes:?}");
    }

    fn counts(wants: &[&[f64]], most: usize) -> Vec<usize> {
        settle(wants, most).iter().map(Vec::len).collect()
    }

    #[test]
    fn a_lane_is_filled_before_the_next_is_used() {
        assert_eq!(counts(&[&[0.012; 60]], 4), [60]);
        assert_eq!(counts(&[&[0.02; 60]], 4).len(), 2);
        assert_eq!(counts(&[&[2.0, 0.0, 0.0]], 4), [3]);
    }

    #[test]
    fn a_volume_that_turns_busy_gets_a_lane_to_itself() {
        assert_eq!(settle(&[&[0.02, 2.0, 0.03]], 4), [vec![0.02, 0.03], vec![2.0]]);
    }

    #[test]
    fn floods_end_up_evenly_dealt_wherever_they_began() {
        assert_eq!(counts(&[&[1.0; 16]], 4), [4; 4]);
        assert_eq!(counts(&[&[1.0; 13], &[1.0], &[1.0], &[1.0]], 4), [4; 4]);
        assert_eq!(counts(&[&[1.0; 2]], 4), [1, 1]);
    }

    #[test]
    fn calm_lanes_merge_only_with_room_to_spare() {
        let lanes = |loads: [f64; 3]| loads.map(|it| Load(vec![(it.to_string(), it)]));
        let home = Shift { from: 2, to: 1, volumes: vec!["0.2".into()] };
        assert_eq!(gather(&lanes([0.4, 0.1, 0.2])), Some(home));
        assert_eq!(gather(&lanes([0.4, 0.4, 0.2])), None);
    }
}
