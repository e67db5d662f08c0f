//! The sheets that some sites have sent for one call, and what they add up to.

use std::collections::BTreeMap;
use std::sync::Arc;

use smallvec::SmallVec;

use super::super::proof::{FiringTally, KeyTally, Tally};
use super::Call;
use super::line::Filed;
use crate::SiteId;
use crate::message::ledger::sheet::{Columns, Sheet};
use crate::message::ledger::{Bucket, Hashing, KeyId};

#[derive(Clone, Debug)]
pub(super) struct FamilyCut {
    pub call: Arc<Call>,
    pub hashing: Hashing,
    width: usize,
    sheets: BTreeMap<SiteId, Filed>,
    /// The totals of the roster's own keys, row after row…
    totals: Vec<i128>,
    /// …and of those that share their buckets.
    others: BTreeMap<KeyId, Vec<i128>>,
}

impl FamilyCut {
    pub fn new(call: Arc<Call>, hashing: Hashing) -> Self {
        let width = Columns::width(&call.rules);
        let (totals, sheets, others) =
            (vec![0; width * call.roster.ids().len()], BTreeMap::new(), BTreeMap::new());
        Self { call, hashing, width, sheets, totals, others }
    }

    pub fn sheets(&self) -> &BTreeMap<SiteId, Filed> {
        &self.sheets
    }

    /// Gives a site this sheet, or none.
    pub fn set(&mut self, site: SiteId, new: Option<Filed>) {
        self.sheets.remove(&site).inspect(|(_, old)| self.shift(old, i128::wrapping_sub));
        new.as_ref().inspect(|(_, new)| self.shift(new, i128::wrapping_add));
        self.sheets.extend(new.map(|new| (site, new)));
    }

    fn shift(&mut self, sheet: &Sheet, shift: impl Fn(i128, i128) -> i128) {
        let Self { call, width, totals, others, hashing, .. } = self;
        for (row, (place, &id)) in sheet.places(&call.roster, *hashing).zip(sheet.ids()).enumerate() {
            let total = match id == call.roster.ids()[place] {
                true => &mut totals[place * *width..][..*width],
                false => others.entry(id).or_insert_with(|| vec![0; *width]),
            };
            (0..).zip(total).for_each(|(column, total)| *total = shift(*total, sheet.sum(row, column)));
        }
    }

    /// What one rule would have if every site pushed a bucket, if that is on the roster.
    pub fn tally(&self, bucket: Bucket, columns: &Columns) -> Option<Tally> {
        let place = self.call.roster.place_of(bucket)?;
        let usual = (self.call.roster.ids()[place], &self.totals[place * self.width..][..self.width]);
        let others = self.others.range(self.hashing.ids(bucket)).map(|(id, row)| (*id, &row[..]));
        let key = |(id, row): (KeyId, &[i128])| {
            let (sums, firing) =
                (SmallVec::from_slice(&columns.pick(|place| row[place])?), FiringTally::default());
            Some(KeyTally { id, sums, has_rows: true, floors: 0, is_lent: false, firing })
        };
        let keys = [usual].into_iter().chain(others).filter_map(key).collect();
        let dims = columns.places.len();
        Some(Tally { keys, unnamed_debt: 0, has_pushers: false, with_floors: 0, given_away: 0, dims })
    }
}
