//! Following the sites as they come and go, and entering what they have stated in the book.
//!
//! A missing site's statements do not count, so the keys that it lent for are open until it is back. A key that fires
//! stays on the others' floors. A site that returns after the round's tick joins the next round. One that has restarted
//! no longer has its past ticks, so a key that had yet to be cut at such a tick starts its wait at the next one.

use super::feed::Feed;
use super::panel::SiteRole;
use super::{Attempt, LedgerProver, Panel, Phase};
use crate::message::Share;
use crate::message::ledger::{Bucket, Statement, Terms};
use crate::monitor::parts::{LastWord, may_fire_on_silence};
use crate::monitor::scope::Scope;
use crate::monitor::statuses::Regrouping;
use crate::{Now, SiteId, Tick};

/// An incident waits for a site that left with twice this part in it, and only a cut can tell that.
const LARGE_PART: f64 = 0.05;

/// What has happened since the kernel last had a round.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct News {
    /// Whether a site has sent an update.
    pub has_updates: bool,
    /// See [`Round::has_other_sites`](crate::monitor::statuses::prover::Round::has_other_sites).
    pub has_other_sites: bool,
}

impl LedgerProver {
    /// The terms of a stream that begins now.
    pub(super) fn terms_for(&self, site: SiteId) -> Terms {
        let (seat, interval) = (self.seats.of(site), self.cadence.interval);
        // A process that has just replaced another need not speak of a tick that the other has been judged for.
        let is_judged = matches!(self.phase, Phase::Closed) && self.panel.has(site);
        Terms {
            hashing: self.hashing,
            share: self.useful_share(seat.share),
            interval,
            from: seat.from.max(self.tick + if is_judged { interval } else { 0 }),
            pushes_all: self.zones.is_none() || self.orders.is_storm || self.is_too_small_for_witnesses(site),
            recover_at: self.recovery.number_for(site),
        }
    }

    /// See [`KeyZones::useful_share`](safezone_zones::KeyZones::useful_share). Under other limits, a share is worth other units.
    #[expect(clippy::cast_possible_truncation, clippy::cast_sign_loss, reason = "it is at most the share")]
    pub(super) fn useful_share(&self, share: u32) -> Share {
        let zones = self.zones.as_ref().filter(|_| !self.rule.has_own_limits());
        let useful = zones.map(|zones| (zones.useful_share(Share(share).fraction()) * Share::WHOLE).ceil());
        Share(useful.map_or(share, |useful| share.min(useful as u32)))
    }

    /// Gives each member a stream, takes the missing out of the round, and lets those that have returned into it.
    pub(super) fn follow_sites(&mut self, now: Now, scope: &Scope) {
        if self.feeds.len() < scope.members.len() {
            scope.members.iter().for_each(|site| self.seat(*site));
        }
        if self.followed.as_ref() == Some(&scope.present) {
            return;
        }
        self.followed = Some(scope.present.clone());
        let mut present = scope.present.iter().peekable();
        let (mut lost, mut returned) = (Vec::new(), Vec::new());
        for (site, feed) in self.feeds.iter() {
            while present.next_if(|other| *other < site).is_some() {}
            match (feed.is_present, present.peek() == Some(&site)) {
                (true, false) => lost.push(*site),
                (false, true) => returned.push(*site),
                _ => {}
            }
        }
        if lost.is_empty() && returned.is_empty() {
            return;
        }
        self.give_up_deferral();
        self.leaving.extend(&lost);
        self.take_down_last_words(self.crew.statements);
        for site in lost.iter().chain(&returned) {
            self.feeds.entry(*site).and_modify(|feed| {
                (feed.is_present, feed.joined_ms) = (!feed.is_present, now.steady_ms);
                feed.lost_through = feed.lost_through.max(scope.lost_through(*site));
            });
        }
        self.news.has_other_sites = true;
        let mut attempt = match self.phase {
            Phase::Gathering(attempt) | Phase::Directing(attempt, _) => attempt,
            Phase::Closed if returned.is_empty() && self.departures.are_too_many() => return,
            Phase::Closed => Attempt::new(now.steady_ms, false),
        };
        if !returned.is_empty() {
            self.departures.note_news();
            // A site that is no latecomer speaks of the round's tick, so that the statuses need not wait for the next.
            // But sites that keep returning must not have each round given up.
            attempt = Attempt {
                passed: attempt.passed,
                bound_for: attempt.bound_for,
                is_judged: attempt.is_judged && (attempt.passed > 0 || self.has_lapsed(now)),
                ..Attempt::new(attempt.since_ms, true)
            };
        }
        self.phase = Phase::Gathering(attempt);
        for site in returned {
            if self.feeds[&site].stated.is_some() {
                self.hear_from(now, site);
            }
            if self.query.as_ref().is_some_and(|query| !query.cut().expects(site)) {
                self.put_query_to(now, &[site]);
            }
        }
    }

