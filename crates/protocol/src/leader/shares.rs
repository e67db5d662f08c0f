//! Sharing one step's time among the jobs that several rules have for their sites.

use itertools::Itertools;

use crate::SiteId;
use crate::workers::Cost;

/// What one rule would have done, the most pressing first.
pub(super) struct Offer {
    /// It gets so many times the time of one that has 1, if it can use that.
    pub weight: usize,
    pub jobs: Vec<(SiteId, Cost)>,
}

impl Offer {
    pub fn statements(&self) -> usize {
        self.jobs.iter().map(|(_, cost)| cost.all).sum()
    }
}

/// Goes through some offers in an `order`, and once they would fill a step, drops the rest but for the `little` ones.
///
/// A round ends with steps that mostly wait for the sites. If all rules were read side by side, all would come to those at
/// the same time, with the workers idle.
pub(super) fn put_off_later(
    offers: &mut [Offer],
    order: &[usize],
    lanes: usize,
    mut each: usize,
    little: usize,
) {
    let mut total = 0;
    for &nth in order {
        let offer = &mut offers[nth];
        if total >= each.saturating_mul(lanes) && offer.statements() > little {
            offer.jobs.clear();
        }
        total += offer.statements();
        each = offer.jobs.iter().fold(each, |each, (_, cost)| each.max(cost.piece));
    }
}

/// Cuts the offers down to about `each` statements for each lane. What one rule leaves of its share goes to the others.
///
/// A piece that cannot be split may be longer than that. The step lasts as long in any case, so the other lanes then get
/// as much. Rules that are level go in turn, from the one at `turn` on.
pub(super) fn share_out(offers: &mut [Offer], lanes: usize, mut each: usize, turn: usize) {
    let count = offers.len();
    let starts = offers.iter().enumerate().map(|(nth, Offer { weight, jobs })| {
        jobs.iter().scan(0, move |before, (_, cost)| {
            let start = std::mem::replace(before, *before + cost.all) / weight;
            Some(((start, (nth + count - turn % count) % count), nth, *cost))
        })
    });
    let (mut taken, mut total) = (vec![0; count], 0);
    for (_, nth, Cost { all, piece }) in starts.kmerge_by(|a, b| a.0 < b.0) {
        if total >= each.saturating_mul(lanes) {
            break;
        }
        (taken[nth], total, each) = (taken[nth] + 1, total + all, each.max(piece));
    }
    offers.iter_mut().zip(taken).for_each(|(offer, taken)| offer.jobs.truncate(taken));
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many jobs each gets, of rules that have a weight and so many jobs of one size.
    fn shares<const N: usize>(rules: [(usize, u32, usize); N], turn: usize) -> [usize; N] {
        let mut offers = rules.map(|(weight, jobs, size)| Offer {
            weight,
            jobs: (0..jobs).map(|site| (SiteId(site), Cost { all: size, piece: size })).collect(),
        });
        share_out(&mut offers, 6, 100, turn);
        offers.map(|offer| offer.jobs.len())
    }

    #[test]
    fn a_rule_with_a_trickle_leaves_its_share_to_the_others() {
        assert_eq!(shares([(4, 99, 10), (1, 99, 10), (1, 99, 10)], 0), [40, 10, 10]);
        assert_eq!(shares([(4, 2, 10), (1, 99, 10), (1, 99, 10)], 0), [2, 29, 29]);
    }

    #[test]
    fn no_lane_is_idle_beside_a_piece_that_cannot_be_split() {
        assert_eq!(shares([(1, 1, 1_000), (1, 999, 10)], 0), [1, 500]);
    }

    #[test]
    fn later_rules_wait_only_if_earlier_ones_fill_the_step_and_they_have_much_to_do() {
        let left = |first: (u32, usize)| {
            let mut offers = [(99, 10), (1, 10), first, (99, 10)].map(|(jobs, size)| Offer {
                weight: 1,
                jobs: (0..jobs).map(|site| (SiteId(site), Cost { all: size, piece: size })).collect(),
            });
            put_off_later(&mut offers, &[2, 3, 0, 1], 6, 100, 10);
            offers.map(|offer| offer.jobs.len())
        };
        assert_eq!(
            [(60, 10), (59, 10), (1, 1_000)].map(left),
            [[0, 1, 60, 0], [0, 1, 59, 99], [99, 1, 1, 99]]
        );
    }

    #[test]
    fn rules_take_turns_if_there_is_no_time_for_a_job_of_each() {
        assert_eq!(shares([(1, 9, 100); 8], 5), [1, 1, 1, 0, 0, 1, 1, 1]);
    }
}
