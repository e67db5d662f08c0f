//! What sheets add to a site's last word.
//!
//! A rule asks no site to lend for a key on the roster. So a site that states nothing of such a key may still be what kept it
//! calm. Its word therefore has the rows of its last sheet. No standby has those, so the store lists the roster's buckets, and a
//! word from a mirror says that it may lack their keys.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::super::proof::Tally;
use super::super::{LedgerMonitor, LedgerProver};
use super::member::{Loan, Member};
use crate::SiteId;
use crate::message::ledger::sheet::Sheet;
use crate::message::ledger::{Bucket, KeyId, Sums};
use crate::monitor::parts::Unstated;
use crate::monitor::statuses::LastSums;

#[derive(Clone, Debug, Default)]
pub(super) struct Past {
    /// The sheets of the last round that has closed, once the open one goes by others or by none.
    loan: Option<Loan>,
    /// What was on the roster under an earlier leader, until a round has closed.
    inherited: Unstated,
    /// Whether the store's list may lack some buckets.
    has_news: bool,
}

/// The sheets of one site that its word goes by, the latest first.
pub(in super::super) struct LastSheets<'a>(Vec<(&'a Loan, &'a Sheet)>);

impl LastSheets<'_> {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether they say what the site had of a bucket.
    pub fn cover(&self, bucket: Bucket) -> bool {
        self.0.iter().any(|(loan, _)| loan.covers(bucket))
    }

    pub fn len(&self) -> usize {
        self.0.iter().map(|(_, sheet)| sheet.rows.len()).sum()
    }

    /// The keys that it had records of.
    pub fn rows(&self) -> impl Iterator<Item = (Bucket, KeyId, Sums)> {
        self.0.iter().enumerate().flat_map(move |(nth, (loan, sheet))| {
            let is_latest = move |bucket: Bucket| !self.0[..nth].iter().any(|(it, _)| it.covers(bucket));
            sheet.rows.iter().filter(move |(bucket, _)| is_latest(*bucket)).flat_map(|(bucket, rows)| {
                rows.iter(sheet.width).filter_map(|(id, row)| Some((*bucket, id, loan.columns().pick(&row)?)))
            })
        })
    }
}

impl Member {
    fn loans(&self) -> impl Iterator<Item = &Loan> {
        self.loan.iter().chain(&self.past.loan)
    }

    pub(super) fn replace_loan(&mut self, loan: Option<Loan>) {
        let is_listed = |bucket: &Bucket| self.loan.as_ref().is_some_and(|it| it.covers(*bucket));
        self.past.has_news |=
            loan.as_ref().is_some_and(|it| !it.cut.call.roster.buckets().iter().all(is_listed));
        let old = std::mem::replace(&mut self.loan, loan);
        self.past.loan = self.past.loan.take().or(old);
    }

    /// Every key is settled again, by the rule's own statements or by the latest sheets.
    pub fn note_closing(&mut self) {
        (self.past.loan, self.past.inherited) = Default::default();
    }

    pub fn take_news_of_roster(&mut self) -> bool {
        std::mem::take(&mut self.past.has_news)
    }

    /// What all sites had of a bucket on the last sheets that have it.
    pub fn last_tally(&self, bucket: Bucket) -> Option<Tally> {
        self.loans().find_map(|loan| loan.cut.tally(bucket, loan.columns()))
    }

    /// The keys that a word from the mirror may lack.
    pub fn unstated(&self) -> Unstated {
        self.past.inherited.clone()
    }
}

impl LedgerProver {
    /// A site's update may have come without its sheet. These are then a round older than its statements.
    pub(in super::super) fn last_sheets(&self, site: SiteId) -> LastSheets<'_> {
        let stated = self.feeds.get(&site).and_then(|feed| feed.stated.as_ref());
        let log = stated.filter(|it| !it.terms.pushes_all).map(|it| it.log);
        let sheet = |loan| Some((loan, &*Loan::sheet_of(loan, site).filter(|(its, _)| Some(*its) == log)?.1));
        LastSheets(self.family.member.loans().filter_map(sheet).collect())
    }

    fn digest_of_family(&self, labels: &crate::Group) -> Option<u64> {
        let parts = (self.family.id?, format!("{:?}", self.rule.sites), &labels.0);
        Some(xxhash_rust::xxh3::xxh3_64(&postcard::to_allocvec(&parts).expect("a Vec takes it")))
    }
}

impl LedgerMonitor {
    pub fn note_roster(&self, all: &mut LastSums) {
        let member = &self.prover.family.member;
        let rosters = member.loans().flat_map(|loan| loan.cut.call.roster.buckets());
        let buckets = match &member.past.inherited {
            Unstated::None => Some(BTreeSet::from_iter(rosters.copied())),
            Unstated::In(_, inherited) => Some(rosters.chain(&inherited[..]).copied().collect()),
            Unstated::Any => None,
        };
        if let Some(digest) = self.prover.digest_of_family(self.names().labels())
            && buckets.as_ref().is_none_or(|it| !it.is_empty())
        {
            all.note_roster(digest, buckets);
        }
    }

    pub fn recall_roster(&mut self, all: &LastSums) {
        let stored = self.prover.digest_of_family(self.names().labels()).and_then(|it| all.roster(it));
        self.prover.family.member.past.inherited = match stored {
            None => Unstated::None,
            Some(Some(buckets)) => Unstated::In(self.prover.hashing, Arc::from_iter(buckets.iter().copied())),
            Some(None) => Unstated::Any,
        };
    }
}
