//! The values of groups, and how many keys each rule has. Only the leader knows them, and only in memory.

mod line;

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use safezone_protocol::lookup::{KeyCount, KeyCounts};
use safezone_protocol::{Group, GroupView, Tick};
use safezone_rules::Rule;
use tokio::sync::watch;
use tokio::time::Instant;

pub use self::line::{Line, Reading};

/// The points of all lines together, which take 24 bytes each. In a storm every line gets shorter.
const POINTS_MAX: usize = 1_000_000;

/// Keys can come and go without end. So once a rule has twice this many lines of groups that are no longer open, only
/// this many stay.
const ENDED_LINES: usize = 5000;

/// What the sites are asked about.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Subject {
    /// One group of the rule with this fingerprint.
    Group(u64, Group),
    /// The worst groups of the rule with this fingerprint.
    Worst(u64),
    /// How many keys each keyed rule has.
    Keys,
}

#[derive(Clone, Default)]
pub struct GroupValues(watch::Sender<Known>);

#[derive(Default)]
struct Known {
    /// By the rule's fingerprint, so that a rule that is redefined starts afresh.
    lines: HashMap<u64, HashMap<Group, Line>>,
    /// For a rule whose worst groups have been asked for: the tick, and the value that no other group was beyond.
    bounds: HashMap<u64, (Tick, f64)>,
    keys: KeyCounts,
    /// When the sites were last asked about each subject, and whether that lookup is over.
    asked: HashMap<Subject, (Instant, bool)>,
    lookups: u64,
}

impl GroupValues {
    /// Reads what is known of a group, if anything is.
    pub fn read<T>(&self, rule: &Rule, group: &Group, read: impl FnOnce(&Line) -> T) -> Option<T> {
        self.0.borrow().lines.get(&rule.fingerprint)?.get(group).map(read)
    }

    /// A tick, and a value that no group whose own is older was beyond at that tick.
    pub fn bound(&self, rule: &Rule) -> Option<(Tick, f64)> {
        self.0.borrow().bounds.get(&rule.fingerprint).copied()
    }

    pub fn set_bound(&self, rule: &Rule, tick: Tick, value: f64) {
        self.0.send_modify(|known| _ = known.bounds.insert(rule.fingerprint, (tick, value)));
    }

    /// How many keys a rule had when they were last counted.
    pub fn keys(&self, rule: &Rule) -> Option<KeyCount> {
        self.0.borrow().keys.get(&rule.fingerprint).copied()
    }

    /// How often this coordinator has asked the sites.
    pub fn lookups(&self) -> u64 {
        self.0.borrow().lookups
    }

    /// Begins a lookup, unless the last is under way or began less than `every` ago. [`Self::end_lookup`] must then follow.
    pub fn begin_lookup(&self, subject: &Subject, every: Duration) -> bool {
        self.0.send_if_modified(|known| {
            let begins =
                known.asked.get(subject).is_none_or(|(at, is_over)| *is_over && at.elapsed() >= every);
            if begins {
                known.asked.insert(subject.clone(), (Instant::now(), false));
            }
            begins
        })
    }

    /// If the sites were not asked, the next lookup may begin at once.
    pub fn end_lookup(&self, subject: Subject, were_asked: bool) {
        self.0.send_modify(|known| {
            known.lookups += u64::from(were_asked);
            if let Some((at, _)) = known.asked.remove(&subject).filter(|_| were_asked) {
                known.asked.insert(subject, (at, true));
            }
        });
    }

    pub fn set_keys(&self, keys: KeyCounts) {
        self.0.send_modify(|known| known.keys = keys);
    }

    /// Takes in what the sites have said of a group.
    pub fn add_reading(&self, rule: &Rule, group: Group, reading: Reading) {
        self.0.send_modify(|known| {
            Line::extend(known.lines.entry(rule.fingerprint).or_default().entry(group), reading);
        });
    }

    /// Waits for any lookup of a subject that is under way. True if the sites were asked.
    pub async fn wait_for_lookup(&self, subject: &Subject) -> bool {
        let is_over = |known: &Known| known.asked.get(subject).is_none_or(|(_, is_over)| *is_over);
        self.0.subscribe().wait_for(is_over).await.is_ok_and(|known| known.asked.contains_key(subject))
    }

    /// Takes in what the leader has of a rule's groups anyway.
    pub fn add_samples(&self, rule: &Rule, samples: Vec<(GroupView, Reading)>) {
        self.0.send_modify(|known| {
            let lines = known.lines.entry(rule.fingerprint).or_default();
            for (view, reading) in samples {
                Line::extend(lines.entry(view.id.group), reading).estimate = view.estimate;
            }
        });
    }

    /// Forgets the oldest lines of a rule's groups that are not `open`, if they are too many.
    pub fn forget_ended<'a>(&self, rule: &Rule, open: impl ExactSizeIterator<Item = &'a Group>) {
        self.0.send_modify(|known| {
            let is_full = |lines: &&mut HashMap<_, _>| lines.len() > open.len() + 2 * ENDED_LINES;
            let Some(lines) = known.lines.get_mut(&rule.fingerprint).filter(is_full) else { return };
            let open: HashSet<_> = open.collect();
            let mut ended: Vec<_> = lines.extract_if(|group, _| !open.contains(group)).collect();
            ended.sort_unstable_by_key(|(_, line)| line.latest().tick);
            lines.extend(ended.into_iter().rev().take(ENDED_LINES));
        });
    }

    pub fn age(&self, now: Tick) {
        self.0.send_modify(|known| known.age(now));
    }
}

impl Known {
    /// Drops what is older than an hour, and the oldest points if there are too many.
    fn age(&mut self, now: Tick) {
        let room = POINTS_MAX / self.lines.values().map(HashMap::len).sum::<usize>().max(1);
        self.lines.values_mut().for_each(|lines| lines.retain(|_, line| line.age(now, room)));
        self.lines.retain(|_, lines| !lines.is_empty());
        self.bounds.retain(|rule, _| self.lines.contains_key(rule));
        self.asked.retain(|_, (at, _)| at.elapsed() < Duration::from_secs(60));
    }
}

#[cfg(test)]
mod tests {
    use safezone_rules::RuleSet;

    use super::*;

    #[test]
    fn the_charts_of_keys_that_come_and_go_do_not_pile_up() {
        let config = "fields = { k = { type = 'string' } }\nrule = [{ name = 'r', value = 'count()', above = 1, by = ['k'] }]";
        let (set, values) = (RuleSet::parse(config).unwrap(), GroupValues::default());
        let (rule, key) = (&set.rules()[0], |nth: u64| Group([("k".into(), nth.to_string())].into()));
        for nth in 0..30_000 {
            values.0.send_modify(|known| {
                let line = known.lines.entry(rule.fingerprint).or_default().entry(key(nth));
                Line::extend(line, Reading::new(rule, Tick(nth), &[2]));
            });
            values.forget_ended(rule, [key(0), key(nth)].iter());
        }
        assert!(values.0.borrow().lines[&rule.fingerprint].len() <= 2 + 2 * ENDED_LINES);
        let is_kept = |nth| values.read(rule, &key(nth), |_| ()).is_some();
        assert_eq!([0, 1, 29_000].map(is_kept), [true, false, true]);
    }
}
