//! On which side of its limit an alert may fairly be taken to be while some of its input is absent.
//!
//! A fair guess puts, in place of what a site lacks, sums that the site really had at some tick at which a leader may last
//! have heard them. Those come from the ledger, so nothing here rests on what the product presumed. An answer is owed only
//! if every fair guess calls for it.

mod uncounted;
mod untaken;

use std::cell::{OnceCell, RefCell};
use std::collections::{BTreeSet, HashMap};
use std::ops::Range;
use std::rc::Rc;

use safezone_protocol::{TICK_MS, Tick};
use safezone_rules::Rule;
use safezone_zones::Limit;

use self::untaken::Untaken;
use super::absences::{Absences, Lack};
use super::sides::Side;
use super::{Alert, Case, DEADLINE_TICKS, FaultKind, SLACK_MS, ranges};
use crate::oracle::{History, Truth};

/// For this long a missing site's last sums may count in full. From then on they must drain as a dead site's would.
pub const PATIENCE_TICKS: u64 = 120_000 / TICK_MS;

/// The last sums that the store has of a total which fires on silence may be this much older than the leader's.
pub const STORED_TICKS: u64 = 10_000 / TICK_MS;

/// A site with more keys than this need not send the sums of all, unless the record says otherwise.
const FEW_KEYS: usize = 1_000;

/// Enough for every choice among five absent sites, of which two have lost a part of their input.
const PLAIN_GUESSES_MAX: usize = 72;

/// What is asked of a guess.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lean {
    /// That it is beyond the limit.
    Across,
    NotAcross,
    /// That it is beyond `recover_at`, or else the limit.
    NotBack,
    Back,
}

impl Lean {
    /// Whether a value on this side may be so.
    pub fn fits(self, side: Side) -> bool {
        match self {
            Self::Across => side.across != Some(false),
            Self::NotAcross => side.across != Some(true),
            Self::NotBack => side.keeps_firing != Some(false),
            Self::Back => side.keeps_firing != Some(true),
        }
    }
}

/// How much a leader makes of the last sums that it has heard.
///
/// From `alarmed_since` on the alert has been across or firing, so that the leader has followed each site's sums.
#[derive(Clone, Copy, Debug)]
pub enum Recall<'a> {
    /// It goes by the data at hand.
    Nothing,
    /// It may count any part of them, or none.
    Any { alarmed_since: u64 },
    /// It counts them in full wherever it cannot have lost them, and those of the sites `at_fault` even where it can.
    Full { alarmed_since: u64, at_fault: &'a [usize] },
}

impl Recall<'_> {
    /// It may count any part of any sums that it may have heard last.
    pub const LOOSE: Self = Self::loose(u64::MAX);

    pub const fn loose(alarmed_since: u64) -> Self {
        Self::Any { alarmed_since }
    }

    pub fn alarmed_since(self) -> u64 {
        match self {
            Self::Nothing => u64::MAX,
            Self::Any { alarmed_since } | Self::Full { alarmed_since, .. } => alarmed_since,
        }
    }
}

pub type Sums = Vec<i128>;
/// By site, or `None` for the whole fleet, and by key.
type Histories = HashMap<(Option<usize>, usize), Option<Rc<History>>>;

/// What one absent site may be taken to have, and the plainest of that.
struct Choices {
    all: Vec<Sums>,
    plain: Vec<Sums>,
}

/// The guesses about one scope. All is worked out on demand, since most runs need none.
pub struct Guesses<'a> {
    case: &'a Case<'a>,
    absences: OnceCell<Absences>,
    /// By site.
    untaken: OnceCell<Vec<Vec<Untaken>>>,
    takeovers: OnceCell<Vec<u64>>,
    histories: RefCell<Histories>,
    /// By key: the tick of each cut that clients were told of, and the tick at which they were.
    cuts: RefCell<HashMap<usize, Vec<(u64, u64)>>>,
    /// By site, and by the tick at which it left: how many keys it had lately had.
    keys: RefCell<HashMap<(usize, u64), usize>>,
}

