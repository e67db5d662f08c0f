//! The alerts that follow the changes of status: crossings and partial findings, of rules and of groups.
//!
//! One incident is one page. An incident begins with a finding that is across, whole or partial. It goes on until it is
//! SAFE, or until a partial finding turns back over the same sites.
//!
//! A status already has `for`, `keep_firing_for` and `recover_at` applied, so there are no timers here. Replaying the
//! same changes therefore makes the same pages, which is what lets a new leader carry on.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::mem::discriminant;
use std::sync::Arc;

use safezone_protocol::store::Stored;
use safezone_protocol::{AlertId, Change, Cut, Decision, Epoch, Group, Reason, SiteId, Status, Unseen};
use safezone_rules::{Rule, RuleSet};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::book::Book;
use super::intake::Intake;
use super::log::Entry;
use crate::alert::Subject;
use crate::labels::{self, Labels, PAGED_AS};
use crate::{Alert, Counts, Evidence, Kind, News};

#[derive(Clone, Debug, Default)]
pub(super) struct Findings {
    /// The running rules, and each one's index by its name.
    rules: Option<(Arc<RuleSet>, HashMap<String, usize>)>,
    /// Each rule's own last change that this leader has seen.
    last_changes: HashMap<String, Arc<Change>>,
    /// The groups of site labels alone whose last change was UNCERTAIN. Every leader says that of each of them anew.
    uncertain_groups: BTreeSet<AlertId>,
    /// What the partial findings have shown, of subjects that have an open alert.
    pub partials: BTreeMap<Subject, Partial>,
    /// What receivers were told before this epoch is not known for sure.
    pub doubted_before: Epoch,
    /// The rules whose saved alerts are ahead of the rest, and the last change that each takes in.
    pub taken_through: HashMap<String, Epoch>,
    pub intake: Intake,
    /// Whether some rule that has queued changes must then be searched for forgotten alerts, and the last change after
    /// a gap in the history, if that is why.
    is_search_due: bool,
    pub after_gap: Option<Arc<Change>>,
    /// Whether the last leader had yet to search after a gap.
    pub inherits_gap: bool,
    /// The rules that have not been certain since a cold start, which was at this epoch. Their pages from before it may be
    /// open at a webhook and in no store.
    pub unjudged: BTreeSet<String>,
    pub unjudged_since: Epoch,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Partial {
    /// The last finding was across, over the sites with this [`coverage`].
    Across(u64),
    /// The incident is over, though its own alert must stay open until it is SAFE.
    TurnedBack,
}

impl Findings {
    pub fn rule(&self, name: &str) -> Option<&Rule> {
        let (set, indexes) = self.rules.as_ref()?;
        set.rules().get(*indexes.get(name)?)
    }

    /// The running rules.
    pub fn rules(&self) -> Option<&Arc<RuleSet>> {
        self.rules.as_ref().map(|(set, _)| set)
    }

    /// Whether these are the labels of one of this rule's findings, whose subject is known to be SAFE.
    pub fn is_at_rest(&self, rule: &Rule, labels: &Labels, stored: &Stored) -> bool {
        let (group, mut labels) = (labels::group_in(labels, rule), labels.clone());
        labels.remove(PAGED_AS);
        Kind::FINDINGS.into_iter().any(|kind| labels == labels::of_rule(kind, rule, &group))
            && self.found_safe_by(rule, group, stored).is_some()
    }

    /// Takes in the findings of the rules whose intake was paused, as of when it was.
    pub fn absorb(&mut self, mut other: Self) {
        self.last_changes.extend(other.last_changes);
        self.uncertain_groups.append(&mut other.uncertain_groups);
        self.partials.append(&mut other.partials);
        self.taken_through.extend(other.taken_through);
        self.unjudged.append(&mut other.unjudged);
        // Their alerts have yet to follow any edit since.
        self.rules = other.rules;
        self.intake.resume();
    }

