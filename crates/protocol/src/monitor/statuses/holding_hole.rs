//! Which hole a status names in place of SAFE while the last words keep its page open. That decides nothing.

use crate::Reason;
use crate::monitor::pages::{Run, Values, Word};
use crate::monitor::parts::evidence::excess_under;
use crate::monitor::parts::rows::add_scaled;

/// That of the site whose last word is furthest across.
pub(super) fn holding_hole(values: &Values<'_>) -> Option<Reason> {
    let excess = excess_under(&values.rule.condition);
    let weighed = values.words().iter().filter_map(|(absent, word)| {
        let (reason, mut sums) = (absent.hole.clone()?, values.sums.to_vec());
        let Word::Sums(word) = word else { return Some((0.0, reason)) };
        add_scaled(values.rule, &mut sums, word, absent.weights(Run::Page, false).iter().copied());
        Some((excess(&sums)?, reason))
            .filter(|(with, _)| Some(*with) > excess(values.sums).map(|it| it.min(0.0)))
    });
    Some(weighed.max_by(|a, b| a.0.total_cmp(&b.0))?.1)
}
