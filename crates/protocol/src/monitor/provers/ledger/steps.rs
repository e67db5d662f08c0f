//! The steps of a round: which sites are directed next, and for how long the round waits for them.

use std::collections::BTreeMap;
use std::sync::Arc;

use smallvec::SmallVec;

use super::findings::has_records;
use super::proof::KeyTally;
use super::unsent::{Draft, ModeWish, Unsent};
use super::{Attempt, LedgerProver, NEWS_MS, Phase};
use crate::message::ledger::{Bucket, KeyId, Mode, Statement};
use crate::timing::{BEAT_TICKS, PATIENCE_MS, PROMISE_MS};
use crate::{Now, SiteId};

/// A step is large if having every site push what is open would take more directives than this.
const LARGE_STEP: usize = 500_000;

/// With more than this, it cannot end within the 3 s deadline.
const HOPELESS_STEP: usize = 4_000_000;

/// With the 3 s deadline, more names than this are shared out among a few of each key's sites.
const MANY_NAMES: usize = 500;
const NAMING_SITES: usize = 8;

/// Workers choose the sites for so many names at a time.
const NAMES_AHEAD: usize = 1 << 14;

/// When more keys than this are open, few are across. If there is time, their names are asked for once that is known.
const MOST_NAMED_AHEAD: usize = 30_000;

/// Under a long `for`, so many steps of a round may ask only the sites that the policy picks. Otherwise one may. From
/// the next step on, every site pushes what is open.
const SLOW_CHEAP_STEPS: u32 = 5;

/// With the 3 s deadline, there is time for a cheaper step only this long after the end of the round's tick.
const CHEAP_STEP_MS: u64 = 2 * NEWS_MS;

/// It is taken later too if the full one would need so many directives. All that every site pushes makes the next rounds
/// later still. More are a storm, which that step would not prove.
const WORTH_A_LATE_STEP: std::ops::Range<usize> = 50_000..1_000_000;

/// After this many more, a site that has yet to do as it was asked is left out of the round.
const FULL_STEPS: u32 = 5;

/// With more buckets open than this, sites that have just joined the round get a step of their own.
pub(super) const MANY_OPEN: usize = 200;

/// With the 3 s deadline, the first step does not wait for the updates of the last site in so many.
const STRAGGLERS: usize = 16;

/// What stands in the way of closing a round.
#[derive(Clone, Debug, Default)]
pub(super) struct Obstacles {
    /// In order.
    pub open: Vec<Bucket>,
    /// The keys that are across or may be, and have no name yet.
    pub names: Vec<KeyId>,
    /// Whether some keys need a cut, which takes every site's word on the round's tick.
    pub needs_cut: bool,
    /// The buckets that fire on floors, and whose values are to be restated. The round does not wait for those.
    pub stale: Vec<Bucket>,
    /// How many directives it would take to have every site push what is open.
    pub directives: usize,
    /// The sites that are to be asked first, since they have missed what the others were asked.
    pub newcomers: Vec<SiteId>,
    /// If some open buckets [can wait](super::deferral), those that cannot.
    pub pressing: Option<Vec<Bucket>>,
}

impl Obstacles {
    pub fn is_large(&self) -> bool {
        self.directives > LARGE_STEP && self.newcomers.is_empty()
    }
}

impl LedgerProver {
    /// Adds the buckets that are open to what a survey has found.
    pub(super) fn with_open_buckets(&self, mut lacks: Obstacles) -> Obstacles {
        lacks.open.extend(&self.open);
        lacks.open.sort_unstable();
        lacks.open.dedup();
        lacks.directives =
            self.book.map_buckets(&lacks.open, |it| *it, |it| self.tally(*it).with_floors).into_iter().sum();
        let is_new =
            |site: &SiteId| self.veterans.get(site) != self.feeds.get(site).map(|it| it.id()).as_ref();
        if self.open.len() > MANY_OPEN {
            let newcomers = Vec::from_iter(self.panel.sites().iter().copied().filter(is_new));
            let spares_others = 2 * newcomers.len() <= self.panel.sites().len()
                && lacks.directives > newcomers.len() * lacks.open.len();
            lacks.newcomers = if spares_others { newcomers } else { Vec::new() };
        }
        lacks
    }

    pub(super) fn needs_step(&self, attempt: Attempt, lacks: &Obstacles) -> bool {
        !lacks.open.is_empty()
            // A leader that has no pause between its rounds can send releases only in a step.
            || (attempt.steps == 0 && self.hold.owes_releases() && self.pushed.len() > MANY_OPEN)
            || (lacks.needs_cut && self.silent_sites().next().is_some())
            || (!lacks.names.is_empty() && attempt.steps < self.cheap_steps() + FULL_STEPS)
    }

