//! A prover's side of the mirror: what it sends the standbys, and how it begins and ends as a standby's copy.

use std::collections::BTreeMap;

use itertools::Either;

use super::copy::{LedgerCopy, MOST_IN_SNAPSHOT, Piece};
use super::feed::Feed;
use super::seats::share_among;
use super::{LedgerMonitor, LedgerProver};
use crate::message::Share;
use crate::message::ledger::{Layout, Statement, StreamMark, Transcript};
use crate::message::mirror::Heading;
use crate::outputs::event::Resumptions;
use crate::{LogId, SiteId};

/// A snapshot has about so many bytes for its codec's chances, and for each statement. It also takes a look at every pushed bucket.
const CODEC_BYTES: usize = 2 << 10;
const STATEMENT_BYTES: usize = 16;

impl LedgerMonitor {
    pub fn heading(&self) -> Heading {
        let parts = (self.rule().fingerprint, self.prover.hashing, &self.names().labels().0);
        let id = xxhash_rust::xxh3::xxh3_64(&postcard::to_allocvec(&parts).expect("a Vec takes it"));
        let prover = &self.prover;
        let Share(share) = prover.useful_share(share_among(prover.feeds.len()));
        Heading { id, hashing: prover.hashing, dims: prover.dims(), share }
    }

    /// Call it before the first order. Each site is offered its stream, and none of its statements counts until it has
    /// sent an update. If it sends none, they are its last word. `log_of` gives the log that a site last had.
    pub fn adopt(
        &mut self,
        LedgerCopy { book, mut streams, .. }: LedgerCopy,
        log_of: impl Fn(SiteId) -> LogId,
    ) {
        let prover = &mut self.prover;
        prover.book = book;
        prover.book.change_all();
        // A site that had too few keys for witnesses goes on pushing them all, until it says that it has more.
        let may_push_all = prover.needs_witnesses();
        for (site, feed) in prover.feeds.iter_mut() {
            let own = feed.recorder().copy().layout;
            let layouts = [own, Layout { pushes_all: own.pushes_all || may_push_all, ..own }];
            let fits = streams.get(site).is_some_and(|copy| layouts.contains(&copy.layout));
            let Some(copy) = fits.then(|| streams.remove(site)).flatten() else { continue };
            let opening = prover.limits.opening();
            feed.offer(copy, log_of(*site), opening.as_ref().map_or(0, |(edition, _)| *edition));
            feed.open_limits(opening);
            prover.leaving.extend((!feed.is_present).then_some(*site));
        }
        prover.book.strike(&Vec::from_iter(streams.into_keys()));
    }

    /// Call it once the standbys have been fed. One step may read more of a stream than a transcript otherwise keeps.
    pub fn trim_transcripts(&mut self) {
        let LedgerProver { feeds, untrimmed, .. } = &mut self.prover;
        for site in std::mem::take(untrimmed) {
            feeds.entry(site).and_modify(Feed::trim_transcript);
        }
    }

    /// What is left of it once its term or its candidacy is over.
    pub fn into_copy(self) -> LedgerCopy {
        let share = Share(self.heading().share);
        let LedgerProver { mut book, feeds, .. } = self.prover;
        let unentered = Vec::from_iter(feeds.iter().map(|(site, feed)| (*site, feed.unentered())));
        book.strike(&Vec::from_iter(unentered.iter().filter(|(_, (adds, _))| !adds).map(|(site, _)| *site)));
        for (site, (_, changes)) in unentered {
            book.state(site, feeds[&site].terms().pushes_all, &changes);
        }
        book.forget_marks();
        let streams = feeds.into_inner().into_iter().map(|(site, feed)| (site, feed.into_copy())).collect();
        LedgerCopy { share, book, streams }
    }
}

impl LedgerProver {
    /// Those of the streams that their sites are known to share: all, or only those that may have grown since they were trimmed.
    pub fn transcripts(&self, only_grown: bool) -> impl Iterator<Item = (SiteId, &Transcript)> {
        let feeds = match only_grown {
            true => Either::Left(self.untrimmed.iter().filter_map(|site| self.feeds.get_key_value(site))),
            false => Either::Right(self.feeds.iter()),
        };
        let shared = feeds.filter(|(_, feed)| feed.recorder().offer().is_none());
        let shared = shared.filter(|(_, feed)| feed.stream().received() > 0);
        shared.map(|(site, feed)| (*site, &feed.recorder().copy().transcript))
    }

    pub fn count_resumptions(&self, counts: &mut Resumptions) {
        self.feeds.values().for_each(|feed| feed.recorder().count_in(counts));
    }

    /// Whether a site's stream can have a snapshot, as it cannot while a request is on its way.
    pub fn is_at_rest(&self, site: SiteId) -> bool {
        self.feeds.get(&site).is_some_and(|feed| feed.recorder().is_at_rest())
    }

    /// About the bytes of its snapshot, or as many as take the same time.
    pub fn snapshot_bytes(&self, site: SiteId) -> usize {
        CODEC_BYTES + STATEMENT_BYTES * self.book.held_by(site) + self.pushed.len()
    }

    /// Such a stream as of the mark of its transcript, unless it is too large.
    pub fn snapshot(&self, site: SiteId) -> Option<(StreamMark, Piece)> {
        let feed = self.feeds.get(&site)?;
        let (adds_to_book, changes) = feed.unentered();
        // The last change of a bucket counts.
        let changes = BTreeMap::from_iter(changes);
        let entered = self.book.bare(site).filter(|bucket| adds_to_book && !changes.contains_key(bucket));
        let is_bare = |statement: &Statement| matches!(statement, Statement::Pushes(rows) if rows.is_empty());
        let unentered = changes.iter().filter(|(_, it)| is_bare(it)).map(|(bucket, _)| *bucket);
        let (bare, copy) = (Vec::from_iter(entered.chain(unentered)), feed.recorder().copy());
        (bare.len() + copy.codec.held() <= MOST_IN_SNAPSHOT)
            .then(|| (copy.transcript.mark(), copy.snapshot(bare)))
    }
}
