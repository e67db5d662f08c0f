//! The last rounds of a query for a distinct count. The inquiry has ranked the rows by the total of the sites' own counts,
//! which is never under a row's value. The sites now give their hashes for each row that may still be among the best.

use std::collections::{BTreeMap, VecDeque};

use safezone_rules::GroupKey;
use safezone_rules::distinct::{Bound, COUNT_SUM, Smallest};
use safezone_zones::Limit;
use serde::{Deserialize, Serialize};

use crate::message::size_of;
use crate::score::sign;
use crate::{Goal, Inquiry, MAX_MESSAGE_BYTES, Outcome, Row, Rows};

/// Room for the rest of a message, and for the last key or hash that is put in it.
const ENVELOPE_BYTES: usize = 64;

/// Some rows whose hashes are wanted, each below a bound.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HashRequest {
    rows: Vec<(GroupKey, Bound)>,
    /// So many of the first row's have come already.
    skipped: usize,
}

/// The hashes of the first rows that were asked for.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct HashReply {
    /// Each hash is the step from the one before it in its row.
    rows: Vec<Vec<u64>>,
    /// Whether the last row has more.
    is_cut: bool,
}

impl HashRequest {
    pub(crate) fn answer(&self, rows: &dyn Rows) -> Option<HashReply> {
        let (mut reply, mut bytes, mut skipped) = (HashReply::default(), ENVELOPE_BYTES, self.skipped);
        for (key, bound) in &self.rows {
            let (mut steps, mut last) = (Vec::new(), 0);
            for hash in
                rows.hashes(rows.slot_of(key)?, *bound)?.into_iter().skip(std::mem::take(&mut skipped))
            {
                let step = hash - std::mem::replace(&mut last, hash);
                bytes += size_of(&step);
                reply.is_cut = bytes > MAX_MESSAGE_BYTES;
                if reply.is_cut {
                    break;
                }
                steps.push(step);
            }
            bytes += size_of(&steps.len());
            reply.rows.push(steps);
            if bytes > MAX_MESSAGE_BYTES {
                break;
            }
        }
        Some(reply)
    }
}

#[derive(Debug)]
enum Stage {
    Unasked,
    /// The hashes so far, and how many sites have yet to give all of theirs.
    Asked(Bound, Smallest, usize),
    Counted,
}

/// Puts the fleet's counts in the place of an inquiry's totals.
#[derive(Debug)]
pub struct Unions {
    goal: Goal,
    limit: Limit,
    found: Outcome,
    /// For each row of that, the sites that have it, and how far it has come.
    rows: Vec<(Vec<usize>, Stage)>,
    /// By site, the rows that it has yet to give, and how many hashes of the first it has given.
    owed: BTreeMap<usize, (VecDeque<usize>, usize)>,
}

impl Unions {
    /// What the inquiry is to look for. A row with a lower total may have a higher value, so it needs some more of them.
    pub fn inquiry_goal(goal: Goal) -> Goal {
        match goal {
            Goal::Top(top) => Goal::Top(2 * top + 10),
            Goal::Pushing(top) => Goal::Pushing(2 * top + 10),
            Goal::Across => goal,
        }
    }

    /// Begins with an inquiry that is over. It must begin again if a site is given up.
    pub fn new(inquiry: &Inquiry, goal: Goal, limit: Limit) -> Self {
        let found = inquiry.outcome();
        let stage = |row: &Row| {
            let holders = inquiry.holders(row);
            let stage = if holders.len() > 1 { Stage::Unasked } else { Stage::Counted };
            (holders, stage)
        };
        Self { goal, limit, rows: found.rows.iter().map(stage).collect(), found, owed: BTreeMap::new() }
    }

    /// What to ask each site next, by its index. It is empty once nothing more is needed.
    pub fn next_round(&mut self) -> Vec<(usize, HashRequest)> {
        self.owed.retain(|_, (rows, _)| !rows.is_empty());
        if self.owed.is_empty() {
            let best = self.counted();
            let bar = best.get(self.goal.top() - 1).filter(|_| self.is_highest()).map(total_of);
            let is_open = |row: &usize| {
                matches!(self.rows[*row].1, Stage::Unasked) && bar < Some(total_of(&self.found.rows[*row]))
            };
            for row in Vec::from_iter((0..self.rows.len()).filter(is_open).take(self.goal.top())) {
                self.ask(row, Bound::for_count(total_of(&self.found.rows[row])));
            }
        }
        let request = |(site, (owed, skipped)): (&usize, &(VecDeque<usize>, usize))| {
            let rows = owed.iter().filter_map(|row| match self.rows[*row].1 {
                Stage::Asked(bound, ..) => Some((self.found.rows[*row].key.clone(), bound)),
                _ => None,
            });
            let mut bytes = 0;
            let fits = |row: &_| {
                let before = bytes;
                bytes += size_of(row);
                before == 0 || bytes + ENVELOPE_BYTES <= MAX_MESSAGE_BYTES
            };
            (*site, HashRequest { rows: rows.take_while(fits).collect(), skipped: *skipped })
        };
        self.owed.iter().map(request).collect()
    }

