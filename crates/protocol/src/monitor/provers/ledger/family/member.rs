//! Reading one rule's sums from its family's sheets.
//!
//! A sheet counts for a site only while it is of the very tick, log and batches that the site's statements are of. The totals count
//! only while that is so at the round's tick for every site of the panel, and they have no other.

use std::sync::Arc;

use fixedbitset::FixedBitSet;

use super::super::feed::Stated;
use super::super::proof::Tally;
use super::super::{LedgerProver, Phase};
use super::cut::FamilyCut;
use super::line::Filed;
use super::words::Past;
use crate::message::ledger::sheet::{Columns, Vouching};
use crate::message::ledger::{Bucket, KeyId, Sums};
use crate::{Now, SiteId, Tick};

/// Keys are offered once so few cheap steps are left. Those before ask few sites, and prove most of the keys that open by chance.
const DEAR_STEPS: u32 = 2;

#[derive(Clone, Debug, Default)]
pub(in super::super) struct Member {
    has_siblings: bool,
    /// Whether the roster has keys.
    is_live: bool,
    /// Whether its next step waits for the family to look at its open buckets, and the last tick and step for which it has.
    is_offering: bool,
    offered: (Tick, u32),
    /// Whether the family has given it something to go on with since it was last stepped.
    has_news: bool,
    /// Whether it waits for the sheets of a longer roster, although it may have others of its tick.
    is_promised: bool,
    /// The latest sheets that it has been given.
    given: Option<Arc<FamilyCut>>,
    /// Whether those lack a site of the panel.
    lacks_site: bool,
    /// The round that has to do without any.
    forgone: Option<Tick>,
    pub(super) reading: Option<Reading>,
    pub(super) past: Past,
}

/// The sheets that it has last gone by.
#[derive(Clone, Debug)]
pub(super) struct Reading {
    /// As they were given, and without the sites that were not on the panel.
    given: Arc<FamilyCut>,
    pub cut: Arc<FamilyCut>,
    /// The rule's place in their call.
    place: usize,
    /// The sites whose sheets still count.
    current: FixedBitSet,
    /// Whether the totals do.
    is_in_force: bool,
}

impl Reading {
    pub fn columns(&self) -> &Columns {
        &self.cut.call.rules[self.place]
    }

    pub fn covers(&self, bucket: Bucket) -> bool {
        self.cut.call.roster.place_of(bucket).is_some()
    }

    pub fn sheet_of(&self, site: SiteId) -> Option<&Filed> {
        self.cut.sheets().get(&site)
    }
}

/// Whether a site's sheet has the sums that its statements are of.
fn counts(cut: &FamilyCut, place: usize, site: SiteId, stated: Option<&Stated>) -> bool {
    cut.sheets().get(&site).zip(stated).is_some_and(|((log, sheet), stated)| {
        (cut.call.tick, *log, sheet.vouching[place])
            == (stated.tick, stated.log, Vouching::For(stated.window.span))
    })
}

impl Member {
    pub(super) fn note_family(&mut self, has_siblings: bool, is_live: bool) {
        self.has_news |= self.is_live && !is_live;
        (self.has_siblings, self.is_live) = (has_siblings, is_live);
        if !is_live {
            (self.given, self.is_promised) = (None, false);
        }
    }

    /// The sheets of its tick from all sites that are present, for the latest roster.
    pub(super) fn receive(&mut self, cut: Option<Arc<FamilyCut>>) {
        let is_same = self.given.as_ref().zip(cut.as_ref()).is_some_and(|(old, new)| Arc::ptr_eq(old, new));
        self.has_news |= std::mem::take(&mut self.is_promised) || !is_same;
        self.lacks_site &= is_same;
        self.given = cut;
    }

    pub(super) fn has_news(&self) -> bool {
        self.has_news
    }

    pub fn note_step(&mut self) {
        self.has_news = false;
    }

    pub fn is_offering(&self) -> bool {
        self.is_offering
    }

    fn in_force(&self) -> Option<&Reading> {
        self.reading.as_ref().filter(|reading| reading.is_in_force)
    }

    /// What all sites of the panel have of a bucket, if the sheets say.
    #[inline]
    pub fn tally(&self, bucket: Bucket) -> Option<Tally> {
        self.in_force().and_then(|reading| reading.cut.tally(bucket, reading.columns()))
    }

    /// Whether a bucket was on the roster of the last sheets. No site need push it then.
    pub fn covers(&self, bucket: Bucket) -> bool {
        self.reading.as_ref().is_some_and(|reading| reading.covers(bucket))
    }

    /// If a site's sheet counts and has the bucket, its sums of a key, unless it has no records of that.
    pub fn row_at(&self, site: SiteId, bucket: Bucket, id: KeyId) -> Option<Option<Sums>> {
        let reading = self.reading.as_ref().filter(|reading| reading.current.contains(site.index()))?;
        let (place, (_, sheet)) = (reading.cut.call.roster.place_of(bucket)?, reading.sheet_of(site)?);
        Some(sheet.find(place, id).and_then(|row| sheet.pick(row, reading.columns())))
    }