    /// Whether a round with the 3 s deadline waits for this site, and for hardly any other. In a first round, only a stream
    /// that goes on from a copy is known to be small.
    pub(super) fn waits_only_for_few_with(&self, site: SiteId) -> bool {
        let few = self.feeds.len().div_ceil(STRAGGLERS);
        !self.cadence.is_slow
            && (self.rounds > 0 || self.feeds.get(&site).is_some_and(|it| it.recorder().has_copy()))
            && self.owing().nth(few).is_none()
            && self.owing().any(|(it, _)| it == site)
    }

    /// Whether the step that asks only some sites can be taken while the last few updates are awaited. On a lossy network
    /// some always are, until there is no time left for it.
    pub(super) fn may_step_ahead(&self, now: Now, attempt: Attempt) -> bool {
        let age_ms = now.unix_ms.saturating_sub(self.tick.end_ms());
        !self.cadence.is_slow
            && (self.rounds > 0 && attempt.steps == 0 && !attempt.is_judged)
            && age_ms >= NEWS_MS
            && self.owing().count() * STRAGGLERS <= self.feeds.len()
            && self.owing().all(|(site, _)| self.feeds[&site].owes_reply().is_none())
            && self.panel.sites().iter().all(|site| self.feeds.get(site).is_some_and(|it| it.is_present))
    }

    /// The buckets that are open, and how many steps the round has taken, if sites are about to be directed and the
    /// policy may advise on that.
    pub fn turn(&self) -> Option<(&[Bucket], u32)> {
        match &self.phase {
            Phase::Directing(attempt, lacks)
                if attempt.steps <= self.cheap_steps()
                    && lacks.newcomers.is_empty()
                    && !self.family.member.is_offering() =>
            {
                Some((&lacks.open, attempt.steps))
            }
            _ => None,
        }
    }

    /// Whether steps that ask only some sites would take longer than the directives that they spare.
    /// Keys with an alert go to every site in any case.
    pub fn gains_little_by_cheap_steps(&self) -> bool {
        self.is_pressed() && self.open.len() * self.panel.sites().len() <= LARGE_STEP
    }

    /// How many steps of a round may ask only some sites.
    pub fn cheap_steps(&self) -> u32 {
        if self.has_long_rounds() { SLOW_CHEAP_STEPS } else { 1 }
    }

    /// Whether there is time for many steps before the next round. Under a short lease even a slow rule has none.
    fn has_long_rounds(&self) -> bool {
        self.cadence.is_slow && self.cadence.interval > BEAT_TICKS
    }

    /// How many fresh rounds have closed, if the last has and no query is under way.
    pub fn idle_after(&self) -> Option<u64> {
        (matches!(self.phase, Phase::Closed) && self.query.is_none()).then_some(self.rounds)
    }

    /// Drafts the directives that have been advised, together with all that the round lacks.
    pub(super) fn take_step(&mut self, now: Now, mut advised: Vec<(Vec<SiteId>, ModeWish)>) {
        self.ration_releases(&mut advised);
        let (attempt, lacks) = match std::mem::replace(&mut self.phase, Phase::Closed) {
            Phase::Directing(attempt, lacks) => (attempt, lacks),
            phase => {
                self.phase = phase;
                return advised.into_iter().for_each(|(sites, wish)| self.unsent.add(sites, wish));
            }
        };
        if !lacks.newcomers.is_empty() {
            return self.direct_newcomers(attempt, lacks);
        }
        let is_of_use = |(sites, wish): &(Vec<SiteId>, ModeWish)| {
            !sites.is_empty()
                && wish.mode == Mode::Push
                && wish.buckets.iter().any(|bucket| lacks.open.binary_search(bucket).is_ok())
        };
        let patient_until_ms =
            self.cheap_step_end_ms(now, attempt, &lacks).filter(|_| advised.iter().any(is_of_use));
        let is_cheap = patient_until_ms.is_some();
        let steps = if is_cheap { attempt.steps + 1 } else { self.cheap_steps().max(attempt.steps + 1) };
        if !is_cheap && !attempt.is_judged {
            self.phase = Phase::Gathering(Attempt { steps: self.cheap_steps(), ..attempt });
            return;
        }
        let needs_every_reply = self.open.is_empty();
        self.phase = Phase::Gathering(Attempt { steps, patient_until_ms, needs_every_reply, ..attempt });
        let mut unsent = Unsent { is_awaited: true, ..Unsent::default() };
        let except: Arc<[Bucket]> = if is_cheap { [].into() } else { lacks.open[..].into() };
        advised
            .into_iter()
            .for_each(|(sites, wish)| unsent.add(sites, ModeWish { except: except.clone(), ..wish }));
        if !is_cheap {
            self.departures.note_full_step(&lacks.open);
            if !self.cadence.is_slow && lacks.directives >= WORTH_A_LATE_STEP.end {
                self.hold_sites(now);
            }
            let has_replied = |site: &SiteId| self.feeds[site].owes_reply().is_none();
            let sites = self.panel.sites().iter().copied().filter(has_replied).collect();
            let wish = ModeWish { buckets: lacks.open.clone(), mode: Mode::Push, except: [].into() };
            unsent.add(self.sites_to_direct(sites, &lacks.open, Mode::Push), wish);
        }
        // An open key may turn out to be across, and with the 3 s deadline there is no time to ask again.
        let may_need_cut = lacks.needs_cut || (!self.cadence.is_slow && !lacks.open.is_empty());
        if may_need_cut && !is_cheap {
            self.silent_sites().for_each(|site| _ = unsent.directions.entry(site).or_default());
        }
        self.ask_for_names(&mut unsent.directions, &lacks, attempt.steps, is_cheap);
        let is_too_late = |site: &SiteId, _: &mut _| {
            self.feeds[site].terms().from > self.tick || attempt.steps >= self.cheap_steps() + FULL_STEPS
        };
        for (site, _) in Vec::from_iter(unsent.directions.extract_if(.., is_too_late)) {
            self.leave_out_of_round(site);
        }
        if is_cheap {
            // Otherwise these sites would get a second order for those.
            let sites =
                self.sites_to_direct(unsent.directions.keys().copied().collect(), &lacks.stale, Mode::Push);
            unsent.add(sites, ModeWish { buckets: lacks.stale.clone(), mode: Mode::Push, except: [].into() });
        } else {
            self.defer_replies(&mut unsent, &lacks);
        }
        self.unsent = unsent;
        if !is_cheap && !needs_every_reply {
            self.ask_for_stale_keys(lacks.stale);
        }
    }

