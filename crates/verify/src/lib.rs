//! The load generator and the history checker.
