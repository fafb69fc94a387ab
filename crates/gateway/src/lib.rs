//! A gateway, as a state machine.
