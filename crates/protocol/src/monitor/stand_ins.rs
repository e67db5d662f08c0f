//! What sites last said before their sums got a gap. No status rests on it.

use std::collections::BTreeMap;

use safezone_rules::Rule;
use safezone_zones::Finding;
use serde::{Deserialize, Serialize};

use super::evidence::weighed_excess_under;
use super::never_heard::NeverHeard;
use crate::timing::ABSENCE_TICKS;
use crate::{Caveat, Gap, GapKind, Gaps, LogId, SiteId, Tick};

/// Names a key for as long as its rule's sums stay the same, under any prover.
pub(crate) type KeyId = u64;

/// One row of numbers for each of some keys.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Rows<Number = i128> {
    /// In order.
    keys: Vec<KeyId>,
    numbers: Vec<Number>,
}

impl<Number> Default for Rows<Number> {
    fn default() -> Self {
        Self { keys: Vec::new(), numbers: Vec::new() }
    }
}

impl<Number> Rows<Number> {
    pub fn is_empty(&self) -> bool {
        self.keys.is_empty()
    }

    pub fn get(&self, key: KeyId) -> Option<&[Number]> {
        let nth = self.keys.binary_search(&key).ok()?;
        self.numbers.chunks_exact(self.numbers.len() / self.keys.len()).nth(nth)
    }

    fn iter(&self) -> impl Iterator<Item = (KeyId, &[Number])> {
        let dims = self.numbers.len().checked_div(self.keys.len()).unwrap_or(1);
        self.keys.iter().copied().zip(self.numbers.chunks_exact(dims))
    }

    pub fn len(&self) -> usize {
        self.keys.len()
    }
}

impl<Number: Copy> Rows<Number> {
    pub fn map<Row: AsRef<[Number]>>(&self, change: impl Fn(&[Number]) -> Row) -> Self {
        self.iter().map(|(key, row)| (key, change(row))).collect()
    }
}

/// The rows must have one length.
impl<Number: Copy, Row: AsRef<[Number]>> FromIterator<(KeyId, Row)> for Rows<Number> {
    fn from_iter<All: IntoIterator<Item = (KeyId, Row)>>(all: All) -> Self {
        let mut rows = Vec::from_iter(all);
        rows.sort_unstable_by_key(|(key, _)| *key);
        let numbers = rows.iter().flat_map(|(_, row)| row.as_ref()).copied().collect();
        Self { keys: rows.into_iter().map(|(key, _)| key).collect(), numbers }
    }
}

/// The last that a prover had of one site, before that went missing or a gap began in its sums.
#[derive(Clone, Debug, Default)]
pub(crate) struct LastWord {
    pub tick: Tick,
    pub log: LogId,
    /// What those sums already lacked.
    pub gaps: Gaps,
    pub sums: Rows,
    /// The same with a guess at the records that it had refused, if there were any. Those may hold an incident, and open none.
    pub with_refused: Option<Rows>,
    /// Whether the site may have been a witness for keys that `sums` lacks.
    pub may_lack_keys: bool,
    /// Whether it had sent the sums of only the keys that it was asked for.
    pub is_of_some_keys: bool,
    /// The same keys' sums over the sites at hand, if the rule [fires on silence](fires_on_silence).
    pub totals: Rows,
    /// Those sites include all whose last words came at this tick or later, or together with this one.
    pub totals_tick: Tick,
    /// What it had when other sites left before it, if that is known. The totals of their words have that much of it.
    pub earlier: Rows,
    /// The least that the site's sums added to the margins of other keys. A positive one is in
    /// [harmless records](safezone_zones::KeyZones::harmless_record), since a limit may be edited while the site is away.
    /// A negative one is a debt, as a margin of the default zone. It may hold an incident, and opens none.
    pub floors: Rows<f64>,
    /// Whether it comes from the store. Such sums keep a page from opening, but do not clear a site that had a part in one.
    pub may_be_outdated: bool,
}

impl LastWord {
    /// Its part of the totals in the words of sites that left before it. Its own fall since then is none of the sites at hand.
    pub fn part_of_totals(&self, key: KeyId) -> Option<&[i128]> {
        self.earlier.get(key).max(self.sums.get(key))
    }

    /// The same for a rule whose windows have had these lengths until an edit.
    pub fn stretched_from(self, lengths: &[u64], rule: &Rule) -> Self {
        let times = || rule.windows.iter().zip(lengths).map(|(new, old)| new.ticks as f64 / *old as f64);
        let stretch = |rows: &Rows| {
            rows.map(|old| {
                let mut sums = vec![0; old.len()];
                add_scaled(rule, &mut sums, old, times());
                sums
            })
        };
        let least = times().fold(f64::INFINITY, f64::min);
        Self {
            sums: stretch(&self.sums),
            with_refused: self.with_refused.as_ref().map(stretch),
            totals: stretch(&self.totals),
            earlier: stretch(&self.earlier),
            floors: self.floors.map(|floor| [floor[0] * least]),
            ..self
        }
    }

