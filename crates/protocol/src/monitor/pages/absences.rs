//! Which sites a round lacks, since when, and how much of each window.

use std::collections::BTreeMap;
use std::sync::Arc;

use itertools::{Itertools, izip};
use safezone_rules::{Rule, Window};
use smallvec::SmallVec;

use super::comeback::{Comeback, are_long, lacks_a_window};
use super::last_words::LastWords;
use super::ranges::Ranges;
use crate::message::ledger::Sums;
use crate::monitor::parts::alone::{Alone, CountOver};
use crate::monitor::parts::evidence::fires_on_silence;
use crate::monitor::parts::rows::KeyId;
use crate::monitor::parts::{LastWord, Origin, memory_ticks};
use crate::monitor::scope::Scope;
use crate::store::{JudgedWithout, Lack};
use crate::{Caveat, Gap, GapKind, Gaps, Part, Reason, SiteId, Tick};

/// The machine runs twice on each finding.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::monitor) enum Run {
    /// A status is exact over the input that counts, so it lacks only missing sites and input that they have lost.
    Status,
    /// A page also allows for sites on maintenance, and for holes.
    Page,
    /// For the status on a whole cut, which lacks nothing.
    Whole,
}

/// One site's absence, from when its sums were last complete until they are again.
#[derive(Clone, Copy, Debug, Default)]
pub(in crate::monitor) struct Absence {
    /// When it last became unseen.
    pub since: Tick,
    /// The same, unless it has gone missing since then.
    pub left: Tick,
    /// No cut of a later tick had all of its sums.
    pub seen_through: Tick,
    /// Numbers the absences in the order in which they began, from 1. It is 0 if an earlier leader has met this one.
    pub serial: u64,
    /// Whether its last word is from before an edit of the value or the limit, and whether an earlier monitor has met it.
    pub is_of_another_rule: bool,
    pub was_met: bool,
    /// At the last round.
    lack: Lack,
    /// Rule 8. It lasts even if the maintenance ends.
    is_dropped: bool,
}

/// What one monitor knows of the sites that its rounds lack.
#[derive(Clone, Debug, Default)]
pub(in crate::monitor) struct Absences {
    pub words: LastWords,
    /// In ticks.
    pub lease: u64,
    by_site: BTreeMap<SiteId, Absence>,
    /// That of the last absence to begin.
    pub serial: u64,
    /// By this monitor, or by those before it.
    pub judged_without: Arc<JudgedWithout>,
}

/// A site that is missing from a round, or whose sums have gaps there.
#[derive(Debug)]
pub(in crate::monitor) struct Absent<'a> {
    pub site: SiteId,
    /// Whether the round has none of its sums, and whether it is away on maintenance too.
    pub is_missing: bool,
    pub is_excused: bool,
    /// Whether it has a hole that is still growing, and whether that is of only some of its records.
    pub is_draining: bool,
    pub is_partly_dark: bool,
    pub comeback: Comeback,
    /// Whether it is back, and has too little of some window to be stretched.
    pub lacks_a_window: bool,
    /// Whether its holes are [long](are_long), and whether they closed under `unseen_for` ago.
    pub has_long_holes: bool,
    pub is_just_back: bool,
    /// Whether it has been unseen for `unseen_for`.
    pub has_run_out: bool,
    absence: &'a Absence,
    pub word: Option<&'a LastWord>,
    /// A hole of its that keeps the rule from being SAFE if it holds a page.
    pub hole: Option<Reason>,
    /// For each sum, the part of the last word that fills it: for a status and a page, and the same once the word has run out.
    weights: Weights,
}

type Weights = [[SmallVec<[f64; 4]>; 2]; 2];

impl std::ops::Deref for Absent<'_> {
    type Target = Absence;

    fn deref(&self) -> &Absence {
        self.absence
    }
}

