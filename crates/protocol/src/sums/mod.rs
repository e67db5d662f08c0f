//! A site's exact sums over its window, the ticks that they do not cover, and adding them up.

pub(crate) mod gaps;
pub(crate) mod group_sums;
pub(crate) mod sealed;

/// Ingest keeps honest sums far from overflow. Wrapping only stops a dishonest site from crashing the leader.
pub(crate) fn add_up<'a>(dims: usize, parts: impl IntoIterator<Item = &'a [i128]>) -> Vec<i128> {
    let mut total = vec![0_i128; dims];
    for part in parts {
        total.iter_mut().zip(part).for_each(|(total, part)| *total = total.wrapping_add(*part));
    }
    total
}

pub(crate) fn difference(to: &[i128], from: &[i128]) -> Vec<i128> {
    to.iter().zip(from).map(|(to, from)| to.wrapping_sub(*from)).collect()
}
