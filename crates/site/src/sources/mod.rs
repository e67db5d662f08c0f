//! Which time a site's input covers. No I/O and no clock.
//!
//! A **source** is a shipper that gives a name, and says with each request which interval it has covered. A **hole** is a
//! stretch that a source has not covered. All input with no name is one more source, whose only holes are the site's own downtime.
//! A rule has a gap wherever the holes together lack more than `source_tolerance` of its records.

mod customers;
mod holes;
mod kinds;
mod listing;
mod namesakes;
mod notice;
mod rule_gaps;
mod saved;
mod shares;
mod source;
mod tally;
#[cfg(test)]
mod tests;
mod transit;
mod turned_away;
mod weights;

use std::collections::{BTreeMap, VecDeque};

use safezone_protocol::source_lists::MAX_SOURCES;
use safezone_protocol::{Now, TICK_MS, Tick};
use safezone_rules::RuleSet;
use serde::{Deserialize, Serialize};

pub use self::customers::KeyCounts;
use self::customers::{Customers, Lagging};
use self::holes::Hole;
pub use self::listing::Progress;
pub use self::notice::{Claim, Notice, State};
pub use self::saved::{FILE, Start};
use self::shares::Shares;
use self::source::{ProcessId, Source};
use self::transit::Transit;
use self::turned_away::TurnedAway;
pub use self::weights::Lines;
use self::weights::Weights;

/// The id of the input that names no source.
const NAMELESS: u64 = 0;
/// Ages are rounded, and requests take a moment. Intervals that are no further apart than this leave no hole.
const SLACK_TICKS: u64 = 3;
/// Older holes are forgotten.
const MAX_HOLES: usize = 4_096;
const MAX_OLD_HOLES: usize = 512;
/// Requests wait for their tick to be sealed, unless there are more than this, or the time has been set back by more than this.
const MAX_PENDING: usize = 65_536;
const MAX_AHEAD_TICKS: u64 = 600;
/// With so many batches in a window, one more or less moves a steady total by 2% at most.
const BATCHES_IN_A_WINDOW: u64 = 50;
/// No source is asked to send more often.
const SHORTEST_INTERVAL_MS: u64 = 1_000;

/// The longest interval at which a source's batches give a steady value for steady input.
pub fn longest_interval_ms(shortest_window_ms: u64) -> u32 {
    (shortest_window_ms / BATCHES_IN_A_WINDOW).max(SHORTEST_INTERVAL_MS).try_into().unwrap_or(u32::MAX)
}

/// What one request has brought.
#[derive(Clone, Debug, Default)]
pub struct Delivery {
    /// What it says of its source, if it names one.
    pub claim: Option<Claim>,
    /// Its batch, unless it has none, repeats an earlier one, or is a named source's and outside every window.
    pub lines: Option<Lines>,
    /// Whether it has a batch, counted or not.
    pub has_batch: bool,
    /// Whether that had records, which were dropped since its named source's interval is outside every window.
    pub is_dropped: bool,
    /// How long before its arrival that is dated.
    pub age_ticks: u64,
    /// The shipper has lost records of the last so many ticks.
    pub lost_ticks: Option<u64>,
}

/// A delivery whose batch is not in a sealed tick yet. Until then its interval must not count as covered.
#[derive(Clone, Debug)]
struct Pending {
    tick: Tick,
    source: u64,
    /// Whether its interval begins where its process's last one ended.
    goes_on: bool,
    delivery: Delivery,
}

/// The input that names no source.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Nameless {
    /// Over the time in which the site was running.
    weights: Weights,
    downtime: Option<Downtime>,
    /// When its last batch with records came, and how many that had.
    #[serde(default)]
    last_batch: (Tick, u64),
}

/// The site was down or paused, and has had no nameless batch since.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Downtime {
    after: Tick,
    woke: Tick,
    shares: Shares,
}