    /// The sums that count toward keeping an incident open.
    pub fn holding(&self) -> &Rows {
        self.with_refused.as_ref().unwrap_or(&self.sums)
    }

    /// A low total, or one that is compared with its past, drains while its site refuses records. For as long as a restart may take, that says nothing of its traffic.
    fn make_up_for_refusals(&mut self, rule: &Rule) {
        let is_brief = |gap: &Gap| {
            let end = if gap.is_growing { self.tick } else { gap.through };
            gap.cause.kind() == GapKind::Refused && end.since(gap.from) < ABSENCE_TICKS
        };
        let drains =
            (may_fire_on_silence(rule) || has_a_past(rule)) && !rule.condition.statistic.is_per_record();
        let Some(all) = self.with_refused.as_ref().filter(|_| drains && self.gaps.iter().any(is_brief))
        else {
            return;
        };
        let excess = weighed_excess_under(&rule.condition);
        let calmer =
            |(key, all)| (key, self.sums.get(key).filter(|own| excess(own) <= excess(all)).unwrap_or(all));
        self.sums = all.iter().map(calmer).collect();
    }

    /// Whether sums with the `new` log and gaps lack something that those with the `old` had. What a log never
    /// held, no sums have had.
    pub fn is_outlived(old: (LogId, &Gaps), new: (LogId, &Gaps)) -> bool {
        old.0 != new.0
            || (new.1.is_growing() && !old.1.is_growing())
            || new
                .1
                .causes()
                .any(|cause| !old.1.has(cause) && !matches!(cause, Caveat::ShortLog | Caveat::LacksField(_)))
    }
}

/// A site's last word, with the gaps that it already had filled in.
#[derive(Clone, Debug)]
pub(super) struct StandIn {
    pub word: LastWord,
    /// When the site was found to be missing, or to have its gap.
    pub since: Tick,
}

impl StandIn {
    /// Takes another site's last sums out of its totals, if those have them. Negative ones stay, or their return would
    /// look like a fall.
    fn leave_out(&mut self, other: &Self) {
        let Rows { keys, numbers } = &mut self.word.totals;
        if keys.is_empty() || other.since < self.word.totals_tick.min(self.since) {
            return;
        }
        let dims = numbers.len() / keys.len();
        for (key, total) in keys.iter().zip(numbers.chunks_exact_mut(dims)) {
            let sums = other.word.part_of_totals(*key).unwrap_or_default();
            total.iter_mut().zip(sums).for_each(|(total, sum)| *total = total.saturating_sub((*sum).max(0)));
        }
    }

    /// Whether the site may only be restarting.
    pub fn is_fresh_at(&self, tick: Tick) -> bool {
        tick < self.since + ABSENCE_TICKS
    }

    /// Whether it has not run out.
    pub fn counts_at(&self, rule: &Rule, tick: Tick) -> bool {
        self.weights_at(rule, tick).any(|weight| weight > 0.0)
    }

    /// For each sum, the most of it that may count: all at first, and then what a dead site would still have in the window.
    pub fn weights_at(&self, rule: &Rule, tick: Tick) -> impl Iterator<Item = f64> {
        let left =
            move |window| if self.is_fresh_at(tick) { 1.0 } else { part_before(window, tick, self.since) };
        rule.windows.iter().copied().map(left)
    }
}

/// The part of a window at `tick` that lies before `end`.
pub(super) fn part_before(window: safezone_rules::Window, tick: Tick, end: Tick) -> f64 {
    let ticks = window.ticks_at(tick.0);
    (end.0.clamp(ticks.start, ticks.end) - ticks.start) as f64 / (ticks.end - ticks.start).max(1) as f64
}

/// The stand-ins of one monitor's sites.
#[derive(Clone, Debug, Default)]
pub(super) struct StandIns {
    by_site: BTreeMap<SiteId, StandIn>,
    /// What an earlier monitor last heard of the sites that have yet to be in a round of this one.
    recalled: BTreeMap<SiteId, LastWord>,
    /// For a total, the stand-ins of the sites that have returned, each until its window has filled.
    returned: BTreeMap<SiteId, (Tick, StandIn)>,
    /// Those of the sites that returned so lately that their shippers may not have found them.
    returning: BTreeMap<SiteId, StandIn>,
    /// The floors that sites at hand had lent before their last absence, or to an earlier monitor, and until when those count.
    lent: BTreeMap<SiteId, (Tick, Rows<f64>)>,
    pub never_heard: NeverHeard,
    has_news: bool,
    /// See [`Self::note_change`].
    unsettled_through: Tick,
}

