//! The changes that have been read from the store and not yet taken in.
//!
//! Making pages of a flood's changes takes seconds. So a rule that has many gets a queue, which is worked off a slice at
//! a time. Any other rule's changes go past it, and so does a new incident of its own that is no part of a storm.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet, VecDeque};
use std::hash::BuildHasher;
use std::sync::Arc;

use safezone_protocol::{Change, Epoch};
use safezone_rules::Rule;

use super::Bounds;
use super::outbox::Origin;
use super::sieve::Sieve;
use crate::labels::values_of;
use crate::{Counts, News};

/// The queues together get this part of a slice at each step. A page takes about ten steps to leave.
const QUEUED_PARTS: usize = 4;

/// The most [newcomers](super::crowded) at one takeover.
const NEWCOMERS_MAX: usize = 400;

#[derive(Clone, Debug)]
pub(super) struct Queued {
    pub change: Arc<Change>,
    /// The epoch after which a new leader would have to read again to get this change and all that follow it here.
    /// Openings are not in the order of their epochs, so some may be taken in twice, which makes no second page.
    after: Epoch,
    /// The last epoch of those that it was ranked among.
    pub through: Epoch,
    pub origin: Origin,
}

impl Queued {
    /// These changes in order, but for the incidents that open together, of which the worst come first.
    pub fn ranked<'a, 'b>(
        changes: impl Iterator<Item = &'a Arc<Change>>,
        rule: impl Fn(&str) -> Option<&'b Rule>,
        bounds: &Bounds,
    ) -> Vec<Self> {
        let (mut changes, mut ranked) = (Vec::from_iter(changes), Vec::new());
        for round in changes.chunk_by_mut(|one, next| are_of_one_round(one, next)) {
            // A commit can have a storm's findings, restatements and recoveries beside a new incident.
            let kind = |it: &Change| (opens(it), it.status.decision().map(|found| found.cut.tick));
            let (rule, mut alike) = (rule(&round[0].rule), BTreeMap::<_, Vec<u64>>::new());
            let sizes: HashMap<_, _> =
                round.iter().map(|it| (it.epoch, rule.map_or(0, |rule| size(rule, it)))).collect();
            round.iter().for_each(|it| alike.entry(kind(it)).or_default().push(sizes[&it.epoch]));
            alike.values_mut().for_each(|sizes| sizes.sort_unstable_by_key(|size| Reverse(*size)));
            // A group that stands out, as a customer does among made-up keys, is no part of their storm.
            let peers = |change: &Change| {
                let half = sizes[&change.epoch].div_ceil(2);
                alike[&kind(change)].partition_point(|size| *size >= half)
            };
            for run in round.chunk_by_mut(|one, next| opens(one) && opens(next)) {
                let (after, through) = (Epoch(run[0].epoch.0 - 1), run[run.len() - 1].epoch);
                if run.len() > 1 {
                    // One incident can replace another of its group in the same commit, and those stay in order.
                    let damage: HashMap<_, _> = run.iter().map(|&it| (&it.group, sizes[&it.epoch])).collect();
                    run.sort_by_cached_key(|change| Reverse(damage[&change.group]));
                }
                ranked.extend(run.iter().map(|&change| Self {
                    change: change.clone(),
                    after,
                    through,
                    origin: Origin::among(peers(change), bounds),
                }));
            }
        }
        ranked
    }
}

/// The damage of an incident that opens, and else the group's records.
fn size(rule: &Rule, change: &Change) -> u64 {
    if opens(change) {
        return Counts::damage_of(rule, change);
    }
    change.status.decision().and_then(|found| Counts::of(rule, found)).map_or(0, |counts| counts.records)
}

fn are_of_one_round(one: &Change, other: &Change) -> bool {
    (&one.rule, one.at_unix_ms) == (&other.rule, other.at_unix_ms)
}

fn is_noted(noted: &[Sieve; 2], change: &Change) -> bool {
    noted.iter().any(|it| it.may_have(&change.rule, &values_of(&change.group)))
}

fn opens(change: &Change) -> bool {
    change.incident.is_some_and(|incident| incident.id == change.epoch)
}

#[derive(Clone, Debug, Default)]
struct Queue {
    changes: VecDeque<Queued>,
    /// A hash of each group that has had a change here.
    groups: HashSet<u64>,
}

impl Queue {
    /// True unless its group may have had one here already.
    fn is_first_of_its_group(&mut self, change: &Change) -> bool {
        self.groups.insert(self.groups.hasher().hash_one(&change.group))
    }

