//! The time of which a new leader's store says nothing, though alerts may have fired in it.
//!
//! A coordinator that keeps running restores what the store forgets. One that has just started cannot, and a store that was
//! restored from a backup looks just like one that nobody has written to since.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use crate::message::{Reminder, Report};
use crate::store::Stored;
use crate::timing::MARKS_MS;
use crate::{Edition, Epoch, SiteId, Term, Tick};

/// The store lists the epochs that this many starts have skipped.
const MAX_GAPS: usize = 16;

/// What one coordinator knows of the time before it started.
#[derive(Clone, Debug, Default)]
pub(crate) struct UnknownPast {
    /// Whether it has held a read lease. The leader that gave it has dealt with that time.
    has_served: bool,
    /// The latest term that a site has followed, until its first claim.
    followed: Term,
    /// The terms between the store's last and its own first, and between its own until it serves. None of them should exist.
    /// A lone coordinator on an empty store claims term 1 if no site has told it the time yet, and only later a proper one.
    skipped: Vec<Range<Term>>,
    has_lost_terms: bool,
    /// The store's last term before this process claimed one, if the store lists the editions of that term.
    listed_term: Option<Term>,
    /// The epochs between the store's last and each of those terms of its own, and those that earlier leaders have stored.
    /// None of them should exist either.
    skipped_epochs: Vec<Range<Epoch>>,
    /// The latest terms that it has found in the store. One that stored no status lies among those epochs, but is not lost.
    stored_terms: VecDeque<Term>,
    /// The term that each site has first named since this process last stood. `None` once one of them was of such epochs.
    named_terms: Option<BTreeMap<SiteId, Term>>,
    /// The reminders that sites have handed over, until a claim shows whether they are from such epochs.
    reminders: BTreeMap<SiteId, Reminder>,
    /// What each site first reported, for as long as it has no edition and goes on with other rules than the store's.
    first_reports: BTreeMap<SiteId, Option<FirstReport>>,
}

#[derive(Clone, Copy, Debug)]
struct FirstReport {
    term: Term,
    rules_digest: u64,
    /// Whether the store says that it was present with this log, and so had been given a leader's rules.
    was_present: bool,
    /// Its rules, with the store's fleet.
    edition: Edition,
}

impl UnknownPast {
    pub fn note_served(&mut self) {
        self.has_served = true;
    }

    /// This process is about to claim a term, and this is its copy of the store.
    pub fn note_store(&mut self, stored: &Stored) {
        if !self.has_served && self.skipped.is_empty() {
            self.listed_term = stored.lists_its_edition().then_some(stored.term);
        }
    }

    pub fn note_claim(&mut self, expected: Term, term: Term) {
        self.named_terms = Some(BTreeMap::new());
        self.stored_terms.truncate(MAX_GAPS - 1);
        self.stored_terms.push_front(expected);
        if !self.has_served && self.skipped.last().is_none_or(|last| last.end == expected) {
            self.skipped.push(Term(expected.0 + 1)..term);
            self.note_followed(self.followed);
        }
    }

    /// A claim is durable, and this is the store as of then.
    pub fn note_claimed(&mut self, stored: &Stored) {
        let own = Epoch(stored.epoch.0 + 1)..Epoch::start_of(stored.term);
        let mut all = stored.lineage.unjudged.epochs.clone();
        if !self.has_served {
            all.extend(self.skipped_epochs.drain(..).chain([own]));
        }
        all.sort_by_key(|epochs| (epochs.start, Reverse(epochs.end)));
        all.dedup_by_key(|epochs| epochs.start);
        // After many starts, the first is the likeliest to have been on a backup.
        if all.len() > MAX_GAPS {
            all.drain(MAX_GAPS - 1..all.len() - 1);
        }
        self.skipped_epochs = all;
    }

    pub fn skipped_epochs(&self) -> &[Range<Epoch>] {
        &self.skipped_epochs
    }

    pub fn note_reminder(&mut self, site: SiteId, report: &Report, stored: &Stored) {
        let is_listed = |epoch| stored.lineage.unjudged.epochs.iter().any(|epochs| epochs.contains(&epoch));
        let may_count = |it: &&Reminder| {
            !it.firing.is_empty() && (!self.has_served || self.lacks(it.epoch) || is_listed(it.epoch))
        };
        self.reminders.extend(report.reminder.as_ref().filter(may_count).map(|it| (site, it.clone())));
    }