impl<'a> Guesses<'a> {
    pub fn new(case: &'a Case<'a>) -> Self {
        let (absences, untaken, takeovers, histories, cuts, keys) = Default::default();
        Self { case, absences, untaken, takeovers, histories, cuts, keys }
    }

    pub fn absences(&self) -> &Absences {
        self.absences.get_or_init(|| Absences::of(self.case))
    }

    /// Whether some input may be absent at a tick, and some fair guess at it leans this way.
    pub fn allow(&self, alert: &Alert, tick: u64, recall: Recall, lean: Lean) -> bool {
        self.absences().sites(tick..tick + 1).next().is_some()
            && self.allow_without(&BTreeSet::new(), alert, tick, recall, lean)
    }

    /// Whether the value without some sites leans this way, under some fair guess at the others. It may if the ledger
    /// has not kept the sums to tell by.
    pub fn allow_without(
        &self,
        left_out: &BTreeSet<usize>,
        alert: &Alert,
        tick: u64,
        recall: Recall,
        lean: Lean,
    ) -> bool {
        let search = || {
            let left_out = left_out | &self.outsiders(tick);
            let absent = &self.absences().sites(tick..tick + 1).collect::<BTreeSet<_>>() - &left_out;
            let choices = absent.iter().map(|site| {
                let all = self.choices(alert, *site, tick, recall, lean)?;
                let remains = self.remains(&*self.history(Some(*site), alert)?, *site, tick);
                let size = |sums: &&Sums| Truth::size(&self.case.oracle.rule.condition, sums);
                let mut plain =
                    Vec::from_iter(all.iter().min_by_key(size).into_iter().chain(all.first()).cloned());
                for (kept, _) in remains {
                    plain.extend((all.contains(&kept) && !plain.contains(&kept)).then_some(kept));
                }
                Some(Choices { all, plain })
            });
            let rest = self.sums_without(&(&absent | &left_out), alert, tick)?;
            Some(self.can_lean(
                self.case.oracle.rule_at(alert.key, tick)?,
                rest,
                &choices.collect::<Option<Vec<_>>>()?,
                lean,
            ))
        };
        ranges::holds(&alert.unwatched, tick) || search().unwrap_or(true)
    }

    /// Whether a key may have lacked room at a tick, and leans this way without some sites. Any may have been the full ones.
    pub fn allow_without_room(&self, alert: &Alert, tick: u64, lean: Lean) -> bool {
        let search = || {
            let outsiders = self.outsiders(tick);
            let none = vec![0; self.history(None, alert)?.at(tick).len()];
            let choices = (0..self.case.record.sites).filter(|site| !outsiders.contains(site)).map(|site| {
                let mut all = vec![self.history(Some(site), alert)?.at(tick), none.clone()];
                all.dedup();
                Some(Choices { plain: all.clone(), all })
            });
            let choices = choices.collect::<Option<Vec<_>>>()?;
            let mut rules = self.case.oracle.rules_at(alert.key, tick);
            Some(rules.any(|rule| self.can_lean(rule, none.clone(), &choices, lean)))
        };
        ranges::holds(&alert.unwatched, tick) && search() == Some(true)
    }

