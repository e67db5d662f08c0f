//! What rules will cost a site, worked out from the rule file alone, for `safezone rules check`.
//!
//! The constants were fitted to measurements, which journal/estimates.md has. `scripts/check-estimates.py` repeats them.

use std::collections::{BTreeMap, BTreeSet};

use safezone_protocol::timing::Schedule;
use safezone_protocol::{Bounds, TICK_MS};
use safezone_rules::sums::{Arithmetic, Node, NodeId, Tally};
use safezone_rules::{FieldKind, GroupBy, Rule, RuleSet, Window, distinct};
use serde::Serialize;

/// The program itself, and its buffers for requests.
const PROGRAM_BYTES: f64 = 25e6;
/// The buffers in which the rules with one `by` add up their batches.
const GROUPING_BYTES: f64 = 3e6;
/// A key's name, of about 20 bytes, with its ids and their indexes.
const NAME_BYTES: f64 = 70.0;
/// Its place in one table.
const SLOT_BYTES: f64 = 50.0;
/// What a site last said of it, for a rule that has no zones for its keys and so speaks of every key.
const STATEMENT_BYTES: f64 = 400.0;
/// A site keeps copies of each key's sums for the ticks that the leader may still ask about. A slow rule is asked about
/// more of them.
const SUM_COPIES: f64 = 8.0;
const SLOW_SUM_COPIES: f64 = 12.0;
/// A sum over the records that pass a test, such as errors, is taken to have this part of them.
const PASSING_PART: f64 = 0.1;
/// A keyed rule's window moves in steps of at least this many ticks.
const KEYED_STEP_TICKS: u64 = 5;

/// A message with no sums in it, with the headers of TLS and TCP/IP and its acknowledgement.
const MESSAGE_BYTES: f64 = 150.0;
/// While a plain rule is calm, about this part of the heartbeats carry its sums.
const CALM_SUMS_PART: f64 = 0.2;
/// While keys are calm, a site sends about this part of what their sums would take.
const CALM_KEYS_PART: f64 = 0.09;
/// With this many keys, some key has news at every beat even while all are calm.
const KEYS_WITH_CONSTANT_NEWS: f64 = 4000.0;

/// For a distinct count: a key's set, and each value in it, with the room that it has to grow.
const SET_BYTES: f64 = 200.0;
const VALUE_BYTES: f64 = 24.0;
/// A set drops the values that can no longer matter, and then has at most about so many.
const MOST_VALUES: f64 = 150_000.0;
/// A hash as it enters the window, and its place as it leaves.
const HASH_ON_WIRE_BYTES: f64 = 8.0;
/// About so many of a key's hashes are sent, however many it has.
const MOST_HASHES: f64 = 1.5 * distinct::EXACT as f64;

/// Few fleets have more sites.
const LARGE_FLEET: f64 = 1000.0;

/// The bytes that one sum takes, by its kind. Counts are small numbers, and totals such as `sum(bytes)` are large.
struct Sizes {
    count: f64,
    total: f64,
}

const PLAIN_IN_WINDOW: Sizes = Sizes { count: 2.0, total: 5.0 };
const KEYED_IN_WINDOW: Sizes = Sizes { count: 1.0, total: 4.0 };
const PLAIN_ON_WIRE: Sizes = Sizes { count: 1.5, total: 3.0 };
const KEYED_ON_WIRE: Sizes = Sizes { count: 0.3, total: 1.25 };

/// The input of one site.
#[derive(Clone, Copy, Debug)]
pub struct Load {
    /// How many records it takes each second.
    pub records_per_s: u32,
    /// How many different keys those have, for each rule that is grouped by a string.
    pub keys: u32,
    /// How many different values those have in a window, over all keys, for each distinct rule.
    pub values: u32,
}

impl Load {
    /// What `values` is taken to be unless somebody says.
    pub const USUAL_VALUES: u32 = 1_000_000;
}

/// The cost of one rule, or of a whole file, at one site. Traffic counts both directions, with all headers.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Estimate {
    /// Memory, once the window is full, if a few keys are far busier than the rest.
    pub memory_bytes: f64,
    /// The same if all keys are equally busy, which is the most that they can take.
    pub even_memory_bytes: f64,
    /// Traffic while every value is far from its limit.
    pub calm_bytes_per_s: f64,
    /// Traffic while every value stays near its limit, so that the site sends all its sums.
    pub busy_bytes_per_s: f64,
}

/// How records are spread over keys.
#[derive(Clone, Copy)]
enum Spread {
    /// The key of rank r has records in proportion to 1/r.
    Zipf,
    Even,
}

