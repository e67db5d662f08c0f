//! Alertmanager hears that an incident fired before it hears that it ended.
//!
//! It notifies nobody of an alert that has resolved by the time its group is next due. So an incident's resolution waits until
//! Alertmanager has held it as firing for a while, even if it ended before any leader could say that it had begun.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use safezone_protocol::Epoch;
use serde::{Deserialize, Serialize};

use crate::Alert;

/// Every incident is shown for twice the example routes' `group_interval`.
const SHOWN_MIN_MS: u64 = 2000;

/// One that ended while Alertmanager was away is shown for as long as it waited, up to Alertmanager's default
/// `group_interval`. Slower routes then notify of it if they would have done so at the time.
const SHOWN_MAX_MS: u64 = 300_000;

/// So many incidents are released at one time, so that a storm's end holds up no page.
const RELEASED_MAX: usize = 2000;

/// How often a resolution looks whether the store has recorded that its incident was heard.
const RECHECK_MS: u64 = 250;

/// The most incidents of a rule that are recorded ahead of an earlier one.
const AHEAD_MAX: usize = 5000;

/// A visitor can make up keys that a proxy refuses for good. So only so many of a rule's incidents count as refused, and only
/// for so long after their end.
const REFUSED_MAX: usize = 10_000;
const REFUSED_FOR_MS: u64 = 15 * 60 * 1000;

/// For each rule, the id up to which Alertmanager has heard of all its incidents. It is saved for the next leader.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Heard {
    /// That of any rule which is not `behind`.
    through: Epoch,
    behind: BTreeMap<String, Epoch>,
    /// By rule, later ones that it has heard of and that are over, so that their ends wait for no storm.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    ahead: BTreeMap<String, BTreeSet<Epoch>>,
}

impl Heard {
    pub fn has(&self, rule: &str, id: Epoch) -> bool {
        id <= self.of(rule) || self.ahead.get(rule).is_some_and(|ids| ids.contains(&id))
    }

    pub fn of(&self, rule: &str) -> Epoch {
        self.behind.get(rule).copied().unwrap_or(self.through)
    }
}

/// An incident's page as it last fired, and as it resolved if it has.
#[derive(Clone, Debug)]
struct Showing {
    firing: Arc<Alert>,
    resolved: Option<Arc<Alert>>,
    ended_unheard: bool,
}

impl Showing {
    fn of(firing: &Arc<Alert>) -> Self {
        Self { firing: firing.clone(), resolved: None, ended_unheard: false }
    }
}

/// One rule's incidents that no replica has taken.
#[derive(Clone, Debug, Default)]
struct Unheard {
    incidents: BTreeMap<Epoch, Showing>,
    /// How many of them are over.
    finished: usize,
    /// Further ones, which have been refused. The store has them as heard, so that they hold back no other resolution.
    refused: BTreeMap<Epoch, Showing>,
}