impl Absent<'_> {
    pub fn weights(&self, run: Run, has_run_out: bool) -> &[f64] {
        &self.weights[usize::from(has_run_out)][usize::from(run == Run::Page)]
    }

    pub fn counts_in(&self, run: Run) -> bool {
        match run {
            Run::Page => true,
            Run::Status => !self.is_excused && self.weights(run, false).iter().any(|it| *it > 0.0),
            Run::Whole => false,
        }
    }

    /// See [`Origin::Store`].
    pub fn has_stored_word(&self) -> bool {
        self.word.is_some_and(|it| it.origin == Origin::Store)
    }

    pub fn is_unseen_in(&self, run: Run) -> bool {
        self.is_missing || (self.is_draining && run == Run::Page)
    }

    /// For each sum, the part of its window that the site is known to have had records for.
    pub fn left_behind(&self, rule: &Rule, tick: Tick) -> impl Iterator<Item = f64> {
        rule.windows.iter().map(move |window| part_before(*window, tick, self.seen_through))
    }
}

/// The part of a window at `tick` that lies before `end`.
fn part_before(window: Window, tick: Tick, end: Tick) -> f64 {
    let ticks = window.ticks_at(tick.0);
    (end.0.clamp(ticks.start, ticks.end) - ticks.start) as f64 / (ticks.end - ticks.start).max(1) as f64
}

/// How much of its windows a new rule lacks, since the logs cannot fill them.
#[derive(Debug)]
pub(super) struct Young {
    /// For each sum, the mean over the sites at hand.
    pub uncovered: Vec<f64>,
    /// Whether most of those lack something, and have covered less than `unseen_for`.
    pub is_brief: bool,
    /// The sites that began to read one of its metrics later than another, and for each sum whether it lacks that metric's past.
    pub tilted: Vec<SiteId>,
    pub lacks_metric: Vec<bool>,
}

/// What one round lacks, for all its keys.
pub(in crate::monitor) struct Lacks<'a> {
    pub tick: Tick,
    /// In order.
    pub sites: Vec<Absent<'a>>,
    /// The same for those whose comeback is complete. They are apart, since most keys need no look at them.
    pub returned: Vec<Absent<'a>>,
    /// By site: its place among the `sites`, and whether it is at hand. A key may ask that of hundreds in each round.
    by_site: Vec<(Option<usize>, bool)>,
    /// When the last of its `sites` left.
    pub(super) last_left: Tick,
    /// The places of those of its `sites` that a status allows for.
    pub(super) for_status: Vec<usize>,
    /// Those of the keys whose filled values may be needed.
    pub ranges: Ranges,
    /// Whether it has no site, all have run out, and others of the fleet are heard. Its windows are then empty.
    pub are_all_dead: bool,
    /// That of the last absence to begin.
    pub serial: u64,
    /// Whether a page allows for more than a status does.
    pub has_more_for_pages: bool,
    /// What an earlier monitor last heard of each site, if this one has only just begun.
    pub former_words: &'a BTreeMap<SiteId, LastWord>,
    pub alone: Alone,
    pub count_over: &'a CountOver<'a>,
    young: Option<Young>,
    pub(super) dropped: Vec<SiteId>,
    /// The last words of the missing sites that would not have forgotten their silent keys yet.
    remembering: Vec<&'a LastWord>,
    /// The sites in the round, in order.
    pub at_hand: &'a [SiteId],
    part_of: &'a PartOf<'a>,
}

/// Gives one site's sums of one key.
type PartOf<'a> = dyn Fn(SiteId, KeyId) -> Option<Sums> + Sync + 'a;

impl<'a> Lacks<'a> {
    pub fn get(&self, site: SiteId) -> Option<&Absent<'a>> {
        Some(&self.sites[self.by_site.get(site.index())?.0?])
    }

    /// Its `sites`, and those that have returned.
    pub fn all(&self) -> impl Iterator<Item = &Absent<'a>> {
        self.sites.iter().chain(&self.returned)
    }

    pub fn is_at_hand(&self, site: SiteId) -> bool {
        self.by_site.get(site.index()).is_some_and(|(_, is_at_hand)| *is_at_hand)
    }

    pub fn part(&self, site: SiteId, key: KeyId) -> Option<Sums> {
        self.is_at_hand(site).then(|| (self.part_of)(site, key))?
    }

    pub(super) fn young(&self, run: Run) -> Option<&Young> {
        self.young.as_ref().filter(|_| run != Run::Whole)
    }

    /// Whether a missing site had a key that fires on silence, and would not have forgotten it yet. It then has no records.
    pub fn has_taken_along(&self, rule: &Rule, key: KeyId) -> bool {
        let has_it = |word: &LastWord| {
            word.sums.get(key).is_some_and(|sums| !word.may_lack_keys || sums.iter().any(|sum| *sum != 0))
                || word.floor_of(key) > Some(0.0)
        };
        self.remembering.iter().any(|word| has_it(word)) && fires_on_silence(rule)
    }
}

