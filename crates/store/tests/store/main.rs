//! The store on a simulated disk.

mod model;
mod power_cuts;
mod rig;
mod workload;