    fn ask(&mut self, row: usize, bound: Bound) {
        let (holders, stage) = &mut self.rows[row];
        *stage = Stage::Asked(bound, Smallest::default(), holders.len());
        holders.iter().for_each(|site| self.owed.entry(*site).or_default().0.push_back(row));
    }

    /// Takes a site's answer to this round. The error says why the site must be given up.
    pub fn take(&mut self, site: usize, reply: HashReply) -> Result<(), &'static str> {
        const MALFORMED: &str = "its answer is malformed";
        let whole = reply.rows.len().checked_sub(reply.is_cut.into()).ok_or(MALFORMED)?;
        for (nth, steps) in reply.rows.into_iter().enumerate() {
            let (owed, skipped) = self.owed.get_mut(&site).ok_or(MALFORMED)?;
            let row = *owed.front().ok_or(MALFORMED)?;
            let Stage::Asked(bound, hashes, awaited) = &mut self.rows[row].1 else { return Err(MALFORMED) };
            *skipped += steps.len();
            steps.into_iter().fold(0_u64, |last, step| {
                hashes.add(last.saturating_add(step));
                last.saturating_add(step)
            });
            if nth == whole {
                break;
            }
            (_, *skipped, *awaited) = (owed.pop_front(), 0, *awaited - 1);
            if *awaited == 0 {
                match bound.unite(&mut hashes.sort().to_vec(), total_of(&self.found.rows[row])) {
                    (None, wider) => self.ask(row, wider),
                    (Some(value), _) => {
                        (self.found.rows[row].sums[COUNT_SUM], self.rows[row].1) =
                            (value.into(), Stage::Counted);
                    }
                }
            }
        }
        Ok(())
    }

    /// The rows whose values are known, best first.
    fn counted(&self) -> Vec<Row> {
        let counted =
            self.found.rows.iter().zip(&self.rows).filter(|(_, (_, it))| matches!(it, Stage::Counted));
        let ranked =
            |(row, _): (&Row, _)| Row { rank: sign(self.limit) * total_of(row) as f64, ..row.clone() };
        let mut rows = Vec::from_iter(counted.map(ranked));
        rows.sort_by(|a, b| b.rank.total_cmp(&a.rank));
        rows
    }

    fn is_highest(&self) -> bool {
        matches!(self.limit, Limit::Above(_))
    }

    /// What has been found. A row whose hashes have not all come is left out.
    pub fn outcome(&self, inquiry: &Inquiry) -> Outcome {
        let (by_totals, top) = (inquiry.outcome(), self.goal.top());
        let mut rows = self.counted();
        let mut total = by_totals.total.clone();
        let only = rows.iter().find(|row| row.sums[0] == total[0]);
        let has_total = only.is_some() || total[COUNT_SUM] == 0;
        total[COUNT_SUM] = only.map_or(total[COUNT_SUM], |row| row.sums[COUNT_SUM]);
        rows.truncate(top);

        let has_all = by_totals.is_proved
            && by_totals.rows.len() < Self::inquiry_goal(self.goal).top()
            && (self.is_highest() || self.goal != Goal::Across);
        let unnamed = by_totals.rows[..by_totals.proved_rows].last().map_or(u64::MAX, total_of);
        let open =
            self.found.rows.iter().zip(&self.rows).filter(|(_, (_, it))| !matches!(it, Stage::Counted));
        // No row that is left out has a higher value. Nothing bounds it from below.
        let ceiling = open.map(|(row, _)| total_of(row)).chain((!has_all).then_some(unnamed)).max();
        let proved_rows =
            rows.partition_point(|row| ceiling.is_none_or(|it| self.is_highest() && total_of(row) >= it));
        Outcome { total, has_total, is_proved: ceiling.is_none() || proved_rows == top, proved_rows, rows }
    }
}

fn total_of(row: &Row) -> u64 {
    u64::try_from(row.sums[COUNT_SUM]).unwrap_or(0)
}
