//! The pages of the stored incidents. One incident is one page.
//!
//! Whether an incident begins, goes on or ends is decided before its change is stored. There are no timers or judgements
//! here, so replaying the same changes makes the same pages, which is what lets a new leader carry on.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use safezone_protocol::store::Stored;
use safezone_protocol::{AlertId, Change, Epoch, Incident, Phase, Reason, SiteId, Status};
use safezone_rules::table::Tables;
use safezone_rules::{Rule, RuleSet};

use super::book::Book;
use super::calm::Calm;
use super::intake::{Intake, Queued};
use super::outbox::Origin;
use crate::labels::{group_of, values_of};
use crate::{Alert, Evidence, Labels, News};

/// The commits of a storm follow each other more closely than this.
const STORM_PAUSE_MS: u64 = 250;

#[derive(Clone, Debug, Default)]
pub(super) struct Incidents {
    /// The running rules, and each one's index by its name.
    rules: Option<(Arc<RuleSet>, HashMap<String, usize>)>,
    tables: Tables,
    pub calm: Calm,
    /// Before this epoch the store may have gone backward, so that receivers were told things of which it knows nothing.
    pub doubted_before: Epoch,
    /// The history lost some changes after this one before they were read.
    pub gap_after: Epoch,
    /// The version of the rules that was last read.
    version: Option<u64>,
    /// Some version before this epoch was never read. It may have removed a rule that the next brought back, with no incidents.
    missed_edit_before: Epoch,
    /// The rules whose saved alerts are ahead of the rest, and the last change that each takes in.
    pub taken_through: HashMap<String, Epoch>,
    pub intake: Intake,
    /// When it last took in a change of a storm, unless that has stopped growing.
    pub storm_seen_ms: Option<u64>,
    /// The rules whose open pages are to be compared with the stored incidents, once their changes are taken in.
    unchecked: BTreeSet<String>,
    /// By rule, the groups whose open page was then found to have no stored incident, for no known reason.
    orphans: BTreeMap<String, Vec<Labels>>,
}

impl Incidents {
    pub fn rule(&self, name: &str) -> Option<&Rule> {
        let (set, indexes) = self.rules.as_ref()?;
        set.rules().get(*indexes.get(name)?)
    }

    /// The running rules.
    pub fn rules(&self) -> &[Rule] {
        self.rules.as_ref().map_or(&[], |(set, _)| set.rules())
    }

    /// Takes in what is known of the rules whose intake was paused, as of when it was.
    pub fn absorb(&mut self, mut other: Self) {
        self.calm.absorb(other.calm);
        self.gap_after = self.gap_after.max(other.gap_after);
        self.taken_through.extend(other.taken_through);
        self.orphans.append(&mut other.orphans);
        // Their alerts have yet to follow any edit since.
        (self.rules, self.version) = (other.rules, other.version);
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
        let (set, before) = (&news.stored.rules.set, book.epoch);
        let (old, fresh) = news.changes.split_at(news.changes.partition_point(|it| it.epoch <= before));
        let has_gap = news.has_gap && !fresh.is_empty();
        if has_gap {
            // The notes of a flood can have pages of later changes than they take in.
            let inherited =
                book.alerts.all().take_while(|_| self.rules.is_none()).map(|it| it.evidence.epoch);
            self.gap_after = inherited.fold(before.max(self.gap_after), Epoch::max);
        }
        let has_new_term = fresh.last().is_some_and(|last| last.epoch.term() > before.term());
        let version = news.stored.rules.version;
        let has_missed_edit = self.version.replace(version).is_some_and(|last| version > last + 1);
        if has_missed_edit {
            self.missed_edit_before = Epoch(fresh.last().map_or(before, |last| last.epoch).0 + 1);
        }
        if has_gap || has_missed_edit || has_new_term || self.rules.is_none() {
            self.unchecked.extend(set.rules().iter().map(|it| it.name.clone()).filter(|it| rules(it)));
        }
        // Each term adds to the skipped epochs, and a restore that is proved empties them. Its unknown past may be over at once.
        let lineage = &news.stored.lineage;
        book.adoptions.is_loss_proved |=
            lineage.generation.review != safezone_protocol::Review::Done || lineage.skipped.is_empty();
        self.tables.clone_from(&news.stored.tables);
        let has_new_rules = self.rules.as_ref().is_none_or(|(known, _)| !Arc::ptr_eq(known, set));
        if has_new_rules {
            self.follow_rules(book, now_ms, set);
        }
        let has_waited = self.calm.note_time(now_ms);
        // A leader that starts afresh within its term has not seen its rules' statuses, and no restatement will come.
        old.iter().filter(|it| news.has_gap && rules(&it.rule)).for_each(|change| self.calm.note(change));
        let was_behind = self.intake.rules().len() > 0;
        let fresh_of_rules = fresh.iter().filter(|change| rules(&change.rule));
        let ranked = Queued::ranked(fresh_of_rules, |name| self.rule(name), &book.bounds);
        for Queued { change, through, origin, .. } in self.intake.next(ranked, slice) {
            book.advance_to(book.epoch.max(through));
            self.calm.note(&change);
            if let Some((set, index)) =
                self.rules.as_ref().and_then(|(set, at)| Some((set, at.get(&change.rule)?)))
            {
                self.calm.note_lacks(&set.rules()[*index], &change, &news.stored);
            }
            book.adoptions.note(&change);
            // A grouped rule's own status only sums up its groups, each of which pages by itself.
            let pages = |rule: &&Rule| change.group.0.iter().map(|(name, _)| name).eq(&rule.by_names);
            let is_new = self.taken_through.get(&change.rule).is_none_or(|epoch| change.epoch > *epoch);
            let Some(rule) = self.rule(&change.rule).filter(pages).filter(|_| is_new) else { continue };
            let evidence = || {
                let reason = match &change.status {
                    Status::Uncertain { reason, missing, .. } => Some(explain(reason, missing)),
                    Status::Safe(_) | Status::Firing(_) => None,
                };
                Evidence::of(&change, rule, &news.stored.fleet, reason)
            };
            book.origin = origin;
            self.take(book, &change, rule, evidence);
            if origin == Origin::Storm {
                self.storm_seen_ms = Some(now_ms);
            }
        }
        self.storm_seen_ms.take_if(|seen_ms| now_ms.abs_diff(*seen_ms) >= STORM_PAUSE_MS);
        book.origin = Origin::Few;
        book.advance_to(fresh.last().map_or(before, |last| last.epoch));
        let last_page = book.last_page;
        self.resolve_orphans(book, now_ms, &news.stored, !fresh.is_empty() || was_behind || has_waited);
        has_new_rules || !fresh.is_empty() || was_behind || book.last_page > last_page
    }

