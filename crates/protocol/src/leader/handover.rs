//! Statuses outlast a takeover. docs/internals/safety.md gives the argument.
//!
//! A leader says in its view until when each rule's statuses are right whatever it has yet to read, and in which
//! circumstances. The next one can serve them until then, whenever it finds the same circumstances by itself and has no
//! statuses of its own. That may be again after its first round, or after a site has been missing for a moment.
//!
//! A scope that lacks a site has only UNCERTAIN statuses, which rest on no lease. So its sites are no part of the circumstances.

use itertools::Itertools;
use xxhash_rust::xxh3::xxh3_64;

use super::Leader;
use super::rules::{Kind, Monitored, RunningRule};
use super::view::FixedView;
use crate::monitor::Scope;
use crate::sites::SiteTracker;
use crate::store::Stored;
use crate::{Edition, Epoch, Handover, Now, RuleView, Tick, View};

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
    /// The scopes that then lacked a site, in order.
    lacking: Vec<usize>,
    /// Whether the store may hold a later SAFE or FIRING. Sites may have returned for that one, and left again.
    has_later_certainty: bool,
    /// Whether this leader has heard every site of the other scopes, and finds the same circumstances.
    is_confirmed: bool,
    /// Each scope's [sites](leaseholders) as they were when it first did. From then on this leader sees for itself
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
                let places = last.missing.iter().filter_map(|site| running.place_of(*site, &self.scopes));
                let lacking = places.map(|place| running.monitored[place].scope);
                Some(Inherited {
                    lacking: lacking.sorted_unstable().dedup().collect(),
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
        for running in &mut self.running {
            running.handovers.inherited = None;
            running.fixed_view.iter_mut().for_each(FixedView::end_if_inherited);
        }
    }

    /// Call it after the sites have been checked and the rules judged, and before anything is published.
    pub(super) fn check_handovers(&mut self, now: Now) {
        if self.publisher.has_edit() {
            self.end_inherited_statuses();
        }
        let is_inheriting = self.running.iter().any(|it| !it.is_apart && it.handovers.inherited.is_some());
        if is_inheriting || self.publisher.may_grant(now) {
            let edits = self.edits_in_force();
            let rules = self.running.iter_mut().filter(|it| !it.is_apart).collect();
            if check_handovers(now, rules, &self.scopes, &self.sites, edits) {
                self.publisher.grant_soon();
            }
        }
    }

    pub(super) fn edits_in_force(&self) -> EditsInForce {
        (self.rules.version, self.fleet.version, self.tables.running.digest(), self.sites.edition())
    }
}

/// The versions of the rules and the fleet, the digest of the tables, and the edition.
pub(super) type EditsInForce = (u64, u64, Option<u64>, Edition);

/// For rules that have just been judged with these sites. True if one has only just come to serve what it has inherited.
pub(super) fn check_handovers(
    now: Now,
    rules: Vec<&mut RunningRule>,
    scopes: &[Scope],
    tracker: &SiteTracker,
    edits: EditsInForce,
) -> bool {
    let sites = Vec::from_iter(scopes.iter().map(|scope| leaseholders(scope, tracker)));
    let checked = scopes.iter().map(|scope| tracker.checked_through(scope.present.iter().copied())).collect();
    let (around, mut is_news) = (Surroundings { now, edits, scopes, checked, tracker }, false);
    for running in rules.into_iter().filter(|it| !it.rule.is_incoming) {
        running.prepare_handover(&around, &sites);
        is_news |= running.check_inherited(&around, &sites);
    }
    is_news
}

/// A digest of the sites that a scope has at hand, with their processes and logs. None until this leader has heard each.
fn leaseholders(scope: &Scope, tracker: &SiteTracker) -> Option<u64> {
    let each = scope.present.iter().map(|site| Some((*site, tracker.leaseholder(*site)?)));
    Some(digest(&each.collect::<Option<Vec<_>>>()?))
}

