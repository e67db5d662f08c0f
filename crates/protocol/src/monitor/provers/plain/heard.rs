//! Each site's newest sums for a rule that has no keys. They are of different ticks, so no status rests on them.

use std::collections::{BTreeMap, VecDeque};

use safezone_rules::Rule;
use safezone_zones::Finding;

use super::{CompletedCut, KEY_ID, Part};
use crate::monitor::parts::LastWord;
use crate::monitor::parts::evidence::fires_on_silence;
use crate::monitor::parts::rows::Rows;
use crate::monitor::scope::Scope;
use crate::monitor::statuses::prover::Parts;
use crate::sums::{add_up, difference};
use crate::{SiteId, Tick};

#[derive(Clone, Debug)]
struct Newest {
    part: Part,
    /// The total of all sites' newest sums when it came, or when its site last let it stand.
    all_sites: Vec<i128>,
    /// The same, or that from when the newer sums of a site that has since left came.
    total: Vec<i128>,
    /// See [`LastWord::totals_tick`].
    totals_tick: Tick,
    /// Its largest part at the times when other sites have lately left.
    earlier: Option<Part>,
}

impl Newest {
    fn note_total(&mut self, total: &[i128]) {
        [&mut self.all_sites, &mut self.total].into_iter().for_each(|own| own.copy_from_slice(total));
    }

    /// A site sends no sums while those stay as they are, so they were also a part of this total.
    fn note_later_total(&mut self, later: Option<&(Tick, Vec<i128>)>) {
        if let Some((tick, total)) = later.filter(|(tick, _)| *tick >= self.totals_tick) {
            self.note_total(total);
            self.totals_tick = *tick + 1;
        }
    }

    fn word(&self, is_low: bool) -> LastWord {
        let Part { log, ref sample, .. } = self.part;
        LastWord {
            tick: sample.tick,
            log,
            gaps: sample.gaps.clone(),
            sums: Rows::from_iter([(KEY_ID, &sample.sums)]).into(),
            totals: is_low.then_some((KEY_ID, &self.total)).into_iter().collect(),
            all_sites: Rows::from_iter([(KEY_ID, &self.all_sites)]).into(),
            earlier: self.earlier.iter().map(|it| (KEY_ID, &it.sample.sums)).collect(),
            totals_tick: self.totals_tick,
            ..LastWord::default()
        }
    }
}

#[derive(Clone, Debug)]
pub(super) struct Heard {
    by_site: BTreeMap<SiteId, Newest>,
    total: Vec<i128>,
    /// What that was after each tick that changed it, back to the last before every site at hand must have been heard.
    totals: VecDeque<(Tick, Vec<i128>)>,
    lease_ticks: u64,
    /// Whether the rule fires on silence.
    is_low: bool,
    last_words: Vec<(SiteId, LastWord)>,
    /// For a total, what they were at the last two of some calm ticks that lie a window apart, the older first.
    earlier: [Option<CompletedCut>; 2],
    unseen_for_ticks: u64,
    /// Each site's sums when the store's were last found to be outdated, and whether it has yet to be told.
    stored: Parts,
    pub has_outdated_store: bool,
}

impl Heard {
    pub fn new(rule: &Rule, lease_ticks: u64) -> Self {
        let (by_site, totals, last_words, earlier) = Default::default();
        Self {
            by_site,
            total: vec![0; rule.condition.dims()],
            totals,
            lease_ticks,
            is_low: fires_on_silence(rule),
            last_words,
            earlier,
            unseen_for_ticks: rule.unseen_for_ticks(),
            stored: Parts::new(),
            has_outdated_store: false,
        }
    }

    /// Goes on from that of a rule with the same sums.
    pub fn succeed(&mut self, old: &Self) {
        (self.earlier, self.last_words) = (old.earlier.clone(), old.last_words.clone());
        old.by_site.iter().for_each(|(site, newest)| self.take(*site, &newest.part));
        self.by_site.values_mut().for_each(|newest| newest.note_total(&self.total));
        self.totals.clone_from(&old.totals);
    }

    /// This tick has ended. A site that is silent is missed within a lease, and its last report may be a lease older.
    pub fn forget_old_totals(&mut self, ended: Tick) {
        while self.totals.get(1).is_some_and(|(next, _)| *next + 2 * self.lease_ticks <= ended) {
            self.totals.pop_front();
        }
    }

