//! How many statements each site may make unasked. Keys come from outside, so one budget bounds them all.

/// The most that any one site may have, by max-min fairness: those that need less get what they need, and the others
/// share the rest equally. It is a power of two, so that it seldom changes.
pub(super) fn level(budget: usize, mut needs: Vec<usize>) -> usize {
    needs.sort_unstable();
    let (mut left, mut sites) = (budget, needs.len());
    for need in needs.into_iter().take(sites.saturating_sub(1)) {
        if need > left / sites {
            break;
        }
        (left, sites) = (left - need, sites - 1);
    }
    1 << (left / sites.max(1)).max(1).ilog2()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn flooded_sites_share_what_the_others_leave() {
        assert_eq!(level(1_100, vec![10, 20, usize::MAX]), 1_024);
        assert_eq!(level(1_100, vec![10, usize::MAX, usize::MAX]), 512);
        assert_eq!(level(1_100, vec![usize::MAX; 4]), 256);
    }
}