/// The sources of one site.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sources {
    by_name: BTreeMap<String, Source>,
    last_id: u64,
    /// The last processes of the sources that have been retired. One that goes on from those has no place to take.
    #[serde(default)]
    retired: VecDeque<ProcessId>,
    nameless: Nameless,
    /// As of the last sealed tick.
    #[serde(default)]
    log: Option<kinds::Log>,
    /// Whether scraped series have outnumbered that log's lines for a lease.
    #[serde(skip)]
    is_log_outnumbered: bool,
    /// The oldest is first.
    holes: VecDeque<Hole>,
    /// Those that are in no rule's window. An edit may bring them into one.
    #[serde(default)]
    old_holes: VecDeque<Hole>,
    /// The first tick that any input covers.
    first_input: Option<Tick>,
    /// The same for each metric that some source reads.
    metrics: BTreeMap<String, Tick>,
    /// By the shortest window of a rule.
    turned_away: BTreeMap<u64, TurnedAway>,
    /// If the saved list was lost or out of date: since when the site has waited for the coordinators' copy.
    #[serde(default)]
    unlisted_since: Option<Tick>,
    /// When this disk began with no list, until a leader has heard of it.
    #[serde(default)]
    new_since: Option<Tick>,
    /// The last tick that was sealed.
    tick: Tick,
    /// Whether a window lacked acknowledged input then.
    #[serde(skip)]
    has_lost_input: bool,
    /// Whether a leader is expected, as it is by a site's daemon.
    #[serde(skip)]
    expects_leader: bool,
    #[serde(skip)]
    customers: Customers,
    /// As of the last sealed tick.
    #[serde(skip)]
    lagging: Lagging,
    #[serde(skip)]
    pending: VecDeque<Pending>,
    #[serde(skip)]
    rules_digest: Option<u64>,
    #[serde(skip)]
    saving: saved::Progress,
}

/// A source has covered the ticks after one and through another. True if that has opened or changed a hole.
fn cover(holes: &mut VecDeque<Hole>, source: &mut Source, after: Tick, through: Tick) -> bool {
    if after >= through {
        return false;
    }
    let is_filled =
        |it: &Hole| it.source == source.id && !it.is_loss && it.after < through && after < it.through;
    let fills = after < source.covered && holes.iter().any(is_filled);
    if fills {
        let (filled, others): (VecDeque<_>, _) = std::mem::take(holes).into_iter().partition(is_filled);
        *holes = others;
        let left = filled.into_iter().flat_map(|hole| hole.without(after, through));
        holes.extend(left.filter(|hole| hole.through.since(hole.after) > SLACK_TICKS));
    }
    let skips = after > source.covered + SLACK_TICKS;
    if skips {
        let shares = source.shares.clone();
        holes.push_back(Hole {
            source: source.id,
            after: source.covered,
            through: after,
            is_loss: false,
            shares,
        });
    }
    if through > source.covered {
        source.advance(through);
    }
    fills || skips
}

impl Sources {
    /// Puts a request that arrives now into the fleet's time. `None` if its source is new, and there are too many.
    ///
    /// A shipper that gives a Unix time has either the fleet's time or this machine's, which is `wall_ms`.
    pub fn read(&self, notice: Notice, now: Now, wall_ms: u64, has_batch: bool) -> Option<Claim> {
        let (name, shipper) = notice.holder();
        let known = self.held_by(name, shipper);
        (known.is_some() || self.by_name.len() < MAX_SOURCES).then_some(())?;
        let transit = known.and_then(|(_, source)| source.holder.as_ref()?.transit);
        let delay_ms =
            transit.zip(notice.sample(now)).map_or(0, |(transit, sample)| transit.delay_ms(sample));
        Some(notice.into_claim(now, delay_ms, now.unix_ms.min(wall_ms), has_batch))
    }

    /// Notes a request whose batch, if it has one, is durable with this stamp.
    pub fn hear(&mut self, tick: Tick, delivery: Delivery) {
        let (mut id, mut goes_on) = (NAMELESS, false);
        if let Some(claim) = &delivery.claim {
            let listed = self.enter(claim);
            let source = self.by_name.get_mut(&listed).expect("it has just been entered");
            (id, source.heard, source.site_away_ticks) = (source.id, source.heard.max(claim.sent), 0);
            source.last_batch = source.last_batch.max(claim.batch_number);
            if let Some((holder, sample)) = source.holder.as_mut().zip(claim.clock) {
                let transit = holder.transit.get_or_insert(Transit::new(sample));
                transit.note(sample);
                let covers = claim.state != State::Down && claim.from < Some(claim.to());
                goes_on = covers && transit.goes_on(sample, SLACK_TICKS * TICK_MS);
            }
        }
        self.pending.push_back(Pending { tick, source: id, goes_on, delivery });
        if self.pending.len() > MAX_PENDING {
            self.take_in(Tick(u64::MAX));
        }
    }

    /// Takes in the requests whose batches are in the sums at `tick`.
    fn take_in(&mut self, tick: Tick) {
        let is_due = |it: &Pending| it.tick <= tick || it.tick.since(tick) > MAX_AHEAD_TICKS;
        let (due, later): (VecDeque<_>, _) = std::mem::take(&mut self.pending).into_iter().partition(is_due);
        self.pending = later;
        due.into_iter().for_each(|pending| self.apply(pending));
        self.holes.drain(..self.holes.len().saturating_sub(MAX_HOLES));
    }

