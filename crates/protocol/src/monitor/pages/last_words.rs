//! What each site last said before it left, or before a gap began in its sums.

use std::collections::BTreeMap;

use itertools::Itertools;
use safezone_rules::Rule;

use super::comeback::{LONG, say_too_little};
use crate::message::ledger::Sums;
use crate::monitor::parts::evidence::compares_windows;
use crate::monitor::parts::rows::{KeyId, Rows, add_scaled, is_negative, stretch};
use crate::monitor::parts::{LastWord, Origin, SiteSums};
use crate::sums::{add_up, difference};
use crate::{Caveat, Gap, Gaps, SiteId, Tick};

/// The last words of one monitor's sites.
#[derive(Clone, Debug, Default)]
pub(in crate::monitor) struct LastWords {
    /// Each with the tick at which it became the last.
    by_site: BTreeMap<SiteId, (LastWord, Tick)>,
    /// What an earlier monitor last heard of the sites that have yet to be in a round of this one.
    recalled: BTreeMap<SiteId, LastWord>,
    /// The same once they have been, and the tick of that round. Its findings are compared with those.
    former: (BTreeMap<SiteId, LastWord>, Tick),
    /// The floors that sites at hand had lent before their last absence, or to an earlier monitor, and until when those count.
    lent: BTreeMap<SiteId, (Tick, Rows<f64>)>,
    /// Whether the store should have the sites' sums again.
    pub has_news: bool,
}

impl LastWords {
    pub fn of(&self, site: SiteId) -> Option<(&LastWord, Tick)> {
        self.by_site.get(&site).map(|(word, since)| (word, *since))
    }

    pub fn iter(&self) -> impl Iterator<Item = (SiteId, &LastWord, Tick)> {
        self.by_site.iter().map(|(site, (word, since))| (*site, word, *since))
    }

    /// Makes a site's last word count from `since` on. A mirror's is recalled, since its site may have left long ago.
    pub fn add(&mut self, rule: &Rule, site: SiteId, mut word: LastWord, since: Tick) {
        if word.origin != Origin::Mirror {
            self.insert(rule, site, word, since);
        } else if self.recalled.get(&site).is_none_or(|stored| stored.tick <= word.tick) {
            self.add_unasked_keys(rule, site, self.recalled.get(&site), &mut word);
            self.recall(site, word);
        }
    }

    fn insert(&mut self, rule: &Rule, site: SiteId, word: LastWord, since: Tick) {
        if let Some(word) = self.filled(rule, site, word) {
            self.by_site.insert(site, (word, since));
            self.has_news = true;
        }
    }

    /// Goes on from those of the same sums before an edit.
    pub fn succeed(&mut self, old: &Self) {
        self.by_site.clone_from(&old.by_site);
        self.lent.clone_from(&old.lent);
    }

    pub fn recall(&mut self, site: SiteId, word: LastWord) {
        self.recalled.insert(site, word);
    }

    pub fn recalled(&self) -> impl Iterator<Item = (SiteId, &LastWord)> {
        self.recalled.iter().map(|(site, word)| (*site, word))
    }

    pub(super) fn former(&self) -> &BTreeMap<SiteId, LastWord> {
        if self.recalled.is_empty() { &self.former.0 } else { &self.recalled }
    }

    /// A site's sums have been lacking `since`, so what was recalled of it is its last word.
    pub(super) fn use_recalled(&mut self, rule: &Rule, site: SiteId, since: Tick) {
        let left = self.of(site).map(|(_, since)| since);
        if let Some(word) =
            self.recalled.remove(&site).filter(|it| it.origin != Origin::Mirror || Some(it.tick) > left)
        {
            let since = since.max(word.tick + 1);
            self.insert(rule, site, word, since);
        }
    }

    /// A log that is short although its site has had the rule's whole window, as after a damaged checkpoint, is a loss.
    pub fn with_losses(&self, mut gaps: BTreeMap<SiteId, Gaps>) -> BTreeMap<SiteId, Gaps> {
        let as_loss = |gap: &Gap| match gap.cause {
            Caveat::ShortLog => Gap { cause: Caveat::LostInput, ..gap.clone() },
            _ => gap.clone(),
        };
        for (site, gaps) in gaps.iter_mut().filter(|(_, gaps)| gaps.has(&Caveat::ShortLog)) {
            if self.of(*site).map(|it| it.0).or(self.recalled.get(site)).is_some_and(|it| it.had_whole_past) {
                *gaps = gaps.iter().map(as_loss).collect();
            }
        }
        gaps
    }

