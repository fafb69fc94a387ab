//! Surviving a front end that shrinks a file which it has shared.
//!
//! Touching a mapped page beyond the end of its file raises SIGBUS, which would end the gateway for
//! every guest. While a thread is [`Tolerant`], the page is replaced with a private one instead.
//! Only that guest, whose memory is gone anyway, sees the difference.

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::sync::Once;

/// A file's pages are of one of these sizes, and only a whole one can be replaced.
const PAGE_SIZES: [usize; 4] = [4 << 10, 64 << 10, 2 << 20, 1 << 30];

thread_local! {
    static TOLERANT: Cell<bool> = const { Cell::new(false) };
}

/// Held while touching shared memory.
pub struct Tolerant(bool);

impl Tolerant {
    pub fn begin() -> Self {
        static INSTALL: Once = Once::new();
        INSTALL.call_once(install);
        Self(TOLERANT.replace(true))
    }
}

impl Drop for Tolerant {
    fn drop(&mut self) {
        TOLERANT.set(self.0);
    }
}

fn install() {
    // SAFETY: all zeroes is a valid `sigaction`, and the handler has the shape that SA_SIGINFO asks.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        action.sa_sigaction = on_bus_error as *const () as usize;
        action.sa_flags = libc::SA_SIGINFO;
        libc::sigaction(libc::SIGBUS, &action, std::ptr::null_mut());
    }
}

extern "C" fn on_bus_error(_: c_int, info: *mut libc::siginfo_t, _: *mut c_void) {
    // SAFETY: the kernel passes a valid `info`. The page that is replaced belongs to a shared file
    // that no longer has it, and is only ever reached through volatile accesses.
    unsafe {
        let address = (*info).si_addr() as usize;
        let replace = |size: &usize| {
            let page = (address & !(size - 1)) as *mut c_void;
            let access = libc::PROT_READ | libc::PROT_WRITE;
            let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_FIXED;
            libc::mmap(page, *size, access, flags, -1, 0) != libc::MAP_FAILED
        };
        if !(TOLERANT.get()
            && (*info).si_code == libc::BUS_ADRERR
            && PAGE_SIZES.iter().any(replace))
        {
            // The access is retried on return, and then ends the process as usual.
            libc::signal(libc::SIGBUS, libc::SIG_DFL);
        }
    }
}