    fn seat(&mut self, site: SiteId) {
        if !self.feeds.contains_key(&site) {
            let mut feed = Feed::new(self.seats.of(site).session, self.terms_for(site), self.dims());
            feed.open_limits(self.limits.opening());
            self.hold.apply_to(&mut feed);
            self.feeds.insert(site, feed);
            self.followed = None;
        }
    }

    /// Puts the query to as many more sites as one step has time for.
    pub(super) fn go_on_with_query(&mut self, now: Now) {
        let Some(query) = &mut self.query else { return };
        let sites = query.take_unasked(self.crew.statements);
        self.is_out_of_time |= query.has_unasked();
        self.put_query_to(now, &sites);
    }

    /// The sites are in order.
    fn put_query_to(&mut self, now: Now, sites: &[SiteId]) {
        let Some(query) = &mut self.query else { return };
        let mut feeds = self.feeds.some_mut(sites);
        for (site, feed) in &mut feeds {
            query.wait_for(now, *site);
            feed.grant.expect(if self.cadence.is_slow { 0 } else { query.keys() });
            self.orders.post_request(*site, query.tick());
        }
        self.crew
            .workers
            .for_statements(feeds.len() * query.keys())
            .map(feeds, |(_, feed)| query.write_to(feed));
    }

    /// Gives up a site's stream, and begins another.
    pub(super) fn start_over(&mut self, now: Now, site: SiteId) {
        let (terms, dims) = (self.terms_for(site), self.dims());
        self.feeds.entry(site).and_modify(|feed| {
            // It could not owe the new stream's update before now. Once in a round, so that no site holds that up for good.
            if let Phase::Gathering(attempt) | Phase::Directing(attempt, _) = &self.phase
                && feed.joined_ms <= attempt.since_ms
            {
                feed.joined_ms = now.steady_ms;
            }
            feed.start_over(terms, dims);
            feed.open_limits(self.limits.opening());
            self.hold.apply_to(feed);
        });
        self.orders.post_start(site);
        self.give_up_deferral();
        if let Phase::Directing(attempt, _) = self.phase {
            self.phase = Phase::Gathering(attempt);
        }
        if self.query.as_ref().is_some_and(|query| query.cut().awaits(site)) {
            self.put_query_to(now, &[site]);
        }
    }

    pub(super) fn change_sites(&mut self, change: &Regrouping, scope: &Scope) {
        self.give_up_deferral();
        self.followed = None;
        for site in &change.removed {
            self.seats.remove(*site);
            self.feeds.remove(site);
            self.inbox.forget(*site);
            self.taken_down.sites.remove(site);
            self.news.has_other_sites = true;
            if let Phase::Directing(attempt, _) = self.phase {
                self.phase = Phase::Gathering(attempt);
            }
        }
        self.take_down_last_words(usize::MAX);
        self.book.strike(&change.removed);
        let round_stands = matches!(self.phase, Phase::Closed)
            && self.query.is_none()
            && change.only_grows
            && self.panel.sites().len() + change.added.len() == scope.present.len();
        let from = if round_stands { self.tick + self.cadence.interval } else { Tick(0) };
        for site in &change.added {
            self.seats.add(*site, scope.members.len(), change.session, from);
            self.seat(*site);
            self.feeds.entry(*site).and_modify(|feed| feed.is_present = round_stands);
        }
    }

