//! The answers to queries and previews, against the acknowledged input of the sites that each says it has.

use std::collections::BTreeMap;
use std::ops::Range;

use safezone_coordinator::json::{Covers, QueryRow};
use safezone_protocol::Tick;

use super::leases::SLACK_MS;
use super::{DEADLINE_MS, FaultKind, FaultSpan, Promise, Record, Verdict};
use crate::oracle::{Gap, Ledger, Oracle, Truth, agree};

/// Each combination of so many doubts about the input is tried. An answer with more is not judged.
const MAX_DOUBTS: usize = 4;

/// A row's value for each field and label that it is split by.
pub type Values = BTreeMap<String, String>;

/// One call.
#[derive(Clone, Debug)]
pub struct Query {
    /// It asks for the value of the rule with this index, in the only configuration of its ledger.
    pub rule: usize,
    /// The sites that count, each with the labels that the rows are split by.
    pub sites: BTreeMap<usize, Values>,
    /// How many rows it asks for, and whether those are the lowest. A preview asks instead for all that are across the limit.
    pub top: Option<(usize, bool)>,
    /// By site, the last tick of a batch that was acknowledged before the call.
    pub acknowledged: BTreeMap<usize, Tick>,
    /// When it began and ended.
    pub when_ms: Range<u64>,
}

/// What a call got.
#[derive(Clone, Debug)]
pub struct Reply {
    /// The ticks and sites that it names.
    pub covers: Covers,
    /// Its rows, best first.
    pub rows: Vec<QueryRow>,
    /// How many rows it has found, of which a preview names only the worst.
    pub found: usize,
    /// How many of the first it says are the true ones.
    pub proved_rows: usize,
    /// Whether it says that it has all.
    pub is_proved: bool,
}

/// Judges each answer. The `ledger` has every batch of the run, added up for the rules that were asked about.
///
/// `cut_off` has each time that a member of a pair could reach no coordinator. That is no fault in the record, since no status
/// may show it. But a query does not wait until the pair has noticed.
pub fn check(record: &Record, ledger: &Ledger, calls: &[(Query, Reply)], cut_off: &[FaultSpan]) -> Verdict {
    let (oracles, mut verdict) = (Vec::from_iter(Oracle::of_config(ledger, 0)), Verdict::default());
    for (query, reply) in calls {
        let call = Call { record, oracle: &oracles[query.rule], query, reply };
        let at = query.when_ms.end..query.when_ms.end;
        let describe = |why| format!("{} at tick {}: {why}", call.oracle.rule.name, reply.covers.tick);
        if let Some(site) = call.missing_without_cause(cut_off) {
            let why = format!(
                "site-{site} is left out or in doubt, though nothing was wrong: {:?}",
                reply.covers.problems
            );
            verdict.late(Promise::QueryAnswered, at.clone(), describe(why));
        }
        verdict.counts.queries_answered += 1;
        match call.judge() {
            Some(Ok(())) => verdict.counts.queries_checked += 1,
            Some(Err(why)) => verdict.wrong(Promise::QueryTrue, at, describe(why)),
            None => {}
        }
    }
    verdict
}

struct Call<'a> {
    record: &'a Record,
    oracle: &'a Oracle<'a>,
    query: &'a Query,
    reply: &'a Reply,
}

struct TrueRow {
    records: i128,
    truth: Truth,
    is_empty: bool,
}