    /// Takes in at most a `slice` of the changes of each of the `rules`, and queues the rest. True if anything has changed.
    pub fn catch_up(
        &mut self,
        book: &mut Book,
        now_ms: u64,
        news: &News,
        slice: usize,
        rules: impl Fn(&str) -> bool,
        explain: impl Fn(&Reason, &[SiteId]) -> String,
    ) -> bool {
        let set = &news.stored.rules.set;
        let has_new_rules = self.rules.as_ref().is_none_or(|(known, _)| !Arc::ptr_eq(known, set));
        if has_new_rules {
            self.follow_rules(book, now_ms, set);
        }
        let (before, mut has_grouped_rule_changed) = (book.epoch, false);
        // A leader that starts afresh within its term has not seen its rules' statuses, and no restatement will come.
        let own = news.changes.iter().filter(|it| news.has_gap && it.epoch <= before && it.group.is_empty());
        for change in own.filter(|it| rules(&it.rule)) {
            self.last_changes.insert(change.rule.clone(), change.clone());
        }
        let mut changes: Vec<_> = news.changes.iter().filter(|change| change.epoch > before).collect();
        let (mut fresh, mut read) = (Vec::new(), before);
        for together in changes.chunk_by_mut(|one, next| fire_together(one, next)) {
            let after = std::mem::replace(&mut read, together[together.len() - 1].epoch);
            if !rules(&together[0].rule) {
                continue;
            }
            self.rule(&together[0].rule).into_iter().for_each(|rule| put_worst_first(together, rule));
            fresh.extend(together.iter().map(|&change| (after, change.clone())));
        }
        let were_behind: Vec<_> = self.intake.rules().cloned().collect();
        let due = self.intake.next(fresh, slice);
        for together in due.chunk_by(|(one, _), (next, _)| one == next) {
            book.advance_to(together.iter().map(|(_, change)| change.epoch).fold(book.epoch, Epoch::max));
            let index = self.rules.as_ref().and_then(|(_, indexes)| indexes.get(&together[0].1.rule));
            let Some(rule) = index.map(|index| &set.rules()[*index]) else { continue };
            for (_, change) in together {
                // A grouped rule's own status only sums up its groups, each of which pages by itself.
                if change.group.0.iter().map(|(name, _)| name).eq(&rule.by_names) {
                    if self.taken_through.get(&rule.name).is_none_or(|epoch| change.epoch > *epoch) {
                        let reason = match &change.status {
                            Status::Uncertain { reason, missing, .. } => Some(explain(reason, missing)),
                            Status::Safe(_) | Status::Firing(_) => None,
                        };
                        self.take(book, change, rule, Evidence::of(change, rule, &news.stored.fleet, reason));
                    }
                    if matches!(change.status, Status::Uncertain { .. }) && !rule.is_keyed() {
                        self.uncertain_groups.insert(change.alert());
                    } else if !rule.is_keyed() {
                        self.uncertain_groups.remove(&change.alert());
                    }
                }
                if change.group.is_empty() {
                    has_grouped_rule_changed |= rule.is_grouped();
                    self.last_changes.insert(change.rule.clone(), change.clone());
                }
                if self.unjudged.contains(&rule.name) && self.is_certain(&rule.name) {
                    self.unjudged.remove(&rule.name);
                }
            }
        }
        book.advance_to(read);
        let has_gap = (std::mem::take(&mut self.inherits_gap) || news.has_gap) && read > before;
        if has_gap || self.after_gap.is_some() {
            self.after_gap = news.changes.last().cloned().or(self.after_gap.take());
        }
        let has_caught_up = were_behind.iter().any(|rule| self.intake.behind(rule).is_none());
        if has_grouped_rule_changed || has_gap || (self.is_search_due && has_caught_up) {
            self.resolve_unmentioned(book, &news.stored);
            if self.after_gap.is_some() {
                self.doubt_stateless(book, &news.stored);
            }
            self.is_search_due = !self.intake.is_idle();
            self.after_gap.take_if(|_| !self.is_search_due);
        }
        if has_new_rules || has_grouped_rule_changed {
            self.partials.retain(|subject, _| book.open(subject).iter().any(Option::is_some));
        }
        has_new_rules || read > before || !were_behind.is_empty()
    }

