//! The changes that have been read from the store and not yet taken in.
//!
//! Making pages of a flood's changes takes seconds. So a rule that has many gets a queue, which is worked off a slice at
//! a time, and any other rule's changes go past it.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::sync::Arc;

use safezone_protocol::{Change, Epoch};

/// The queues together get this part of a slice at each step. A page takes about ten steps to leave.
const QUEUED_PARTS: usize = 8;

/// A queue is worked off in about this many steps for each third of it, however long it is.
const STEPS: usize = 300;

/// A change, and the epoch after which a new leader would have to read again to get it and all that follow it here.
///
/// A storm's changes are not in the order of their epochs, so some may be taken in twice. All of them fire, and an
/// alert that fires already makes no page.
pub(super) type Queued = (Epoch, Arc<Change>);

#[derive(Clone, Debug, Default)]
pub(super) struct Intake {
    queues: BTreeMap<String, VecDeque<Queued>>,
    /// The queues of the rules that are still [being taken over](super::crowded), and the epoch as of which they are.
    paused: BTreeMap<String, (Epoch, VecDeque<Queued>)>,
}

impl Intake {
    /// The changes to take in now: some that were queued, and up to `slice` of the fresh ones of each other rule.
    pub fn next(&mut self, fresh: Vec<Queued>, slice: usize) -> Vec<Queued> {
        let (mut now, share) = (Vec::new(), slice / QUEUED_PARTS / self.queues.len().max(1));
        for queue in self.queues.values_mut() {
            now.extend(queue.drain(..queue.len().min(share.max(queue.len().div_ceil(STEPS)))));
        }
        self.queues.retain(|_, queue| !queue.is_empty());
        let mut taken = HashMap::<&str, usize>::new();
        for queued @ (_, change) in &fresh {
            let taken = taken.entry(&change.rule).or_default();
            let paused = self.paused.get_mut(&change.rule).map(|(_, queue)| queue);
            if let Some(queue) = paused.or(self.queues.get_mut(&change.rule)) {
                queue.push_back(queued.clone());
            } else if *taken == slice {
                self.queues.insert(change.rule.clone(), [queued.clone()].into());
            } else {
                *taken += 1;
                now.push(queued.clone());
            }
        }
        now
    }

    pub fn pause(&mut self, rules: &BTreeSet<String>, epoch: Epoch) {
        self.paused = rules.iter().map(|rule| (rule.clone(), (epoch, VecDeque::new()))).collect();
    }

    pub fn resume(&mut self) {
        self.queues
            .extend(std::mem::take(&mut self.paused).into_iter().map(|(rule, (_, queue))| (rule, queue)));
    }

    pub fn is_idle(&self) -> bool {
        self.queues.is_empty() && self.paused.is_empty()
    }

    /// The rules whose queues are being worked off.
    pub fn rules(&self) -> impl ExactSizeIterator<Item = &String> {
        self.queues.keys()
    }

    /// The epoch up to which all of a rule's changes have been taken in, if some are queued.
    pub fn behind(&self, rule: &str) -> Option<Epoch> {
        self.paused.get(rule).map(|(epoch, _)| *epoch).or_else(|| Some(self.queues.get(rule)?.front()?.0))
    }
}
