//! A monitor, as a state machine.
