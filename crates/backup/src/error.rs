//! What can go wrong with a store.

/// The outcome of work on a store.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why work on a store has failed.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The store could not be reached, or refused a request.
    #[error("cannot {action} {object}: {cause}")]
    Store {
        /// A verb.
        action: &'static str,
        /// Its whole address.
        object: String,
        /// In the store's own words.
        cause: String,
    },
    /// An object is not where it should be.
    #[error("{0} is missing")]
    Missing(String),
    /// An object is not as it was written.
    #[error("{0} is damaged")]
    Damaged(String),
    /// The request makes no sense, or not for this store.
    #[error("{0}")]
    Refused(String),
    /// A pruning has taken the run for dead.
    #[error(
        "this backup was out of touch with its store for too long, and was given up; run it again"
    )]
    GivenUp,
    /// The caller could not read or write a volume.
    #[error(transparent)]
    Volume(#[from] anyhow::Error),
}

impl Error {
    /// Whether the store has answered, and has lost something.
    pub fn is_loss(&self) -> bool {
        matches!(self, Self::Missing(_) | Self::Damaged(_))
    }
}
