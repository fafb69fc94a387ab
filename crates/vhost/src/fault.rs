//! Surviving shared memory that has no page to give.
//!
//! Touching a mapped page raises SIGBUS if the front end has shrunk its file, or if its file system
//! is full. That would end the gateway for every guest. Within [`survive`], private memory is put
//! there instead, so that the access can finish. What it read or wrote is then nonsense, and the
//! mapping is no longer the guest's, so the caller must never use it again.

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::ops::Range;
use std::ptr;
use std::sync::Once;
use std::sync::atomic::{Ordering, compiler_fence};

/// Only whole pages can be replaced, and none is larger. Replacing this much at once also keeps
/// one access from splitting a mapping into more pieces than the kernel allows.
const LARGEST_PAGE: usize = 1 << 30;

thread_local! {
    static MAPPINGS: Cell<*const [Range<usize>]> = const { Cell::new(&[]) };
    static HAS_FAULTED: Cell<bool> = const { Cell::new(false) };
}

/// Takes the mappings away from the handler, even in a panic.
struct Withdraw;

impl Drop for Withdraw {
    fn drop(&mut self) {
        MAPPINGS.set(&[]);
    }
}

/// Runs `access`, and returns nothing if it faulted in one of `mappings`.
///
/// # Safety
///
/// The caller must own those mappings, and reach them only through volatile or atomic accesses.
pub unsafe fn survive<T>(mappings: &[Range<usize>], access: impl FnOnce() -> T) -> Option<T> {
    static INSTALL: Once = Once::new();
    INSTALL.call_once(install);
    let _withdraw = Withdraw;
    MAPPINGS.set(mappings);
    compiler_fence(Ordering::SeqCst);
    let result = access();
    compiler_fence(Ordering::SeqCst);
    (!HAS_FAULTED.replace(false)).then_some(result)
}

fn install() {
    // SAFETY: all zeroes is a valid `sigaction`, and the handler has the shape that SA_SIGINFO asks.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        action.sa_sigaction = on_bus_error as *const () as usize;
        action.sa_flags = libc::SA_SIGINFO;
        libc::sigaction(libc::SIGBUS, &action, ptr::null_mut());
    }
}

extern "C" fn on_bus_error(_: c_int, info: *mut libc::siginfo_t, _: *mut c_void) {
    // SAFETY: the kernel passes a valid `info`. `MAPPINGS` is empty unless `survive` is borrowing
    // them on this thread, and nothing outside them is replaced.
    unsafe {
        let address = (*info).si_addr() as usize;
        let replace = |mapping: &Range<usize>| {
            let around = address - address % LARGEST_PAGE;
            let (start, end) = (mapping.start.max(around), mapping.end.min(around + LARGEST_PAGE));
            let access = libc::PROT_READ | libc::PROT_WRITE;
            let flags =
                libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_FIXED | libc::MAP_NORESERVE;
            libc::mmap(start as *mut c_void, end - start, access, flags, -1, 0) != libc::MAP_FAILED
        };
        if (*MAPPINGS.get()).iter().find(|it| it.contains(&address)).is_some_and(replace) {
            HAS_FAULTED.set(true);
        } else {
            // The access is retried on return, and then ends the process as usual.
            libc::signal(libc::SIGBUS, libc::SIG_DFL);
        }
    }
}
