//! What a site must know, worked out from every record that it was ever sent. It shares no code with the window.

use std::collections::BTreeMap;
use std::fmt::Write;

const MINUTE: u64 = 600;
/// Windows in ticks, each with the step that the reference says it slides in.
pub const WINDOWS: [(u64, u64); 7] = [
    (MINUTE / 2, 1),
    (5 * MINUTE, 1),
    (20 * MINUTE, 10),
    (40 * MINUTE, 10),
    (60 * MINUTE, 100),
    (120 * MINUTE, 100),
    (300 * MINUTE, 600),
];
pub const FORGET_AFTER: [u64; 2] = [20 * MINUTE, 90 * MINUTE];

pub struct Record {
    pub tick: u64,
    pub position: u64,
    pub who: String,
    pub origin: &'static str,
    pub status: u64,
    pub x: i128,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// `sum(x)` where `origin == 'east'`.
    East,
    /// `entropy(origin)`.
    Mix,
    /// `mean(x)` by `who`.
    Each,
    /// `count()` by `origin`.
    Origins,
    /// `count()` by `who`, which fires for a silent key.
    Quiet,
}

#[derive(Clone, Debug)]
pub struct Rule {
    pub kind: Kind,
    pub window: (u64, u64),
    pub status_below: u64,
    pub limit: f64,
    pub max_groups: usize,
    pub max_key_bytes: usize,
    pub forget_after: u64,
    /// From this tick on the site has had all that the rule adds up, so it may not say that it lacks any.
    pub whole_from: u64,
    /// The keys that it must remember or doubt, each with the tick of its last record.
    pub remembered: BTreeMap<String, u64>,
}

#[derive(Clone, Debug)]
pub struct Config {
    pub origins: Vec<&'static str>,
    pub rules: Vec<Rule>,
}

impl Rule {
    pub fn new(kind: Kind, window: (u64, u64)) -> Self {
        Self {
            kind,
            window,
            status_below: 600,
            limit: 0.5,
            max_groups: 1000,
            max_key_bytes: 16,
            forget_after: if kind == Kind::Quiet { FORGET_AFTER[1] } else { 0 },
            whole_from: 0,
            remembered: BTreeMap::new(),
        }
    }

    /// The first tick in its window at `now`.
    pub fn start(&self, now: u64) -> u64 {
        let (ticks, step) = self.window;
        (now - ticks) / step * step + 1
    }

    pub fn counts(&self, record: &Record) -> bool {
        record.status < self.status_below && (self.kind != Kind::East || record.origin == "east")
    }

    pub fn note(&mut self, record: &Record) {
        if self.kind == Kind::Quiet && self.counts(record) {
            let last = self.remembered.entry(record.who.clone()).or_default();
            *last = record.tick.max(*last);
        }
    }

    pub fn forget(&mut self, now: u64) {
        let oldest = self.start(now - self.forget_after);
        self.remembered.retain(|_, last| *last >= oldest);
    }

    /// Works out what it is owed, now that it has replaced `old`.
    pub fn follow(&mut self, old: &Self, has_new_origin: bool, records: &[Record], now: u64) {
        self.whole_from = old.whole_from.max(old.start(now));
        let splits_other = has_new_origin && matches!(self.kind, Kind::Mix | Kind::Origins);
        // A rule without keys has every step from a second up, and its records of the last ten minutes in the log.
        let is_blurred = self.window.1 < old.window.1 && !matches!(self.kind, Kind::East | Kind::Mix);
        if self.status_below != old.status_below || splits_other || is_blurred {
            self.whole_from = self.whole_from.max(now + 2 * old.window.1);
        }
        if self.status_below != old.status_below {
            // Of the keys that it knew, it must keep those that count in its first window.
            self.remembered.clear();
            let start = self.start(now);
            let known = |it: &&Record| it.tick >= start && old.remembered.contains_key(&it.who);
            records.iter().filter(known).for_each(|record| self.note(record));
        }
    }

    /// Its sums at `now` for each key with a record in the window. A rule without `by` has the empty key.
    pub fn sums(&self, origins: &[&str], records: &[Record], now: u64) -> BTreeMap<String, Vec<i128>> {
        let mut groups = BTreeMap::<String, Vec<i128>>::new();
        for record in
            records.iter().filter(|it| (self.start(now)..=now).contains(&it.tick) && self.counts(it))
        {
            let listed = origins.iter().position(|origin| *origin == record.origin);
            let is_bin = |bin| i128::from(bin == listed.unwrap_or(origins.len()));
            let (key, row) = match self.kind {
                Kind::East => ("", vec![1, record.x]),
                Kind::Mix => ("", (0..=origins.len()).map(is_bin).collect()),
                Kind::Each => (&record.who[..], vec![1, record.x]),
                Kind::Origins => (listed.map_or("other", |_| record.origin), vec![1]),
                Kind::Quiet => (&record.who[..], vec![1]),
            };
            let sums = groups.entry(key.into()).or_insert_with(|| vec![0; row.len()]);
            sums.iter_mut().zip(row).for_each(|(sum, more)| *sum += more);
        }
        groups
    }
}

impl Config {
    pub fn source(&self) -> String {
        let mut source = format!(
            "[fields]\nwho = {{ type = 'string' }}\nstatus = {{ type = 'number' }}\nx = {{ type = 'number' }}\n\
             origin = {{ type = 'category', values = {:?} }}\n",
            self.origins
        );
        for (index, rule) in self.rules.iter().enumerate() {
            let Rule {
                window: (ticks, _), status_below, limit, max_groups, max_key_bytes, forget_after, ..
            } = rule;
            let by = |field| {
                format!("by = ['{field}']\nmax_groups = {max_groups}\nmax_key_bytes = {max_key_bytes}")
            };
            let (value, filter, more) = match rule.kind {
                Kind::East => ("sum(x)", " and origin == 'east'", String::new()),
                Kind::Mix => ("entropy(origin)", "", String::new()),
                Kind::Each => ("mean(x)", "", by("who")),
                Kind::Origins => ("count()", "", by("origin")),
                Kind::Quiet => ("count()", "", format!("{}\nforget_after = '{forget_after}00ms'", by("who"))),
            };
            let side = if rule.kind == Kind::Quiet { "below" } else { "above" };
            writeln!(
                source,
                "[[rule]]\nname = 'r{index}'\nvalue = '{value}'\nwhere = \"status < {status_below}{filter}\"\n\
                 window = '{ticks}00ms'\n{side} = {limit}\n{more}"
            )
            .unwrap();
        }
        source
    }
}