    /// Gives each site in turn the choice that leans furthest, twice over.
    fn can_lean(&self, rule: &Rule, rest: Sums, choices: &[Choices], lean: Lean) -> bool {
        let sign = if matches!(lean, Lean::Across | Lean::NotBack) { 1.0 } else { -1.0 };
        let fits = |sums: &Sums| lean.fits(Side::of(rule, sums));
        // The search can miss the plainest guesses, in which each site has its true sums, what is left of them, or next to none.
        let plain = choices.iter().fold(vec![rest.clone()], |guesses, choices| {
            (choices.plain.iter())
                .flat_map(|own| guesses.iter().map(|guess| added(guess, own, 1.0)))
                .take(PLAIN_GUESSES_MAX)
                .collect()
        });
        if plain.iter().any(fits) {
            return true;
        }
        let choices = Vec::from_iter(choices.iter().map(|it| &it.all));
        let mut chosen: Vec<&Sums> = choices.iter().map(|choices| &choices[0]).collect();
        let mut sums = chosen.iter().fold(rest, |sums, choice| added(&sums, choice, 1.0));
        let rounds = choices.len().min(2);
        for (site, choices) in choices.iter().enumerate().cycle().take(rounds * choices.len()) {
            let (others, mut furthest) = (added(&sums, chosen[site], -1.0), f64::NEG_INFINITY);
            for choice in *choices {
                let guess = added(&others, choice, 1.0);
                if fits(&guess) {
                    return true;
                }
                if let Some(excess) = excess(rule, &guess).map(|it| sign * it).filter(|it| *it > furthest) {
                    (furthest, chosen[site], sums) = (excess, choice, guess);
                }
            }
        }
        fits(&sums)
    }

    /// What one absent site may be taken to have. The first choice is what it truly has, if that is fair.
    fn choices(
        &self,
        alert: &Alert,
        site: usize,
        tick: u64,
        recall: Recall,
        lean: Lean,
    ) -> Option<Vec<Sums>> {
        let (own, absences) = (self.history(Some(site), alert)?, self.absences());
        let has = |lack: Lack| absences.at(site, tick).any(|it| it.lack == lack);
        let (truth, remains) = (own.at(tick), self.remains(&own, site, tick));
        let dims = truth.len();
        let is_gone = absences.is_gone(site, &(tick..tick + self.case.grace_ticks()));
        let began = absences.since(site, tick);
        let refused = absences.at(site, tick).find(|it| matches!(it.lack, Lack::Refused(_)));
        let only_refuses = absences.at(site, tick).all(|it| matches!(it.lack, Lack::Refused(_)));
        // Records that were turned away during an incident hold its page. Only [`uncounted`] lets them hold one back.
        let refusal_holds = || {
            lean == Lean::Back
                && absences.at(site, tick).all(|it| it.began == began && matches!(it.lack, Lack::Refused(_)))
                && self.was_alarmed(began, recall)
                && !self.may_have_forgotten(began, tick)
        };
        let had_leave =
            || self.case.has_fault(began * TICK_MS, tick * TICK_MS, |it| *it == FaultKind::Moving(site));
        let (must_guess, may_forget) = match recall {
            Recall::Nothing if has(Lack::Unknown) => return None,
            Recall::Nothing => {
                return Some(
                    (!is_gone)
                        .then_some(truth)
                        .into_iter()
                        .chain(remains.into_iter().map(|it| it.0))
                        .collect(),
                );
            }
            Recall::Any { .. } if lean == Lean::NotAcross && only_refuses => return Some(vec![truth]),
            Recall::Any { .. } => (false, true),
            Recall::Full { .. } if refused.is_some() && refusal_holds() => (true, false),
            Recall::Full { .. } if refused.is_some() || has(Lack::Unknown) || had_leave() => (false, true),
            // A site that is at fault and cannot be heard may have recovered, and nobody may count on that.
            Recall::Full { at_fault, .. } if at_fault.contains(&site) => (is_gone, false),
            Recall::Full { .. } => {
                let may_lack_sums = alert.is_key || tick + self.case.news_ticks() >= began + PATIENCE_TICKS;
                (
                    false,
                    self.may_have_forgotten(began, tick) || may_lack_sums && !self.was_alarmed(began, recall),
                )
            }
        };

        let silent_since =
            absences.at(site, tick).find(|it| it.lack == Lack::Silent).map(|it| it.began.min(tick));
        let newest = silent_since.unwrap_or(if must_guess { began.min(tick) } else { tick });
        let fires_on_silence =
            Side::of_key(self.case.oracle, alert.key, tick, &vec![0; dims]).across == Some(true);
        let stored_ticks = if fires_on_silence { self.age_in_store(began, tick) } else { 0 };
        let heard = self.oldest_heard(alert, site, began, recall).saturating_sub(stored_ticks)
            ..newest + SLACK_MS / TICK_MS + 1;
        let mut pasts: Vec<Sums> = heard.clone().rev().map(|tick| own.at(tick)).collect();
        pasts.dedup();
        let least = if may_forget { 0.0 } else { self.shrinkage(alert, site, heard, tick)? };
        // Only a guess that holds a page back runs out.
        let overdue_ticks = silent_since
            .filter(|_| lean == Lean::NotAcross && is_gone)
            .map_or(0, |since| tick.saturating_sub(self.missed_at(site, since) + PATIENCE_TICKS));
        let most = self.part_left_after(overdue_ticks);

        let mut choices = Vec::from_iter((overdue_ticks == 0 && !must_guess).then_some(truth));
        for (kept, uncovered) in remains.into_iter().filter(|it| overdue_ticks == 0 || it.1 == 1.0) {
            // With nothing to go by, what is left may be stretched over the gap.
            let stretches = [0.5, 1.0, 3.0, 9.0, 99.0].into_iter().filter(|_| may_forget);
            choices.extend(stretches.map(|more| added(&kept, &kept, more)));
            let least = (least * uncovered).min(most);
            let mut parts = vec![least, most, (least + most) / 2.0];
            parts.dedup();
            choices.extend(parts.iter().flat_map(|part| pasts.iter().map(|past| added(&kept, past, *part))));
        }
        // A site whose sums are unknown may have any share of a total, until it counts as dead.
        let may_put_off = lean == Lean::NotAcross && overdue_ticks == 0 && !only_refuses;
        if may_put_off && fires_on_silence && (self.may_lack_its_part(site, began, tick) || had_leave()) {
            choices.push(vec![i64::MAX.into(); dims]);
        }
        choices.dedup();
        Some(choices)
    }

