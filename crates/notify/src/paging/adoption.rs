//! An incident that goes on through a restore or a loss of the store gets a new id, and Alertmanager would notify of that.
//! So there its page adopts the id that Alertmanager still holds open. It names its own in an annotation, so that the
//! adoption lasts as long as the page does, whatever becomes of the notes.
//!
//! An open page notifies nobody again, so a new incident must not adopt one. A SAFE resolves a page that is over, but beside
//! missing sites that stays open. An incident is then new if it opens well after its rule was first judged without them.

use std::collections::{HashMap, HashSet};

use safezone_protocol::timing::{ABSENCE_TICKS, PROMISE_MS};
use safezone_protocol::{Change, Epoch, Incident, Phase, Reason, SiteId, Status, TICK_MS};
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

/// What a finding beside missing sites was made without, and by which versions of the rules and the fleet.
#[derive(Clone, Debug)]
struct Basis {
    missing: Vec<SiteId>,
    versions: (u64, u64),
}

impl Basis {
    fn of(change: &Change) -> Option<Self> {
        let Status::Uncertain { reason: Reason::MissingSites, missing, partial: Some(found) } =
            &change.status
        else {
            return None;
        };
        Some(Self { missing: missing.clone(), versions: (change.rules_version, found.cut.fleet_version) })
    }

    /// Whether it could show no failure that an `earlier` one could not.
    fn adds_nothing_to(&self, earlier: &Self) -> bool {
        self.versions == earlier.versions && earlier.missing.iter().all(|site| self.missing.contains(site))
    }
}

/// Which pages may adopt which ids. It lasts for one term.
#[derive(Clone, Debug, Default)]
pub(super) struct Adoptions {
    /// The start of this term, if the store may have lost earlier changes.
    lost_before: Option<Epoch>,
    /// Whether it is known to have. A page that it has as held may then have been open ever since.
    pub is_loss_proved: bool,
    /// For each rule that is being judged beside missing sites, on what basis, and since when nothing has added to that.
    judged: HashMap<String, (Basis, u64)>,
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
        if !change.group.is_empty() || self.lost_before.is_none_or(|start| change.epoch < start) {
            return;
        }
        let since_ms = self.judged_since_ms(change).unwrap_or(change.at_unix_ms);
        self.judged.remove(&change.rule);
        self.judged.extend(Basis::of(change).map(|basis| (change.rule.clone(), (basis, since_ms))));
    }

    /// Since when its rule has been judged on all that this change rests on, if sites are missing.
    fn judged_since_ms(&self, change: &Change) -> Option<u64> {
        let (earlier, since_ms) = self.judged.get(&change.rule)?;
        Basis::of(change)?.adds_nothing_to(earlier).then_some(*since_ms)
    }

    /// A change has opened an incident, perhaps in place of another's page.
    pub fn note_opened(&mut self, change: &Change, replaced: Option<&Alert>, rule: &Rule, lease_ms: u64) {
        let (Some(start), Some(Incident { id, started_at_unix_ms, .. })) =
            (self.lost_before, change.incident)
        else {
            return;
        };
        // A missing site may have had a key's records, which puts off the incident of a rule that fires on silence.
        let put_off_ms = if rule.key_limits.forget_after_ticks > 0 { ABSENCE_TICKS * TICK_MS } else { 0 };
        let longest_wait_ms = put_off_ms + rule.for_ms + rule.for_ms.min(lease_ms).max(PROMISE_MS);
        let is_prompt =
            self.judged_since_ms(change).is_none_or(|ms| started_at_unix_ms <= ms + longest_wait_ms);
        // A page that has been found across in this term is not held on a backup's word.
        let is_elsewhere = replaced.is_some_and(|page| {
            page.incident.is_some_and(|it| it.phase == Phase::Held)
                && (page.evidence.epoch >= start || !self.is_loss_proved)
        });
        if id >= start && is_prompt && !is_elsewhere {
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
        self.judged.extend(other.judged);
        self.heirs.extend(other.heirs);
    }
}
