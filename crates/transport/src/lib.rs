//! How messages travel between processes, without the I/O.

mod assembler;
pub mod budget;

pub use assembler::Assembler;