impl StandIns {
    pub fn of(&self, site: SiteId) -> Option<&StandIn> {
        self.by_site.get(&site)
    }

    pub fn iter(&self) -> impl Iterator<Item = (SiteId, &StandIn)> {
        self.by_site.iter().map(|(site, stand_in)| (*site, stand_in))
    }

    /// What a site that has only just returned had said before it left.
    pub fn before_return(&self, site: SiteId) -> Option<&StandIn> {
        self.of(site).or(self.returning.get(&site))
    }

    /// A site may learn of a gap only just after its return. What it had said before it left then stands in again, as if it
    /// had returned with that gap.
    pub fn take_back(&mut self, site: SiteId, tick: Tick) {
        if let (None, Some(before)) =
            (self.of(site), self.returning.get(&site).filter(|it| it.is_fresh_at(tick)))
        {
            self.by_site.insert(site, before.clone());
            self.has_news = true;
        }
    }

    /// The same in place of a `word` from the moment of that return, which lacks the same input. False if that word is the best.
    pub fn keep_from_before_return(&mut self, site: SiteId, word: &LastWord) -> bool {
        self.take_back(site, word.tick);
        self.of(site).is_some_and(|it| it.word.log == word.log && it.since <= word.tick)
    }

    /// Whether the store should have the sites' sums again, since this was last asked.
    pub fn take_news(&mut self) -> bool {
        std::mem::take(&mut self.has_news)
    }

    /// An alert has changed, so the sums that the store has may be on the other side. Sites go on to push a key's sums
    /// until the round at `settled`.
    pub fn note_change(&mut self, settled: Tick) {
        (self.has_news, self.unsettled_through) = (true, settled);
    }

    pub fn note_round(&mut self, tick: Tick) {
        self.has_news |= tick <= self.unsettled_through;
    }

    /// What a site had before it was away, if its sums at `tick` may still be low for that.
    pub fn before_refilling(&self, site: SiteId, tick: Tick) -> Option<&StandIn> {
        self.returned.get(&site).filter(|(until, _)| tick < *until).map(|(_, stand_in)| stand_in)
    }

    /// A site's `newest` word for the store. If its sums at `tick` are still low since it was away, no key has less than before.
    pub fn to_store(&self, rule: &Rule, site: SiteId, newest: LastWord, tick: Tick) -> Option<LastWord> {
        let Some(StandIn { word: before, .. }) =
            self.before_refilling(site, tick).filter(|_| may_fire_on_silence(rule))
        else {
            return self.filled(rule, site, newest);
        };
        let mut rows = BTreeMap::from_iter(before.sums.iter());
        for (key, new) in newest.sums.iter() {
            let row = rows.entry(key).or_insert(new);
            *row = std::cmp::max_by_key(new, *row, |sums| rule.condition.count(sums));
        }
        let may_lack_keys = before.may_lack_keys || newest.may_lack_keys;
        Some(LastWord { sums: rows.into_iter().collect(), may_lack_keys, ..before.clone() })
    }

    /// Makes a site's last word its stand-in from `since` on.
    pub fn add(&mut self, rule: &Rule, site: SiteId, mut word: LastWord, since: Tick) {
        // A site pushes and lends only when it is asked to, so one whose stream is new may have done neither again.
        if word.is_of_some_keys {
            let old = self.of(site).map(|it| &it.word);
            let lent = self.lent.get(&site).filter(|(until, _)| since < *until).map(|(_, floors)| floors);
            let is_lacking = |key: KeyId| {
                word.sums.get(key).is_none() && word.floors.get(key).is_none_or(|it| it[0] < 0.0)
            };
            let sums = old.iter().filter(|_| word.gaps.is_empty()).flat_map(|it| it.sums.iter());
            let floors = old.map(|it| &it.floors).or(lent).into_iter().flat_map(Rows::iter);
            // It states its debts unasked.
            let floors = floors.filter(|(key, floor)| floor[0] > 0.0 && word.floors.get(*key).is_none());
            (word.sums, word.floors) = (
                sums.filter(|it| is_lacking(it.0)).chain(word.sums.iter()).collect(),
                floors.filter(|it| is_lacking(it.0)).chain(word.floors.iter()).collect(),
            );
        }
        if let Some(word) = self.filled(rule, site, word) {
            self.by_site.insert(site, StandIn { word, since });
            self.has_news = true;
        }
    }