    /// When a site that fell silent at a tick became missing: as clients were told so, and at the latest as its lease ended.
    fn missed_at(&self, site: usize, silent: u64) -> u64 {
        let reports = self.absences().reported_ms.iter().filter(|(it, _)| *it == site);
        let told = reports.filter(|(_, ms)| Tick::at(ms.end).0 > silent).map(|(_, ms)| Tick::at(ms.start).0);
        told.fold(silent + self.case.definition.longest_lease_ms() / TICK_MS, u64::min).max(silent)
    }

    /// Each thing that a finding may have of an absent site, and the least part of any window that this leaves uncovered.
    fn remains(&self, own: &History, site: usize, tick: u64) -> Vec<(Sums, f64)> {
        let (lacks, truth) = (self.absences().at(site, tick).map(|it| &it.lack), own.at(tick));
        let mut remains = Vec::new();
        if lacks.clone().any(|lack| matches!(lack, Lack::Silent | Lack::Unsteady | Lack::Unknown)) {
            remains.push((vec![0; truth.len()], 1.0));
        }
        for lack in lacks.clone() {
            if let Lack::Copied(ticks) = lack {
                remains.push((added(&truth, &own.part_at(tick, ticks), -1.0), 0.0));
            }
        }
        let lost_by = |last: u64| {
            ranges::merged(self.absences().at(site, tick).filter_map(|it| match &it.lack {
                Lack::Lost(ticks) if it.began <= last => Some(ticks.clone()),
                _ => None,
            }))
        };
        // A tick may be cut before or after a second loss that soon follows it.
        let all = lost_by(u64::MAX);
        let earlier = Some(lost_by(tick)).filter(|it| !it.is_empty() && *it != all);
        let has_gaps = lacks.clone().any(|lack| !matches!(lack, Lack::Silent | Lack::Unsteady));
        for lost in has_gaps.then_some(all).into_iter().chain(earlier) {
            let kept =
                lost.iter().fold(truth.clone(), |kept, ticks| added(&kept, &own.part_at(tick, ticks), -1.0));
            let refused = self.absences().at(site, tick).filter_map(|it| match &it.lack {
                Lack::Refused(ticks) => Some(ticks.clone()),
                _ => None,
            });
            let lost = ranges::merged(lost.into_iter().chain(refused));
            let uncovered = |length: u64| {
                let window = (tick + 1).saturating_sub(length)..tick + 1;
                let covered: u64 =
                    ranges::without(vec![window], &lost).iter().map(|it| it.end - it.start).sum();
                1.0 - covered as f64 / length as f64
            };
            let rule = self.case.oracle.rule;
            let lengths = rule.windows.iter().map(|window| window.ticks).chain([rule.span_ticks()]);
            remains.push((kept, lengths.map(uncovered).fold(1.0, f64::min)));
        }
        remains
    }

