//! Between the nodes of one group.

use ballast_map::{Epoch, GroupId};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Entry, Op};

/// Held by a node that has yet to see `interval`, and dropped by one that has seen a later one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Envelope {
    pub group: GroupId,
    pub interval: Epoch,
    pub body: Body,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Body {
    Append { entry: Entry },
}

impl Body {
    pub(crate) fn payload_mut(&mut self) -> Option<&mut Bytes> {
        match self {
            Self::Append { entry: Entry { op: Op::Write(blocks), .. }, .. } => {
                Some(&mut blocks.data)
            }
            _ => None,
        }
    }
}
