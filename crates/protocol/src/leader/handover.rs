//! Keyed rules' statuses outlast a takeover. docs/internals/safety.md gives the argument.
//!
//! A leader says in its view until when each rule's statuses are right whatever it has yet to read, and in which
//! circumstances. The next one can serve them until then, whenever it finds the same circumstances by itself and has no
//! statuses of its own. That may be again after its first round, or after a site has been missing for a moment.

use itertools::Itertools;
use xxhash_rust::xxh3::xxh3_64;

use super::Leader;
use super::rules::{Monitored, RunningRule};
use crate::monitor::Scope;
use crate::store::Stored;
use crate::{Epoch, Handover, Now, RuleView, View};

/// What one rule has from the last leader, and for the next.
#[derive(Clone, Debug, Default)]
pub(super) struct Handovers {
    inherited: Option<Inherited>,
    /// The circumstances of its last final round, and until when that keeps the statuses right.
    own: Option<(u64, u64)>,
}

#[derive(Clone, Debug)]
struct Inherited {
    view: RuleView,
    /// When it ends, on the steady clock.
    until_ms: u64,
    /// Whether the store may hold a later SAFE or FIRING. Sites may have returned for that one, and left again.
    has_later_certainty: bool,
    /// Whether this leader has heard every site, and finds the same circumstances.
    is_confirmed: bool,
    /// Each scope's [sites](Leader::leaseholders) as they were when it first did. From then on this leader sees for itself
    /// what becomes of them, and it is enough that the doubts are the same.
    sites: Option<Vec<Option<u64>>>,
}

impl Handovers {
    /// The last leader's view of the rule, and until when on the steady clock it may be served.
    pub fn inherited(&self, now: Now) -> Option<(&RuleView, u64)> {
        let inherited =
            self.inherited.as_ref().filter(|it| it.is_confirmed && now.steady_ms < it.until_ms)?;
        Some((&inherited.view, inherited.until_ms))
    }

    /// The handover for statuses that this leader may serve until `until_unix_ms`. The publisher gives it its epoch.
    pub fn own(&self, until_unix_ms: u64) -> Option<Handover> {
        self.own.map(|(circumstances, final_until_ms)| Handover {
            until_unix_ms: until_unix_ms.min(final_until_ms),
            circumstances,
            epoch: Epoch::default(),
            is_inherited: false,
        })
    }
}

impl Leader {
    /// Takes the handovers in the view of the term that this one follows. By that leader's clock it is now `unix_ms`.
    pub(crate) fn inherit_statuses(&mut self, now: Now, stored: &Stored, view: &View, unix_ms: u64) {
        let Some(changes) = stored.inherited.as_ref().filter(|_| view.epoch <= stored.epoch) else { return };
        for running in self.running.iter_mut().filter(|it| !it.rule.is_incoming) {
            let last = view.rules.iter().find(|last| last.name == running.rule.name);
            running.handovers.inherited = last.and_then(|last| {
                let handover = Handover { is_inherited: true, ..last.handover? };
                Some(Inherited {
                    view: RuleView { handover: Some(handover), ..last.clone() },
                    until_ms: now.steady_ms + handover.until_unix_ms.checked_sub(unix_ms)?,
                    has_later_certainty: changes.last_certain(&last.name) > handover.epoch,
                    is_confirmed: false,
                    sites: None,
                })
            });
        }
    }

    /// Spares the keys that fire a new cut, if the store is known to have lost none of their changes.
    pub(super) fn inherit_evidence(&mut self, now: Now, stored: &Stored) {
        let Some(changes) = &stored.inherited else { return };
        let deciding = self.running.iter_mut().filter(|it| !it.rule.is_incoming);
        for keyed in deciding.flat_map(|it| &mut it.monitored).filter_map(Monitored::keyed_mut) {
            keyed.monitor.inherit(now, &stored.alerts, changes.clone());
        }
    }

    /// Serves no status of an earlier leader any more.
    pub(super) fn end_inherited_statuses(&mut self) {
        self.running.iter_mut().for_each(|running| running.handovers.inherited = None);
    }

    /// Call it after the sites have been checked and the rules judged, and before anything is published.
    pub(super) fn check_handovers(&mut self, now: Now) {
        if self.publisher.has_edit() {
            self.end_inherited_statuses();
        }
        let is_keyed = |it: &RunningRule| it.rule.is_keyed() && !it.rule.is_incoming;
        let is_inheriting = self.running.iter().any(|it| it.handovers.inherited.is_some());
        if !(is_inheriting || self.publisher.may_grant(now)) || !self.running.iter().any(is_keyed) {
            return;
        }
        let sites = Vec::from_iter(self.scopes.iter().map(|scope| self.leaseholders(scope)));
        let edits =
            (self.rules.version, self.fleet.version, self.tables.running.digest(), self.sites.edition());
        for running in self.running.iter_mut().filter(|it| is_keyed(it)) {
            let monitors =
                || running.monitored.iter().filter_map(|it| Some((&it.keyed()?.monitor, it.scope)));
            let circumstances_with = |sites: &[Option<u64>]| {
                let each = monitors()
                    .map(|(it, scope)| (*sites.get(scope)?).zip(it.circumstances(now, &self.scopes[scope])));
                each.collect::<Option<Vec<_>>>().map(|each| digest(&(edits, each)))
            };
            let circumstances = circumstances_with(&sites);

            let heard_through = |site| self.sites.checked_through([site]);
            let until = monitors().map(|(it, _)| Some(it.final_validity(heard_through)?.until_unix_ms));
            let earlier = running.handovers.own.filter(|(then, _)| Some(*then) == circumstances);
            running.handovers.own = circumstances.zip(until.min().flatten()).or(earlier);

            let Some(inherited) = &mut running.handovers.inherited else { continue };
            let is_certain = || monitors().all(|(it, scope)| it.is_free_of_doubt(now, &self.scopes[scope]));
            let circumstances = inherited.sites.as_deref().map_or(circumstances, circumstances_with);
            let was_confirmed = std::mem::replace(
                &mut inherited.is_confirmed,
                circumstances == inherited.view.handover.map(|it| it.circumstances)
                    && (!inherited.has_later_certainty || is_certain()),
            );
            if inherited.is_confirmed {
                inherited.sites.get_or_insert_with(|| sites.clone());
                let missing = monitors().flat_map(|(_, scope)| &self.scopes[scope].missing);
                inherited.view.missing = missing.copied().sorted_unstable().collect();
            } else {
                inherited.has_later_certainty |=
                    monitors().any(|(it, scope)| it.may_be_certain(now, &self.scopes[scope]));
            }
            if now.steady_ms >= inherited.until_ms {
                running.handovers.inherited = None;
            } else if inherited.is_confirmed && !was_confirmed {
                self.publisher.grant_soon();
            }
        }
    }

    /// A digest of the sites that a scope has at hand, with their processes and logs. None until this leader has heard each.
    fn leaseholders(&self, scope: &Scope) -> Option<u64> {
        let each = scope.present.iter().map(|site| Some((*site, self.sites.leaseholder(*site)?)));
        Some(digest(&each.collect::<Option<Vec<_>>>()?))
    }
}

fn digest(parts: &impl serde::Serialize) -> u64 {
    xxh3_64(&postcard::to_allocvec(parts).expect("a Vec takes it"))
}
