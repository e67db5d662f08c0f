//! Writing the sheets that the leader asks for in one rule's stream.

use std::collections::BTreeMap;

use itertools::Itertools;
use safezone_rules::{Rule, RuleSet};

use super::ids::KeyIds;
use crate::Tick;
use crate::message::ledger::sheet::{
    Columns, FamilyId, MOST_ON_SHEET, Roster, Sheet, SheetRequest, Vouching,
};
use crate::message::ledger::{Hashing, KeyId, Sums};
use crate::message::stream::Malformed;
use crate::site::history::History;
use crate::{Span, wire};

#[derive(Clone, Debug, Default)]
pub(super) struct Sheets {
    /// Whether the leader has been told that it may ask for them.
    pub are_offered: bool,
    roster: Roster,
    /// The latest request, until it has been answered.
    asked: Option<SheetRequest>,
    last: Option<Sheet>,
}

/// What one rule's table has of the roster's buckets: its batches, and the keys that have records, in order.
type Found = (Option<Span>, Vec<(KeyId, Sums)>);

/// Whether the leader may ask for sheets in a rule's stream.
pub(super) fn has_siblings(rule: &Rule, rules: &RuleSet) -> bool {
    let family = |rule: &Rule| FamilyId::of(rule, rules.lease_ms());
    family(rule).is_some_and(|own| rules.rules().iter().filter(|it| family(it) == Some(own)).nth(1).is_some())
}

impl Sheets {
    pub fn take(&mut self, request: SheetRequest, hashing: Hashing) -> Result<(), Malformed> {
        self.roster = self.roster.edited(&request.roster, hashing)?;
        self.last.take_if(|_| request.roster.is_whole);
        self.asked = Some(request);
        Ok(())
    }

    pub fn is_due(&self, sealed: Tick) -> bool {
        self.asked.as_ref().is_some_and(|it| it.tick <= sealed)
    }

    /// The bytes of the sheet that is due, if one is.
    ///
    /// Each column comes from the first rule that has it. The sheet vouches for a rule only if that rule's own table agrees,
    /// which it need not, as when the rule is new and the log too short for its window.
    pub fn answer(
        &mut self,
        sealed: Tick,
        (rules, history): (&RuleSet, &History),
        (ids, hashing): (&mut KeyIds, Hashing),
    ) -> Option<Vec<u8>> {
        let SheetRequest { serial, tick, rules: asked, .. } = self.asked.take_if(|it| it.tick <= sealed)?;
        let find = |columns: &Columns| -> Option<Found> {
            let (index, rule) = rules.rules().iter().find_position(|it| it.fingerprint == columns.rule)?;
            let at = history.groups_at(tick, index, rule);
            let is_whole = !(at.window.is_blank() || at.window.crowded);
            (is_whole && columns.places.len() == rule.condition.dims()).then_some(())?;
            let indexed = ids.index(&at.table);
            let keys = self.roster.buckets().iter().flat_map(|it| indexed.members(&indexed.slots(*it)));
            let keys = keys.filter(|key| key.sums.iter().any(|sum| *sum != 0));
            Some((at.window.span, keys.map(|key| (key.id, key.sums)).collect()))
        };
        let (found, width) = (Vec::from_iter(asked.iter().map(find)), Columns::width(&asked));

        let (mut wide, mut is_filled) = (BTreeMap::<KeyId, Vec<i128>>::new(), vec![false; width]);
        for (columns, (_, keys)) in asked.iter().zip(&found).filter_map(|(it, own)| Some((it, own.as_ref()?)))
        {
            let places = columns.places.iter().copied().enumerate();
            let own = Vec::from_iter(places.filter(|(_, it)| !std::mem::replace(&mut is_filled[*it], true)));
            for (id, sums) in keys.iter().filter(|_| !own.is_empty()) {
                let row = wide.entry(*id).or_insert_with(|| vec![0; width]);
                own.iter().for_each(|(dim, place)| row[*place] = sums[*dim]);
            }
        }
        if wide.len() > MOST_ON_SHEET {
            wide.clear();
        }
        let vouch = |(columns, found): (&Columns, Option<Found>)| {
            let picked =
                || wide.iter().filter_map(|(id, row)| Some((*id, columns.pick(|place| row[place])?)));
            found
                .and_then(|(span, keys)| picked().eq(keys).then_some(span))
                .map_or(Vouching::Not, Vouching::For)
        };
        let mut sheet = Sheet::new(serial, asked.iter().zip(found).map(vouch).collect(), width);
        for (id, row) in wide {
            self.roster.place_of(hashing.bucket(id)).inspect(|place| sheet.push(*place, id, &row));
        }
        let bytes = wire::sheet::write(&sheet, (&self.roster, hashing), self.last.as_ref());
        self.last = Some(sheet);
        Some(bytes)
    }
}
