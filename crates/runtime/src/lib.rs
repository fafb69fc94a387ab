//! Sockets, TLS, disks and timers.