    /// The sums of one key at each site of the panel that has records of it, if the sheets say.
    pub fn parts(&self, bucket: Bucket, id: KeyId) -> Option<impl Iterator<Item = (SiteId, Sums)>> {
        let reading = self.in_force()?;
        let (place, sheets) = (reading.cut.call.roster.place_of(bucket)?, reading.cut.sheets().iter());
        Some(sheets.filter_map(move |(site, (_, it))| {
            Some((*site, it.pick(it.find(place, id)?, reading.columns())?))
        }))
    }
}

impl LedgerProver {
    pub(super) fn writes_sheets(&self, site: SiteId) -> bool {
        self.feeds.get(&site).is_some_and(|feed| feed.sheets().is_able)
    }

    /// Call it as the round is about to direct sites. If that would be dear, the family is asked first.
    pub(in super::super) fn offer_open_keys(&mut self, now: Now) {
        let (Phase::Directing(attempt, lacks), member) = (&self.phase, &self.family.member) else { return };
        let is_dear = || {
            attempt.steps + DEAR_STEPS >= self.cheap_steps()
                || self.cheap_step_end_ms(now, *attempt, lacks).is_none()
        };
        let offers = (member.has_siblings && member.forgone != Some(self.tick))
            && (lacks.directives >= self.family.shared_from && lacks.newcomers.is_empty())
            && (member.offered != (self.tick, attempt.steps) && is_dear())
            && self.panel.sites().iter().all(|site| self.writes_sheets(*site));
        if offers {
            (self.family.member.is_offering, self.family.member.offered) = (true, (self.tick, attempt.steps));
        }
    }

    pub(super) fn take_offer(&mut self) -> Option<(Vec<Bucket>, Tick)> {
        match (std::mem::take(&mut self.family.member.is_offering), &self.phase) {
            (true, Phase::Directing(_, lacks)) => Some((lacks.open.clone(), self.tick)),
            _ => None,
        }
    }

    /// If the roster now has some of the open buckets, the round waits for its sheets.
    pub(super) fn answer_offer(&mut self, is_taken: bool) {
        self.family.member.has_news = true;
        if let (true, Phase::Directing(attempt, _)) = (is_taken, &self.phase) {
            self.phase = Phase::Gathering(*attempt);
            self.family.member.is_promised = true;
        }
    }

    /// Whether its round cannot go on before it is given sheets.
    pub(in super::super) fn awaits_sheets(&self) -> bool {
        let member = &self.family.member;
        let has_them = member.given.as_ref().is_some_and(|it| it.call.tick == self.tick);
        (member.is_live && member.forgone != Some(self.tick) && matches!(self.phase, Phase::Gathering(_)))
            && (!has_them || member.is_promised || member.lacks_site)
    }

    /// Call it once the book's totals are over the panel. It has the round go by the sheets, if they will do. False if they
    /// are awaited.
    pub(in super::super) fn read_sheets(&mut self) -> bool {
        self.family.member.lacks_site = false;
        if self.awaits_sheets() {
            return false;
        }
        let (member, sites) = (&self.family.member, self.panel.sites());
        let Some(given) = member.given.clone().filter(|_| member.forgone != Some(self.tick)) else {
            self.suspend_reading();
            self.family.member.replace_reading(None);
            return true;
        };
        if member.in_force().is_some_and(|reading| Arc::ptr_eq(&reading.given, &given)) {
            return true;
        }
        let lacking = sites.iter().copied().find(|site| !given.sheets().contains_key(site));
        if lacking.is_some_and(|site| self.writes_sheets(site)) {
            self.family.member.lacks_site = true;
            return false;
        }
        let place = given.call.rules.iter().position(|it| it.rule == self.rule.fingerprint);
        let will_do = |place: &usize| {
            sites.iter().all(|site| counts(&given, *place, *site, self.feeds[site].stated.as_ref()))
        };
        let reading = place.filter(will_do).map(|place| {
            let mut cut = given.clone();
            for site in given.sheets().keys().filter(|site| !self.panel.has(**site)) {
                Arc::make_mut(&mut cut).set(*site, None);
            }
            let current = sites.iter().map(|site| site.index()).collect();
            Reading { given: given.clone(), cut, place, current, is_in_force: true }
        });
        self.suspend_reading();
        let buckets = reading.iter().flat_map(|reading| reading.cut.call.roster.buckets());
        buckets.for_each(|bucket| self.book.change(*bucket));
        (self.survey, self.surveyed) = (None, None);
        self.family.member.forgone = reading.is_none().then_some(self.tick);
        self.family.member.replace_reading(reading);
        true
    }

    /// The sheets' totals no longer count, so their buckets are judged again.
    pub(in super::super) fn suspend_reading(&mut self) {
        if let Some(reading) = self.family.member.reading.as_mut().filter(|reading| reading.is_in_force) {
            reading.is_in_force = false;
            reading.cut.call.roster.buckets().iter().for_each(|bucket| self.book.change(*bucket));
            self.at_hand.forget_round();
        }
    }

    /// Call it when a site has stated something.
    pub(in super::super) fn check_sheet_of(&mut self, site: SiteId) {
        let stated = self.feeds.get(&site).and_then(|feed| feed.stated.as_ref());
        if let Some(reading) =
            self.family.member.reading.as_mut().filter(|it| it.current.contains(site.index()))
            && !counts(&reading.cut, reading.place, site, stated)
        {
            reading.current.remove(site.index());
            self.suspend_reading();
        }
    }
}
