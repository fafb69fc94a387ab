//! Keeps a busy daemon's memory quick to reach, and gives back what a calm one no longer needs.
//!
//! A request touches a few bytes in each of many pages, so a busy daemon spends much of its time
//! on page tables, and most of all in a virtual machine. Huge pages spare it that. But a fresh one
//! can take several milliseconds to get, so no thread that serves requests ever asks for one. A
//! thread of its own moves memory that is already in use into them. Whoever touches that memory
//! waits for the copy, so it is moved only once, only while the daemon is busy, and so seldom that no
//! p99 feels it. The heap grows when a node fails, which is the worst time to stand still.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::{Duration, Instant};
use std::{fs, io, ptr, thread};

use rustix::time::{ClockId, clock_gettime};

/// Freed memory is kept up to this much, or each large request would fault its buffers in again.
#[cfg(target_env = "gnu")]
const KEPT_BYTES: libc::c_int = 32 << 20;

const HUGE_PAGE: usize = 2 << 20;
/// Linux has it from 6.1.
const MADV_COLLAPSE: libc::c_int = 25;

const PERIOD: Duration = Duration::from_millis(500);
/// A daemon is busy if it uses this much processor time in a period.
const BUSY: Duration = Duration::from_millis(125);
/// It is calm if it uses less than this. Once that has lasted so many periods, and again each time
/// that it has lasted twice as long, the memory that it has freed goes back to the system.
const CALM: (Duration, u32) = (Duration::from_millis(300), 4);
/// The pause after each page is this many times as long as its move took. A write passes through four
/// daemons, so under one request in 200 then meets a move, and the p99 does not feel them.
const PAUSE: u32 = 1000;

/// Call it once, when a node or a gateway is ready to serve. What the host does not offer is left out.
pub fn tune_heap() -> io::Result<()> {
    release_freed();
    #[cfg(target_env = "gnu")]
    // SAFETY: these take no pointer, and touch no memory that is in use.
    unsafe {
        libc::mallopt(libc::M_TRIM_THRESHOLD, KEPT_BYTES);
        libc::mallopt(libc::M_MMAP_THRESHOLD, KEPT_BYTES);
    }
    let setting = fs::read_to_string("/sys/kernel/mm/transparent_hugepage/enabled");
    let has_huge_pages = setting.is_ok_and(|setting| !setting.contains("[never]"));
    thread::Builder::new().name("heap".into()).spawn(move || watch(has_huge_pages)).map(drop)
}

fn watch(has_huge_pages: bool) {
    if has_huge_pages && crate::x('c') {
        gather_code();
    }
    let (mut gathered, mut calm_periods, mut next_move) = (BTreeSet::new(), 0_u32, Instant::now());
    loop {
        let before = process_time();
        thread::sleep(PERIOD);
        let used = process_time() - before;
        calm_periods = if used < CALM.0 { calm_periods.saturating_add(1) } else { 0 };
        if calm_periods >= CALM.1 && calm_periods.is_power_of_two() {
            if !crate::x('g') { release_freed(); }
        }
        if crate::x('g') { if used >= BUSY / 10 { while gather(&mut gathered).is_some() {} } } else if used >= BUSY && has_huge_pages && Instant::now() >= next_move {
            next_move = Instant::now() + gather(&mut gathered).unwrap_or_default() * PAUSE;
        }
    }
}

/// A thread that allocates meanwhile may wait a millisecond or two.
fn release_freed() {
    #[cfg(target_env = "gnu")]
    // SAFETY: it takes no pointer, and touches no memory that is in use.
    unsafe {
        libc::malloc_trim(0);
    }
}

fn process_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("it is not negative")
}

/// Moves one more page that is in use into a huge page, and adds its address to `gathered`. Returns how
/// long that took, or nothing if there is none left.
fn gather(gathered: &mut BTreeSet<usize>) -> Option<Duration> {
    let maps = fs::read_to_string("/proc/self/maps").unwrap_or_default();
    for page in maps.lines().filter_map(anonymous_range).flat_map(huge_pages_within) {
        if gathered.contains(&page) || !is_dense(page) {
            continue;
        }
        let began = Instant::now();
        // A page that the disk is using is tried again later.
        if !collapse(page).is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock) {
            gathered.insert(page);
            return Some(began.elapsed());
        }
    }
    None
}