impl Absences {
    pub fn new(lease: u64) -> Self {
        Self { lease, ..Self::default() }
    }

    /// Goes on from the same groups' monitor from before an edit. After a new value or limit, rule 3 is decided again.
    pub fn succeed(&mut self, old: &Self, rule: &Rule, has_same_sums: bool, opens_alike: bool) {
        if has_same_sums {
            self.words.succeed(&old.words);
        }
        self.judged_without = old.judged_without.under(rule);
        self.by_site = old.by_site.iter().map(|(site, it)| (*site, self.begin(rule, *site, *it))).collect();
        self.by_site.values_mut().for_each(|absence| absence.is_of_another_rule |= !opens_alike);
    }

    /// How many sites are missing.
    pub fn missing(&self) -> usize {
        self.by_site.values().filter(|it| it.lack == Lack::All).count()
    }

    /// Numbers an absence that is new to this monitor.
    fn begin(&mut self, rule: &Rule, site: SiteId, mut absence: Absence) -> Absence {
        let is_alike = self.judged_without.is_of(rule);
        absence.was_met = self.judged_without.has(site, absence.lack);
        absence.is_of_another_rule |= absence.was_met && !is_alike;
        self.serial += 1;
        Absence { serial: if absence.was_met && is_alike { 0 } else { self.serial }, ..absence }
    }

    /// Every key has been judged without the absences up to this `serial`.
    pub fn note_met(&mut self, rule: &Rule, serial: u64) {
        let met = self.by_site.iter().filter(|(_, it)| it.serial <= serial);
        if serial > 0 {
            JudgedWithout::add(&mut self.judged_without, rule, met.map(|(site, it)| (*site, it.lack)));
        }
    }

    /// Takes note of what a round at `tick` lacks. It has the sites `at_hand`, and those have these `gaps`.
    /// If `has_sums` says that the prover has all of a site's sums again, its absence is over.
    pub fn follow(
        &mut self,
        (rule, scope, tick): (&Rule, &Scope, Tick),
        at_hand: &[SiteId],
        gaps: &BTreeMap<SiteId, Gaps>,
        has_sums: Option<&dyn Fn(SiteId) -> bool>,
    ) {
        let is_missing = |site: SiteId| at_hand.binary_search(&site).is_err();
        let holes =
            |site: SiteId| gaps.get(&site).into_iter().flat_map(Gaps::iter).filter(|gap| !gap.is_of_youth());
        let lacks = |site: SiteId| is_missing(site) || holes(site).next().is_some();
        for site in scope.members.iter().copied().filter(|site| lacks(*site)) {
            let (departure, is_missing) =
                (scope.departure(site).or(scope.excused_departure(site)), is_missing(site));
            let growing = holes(site).filter(|gap| gap.is_growing).map(|gap| gap.from).min();
            let lost = holes(site).find(|gap| gap.cause == Caveat::LostInput).map(|gap| gap.through);
            let left =
                if is_missing { departure.map(|it| it.missed) } else { growing.filter(|it| *it > Tick(0)) };
            let noticed = scope.missing_since(site).or(lost);
            self.words.use_recalled(rule, site, left.or(noticed).unwrap_or(tick));
            let word = self.words.of(site);
            let began = || holes(site).map(|gap| gap.from).filter(|from| *from > Tick(0)).min();
            // A new leader knows only roughly when a site went missing, unless its last word was stored.
            let stored = word.map(|(_, since)| since);
            let since =
                left.max(stored.filter(|_| is_missing)).or(stored).or(noticed).or_else(began).unwrap_or(tick);
            let heard = departure.filter(|_| is_missing).map(|it| it.heard.min(it.missed));
            let seen_through = heard.max(word.map(|(word, _)| word.tick)).or_else(began).unwrap_or_default();
            let lack = if is_missing { Lack::All } else { growing.map_or(Lack::Hole, |_| Lack::GrowingHole) };
            let mut absence = match self.by_site.get(&site).copied() {
                Some(old) if lack <= old.lack => Absence { lack, ..old },
                old => {
                    let new = Absence { since, left: since, seen_through, lack, ..Absence::default() };
                    let Absence { since, seen_through, is_dropped, .. } =
                        old.filter(|old| old.lack > Lack::Hole).unwrap_or(new);
                    self.begin(rule, site, Absence { since, seen_through, is_dropped, ..new })
                }
            };
            // Rule 8.
            let is_given_up = departure.is_none() && scope.excluded.binary_search(&site).is_ok();
            let has_run_out = tick >= absence.since + rule.unseen_for_ticks();
            absence.is_dropped |=
                lack > Lack::Hole && scope.is_on_maintenance(site) && (is_given_up || has_run_out);
            self.by_site.insert(site, absence);
        }
        let Some(has_sums) = has_sums else { return };
        let is_member = |site: SiteId| scope.members.binary_search(&site).is_ok();
        self.by_site.retain(|site, _| is_member(*site) && lacks(*site));
        JudgedWithout::retain(&mut self.judged_without, |site| self.by_site.contains_key(site));
        let needs_word = |site: SiteId| {
            let has_returned = |it: &Gaps| Comeback::of(rule, it, tick, self.lease) == Comeback::Complete;
            is_missing(site)
                || gaps.get(&site).is_some_and(|it| !has_returned(it) || are_long(rule, it, tick))
        };
        // A site that is back may leave again before it has sent any sums.
        self.words.retain(rule, tick, |site, word| {
            is_member(site) && (needs_word(site) || tick <= word.tick || !has_sums(site))
        });
    }

