//! The values of groups, and how many keys each rule has. Only the leader knows them, and only in memory.

mod budget;
mod line;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::time::Duration;

use safezone_protocol::lookup::{KeyCount, Outcome, Subject};
use safezone_protocol::store::Stored;
use safezone_protocol::{Group, GroupView, Tick};
use safezone_rules::Rule;
use safezone_store::render;
use tokio::sync::watch;
use tokio::time::Instant;

use self::budget::Budget;
pub use self::line::{Line, Reading};

/// The points of all lines together, which take 24 bytes each. In a storm every line gets shorter.
const POINTS_MAX: usize = 1_000_000;

/// Keys can come and go without end. So once a rule has twice this many lines of groups that are no longer open, only
/// this many stay.
const ENDED_LINES: usize = 5000;

#[derive(Clone, Default)]
pub struct GroupValues(watch::Sender<Known>);

#[derive(Default)]
struct Known {
    /// By the rule's fingerprint, so that a rule that is redefined starts afresh.
    lines: HashMap<u64, HashMap<Group, Line>>,
    keys: BTreeMap<u64, KeyCount>,
    /// When the sites were last asked about each subject, and whether that lookup is over.
    asked: HashMap<Subject, (Instant, bool)>,
    budget: Budget,
    lookups: u64,
}

impl GroupValues {
    /// Reads what is known of a group, if anything is.
    pub fn read<T>(&self, rule: &Rule, group: &Group, read: impl FnOnce(&Line) -> T) -> Option<T> {
        self.0.borrow().lines.get(&rule.fingerprint)?.get(group).map(read)
    }

    /// How many keys a rule had when they were last counted.
    pub fn keys(&self, rule: &Rule) -> Option<KeyCount> {
        self.0.borrow().keys.get(&rule.fingerprint).copied()
    }

    /// How often this coordinator has asked the sites.
    pub fn lookups(&self) -> u64 {
        self.0.borrow().lookups
    }

    /// Whether the sites have been asked about a subject in the last hour.
    pub fn has_asked(&self, subject: &Subject) -> bool {
        self.0.borrow().asked.contains_key(subject)
    }

    /// Pays for a lookup, if one is due and affordable. If this gives true, [`Self::end_lookup`] must follow.
    pub fn begin_lookup(&self, subject: &Subject, every: Duration) -> bool {
        self.0.send_if_modified(|known| {
            let last = known.asked.get(subject);
            let begins =
                last.is_none_or(|(at, _)| at.elapsed() >= every) && known.budget.take(last.is_none());
            if begins {
                known.asked.insert(subject.clone(), (Instant::now(), false));
                known.lookups += 1;
            }
            begins
        })
    }

    /// Takes in what a lookup found, if anything.
    pub fn end_lookup(&self, stored: &Stored, subject: Subject, outcome: Option<Outcome>) {
        self.0.send_modify(|known| known.take(stored, subject, outcome));
    }

    /// Waits for any lookup of a subject that is under way.
    pub async fn wait_for_lookup(&self, subject: &Subject) {
        let is_over = |known: &Known| known.asked.get(subject).is_none_or(|(_, is_over)| *is_over);
        let _ = self.0.subscribe().wait_for(is_over).await;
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
    fn take(&mut self, stored: &Stored, subject: Subject, outcome: Option<Outcome>) {
        self.asked.entry(subject.clone()).and_modify(|(_, is_over)| *is_over = true);
        match (subject, outcome) {
            (Subject::Keys, Some(Outcome::Keys(keys))) => self.keys = keys,
            (Subject::Group(fingerprint, group), Some(Outcome::Group(found))) => {
                let mut rules = stored.rules.set.rules().iter();
                let Some(rule) = rules.find(|rule| rule.fingerprint == fingerprint) else { return };
                for found in found {
                    let reading = Reading {
                        is_seen: found.known_at > 0,
                        is_whole: found.lacking.is_empty(),
                        lacking: found
                            .lacking
                            .iter()
                            .map(|&site| render::name(site, &stored.fleet))
                            .collect(),
                        ..Reading::new(rule, found.tick, &found.sums)
                    };
                    Line::extend(self.lines.entry(fingerprint).or_default().entry(group.clone()), reading);
                }
            }
            _ => {}
        }
    }

    /// Drops what is older than an hour, and the oldest points if there are too many.
    fn age(&mut self, now: Tick) {
        let room = POINTS_MAX / self.lines.values().map(HashMap::len).sum::<usize>().max(1);
        self.lines.values_mut().for_each(|lines| lines.retain(|_, line| line.age(now, room)));
        self.lines.retain(|_, lines| !lines.is_empty());
        self.asked.retain(|_, (at, _)| at.elapsed() < Duration::from_secs(3600));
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
