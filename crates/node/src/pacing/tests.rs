use super::*;

/// A node whose tenants send 1,000 requests a second.
#[derive(Default)]
struct Bench {
    pacer: Pacer,
    now: Time,
}

impl Bench {
    /// Requests take 500 to 1,000 µs, times `slowdown` of the rate in MiB/s.
    fn run(&mut self, seconds: u64, repairs: bool, slowdown: impl Fn(f64) -> f64) -> f64 {
        for _ in 0..seconds * 1000 {
            self.request(repairs, slowdown(self.mib_per_second()));
        }
        self.mib_per_second()
    }

    fn request(&mut self, repairs: bool, slowdown: f64) {
        self.now = self.now + Duration::from_millis(1);
        self.pacer.tick(self.now, 9);
        if repairs {
            self.pacer.charge(self.now, 0, Urgency::TwoCopies);
        }
        let usual = Duration::from_micros(500 + self.now.0 / 1_000_000 * 193 % 500);
        self.pacer.observe(self.now, usual.mul_f64(slowdown));
    }

    fn mib_per_second(&self) -> f64 {
        self.pacer.rate(self.now) / MIB
    }

    fn rested() -> Self {
        let mut bench = Self::default();
        bench.run(10, false, |_| 1.0);
        bench
    }
}

#[test]
fn the_rate_settles_at_the_allowance_and_does_not_drift() {
    let (mut bench, harm) = (Bench::rested(), |rate: f64| 1.0 + rate / 400.0);
    for seconds in [10, 600] {
        let rate = bench.run(seconds, true, harm);
        assert!((120.0..160.0).contains(&rate), "{rate} MiB/s after {seconds} s");
    }
}

/// The slower of two nodes whose tenants suffer alike from both, and whose limits differ by 2%.
fn slower_of_two(share_paces: bool) -> f64 {
    let [mut one, mut other] = [1.0, 1.02].map(|slowdown| {
        let mut bench = Bench::default();
        bench.run(20, false, |_| slowdown);
        bench
    });
    for _ in 0..60_000 {
        let harm = 1.0 + (one.mib_per_second() + other.mib_per_second()) / 800.0;
        one.request(true, harm);
        other.request(true, harm);
        if share_paces {
            one.pacer.handle_pace(one.now, other.pacer.pace(other.now));
            other.pacer.handle_pace(other.now, one.pacer.pace(one.now));
        }
    }
    one.mib_per_second().min(other.mib_per_second())
}

#[test]
fn nodes_that_share_the_harm_share_the_rate() {
    assert!(slower_of_two(false) < 10.0);
    assert!(slower_of_two(true) > 100.0, "{}", slower_of_two(true));
}

#[test]
fn a_busy_spell_before_a_repair_is_not_its_baseline() {
    let mut bench = Bench::default();
    bench.run(20, false, |_| 50.0);
    bench.run(4, false, |_| 1.0);
    assert_eq!(bench.run(1, true, |_| 3.0), FLOOR / MIB);
}

#[test]
fn a_group_with_a_sick_member_does_not_wait_for_its_own_tenants() {
    let mut bench = Bench::rested();
    bench.run(1, true, |_| 50.0);
    bench.pacer.charge(bench.now, 1, Urgency::SickMember);
    assert_eq!(bench.pacer.rate(bench.now), FOR_SICK_MEMBER);
    assert_eq!(bench.pacer.rate(bench.now + HURRY), FLOOR);
}

#[test]
fn a_node_that_has_seen_its_tenants_only_during_repair_goes_no_faster_than_its_source() {
    let mut bench = Bench::rested();
    bench.now = bench.now + BASELINE_KEEPS;
    bench.pacer.handle_pace(bench.now, Pace { kib_per_second: Some(10 << 10), limits: None });
    assert_eq!(bench.run(10, true, |_| 1.0), 10.0);
    bench.run(OVER_AFTER.as_secs() + 2, false, |_| 1.0);
    assert!(bench.run(1, true, |_| 1.0) > 10.0);
}

#[test]
fn a_burst_brings_it_from_the_ceiling_to_the_floor_within_a_second() {
    let mut bench = Bench::rested();
    assert_eq!(bench.run(20, true, |_| 1.0), CEILING / MIB);
    assert_eq!(bench.run(1, true, |_| 3.0), FLOOR / MIB);
}

#[test]
fn an_idle_node_goes_flat_out() {
    let mut bench = Bench::rested();
    bench.run(2, true, |_| 3.0);
    assert_eq!(bench.pacer.rate(bench.now + QUIET), CEILING);
}

#[test]
fn a_disk_that_a_modest_rate_would_harm_gets_less() {
    let mut bench = Bench::rested();
    for seconds in [1, 600] {
        let rate = bench.run(seconds, true, |rate| 1.0 + rate / 8.0);
        assert!((2.0..4.0).contains(&rate), "{rate} MiB/s after {seconds} s");
    }
}

#[test]
fn lateness_that_is_not_repairs_doing_is_excused_up_to_a_modest_rate() {
    let mut bench = Bench::rested();
    assert_eq!(bench.run(1, true, |_| 3.0), FLOOR / MIB);
    let rate = bench.run(6, true, |_| 3.0);
    assert!((5.0..10.0).contains(&rate), "{rate} MiB/s");
    // The excuse runs out after the cause has gone, and does not cover repair's own harm for good.
    let rate = bench.run(40, true, |rate| 1.0 + rate / 8.0);
    assert!(rate < 4.0, "{rate} MiB/s");
}

#[test]
fn one_stall_costs_less_than_half_of_the_rate() {
    let mut bench = Bench::rested();
    let before = bench.run(20, true, |rate| 1.0 + rate / 400.0);
    for waited in (1..=20).rev() {
        bench.pacer.observe(bench.now, Duration::from_millis(waited + 5));
    }
    assert!(bench.mib_per_second() > before / 2.0);
}

#[test]
fn a_pause_between_pieces_is_not_a_time_of_rest() {
    let mut bench = Bench::rested();
    let limits = bench.pacer.pace(bench.now).limits;
    for _ in 0..5 {
        bench.run(1, true, |_| 1.5);
        bench.run(8, false, |_| 1.5);
    }
    assert_eq!(bench.pacer.pace(bench.now).limits, limits);
}

#[test]
fn a_newcomer_holds_its_tenants_to_its_sources_limits() {
    let (source, mut newcomer) = (Bench::rested(), Bench::default());
    let pace = Pace { kib_per_second: Some(u32::MAX), ..source.pacer.pace(source.now) };
    newcomer.pacer.handle_pace(newcomer.now, pace);
    let rate = newcomer.run(20, true, |rate| 1.0 + rate / 100.0);
    assert!((30.0..45.0).contains(&rate), "{rate} MiB/s");
}
