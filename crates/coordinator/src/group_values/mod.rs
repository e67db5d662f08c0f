//! The values of groups, and how many keys each rule has. Only the leader knows them, and only in memory.
//!
//! It has the sums of a group that fires or is pending anyway, and copies those out once a second. Anything else it must
//! ask the sites for, which it does only for a viewer, and from one budget that all viewers share.

mod budget;
mod line;

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use safezone_net::now;
use safezone_protocol::lookup::{KeyCount, Outcome, Subject};
use safezone_protocol::message::lookup::MAX_TICKS;
use safezone_protocol::{Group, GroupView, TICK_MS, Tick};
use safezone_rules::Rule;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use self::budget::Budget;
pub use self::line::Line;
use self::line::Reading;
use crate::driver::Handle;
use crate::json::State;
use crate::render;
use crate::replica::{Leased, Replica};
use crate::served_rule::ServedRule;

const SAMPLE_EVERY: Duration = Duration::from_secs(1);

/// The sites are asked about one group at most this often.
const GROUP_EVERY_MS: u64 = 10_000;

/// They are asked for their keys at most this often.
const KEYS_EVERY: Duration = Duration::from_secs(30);

/// From the end of a tick until the leader has copied out its sums.
const SAMPLE_DELAY_MS: u64 = 2_000;

/// How long a lookup is waited for. It is longer than the deadline of its answers.
const LOOKUP_PATIENCE: Duration = Duration::from_secs(2);
const LOOKUP_CHECK_EVERY: Duration = Duration::from_millis(25);