fn gather_code() {
    let maps = fs::read_to_string("/proc/self/maps").unwrap_or_default();
    let here = gather_code as *const () as usize;
    let range = |line: &str| { let (s, e) = line.split_once(' ')?.0.split_once('-')?; Some(usize::from_str_radix(s, 16).ok()?..usize::from_str_radix(e, 16).ok()?) };
    maps.lines().filter_map(range).filter(|it| it.contains(&here)).flat_map(huge_pages_within).for_each(|page| _ = collapse(page));
}

/// X
pub fn prepare_heap() {
    if !crate::x('h') { return }
    // SAFETY: x
    unsafe {
        libc::mallopt(libc::M_TRIM_THRESHOLD, KEPT_BYTES);
        libc::mallopt(libc::M_MMAP_THRESHOLD, KEPT_BYTES);
        libc::mallopt(libc::M_TOP_PAD, 2<<20);
        let a = libc::malloc(4 << 20); libc::free(a);
        std::hint::black_box(libc::malloc((a as usize).wrapping_neg() % HUGE_PAGE + HUGE_PAGE));
    }
}

fn collapse(page: usize) -> io::Result<()> {
    // SAFETY: this changes no byte, and a range that has been unmapped meanwhile is an error.
    match unsafe { libc::madvise(ptr::without_provenance_mut(page), HUGE_PAGE, MADV_COLLAPSE) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// The addresses in a line of `/proc/self/maps`, if they are the allocator's kind of memory.
fn anonymous_range(line: &str) -> Option<Range<usize>> {
    let mut fields = line.split_whitespace();
    let (start, end) = fields.next()?.split_once('-')?;
    let is_anonymous = fields.next()? == "rw-p" && matches!(fields.nth(3), None | Some("[heap]"));
    let address = |text| usize::from_str_radix(text, 16).ok();
    is_anonymous.then_some(address(start)?..address(end)?)
}

fn huge_pages_within(range: Range<usize>) -> impl Iterator<Item = usize> {
    (range.start.div_ceil(HUGE_PAGE)..range.end / HUGE_PAGE).map(|page| page * HUGE_PAGE)
}

/// Whether a huge page here would take little more memory than is in use. Sparse tables stay sparse.
fn is_dense(start: usize) -> bool {
    let mut resident = vec![0; HUGE_PAGE / rustix::param::page_size()];
    let start = ptr::without_provenance_mut(start);
    // SAFETY: the kernel writes a byte for each page of the range, and `resident` has as many.
    unsafe { libc::mincore(start, HUGE_PAGE, resident.as_mut_ptr()) };
    resident.iter().filter(|&&page| page & 1 == 1).count() >= if crate::x('h') { 32 } else { resident.len() * 3 / 4 }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_private_memory_without_a_file_is_gathered() {
        let range = |rest| anonymous_range(&format!("1000-a000 {rest}"));
        assert_eq!(range("rw-p 00000000 00:00 0"), Some(0x1000..0xa000));
        assert_eq!(range("rw-p 00000000 00:00 0    [heap]"), Some(0x1000..0xa000));
        assert_eq!(range("rw-p 00000000 00:00 0    [stack]"), None);
        assert_eq!(range("---p 00000000 00:00 0"), None);
        assert_eq!(range("rw-s 00000000 00:01 7    /memfd:guest (deleted)"), None);
    }

    #[test]
    fn memory_in_use_is_gathered_unchanged_and_untouched_memory_is_left() {
        let pattern = || (0..=u8::MAX).cycle().take(2 * HUGE_PAGE);
        let (used, untouched) = (pattern().collect::<Vec<_>>(), vec![0; 64 << 20]);
        let mut gathered = BTreeSet::new();
        while gather(&mut gathered).is_some() {}
        let page_of = |bytes: &[u8]| bytes.as_ptr().addr().next_multiple_of(HUGE_PAGE);
        assert!(is_dense(page_of(&used)));
        assert!(!gathered.contains(&page_of(&untouched[HUGE_PAGE..])));
        assert!(used.into_iter().eq(pattern()));
    }

    #[test]
    fn a_heap_that_has_grown_is_moved_one_page_in_a_period() {
        let (grown, mut gathered) = (vec![1_u8; 8 * HUGE_PAGE], BTreeSet::new());
        gather(&mut gathered);
        assert!(gathered.len() <= 1, "{} pages were moved", gathered.len());
        std::hint::black_box(grown);
    }
}