    /// Enters in the book what the sites have stated up to the round's tick. False if some is left for the next step.
    pub(super) fn apply_steps(&mut self, scope: &Scope) -> bool {
        let mut changes_left = self.crew.statements;
        if !self.take_down_last_words(self.crew.statements) {
            return false;
        }
        loop {
            let (mut due, mut starting, mut outlived) = (Vec::new(), Vec::new(), Vec::new());
            let mut is_done = true;
            for (site, feed) in self.feeds.restless(self.tick) {
                let Some(step) = feed.next_step(self.tick) else { continue };
                if changes_left == 0 {
                    is_done = false;
                    break;
                }
                changes_left = changes_left.saturating_sub(step.changes.len());
                self.hold.entered += step.changes.len();
                let old = feed.last_stated().filter(|_| feed.is_present);
                due.push(*site);
                starting.extend(step.replaces.then_some(*site));
                let new = (step.log, &step.window.gaps);
                let is_outlived = old.is_some_and(|it| {
                    LastWord::is_outlived((it.log, &it.window.gaps), new, step.start.is_some())
                        || (it.window.gaps.trail(it.tick) && may_fire_on_silence(&self.rule))
                        || (step.start.is_some() && scope.lost_through(*site) > feed.lost_through)
                });
                outlived.extend(is_outlived.then_some(*site));
                if [starting.last(), outlived.last()].contains(&Some(site)) {
                    changes_left = changes_left.saturating_sub(self.cost_of_last_word(*site));
                }
                if feed.is_present {
                    if step.is_news {
                        self.departures.note_news();
                    }
                    self.news.has_updates |= step.is_news;
                    self.news.has_other_sites |=
                        step.start.is_some() || old.is_some_and(|old| !old.window.is_like(&step.window));
                }
            }
            if due.is_empty() {
                self.is_out_of_time |= !is_done;
                return is_done;
            }
            self.leaving.extend(outlived);
            self.take_down_last_words(usize::MAX);
            self.book.strike(&starting);
            let taken = Vec::from_iter(due.into_iter().filter_map(|site| {
                let feed = self.feeds.get_mut(&site)?;
                if feed.next_step(self.tick)?.start.is_some() {
                    feed.lost_through = scope.lost_through(site);
                }
                let changes = feed.take_step();
                self.taken_down.sites.remove(&site);
                Some((site, feed.stated.as_ref().is_some_and(|it| it.terms.pushes_all), changes))
            }));
            taken.iter().for_each(|(site, ..)| self.check_sheet_of(*site));
            self.book.state_all(&Vec::from_iter(taken.iter().map(|(site, all, it)| (*site, *all, &it[..]))));
            if let Phase::Directing(attempt, _) = self.phase {
                self.phase = Phase::Gathering(attempt);
            }
        }
    }

    /// Has the totals be over the sites of the round. False if some work is left for the next step, or sheets are awaited.
    pub(super) fn count_over_panel(&mut self) -> bool {
        self.seat_panel();
        let is_done = self.take_down_last_words(self.crew.statements)
            && self.book.count_over(&self.panel, self.crew.statements);
        self.is_out_of_time |= !is_done;
        is_done && self.read_sheets()
    }

    /// The buckets that fire on floors, and in whose margin a site has a large part.
    fn kept_firing_by(&self, site: SiteId) -> impl Iterator<Item = Bucket> {
        let is_large = |bucket: Bucket, statement: Statement| {
            let tally = self.tally(bucket);
            let key = tally.keys.iter().find(|key| key.firing.sites > 0)?;
            let zones = self.zones_of(key.id)?;
            let own = match statement {
                Statement::Fires { floor, .. } => floor as f64 + 1.0,
                Statement::Pushes(rows) => zones.firing(0.0, &rows.get(key.id, self.dims())?),
                _ => return None,
            };
            Some(own >= LARGE_PART * (key.firing.floors as f64 + zones.firing(0.0, &key.sums)))
        };
        let across = self.book.cells_of(site).filter(|(bucket, _)| self.notable.contains(bucket));
        across.filter_map(move |(bucket, statement)| is_large(bucket, statement)?.then_some(bucket))
    }

    /// Makes the panel the sites that have statements for the round's tick. One that had to speak of it, and has skipped
    /// it, is left out.
    fn seat_panel(&mut self) {
        let mut panel = Panel::default();
        for (site, feed) in self.feeds.iter() {
            if let Some(stated) = feed.stated_at(self.tick).filter(|it| !it.window.is_blank()) {
                let Terms { share, pushes_all, .. } = stated.terms;
                panel.set(*site, Some(SiteRole { share, pushes_all }));
            }
        }
        if panel.differences(&self.panel).next().is_some() {
            let has_skipped = |site: &SiteId| {
                self.feeds
                    .get(site)
                    .is_some_and(|feed| feed.is_present && feed.stated_at(self.tick).is_none())
            };
            self.leaving.extend(Vec::from_iter(self.panel.sites().iter().copied().filter(has_skipped)));
            let left =
                self.panel.sites().iter().filter(|site| !panel.has(**site) && !self.notable.is_empty());
            self.deserted.extend(Vec::from_iter(left.flat_map(|site| self.kept_firing_by(*site))));
            if self.panel.sites().iter().any(|site| !panel.has(*site)) {
                self.departures.note();
            }
            (self.panel, self.news.has_other_sites) = (panel, true);
            self.suspend_reading();
        }
    }
}