    /// What is left of the rule's window without so many ticks.
    fn part_left_after(&self, ticks: u64) -> f64 {
        let span_ticks = self.case.oracle.rule.span_ticks();
        1.0 - ticks.min(span_ticks) as f64 / span_ticks as f64
    }

    /// Whether the alert had been across or firing for long enough, when a site went absent, that the leader knew.
    fn was_alarmed(&self, began: u64, recall: Recall) -> bool {
        recall.alarmed_since().saturating_add(self.case.grace_ticks()) <= began
    }

    /// The oldest tick whose sums may be the last that a leader heard before a site went absent.
    fn oldest_heard(&self, alert: &Alert, site: usize, began: u64, recall: Recall) -> u64 {
        let case = self.case;
        let mut cuts = self.cuts.borrow_mut();
        let cuts = cuts.entry(alert.key).or_insert_with(|| {
            let changes = alert.changes().into_iter();
            changes.filter_map(|seen| Some((seen.status.cut_tick?, Tick::at(seen.at_ms).0))).collect()
        });
        let is_in = |(cut, told): &&(u64, u64)| {
            *told < began && self.absences().at(site, *cut).all(|it| it.began > *told)
        };
        let first = Tick::at(case.record.from_ms).0.saturating_sub(case.news_ticks());
        let last_cut = cuts.iter().rfind(is_in).map_or(first, |(cut, _)| *cut);
        let heartbeat = began.saturating_sub(case.news_ticks()).max(recall.alarmed_since());
        (if self.was_alarmed(began, recall) { last_cut.max(heartbeat) } else { last_cut }).min(began)
    }

    /// Whether a takeover or an edit may have come between a site's last report and the finding at a tick.
    pub fn may_have_forgotten(&self, began: u64, tick: u64) -> bool {
        let case = self.case;
        let takeovers =
            self.takeovers.get_or_init(|| case.takeovers().map(|seen| Tick::at(seen.at_ms).0).collect());
        let between = began.saturating_sub(DEADLINE_TICKS)..=tick + case.grace_ticks();
        *between.start() < case.judged_ticks().start
            || takeovers.iter().any(|tick| between.contains(tick))
            || case.has_fault(between.start() * TICK_MS, between.end() * TICK_MS, FaultKind::is_outside_model)
    }

    /// How much older than its last report a site's part of a total that fires on silence may be, if that is from the store.
    pub fn age_in_store(&self, began: u64, tick: u64) -> u64 {
        if self.may_have_forgotten(began, tick) { STORED_TICKS } else { 0 }
    }

    /// Whether a leader may not know an absent site's part of a total that fires on silence, although the store keeps those.
    pub fn may_lack_its_part(&self, site: usize, began: u64, tick: u64) -> bool {
        let case = self.case;
        let (from_ms, until_ms) =
            (began.saturating_sub(STORED_TICKS + DEADLINE_TICKS) * TICK_MS, tick * TICK_MS);
        let is_new = from_ms < case.definition.keeps_sums_since_ms().max(case.record.from_ms)
            || case.has_fault(from_ms, until_ms, |kind| *kind == FaultKind::Moving(site))
            || case.has_rollback(from_ms, until_ms);
        let count_keys = || {
            let mut keys = BTreeSet::new();
            let lately = began.saturating_sub(case.oracle.rule.reach_ticks() + case.news_ticks())..=began;
            case.oracle.arrivals(Some(site), |tick, key| keys.extend(lately.contains(&tick).then_some(key)));
            keys.len()
        };
        // A site sends the sums of all its keys only from a rule's second round on.
        is_new && (case.oracle.rule.is_keyed() || self.may_have_forgotten(began, tick))
            || *self.keys.borrow_mut().entry((site, began)).or_insert_with(count_keys)
                > case.record.few_keys.unwrap_or(FEW_KEYS)
    }

