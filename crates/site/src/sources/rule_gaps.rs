//! What the sources mean for each rule, at a tick that is sealed.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use safezone_protocol::source_lists::{self, SourceState};
use safezone_protocol::{Caveat, Gap, Part, SealedTick, SourcesSummary, TICK_MS, Tick, may_fire_on_silence};
use safezone_rules::{Rule, RuleSet};

use super::holes::{self, Hole, Stretch, exceeds};
use super::kinds::LEFT_OUT;
use super::shares::{Feeder, Scale, Standing};
use super::source::{GRACE_TICKS, Source};
use super::{BATCHES_IN_A_WINDOW, MAX_AHEAD_TICKS, NAMELESS, Sources};

fn is_behind(source: &Source, usual_ticks: u64, tick: Tick) -> bool {
    source.is_lagging(tick) || tick > source.covered + usual_ticks
}

impl Sources {
    /// Adds to a sealed tick each rule's gaps, and what reports are to say of the sources. Ticks may be skipped.
    pub fn mark(&mut self, sealed: &mut SealedTick) {
        self.has_lost_input = sealed.gaps.iter().any(|(_, gaps)| gaps.has(&Caveat::LostInput));
        let (gaps, summary) = self.seal(sealed.tick, &sealed.rules);
        sealed.input.sources = summary;
        sealed.add_gaps(gaps);
    }

    /// The same, for a caller that has only the tick and its rules.
    pub fn seal(&mut self, tick: Tick, rules: &RuleSet) -> (Vec<Vec<Gap>>, SourcesSummary) {
        self.follow(rules);
        if self.nameless.weights.has_begun() {
            self.nameless.weights.cover(tick.since(self.tick), tick.since(self.tick));
        }
        self.tick = tick.max(self.tick.min(tick + MAX_AHEAD_TICKS));
        // Shares are taken before a backlog comes in, as they were when the sources fell behind.
        rules.rules().iter().for_each(|rule| self.weigh(rules, rule, tick));
        self.take_in(tick);
        self.find_successors(tick);
        self.pass_time(tick, rules);
        self.follow_log(tick, rules);
        self.find_owners(tick, rules);
        let mut awaited = BTreeSet::new();
        let mut of_rule = |rule| {
            self.weigh(rules, rule, tick);
            self.weigh_again(rules, rule, tick);
            awaited.extend(self.awaited_for(rules, rule, tick));
            self.gaps_of(rules, rule, tick)
        };
        let gaps = rules.rules().iter().map(&mut of_rule).collect();
        self.update_list(tick, rules, &awaited);
        (gaps, self.summary(tick, rules))
    }

    /// Every source is a moment behind. That is no hole while sending as often as the site asks explains it, since the window's
    /// oldest batch makes up for it. A site that has lost its input has no such batch.
    fn usual_ticks(&self, window_ticks: u64) -> u64 {
        if self.has_lost_input {
            0
        } else {
            GRACE_TICKS.max(window_ticks / BATCHES_IN_A_WINDOW + GRACE_TICKS / 2)
        }
    }

    fn pass_time(&mut self, tick: Tick, rules: &RuleSet) {
        let (lease_ticks, reach_ticks) = (rules.lease_ms() / TICK_MS, rules.longest_window_ticks());
        self.doubt_new_list(tick, rules.shortest_window_ticks());
        let waited_until =
            self.nameless.downtime.as_ref().map(|it| it.woke + rules.unseen_for_ms() / TICK_MS);
        if let Some(until) = waited_until.filter(|until| tick > *until) {
            self.end_downtime(until);
        }
        let is_old = |hole: &Hole| tick.since(hole.through) >= reach_ticks.max(lease_ticks);
        if self.holes.iter().any(is_old) {
            let old: VecDeque<_>;
            (old, self.holes) = std::mem::take(&mut self.holes).into_iter().partition(is_old);
            old.into_iter().for_each(|hole| self.keep_old(hole));
        }
        // The site's time may have been set back.
        for source in self.by_name.values_mut().filter(|it| it.heard.max(it.covered) > tick + MAX_AHEAD_TICKS)
        {
            (source.covered, source.heard) = (source.covered.min(tick), tick);
        }
        let ids = BTreeSet::from_iter(self.by_name.values().map(|it| it.id).chain([NAMELESS]));
        let judge =
            |it: &mut super::TurnedAway| it.judge(tick, lease_ticks, reach_ticks, |id| ids.contains(&id));
        if self.turned_away.values_mut().map(judge).fold(false, |any, it| any | it) {
            self.note_news();
        }
        let read = BTreeSet::from_iter(self.by_name.values().flat_map(|it| &it.metrics));
        self.metrics.retain(|metric, _| read.contains(metric));
    }