    /// Whether a rule and its groups of site labels have been judged over all their sites since the cold start.
    fn is_certain(&self, rule: &str) -> bool {
        let last = self.last_changes.get(rule).filter(|last| last.epoch >= self.unjudged_since);
        last.is_some_and(|last| !matches!(last.status, Status::Uncertain { .. }))
            && self.uncertain_groups.range(AlertId::of_rule(rule)..).next().is_none_or(|id| id.rule != rule)
    }

    fn take(&mut self, book: &mut Book, change: &Change, rule: &Rule, evidence: Evidence) {
        // A cut whose sites are all away on maintenance is no finding.
        let has_sites = |found: &&Decision| {
            let is_partial =
                matches!(&change.status, Status::Uncertain { missing, .. } if missing.is_empty());
            !(is_partial && found.cut.inputs.is_empty() && !found.cut.excluded.is_empty())
        };
        let Some(found) = change.status.decision().filter(has_sites) else { return };
        let subject = Subject::of(change);
        let last = self.partials.remove(&subject);
        // The value itself, whatever the waits make of it. A key that has been forgotten is back, although its count is 0.
        // See the plan `forgotten-key-keeps-its-partial-page`.
        let is_beyond = found.unseen != Some(Unseen::ForgottenKey)
            && found.value.is_some_and(|value| rule.recovery().limit.is_across(value));
        let next = match &change.status {
            Status::Safe(_) => {
                for alert in book.open(&subject).into_iter().flatten() {
                    book.resolve(&alert, change.at_unix_ms, evidence.clone());
                    // See `a_page_that_a_new_store_knows_only_as_a_partial_finding_resolves_at_the_webhook`.
                    if alert.may_have_paged && !is_beyond {
                        book.resolve_at_webhooks(&alert.as_crossing(), change.at_unix_ms, evidence.clone());
                    }
                }
                None
            }
            Status::Uncertain { reason, .. } if !found.across => {
                let is_turn = !is_beyond && last == Some(Partial::Across(coverage(reason, &found.cut)));
                let has_turned = is_turn || last == Some(Partial::TurnedBack);
                for alert in book.open(&subject).into_iter().flatten() {
                    if has_turned && (alert.kind == Kind::PartialFinding || rule.resolve_on_partial) {
                        book.resolve(
                            &alert,
                            change.at_unix_ms,
                            Evidence { waiting: None, ..evidence.clone() },
                        );
                    } else {
                        let evidence =
                            Evidence { waiting: evidence.waiting.clone(), ..alert.evidence.clone() };
                        book.fire(Alert { evidence, ..Alert::clone(&alert) });
                    }
                }
                has_turned.then_some(Partial::TurnedBack)
            }
            // Only `keep_firing_for` holds it across, so it is neither a new incident nor a finding to turn back from.
            _ if !is_beyond => {
                self.page(book, change, rule, &evidence, false);
                // A new leader restates it, and the finding that was across over the same sites still counts.
                let restated = match &change.status {
                    Status::Uncertain { reason, .. } => Some(Partial::Across(coverage(reason, &found.cut))),
                    _ => None,
                };
                last.filter(|last| *last == Partial::TurnedBack || Some(last) == restated.as_ref())
            }
            Status::Firing(_) => {
                self.page(book, change, rule, &evidence, last == Some(Partial::TurnedBack));
                None
            }
            Status::Uncertain { reason, .. } => {
                self.page(book, change, rule, &evidence, last == Some(Partial::TurnedBack));
                Some(Partial::Across(coverage(reason, &found.cut)))
            }
        };
        let is_open = book.open(&subject).iter().any(Option::is_some);
        let next = next.filter(|_| is_open);
        if next != last {
            book.note(&rule.name, Entry::Partial(subject.clone(), next));
        }
        self.partials.extend(next.map(|next| (subject, next)));
    }

