//! What sheets add to a site's last word.
//!
//! A rule asks no site to lend for a key on the roster. So a site that states nothing of such a key may still be what kept it
//! calm. Its word therefore has the rows of its last sheet. No standby has those, so the store lists the roster's buckets, and a
//! word from a mirror says that it may lack their keys.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::super::proof::Tally;
use super::super::{LedgerMonitor, LedgerProver};
use super::member::{Member, Reading};
use crate::SiteId;
use crate::message::ledger::sheet::Sheet;
use crate::message::ledger::{Bucket, KeyId, Sums};
use crate::monitor::parts::Unstated;
use crate::monitor::statuses::LastSums;

#[derive(Clone, Debug, Default)]
pub(super) struct Past {
    /// The sheets of the last round that has closed, once the open one goes by others or by none.
    reading: Option<Reading>,
    /// What was on the roster under an earlier leader, until a round has closed.
    inherited: Unstated,
    /// Whether the store's list may lack some buckets.
    has_news: bool,
}

/// The sheets of one site that its word goes by, the latest first.
pub(in super::super) struct LastSheets<'a>(Vec<(&'a Reading, &'a Sheet)>);

impl LastSheets<'_> {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether they say what the site had of a bucket.
    pub fn cover(&self, bucket: Bucket) -> bool {
        self.0.iter().any(|(reading, _)| reading.covers(bucket))
    }

    pub fn len(&self) -> usize {
        self.0.iter().map(|(_, sheet)| sheet.ids().len()).sum()
    }

    /// The keys that it had records of.
    pub fn rows(&self) -> impl Iterator<Item = (KeyId, Sums)> {
        self.0.iter().enumerate().flat_map(move |(nth, (reading, sheet))| {
            let is_latest =
                move |id| !self.0[..nth].iter().any(|(it, _)| it.covers(it.cut.hashing.bucket(id)));
            let rows = sheet.ids().iter().enumerate().filter(move |(_, id)| is_latest(**id));
            rows.filter_map(|(row, id)| Some((*id, sheet.pick(row, reading.columns())?)))
        })
    }
}

impl Member {
    fn readings(&self) -> impl Iterator<Item = &Reading> {
        self.reading.iter().chain(&self.past.reading)
    }

    pub(super) fn replace_reading(&mut self, reading: Option<Reading>) {
        let is_listed = |bucket: &Bucket| self.reading.as_ref().is_some_and(|it| it.covers(*bucket));
        self.past.has_news |=
            reading.as_ref().is_some_and(|it| !it.cut.call.roster.buckets().iter().all(is_listed));
        let old = std::mem::replace(&mut self.reading, reading);
        self.past.reading = self.past.reading.take().or(old);
    }

    /// Every key is settled again, by the rule's own statements or by the latest sheets.
    pub fn note_closing(&mut self) {
        (self.past.reading, self.past.inherited) = Default::default();
    }

    pub fn take_news_of_roster(&mut self) -> bool {
        std::mem::take(&mut self.past.has_news)
    }

    /// What all sites had of a bucket on the last sheets that have it.
    pub fn last_tally(&self, bucket: Bucket) -> Option<Tally> {
        self.readings().find_map(|reading| reading.cut.tally(bucket, reading.columns()))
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
        let sheet = |reading| {
            Some((reading, &*Reading::sheet_of(reading, site).filter(|(its, _)| Some(*its) == log)?.1))
        };
        LastSheets(self.family.member.readings().filter_map(sheet).collect())
    }

    fn digest_of_family(&self, labels: &crate::Group) -> Option<u64> {
        let parts = (self.family.id?, format!("{:?}", self.rule.sites), &labels.0);
        Some(xxhash_rust::xxh3::xxh3_64(&postcard::to_allocvec(&parts).expect("a Vec takes it")))
    }
}

impl LedgerMonitor {
    pub fn note_roster(&self, all: &mut LastSums) {
        let member = &self.prover.family.member;
        let rosters = member.readings().flat_map(|reading| reading.cut.call.roster.buckets());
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
