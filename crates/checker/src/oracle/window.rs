//! A rule's true sums over its windows, for the whole fleet or with some input left out.

use std::collections::BTreeMap;
use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};

use safezone_protocol::Tick;
use safezone_rules::{Rule, Window};

use super::backdated::Backdated;
use super::ledger::Row;
use super::rows::{OwnRules, own_rules};
use super::{History, Key, Ledger, Rows, Truth};

/// Input to leave out: the batches that came to one site at some ticks.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Gap {
    /// The site.
    pub site: usize,
    /// The ticks.
    pub ticks: RangeInclusive<Tick>,
}

impl Gap {
    /// All of a site's input.
    pub fn whole(site: usize) -> Self {
        Self { site, ticks: Tick(0)..=Tick(u64::MAX) }
    }
}

/// Where the ledger keeps a rule's sums.
enum Place {
    /// At these indexes of each batch's sums.
    Pane(Vec<usize>),
    /// In the series with this index.
    Keyed(usize),
}

/// The truth about one rule of one configuration.
pub struct Oracle<'a> {
    /// The rule.
    pub rule: &'a Rule,
    /// The lease of its configuration.
    pub lease_ms: u64,
    ledger: &'a Ledger,
    place: Place,
    own_rules: OwnRules,
}

/// Every key's sums over the rule's windows at one tick. A rule that is not keyed has only key 0.
pub struct Table {
    dims: usize,
    sums: Vec<i128>,
    changed: Vec<usize>,
    is_changed: Vec<bool>,
}

impl Table {
    /// The sums of the key with this number.
    pub fn sums(&self, key: usize) -> &[i128] {
        &self.sums[key * self.dims..][..self.dims]
    }

    /// The keys whose sums may differ from the last tick's.
    pub fn changed(&self) -> &[usize] {
        &self.changed
    }

    fn touch(&mut self, key: usize) -> &mut [i128] {
        if !std::mem::replace(&mut self.is_changed[key], true) {
            self.changed.push(key);
        }
        &mut self.sums[key * self.dims..][..self.dims]
    }
}

impl<'a> Oracle<'a> {
    /// One for each rule of a configuration.
    pub fn of_config(ledger: &'a Ledger, config: usize) -> impl Iterator<Item = Self> {
        let (summarizer, rules) = (ledger.summarizer(), &ledger.summarizer().configs[config]);
        (0..rules.rules().len()).filter_map(move |index| summarizer.rule(config, index)).map(move |rule| {
            let place = match summarizer.series_of(rule) {
                Some(series) => Place::Keyed(series),
                None => Place::Pane(summarizer.pane_indexes(config, rule)),
            };
            let (lease_ms, entries) = (rules.lease_ms(), &ledger.entries);
            let own_rules = own_rules(rule, lease_ms, &entries.numbering.keys, &entries.row_edits);
            Self { rule, lease_ms, ledger, place, own_rules }
        })
    }

    /// The rule with each limit that a cut of this tick may be judged by for a key. There are several only around an edit of its row.
    pub fn rules_at(&self, key: usize, tick: u64) -> impl Iterator<Item = &Rule> {
        let own = self.own_rules.get(&key);
        let held =
            own.into_iter().flatten().filter(move |(ticks, _)| ticks.contains(&tick)).map(|(_, rule)| rule);
        held.chain(own.is_none().then_some(self.rule))
    }

    /// That rule, unless there are several.
    pub fn rule_at(&self, key: usize, tick: u64) -> Option<&Rule> {
        let mut rules = self.rules_at(key, tick);
        rules.next().filter(|_| rules.next().is_none())
    }

    /// The ticks at which those change, each with its key.
    pub fn row_turns(&self) -> BTreeSet<(u64, usize)> {
        let spells =
            self.own_rules.iter().flat_map(|(key, spells)| spells.iter().map(|(ticks, _)| (*key, ticks)));
        spells.flat_map(|(key, ticks)| [(ticks.start, key), (ticks.end, key)]).collect()
    }