    /// Takes in a finding that is across. `is_new` says that an alert which is still open is of an earlier incident.
    fn page(&self, book: &mut Book, change: &Change, rule: &Rule, evidence: &Evidence, is_new: bool) {
        let [crossing, partial] = book.open(&Subject::of(change));
        let is_whole = matches!(change.status, Status::Firing(_));
        let alert = |kind| Alert::of_rule(kind, rule, &change.group, change.at_unix_ms, evidence.clone());
        for known in crossing.iter().chain(&partial) {
            let is_doubted =
                known.evidence.epoch < self.doubted_before && change.epoch >= self.doubted_before;
            if is_doubted {
                book.announce(Arc::new(known.continued_as(alert(known.kind))));
            } else if is_whole || known.kind == Kind::PartialFinding {
                book.fire(known.continued_as(alert(known.kind)));
            } else if known.evidence.waiting.is_some() || known.may_have_ended {
                let evidence = Evidence { waiting: None, ..known.evidence.clone() };
                book.fire(Alert { evidence, may_have_ended: false, ..Alert::clone(known) });
            }
        }
        if is_whole && crossing.is_none() {
            let mut own = alert(Kind::Crossing);
            own.labels.extend(partial.map(|partial| (PAGED_AS.into(), partial.labels["alertname"].clone())));
            book.fire(own);
        } else if partial.is_none() && (crossing.is_none() || is_new) {
            let may_have_paged = crossing.is_none() && self.unjudged.contains(&rule.name);
            book.fire(Alert { may_have_paged, ..alert(Kind::PartialFinding) });
        }
    }

    /// A leader speaks only of the groups that it has a state for. When the store comes back old, a group can lose its
    /// state while its alert fires, and then no change of its own would ever resolve that.
    /// See `a_group_that_the_leader_has_forgotten_resolves_once_its_rule_is_certain`.
    ///
    /// The same is true of a group whose recovery the history has forgotten, in a gap.
    fn resolve_unmentioned(&self, book: &mut Book, stored: &Stored) {
        let of_groups = book.firing().filter(|alert| alert.kind.is_finding() && !alert.group.is_empty());
        for alert in of_groups.cloned().collect::<Vec<_>>() {
            let Some(rule) = self.rule(&alert.labels["rule"]) else { continue };
            let Some(group) = group_of(rule, &alert.group) else { continue };
            let last = self.found_safe_by(rule, group.clone(), stored);
            let last = last.map(|last| self.after_gap.as_deref().unwrap_or(last));
            if let Some(last) = last.filter(|last| last.epoch > alert.evidence.epoch) {
                let summary = format!("{}{group} is no longer across its limit", rule.name);
                let status = Some("SAFE".into());
                book.resolve(
                    &alert,
                    last.at_unix_ms,
                    Evidence { epoch: last.epoch, status, summary, ..Evidence::default() },
                );
            }
        }
    }

    /// While its rule is UNCERTAIN, such an alert stays open. But the last leader may have resolved it in Alertmanager, where
    /// a repeat would page anew. See `an_incident_that_ended_in_a_gap_of_the_history_is_not_sent_to_alertmanager_again`.
    fn doubt_stateless(&self, book: &mut Book, stored: &Stored) {
        let is_stateless = |alert: &&Arc<Alert>| {
            let rule = self.rule(alert.rule()).filter(|rule| self.intake.behind(&rule.name).is_none());
            let id = rule
                .and_then(|it| Some(AlertId { rule: it.name.clone(), group: group_of(it, &alert.group)? }));
            id.is_some_and(|id| stored.alerts.get(&id).is_none_or(|state| state.has_ended()))
        };
        let findings = book.firing().filter(|alert| alert.kind.is_finding() && !alert.may_have_ended);
        for alert in Vec::from_iter(findings.filter(is_stateless).cloned()) {
            book.fire(Alert { may_have_ended: true, ..Alert::clone(&alert) });
        }
    }

    /// The rule's last change, if that and the stored states together show that the rule or group is SAFE.
    pub fn found_safe_by(&self, rule: &Rule, group: Group, stored: &Stored) -> Option<&Change> {
        // The stored states are ahead of a rule that has queued changes.
        let last = self.last_changes.get(&rule.name).filter(|_| self.intake.behind(&rule.name).is_none())?;
        // The leader keeps a key's state until it has said that it is SAFE, even once it has stopped firing.
        // See `a_group_that_recovers_while_its_rule_is_blind_stays_open_when_another_fires`.
        let id = AlertId { rule: rule.name.clone(), group };
        let awaits_safe = stored.alerts.get(&id).is_some_and(|state| !state.has_ended())
            || self.uncertain_groups.contains(&id);
        let is_safe = match last.status {
            // A SAFE that waits out its `for` has a state too. After a restore, its incident may have paged already.
            Status::Safe(_) => !awaits_safe,
            Status::Firing(_) if rule.is_grouped() => !awaits_safe,
            // A group that has no value has a state, and casts no doubt on the others.
            Status::Uncertain { .. } if rule.is_grouped() && last.status.is_out_of_domain() => {
                !awaits_safe && !id.group.is_empty()
            }
            Status::Firing(_) | Status::Uncertain { .. } => false,
        };
        is_safe.then_some(last)
    }