impl Call<'_> {
    fn has(&self, site: usize) -> bool {
        let (Covers { missing_sites, excluded_sites, .. }, name) =
            (&self.reply.covers, format!("site-{site}"));
        self.query.sites.contains_key(&site)
            && !missing_sites.iter().chain(excluded_sites).any(|it| *it == name)
    }

    fn is_flawed(&self, site: usize) -> bool {
        self.reply.covers.problems.iter().any(|it| it.site == format!("site-{site}"))
    }

    fn answered(&self) -> impl Iterator<Item = usize> {
        self.query.sites.keys().copied().filter(|site| self.has(*site))
    }

    /// A site that is left out or has a problem, though nothing befell it or the coordinators since a lease and 3 s before the call.
    fn missing_without_cause(&self, cut_off: &[FaultSpan]) -> Option<usize> {
        let Range { start, end } = self.query.when_ms;
        let since_ms = start - self.oracle.lease_ms - SLACK_MS - DEADLINE_MS;
        let has_cause = |site: usize| {
            let concerns = |it: &FaultSpan| it.kind.site().is_none_or(|other| other == site);
            self.record.faults.iter().chain(cut_off).any(|it| concerns(it) && it.touches(since_ms, end))
        };
        let lacks_past = self.oracle.rule.windows.iter().any(|window| window.offset_ticks > 0);
        let is_wanting = |site: usize| !self.has(site) || (self.is_flawed(site) && !lacks_past);
        let is_judged = self.record.from_ms <= start && self.record.wrong_time.is_none();
        self.query.sites.keys().copied().find(|site| is_judged && is_wanting(*site) && !has_cause(*site))
    }

    /// `None` if the answer itself says that the rows of some site are not whole.
    fn judge(&self) -> Option<Result<(), String>> {
        let covers = &self.reply.covers;
        if covers.sites != self.answered().count() {
            return Some(Err(format!(
                "it counts {} sites, and leaves out {:?}",
                covers.sites, covers.missing_sites
            )));
        }
        if covers.sites == 0 && !self.query.sites.is_empty() {
            let is_empty = !self.reply.is_proved && self.reply.rows.iter().all(|row| row.value.is_none());
            return Some(
                is_empty.then_some(()).ok_or("no site has answered, and it has a value or a proof".into()),
            );
        }
        if covers.sites > 0
            && self.record.wrong_time.is_none()
            && Tick(covers.tick) > Tick::at(self.query.when_ms.end + SLACK_MS)
        {
            return Some(Err("that tick is yet to come".into()));
        }
        let is_ahead = |site: &usize| self.query.acknowledged.get(site).is_some_and(|it| it.0 > covers.tick);
        if let Some(site) = self.answered().filter(|site| !self.is_flawed(*site)).find(is_ahead) {
            return Some(Err(format!(
                "site-{site} had acknowledged tick {}",
                self.query.acknowledged[&site]
            )));
        }
        let doubts = self.unnoticeable_losses();
        if self.answered().any(|site| self.is_flawed(site)) || doubts.len() > MAX_DOUBTS {
            return None;
        }
        let without = |choice: usize| {
            let chosen = doubts.iter().enumerate().filter(|(nth, _)| choice >> nth & 1 == 1);
            self.compare(&self.true_rows(&Vec::from_iter(chosen.map(|(_, gap)| gap.clone()))))
        };
        Some(
            (1..1 << doubts.len())
                .fold(without(0), |so_far, choice| so_far.or_else(|why| without(choice).or(Err(why)))),
        )
    }

    /// The input that a site may lack, although no coordinator can tell.
    fn unnoticeable_losses(&self) -> Vec<Gap> {
        let Range { start, end } = self.query.when_ms;
        let gap = |fault: &FaultSpan| match &fault.kind {
            FaultKind::InputLost { site, ticks, noticeable: false } => {
                Some(Gap { site: *site, ticks: ticks.clone() })
            }
            // A leader that cannot hear the site may take the other process for its successor.
            &FaultKind::Duplicate { site, lacks_from } if fault.touches(start, end) => {
                let hides = |it: &FaultSpan| it.kind.muffles(site) && it.touches(fault.from_ms, end);
                self.record
                    .faults
                    .iter()
                    .any(hides)
                    .then_some(Gap { site, ticks: lacks_from..=Tick(u64::MAX) })
            }
            _ => None,
        };
        let begun = self.record.faults.iter().filter(|fault| fault.from_ms <= end);
        begun.filter_map(gap).filter(|gap| self.has(gap.site)).collect()
    }

    fn true_rows(&self, lost: &[Gap]) -> BTreeMap<Values, TrueRow> {
        let (rule, tick) = (self.oracle.rule, Tick(self.reply.covers.tick));
        let classes = std::collections::BTreeSet::from_iter(self.query.sites.values());
        let mut rows = BTreeMap::new();
        for labels in classes {
            let is_in = |site: &usize| self.has(*site) && self.query.sites[site] == *labels;
            let others = (0..self.record.sites).filter(|site| !is_in(site)).map(Gap::whole);
            let swept =
                self.oracle.sweep(tick..=tick, &Vec::from_iter(others.chain(lost.to_vec())), |_, table| {
                    for key in self.oracle.own_keys() {
                        let fields =
                            rule.by_names.iter().cloned().zip(self.oracle.keys()[key].iter().cloned());
                        let sums = table.sums(key);
                        let row = TrueRow {
                            records: Truth::size(
                                &safezone_zones::Condition { min_records: 0, ..rule.condition.clone() },
                                sums,
                            ),
                            truth: Truth::at(&rule.condition, sums),
                            is_empty: sums.iter().all(|sum| *sum == 0),
                        };
                        rows.insert(fields.chain(labels.clone()).collect(), row);
                    }
                });
            swept.expect("the ledger has every site's sums");
        }
        rows
    }

    fn compare(&self, truth: &BTreeMap<Values, TrueRow>) -> Result<(), String> {
        let Reply { rows, .. } = self.reply;
        for (nth, row) in rows.iter().enumerate() {
            let TrueRow { records, truth, .. } =
                truth.get(&row.values).ok_or(format!("there is no row {row:?}"))?;
            let has_value = match (truth.value, row.value) {
                (Some(exact), Some(value)) => agree(exact, value),
                (exact, value) => exact.is_none() && value.is_none(),
            };
            if !has_value
                || *records != row.records.into()
                || rows[..nth].iter().any(|it| it.values == row.values)
            {
                return Err(format!(
                    "{row:?} should be there once, with {records} records and {:?}",
                    truth.value
                ));
            }
        }
        match self.query.top {
            Some((top, is_lowest)) => self.compare_top(truth, top, if is_lowest { -1.0 } else { 1.0 }),
            None => self.compare_across(truth),
        }
    }

    /// The rows are in order, and the proved ones have the best values that there are.
    fn compare_top(&self, truth: &BTreeMap<Values, TrueRow>, top: usize, sign: f64) -> Result<(), String> {
        let Reply { rows, proved_rows, is_proved, .. } = self.reply;
        if truth.keys().any(Values::is_empty) {
            return (rows.len() == 1).then_some(()).ok_or(format!("with no `by` it has {} rows", rows.len()));
        }
        let mut best =
            Vec::from_iter(truth.values().filter(|it| !it.is_empty).filter_map(|it| it.truth.value));
        best.sort_by(|a, b| (sign * b).total_cmp(&(sign * a)));
        best.truncate(top);
        let values = Vec::from_iter(rows.iter().filter_map(|row| row.value));
        let is_sound = values.len() == rows.len()
            && values.len() <= best.len()
            && values.is_sorted_by(|a, b| sign * a >= sign * b)
            && (!is_proved || (*proved_rows == best.len() && values.len() == best.len()))
            && best.iter().zip(&values).take(*proved_rows).all(|(exact, value)| agree(*exact, *value));
        is_sound
            .then_some(())
            .ok_or(format!("{proved_rows} of {values:?} are proved, and the best are {best:?}"))
    }

    /// A key with no records counts only if a running rule remembers it, so it may be there or not.
    fn compare_across(&self, truth: &BTreeMap<Values, TrueRow>) -> Result<(), String> {
        let Reply { rows, found, is_proved, .. } = self.reply;
        let may_be = |row: &&TrueRow| row.truth.value.is_some() && row.truth.across != Some(false);
        let must_be = |row: &&TrueRow| *is_proved && !row.is_empty && row.truth.across == Some(true);
        let allowed = truth.values().filter(must_be).count()..=truth.values().filter(may_be).count();
        let is_sound = allowed.contains(found) && rows.iter().all(|row| may_be(&&truth[&row.values]));
        is_sound.then_some(()).ok_or(format!("it finds {found} groups across, not {allowed:?}: {rows:?}"))
    }
}
