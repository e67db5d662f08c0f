//! Which source brings most of each customer's records.
//!
//! A source within the tolerance may have all of one customer's. Each key has one candidate, which is replaced once the other
//! sources have brought nearly as much. Both counts fade over about a window, but a lagging source's stays as it was.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use safezone_protocol::Tick;
use safezone_rules::{Batch, FieldKind, Rule, RuleSet};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// A source must be this many records ahead of all the others, which a fifth of a balanced load is once in a million keys.
const LEAD: f32 = 10.0;
/// The candidate has most of a key's records while the others have under this much of its count.
const RIVALRY: f32 = 0.75;
/// So many keys are followed for each `by`. Those with few records make room.
const MAX_KEYS: usize = 1 << 16;
/// The counts fade over a rule's window, within these bounds.
const FADING_TICKS: [u64; 2] = [300, 6_000];

/// A batch's records for each key's hash, under one `by`.
#[derive(Clone, Debug)]
pub struct KeyCounts {
    by: By,
    counts: HashMap<u64, f32>,
}

/// A hash of the names of a key's fields, and the ticks over which its counts fade.
type By = (u64, u64);

fn key_fields(rule: &Rule) -> impl Iterator<Item = usize> {
    rule.by.iter().filter_map(|it| it.field())
}

fn by(rules: &RuleSet, rule: &Rule) -> By {
    let names =
        key_fields(rule).fold(0, |hash, it| xxh3_64_with_seed(rules.fields()[it].name.as_bytes(), hash));
    (names, rule.shortest_window_ticks().clamp(FADING_TICKS[0], FADING_TICKS[1]))
}

impl KeyCounts {
    /// Every record that has a key counts, whatever a rule's `where`, since a customer that is well has no errors.
    pub fn of(rules: &RuleSet, batch: &Batch) -> Vec<Self> {
        let keyed = rules.rules().iter().filter(|rule| rule.is_keyed());
        let of_rule = |(by, rule): (By, &Rule)| {
            let mut hashes = vec![Some(0); batch.records];
            for field in key_fields(rule) {
                let is_text = rules.fields()[field].kind == FieldKind::String;
                let texts = is_text
                    .then(|| Vec::from_iter(batch.dictionary(field).iter().map(|it| xxh3_64(it.as_bytes()))));
                let cells = batch.columns[field].iter().copied().chain(std::iter::repeat(Batch::ABSENT));
                for (hash, cell) in hashes.iter_mut().zip(cells) {
                    let value = match &texts {
                        Some(texts) => usize::try_from(cell).ok().and_then(|it| texts.get(it)).copied(),
                        None => (cell != Batch::ABSENT).then_some(cell.cast_unsigned()),
                    };
                    *hash =
                        hash.zip(value).map(|(hash, value)| xxh3_64_with_seed(&value.to_le_bytes(), hash));
                }
            }
            // Chance goes by lines, so a record counts once whatever its weight.
            let mut counts = HashMap::new();
            hashes.into_iter().flatten().for_each(|hash| *counts.entry(hash).or_default() += 1.0);
            Self { by, counts }
        };
        BTreeMap::from_iter(keyed.map(|rule| (by(rules, rule), rule))).into_iter().map(of_rule).collect()
    }
}

/// A count that fades.
#[derive(Clone, Copy, Debug, Default)]
struct Fading {
    count: f32,
    tick: Tick,
}

impl Fading {
    fn at(self, tick: Tick, fading_ticks: u64) -> f32 {
        self.count * (-(tick.since(self.tick) as f32) / fading_ticks as f32).exp()
    }
}

#[derive(Clone, Copy, Debug)]
struct Candidate {
    source: u64,
    own: Fading,
    others: Fading,
}

/// How far each lagging source has covered, by id.
pub(super) type Lagging = BTreeMap<u64, Tick>;

impl Candidate {
    /// Its own count and the others'.
    fn counts(&self, tick: Tick, fading_ticks: u64, lagging: &Lagging) -> [f32; 2] {
        let own_tick = lagging.get(&self.source).copied().unwrap_or(tick);
        [self.own.at(own_tick, fading_ticks), self.others.at(tick, fading_ticks)]
    }

    fn leads(&self, tick: Tick, fading_ticks: u64, lagging: &Lagging) -> bool {
        let [own, others] = self.counts(tick, fading_ticks, lagging);
        own >= others + LEAD
    }
}

#[derive(Clone, Debug, Default)]
struct Table {
    by_key: HashMap<u64, Candidate>,
    /// The sources whose records it has counted.
    heard: BTreeSet<u64>,
    thinned: Tick,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Customers(BTreeMap<By, Table>);

impl Customers {
    pub fn add(&mut self, tick: Tick, source: u64, KeyCounts { by, counts }: &KeyCounts, lagging: &Lagging) {
        let (table, fading_ticks) = (self.0.entry(*by).or_default(), by.1);
        table.heard.insert(source);
        if table.by_key.len() >= MAX_KEYS && tick.since(table.thinned) >= FADING_TICKS[0] {
            table.by_key.retain(|_, it| it.leads(tick, fading_ticks, lagging));
            table.thinned = tick;
        }
        for (key, &count) in counts {
            let new = Candidate { source, own: Fading { count, tick }, others: Fading::default() };
            let has_room = table.by_key.len() < MAX_KEYS;
            let Some(known) = table.by_key.get_mut(key) else {
                table.by_key.extend(has_room.then_some((*key, new)));
                continue;
            };
            let [own, others] = known.counts(tick, fading_ticks, lagging);
            if known.source == source {
                known.own = Fading { count: own + count, tick };
            } else if others + count < RIVALRY * own {
                known.others = Fading { count: others + count, tick };
            } else {
                *known = new;
            }
        }
    }

    /// The lagging sources that had most of some customer's records, by each rule's `by`.
    pub fn owners(&self, tick: Tick, lagging: &Lagging) -> Owners<'_> {
        let of_table = |(by, table): (&By, &Table)| {
            let candidates = table.by_key.values().filter(|it| lagging.contains_key(&it.source));
            (*by, candidates.filter(|it| it.leads(tick, by.1, lagging)).map(|it| it.source).collect())
        };
        Owners(self, self.0.iter().map(of_table).collect())
    }

    /// One entry has become a part of another.
    pub fn join(&mut self, kept: u64, dropped: u64) {
        for table in self.0.values_mut().filter(|it| it.heard.contains(&dropped)) {
            table.by_key.values_mut().filter(|it| it.source == dropped).for_each(|it| it.source = kept);
            table.heard.remove(&dropped);
            table.heard.insert(kept);
        }
    }

    pub fn forget(&mut self, source: u64) {
        self.0.values_mut().for_each(|table| _ = table.heard.remove(&source));
    }

    pub fn keep_only(&mut self, rules: &RuleSet) {
        let running = BTreeSet::from_iter(rules.rules().iter().map(|rule| by(rules, rule)));
        self.0.retain(|by, _| running.contains(by));
    }
}

pub(super) struct Owners<'a>(&'a Customers, BTreeMap<By, BTreeSet<u64>>);

impl Owners<'_> {
    /// None if the source's records came before the counting began, as before a restart.
    pub fn has(&self, rules: &RuleSet, rule: &Rule, source: u64) -> Option<bool> {
        let by = by(rules, rule);
        self.0.0.get(&by)?.heard.contains(&source).then(|| self.1[&by].contains(&source))
    }
}