    fn take(&self, book: &mut Book, change: &Change, rule: &Rule, evidence: impl FnOnce() -> Evidence) {
        let live = change.incident.filter(|incident| incident.is_live());
        let open = book.alerts.open_for(&rule.name, &values_of(&change.group));
        // A new leader may take in again a change that a later one of its group has followed.
        if open.iter().any(|page| page.evidence.epoch > change.epoch) || (open.is_empty() && live.is_none()) {
            return;
        }
        // A store that has forgotten a page's incident has not found that it is over.
        if change.incident.is_none() && change.status.decision().is_none() {
            return;
        }
        let (going_on, over): (Vec<_>, Vec<_>) = open.iter().cloned().partition(|page| goes_on(page, change));
        let evidence = evidence();
        if let Some(incident) = live {
            going_on.iter().for_each(|page| self.carry_on(book, page, change, rule, incident, &evidence));
            if going_on.is_empty() {
                let page = Alert::of_incident(rule, &self.tables, &change.group, incident, evidence.clone());
                let page = Arc::new(Alert { fleet: book.fleet.clone(), ..page });
                let lease_ms = self.rules.as_ref().map_or(0, |(set, _)| set.lease_ms());
                book.adoptions.note_opened(change, over.last().map(Arc::as_ref), rule, lease_ms);
                if page.may_have_ended() { book.update(page) } else { book.announce(page) }
            }
        }
        // On-call is never without an open page while one incident replaces another. So these come last, and wait for a
        // successor that has not been announced.
        if live.is_some_and(|next| next.phase == Phase::Unknown) {
            return;
        }
        for page in over {
            let replaced = live
                .map(|next| Evidence::in_words(format!("Incident {} takes the place of this one", next.id)));
            let evidence =
                replaced.map_or_else(|| evidence.clone(), |words| Evidence { epoch: change.epoch, ..words });
            book.resolve(&page, change.at_unix_ms, evidence);
        }
    }

    /// A page keeps its labels, and the evidence of the last finding that was across.
    fn carry_on(
        &self,
        book: &mut Book,
        page: &Alert,
        change: &Change,
        rule: &Rule,
        incident: Incident,
        new: &Evidence,
    ) {
        let is_across =
            change.status.decision().is_some_and(|it| it.across) && incident.phase != Phase::Unknown;
        let Evidence { waiting, incomplete, missing_sites, .. } = new.clone();
        let evidence = if is_across {
            new.clone()
        } else {
            Evidence { waiting, incomplete, missing_sites, ..page.evidence.clone() }
        };
        let next = Alert { incident: Some(incident), evidence, ..page.clone() }.worded_by(rule, &self.tables);
        // A receiver may have had its resolution from a store that is gone, so it is told now that the incident is found to
        // go on. Unless the store is known to have gone backward, that is a repeat, which any other receiver drops by its id.
        let is_doubted = page.evidence.epoch < self.doubted_before && change.epoch >= self.doubted_before;
        if is_across && page.may_have_ended() {
            book.announce(Arc::new(Alert { paged_anew_at: Some(change.epoch), ..next }));
        } else if is_across && is_doubted {
            // Repeats go past no backlog, and new incidents go past them.
            book.origin = Origin::Storm;
            book.announce(Arc::new(next));
        } else if next != *page {
            book.update(Arc::new(next));
        }
    }

