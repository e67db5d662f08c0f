//! Sifts out the keys whose sums have changed and that clearly need no word. Nearly all are such, so it works on many at
//! once, column by column.

use fixedbitset::FixedBitSet;
use safezone_zones::LANES;

use super::choice::Chooser;
use crate::GroupSums;

/// What has changed from one table to the next.
pub(super) struct Screened {
    /// The slots that have the same key in both.
    pub kept: FixedBitSet,
    /// The slots that must be looked at one by one, in order.
    pub notable: Vec<usize>,
    /// How many more records the others have than they had.
    pub more_records: i128,
}

/// Compares two tables. A slot that has changed and `is_special` is notable whatever its sums.
pub(super) fn screen(
    chooser: &Chooser,
    table: &GroupSums,
    earlier: &GroupSums,
    is_special: impl Fn(usize) -> bool,
) -> Screened {
    let kept = table.kept_since(earlier);
    let changed = table.changed_among(kept.clone(), earlier);
    let (whole, rest) = changed.as_chunks::<LANES>();
    let (mut notable, mut more_records, mut lanes) = (Vec::new(), 0_i128, Vec::new());
    for slots in whole {
        let mut more = [0_i128; LANES];
        lanes.resize(1 + table.columns().len(), [0.0; LANES]);
        for (place, (column, lanes)) in table.columns().iter().zip(&mut lanes[1..]).enumerate() {
            let sums = column.get_all(slots);
            *lanes = sums.map(|sum| i64::try_from(sum).map_or(f64::NAN, |sum| sum as f64));
            if place < chooser.counted_dims() {
                let before = earlier.columns().get(place).map_or([0; LANES], |column| column.get_all(slots));
                for lane in 0..LANES {
                    more[lane] += sums[lane] - if kept.contains(slots[lane]) { before[lane] } else { 0 };
                }
            }
        }
        for ((&slot, is_calm), more) in slots.iter().zip(chooser.clearly_need_no_word(&mut lanes)).zip(more) {
            let has_lost_key = earlier.present().contains(slot) & !kept.contains(slot);
            match is_calm && !has_lost_key && !is_special(slot) {
                true => more_records += more,
                false => notable.push(slot),
            }
        }
    }
    notable.extend(rest);
    Screened { kept, notable, more_records }
}