    fn apply(&mut self, Pending { tick, source: id, goes_on, delivery }: Pending) {
        let Delivery { claim, lines, has_batch, is_dropped, age_ticks, lost_ticks } = delivery;
        let is_nameless = claim.is_none();
        if let Some(lines) =
            lines.as_ref().filter(|_| claim.as_ref().is_some_and(|it| !it.metrics.is_empty()))
        {
            self.note_series(lines.accepted);
        }
        self.saving.has_heard = true;
        let (weights, first) = match &claim {
            Some(claim) => {
                let Some(name) = self.apply_claim(id, claim, goes_on, lines.is_some() || !has_batch) else {
                    return;
                };
                if let Some(after) = claim.from.filter(|_| is_dropped) {
                    let (after, through) = (after.min(claim.to() - 1), claim.to());
                    self.keep_old(Hole { source: id, after, through, is_loss: false, shares: Shares::new() });
                    self.note_news();
                }
                let weights = &mut self.by_name.get_mut(&name).expect("it is listed").weights;
                // A shipper that sends its records with no name, and only its heartbeats with one, has no weights.
                if has_batch || claim.from.is_some() {
                    weights.get_or_insert_default();
                }
                (weights.as_mut(), (claim.state != State::Down).then(|| claim.from.unwrap_or(claim.to())))
            }
            None => {
                let has_records = lines.as_ref().is_some_and(|it| it.accepted > 0);
                if has_records && !self.nameless.weights.has_records() {
                    self.note_news();
                }
                if let Some(lines) = lines.as_ref().filter(|_| has_records) {
                    self.note_nameless_batch(tick, lines.accepted);
                }
                if self.nameless.downtime.as_ref().is_some_and(|it| has_batch && tick >= it.woke) {
                    self.end_downtime(tick);
                }
                (Some(&mut self.nameless.weights), has_records.then(|| tick - age_ticks))
            }
        };
        let usual = weights.as_ref().map_or(0.0, |it| it.records_per_tick());
        let lines = lines.unwrap_or_default();
        weights.into_iter().for_each(|weights| weights.add(&lines));
        lines.keys.iter().for_each(|keys| self.customers.add(tick, id, keys, &self.lagging));
        for (window_ticks, turned_away) in &mut self.turned_away {
            // A named source's old batch leaves its newer time uncovered. Nothing else shows that a nameless one is behind.
            turned_away.add(tick, id, &lines, is_nameless && age_ticks >= *window_ticks, usual);
        }
        if first.is_some_and(|first| self.first_input.is_none_or(|known| first < known)) {
            self.first_input = first;
            self.note_news();
        }
        if let Some(lost_ticks) = lost_ticks {
            self.note_loss(self.loser(id), tick - lost_ticks.max(1), tick);
        }
    }

    /// Gives the name of its source, unless that has been retired. An interval `is_weighed` if its records were counted.
    fn apply_claim(&mut self, id: u64, claim: &Claim, goes_on: bool, is_weighed: bool) -> Option<String> {
        let own = self.held_by(&claim.name, claim.shipper.as_deref()).filter(|(_, it)| it.id == id);
        let name = own.or_else(|| self.by_name.iter().find(|(_, it)| it.id == id))?.0.clone();
        let source = self.by_name.get_mut(&name)?;
        let mut is_news = (source.state, &source.metrics) != (claim.state, &claim.metrics);
        (source.state, source.is_leaving, source.every_ticks) =
            (claim.state, claim.is_leaving, claim.every_ticks);
        source.trail_ticks = claim.trail_ticks;
        source.metrics.clone_from(&claim.metrics);
        if claim.state != State::Down {
            let (from, to) = (claim.from.unwrap_or(source.covered), claim.to());
            let unsaved_through = source.holder.as_ref().map_or(Tick(0), |it| it.unsaved_through);
            if from < to {
                source.covered = source.covered.max(if goes_on { from } else { from.min(unsaved_through) });
            }
            if let Some(weights) = source.weights.as_mut().filter(|_| is_weighed) {
                weights.cover(to.since(from), to.since(from.max(source.covered)));
            }
            is_news |= cover(&mut self.holes, source, from, to);
            for metric in &claim.metrics {
                self.metrics
                    .entry(metric.clone())
                    .and_modify(|first| *first = from.min(*first))
                    .or_insert(from);
            }
        }
        if claim.is_leaving {
            self.note_departure();
        }
        if is_news {
            self.note_news();
        }
        Some(name)
    }