    fn push(&mut self, queued: Queued) {
        self.is_first_of_its_group(&queued.change);
        self.changes.push_back(queued);
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct Intake {
    queues: BTreeMap<String, Queue>,
    /// The queues of the rules that are still [being taken over](super::crowded), and the epoch as of which they are.
    paused: BTreeMap<String, (Epoch, Queue)>,
    /// While newcomers may go past those, the groups that the notes have, and how many more may.
    newcomers: Option<([Sieve; 2], usize)>,
    /// Newcomers from before the pause, which are taken in next.
    admitted: Vec<Queued>,
}

impl Intake {
    /// The changes to take in now: some that were queued, and up to `slice` of the fresh ones of each rule and origin.
    pub fn next(&mut self, fresh: Vec<Queued>, slice: usize) -> Vec<Queued> {
        let mut now = std::mem::take(&mut self.admitted);
        let share = (slice / QUEUED_PARTS / self.queues.len().max(1)).max(1);
        for Queue { changes, .. } in self.queues.values_mut() {
            now.extend(changes.drain(..changes.len().min(share)));
        }
        self.queues.retain(|_, queue| !queue.changes.is_empty());
        let mut taken = HashMap::<_, usize>::new();
        for queued in fresh {
            let Queued { change, origin, .. } = &queued;
            let taken = taken.entry((change.rule.clone(), *origin)).or_default();
            let goes_past = |queue: &mut Queue| {
                *origin == Origin::Few && opens(change) && queue.is_first_of_its_group(change)
            };
            if let Some((_, queue)) = self.paused.get_mut(&change.rule) {
                if let Some((noted, room @ 1..)) = &mut self.newcomers
                    && goes_past(queue)
                    && !is_noted(noted, change)
                {
                    *room -= 1;
                    now.push(queued);
                } else {
                    queue.push(queued);
                }
            } else if *taken < slice && self.queues.get_mut(&change.rule).is_none_or(goes_past) {
                *taken += 1;
                now.push(queued);
            } else {
                self.queues.entry(change.rule.clone()).or_default().push(queued);
            }
        }
        now
    }

    pub fn pause(&mut self, rules: &BTreeSet<String>, epoch: Epoch) {
        self.paused = rules.iter().map(|rule| (rule.clone(), (epoch, Queue::default()))).collect();
    }

    /// Lets new incidents go past the paused queues, unless their groups are `noted` or have had another change.
    /// It takes the newest such out of the `news` since the checkpoint.
    pub fn admit_newcomers(&mut self, noted: [Sieve; 2], news: &mut News, bounds: &Bounds) {
        let News { changes, stored, .. } = news;
        let mut repeated = HashSet::new();
        for change in &*changes {
            if self.paused.get_mut(&change.rule).is_some_and(|(_, it)| !it.is_first_of_its_group(change)) {
                repeated.insert((&change.rule, &change.group));
            }
        }
        let rounds = changes.chunk_by(|one, next| are_of_one_round(one, next)).rev();
        let few = rounds.filter(|round| round.iter().filter(|it| opens(it)).nth(bounds.few).is_none());
        let is_newcomer = |it: &&Arc<Change>| {
            opens(it)
                && self.is_paused(&it.rule)
                && !repeated.contains(&(&it.rule, &it.group))
                && !is_noted(&noted, it)
                && stored.alerts.get(&it.alert()).is_some_and(|state| state.incident.is_some())
        };
        let newest = Vec::from_iter(few.flatten().filter(is_newcomer));
        // Incidents that have opened faster than they could be saved are a storm themselves.
        let mut counts = HashMap::<_, usize>::new();
        newest.iter().for_each(|change| *counts.entry(&change.rule).or_default() += 1);
        let newest = newest.iter().filter(|it| counts[&it.rule] <= bounds.few).take(NEWCOMERS_MAX / 2);
        let epochs = BTreeSet::from_iter(newest.map(|change| change.epoch));
        let admitted = Vec::from_iter(changes.extract_if(.., |change| epochs.contains(&change.epoch)));
        let ranked = Queued::ranked(admitted.iter(), |_| None, bounds);
        (self.newcomers, self.admitted) = (Some((noted, NEWCOMERS_MAX - ranked.len())), ranked);
    }

    pub fn admit_no_newcomers(&mut self) {
        self.newcomers = None;
    }

    pub fn is_paused(&self, rule: &str) -> bool {
        self.paused.contains_key(rule)
    }

    pub fn resume(&mut self) {
        self.admit_no_newcomers();
        self.queues
            .extend(std::mem::take(&mut self.paused).into_iter().map(|(rule, (_, queue))| (rule, queue)));
    }

    /// The rules whose queues are being worked off.
    pub fn rules(&self) -> impl ExactSizeIterator<Item = &String> {
        self.queues.keys()
    }

    pub fn paused_rules(&self) -> impl Iterator<Item = &String> {
        self.paused.keys()
    }

    /// The epoch up to which all of a rule's changes have been taken in, if some are queued.
    pub fn behind(&self, rule: &str) -> Option<Epoch> {
        let queued = || Some(self.queues.get(rule)?.changes.front()?.after);
        self.paused.get(rule).map(|(epoch, _)| *epoch).or_else(queued)
    }
}
