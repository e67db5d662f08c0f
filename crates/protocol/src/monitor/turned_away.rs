//! A key whose records a full site has turned away. Nothing stands in for those, so a crossing without them is no evidence.
//!
//! The site is asked for room as soon as the key crosses. It then counts the records that have waited, and any that it has
//! dropped leave with the window.

use super::alert::Level;
use super::reading::Reading;
use crate::Bounds;
use crate::timing::ABSENCE_TICKS;

impl Reading<'_> {
    /// Whether those records may take it back, and may yet be counted. A failure elsewhere is judged without its holders.
    pub fn awaits_room(&self) -> bool {
        let (rule, absences) = (self.rule(), self.absences);
        let patience = (rule.span_ticks() + absences.lease_ticks).min(ABSENCE_TICKS);
        // Enough records would take any low total back, but a key with so many is not turned away.
        let more = match absences.fires_on_silence {
            true => i128::from(Bounds::BUSY_RECORDS) * self.crowded.len() as i128,
            false => i64::MAX.into(),
        };
        let is_back_with_more = |nth: usize| {
            let mut sums = self.sums.to_vec();
            sums[nth] = sums[nth].saturating_add(more);
            self.level(&sums) != Some(Level::Across)
        };
        self.turned_away_since.is_some_and(|since| absences.tick < since + patience)
            && self.crowded.iter().any(|site| !self.state.holders.contains(site))
            && (rule.condition.statistic.is_per_record() || (0..self.sums.len()).any(is_back_with_more))
    }
}