impl Spread {
    /// Bands of keys that are about equally busy: how many each has, and its part of the records.
    fn bands(self, keys: f64) -> Vec<(f64, f64)> {
        let harmonic = |ranks: f64| (1.0 + ranks * std::f64::consts::EULER_GAMMA.exp()).ln();
        let next = |&ranks: &f64| (ranks < keys).then(|| keys.min(2.0 * ranks + 1.0));
        let ends = match self {
            Self::Zipf => Vec::from_iter(std::iter::successors(Some(0.0), next)),
            Self::Even => vec![0.0, keys],
        };
        let band = |it: &[f64]| (it[1] - it[0], (harmonic(it[1]) - harmonic(it[0])) / harmonic(keys));
        ends.windows(2).map(band).collect()
    }
}

/// Some of a site's memory, which rules may share.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Part {
    /// The keys of a grouping.
    Names(usize),
    Slots(Table),
    /// Those of the rule with this fingerprint.
    Statements(u64),
    /// Those of the distinct rule with this fingerprint.
    Sets(u64),
    /// A tally over a window, by the key of its first sum.
    Sums(Option<Table>, u64, Window),
}

/// What the keyed rules that share a table have in common: their grouping, records, `max_groups` and windows.
type Table = (usize, usize, usize, BTreeSet<Window>);

/// A stream of messages. Rules share messages, so their rates do not add up, and their contents do.
#[derive(Clone, Copy, Default)]
struct Flow {
    messages_per_s: f64,
    content_bytes_per_s: f64,
}

impl Flow {
    fn join(self, other: Self) -> Self {
        Self {
            messages_per_s: self.messages_per_s.max(other.messages_per_s),
            content_bytes_per_s: self.content_bytes_per_s + other.content_bytes_per_s,
        }
    }

    fn bytes_per_s(self) -> f64 {
        self.messages_per_s * MESSAGE_BYTES + self.content_bytes_per_s
    }
}

impl Load {
    /// The memory that a rule adds, and the traffic of a site that has no other rule.
    pub fn of_rule(self, rules: &RuleSet, rule: &Rule) -> Estimate {
        let [calm, busy] = self.flows(rules, rule).map(Flow::bytes_per_s);
        let [memory_bytes, even_memory_bytes] = self.memory(rules, std::slice::from_ref(rule));
        Estimate { memory_bytes, even_memory_bytes, calm_bytes_per_s: calm, busy_bytes_per_s: busy }
    }

    /// The cost of a site that runs all of them, with the program's own memory.
    pub fn of_file(self, rules: &RuleSet) -> Estimate {
        let (mut calm, mut busy) = (Flow::default(), Flow::default());
        for rule in rules.rules() {
            let [rule_calm, rule_busy] = self.flows(rules, rule);
            (calm, busy) = (calm.join(rule_calm), busy.join(rule_busy));
        }
        let [memory_bytes, even_memory_bytes] =
            self.memory(rules, rules.rules()).map(|it| PROGRAM_BYTES + it);
        Estimate {
            memory_bytes,
            even_memory_bytes,
            calm_bytes_per_s: calm.bytes_per_s(),
            busy_bytes_per_s: busy.bytes_per_s(),
        }
    }

    /// What some rules take together, with uneven keys and with even ones.
    fn memory(self, rules: &RuleSet, some: &[Rule]) -> [f64; 2] {
        [Spread::Zipf, Spread::Even].map(|spread| {
            let mut parts = BTreeMap::new();
            for (part, bytes) in some.iter().flat_map(|rule| self.parts(rules, rule, spread)) {
                parts.entry(part).and_modify(|most| *most = bytes.max(*most)).or_insert(bytes);
            }
            parts.values().sum()
        })
    }