    /// The keys, by number. A rule that is not keyed has one, which is empty.
    pub fn keys(&self) -> &'a [Key] {
        const WHOLE: &[Key] = &[Key::new()];
        match self.place {
            Place::Pane(_) => WHOLE,
            Place::Keyed(_) => &self.ledger.entries.numbering.keys,
        }
    }

    /// The numbers of the keys that this rule has had records for. The others are those of other rules.
    pub fn own_keys(&self) -> impl Iterator<Item = usize> {
        let mut backdated = BTreeSet::new();
        for batch in self.backdated(None) {
            self.rows_of(batch, |key, _| _ = backdated.insert(key));
        }
        (0..self.keys().len()).filter(move |key| match self.place {
            Place::Pane(_) => true,
            Place::Keyed(series) => {
                backdated.contains(key)
                    || self.ledger.entries.keyed.get(series).is_some_and(|series| series.has(*key))
            }
        })
    }

    /// Gives `visit` each tick at which a key had records, in order: at one site, or else in the whole fleet. A site
    /// whose sums were not kept has none.
    pub(crate) fn arrivals(&self, site: Option<usize>, mut visit: impl FnMut(u64, usize)) {
        let mut backdated = BTreeSet::new();
        for batch in self.backdated(site).filter(|_| self.rule.is_keyed()) {
            self.rows_of(batch, |key, _| _ = backdated.insert((batch.dates.tick, key)));
        }
        let mut backdated = backdated.into_iter().peekable();
        self.keyed_rows(site, |tick, key, _| {
            std::iter::from_fn(|| backdated.next_if(|it| it.0 <= tick))
                .for_each(|(tick, key)| visit(tick, key));
            visit(tick, key);
        });
        backdated.for_each(|(tick, key)| visit(tick, key));
    }

    /// The batches that are dated before their arrival: at one site, or else in the whole fleet.
    fn backdated(&self, site: Option<usize>) -> impl Iterator<Item = &'a Backdated> + use<'a> {
        self.ledger.entries.backdated.iter().filter(move |it| site.is_none_or(|site| it.site == site))
    }

    /// Gives `visit` each key that such a batch has for the rule, and its sums.
    fn rows_of(&self, batch: &Backdated, mut visit: impl FnMut(usize, &[i128])) {
        match &self.place {
            Place::Pane(indexes) => {
                visit(0, &Vec::from_iter(indexes.iter().map(|&index| batch.panes[index])))
            }
            &Place::Keyed(series) => {
                let rows = batch.groups.get(series).into_iter().flat_map(Rows::iter);
                rows.for_each(|(key, sums)| visit(key as usize, sums));
            }
        }
    }

    /// As [`Self::arrivals`], with the sums of those records, but for the batches that are dated before their arrival.
    fn keyed_rows(&self, site: Option<usize>, mut visit: impl FnMut(u64, usize, &[i128])) {
        let entries = &self.ledger.entries;
        let all = site.map_or(Some(&entries.keyed), |site| entries.sites.get(&site).map(|site| &site.keyed));
        let Place::Keyed(series) = self.place else { return };
        let Some(series) = all.and_then(|all| all.get(series)) else { return };
        for tick in series.ticks() {
            series.read(tick..tick + 1, |key, sums| visit(tick, key as usize, sums));
        }
    }

    /// The ticks at which records would have counted for the rule, had they had the fields in its `by`. It leaves out
    /// the records of some sites, and gives no ticks if the sums of one of those were not kept.
    pub(crate) fn keyless_ticks(&self, left_out: &BTreeSet<usize>) -> Vec<u64> {
        let Place::Keyed(series) = self.place else { return Vec::new() };
        if !left_out.iter().all(|site| self.ledger.has_sums_of(*site)) {
            return Vec::new();
        }
        let index = self.ledger.summarizer().keyless_index(series);
        let count = |sums: &[i128]| sums.get(index).copied().unwrap_or(0);
        let count_at = |site: usize, tick: Tick| -> i128 {
            self.rows(site, &(tick..=tick)).iter().map(|row| count(&self.ledger.sums(site, row))).sum()
        };
        let totals = self.ledger.entries.totals.iter().filter(|(_, sums)| count(sums) > 0);
        let on_time = totals.filter(|(tick, sums)| {
            count(sums) > left_out.iter().map(|site| count_at(*site, Tick(**tick))).sum()
        });
        let backdated =
            self.backdated(None).filter(|it| !left_out.contains(&it.site) && count(&it.panes) > 0);
        let ticks = on_time.map(|(tick, _)| *tick).chain(backdated.map(|it| it.dates.tick));
        Vec::from_iter(BTreeSet::from_iter(ticks))
    }

    /// The ticks that the rule's windows reach over, once `tick` has ended.
    pub fn window(&self, tick: Tick) -> RangeInclusive<Tick> {
        let covered = || self.rule.windows.iter().map(|window| covered(window, tick.0));
        let (start, end) = (covered().map(|ticks| ticks.start).min(), covered().map(|ticks| ticks.end).max());
        Tick(start.unwrap_or(0))..=Tick(end.unwrap_or(0)) - 1
    }

    /// The first and the last batch that a cut at `tick` names of a site, of those that it has `kept`. They are, as
    /// `docs/reference/api.md` says, the first that has not left the windows, and the last that is backdated or comes before
    /// all that have yet to enter.
    pub(crate) fn named(
        &self,
        site: usize,
        tick: Tick,
        kept: impl Fn(&Row) -> bool,
    ) -> Option<(&'a Row, &'a Row)> {
        let window = self.window(tick);
        let rows = Vec::from_iter(self.rows(site, &(*window.start()..=tick)).iter().filter(|row| kept(row)));
        let date = |row: &Row| row.dated.unwrap_or(row.tick);
        let first = rows.iter().position(|row| date(row) >= *window.start())?;
        let entered = rows.iter().take_while(|row| date(row) <= *window.end()).count().checked_sub(1);
        let last = entered.max(rows.iter().rposition(|row| row.dated.is_some()))?;
        (first <= last).then(|| (rows[first], rows[last]))
    }

    /// The batches that came to a site at some ticks.
    pub(crate) fn rows(&self, site: usize, ticks: &RangeInclusive<Tick>) -> &'a [Row] {
        let rows = self.ledger.rows(site);
        let rows = &rows[rows.partition_point(|row| row.tick < *ticks.start())..];
        &rows[..rows.partition_point(|row| row.tick <= *ticks.end())]
    }

    /// The truth about the key with this number at each of some ticks. `None` as for [`Self::sweep`].
    pub fn truths(&self, key: usize, ticks: RangeInclusive<Tick>, gaps: &[Gap]) -> Option<Vec<Truth>> {
        let mut truths = Vec::new();
        self.sweep(ticks, gaps, |_, table| truths.push(Truth::at(&self.rule.condition, table.sums(key))))?;
        Some(truths)
    }

    /// All the input of one key: at one site, or else in the whole fleet. `None` if that site's sums were not kept.
    pub(crate) fn history(&self, site: Option<usize>, key: usize) -> Option<History> {
        let (ledger, mut history) = (self.ledger, History::new(&self.rule.windows));
        if site.is_some_and(|site| !ledger.rows(site).is_empty() && !ledger.has_sums_of(site)) {
            return None;
        }
        match (&self.place, site) {
            (Place::Pane(indexes), None) => {
                ledger
                    .entries
                    .totals
                    .iter()
                    .for_each(|(tick, sums)| history.push(*tick, |dim| sums[indexes[dim]]));
            }
            (Place::Pane(indexes), Some(site)) => {
                for row in ledger.rows(site) {
                    let sums = ledger.sums(site, row);
                    history.push(row.tick.0, |dim| sums[indexes[dim]]);
                }
            }
            (Place::Keyed(_), _) => self.keyed_rows(site, |tick, other, sums| {
                if other == key {
                    history.push(tick, |dim| sums[dim]);
                }
            }),
        }
        for batch in self.backdated(site) {
            self.rows_of(batch, |other, sums| {
                if other == key || !self.rule.is_keyed() {
                    history.push_backdated(batch.dates, sums);
                }
            });
        }
        Some(history)
    }

    /// Slides the windows over some ticks, and shows `visit` each.
    /// Gives `None` if the ledger has not kept the sums that are to be left out.
    pub fn sweep(
        &self,
        ticks: RangeInclusive<Tick>,
        gaps: &[Gap],
        mut visit: impl FnMut(Tick, &Table),
    ) -> Option<()> {
        let mut left_out = apart(gaps);
        left_out.retain(|(site, _)| !self.ledger.rows(*site).is_empty());
        if !left_out.iter().all(|(site, _)| self.ledger.has_sums_of(*site)) {
            return None;
        }
        let (keys, dims) = (self.keys().len(), self.rule.windows.len());
        let mut table =
            Table { dims, sums: vec![0; keys * dims], changed: Vec::new(), is_changed: vec![false; keys] };
        if !self.rule.is_keyed() {
            table.touch(0);
        }
        // Sums that have the same window move together.
        let mut windows = BTreeMap::<&Window, (Vec<usize>, Range<u64>)>::new();
        for (dim, window) in self.rule.windows.iter().enumerate() {
            let start = covered(window, ticks.start().0).start;
            windows.entry(window).or_insert((Vec::new(), start..start)).0.push(dim);
        }
        let mut turns = BTreeMap::<u64, Vec<(&Backdated, &Window, i128)>>::new();
        let is_left_out = |it: &Backdated| {
            left_out.iter().any(|(site, ticks)| it.site == *site && ticks.contains(&it.dates.tick))
        };
        for batch in self.backdated(None).filter(|it| !is_left_out(it)) {
            for &window in windows.keys() {
                let spell = batch.dates.spell(window, ticks.start().0..=ticks.end().0);
                for (tick, sign) in
                    [(spell.start, 1), (spell.end, -1)].into_iter().filter(|_| !spell.is_empty())
                {
                    turns.entry(tick).or_default().push((batch, window, sign));
                }
            }
        }
        for tick in ticks.start().0..=ticks.end().0 {
            for (batch, window, sign) in turns.remove(&tick).unwrap_or_default() {
                self.rows_of(batch, |key, sums| {
                    let totals = table.touch(key);
                    windows[window].0.iter().for_each(|&dim| totals[dim] += sign * sums[dim]);
                });
            }
            for (window, (dims, held)) in &mut windows {
                let now = covered(window, tick);
                self.apply(held.end..now.end, 1, dims, &left_out, &mut table);
                self.apply(held.start..now.start, -1, dims, &left_out, &mut table);
                *held = now;
            }
            visit(Tick(tick), &table);
            table.changed.drain(..).for_each(|key| table.is_changed[key] = false);
        }
        Some(())
    }

    /// Adds the input of some ticks to some of the table's sums, or takes it away.
    fn apply(
        &self,
        ticks: Range<u64>,
        sign: i128,
        dims: &[usize],
        left_out: &[SiteTicks],
        table: &mut Table,
    ) {
        if ticks.is_empty() {
            return;
        }
        let left_out = left_out
            .iter()
            .map(|(site, gap)| (*site, gap.start.max(ticks.start)..gap.end.min(ticks.end)))
            .filter(|(_, ticks)| !ticks.is_empty());
        let entries = &self.ledger.entries;
        match &self.place {
            Place::Pane(indexes) => {
                let mut add = |sums: &[i128], sign: i128| {
                    let totals = table.touch(0);
                    dims.iter().for_each(|&dim| totals[dim] += sign * sums[indexes[dim]]);
                };
                entries.totals.range(ticks.clone()).for_each(|(_, sums)| add(sums, sign));
                for (site, ticks) in left_out {
                    let rows = self.rows(site, &(Tick(ticks.start)..=Tick(ticks.end - 1)));
                    rows.iter().for_each(|row| add(&self.ledger.sums(site, row), -sign));
                }
            }
            &Place::Keyed(series) => {
                let theirs = left_out.map(|(site, ticks)| (&entries.sites[&site].keyed, ticks, -sign));
                for (all, ticks, sign) in [(&entries.keyed, ticks.clone(), sign)].into_iter().chain(theirs) {
                    let Some(series) = all.get(series) else { continue };
                    series.read(ticks, |key, sums| {
                        let totals = table.touch(key as usize);
                        dims.iter().for_each(|&dim| totals[dim] += sign * sums[dim]);
                    });
                }
            }
        }
    }
}