    /// Has them pushed, unless that has been asked for in this round already.
    pub(super) fn ask_for_stale_keys(&mut self, buckets: Vec<Bucket>) {
        if !buckets.is_empty() && std::mem::replace(&mut self.refreshed, self.tick) != self.tick {
            let sites = self.sites_to_direct(self.panel.sites().to_vec(), &buckets, Mode::Push);
            self.unsent.add(sites, ModeWish { buckets, mode: Mode::Push, except: [].into() });
        }
    }

    /// A site that joins opens every key that the others push, or state firing floors for. Its own sums close those again.
    fn direct_newcomers(&mut self, attempt: Attempt, Obstacles { open, newcomers, .. }: Obstacles) {
        self.veterans.extend(newcomers.iter().map(|site| (*site, self.feeds[site].id())));
        self.phase = Phase::Gathering(Attempt { patient_until_ms: None, needs_every_reply: true, ..attempt });
        let sites = self.sites_to_direct(newcomers, &open, Mode::Push);
        self.unsent = Unsent { is_awaited: true, ..Unsent::default() };
        self.unsent.add(sites, ModeWish { buckets: open, mode: Mode::Push, except: [].into() });
    }

    /// Until when the round would wait for a step that asks only some sites, if it has the time for one.
    pub(super) fn cheap_step_end_ms(&self, now: Now, attempt: Attempt, lacks: &Obstacles) -> Option<u64> {
        // Asking every site for all that is open would then cost more time than it spares, in this round and the next.
        let is_too_large = lacks.is_large()
            && (self.cadence.is_slow
                || self.rounds == 0
                || attempt.passed > 0
                || lacks.directives > HOPELESS_STEP);
        let is_worth_the_time = self.rounds > 0 && WORTH_A_LATE_STEP.contains(&lacks.directives);
        let has_time = self.has_long_rounds()
            || is_too_large
            || is_worth_the_time
            || now.unix_ms <= self.tick.end_ms() + CHEAP_STEP_MS;
        let end_ms = match self.rounds {
            _ if is_too_large => now.steady_ms + PROMISE_MS,
            // Clients get no status meanwhile, so all such steps together get the time of one.
            0 if self.is_handed_over => attempt.patient_until_ms.unwrap_or(now.steady_ms + PATIENCE_MS),
            // Nobody lends yet, so it is worth waiting for the large sites.
            0 => now.steady_ms + self.cadence.first_patience_ms(),
            _ => now.steady_ms + PATIENCE_MS,
        };
        (has_time && attempt.steps < self.cheap_steps() && now.steady_ms < end_ms).then_some(end_ms)
    }

    fn leave_out_of_round(&mut self, site: SiteId) {
        self.feeds.entry(site).and_modify(|feed| feed.skipped = Some(self.tick));
    }

