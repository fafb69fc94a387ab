//! How many copies each node should hold.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use ballast_cast::Cast;

use super::{Site, TooFewDomains};
use crate::map::COPIES;

/// Each site's share of the copies of `groups`, in 65,536ths of a copy.
///
/// Shares follow weights, except that a domain can hold only one copy of each group: what a heavy
/// domain cannot take is spread over the others.
pub fn shares(groups: usize, sites: &[Site]) -> Result<Vec<u64>, TooFewDomains> {
    let mut weights = BTreeMap::<u32, u128>::new();
    for site in sites {
        *weights.entry(site.domain).or_default() += u128::from(site.weight);
    }
    if weights.len() < COPIES {
        return Err(TooFewDomains(weights.len()));
    }
    let mut heaviest_first: Vec<u128> = weights.values().copied().collect();
    heaviest_first.sort_by_key(|&weight| Reverse(weight));
    let (mut copies, mut rest) = (COPIES as u128, heaviest_first.iter().sum::<u128>());
    for weight in heaviest_first {
        if weight * copies > rest {
            (copies, rest) = (copies - 1, rest - weight);
        }
    }
    let share = |site: &Site| {
        let whole = (u128::from(site.weight) * groups as u128) << 16;
        (whole * copies / rest).min(whole / weights[&site.domain]).exact::<u64>()
    };
    Ok(sites.iter().map(share).collect())
}

/// Whole numbers that add up to `total`. Those that already hold the extra copy are rounded up.
pub fn round(shares: &[u64], load: &[i64], total: usize) -> Vec<i64> {
    let mut quota: Vec<i64> = shares.iter().map(|share| (share >> 16).exact::<i64>()).collect();
    let spare = total - quota.iter().sum::<i64>().exact::<usize>();
    let mut order: Vec<usize> = (0..shares.len()).collect();
    order.sort_by_key(|&site| {
        let fraction = shares[site].wrapped::<u16>();
        Reverse((fraction > 0, load[site] > quota[site], fraction, super::mix(site as u64)))
    });
    order.into_iter().take(spare).for_each(|site| quota[site] += 1);
    quota
}