    /// By id. A source that has no weights is left out.
    fn feeders(&self, rule: &Rule, tick: Tick) -> Vec<(u64, Feeder<'_>)> {
        let is_for_the_log = !rule.can_tell_series() && self.has_a_log();
        let named = self.by_name.values().filter_map(|it| {
            let (rates, is_ignored) =
                (it.weights.as_ref()?.rates(rule), is_for_the_log && !it.metrics.is_empty());
            Some((it.id, Feeder { rates, metrics: &it.metrics, standing: it.standing(tick), is_ignored }))
        });
        let nameless = Some(&self.nameless.weights).filter(|it| it.has_records());
        let nameless = nameless.map(|it| Feeder {
            rates: it.rates(rule),
            metrics: &[],
            standing: Standing::Live,
            is_ignored: false,
        });
        named.chain(nameless.map(|it| (NAMELESS, it))).collect()
    }

    /// Each source's share of a rule's records. Together with those that lag, it is never less than its share among the live
    /// sources, however much more the others brought when they fell behind.
    fn shares_of(&self, rules: &RuleSet, rule: &Rule, tick: Tick) -> BTreeMap<u64, f64> {
        let feeders = self.feeders(rule, tick);
        let scale = Scale::new(rules, rule, feeders.iter().map(|(_, it)| *it));
        let known = self.by_name.values().filter_map(|it| Some((it.id, it.share(rule.sums_fingerprint)?)));
        let known = BTreeMap::from_iter(known);
        let lack = |&(id, feeder): &(u64, Feeder)| match feeder.standing {
            Standing::Lagging => {
                known.get(&id).copied().unwrap_or_else(|| scale.share(feeder, Standing::Lagging))
            }
            Standing::Live | Standing::Leaving => 0.0,
        };
        let lacking: f64 = feeders.iter().map(lack).sum();
        let share = |own @ &(id, feeder): &(u64, Feeder)| match feeder.standing {
            Standing::Leaving => (id, scale.share(feeder, Standing::Leaving)),
            Standing::Live | Standing::Lagging => {
                let least = scale.share(feeder, Standing::Live) - (lacking - lack(own));
                (id, scale.share(feeder, Standing::Lagging).max(least))
            }
        };
        feeders.iter().map(share).collect()
    }

    /// Works out afresh the shares of the sources that have been behind while others left.
    fn weigh_again(&mut self, rules: &RuleSet, rule: &Rule, tick: Tick) {
        let is_due = |it: &Source| it.has_lost_peers && !it.is_leaving && !it.shares.is_empty();
        if !self.by_name.values().any(is_due) {
            return;
        }
        let feeders = self.feeders(rule, tick);
        let scale = Scale::new(rules, rule, feeders.iter().map(|(_, it)| *it));
        let shares =
            BTreeMap::from_iter(feeders.iter().map(|(id, it)| (*id, scale.share_of_those_that_stay(*it))));
        for source in self.by_name.values_mut().filter(|it| is_due(it)) {
            source.present_shares.extend(shares.get(&source.id).map(|it| (rule.sums_fingerprint, *it)));
        }
    }

