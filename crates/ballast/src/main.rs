//! A replicated block store that stays fast when disks go slow.

fn main() {}