/// A site, and some ticks.
type SiteTicks = (usize, Range<u64>);

/// The same input as some gaps, with none of it named twice.
fn apart(gaps: &[Gap]) -> Vec<SiteTicks> {
    let ticks = |gap: &Gap| (gap.site, gap.ticks.start().0..gap.ticks.end().0.saturating_add(1));
    let mut all: Vec<SiteTicks> = gaps.iter().map(ticks).collect();
    all.sort_unstable_by_key(|(site, ticks)| (*site, ticks.start));
    all.dedup_by(|(site, next), (last_site, last)| {
        let overlaps = site == last_site && next.start <= last.end;
        last.end = if overlaps { last.end.max(next.end) } else { last.end };
        overlaps
    });
    all
}

/// The ticks that a window covers once `tick` has ended, from the definition in `docs/reference/rules.md`:
/// an end that is not the present lies just after a multiple of the step.
pub(crate) fn covered(window: &Window, tick: u64) -> Range<u64> {
    let Window { ticks, offset_ticks, step_ticks } = *window;
    let end_at = |ago: u64| match ago {
        0 => tick + 1,
        _ if ago > tick => 0,
        _ => (tick - ago) / step_ticks * step_ticks + 1,
    };
    end_at(offset_ticks + ticks)..end_at(offset_ticks)
}
