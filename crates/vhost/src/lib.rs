//! The vhost-user-blk server.