    /// Resolves the alerts that the new rules cannot have, and gives the others their new annotations.
    fn follow_rules(&mut self, book: &mut Book, now_ms: u64, set: &Arc<RuleSet>) {
        let indexes: HashMap<_, _> = set.rules().iter().map(|rule| rule.name.clone()).zip(0..).collect();
        self.last_changes.retain(|name, _| indexes.contains_key(name));
        self.uncertain_groups.retain(|id| indexes.contains_key(&id.rule));
        self.unjudged.retain(|name| indexes.contains_key(name));
        self.rules = Some((set.clone(), indexes));
        for alert in book.firing().filter(|alert| alert.kind.is_finding()).cloned().collect::<Vec<_>>() {
            let name = &alert.labels["rule"];
            let has_turned =
                alert.subject().and_then(|it| self.partials.get(&it)) == Some(&Partial::TurnedBack);
            let why = match self.rule(name).map(|rule| (rule, group_of(rule, &alert.group))) {
                None => "was removed",
                Some((_, None)) => "is now grouped by something else",
                Some((rule, _)) if has_turned && rule.resolve_on_partial => "is back over the sites at hand",
                Some((rule, Some(group))) => {
                    let edited = Alert::of_rule(alert.kind, rule, &group, now_ms, alert.evidence.clone());
                    if edited.annotations != alert.annotations {
                        book.fire(
                            alert.continued_as(Alert { may_have_ended: alert.may_have_ended, ..edited }),
                        );
                    }
                    continue;
                }
            };
            let summary = format!("{name} {why}");
            book.resolve(&alert, now_ms, Evidence { summary, waiting: None, ..alert.evidence.clone() });
        }
    }
}

/// Whether two changes in a row are of one storm, whose groups are paged worst first.
fn fire_together(one: &Change, next: &Change) -> bool {
    let fires =
        |change: &Change| !change.group.is_empty() && change.status.decision().is_some_and(|it| it.across);
    (&one.rule, one.at_unix_ms, discriminant(&one.status))
        == (&next.rule, next.at_unix_ms, discriminant(&next.status))
        && fires(one)
        && fires(next)
}

/// A group may change twice in one commit. Its changes are ranked as one, since out of order they would make a later
/// finding look like a turn. See `two_changes_of_a_group_in_one_storm_are_taken_in_order`.
fn put_worst_first(storm: &mut [&Arc<Change>], rule: &Rule) {
    let last: HashMap<_, _> =
        storm.iter().map(|&change| (&change.group, Counts::damage_of(rule, change))).collect();
    storm.sort_by_cached_key(|change| Reverse(last[&change.group]));
}

/// A digest of what a partial finding covers: its sites, their logs, and why it is not whole.
///
/// A site that has gone missing, is refilling its window or has lost its disk may take the failures with it. The
/// finding then comes back although nothing has recovered.
fn coverage(reason: &Reason, cut: &Cut) -> u64 {
    let kind = match reason {
        Reason::Incomplete(_, caveat) => format!("{caveat:?}"),
        other => format!("{other:?}"),
    };
    xxh3_64_with_seed(kind.as_bytes(), cut.digest())
}

/// The group with these values, unless the rule is now grouped by something else.
pub(super) fn group_of(rule: &Rule, values: &BTreeMap<String, String>) -> Option<Group> {
    let labels = rule.by_names.iter().map(|name| Some((name.clone(), values.get(name)?.clone())));
    labels.collect::<Option<Vec<_>>>().filter(|labels| labels.len() == values.len()).map(Group)
}