    /// Goes on from those of the same sums before an edit.
    pub fn succeed(&mut self, old: &Self) {
        self.by_site.clone_from(&old.by_site);
        self.returned.clone_from(&old.returned);
        self.lent.clone_from(&old.lent);
        self.never_heard.clone_from(&old.never_heard);
    }

    pub fn recall(&mut self, site: SiteId, word: LastWord) {
        self.recalled.insert(site, word);
    }

    pub fn note_newcomers(&mut self, sites: &[SiteId], tick: Tick) {
        self.never_heard.note_newcomers(sites, tick);
        self.has_news |= !sites.is_empty();
    }

    pub fn recalled(&self) -> impl Iterator<Item = (SiteId, &LastWord)> {
        self.recalled.iter().map(|(site, word)| (*site, word))
    }

    /// Those words become the stand-ins of the sites whose sums have been `lost` since these ticks.
    pub fn use_recalled(&mut self, rule: &Rule, lost: Vec<(SiteId, Tick)>) {
        for (site, since) in lost {
            if let Some(word) = self.recalled.remove(&site) {
                let since = since.max(word.tick + 1);
                self.add(rule, site, word, since);
            }
        }
    }

    /// A word with its gaps filled, by the site's stand-in if it has one. `None` if it says less than that.
    pub fn filled(&self, rule: &Rule, site: SiteId, mut word: LastWord) -> Option<LastWord> {
        let old = self.of(site).map(|old| &old.word);
        // A site on a new disk learns of its loss from the leader, and takes its first sums for complete.
        let says_less = |old: &LastWord| {
            word.tick <= old.tick || (word.log != old.log && !word.gaps.has(&Caveat::LostInput))
        };
        if word.gaps.has(&Caveat::Filling) || old.is_some_and(says_less) {
            return None;
        }
        if !word.gaps.is_empty() {
            let uncovered = Vec::from_iter(rule.windows.iter().map(|it| word.gaps.uncovered(*it, word.tick)));
            // What is left after most of a window was lost says nothing of what the site had.
            let is_mostly_lost =
                word.gaps.has(&Caveat::LostInput) && uncovered.iter().any(|it| it.unseen > 0.5);
            if old.is_none() && is_mostly_lost {
                return None;
            }
            let (own, with_refused) = (&word.sums, uncovered.iter().map(|it| it.unseen + it.refused));
            let has_refused = uncovered.iter().any(|it| it.refused > 0.0)
                || old.is_some_and(|it| it.with_refused.is_some());
            word.with_refused = has_refused
                .then(|| fill(rule, own, old.map(LastWord::holding), with_refused, is_mostly_lost));
            // The sums from before a refusal stand in for it until it has left the window, however often the site is away.
            if let Some((new, old)) =
                word.with_refused.as_mut().zip(old).filter(|_| uncovered.iter().any(|it| it.refused > 0.0))
            {
                let excess = weighed_excess_under(&rule.condition);
                let worse = |(key, row)| {
                    (
                        key,
                        old.holding()
                            .get(key)
                            .filter(|it| excess(it) > excess(row).or(Some(0.0)))
                            .unwrap_or(row),
                    )
                };
                *new = new.iter().map(worse).collect();
            }
            word.sums = fill(
                rule,
                own,
                old.map(|old| &old.sums),
                uncovered.iter().map(|it| it.unseen),
                is_mostly_lost,
            );
            word.make_up_for_refusals(rule);
        }
        Some(word)
    }

    /// A round has had every site's sums but those that pass a test. The others leave the totals: a site that has been
    /// away has few records for that reason, and shows nothing of how a total has fallen.
    pub fn retain(
        &mut self,
        rule: &Rule,
        tick: Tick,
        keep: impl Fn(SiteId, &StandIn) -> bool,
        is_returning: impl Fn(SiteId) -> bool,
    ) {
        self.returning.retain(|site, _| is_returning(*site));
        let until = tick + rule.span_ticks().min(ABSENCE_TICKS);
        let recalled = std::mem::take(&mut self.recalled).into_iter();
        self.lent.extend(recalled.map(|(site, word)| (site, (until, word.floors))));
        self.lent.retain(|_, (until, floors)| tick < *until && !floors.is_empty());
        self.returned.retain(|_, (until, _)| tick < *until);
        for (site, dropped) in
            Vec::from_iter(self.by_site.extract_if(.., |site, stand_in| !keep(*site, stand_in)))
        {
            self.by_site.values_mut().for_each(|kept| kept.leave_out(&dropped));
            self.has_news = true;
            self.lent.insert(site, (until, dropped.word.floors.clone()));
            self.returning.extend(is_returning(site).then(|| (site, dropped.clone())));
            if may_fire_on_silence(rule) || !rule.condition.statistic.is_per_record() {
                self.returned.insert(site, (until, dropped));
            }
        }
    }
}