    fn parts(self, rules: &RuleSet, rule: &Rule, spread: Spread) -> Vec<(Part, f64)> {
        let (keys, mut parts) = (self.keys_of(rules, rule), Vec::new());
        let member = rules.groupings().iter().enumerate().find_map(|(grouping, it)| {
            Some((grouping, it.members().iter().find(|member| rules.rules()[member.rule].name == rule.name)?))
        });
        let table = member.map(|(grouping, member)| {
            (grouping, member.records, rule.key_limits.max_groups, rule.windows.iter().copied().collect())
        });
        if let Some(table) = &table {
            parts.extend([
                (Part::Names(table.0), GROUPING_BYTES + keys * NAME_BYTES),
                (Part::Slots(table.clone()), keys * SLOT_BYTES),
            ]);
            let is_stated = rule.condition.key_zones().is_none();
            parts.extend(is_stated.then_some((Part::Statements(rule.fingerprint), keys * STATEMENT_BYTES)));
        }
        let (sizes, least_step) =
            if rule.is_keyed() { (KEYED_IN_WINDOW, KEYED_STEP_TICKS) } else { (PLAIN_IN_WINDOW, 1) };
        let copies = if is_slow(rules, rule) { SLOW_SUM_COPIES } else { SUM_COPIES };
        let bands = spread.bands(keys);
        for (first_sum, tally) in tallies(rule) {
            let is_narrow = match tally {
                Tally::Count(_) | Tally::Lines(..) => {
                    member.is_some_and(|(_, it)| it.sums[first_sum] != it.records)
                }
                Tally::Total(_, term) => needs_a_test(rule, term.id()),
                Tally::Histogram(..) => false,
            };
            let (window, part) = (rule.windows[first_sum], if is_narrow { PASSING_PART } else { 1.0 });
            // A rule without keys also keeps the newer part of a long window in finer steps, in case it is shortened.
            let panes = window.finer().filter(|_| !rule.is_keyed()).chain([window]).map(|window| {
                let step_ticks = window.step_ticks.max(least_step);
                (window.span_ticks() / step_ticks) as f64
                    * self.changed_bytes(tally, &bands, part * seconds(step_ticks), &sizes)
            });
            let totals = keys * tally.sums() as f64 * sizes.of(tally) * copies;
            parts.push((
                Part::Sums(table.clone(), rule.sum_keys()[first_sum], window),
                panes.sum::<f64>() + totals,
            ));
        }
        if rule.is_distinct() {
            let bytes = keys * SET_BYTES + self.values_of(rules, rule, &bands, MOST_VALUES) * VALUE_BYTES;
            parts.push((Part::Sets(rule.fingerprint), bytes));
        }
        parts
    }

    /// How many values a distinct rule's keys have in a window, if none counts for more than `most`.
    fn values_of(self, rules: &RuleSet, rule: &Rule, bands: &[(f64, f64)], most: f64) -> f64 {
        let most = match rule.distinct().map(|it| &rules.fields()[it.field].kind) {
            Some(FieldKind::Category { values }) => most.min(values.len() as f64 + 1.0),
            _ => most,
        };
        let values = f64::from(self.values).min(f64::from(self.records_per_s) * seconds(rule.window_ticks));
        bands.iter().map(|(keys, part)| (values * part).clamp(*keys, keys * most)).sum()
    }

    /// The messages while the rule is calm, and while it is busy.
    fn flows(self, rules: &RuleSet, rule: &Rule) -> [Flow; 2] {
        let Schedule { beat_ticks, heartbeat_ticks, .. } = Schedule::set_by(rules);
        let (keys, sizes) =
            (self.keys_of(rules, rule), if rule.is_keyed() { KEYED_ON_WIRE } else { PLAIN_ON_WIRE });
        let all_sums_every = |ticks: u64| {
            // A sum changes when a record enters the window, and when one leaves it.
            let bytes = tallies(rule).map(|(_, tally)| {
                self.changed_bytes(tally, &Spread::Even.bands(keys), seconds(2 * ticks), &sizes)
            });
            let messages_per_s = 1.0 / seconds(ticks);
            Flow { messages_per_s, content_bytes_per_s: messages_per_s * bytes.sum::<f64>() }
        };
        let heartbeats = all_sums_every(heartbeat_ticks);
        let busy = if is_slow(rules, rule) { heartbeats } else { all_sums_every(beat_ticks) };
        let calm = match (rule.is_keyed(), rule.condition.default_zone()) {
            (false, _) => {
                Flow { content_bytes_per_s: heartbeats.content_bytes_per_s * CALM_SUMS_PART, ..heartbeats }
            }
            (true, None) => busy,
            (true, Some(_)) => {
                let news_per_s = busy.messages_per_s * keys / KEYS_WITH_CONSTANT_NEWS;
                Flow {
                    messages_per_s: busy.messages_per_s.min(heartbeats.messages_per_s + news_per_s),
                    content_bytes_per_s: busy.content_bytes_per_s * CALM_KEYS_PART,
                }
            }
        };
        let hashes = if rule.is_distinct() {
            self.values_of(rules, rule, &Spread::Zipf.bands(keys), MOST_HASHES)
        } else {
            0.0
        };
        let content_bytes_per_s = hashes * HASH_ON_WIRE_BYTES / seconds(rule.window_ticks);
        [calm, busy.join(Flow { content_bytes_per_s, ..busy })]
    }