    /// The share of a rule's records that come with no name.
    pub fn nameless_share(&self, rules: &RuleSet, rule: &Rule) -> f64 {
        let shares = self.shares_of(rules, rule, self.tick);
        shares.get(&NAMELESS).copied().unwrap_or(if shares.is_empty() { 1.0 } else { 0.0 })
    }

    /// Gives a share of this rule to each hole that has none yet.
    fn weigh(&mut self, rules: &RuleSet, rule: &Rule, tick: Tick) {
        let (key, window_ticks) = (rule.sums_fingerprint, rule.shortest_window_ticks());
        let (mut shares, usual_ticks) = (None, self.usual_ticks(window_ticks));
        loop {
            let behind = self.by_name.values_mut().filter(|it| is_behind(it, usual_ticks, tick));
            let spells = self.turned_away.get_mut(&window_ticks).into_iter().flat_map(|it| &mut it.spells);
            let mut lacking = behind
                .map(|it| (it.id, &mut it.shares))
                .chain(self.holes.iter_mut().map(|it| (it.source, &mut it.shares)))
                .chain(self.nameless.downtime.iter_mut().map(|it| (NAMELESS, &mut it.shares)))
                .chain(spells.map(|it| (it.source, &mut it.shares)))
                .filter(|(_, shares)| !shares.contains_key(&key));
            let Some(shares): &Option<BTreeMap<u64, f64>> = &shares else {
                if lacking.next().is_none() {
                    return;
                }
                drop(lacking);
                let left_out = (LEFT_OUT, if rule.can_tell_series() { 0.0 } else { 1.0 });
                shares = Some(self.shares_of(rules, rule, tick).into_iter().chain([left_out]).collect());
                continue;
            };
            // A source that has been retired, or has no weights, keeps the greatest share that it had of any rule.
            let greatest = |own: &super::Shares| own.values().copied().reduce(f64::max).unwrap_or(1.0);
            return lacking.for_each(|(id, own)| {
                _ = own.insert(key, shares.get(&id).copied().unwrap_or_else(|| greatest(own)))
            });
        }
    }

    /// Notes which lagging sources had customers of their own, as each begins to lag and then once a second.
    fn find_owners(&mut self, tick: Tick, rules: &RuleSet) {
        let lagging = self.by_name.values().filter(|it| it.standing(tick) == Standing::Lagging);
        let before = std::mem::replace(&mut self.lagging, lagging.map(|it| (it.id, it.covered)).collect());
        if before.keys().eq(self.lagging.keys())
            && (before.is_empty() || !tick.0.is_multiple_of(1_000 / TICK_MS))
        {
            return;
        }
        let (owners, mut is_news) = (self.customers.owners(tick, &self.lagging), false);
        for source in self.by_name.values_mut() {
            let was_owner = |rule: &Rule| source.owns_customers.contains(&rule.sums_fingerprint);
            let keyed =
                rules.rules().iter().filter(|rule| rule.is_keyed() && self.lagging.contains_key(&source.id));
            let owned =
                keyed.filter(|rule| owners.has(rules, rule, source.id).unwrap_or_else(|| was_owner(rule)));
            let owned = BTreeSet::from_iter(owned.map(|rule| rule.sums_fingerprint));
            is_news |= owned != source.owns_customers;
            source.owns_customers = owned;
        }
        if is_news {
            self.note_news();
        }
    }

    /// A gap concerns every customer of a rule, so no smaller one can keep a lagging source's own customers from being SAFE.
    /// Under a rule that fires on silence it lacks all of the records, as it does all of theirs.
    fn gap_of_owners(&self, rule: &Rule, tick: Tick, is_safe: bool) -> Option<Gap> {
        let share = |it: &Source| it.share(rule.sums_fingerprint).filter(|share| *share > 0.0);
        let owners = self.by_name.values().filter(|it| it.owns_customers.contains(&rule.sums_fingerprint));
        let (covered, share) =
            owners.filter_map(|it| Some((it.covered, share(it)?))).min_by_key(|it| it.0)?;
        let part = if may_fire_on_silence(rule) { Part::WHOLE } else { is_safe.then(|| Part::of(share))? };
        Some(Gap { from: covered.min(tick - 1) + 1, through: tick, is_growing: true, part, ..Gap::WHOLE })
    }