    pub fn take(&mut self, site: SiteId, part: &Part) {
        let old = self.by_site.get(&site).map(|old| &old.part);
        if !part.has_sums() || old.is_some_and(|old| part.sample.tick < old.sample.tick) {
            return;
        }
        let is_outlived = old.is_some_and(|old| {
            let has_restarted = old.incarnation != part.incarnation;
            LastWord::is_outlived((old.log, &old.sample.gaps), (part.log, &part.sample.gaps), has_restarted)
        });
        if self.is_low && old.is_some_and(|old| old.sample.gaps.trail(old.sample.tick)) {
            self.last_words.push((site, self.by_site[&site].word(true)));
        }
        let earlier = self.by_site.get_mut(&site).and_then(|old| old.earlier.clone());
        let earlier = earlier.filter(|it| part.sample.tick < it.sample.tick + self.unseen_for_ticks);
        let whole_through = part.sample.gaps.iter().map(|gap| gap.from).max().unwrap_or_default();
        self.remove(site, is_outlived.then_some(whole_through));
        self.total = add_up(self.total.len(), [&self.total[..], &part.sample.sums]);
        let same = self.totals.pop_back_if(|(tick, _)| *tick >= part.sample.tick);
        self.totals.push_back((same.map_or(part.sample.tick, |(tick, _)| tick), self.total.clone()));
        let (total, totals_tick) = (self.total.clone(), part.sample.tick + 1);
        let all_sites = total.clone();
        self.by_site.insert(site, Newest { part: part.clone(), all_sites, total, totals_tick, earlier });
    }

    /// The parts of a cut come one by one, so only now is the total known that each was a part of.
    pub fn note_cut(&mut self, rule: &Rule, cut: &CompletedCut) {
        let of_cut = self.by_site.values_mut().filter(|newest| newest.part.sample.tick == cut.tick);
        of_cut.for_each(|newest| newest.note_total(&cut.total));
        // A site may be lost with the leader, and its stored sums must not then take a calm value across.
        let is_across = |sums: &[i128]| matches!(rule.condition.judge(sums), Finding::Across(_));
        let would_page = |(site, part): (&SiteId, &Part)| {
            let stored = self.stored.binary_search_by_key(site, |it| it.0).map(|nth| &self.stored[nth].1[..]);
            let others = difference(&cut.total, &part.sample.sums);
            is_across(&add_up(others.len(), stored.into_iter().chain([&others[..]])))
        };
        if !is_across(&cut.total) && cut.parts.iter().filter(|(_, it)| it.has_sums()).any(would_page) {
            (self.stored, self.has_outdated_store) = (self.parts(), true);
        }
    }

    pub fn keep_only_present(&mut self, scope: &Scope) {
        let lost = self.by_site.keys().copied().filter(|site| scope.present.binary_search(site).is_err());
        for site in Vec::from_iter(lost) {
            let departure = scope.departure(site).or(scope.excused_departure(site));
            self.remove(site, Some(departure.map_or(Tick(0), |it| it.heard)));
        }
    }

    /// If the site's sums are its last word, they have `stood_through` some tick.
    pub fn remove(&mut self, site: SiteId, stood_through: Option<Tick>) {
        let Some(mut newest) = self.by_site.remove(&site) else { return };
        let is_last_word = stood_through.is_some();
        newest.note_later_total(stood_through.and_then(|last| self.totals.iter().rfind(|it| it.0 <= last)));
        self.total = difference(&self.total, &newest.part.sample.sums);
        self.last_words.extend(is_last_word.then(|| (site, newest.word(self.is_low))));
        for other in self.by_site.values_mut().take_while(|_| is_last_word && self.is_low) {
            if other.earlier.as_ref().is_none_or(|it| it.sample.sums <= other.part.sample.sums) {
                other.earlier = Some(other.part.clone());
            }
            // An older total has another part of this site than its last word, so that could not be taken out again.
            if other.totals_tick < newest.totals_tick {
                (other.total, other.totals_tick) = (newest.total.clone(), newest.totals_tick);
            }
        }
    }

    /// What each site's last word would be now, unless there are more than so many.
    pub fn words(&self, most: usize) -> Vec<(SiteId, LastWord)> {
        let all = self.by_site.iter().take_while(|_| self.by_site.len() <= most);
        let word = |mut newest: Newest| {
            newest.note_later_total(self.totals.front());
            newest.word(self.is_low)
        };
        all.map(|(site, newest)| (*site, word(newest.clone()))).collect()
    }

    /// Each site's newest sums.
    pub fn parts(&self) -> Parts {
        self.by_site.iter().map(|(site, newest)| (*site, newest.part.sample.sums.to_vec())).collect()
    }

    pub fn take_last_words(&mut self) -> Vec<(SiteId, LastWord)> {
        std::mem::take(&mut self.last_words)
    }

    /// The alert is calm at `tick`. A calm rule needs no cuts, so its last may be too old to say which sites have changed.
    pub fn note_calm(&mut self, rule: &Rule, tick: Tick) {
        let is_due = self.earlier[1].as_ref().is_none_or(|last| tick.since(last.tick) >= rule.span_ticks());
        if is_due && !rule.condition.statistic.is_per_record() {
            let parts = self.by_site.iter().map(|(site, newest)| (*site, newest.part.clone())).collect();
            self.earlier =
                [self.earlier[1].take(), Some(CompletedCut::of_newest(tick, parts, &rule.condition))];
        }
    }

    /// The sums from one or two windows before the alert was last calm.
    pub fn earlier(&self) -> Option<&CompletedCut> {
        self.earlier[0].as_ref()
    }
}
