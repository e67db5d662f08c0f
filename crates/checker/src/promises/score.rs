//! How well on-call was served, by the whole truth: all that shippers offered, whether or not a site took it or was heard.
//!
//! No design can be faultless by this measure, so it breaks no promise. It knows nothing of how pages are decided, and so
//! compares two designs on the same plans.

use std::collections::{BTreeMap, HashMap};
use std::fmt;
use std::ops::Range;

use safezone_protocol::{TICK_MS, Tick};
use serde::{Deserialize, Serialize};

use super::blind::Unwatched;
use super::definition::Definition;
use super::ranges::{self, Ranges};
use super::scope::Scope;
use super::sides::{Side, Sides};
use super::timeline::Timeline;
use super::{Case, FaultKind, Page, Record, faults, group_names};
use crate::oracle::{Key, Ledger};

/// A page that is open this long after it could have ended is stuck.
const STUCK_TICKS: u64 = 20_000 / TICK_MS;

/// What is counted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Mark {
    /// A failure that the rule would page for, if it had every record.
    Incident,
    /// One that nobody was paged for, and that the sites at hand never showed for long enough.
    Hidden,
    /// A page with no failure, by the records that were offered or by those that were acknowledged.
    False,
    /// A failure that the sites at hand showed, and that nobody was paged for.
    Missed,
    /// One of those that joined a page which was still open for an earlier failure, so that on-call had one.
    Joined,
    /// One whose page came well after they had.
    Late,
    /// One that paged more than once.
    Repeated,
    /// One whose page ended well before it did.
    Early,
    /// A page that stayed open long after its failure.
    Stuck,
    /// The same, while a site that was failing as it left was still away. That is intended.
    Held,
}

/// How often each [`Mark`] was given.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Score {
    /// By alert and incident.
    pub counts: BTreeMap<Mark, u64>,
    /// By run, since one run may have hundreds of keys that fare alike.
    pub runs: BTreeMap<Mark, u64>,
    /// The first example of each fault in a run, with its tick.
    pub examples: BTreeMap<Mark, (String, u64)>,
}

impl Score {
    /// Adds the counts of other runs.
    pub fn add(&mut self, other: &Self) {
        for (ours, theirs) in [(&mut self.counts, &other.counts), (&mut self.runs, &other.runs)] {
            theirs.iter().for_each(|(mark, count)| *ours.entry(*mark).or_default() += count);
        }
    }

    fn note(&mut self, mark: Mark, alert: &str, tick: u64) {
        *self.counts.entry(mark).or_default() += 1;
        self.runs.insert(mark, 1);
        if !matches!(mark, Mark::Incident | Mark::Hidden | Mark::Joined | Mark::Held) {
            self.examples.entry(mark).or_insert_with(|| (alert.into(), tick));
        }
    }
}

impl fmt::Display for Score {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        use Mark::*;
        write!(f, "by the whole truth (and in how many runs):")?;
        [Incident, Hidden, False, Missed, Joined, Late, Repeated, Early, Stuck, Held].iter().try_for_each(
            |mark| {
                let [count, runs] = [&self.counts, &self.runs].map(|it| it.get(mark).unwrap_or(&0));
                write!(f, " {mark:?} {count} ({runs})")
            },
        )
    }
}