    /// How many keys a site holds for a rule. A plain rule counts as one key.
    fn keys_of(self, rules: &RuleSet, rule: &Rule) -> f64 {
        self.keys_offered(rules, rule).min(rule.key_limits.max_groups as f64).max(1.0)
    }

    /// Whether a site sees more keys for a rule than its `max_groups`.
    pub fn overfills(self, rules: &RuleSet, rule: &Rule) -> bool {
        rule.is_keyed() && self.keys_offered(rules, rule) > rule.key_limits.max_groups as f64
    }

    /// For a count that fires below a limit: how many such sites the leader has room for, if a real fleet may have more.
    /// Each states every key that it is no witness for.
    #[expect(clippy::cast_possible_truncation, reason = "it is whole, and saturates")]
    pub fn most_sites(self, rules: &RuleSet, rule: &Rule) -> Option<f64> {
        let zones = rule.condition.key_zones().filter(|it| rule.is_keyed() && it.needs_witness())?;
        let ([window], [Tally::Count(_)]) = (&rule.windows[..], rule.definition().1) else { return None };
        let records = f64::from(self.records_per_s) * seconds(window.ticks);
        let bands = Spread::Zipf.bands(self.keys_of(rules, rule));
        let stated = bands
            .iter()
            .filter(|(keys, part)| zones.calm(1.0, &[(records * part / keys).ceil() as i128]) < 0.0);
        let stated: f64 = stated.map(|(keys, _)| keys).sum();
        Some((Bounds::default().statements as f64 / stated.max(1.0)).floor())
            .filter(|most| *most < LARGE_FLEET)
    }

    fn keys_offered(self, rules: &RuleSet, rule: &Rule) -> f64 {
        let values = |field: usize| match &rules.fields()[field].kind {
            // One more for `other`.
            FieldKind::Category { values } => values.len() as f64 + 1.0,
            _ => f64::from(self.keys),
        };
        let keys: f64 = rule.by.iter().filter_map(GroupBy::field).map(values).product();
        keys.min(f64::from(self.keys))
    }

    /// The size of those sums of a tally that get a record within some time, among these [bands](Spread::bands) of keys.
    /// A key's records are taken to be spread evenly over its bins, which touches the most sums.
    fn changed_bytes(self, tally: Tally, bands: &[(f64, f64)], seconds: f64, sizes: &Sizes) -> f64 {
        let changed = |(keys, part): &(f64, f64)| {
            let (records, sums) =
                (f64::from(self.records_per_s) * seconds * part, keys * tally.sums() as f64);
            sums * (1.0 - (-records / sums).exp())
        };
        sizes.of(tally) * bands.iter().map(changed).sum::<f64>()
    }
}

impl Sizes {
    fn of(&self, tally: Tally) -> f64 {
        if matches!(tally, Tally::Total(..)) { self.total } else { self.count }
    }
}

/// Each thing that a rule adds up, after the place of its first sum.
fn tallies(rule: &Rule) -> impl Iterator<Item = (usize, Tally)> {
    rule.definition()
        .1
        .iter()
        .scan(0, |next_sum, &tally| Some((std::mem::replace(next_sum, *next_sum + tally.sums()), tally)))
}

/// Whether a term is zero unless its record passes a test, as `bytes * (status >= 500)` is.
fn needs_a_test(rule: &Rule, term: NodeId) -> bool {
    match rule.definition().0[term] {
        Node::Indicator(_) => true,
        Node::Arithmetic(Arithmetic::Multiply, a, b) => {
            needs_a_test(rule, a) || (a != b && needs_a_test(rule, b))
        }
        _ => false,
    }
}

fn is_slow(rules: &RuleSet, rule: &Rule) -> bool {
    rule.for_ms >= rules.lease_ms()
}

fn seconds(ticks: u64) -> f64 {
    (ticks * TICK_MS) as f64 / 1e3
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_count_below_a_large_limit_over_many_keys_bounds_the_fleet() {
        let most_sites = |limit: &str, keys| {
            let text = format!(
                "window = '5m'\nfields.key.type = 'string'\n[[rule]]\nname = 'r'\nby = ['key']\nvalue = 'count()'\n{limit}"
            );
            let rules = RuleSet::parse(&text).unwrap();
            Load { records_per_s: 150_000, keys, values: 0 }.most_sites(&rules, &rules.rules()[0])
        };
        assert!(most_sites("below = 3000", 200_000).is_some_and(|most| (160.0..170.0).contains(&most)));
        for (limit, keys) in [("below = 3000", 10_000), ("below = 1", 200_000), ("above = 3000", 200_000)] {
            assert_eq!(most_sites(limit, keys), None, "{limit}");
        }
    }
}
