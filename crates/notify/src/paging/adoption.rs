//! An incident that goes on through a restore or a loss of the store gets a new id, and Alertmanager would notify of that.
//! So there its page adopts the id that Alertmanager still holds open. It names its own in an annotation, so that the
//! adoption lasts as long as the page does, whatever becomes of the notes.
//!
//! An open page notifies nobody again, so a new incident must not adopt one. Only an incident that opens as soon as its rule
//! is judged again can have been going on.

use std::collections::{HashMap, HashSet};

use safezone_protocol::timing::PROMISE_MS;
use safezone_protocol::{Change, Epoch, Incident, Phase};
use safezone_rules::Rule;

use crate::labels::{FLEET, INCIDENT};
use crate::{Alert, Labels};

/// The page that an incident had before it got a new id.
pub(super) enum Former {
    /// The webhooks have been given its resolution.
    Stored(Epoch),
    /// Only the receivers have it.
    Lost(Incident),
}

/// Which pages may adopt which ids. It lasts for one term.
#[derive(Clone, Debug, Default)]
pub(super) struct Adoptions {
    /// The start of this term, if the store may have lost earlier changes.
    lost_before: Option<Epoch>,
    /// Whether it is known to have. A page that it has as held may then have been open ever since.
    pub is_loss_proved: bool,
    /// When each rule had its first finding since.
    judged_ms: HashMap<String, u64>,
    /// The incidents that can have been going on, each with the id in Alertmanager of the stored page that it replaced.
    heirs: HashMap<Epoch, Option<Epoch>>,
    /// The ids of the stored pages that Alertmanager has listed.
    listed: HashSet<Epoch>,
    /// For each incident that it has listed under an adopted id, that id.
    adopted: HashMap<Epoch, Epoch>,
    /// The incidents that it has listed and the store has lost, by their labels but for the id.
    strays: HashMap<Labels, Incident>,
}

impl Adoptions {
    pub fn after_a_loss_before(start: Epoch) -> Self {
        Self { lost_before: Some(start), ..Self::default() }
    }

    pub fn are_possible(&self) -> bool {
        self.lost_before.is_some()
    }

    /// Takes in any change.
    pub fn note(&mut self, change: &Change) {
        let is_since = self.lost_before.is_some_and(|start| change.epoch >= start);
        let has_finding = || change.status.decision().is_some_and(|it| !it.cut.inputs.is_empty());
        if is_since && has_finding() && !self.judged_ms.contains_key(&change.rule) {
            self.judged_ms.insert(change.rule.clone(), change.at_unix_ms);
        }
    }

    /// A page has opened, perhaps in place of another.
    pub fn note_opened(&mut self, page: &Alert, replaced: Option<&Alert>, rule: &Rule, lease_ms: u64) {
        let (Some(start), Some(id)) = (self.lost_before, page.incident_id()) else { return };
        let longest_wait_ms = rule.for_ms + rule.for_ms.min(lease_ms).max(PROMISE_MS);
        let is_prompt =
            self.judged_ms.get(&rule.name).is_none_or(|ms| page.starts_at_unix_ms <= ms + longest_wait_ms);
        let is_elsewhere = replaced.and_then(|it| it.incident).is_some_and(|it| it.phase == Phase::Held);
        if id >= start && is_prompt && (!is_elsewhere || self.is_loss_proved) {
            self.heirs.insert(id, replaced.and_then(Alert::id_in_alertmanager));
        }
    }

    /// Alertmanager lists a page that the store has.
    pub fn note_listed(&mut self, id: Epoch) {
        self.listed.extend(self.lost_before.filter(|start| id < *start).map(|_| id));
    }

    /// It lists a page under an adopted id, which the notes may have lost.
    pub fn note_adopted(&mut self, heir: Epoch, former: Epoch) {
        self.adopted.extend(self.are_possible().then_some((heir, former)));
    }

    /// Whether Alertmanager has shown this page under an id that it has not adopted again, because it has ended.
    pub fn was_shown_as_another(&self, page: &Alert) -> bool {
        page.former_incident.is_none() && page.incident_id().is_some_and(|id| self.adopted.contains_key(&id))
    }

    /// It lists one that the store has lost. `others` are its labels but for the id.
    pub fn note_stray(&mut self, stray: Incident, others: Labels, may_go_on: bool) {
        if may_go_on && self.are_possible() {
            self.strays.insert(others, stray);
        } else if self.strays.get(&others) == Some(&stray) {
            self.strays.remove(&others);
        }
    }

    /// The page whose id this one is to adopt, if any. Each is given out once.
    pub fn take_former(&mut self, page: &Alert) -> Option<Former> {
        if let Some(former) = self.adopted.remove(&page.incident_id()?) {
            return Some(Former::Stored(former));
        }
        let replaced = *self.heirs.get(&page.incident_id()?)?;
        replaced.and_then(|id| self.listed.take(&id)).map(Former::Stored).or_else(|| {
            let others = page.labels.without(INCIDENT).with(FLEET, page.fleet.as_deref());
            self.strays.remove(&others).map(Former::Lost)
        })
    }

    /// Takes in those of other rules.
    pub fn absorb(&mut self, other: Self) {
        self.judged_ms.extend(other.judged_ms);
        self.heirs.extend(other.heirs);
    }
}