/// Scores the pages of a run. `offered` is a ledger of every batch that shippers had for the sites.
///
/// A run whose fleet kept a wrong time gets no marks.
pub fn score(record: &Record, offered: Ledger) -> Score {
    let mut score = Score::default();
    let Some(pages) = record.pages.as_ref().filter(|_| record.wrong_time.is_none()) else { return score };
    let mut by_alert = HashMap::<_, Vec<&Page>>::new();
    pages.iter().for_each(|page| by_alert.entry((&page.rule, &page.group)).or_default().push(page));
    let (offered, taken) = (faultless(record, offered), faultless(record, record.ledger.clone()));
    let [offered, taken, real] = [&offered, &taken, record].map(Definition::all);
    for ((offered, taken), real) in offered.iter().zip(&taken).zip(&real) {
        let (rule, faults) = (real.oracle.rule, faults::with_consequences(record));
        let numbers: HashMap<&Key, usize> = real.oracle.keys().iter().zip(0..).collect();
        let unwatched = Unwatched::of(&Case::new(real, &faults, Scope::of_rule(record, rule), &[]));
        for scope in Scope::of_groups(record, rule) {
            let [offered, taken] =
                [offered, taken].map(|it| Case::new(it, &it.record.faults, scope.clone(), &[]));
            let real = Case::new(real, &faults, scope, &[]);
            let [truth, acknowledged, at_hand] = [&offered, &taken, &real].map(Timeline::new);
            for key in offered.oracle.own_keys() {
                let values = &offered.oracle.keys()[key];
                let group = BTreeMap::from_iter(group_names::join(rule, &real.scope.labels, values));
                let number = numbers.get(values).copied();
                let shown =
                    at_hand.stretches.iter().flat_map(|(_, sides)| Some(sides.runs(number?, is_across)));
                let alert = Scored {
                    case: &real,
                    name: format!("{} {group:?}", rule.name),
                    truth: (&truth.whole, key),
                    acknowledged: number.map(|number| (&acknowledged.whole, number)),
                    shown: ranges::without(
                        ranges::merged(shown.flatten()),
                        &number.map_or(Vec::new(), |number| unwatched.possible(number)),
                    ),
                    pages: by_alert.get(&(&rule.name, &group)).map_or(Vec::new(), |it| open_ticks(it)),
                };
                alert.score_incidents(&mut score);
                alert.score_pages(&mut score);
            }
        }
    }
    score
}

/// The run as it would have been with this input, and with no fault but its edits.
fn faultless(record: &Record, ledger: Ledger) -> Record {
    let is_edit = |kind: &FaultKind| matches!(kind, FaultKind::NotInFleet(_) | FaultKind::Moving(_));
    Record {
        configs: record.configs.clone(),
        from_ms: record.from_ms,
        until_ms: record.until_ms,
        faults: record.faults.iter().filter(|fault| is_edit(&fault.kind)).cloned().collect(),
        ..Record::new(record.sites, record.coordinators, ledger)
    }
}

/// The ticks at which each incident's page was open, in the order in which they opened.
fn open_ticks(pages: &[&Page]) -> Ranges {
    let ticks = |ms: Range<u64>| Tick::at(ms.start).0..Tick::at(ms.end).0;
    Page::incidents(pages).into_iter().map(|(_, open_ms)| ticks(open_ms)).collect()
}

fn is_across(side: Side) -> bool {
    side.across == Some(true)
}