    /// Each name is asked of one site, if possible of one that gets an order anyway. That of an open key is asked for ahead,
    /// which spares a round trip if the key is across.
    fn ask_for_names(
        &self,
        directions: &mut BTreeMap<SiteId, Draft>,
        lacks: &Obstacles,
        steps: u32,
        is_cheap: bool,
    ) {
        let holders = |bucket: Bucket| self.book.holders(bucket).filter(|site| self.panel.has(*site));
        // A row of zeros may outlast its key's name.
        let has_name = |site: &SiteId, id| self.row_at(*site, id).is_some_and(|sums| has_records(&sums));
        let is_in_haste = !self.cadence.is_slow && (self.rounds > 0 || !is_cheap);
        let open = if is_in_haste || lacks.open.len() <= MOST_NAMED_AHEAD { &lacks.open[..] } else { &[] };
        self.ask_each(
            directions,
            open,
            |bucket| *bucket,
            |directions, &bucket| {
                if self.named.has_any(self.hashing.ids(bucket)) {
                    return [None; 2];
                }
                // If what is pushed of it is across already, it is worth an order of its own.
                let of_storm = || {
                    let tally = (!self.cadence.is_slow).then(|| self.tally(bucket))?;
                    let id = tally.keys.iter().find(|key| self.is_notable(key))?.id;
                    holders(bucket).find(|site| has_name(site, id))
                };
                let is_asked = |site: &SiteId| {
                    directions.contains_key(site)
                        && !matches!(self.book.cell(bucket, *site), Some(Statement::Lends { floor: 0, .. }))
                };
                let first = holders(bucket).find(is_asked).or_else(of_storm);
                // In a large storm some keys share a bucket, and the other's name would take one more step.
                let of_other_key = |first: SiteId| {
                    (!self.cadence.is_slow && self.book.only_id(bucket).is_none()).then_some(())?;
                    let is_left = |key: &&KeyTally| !has_name(&first, key.id) && self.is_notable(key);
                    let id = self.tally(bucket).keys.iter().find(is_left)?.id;
                    holders(bucket).find(|site| has_name(site, id))
                };
                [first, first.and_then(of_other_key)]
            },
        );
        let ids = Vec::from_iter(lacks.names.iter().copied().enumerate());
        self.ask_each(
            directions,
            &ids,
            |(_, id)| self.hashing.bucket(*id),
            |directions, &(nth, id)| {
                let bucket = self.hashing.bucket(id);
                let is_stated = holders(bucket).any(|site| has_name(&site, id));
                // A site may have the key on its sheet, and nothing to state of it.
                let on_sheets =
                    || self.family.member.parts(bucket, id).filter(|_| !is_stated).into_iter().flatten();
                let holders = || holders(bucket).chain(on_sheets().map(|(site, _)| site));
                let is_named = is_stated || on_sheets().next().is_some();
                let will_do = |site: &SiteId| {
                    if is_named { has_name(site, id) } else { self.row_at(*site, id).is_some() }
                };
                let asked = if lacks.names.len() > MANY_NAMES && !self.cadence.is_slow {
                    let some: SmallVec<[SiteId; NAMING_SITES]> = holders().take(NAMING_SITES).collect();
                    some.get(nth % some.len().max(1)).copied().filter(will_do)
                } else {
                    holders().find(|site| directions.contains_key(site) && will_do(site))
                };
                // Sites are often restarted in the order of their ids, so once some have left, the steps ask at each end in turn.
                let from_last = self.departures.are_any() && steps.is_multiple_of(2);
                let any =
                    || if from_last { holders().filter(will_do).last() } else { holders().find(will_do) };
                // Under a long `for` it can wait for a later step, in which its site may get an order.
                let first = asked.or_else(|| any().filter(|_| !is_cheap || !self.cadence.is_slow));
                // One that has failed to give it must not be the only one to be asked again.
                let all = if steps > self.cheap_steps() + 1 {
                    holders().filter(will_do).collect()
                } else {
                    Vec::new()
                };
                [first, all.get(steps as usize % all.len().max(1)).copied()]
            },
        );
    }

    /// Asks the sites that `choose` picks for the names in each item's bucket. Workers choose ahead, and that holds for as
    /// long as no further site gets a direction.
    fn ask_each<T: Sync>(
        &self,
        directions: &mut BTreeMap<SiteId, Draft>,
        items: &[T],
        bucket: impl Fn(&T) -> Bucket + Sync,
        choose: impl Fn(&BTreeMap<SiteId, Draft>, &T) -> [Option<SiteId>; 2] + Sync,
    ) {
        for items in items.chunks(NAMES_AHEAD) {
            let (directed, ahead) =
                (directions.len(), self.book.map_buckets(items, &bucket, |it| choose(directions, it)));
            for (item, ahead) in items.iter().zip(ahead) {
                let sites = if directions.len() == directed { ahead } else { choose(directions, item) };
                for site in sites.into_iter().flatten() {
                    directions.entry(site).or_default().names.push(bucket(item));
                }
            }
        }
    }
}