    /// The least part of a site's last sums that may count: they may fall as its own records had when it was last heard,
    /// and as the other sites' have since.
    fn shrinkage(&self, alert: &Alert, site: usize, heard: Range<u64>, tick: u64) -> Option<f64> {
        let own = self.history(Some(site), alert)?;
        let absent = self.absences().sites(tick..tick + 1).chain(self.outsiders(tick)).collect();
        let size = |sums: Sums| Truth::size(&self.case.oracle.rule.condition, &sums) as f64;
        let (own_now, rest_now) =
            (size(own.at(heard.end - 1)), size(self.sums_without(&absent, alert, tick)?));
        heard.into_iter().try_fold(1.0, |least: f64, then| {
            let rest_then = size(self.sums_without(&absent, alert, then)?);
            Some(least.min(own_now / size(own.at(then))).min(rest_now / rest_then).max(0.0))
        })
    }

    /// The [`excess`] of an alert's sums at a tick, unless its limit is in doubt.
    pub fn excess(&self, alert: &Alert, tick: u64, sums: &[i128]) -> Option<f64> {
        excess(self.case.oracle.rule_at(alert.key, tick)?, sums)
    }

    /// The sites that do not count at a tick.
    pub fn outsiders(&self, tick: u64) -> BTreeSet<usize> {
        let (case, at_ms) = (self.case, Tick(tick).end_ms());
        let out = case.faults.iter().filter(|it| it.covers(at_ms, at_ms)).filter_map(|it| match it.kind {
            FaultKind::NotInFleet(site) => Some(site),
            _ => None,
        });
        let is_settled = |site: &usize| self.absences().at(*site, tick).all(|it| it.lack != Lack::Unknown);
        out.filter(is_settled).chain(case.scope.others.iter().copied()).collect()
    }

    /// The true sums of all sites but some.
    pub fn sums_without(&self, sites: &BTreeSet<usize>, alert: &Alert, tick: u64) -> Option<Sums> {
        let all = self.history(None, alert)?.at(tick);
        sites
            .iter()
            .try_fold(all, |rest, site| Some(added(&rest, &self.history(Some(*site), alert)?.at(tick), -1.0)))
    }

    /// An alert's input at one site, or else in the whole fleet. `None` if the ledger has not kept it.
    pub fn history(&self, site: Option<usize>, alert: &Alert) -> Option<Rc<History>> {
        let read = || self.case.oracle.history(site, alert.key).map(Rc::new);
        self.histories.borrow_mut().entry((site, alert.key)).or_insert_with(read).clone()
    }
}

/// Some sums, and so many times some others.
#[expect(clippy::cast_possible_truncation, reason = "a part of a sum is rounded to whole units")]
pub fn added(sums: &[i128], more: &[i128], times: f64) -> Sums {
    let part = |more: i128| {
        if times.abs() == 1.0 { more * times as i128 } else { (more as f64 * times).round() as i128 }
    };
    sums.iter().zip(more).map(|(sum, more)| sum + part(*more)).collect()
}

/// How far a value is beyond the limit, if there is one. That is negative on the safe side.
fn excess(rule: &Rule, sums: &[i128]) -> Option<f64> {
    Truth::at(&rule.condition, sums).value.map(|value| match rule.condition.limit {
        Limit::Above(limit) => value - limit,
        Limit::Below(limit) => limit - value,
    })
}
