//! A key whose records a full site has turned away. Nothing stands in for those, so a crossing without them is no evidence.
//!
//! The site is asked for room as soon as the key crosses. It then counts the records that have waited, and any that it has
//! dropped leave with the window.

use super::alert::Level;
use super::reading::Reading;
use crate::Bounds;
use crate::timing::ABSENCE_TICKS;

/// So many records of a key may be waiting at a site whose table has grown well past its bound.
const WAITING_RECORDS: u64 = 64 * Bounds::BUSY_RECORDS;

impl Reading<'_> {
    /// Whether those records may take it back, and may yet be counted. A failure elsewhere is judged without its holders.
    pub fn awaits_room(&self) -> bool {
        let Some(since) = self.turned_away_since else { return false };
        let (rule, absences) = (self.rule(), self.absences);
        let patience = (rule.span_ticks() + absences.lease_ticks).min(ABSENCE_TICKS);
        // Records that wait are counted within a lease, and the prover has waited for a low total's. A busy key drops none.
        let may_be_waiting = absences.tick < since + absences.lease_ticks && !absences.fires_on_silence;
        let at_each = if may_be_waiting { WAITING_RECORDS } else { Bounds::BUSY_RECORDS };
        let sites = self.crowded.iter().filter(|site| !self.state.holders.contains(site)).count();
        absences.tick < since + patience
            && sites > 0
            && self.may_be_back_with(i128::from(at_each) * sites as i128)
    }

    /// Whether so many more records could outweigh those at hand, or take it back by adding as much as they do to one sum.
    fn may_be_back_with(&self, records: i128) -> bool {
        let condition = &self.rule().condition;
        let count = condition.count(self.sums).max(1);
        let is_back_with_more = |nth: usize| {
            let mut sums = self.sums.to_vec();
            let each = (sums[nth].saturating_abs() / count).max(1);
            sums[nth] = sums[nth].saturating_add(records.saturating_mul(each));
            self.level(&sums) != Some(Level::Across)
        };
        (condition.statistic.is_per_record() && count <= records)
            || (0..self.sums.len()).any(is_back_with_more)
    }
}