    /// The lagging sources that a rule waits for, which is none while they are within the tolerance.
    fn awaited_for(&self, rules: &RuleSet, rule: &Rule, tick: Tick) -> Vec<u64> {
        let lagging = self.by_name.values().filter(|it| it.is_lagging(tick) && !it.is_leaving);
        let lagging = lagging.filter_map(|it| Some((it.id, it.share(rule.sums_fingerprint)?)));
        let is_beyond =
            exceeds(lagging.clone().map(|(_, share)| share).sum(), rules.source_policy().tolerance);
        lagging.filter(|(_, share)| is_beyond && *share > 0.0).map(|(id, _)| id).collect()
    }

    fn gaps_of(&self, rules: &RuleSet, rule: &Rule, tick: Tick) -> Vec<Gap> {
        let (key, window_ticks) = (rule.sums_fingerprint, rule.shortest_window_ticks());
        let (tolerance, lease_ticks) = (rules.source_policy().tolerance, rules.lease_ms() / TICK_MS);
        let usual_ticks = self.usual_ticks(window_ticks);
        let share = |shares: &super::Shares| shares.get(&key).copied().unwrap_or(1.0);
        let behind =
            self.by_name.values().filter(|it| is_behind(it, usual_ticks, tick)).map(|source| Stretch {
                after: source.covered.min(tick - 1),
                through: tick,
                share: source.share(key).unwrap_or(1.0),
                is_growing: source.is_lagging(tick),
                is_awaited: !source.is_leaving || self.leaves_out_series_for_nothing(rule, tick),
            });
        let holes = self.holes.iter().map(|hole| {
            // A loss counts as growing for a lease, so that somebody hears of it.
            let is_growing = hole.is_loss && tick <= hole.through + lease_ticks;
            let (through, is_awaited) =
                (if is_growing { tick } else { hole.through }, hole.is_loss || hole.source != NAMELESS);
            Stretch { after: hole.after, through, share: share(&hole.shares), is_growing, is_awaited }
        });
        let downtime = self.nameless.downtime.iter().map(|it| Stretch {
            after: it.after,
            through: tick,
            share: share(&it.shares),
            is_growing: true,
            is_awaited: false,
        });
        // Until the list is back, any source may be dead.
        let unlisted = self.unlisted_since.map(|since| Stretch {
            after: since.min(tick - 1),
            through: tick,
            share: 1.0,
            is_growing: true,
            is_awaited: true,
        });
        let stretches = Vec::from_iter(behind.chain(holes).chain(downtime).chain(unlisted));
        let mut gaps = holes::gaps(&stretches, tick, tolerance);
        // Under a comparison with last week, most of the week is in no window.
        let is_in_a_window = |gap: &Gap| {
            rule.windows.iter().any(|it| {
                gap.through.0 >= it.ticks_at(tick.0).start
                    && gap.from.0 < it.ticks_at(tick.0 + 2 * lease_ticks).end
            })
        };
        gaps.retain(|gap| gap.is_growing || is_in_a_window(gap));
        holes::shorten(&mut gaps, Tick(rule.span_at(tick.0).start));
        gaps.extend(self.gap_of_owners(rule, tick, !gaps.iter().any(Gap::forbids_safe)));
        let turned_away = self.turned_away.get(&window_ticks).into_iter();
        let turned_away = turned_away.flat_map(|it| it.gaps(key, tick - window_ticks, tick, tolerance));
        gaps.extend(turned_away.filter(|gap| gap.is_growing || is_in_a_window(gap)));
        gaps.extend(self.gap_of_series(rule, tick));
        gaps.extend(self.later_metrics(rules, rule).into_iter().filter(|gap| gap.concerns(rule, tick)));
        gaps
    }

