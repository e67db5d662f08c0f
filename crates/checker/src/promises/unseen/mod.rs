//! The seen and the filled value of an alert while some of its sites cannot be seen: rules 1, 3, 4 and 8 of `docs/paging.md`.
//!
//! The record says what a leader had of each site, and the ledger has every site's true sums. What is left open is only
//! a matter of timing: in which of two findings a site was first lacking, or of which tick its last sums are. So each question
//! is whether a value *may* lie on one side. It must lie on the other if it may not.

mod departures;
mod doubling;
mod filled;
mod inferred;
mod key_words;
mod returned;
mod search;
mod verdicts;

use std::cell::{OnceCell, RefCell};
use std::collections::{BTreeSet, HashMap};
use std::ops::Range;
use std::rc::Rc;

use safezone_protocol::{TICK_MS, Tick};

pub use self::departures::{Departure, Site, Sites};
pub use self::filled::{Odds, Standing};
pub use self::search::{Lean, Sums, added};
use super::ranges::{self, Ranges};
use super::{Alert, Case, FaultKind, SLACK_MS, Sight};
use crate::oracle::History;

/// The last sums that the store has may be this much older than the leader's.
pub const STORED_TICKS: u64 = 10_000 / TICK_MS;

/// The rules are followed twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Run {
    /// A site on maintenance does not count, and nor does input that was never acknowledged.
    Status,
    /// Both are filled in.
    Page,
}

/// A finding that a leader may have made.
#[derive(Clone, Debug)]
pub struct Look<'a> {
    pub run: Run,
    /// The tick of its sums.
    pub tick: u64,
    /// When it may have been made. That decides which sites it had.
    pub made_ms: Range<u64>,
    /// The sites that its cut leaves out, if it names one.
    pub absent: Option<&'a BTreeSet<usize>>,
    /// The sites that count for nothing in it, whatever the leader has of them.
    pub without: &'a [usize],
}

/// One thing that a finding may have of a site.
#[derive(Clone, Copy, Debug)]
pub enum Held<'a> {
    /// The site is no member.
    Nothing,
    /// With the departure that it lacks something since, if it does.
    Sight(&'a Sight, Option<&'a Departure>),
}

impl Held<'_> {
    pub fn is_at_hand(self) -> bool {
        matches!(self, Self::Sight(sight, _) if !sight.is_away())
    }
}

/// By site, or `None` for the whole fleet, and by key.
type Histories = HashMap<(Option<usize>, usize), Option<Rc<History>>>;
/// What is known about one key and one departure.
type Memo<T> = RefCell<HashMap<(Run, usize, usize, u64), T>>;

/// The values of one scope's alerts. All is worked out on demand, since most runs need none.
pub struct Values<'a> {
    case: &'a Case<'a>,
    /// By run.
    sites: [OnceCell<Sites>; 2],
    reported_ms: OnceCell<Vec<(usize, Range<u64>)>>,
    /// By key, the ticks at which the sites at hand must have remembered it, if that matters.
    pub remembered: HashMap<usize, Ranges>,
    histories: RefCell<Histories>,
    words: Memo<Option<Rc<filled::Words>>>,
    explanations: Memo<verdicts::Explanation>,
}

impl<'a> Values<'a> {
    pub fn new(case: &'a Case<'a>) -> Self {
        let (sites, reported_ms, remembered, histories, words, explanations) = Default::default();
        Self { case, sites, reported_ms, remembered, histories, words, explanations }
    }

    pub fn sites(&self, run: Run) -> &Sites {
        self.sites[run as usize].get_or_init(|| Sites::of(self.case, run))
    }

    /// The sites that clients were told were missing, and when they may have been.
    pub fn reported_ms(&self) -> &[(usize, Range<u64>)] {
        self.reported_ms.get_or_init(|| inferred::reported_ms(self.case))
    }