    /// What the round that it has just followed lacks. `part_of` gives the sums of one of the sites `at_hand`.
    pub fn lacks<'a>(
        &'a self,
        (rule, scope, tick): (&Rule, &Scope, Tick),
        at_hand: &'a [SiteId],
        gaps: &BTreeMap<SiteId, Gaps>,
        part_of: &'a PartOf<'a>,
    ) -> Lacks<'a> {
        let absent = |(&site, absence): (&SiteId, &'a Absence)| {
            let is_missing = at_hand.binary_search(&site).is_err();
            let word = self.words.of(site).map(|(word, _)| word);
            let holes = gaps.get(&site).filter(|_| !is_missing).map(Gaps::holes).unwrap_or_default();
            let comeback =
                if is_missing { Comeback::NotYet } else { Comeback::of(rule, &holes, tick, self.lease) };
            let weights = weights(rule, tick, (!is_missing).then_some(&holes), absence.since);
            let is_draining = holes.is_growing();
            let hole = holes.iter().find(|gap| gap.cause.kind() == GapKind::Refused && !gap.is_nameless);
            let counts = scope.members.binary_search(&site).is_ok() && !absence.is_dropped;
            (counts && (is_draining || weights[0][1].iter().any(|it| *it > 0.0))).then(|| Absent {
                site,
                is_missing,
                is_excused: is_missing && scope.excluded.binary_search(&site).is_ok(),
                is_draining,
                is_partly_dark: holes.iter().any(|gap| gap.is_growing && gap.part < Part::WHOLE),
                comeback,
                has_long_holes: are_long(rule, &holes, tick),
                is_just_back: holes.iter().any(|gap| tick < gap.through + rule.unseen_for_ticks()),
                lacks_a_window: comeback > Comeback::NotYet && lacks_a_window(rule, &holes, tick, self.lease),
                has_run_out: (is_missing || is_draining) && tick >= absence.since + rule.unseen_for_ticks(),
                absence,
                word,
                hole: hole.map(|gap| Reason::of_gap(site, &gap.cause)),
                weights,
            })
        };
        let (returned, sites): (Vec<_>, Vec<_>) =
            self.by_site.iter().filter_map(absent).partition(|it| it.comeback == Comeback::Complete);
        let is_dead = |site: &SiteId| {
            self.by_site.get(site).is_some_and(|it| tick >= it.since + rule.unseen_for_ticks())
        };
        let remembering = |site: &SiteId| {
            let is_recent = tick < self.by_site.get(site)?.since + memory_ticks(rule);
            Some(self.words.of(*site).filter(|_| is_recent && rule.key_limits.forget_after_ticks > 0)?.0)
        };
        let last = sites.last().map(|it| it.site).max(at_hand.last().copied());
        let mut by_site = vec![(None, false); last.map_or(0, |it| it.index() + 1)];
        sites.iter().enumerate().for_each(|(nth, it)| by_site[it.site.index()].0 = Some(nth));
        at_hand.iter().for_each(|site| by_site[site.index()].1 = true);
        Lacks {
            by_site,
            last_left: sites.iter().map(|it| it.left).max().unwrap_or_default(),
            alone: Alone::new(),
            count_over: &|_, _| None,
            tick,
            serial: self.serial,
            has_more_for_pages: !rule.is_incoming
                && (sites.iter().chain(&returned))
                    .any(|it| it.is_excused || it.is_draining || it.weights[0][0] != it.weights[0][1]),
            for_status: sites.iter().positions(|it| it.counts_in(Run::Status)).collect(),
            ranges: Ranges::default(),
            sites,
            returned,
            are_all_dead: at_hand.is_empty()
                && scope.are_others_heard
                && scope.missing == scope.members
                && scope.members.iter().all(is_dead),
            former_words: self.words.former(),
            young: young(rule, tick, at_hand, gaps),
            dropped: self.by_site.iter().filter(|(_, it)| it.is_dropped).map(|(site, _)| *site).collect(),
            remembering: scope.missing.iter().filter_map(remembering).collect(),
            at_hand,
            part_of,
        }
    }
}