    /// A rule that divides one metric by another is wrong for as long as its window has time with only one of them. So is a low
    /// total, while its window has time in which its source read only other metrics. A total can be stretched over that time.
    fn later_metrics(&self, rules: &RuleSet, rule: &Rule) -> Vec<Gap> {
        let firsts = self.metrics.values();
        if firsts.clone().min().zip(firsts.max()).is_none_or(|(a, b)| b.since(*a) <= GRACE_TICKS) {
            return Vec::new();
        }
        let named = Vec::from_iter(self.metrics.iter().filter(|it| rules.names_metric(rule, Some(it.0))));
        let is_low = may_fire_on_silence(rule);
        let gap = |&(metric, first): &(&String, &Tick)| {
            let readers = self.by_name.values().filter(|it| is_low && it.metrics.contains(metric));
            let beside = readers.flat_map(|it| &it.metrics).filter_map(|it| self.metrics.get(it));
            let earliest = named.iter().map(|it| it.1).chain(beside).min()?;
            let cause = if is_low { Caveat::ShortLog } else { Caveat::lacks_metric(metric) };
            (first.since(*earliest) > GRACE_TICKS).then(|| Gap::up_to(cause, *first))
        };
        named.iter().filter_map(gap).collect()
    }

    /// Notes how each source is, and retires those whose time is up.
    fn update_list(&mut self, tick: Tick, rules: &RuleSet, awaited: &BTreeSet<u64>) {
        let (mut is_news, mut expired) = (false, Vec::new());
        for (name, source) in &mut self.by_name {
            // A start takes a source to have kept its pace unless the file says otherwise.
            let keeps_pace = source.keeps_pace(tick);
            is_news |= std::mem::replace(&mut source.kept_pace, keeps_pace) != keeps_pace;
            let (listed, kept_ms) = match (source.is_lagging(tick), source.is_leaving) {
                (false, _) => (SourceState::Up, None),
                (true, true) => (SourceState::Leaving, Some(rules.unseen_for_ms())),
                (true, false) if awaited.contains(&source.id) => (SourceState::Awaited, None),
                (true, false) if source.owns_customers.iter().any(|it| source.share(*it) > Some(0.0)) => {
                    (SourceState::Awaited, Some(rules.source_policy().expiry_ms))
                }
                (true, false) => (SourceState::Tolerated, Some(rules.source_policy().expiry_ms)),
            };
            match (std::mem::replace(&mut source.listed, listed), listed) {
                (before, now) if before == now => {}
                (_, SourceState::Awaited) => {
                    tracing::warn!(
                        source = name,
                        "a source lags, so some rules are not SAFE until it is back or retired"
                    );
                    is_news = true;
                }
                (_, state) => {
                    tracing::info!(source = name, ?state, "a source has changed its state");
                    is_news = true;
                }
            }
            if kept_ms.is_some_and(|ms| tick.since(source.heard) > ms / TICK_MS + source.site_away_ticks) {
                expired.push(name.clone());
            }
        }
        if is_news {
            self.note_news();
        }
        expired.iter().for_each(|name| _ = self.retire(name));
    }

    fn summary(&self, tick: Tick, rules: &RuleSet) -> SourcesSummary {
        let first = self.first_input.unwrap_or(SourcesSummary::NO_INPUT);
        let mut pasts = rules.rules().iter().flat_map(|rule| &rule.windows).filter(|it| it.offset_ticks > 0);
        SourcesSummary {
            digest: match self.unlisted_since {
                Some(_) => source_lists::LOST,
                None => source_lists::digest(self.by_name.iter().map(|(name, it)| (name, &it.listed))),
            },
            young_since: pasts.any(|it| it.ticks_at(tick.0).start < first.0).then_some(first),
        }
    }
}