    /// Resolves the open pages whose incidents the store does not have, if their end was lost in a gap of the history or of the edits. Any
    /// other such page may have lost its incident with part of the store, and stays open until it is SAFE or replaced.
    fn resolve_orphans(&mut self, book: &mut Book, now_ms: u64, stored: &Stored, has_news: bool) {
        // The stored states are ahead of a rule that has queued changes.
        let is_due = |rule: &String| self.intake.behind(rule).is_none();
        let mut due = BTreeMap::from_iter(self.orphans.extract_if(.., |rule, _| has_news && is_due(rule)));
        for rule in self.unchecked.extract_if(.., is_due) {
            let lacks_incident = |page: &&Arc<Alert>| {
                let rule = stored.rules.set.rules().iter().find(|it| it.name == rule);
                rule.and_then(|it| alert_id(it, &page.group)).is_some_and(|id| !has_incident(stored, &id))
            };
            let groups =
                book.alerts.open_pages(&rule).filter(lacks_incident).map(|it| it.group.clone()).collect();
            due.insert(rule, groups);
        }
        for (name, mut groups) in due {
            let Some(rule) = self.rule(&name) else { continue };
            groups.retain(|group| {
                let Some(id) = alert_id(rule, group).filter(|id| !has_incident(stored, id)) else {
                    return false;
                };
                let is_safe = self.calm.is_safe(rule, &id, stored);
                for page in book.alerts.open_for(&name, group).to_vec() {
                    if is_safe || page.evidence.epoch <= self.gap_after || page.incident.is_none() {
                        let words = Evidence::in_words(format!("The incident of {id} is over"));
                        let status = is_safe.then(|| "SAFE".into());
                        book.resolve(&page, now_ms, Evidence { epoch: book.epoch, status, ..words });
                    } else if (self.doubted_before..self.missed_edit_before).contains(&page.evidence.epoch) {
                        resolve_for_edit(
                            book,
                            &page,
                            now_ms,
                            format!("{name} was removed or regrouped for a moment"),
                        );
                    }
                }
                !book.alerts.open_for(&name, group).is_empty()
            });
            self.orphans.extend((!groups.is_empty()).then_some((name, groups)));
        }
    }

    /// Resolves the pages that the new rules cannot have, and gives the others their new annotations.
    fn follow_rules(&mut self, book: &mut Book, now_ms: u64, set: &Arc<RuleSet>) {
        let indexes: HashMap<_, _> = set.rules().iter().map(|rule| rule.name.clone()).zip(0..).collect();
        // Newcomers follow an edit with the rest of their rule's alerts, so all must be from before it.
        self.intake.admit_no_newcomers();
        let names = book.alerts.counts().map(|(name, _)| name.to_owned());
        for name in Vec::from_iter(names.filter(|name| !self.intake.is_paused(name))) {
            let rule: Option<&Rule> = indexes.get(&name).map(|index: &usize| &set.rules()[*index]);
            let both = self.rule(&name).zip(rule);
            if both.is_some_and(|(old, new)| {
                (&old.by_names, &old.annotations) == (&new.by_names, &new.annotations)
            }) {
                continue;
            }
            for page in Vec::from_iter(book.alerts.open_pages(&name).cloned()) {
                let why = match rule {
                    None => "was removed",
                    Some(rule) if group_of(rule, &page.group).is_none() => "is now grouped by something else",
                    Some(rule) => {
                        let edited = Alert::clone(&page).worded_by(rule, &self.tables);
                        if edited.annotations != page.annotations {
                            book.update(Arc::new(edited));
                        }
                        continue;
                    }
                };
                resolve_for_edit(book, &page, now_ms, format!("{name} {why}"));
            }
        }
        self.calm.keep_only(|name| indexes.contains_key(name));
        self.rules = Some((set.clone(), indexes));
    }
}

fn resolve_for_edit(book: &mut Book, page: &Arc<Alert>, now_ms: u64, summary: String) {
    book.resolve(page, now_ms, Evidence { summary, waiting: None, ..page.evidence.clone() });
}

/// Whether an open page stays so after a change of its group.
fn goes_on(page: &Alert, change: &Change) -> bool {
    match (page.incident, change.incident) {
        (Some(own), next) => next.is_some_and(|next| next.id == own.id && next.is_live()),
        // A page from before incidents were stored belongs to the incident that its stored state was given.
        (None, Some(next)) => next.is_live(),
        (None, None) => !matches!(change.status, Status::Safe(_)),
    }
}

fn alert_id(rule: &Rule, group: &Labels) -> Option<AlertId> {
    Some(AlertId { rule: rule.name.clone(), group: group_of(rule, group)? })
}

pub(super) fn has_incident(stored: &Stored, id: &AlertId) -> bool {
    stored.alerts.get(id).is_some_and(|state| state.incident.is_some())
}