/// Sums with the `uncovered` part of each filled from `old` ones, or else from themselves unless they are `mostly_lost`.
fn fill(
    rule: &Rule,
    sums: &Rows,
    old: Option<&Rows>,
    uncovered: impl Iterator<Item = f64> + Clone,
    mostly_lost: bool,
) -> Rows {
    // A key whose records are all in the gap has no row.
    let (dims, none) = (rule.condition.dims(), vec![0; rule.condition.dims()]);
    let lacking = old.into_iter().flat_map(Rows::iter).filter(|(key, _)| sums.get(*key).is_none());
    let sums = Rows::from_iter(sums.iter().chain(lacking.map(|(key, _)| (key, &none[..]))));
    let mut filled = sums.clone();
    for ((key, covered), row) in sums.iter().zip(filled.numbers.chunks_exact_mut(dims)) {
        match old.and_then(|old| old.get(key)) {
            Some(old) => {
                // A loss has no known start, so the gap may overlap what is covered. It must not grow with each absence.
                let (had, has) = (rule.condition.count(old) as f64, rule.condition.count(covered) as f64);
                let most = if mostly_lost && had > 0.0 { (1.0 - has / had).max(0.0) } else { 1.0 };
                add_scaled(rule, row, old, uncovered.clone().map(|part| part.min(most)));
            }
            None if mostly_lost => {}
            None => add_scaled(rule, row, covered, uncovered.clone().map(stretch)),
        }
    }
    filled
}

/// Whether a window with no records is across, as for a total with `below`. Only records can bring such a value back.
pub(crate) fn fires_on_silence(rule: &Rule) -> bool {
    // The limit in such a rule's condition is no key's.
    if rule.has_own_limits() && rule.own_limit().threshold().is_none() {
        return rule.key_limits.forget_after_ticks > 0;
    }
    let condition = safezone_zones::Condition { min_records: 0, ..rule.condition.clone() };
    matches!(condition.judge(&vec![0; condition.dims()]), Finding::Across(_))
}

/// Whether that is so of any of a rule's keys, whatever limits they have.
pub(crate) fn may_fire_on_silence(rule: &Rule) -> bool {
    rule.key_limits.forget_after_ticks > 0 || fires_on_silence(rule)
}

/// Whether its windows end at different ticks.
pub(super) fn has_a_past(rule: &Rule) -> bool {
    rule.windows.iter().any(|it| it.offset_ticks != rule.windows[0].offset_ticks)
}

/// For so long after a site went missing, it may be all that knows of a silent key.
pub(super) fn memory_ticks(rule: &Rule) -> u64 {
    rule.span_ticks().max(ABSENCE_TICKS) + rule.key_limits.forget_after_ticks
}

/// How many times the covered part of a window goes into the `uncovered` part. With nothing covered there is no telling.
pub(super) fn stretch(uncovered: f64) -> f64 {
    if uncovered < 1.0 { uncovered / (1.0 - uncovered) } else { 0.0 }
}

/// Adds to each of the `sums` so many times the same sum of `more`.
#[expect(clippy::cast_possible_truncation, reason = "a guess is rounded to whole units, and saturates")]
pub(super) fn add_scaled(rule: &Rule, sums: &mut [i128], more: &[i128], times: impl Iterator<Item = f64>) {
    // A variance is a small difference of large sums, so those must be of a whole number of records.
    let count = rule.condition.count(more) as f64;
    let is_per_record = rule.condition.statistic.is_per_record() && count > 0.0;
    for ((sum, more), times) in sums.iter_mut().zip(more).zip(times) {
        let times = if is_per_record { (count * times).round() / count } else { times };
        *sum = sum.saturating_add((*more as f64 * times).round() as i128);
    }
}

#[cfg(test)]
mod tests {
    use safezone_rules::RuleSet;

    use super::may_fire_on_silence;

    #[test]
    fn a_default_of_zero_does_not_keep_rows_from_firing_on_silence() {
        let rule =
            "fields.key.type = 'string'\n[[rule]]\nname = 'r'\nvalue = 'count()'\nby = ['key']\ntable = 't'";
        let rules = RuleSet::parse(&format!("{rule}\nbelow = {{ column = 'least', default = 0 }}")).unwrap();
        assert!(may_fire_on_silence(&rules.rules()[0]));
    }
}