/// See [`Absent::weights`]. A site that has been unseen `since` is missing, or has these `holes`.
fn weights(rule: &Rule, tick: Tick, holes: Option<&Gaps>, since: Tick) -> Weights {
    let each = |weight: &dyn Fn(Window) -> f64| {
        let alike = rule.windows.chunk_by(PartialEq::eq);
        SmallVec::from_iter(alike.flat_map(|it| std::iter::repeat_n(weight(it[0]), it.len())))
    };
    let Some(holes) = holes else {
        let (all, dead) = (each(&|_| 1.0), each(&|window| part_before(window, tick, since)));
        return [[all.clone(), all], [dead.clone(), dead]];
    };
    let for_page = |holes: &Gaps| {
        each(&|window| {
            let uncovered = holes.uncovered(window, tick);
            uncovered.unseen + uncovered.refused
        })
    };
    let (lost, closed) =
        (each(&|it| holes.uncovered(it, tick).unseen), holes.iter().filter(|gap| !gap.is_growing));
    [[lost.clone(), for_page(holes)], [lost, for_page(&closed.cloned().collect())]]
}

fn young(rule: &Rule, tick: Tick, at_hand: &[SiteId], gaps: &BTreeMap<SiteId, Gaps>) -> Option<Young> {
    let (mut uncovered, mut brief) = (vec![0.0; rule.windows.len()], 0);
    let (mut tilted, mut lacks_metric) = (Vec::new(), vec![false; rule.windows.len()]);
    for (site, gaps) in gaps
        .iter()
        .filter(|(site, it)| at_hand.binary_search(site).is_ok() && it.iter().any(Gap::is_of_youth))
    {
        let gaps = Gaps::from_iter(gaps.iter().filter(|gap| gap.is_of_youth()).cloned());
        for (metric, through) in gaps.iter().filter_map(|gap| Some((gap.cause.metric()?, gap.through))) {
            let each = izip!(&mut lacks_metric, &rule.windows, rule.sums_of_metric(metric));
            each.for_each(|(lacks, window, is_fed)| {
                *lacks |= is_fed && window.ticks_at(tick.0).start <= through.0
            });
            tilted.extend((tilted.last() != Some(site)).then_some(*site));
        }
        let mut is_brief = false;
        for (all, window) in uncovered.iter_mut().zip(&rule.windows) {
            let own = gaps.uncovered(*window, tick).unseen;
            *all += own;
            is_brief |= own > 0.0 && (1.0 - own) * (window.ticks as f64) < rule.unseen_for_ticks() as f64;
        }
        brief += usize::from(is_brief);
    }
    uncovered.iter().any(|it| *it > 0.0).then_some(())?;
    uncovered.iter_mut().for_each(|all| *all /= at_hand.len() as f64);
    Some(Young { uncovered, is_brief: 2 * brief > at_hand.len(), tilted, lacks_metric })
}