/// The points of all lines together, which take 24 bytes each. In a storm every line gets shorter.
const POINTS_MAX: usize = 1_000_000;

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

    /// Asks the sites about a group unless its value is fresh, or the budget is spent. True if it is fresh afterward.
    pub async fn refresh_group(&self, replica: &Replica, rule: &Rule, group: &Group) -> bool {
        // A keyed rule with a long `for` has new sums only once in each heartbeat.
        let lease_ms = replica.store.stored().rules.set.lease_ms();
        let every_ms =
            GROUP_EVERY_MS.max(if rule.is_keyed() && rule.for_ms >= lease_ms { lease_ms } else { 0 });
        let is_within = |ms: u64| {
            self.read(rule, group, |line| now().tick().since(line.latest().tick) * TICK_MS <= ms)
                == Some(true)
        };
        // A key may be unknown to the leader until it fires. On-call then comes at once, and the sites still have its past.
        let subject = Subject::Group(rule.fingerprint, group.clone());
        let is_first_look = !self.0.borrow().asked.contains_key(&subject);
        let lacks_past = is_first_look && self.read(rule, group, Line::points) < Some(MAX_TICKS);
        if lacks_past || !is_within(every_ms + SAMPLE_DELAY_MS) {
            self.look_up(replica, subject, Duration::from_millis(every_ms)).await;
        }
        // The latest sums that sites have may be a heartbeat old when they are asked for.
        is_within(2 * every_ms + SAMPLE_DELAY_MS)
    }

    /// Asks the sites for their keys unless they have just been counted, or the budget is spent.
    pub async fn refresh_keys(&self, replica: &Replica) {
        if replica.store.stored().rules.set.rules().iter().any(Rule::is_keyed) {
            self.look_up(replica, Subject::Keys, KEYS_EVERY).await;
        }
    }

    /// Starts a lookup if one is due and affordable. Then waits for any that is under way, whoever started it.
    async fn look_up(&self, replica: &Replica, subject: Subject, every: Duration) {
        let begins = self.0.send_if_modified(|known| {
            let last = known.asked.get(&subject);
            let begins =
                last.is_none_or(|(at, _)| at.elapsed() >= every) && known.budget.take(last.is_none());
            if begins {
                known.asked.insert(subject.clone(), (Instant::now(), false));
                known.lookups += 1;
            }
            begins
        });
        if begins {
            // It goes on if this viewer leaves, since others may be waiting for it.
            let (values, replica, subject) = (self.clone(), replica.clone(), subject.clone());
            tokio::spawn(async move {
                let outcome =
                    tokio::time::timeout(LOOKUP_PATIENCE, ask(&replica.driver, subject.clone())).await;
                values.0.send_modify(|known| known.take(&replica, subject, outcome.ok().flatten()));
            });
        }
        let is_over = |known: &Known| known.asked.get(&subject).is_none_or(|(_, is_over)| *is_over);
        let _ = self.0.subscribe().wait_for(is_over).await;
    }

    /// Runs for ever.
    pub async fn keep_sampling(self, replica: Replica) {
        let has_values = |served: &ServedRule| {
            let is_of_labels = served.rule.is_grouped() && !served.rule.is_keyed();
            is_of_labels || (served.rule.is_keyed() && served.group_counts() != Default::default())
        };
        let wanted = |leased: &Leased| -> Vec<_> {
            let led = leased.rules().filter(|_| leased.view.leader == replica.id);
            led.filter(has_values).map(|served| served.rule.clone()).collect()
        };
        loop {
            sleep(SAMPLE_EVERY).await;
            self.0.send_modify(|known| known.age(now().tick()));
            for rule in replica.read_local(wanted).unwrap_or_default() {
                self.sample(&replica, &rule).await;
            }
        }
    }

    async fn sample(&self, replica: &Replica, rule: &Rule) {
        let fingerprint = rule.fingerprint;
        let views = replica.driver.call(move |machine, _| machine.groups(fingerprint).ok());
        let mut views = views.await.flatten().unwrap_or_default();
        let is_known =
            |view: &GroupView, line: &Line| line.latest().tick >= view.tick && line.estimate == view.estimate;
        views.retain(|view| self.read(rule, &view.id.group, |line| is_known(view, line)) != Some(true));
        let doubts = replica.read_local(|leased| {
            leased
                .rule(rule)
                .map(|served| views.iter().map(|view| doubt_of(&served, view)).collect::<Vec<_>>())
        });
        let read = |(view, doubt): (GroupView, Option<Vec<String>>)| {
            let whole = Reading::new(rule, view.tick, &view.sums);
            (view, Reading { is_whole: doubt.is_none(), lacking: doubt.unwrap_or_default(), ..whole })
        };
        let readings: Vec<_> =
            views.into_iter().zip(doubts.flatten().unwrap_or_default()).map(read).collect();
        self.0.send_modify(|known| {
            let lines = known.lines.entry(fingerprint).or_default();
            for (view, reading) in readings {
                Line::extend(lines.entry(view.id.group), reading).estimate = view.estimate;
            }
        });
    }
}

/// The leader's sums are over the sites at hand. If the group is UNCERTAIN they are not whole, and this gives the
/// sites that it is missing.
fn doubt_of(served: &ServedRule, view: &GroupView) -> Option<Vec<String>> {
    let status = served.live.reason.as_ref().map(|_| served.group_status(&view.id.group))?;
    (status.status == State::Uncertain).then_some(status.missing_sites)
}

async fn ask(driver: &Handle, subject: Subject) -> Option<Outcome> {
    let id = driver.call(move |machine, now| machine.begin_lookup(now, &subject)).await?.ok()??;
    loop {
        sleep(LOOKUP_CHECK_EVERY).await;
        if let Some(outcome) = driver.call(move |machine, now| machine.finish_lookup(now, id)).await? {
            return Some(outcome);
        }
    }
}

impl Known {
    fn take(&mut self, replica: &Replica, subject: Subject, outcome: Option<Outcome>) {
        self.asked.entry(subject.clone()).and_modify(|(_, is_over)| *is_over = true);
        match (subject, outcome) {
            (Subject::Keys, Some(Outcome::Keys(keys))) => self.keys = keys,
            (Subject::Group(fingerprint, group), Some(Outcome::Group(found))) => {
                let stored = replica.store.stored();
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
