//! A zone that needs no reference, so that a group that nobody has heard of is covered too.

use crate::Zone;

/// A safe function of a site's own sums, which is the same for every group of a rule.
#[derive(Clone, Debug)]
pub struct DefaultZone(pub(crate) Zone);

impl DefaultZone {
    /// A lower bound on a concave, homogeneous function of the site's share and its sums. Never NaN.
    ///
    /// If shares that are not negative add up to 1, and their margins add up to 0 or more, then the total of
    /// the sums is not across the limit: it is safe, or has no value. With no records the margin is never
    /// negative, so a site keeps its floor for a group that it has never seen.
    ///
    /// A margin is in the value's units, times the records or the denominator if the value has one. For an
    /// error ratio it is `limit × requests − errors`, and for a count it is `share × limit − count`.
    #[inline]
    pub fn margin(&self, share: f64, sums: &[i128]) -> f64 {
        let margin = self.0.margin(share, sums);
        // `derive::default` offers only functions that are 0 or more here. Rounding must not hide that.
        if margin < 0.0 && sums.len() == self.0.dims && sums.iter().all(|sum| *sum == 0) {
            0.0
        } else {
            margin
        }
    }
}