    /// The reminders that are later than the store was. Call it only while leading.
    pub fn take_reminders(&mut self) -> Vec<(SiteId, Reminder)> {
        std::mem::take(&mut self.reminders).into_iter().filter(|(_, it)| self.lacks(it.epoch)).collect()
    }

    fn lacks(&self, epoch: Epoch) -> bool {
        self.skipped_epochs.iter().any(|epochs| epochs.contains(&epoch))
    }

    /// A site follows this term. True if that is the first sign that the store has forgotten one.
    pub fn note_followed(&mut self, term: Term) -> bool {
        self.followed = self.followed.max(term);
        let is_news = !self.has_lost_terms && self.is_lost(term);
        self.has_lost_terms |= is_news;
        is_news
    }

    /// A site has named this term to a candidate or a leader. Only the first can be from before the claim.
    pub fn note_named(&mut self, site: SiteId, term: Term) {
        self.named_terms.iter_mut().for_each(|terms| _ = terms.entry(site).or_insert(term));
    }

    /// Whether the first term that this site named lies among the skipped epochs. Call it only while leading.
    ///
    /// Only the first leader after a start knows which terms it has skipped. If it hears no site, it has no doubt to hand on,
    /// and to the next the sites' term looks like any old one. It is true at most once in a term.
    /// See `the_second_leader_on_an_empty_store_doubts_the_past_although_the_first_heard_no_site`.
    pub fn take_skipped_term(&mut self, site: SiteId) -> bool {
        let term = self.named_terms.as_ref().and_then(|terms| terms.get(&site));
        let is_skipped =
            term.is_some_and(|term| self.lacks(Epoch::start_of(*term)) && !self.stored_terms.contains(term));
        self.named_terms.take_if(|_| is_skipped).is_some()
    }

    /// The edition that stands in for that of a site which has none, because it runs an earlier release or has only just
    /// been upgraded. If it came with a term that the store has lost, then a leader gave it its rules. So did one if it was
    /// present in the store's last term, and then the store has lost an edit unless it lists those rules.
    pub fn presumed_edition(&mut self, site: SiteId, report: &Report, stored: &Stored) -> Option<Edition> {
        let Report { term, rules_digest, .. } = *report;
        let first = self.first_reports.entry(site).or_insert_with(|| {
            let since = Tick::at(term.0.saturating_mul(1_000));
            let edition =
                Edition { since, digest: stored.fleet.digest_with(rules_digest), ..Edition::default() };
            let was_present = stored.marks.get(&site).is_some_and(|it| !it.is_silent && it.log == report.log);
            Some(FirstReport { term, rules_digest, was_present, edition })
        });
        let is_apart = report.edition.is_none() && rules_digest != stored.rules.set.digest();
        *first = first.filter(|first| is_apart && first.rules_digest == rules_digest);
        let has_unlisted_rules = |first: &FirstReport| {
            first.was_present
                && self.listed_term == Some(first.term)
                && stored.lineage.never_had(rules_digest)
        };
        (*first)
            .filter(|first| self.is_lost(first.term) || has_unlisted_rules(first))
            .map(|first| first.edition)
    }

    fn is_lost(&self, term: Term) -> bool {
        self.skipped.iter().any(|terms| terms.contains(&term))
    }

    /// The ticks that a store which has just been claimed says nothing of.
    pub fn ticks(&self, stored: &Stored, started_unix_ms: u64) -> Option<Range<Tick>> {
        let all = self.has_lost_terms.then(|| Tick(0)..Tick::at(started_unix_ms));
        all.or_else(|| Self::before_start(stored, started_unix_ms)).filter(|_| !self.has_served)
    }

    /// The ticks from the store's last word of any site until this process started, unless a leader that ran until then
    /// could have left that gap: it stores the marks only now and then, and hears from a calm site once in a lease.
    fn before_start(stored: &Stored, started_unix_ms: u64) -> Option<Range<Tick>> {
        let last = stored.marks.values().map(|mark| mark.tick).max()?;
        let usual_ms = MARKS_MS + stored.rules.set.lease_ms();
        (last.end_ms() + usual_ms < started_unix_ms).then(|| last..Tick::at(started_unix_ms))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lost_term_is_noticed_although_the_first_claim_came_before_any_site() {
        let mut past = UnknownPast::default();
        past.note_claim(Term(0), Term(1));
        past.note_claim(Term(1), Term(2_000));
        assert!(!past.note_followed(Term(1)) && !past.note_followed(Term(2_000)));
        assert!(past.note_followed(Term(1_500)));
    }
}
