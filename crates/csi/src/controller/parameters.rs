//! What a storage class, or a class of volume attributes, may say.

use std::fmt::Display;

use ballast_daemon::units::parse_size;
use ballast_monitor::admin::{SomeLimits, check_name};
use ballast_wire::share::MAX_WEIGHT;
use tonic::Status;

use crate::Result;
use crate::messages::Texts;

/// Kubernetes' own, such as the claim's name.
pub const RESERVED: &str = "csi.storage.k8s.io/";

#[derive(Default)]
pub struct Parameters {
    pub pool: Option<String>,
    pub limits: SomeLimits,
}

impl Parameters {
    pub fn parse(parameters: &Texts) -> Result<Self> {
        let mut limits = parameters.clone();
        let pool = limits.remove("pool");
        let valid = pool.as_deref().map_or(Ok(()), check_name);
        valid.map_err(|why| Status::invalid_argument(format!("the parameter \"pool\": {why}")))?;
        Self { pool, ..Self::default() }.with_limits(&limits)
    }

    /// These are the parameters that can change later.
    pub fn with_limits(mut self, parameters: &Texts) -> Result<Self> {
        for (key, value) in parameters.iter().filter(|(key, _)| !key.starts_with(RESERVED)) {
            let bad = |why: &dyn Display| {
                Status::invalid_argument(format!(
                    "the parameter {key:?} cannot be {value:?}: {why}"
                ))
            };
            let limits = &mut self.limits;
            match key.as_str() {
                "iops" => {
                    limits.operations_per_second = Some(value.parse().map_err(|it| bad(&it))?)
                }
                "bandwidth" => {
                    limits.bytes_per_second = Some(parse_size(value).map_err(|it| bad(&it))?)
                }
                "burst" => {
                    limits.burst = Some(humantime::parse_duration(value).map_err(|it| bad(&it))?)
                }
                "weight" => {
                    let weight = value.parse().ok().filter(|it| (1..=MAX_WEIGHT).contains(it));
                    limits.weight =
                        Some(weight.ok_or_else(|| bad(&format!("use 1 to {MAX_WEIGHT}")))?);
                }
                _ => {
                    let why = format!(
                        "{key:?} cannot be set here. A storage class may name a pool, and the limits are iops, bandwidth, burst and weight"
                    );
                    return Err(Status::invalid_argument(why));
                }
            }
        }
        Ok(self)
    }
}