    /// Any finding of a tick. It is made after that has ended, and by the rule's deadline unless a fault puts that off.
    pub fn look(&self, run: Run, tick: u64) -> Look<'static> {
        let made_ms = Tick(tick).end_ms().saturating_sub(SLACK_MS)
            ..Tick(departures::decided(self.case, Tick(tick).end_ms()).max(tick + 1)).end_ms();
        Look { run, tick, made_ms, absent: None, without: &[] }
    }

    /// Whether a status may lack some input at a tick, and its seen value may lean this way.
    pub fn may_see_in_part(&self, alert: &Alert, tick: u64, lean: Lean) -> bool {
        let look = self.look(Run::Status, tick);
        self.may_lack(&look) && self.may_see(alert, &look, lean)
    }

    /// The same for its filled value.
    pub fn may_fill_in_part(&self, alert: &Alert, tick: u64, lean: Lean) -> bool {
        let look = self.look(Run::Status, tick);
        self.may_lack(&look) && self.may_fill(alert, &look, Standing::Either, lean)
    }

    /// Whether a finding may lack something of some site, or may or may not count one.
    pub fn may_lack(&self, look: &Look) -> bool {
        self.sites(look.run).in_doubt(look).any(|site| {
            let all = site.held(look);
            all.iter().any(|it| matches!(it, Held::Sight(sight, _) if !sight.is_complete()))
                || all.len() > 1
                || site.is_silent(look)
        })
    }

    /// Whether a finding may lack a site that is on maintenance.
    pub fn may_be_on_leave(&self, look: &Look) -> bool {
        let mut all = self.sites(look.run).in_doubt(look).flat_map(|site| site.held(look));
        all.any(|held| matches!(held, Held::Sight(Sight::Excused, _)))
    }

    /// Whether a finding may have no site at all.
    pub fn may_have_nobody(&self, look: &Look) -> bool {
        let may_be_away = |site: &&Site| site.held(look).iter().any(|it| !it.is_at_hand());
        let away = self.sites(look.run).in_doubt(look).filter(may_be_away).map(|site| site.number);
        let away: BTreeSet<usize> = away.chain(look.without.iter().copied()).collect();
        away.union(&self.case.scope.others).count() == self.case.record.sites
    }

    /// Whether it may then have no value either, since the rule's window does not yet count as empty.
    fn may_find_nothing(&self, look: &Look) -> bool {
        self.may_have_nobody(look) && !self.is_window_empty(look).must
    }

    /// Whether the seen value may lean this way. With no site at hand it is neither across nor back.
    pub fn may_see(&self, alert: &Alert, look: &Look, lean: Lean) -> bool {
        let choices = |site: &Site| {
            let all = site.held(look).into_iter().map(|held| self.at_hand(alert, site, held, look));
            Some(all.collect::<Option<Vec<_>>>()?.concat())
        };
        lean.fits_no_finding() && self.may_find_nothing(look) || self.search(alert, look, lean, choices)
    }

    /// Whether the value leans this way for some choice of what each site in doubt adds. It may, if the record cannot say.
    fn search(
        &self,
        alert: &Alert,
        look: &Look,
        lean: Lean,
        choices: impl Fn(&Site) -> Option<Vec<Sums>>,
    ) -> bool {
        let search = || {
            let sites = self.sites(look.run).in_doubt(look).filter(|it| !look.without.contains(&it.number));
            let (mut apart, mut all) = (BTreeSet::from_iter(look.without.iter().copied()), Vec::new());
            for site in sites {
                apart.insert(site.number);
                all.push(choices(site)?);
            }
            let rest = self.sums_without(&apart, alert, look.tick)?;
            let is_remembered =
                self.remembered.get(&alert.key).is_some_and(|it| ranges::holds(it, look.tick));
            let rule = self.case.oracle.rule_at(alert.key, look.tick)?;
            Some(search::can_lean(rule, is_remembered, rest, &all, lean))
        };
        ranges::holds(&alert.unwatched, look.tick) || search().unwrap_or(true)
    }

    /// Whether a key may have lacked room at a tick, and leans this way without some sites. Any may have been the full ones.
    pub fn may_see_without_room(&self, alert: &Alert, tick: u64, lean: Lean) -> bool {
        let search = || {
            let none = vec![0; self.case.oracle.rule.windows.len()];
            let sites = (0..self.case.record.sites).filter(|site| !self.case.scope.others.contains(site));
            let choices =
                sites.map(|site| Some(vec![self.history(Some(site), alert)?.at(tick), none.clone()]));
            let choices = choices.collect::<Option<Vec<_>>>()?;
            let mut rules = self.case.oracle.rules_at(alert.key, tick);
            Some(rules.any(|rule| search::can_lean(rule, true, none.clone(), &choices, lean)))
        };
        ranges::holds(&alert.unwatched, tick) && search() == Some(true)
    }

    /// What one site may add to the seen value.
    fn at_hand(&self, alert: &Alert, site: &Site, held: Held, look: &Look) -> Option<Vec<Sums>> {
        match held {
            Held::Sight(Sight::Unfilled, _) => None,
            Held::Sight(Sight::AtHand(_), _) => {
                let mut all = self.reported(alert, site.number, look.tick, look.made_ms.end)?;
                // Its floors stand for a site that is silent, until it is found to be missing.
                for since in site.silent_since(look).filter(|_| look.absent.is_none()) {
                    all.extend(self.reported(alert, site.number, since, look.made_ms.end)?);
                }
                Some(all)
            }
            _ => Some(vec![vec![0; self.case.oracle.rule.windows.len()]]),
        }
    }

    /// The sums that a process in a site's name may have given for a tick, by some instant: the true ones, less what its disk
    /// had lost or had been copied without.
    fn reported(&self, alert: &Alert, site: usize, tick: u64, by_ms: u64) -> Option<Vec<Sums>> {
        let (own, at_ms) = (self.history(Some(site), alert)?, Tick(tick).end_ms());
        let (mut lost, mut versions) = (Ranges::new(), vec![Ranges::new()]);
        for fault in self.case.faults.iter().filter(|it| it.kind.site() == Some(site) && it.from_ms <= by_ms)
        {
            match &fault.kind {
                FaultKind::InputLost { ticks, .. } => {
                    lost.push(ticks.start().0..ticks.end().0 + 1);
                    // A second process that was copied sooner still has it.
                    let has_copy = |kind: &FaultKind| matches!(kind, FaultKind::Duplicate { site: it, .. } if *it == site);
                    let is_gone = fault.from_ms + SLACK_MS < at_ms
                        && !self.case.has_fault(fault.from_ms, by_ms, has_copy);
                    versions.retain(|_| !is_gone);
                    versions.push(lost.clone());
                }
                FaultKind::Duplicate { lacks_from, .. } if at_ms < fault.until_ms + super::DEADLINE_MS => {
                    versions.push(lost.iter().cloned().chain(Some(lacks_from.0..u64::MAX)).collect());
                }
                _ => {}
            }
        }
        let kept = |lacked: Ranges| {
            ranges::merged(lacked)
                .iter()
                .fold(own.at(tick), |kept, it| added(&kept, &own.part_at(tick, it), -1.0))
        };
        let mut all = Vec::from_iter(versions.into_iter().map(kept));
        all.dedup();
        Some(all)
    }

    /// The true sums of the scope's sites, but for some.
    fn sums_without(&self, sites: &BTreeSet<usize>, alert: &Alert, tick: u64) -> Option<Sums> {
        let less =
            |rest: Sums, site: &usize| Some(added(&rest, &self.history(Some(*site), alert)?.at(tick), -1.0));
        sites.union(&self.case.scope.others).try_fold(self.history(None, alert)?.at(tick), less)
    }

    /// An alert's input at one site, or else in the whole fleet. `None` if the ledger has not kept it.
    fn history(&self, site: Option<usize>, alert: &Alert) -> Option<Rc<History>> {
        let read = || self.case.oracle.history(site, alert.key).map(Rc::new);
        self.histories.borrow_mut().entry((site, alert.key)).or_insert_with(read).clone()
    }
}
