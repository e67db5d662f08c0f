//! How many statements each site may make unasked. Keys come from outside, so one budget bounds them all.

/// A small table may have more keys than `max_groups`, in its reserve.
const LEAST_TABLE: usize = 1 << 20;

/// The most that any one site may have, by max-min fairness: those that need less get what they need, and the others
/// share the rest equally. It is a power of two, so that it seldom changes. It need not exceed the keys of a full table.
pub(super) fn level(budget: usize, max_groups: usize, mut needs: Vec<usize>) -> usize {
    needs.sort_unstable();
    let (mut left, mut sites) = (budget, needs.len());
    for need in needs.into_iter().take(sites.saturating_sub(1)) {
        if need > left / sites {
            break;
        }
        (left, sites) = (left - need, sites - 1);
    }
    let full_table = max_groups.clamp(LEAST_TABLE, usize::MAX / 2).next_power_of_two();
    full_table.min(1 << (left / sites.max(1)).max(1).ilog2())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn flooded_sites_share_what_the_others_leave() {
        assert_eq!(level(1_100, 5_000, vec![10, 20, usize::MAX]), 1_024);
        assert_eq!(level(1_100, 5_000, vec![10, usize::MAX, usize::MAX]), 512);
        assert_eq!(level(1_100, 5_000, vec![usize::MAX; 4]), 256);
    }

    #[test]
    fn one_site_gets_no_more_than_its_table_can_have_keys() {
        assert_eq!(level(32_000_000, 2_000_000, vec![0, 0, usize::MAX]), 1 << 21);
    }
}