    /// A source has left, so those that are behind stand for more of what remains.
    fn note_departure(&mut self) {
        self.by_name.values_mut().for_each(|it| it.has_lost_peers |= !it.shares.is_empty());
    }

    /// Keeps a hole that no rule reaches. It is weighed afresh if one comes to.
    fn keep_old(&mut self, hole: Hole) {
        let last = self.old_holes.iter_mut().rfind(|it| it.source == hole.source);
        match last.filter(|it| (it.after..=it.through + SLACK_TICKS).contains(&hole.after)) {
            Some(last) => last.through = last.through.max(hole.through),
            None => self.old_holes.push_back(Hole { shares: Shares::new(), ..hole }),
        }
        self.old_holes.drain(..self.old_holes.len().saturating_sub(MAX_OLD_HOLES));
    }

    fn recall_old_holes(&mut self) {
        self.old_holes.append(&mut self.holes);
        self.holes = std::mem::take(&mut self.old_holes);
    }

    fn note_loss(&mut self, source: u64, after: Tick, through: Tick) {
        let is_same = |it: &&mut Hole| it.source == source && it.is_loss && it.through >= after;
        if let Some(known) = self.holes.iter_mut().rfind(is_same) {
            (known.after, known.through) = (known.after.min(after), known.through.max(through));
        } else {
            tracing::warn!(from_tick = %after, "a shipper has lost records or cannot read them; its log says why");
            self.holes.push_back(Hole { source, after, through, is_loss: true, shares: Shares::new() });
        }
        self.note_news();
    }

    /// The site was down or paused from one tick to another.
    pub fn note_downtime(&mut self, after: Tick, woke: Tick) {
        self.by_name.values_mut().for_each(|it| it.site_away_ticks += woke.since(after.max(it.heard)).max(1));
        if self.nameless.weights.has_records() {
            let earlier =
                self.nameless.downtime.get_or_insert(Downtime { after, woke, shares: Shares::new() });
            (earlier.after, earlier.woke) = (earlier.after.min(after), woke);
            self.note_news();
        }
        self.tick = self.tick.max(woke);
    }

    fn end_downtime(&mut self, through: Tick) {
        let Some(Downtime { after, shares, .. }) = self.nameless.downtime.take() else { return };
        self.holes.push_back(Hole { source: NAMELESS, after, through, is_loss: false, shares });
        self.note_news();
    }

    fn new_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    /// Forgets what only earlier rules needed, and recalls what those did not reach.
    fn follow(&mut self, rules: &RuleSet) {
        if self.rules_digest.replace(rules.digest()) == Some(rules.digest()) {
            return;
        }
        let named = self.by_name.values_mut().flat_map(|it| &mut it.weights);
        named.chain([&mut self.nameless.weights]).for_each(|weights| weights.keep_only(rules));
        self.customers.keep_only(rules);
        let old = std::mem::take(&mut self.turned_away);
        for window in rules.rules().iter().map(safezone_rules::Rule::shortest_window_ticks) {
            let nearest =
                || old.range(window..).next().or(old.last_key_value()).map(|(_, it)| it.following(window));
            let known =
                || old.get(&window).cloned().or_else(nearest).unwrap_or_else(|| TurnedAway::new(window));
            self.turned_away.entry(window).or_insert_with(known).recall_old_spells();
        }
        self.recall_old_holes();
    }

    /// Moves every tick that was noted by a guess of the time.
    pub fn move_ticks(&mut self, moved: impl Fn(Tick) -> Tick) {
        self.take_in(Tick(u64::MAX));
        self.recall_old_holes();
        self.by_name.values_mut().for_each(|source| source.move_ticks(&moved));
        self.turned_away.iter_mut().for_each(|(window, it)| it.move_ticks(*window, &moved));
        let holes = self.holes.iter_mut().flat_map(|it| [&mut it.after, &mut it.through]);
        let downtime = self.nameless.downtime.iter_mut().flat_map(|it| [&mut it.after, &mut it.woke]);
        let firsts = self
            .metrics
            .values_mut()
            .chain(&mut self.first_input)
            .chain(&mut self.unlisted_since)
            .chain(&mut self.new_since)
            .chain([&mut self.nameless.last_batch.0]);
        holes.chain(downtime).chain(firsts).chain([&mut self.tick]).for_each(|tick| *tick = moved(*tick));
        self.note_news();
    }
}