    /// A word with its own gaps filled by the site's older word, or else stretched over them. `None` if it says less than that.
    pub fn filled(&self, rule: &Rule, site: SiteId, mut word: LastWord) -> Option<LastWord> {
        let old = self.of(site).map(|(word, _)| word);
        // A site on a new disk learns of its loss from the leader, and takes its first sums for complete.
        let may_hide_loss = !word.is_past_loss && !word.gaps.has(&Caveat::LostInput);
        let says_less = |old: &LastWord| word.tick <= old.tick || (word.log != old.log && may_hide_loss);
        if word.gaps.has(&Caveat::Filling) || old.is_some_and(says_less) {
            return None;
        }
        word.had_whole_past |= old.is_some_and(|it| it.had_whole_past);
        self.add_unasked_keys(rule, site, old, &mut word);
        if word.gaps.is_empty() {
            return Some(word);
        }
        let uncovered = rule.windows.iter().map(|window| word.gaps.uncovered(*window, word.tick));
        let uncovered = Vec::from_iter(uncovered.map(|it| it.unseen + it.refused));
        // A loss has no known start, so the sums that are left of it may cover more than they seem to.
        let is_lost =
            word.gaps.has(&Caveat::LostInput) || word.had_whole_past && word.gaps.has(&Caveat::ShortLog);
        word.has_returned &= !is_lost;
        (old.is_some() || !is_lost).then_some(())?;
        let none = vec![0; rule.condition.dims()];
        // An older floor fills the hole as older sums do, and no more of it than makes up the better of the two floors.
        let most = uncovered.iter().copied().fold(0.0, f64::max);
        let had = |key: KeyId| old.and_then(|it| it.floors.get(key)).map(|floor| floor[0]);
        let only_before = old.into_iter().flat_map(|it| it.floors.iter());
        let only_before = only_before.filter(|(key, _)| word.floors.get(*key).is_none());
        let floors =
            word.floors.iter().map(|(key, has)| (key, has[0])).chain(only_before.map(|it| (it.0, 0.0)));
        let times = if word.has_returned { stretch(most) } else { 0.0 };
        let fill = |(key, has): (KeyId, f64)| {
            (key, [had(key).map_or(has + has * times, |had| (has + most * had).min(has.max(had)))])
        };
        word.floors = floors.map(fill).collect();
        let has_none = |key: &&KeyId| {
            word.sums.rows().get(**key).is_none() && (!word.is_of_some_keys || word.sums.get(**key).is_some())
        };
        let only_before = old.into_iter().flat_map(|it| it.sums.rows().keys()).filter(has_none);
        let fill = |(key, own): (KeyId, &[i128])| {
            let mut sums = Sums::from_slice(own);
            match old.and_then(|old| old.sums.get(key)) {
                Some(old) => {
                    let short =
                        |had: i128, has: i128| (had != 0).then(|| (1.0 - has as f64 / had as f64).max(0.0));
                    // Sums that are all as large as they were lack nothing, as far as can be told.
                    let most = match is_lost {
                        true => short(rule.condition.count(old), rule.condition.count(own)),
                        false => {
                            old.iter().zip(own).filter_map(|(had, has)| short(*had, *has)).reduce(f64::max)
                        }
                    };
                    let parts = uncovered.iter().map(|part| part.min(most.unwrap_or(1.0)));
                    let expected = rule.condition.count(old) as f64 * (1.0 - uncovered[0]);
                    match word.has_returned && !say_too_little(rule, own, expected) {
                        true => add_scaled(rule, &mut sums, own, parts.map(stretch)),
                        false => add_scaled(rule, &mut sums, old, parts),
                    }
                }
                None if is_lost || had(key).is_some() => {}
                None => add_scaled(rule, &mut sums, own, uncovered.iter().copied().map(stretch)),
            }
            (key, sums)
        };
        // With nothing to fill it, a window that is all hole would pass for silence, and one that is mostly hole for a fall.
        let is_blank =
            !word.has_returned && !is_lost && (most >= 1.0 || most > LONG && compares_windows(rule));
        let says_enough = |key: KeyId| !is_blank || old.is_some_and(|it| it.sums.get(key).is_some());
        let own = word.sums.rows().iter().filter(|(key, _)| says_enough(*key));
        let rows = own.chain(only_before.map(|key| (*key, &none[..]))).map(fill).collect();
        let mut asked =
            word.sums.asked_with(old.filter(|_| !word.is_of_some_keys).map(|it| &it.sums), |_| true);
        if is_blank {
            word.may_lack_keys |= !word.sums.keys().all(says_enough);
            asked = asked.iter().copied().filter(|key| says_enough(*key)).collect();
        }
        word.sums = SiteSums::new(rows, asked, none.len());
        Some(word)
    }