/// One alert, under one definition of its rule.
struct Scored<'a> {
    case: &'a Case<'a>,
    name: String,
    /// Its sides over what was offered, and its key among them.
    truth: (&'a Sides, usize),
    /// The same over what was acknowledged, if any of its records were.
    acknowledged: Option<(&'a Sides, usize)>,
    /// The ticks at which the sites at hand were across, and a finding was due.
    shown: Ranges,
    pages: Ranges,
}

impl Scored<'_> {
    /// By how much a page may miss the tick that it is for.
    fn slack_ticks(&self) -> u64 {
        self.case.grace_ticks() + 2000 / TICK_MS
    }

    /// The rule's `for` and `keep_firing_for`.
    fn wait_ticks(&self) -> [u64; 2] {
        let rule = self.case.oracle.rule;
        [rule.for_ms, rule.keep_firing_for_ms].map(|ms| ms / TICK_MS)
    }

    /// Each true failure, from its crossing until its recovery began.
    fn incidents(&self) -> Ranges {
        let ((truth, key), [wait, keep]) = (self.truth, self.wait_ticks());
        let mut spells = truth.runs(key, |side| side.keeps_firing == Some(true));
        spells.dedup_by(|next, last| {
            let is_kept = next.start <= last.end + keep;
            last.end = if is_kept { next.end } else { last.end };
            is_kept
        });
        let mut crossings = truth.runs(key, is_across);
        crossings.retain(|run| run.end - run.start >= wait + self.slack_ticks());
        let incident = |spell: Range<u64>| Some(ranges::within(&crossings, &spell).first()?.start..spell.end);
        spells.into_iter().filter_map(incident).collect()
    }

    fn score_incidents(&self, score: &mut Score) {
        let ([wait, keep], slack, judged) = (self.wait_ticks(), self.slack_ticks(), self.case.judged_ticks());
        let (truth, key) = self.truth;
        let calms = truth.runs(key, |side| side.keeps_firing == Some(false));
        for ticks in ranges::within(&self.incidents(), &judged) {
            if ticks.end - ticks.start < wait + slack {
                continue;
            }
            let mut note = |mark, tick| score.note(mark, &self.name, tick);
            note(Mark::Incident, ticks.start);
            // A page that was open already stands for this failure, unless the value has been back for long since it opened.
            let is_stale = |page: &Range<u64>| {
                let between = ranges::within(&calms, &(page.start..ticks.start));
                let long = keep.max(self.case.oracle.lease_ms / TICK_MS) + slack;
                between.iter().any(|calm| calm.end - calm.start > long && calm.start > page.start)
            };
            let is_its_own = |page: &&Range<u64>| ranges::overlap(page, &(ticks.start..ticks.end + slack));
            let own = Vec::from_iter(self.pages.iter().filter(is_its_own).filter(|page| !is_stale(page)));
            let mut shown = ranges::within(&self.shown, &ticks).into_iter();
            let due = shown.find(|it| it.end - it.start >= wait + slack).map(|it| it.start + wait + slack);
            match (own.first(), due) {
                (None, None) => note(Mark::Hidden, ticks.start),
                (None, Some(due)) => {
                    note(Mark::Missed, due);
                    self.pages.iter().find(|it| it.contains(&due)).inspect(|_| note(Mark::Joined, due));
                }
                (Some(page), Some(due)) if page.start > due => note(Mark::Late, due),
                _ => {}
            }
            // One that ends as the failure begins is the last failure's.
            let lasting = ticks.start + slack..ticks.end.saturating_sub(slack);
            if let Some(page) = own.iter().filter(|it| it.end > lasting.start && it.start < ticks.end).nth(1)
            {
                note(Mark::Repeated, page.start);
            }
            let ends_early = |page: &&&Range<u64>| {
                lasting.contains(&page.end) && !self.pages.iter().any(|other| other.contains(&page.end))
            };
            own.iter().find(ends_early).inspect(|page| note(Mark::Early, page.end));
        }
    }

    fn score_pages(&self, score: &mut Score) {
        let ([_, keep], slack, judged) = (self.wait_ticks(), self.slack_ticks(), self.case.judged_ticks());
        let (truth, key) = self.truth;
        let calms = truth.runs(key, |side| side.keeps_firing == Some(false));
        for page in &self.pages {
            let near = page.start.saturating_sub(slack)..page.start + slack;
            let may_be_across = |(sides, key): (&Sides, usize), ticks: Range<u64>| {
                ticks.into_iter().any(|tick| sides.at(key, tick).across != Some(false))
            };
            let ahead =
                page.start..page.end.min(page.start + self.case.oracle.rule.span_ticks()).min(judged.end);
            if judged.start <= near.start
                && near.end <= judged.end
                && !may_be_across(self.truth, near.start..near.end.max(ahead.end))
                && !self.acknowledged.is_some_and(|it| may_be_across(it, near))
            {
                score.note(Mark::False, &self.name, page.start);
                continue;
            }
            let mut over = ranges::within(&ranges::within(&calms, page), &judged).into_iter();
            let patience = keep + slack + STUCK_TICKS;
            if let Some(tick) = over.find(|it| it.end - it.start > patience).map(|it| it.start + patience) {
                score.note(
                    if self.awaits_a_failing_site(tick) { Mark::Held } else { Mark::Stuck },
                    &self.name,
                    tick,
                );
            }
        }
    }

    /// Whether a site that fell silent while its own records were failing is still so, or has lost its input.
    fn awaits_a_failing_site(&self, tick: u64) -> bool {
        let (case, at_ms) = (self.case, Tick(tick).end_ms());
        let Some((_, key)) = self.acknowledged else { return false };
        let is_away = |kind: &FaultKind| kind.is_silence() || matches!(kind, FaultKind::InputLost { .. });
        case.faults.iter().filter(|it| is_away(&it.kind) && it.covers(at_ms, at_ms)).any(|fault| {
            let left = Tick::at(fault.from_ms).0;
            let own = fault.kind.site().and_then(|site| case.oracle.history(Some(site), key));
            own.is_some_and(|own| {
                let everywhere =
                    Vec::from_iter(own.at(left).iter().map(|sum| sum * case.record.sites as i128));
                everywhere.iter().any(|sum| *sum != 0)
                    && Side::of_key(case.oracle, key, left, &everywhere).keeps_firing == Some(true)
            })
        })
    }
}