impl Unheard {
    fn take(&mut self, id: Epoch) -> Option<Showing> {
        self.incidents.remove(&id).inspect(|it| self.finished -= usize::from(it.resolved.is_some()))
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct Hearing {
    /// What the store has. Only those incidents may resolve, or a new leader would page them again.
    pub saved: Heard,
    took_over_unix_ms: u64,
    unheard: BTreeMap<String, Unheard>,
    /// The incidents that were first taken a moment ago, and when each will have been shown for long enough.
    shown: HashMap<Epoch, Showing>,
    due: BTreeSet<(u64, Epoch)>,
}

impl Hearing {
    pub fn new(saved: Heard, took_over_unix_ms: u64) -> Self {
        Self { saved, took_over_unix_ms, ..Self::default() }
    }

    /// Takes in an alert's new state. False if it is a resolution that must wait to be [released](Self::release).
    pub fn lets_through(&mut self, alert: &Arc<Alert>, was_firing: bool) -> bool {
        let Some(id) = alert.incident_id() else { return true };
        let unheard = self.unheard.entry(alert.rule().to_owned()).or_default();
        if alert.may_have_ended() {
            unheard.incidents.remove(&id);
            unheard.refused.remove(&id);
        } else if let Some(refused) = unheard.refused.get_mut(&id) {
            if alert.is_firing() {
                *refused = Showing::of(alert);
            } else {
                (refused.resolved, refused.ended_unheard) = (Some(alert.clone()), true);
            }
            return alert.is_firing();
        } else if alert.is_firing() && !was_firing && !self.saved.has(alert.rule(), id) {
            unheard.incidents.entry(id).or_insert(Showing::of(alert));
        }
        let is_unheard = unheard.incidents.contains_key(&id);
        let Some(showing) = unheard.incidents.get_mut(&id).or(self.shown.get_mut(&id)) else { return true };
        unheard.finished -= usize::from(is_unheard && showing.resolved.is_some());
        if alert.is_firing() {
            *showing = Showing::of(alert);
        } else {
            (showing.resolved, showing.ended_unheard) = (Some(alert.clone()), is_unheard);
            unheard.finished += usize::from(is_unheard);
        }
        alert.is_firing()
    }

    /// Forgets an unheard incident as it resolves, if its rule has no `room` for more of those. True if it did.
    pub fn gives_up(&mut self, alert: &Alert, room: usize) -> bool {
        let full = self.unheard.get_mut(alert.rule()).filter(|it| !alert.is_firing() && it.finished >= room);
        full.zip(alert.incident_id()).is_some_and(|(unheard, id)| unheard.incidents.remove(&id).is_some())
    }

    pub fn is_unheard(&self, alert: &Alert) -> bool {
        let unheard = self.unheard.get(alert.rule()).zip(alert.incident_id());
        unheard.is_some_and(|(unheard, id)| unheard.incidents.contains_key(&id))
    }

    /// Some replica has taken this.
    pub fn note_heard(&mut self, now_ms: u64, alert: &Alert) {
        let Some((unheard, id)) = self.unheard.get_mut(alert.rule()).zip(alert.incident_id()) else { return };
        let Some(showing) = unheard.take(id).or_else(|| unheard.refused.remove(&id)) else { return };
        let ended_ms = showing.resolved.as_ref().and_then(|it| it.ends_at_unix_ms).unwrap_or(0);
        let waited_ms = ended_ms.saturating_sub(alert.starts_at_unix_ms.max(self.took_over_unix_ms));
        self.due.insert((now_ms + waited_ms.clamp(SHOWN_MIN_MS, SHOWN_MAX_MS), id));
        self.shown.insert(id, showing);
    }

    /// Some replica has refused this, and takes others.
    pub fn note_refused(&mut self, now_ms: u64, alert: &Alert) {
        let Some((unheard, id)) = self.unheard.get_mut(alert.rule()).zip(alert.incident_id()) else { return };
        if unheard.refused.len() < REFUSED_MAX {
            unheard.take(id).into_iter().for_each(|showing| _ = unheard.refused.insert(id, showing));
        } else if !unheard.refused.contains_key(&id) {
            self.note_heard(now_ms, alert);
        }
    }

    /// This alert's page as it last fired, if that has only been refused and its incident is over.
    pub fn ended_refused(&self, alert: &Alert) -> Option<&Arc<Alert>> {
        let refused = self.unheard.get(alert.rule())?.refused.get(&alert.incident_id()?)?;
        refused.resolved.as_ref().and(Some(&refused.firing))
    }

    /// Gives up the incidents that are still refused long after their end, and gives their resolutions.
    pub fn give_up_refused(&mut self, now_ms: u64) -> Vec<Arc<Alert>> {
        let since_unix_ms = (self.took_over_unix_ms + now_ms).saturating_sub(REFUSED_FOR_MS);
        let is_old = |it: &Arc<Alert>| it.ends_at_unix_ms < Some(since_unix_ms);
        let old = self.unheard.values_mut().flat_map(|unheard| {
            unheard.refused.extract_if(.., |_, showing| showing.resolved.as_ref().is_some_and(is_old))
        });
        old.filter_map(|(_, showing)| showing.resolved).collect()
    }

    /// Takes the incidents that are being shown for unheard of.
    pub fn show_again(&mut self) {
        self.due.clear();
        for (id, showing) in self.shown.drain() {
            let unheard = self.unheard.entry(showing.firing.rule().to_owned()).or_default();
            unheard.finished += usize::from(showing.resolved.is_some());
            unheard.incidents.insert(id, showing);
        }
    }

    /// What has been `heard` if those that are being shown have reached nobody.
    pub fn without_the_shown(&self, mut heard: Heard) -> Heard {
        for (id, Showing { firing, .. }) in &self.shown {
            heard.behind.insert(firing.rule().to_owned(), heard.of(firing.rule()).min(Epoch(id.0 - 1)));
            heard.ahead.get_mut(firing.rule()).into_iter().for_each(|ids| _ = ids.remove(id));
        }
        heard
    }

    /// The resolutions that have waited for long enough, each with whether its incident was over before it was first taken.
    pub fn release(&mut self, now_ms: u64) -> Vec<(Arc<Alert>, bool)> {
        let due = self.due.extract_if(..=(now_ms, Epoch(u64::MAX)), |_| true).take(RELEASED_MAX);
        let (recorded, unrecorded): (Vec<_>, Vec<_>) = due.map(|(_, id)| id).partition(|id| {
            self.shown.get(id).is_none_or(|showing| self.saved.has(showing.firing.rule(), *id))
        });
        self.due.extend(unrecorded.into_iter().map(|id| (now_ms + RECHECK_MS, id)));
        let released = recorded.into_iter().filter_map(|id| self.shown.remove(&id));
        released.filter_map(|it| Some((it.resolved?, it.ended_unheard))).collect()
    }

    /// The resolutions of all finished incidents that are unheard of, which then stay so.
    pub fn skip_finished(&mut self) -> Vec<Arc<Alert>> {
        let finished = self.unheard.values_mut().flat_map(|unheard| {
            unheard.finished = 0;
            unheard.incidents.extract_if(.., |_, showing| showing.resolved.is_some())
        });
        finished.filter_map(|(_, showing)| showing.resolved).collect()
    }

    /// The incidents whose resolutions wait, each as it fired and as it resolved.
    pub fn unshown(&self) -> impl Iterator<Item = [Arc<Alert>; 2]> {
        let unheard = self.unheard.values().filter(|it| it.finished > 0).flat_map(|it| it.incidents.values());
        unheard.chain(self.shown.values()).filter_map(|it| Some([it.firing.clone(), it.resolved.clone()?]))
    }

    /// What has been heard, by a leader that has `read` so far, but has taken in less of the rules that are `behind`.
    pub fn heard<'a>(&self, read: Epoch, behind: impl Iterator<Item = (&'a String, Epoch)>) -> Heard {
        let mut heard = Heard { through: read.max(self.saved.through), ..Heard::default() };
        let mut hold_back = |rule: &String, epoch: Epoch| {
            let epoch = epoch.max(self.saved.of(rule)).min(heard.of(rule));
            heard.behind.insert(rule.clone(), epoch);
        };
        behind.for_each(|(rule, epoch)| hold_back(rule, epoch));
        for (rule, unheard) in &self.unheard {
            unheard.incidents.keys().take(1).for_each(|first| hold_back(rule, Epoch(first.0 - 1)));
        }
        let saved = self.saved.ahead.iter().flat_map(|(rule, ids)| ids.iter().map(|id| (*id, rule.as_str())));
        let over = self.shown.iter().filter(|(_, it)| !heard.behind.is_empty() && it.resolved.is_some());
        let over = BTreeMap::from_iter(over.map(|(id, it)| (*id, it.firing.rule())));
        for (id, rule) in saved.chain(over.into_iter().rev()) {
            if id > heard.of(rule) && heard.ahead.get(rule).is_none_or(|ids| ids.len() < AHEAD_MAX) {
                heard.ahead.entry(rule.to_owned()).or_default().insert(id);
            }
        }
        heard
    }

    /// Takes in that of other groups, of which nothing has been sent yet.
    pub fn absorb(&mut self, other: Self) {
        for (rule, mut unheard) in other.unheard {
            let own = self.unheard.remove(&rule).unwrap_or_default();
            unheard.incidents.extend(own.incidents);
            unheard.finished += own.finished;
            unheard.refused.extend(own.refused);
            self.unheard.insert(rule, unheard);
        }
    }
}