/// What a leader finds around its rules in one step.
struct Surroundings<'a> {
    now: Now,
    edits: EditsInForce,
    scopes: &'a [Scope],
    /// For each scope, the tick through which all its sites at hand have been heard.
    checked: Vec<Option<Tick>>,
    tracker: &'a SiteTracker,
}

impl RunningRule {
    /// A digest of all that its statuses rest on, given each scope's [sites](leaseholders) and which scopes lack one.
    ///
    /// A plain rule has one only if all do. Otherwise a leader that has heard every site has a cut of its own.
    fn circumstances(
        &self,
        around: &Surroundings<'_>,
        sites: &[Option<u64>],
        lacks: impl Fn(usize) -> bool,
    ) -> Option<u64> {
        let mut whole = Vec::new();
        for it in &self.monitored {
            match (&it.kind, lacks(it.scope)) {
                (Kind::Plain(_), true) => {}
                (Kind::Plain(_), false) => return None,
                (Kind::Keyed(keyed), is_lacking) => {
                    let doubts = keyed.monitor.circumstances(around.now, &around.scopes[it.scope])?;
                    if !is_lacking {
                        whole.push(((*sites.get(it.scope)?)?, doubts));
                    }
                }
            }
        }
        Some(digest(&(around.edits, whole)))
    }

    /// Notes its last final round for the next leader.
    fn prepare_handover(&mut self, around: &Surroundings<'_>, sites: &[Option<u64>]) {
        let circumstances =
            self.circumstances(around, sites, |scope| !around.scopes[scope].missing.is_empty());
        let validity = |it: &Monitored| match &it.kind {
            Kind::Plain(plain) => plain.monitor.final_validity(around.checked[it.scope]),
            Kind::Keyed(it) => it.monitor.final_validity(|site| around.tracker.checked_through([site])),
        };
        let until = self.monitored.iter().map(|it| Some(validity(it)?.until_unix_ms));
        let earlier = self.handovers.own.filter(|(then, _)| Some(*then) == circumstances);
        self.handovers.own = circumstances.and_then(|it| Some((it, until.min()??))).or(earlier);
    }

    /// Finds out whether the last leader's statuses may be served now. True if they have only just come to be.
    fn check_inherited(&mut self, around: &Surroundings<'_>, sites: &[Option<u64>]) -> bool {
        let Surroundings { now, scopes, tracker, .. } = *around;
        let Some(mut inherited) = self.handovers.inherited.take().filter(|it| now.steady_ms < it.until_ms)
        else {
            return false;
        };
        let monitors = || self.monitored.iter().map(|it| (it.monitor(), &scopes[it.scope]));
        let lacked = |scope: usize| inherited.lacking.binary_search(&scope).is_ok();
        let has_mended = monitors().any(|(it, scope)| lacked(scope.id) && it.may_be_certain(now, scope));
        inherited.has_later_certainty |= has_mended;
        // A later SAFE or FIRING needs every site's lease.
        let is_certain =
            || inherited.lacking.is_empty() && monitors().all(|(it, scope)| it.is_free_of_doubt(now, scope));
        let circumstances = self.circumstances(around, inherited.sites.as_deref().unwrap_or(sites), lacked);
        let is_confirmed = circumstances == inherited.view.handover.map(|it| it.circumstances)
            && (!inherited.has_later_certainty || is_certain());
        if is_confirmed {
            inherited.sites.get_or_insert_with(|| sites.to_vec());
            let missing = monitors().flat_map(|(_, scope)| &scope.missing);
            let unheard = inherited.view.missing.iter().filter(|site| tracker.is_still_away(**site));
            inherited.view.missing = missing.chain(unheard).copied().sorted_unstable().dedup().collect();
        } else {
            inherited.has_later_certainty |= monitors().any(|(it, scope)| it.may_be_certain(now, scope));
        }
        let is_news = is_confirmed && !inherited.is_confirmed;
        self.handovers.inherited = Some(Inherited { is_confirmed, ..inherited });
        is_news
    }
}

fn digest(parts: &impl serde::Serialize) -> u64 {
    xxh3_64(&postcard::to_allocvec(parts).expect("a Vec takes it"))
}