    /// A site pushes and lends only when it is asked to, so a key that its word leaves out keeps what was last known of it.
    fn add_unasked_keys(&self, rule: &Rule, site: SiteId, old: Option<&LastWord>, word: &mut LastWord) {
        let lent = self.lent.get(&site).filter(|(until, _)| word.tick < *until).map(|(_, floors)| floors);
        if !word.is_of_some_keys || (old.is_none() && lent.is_none()) {
            return;
        }
        let is_lacking =
            |key| word.sums.get(key).is_none() && word.floors.get(key).is_none_or(|it| it[0] < 0.0);
        let rows = old.iter().flat_map(|it| it.sums.rows().iter()).filter(|it| is_lacking(it.0));
        let asked = word.sums.asked_with(old.map(|it| &it.sums), is_lacking);
        let floors = old.map(|it| &it.floors).or(lent).into_iter().flat_map(Rows::iter);
        // It states its debts unasked.
        let floors = floors.filter(|(key, floor)| floor[0] > 0.0 && word.floors.get(*key).is_none());
        (word.sums, word.floors) = (
            SiteSums::new(rows.chain(word.sums.rows().iter()).collect(), asked, rule.condition.dims()),
            floors.filter(|it| is_lacking(it.0)).chain(word.floors.iter()).collect(),
        );
    }

    /// A round at `tick` has had the sums of every site but those that pass a test.
    pub(super) fn retain(&mut self, rule: &Rule, tick: Tick, keep: impl Fn(SiteId, &LastWord) -> bool) {
        let until = tick + rule.span_ticks().min(rule.unseen_for_ticks());
        let dropped = self.by_site.extract_if(.., |site, (word, _)| !keep(*site, word));
        let dropped = Vec::from_iter(dropped);
        self.take_out_of_totals(rule, dropped.iter().map(|(_, it)| it));
        self.has_news |= !dropped.is_empty();
        let recalled = std::mem::take(&mut self.recalled);
        let all = recalled.iter().chain(dropped.iter().map(|(site, (word, _))| (site, word)));
        let lent = |word: &LastWord| word.floors.iter().filter(|(_, floor)| floor[0] > 0.0).collect();
        self.lent.extend(all.map(|(site, word)| (*site, (until, lent(word)))));
        if !recalled.is_empty() || tick > self.former.1 {
            self.former = (recalled, tick);
        }
        self.lent.retain(|_, (until, floors)| tick < *until && !floors.is_empty());
    }

    /// A site that was unseen as another left shows nothing of how a total has fallen since. A negative part stays in the total,
    /// or is added if it had left by then, or its return would look like a fall.
    fn take_out_of_totals<'a>(&mut self, rule: &Rule, dropped: impl Iterator<Item = &'a (LastWord, Tick)>) {
        let (dropped, mut changes) =
            (Vec::from_iter(dropped.sorted_by_key(|(_, since)| *since)), BTreeMap::new());
        // What those up to `end` add to a total that had the ones from `start` on. Sites that left together share it.
        let change_by = |&(start, end): &(usize, usize)| {
            let mut change = BTreeMap::new();
            for (nth, (word, _)) in dropped[..end].iter().enumerate() {
                let keys = word.sums.rows().keys().iter().merge(word.earlier.keys()).dedup();
                let parts = keys.filter_map(|key| Some((*key, word.part_of_totals(*key)?)));
                for (key, part) in parts.filter(|(_, part)| is_negative(rule, part) == (nth < start)) {
                    let all = change.entry(key).or_insert_with(|| vec![0; part.len()]);
                    *all = if nth < start {
                        add_up(part.len(), [&all[..], part])
                    } else {
                        difference(all, part)
                    };
                }
            }
            change
        };
        for (kept, kept_since) in self.by_site.values_mut().filter(|(kept, _)| !kept.totals.is_empty()) {
            let start = dropped.partition_point(|(_, since)| *since < kept.totals_tick.min(*kept_since));
            let end = dropped.partition_point(|(_, since)| since <= kept_since);
            let change = changes.entry((start, end)).or_insert_with_key(change_by);
            if !change.is_empty() {
                let changed = |(key, total): (KeyId, &[i128])| {
                    (key, add_up(total.len(), change.get(&key).map(Vec::as_slice).into_iter().chain([total])))
                };
                kept.totals = kept.totals.iter().map(changed).collect();
            }
        }
    }
}
