//! What the kernel is told once a round has closed.

use std::collections::BTreeMap;

use fixedbitset::FixedBitSet;
use safezone_rules::{GroupKey, Rule};

use super::LedgerProver;
use super::feed::Feed;
use crate::message::ledger::{KeyId, Statement, Sums, Window};
use crate::monitor::parts::Crowded;
use crate::monitor::provers::cut::{holes_in, source_of};
use crate::monitor::scope::Scope;
use crate::monitor::statuses::Keys;
use crate::monitor::statuses::prover::{Finding, Round, Slot, Source};
use crate::{Caveat, Inputs, KeySet, Now, Reason, SiteId, Tick};

/// A key, and what is pushed of it unless that is nothing.
pub(super) type Pushed = (Slot, Option<Vec<i128>>);

/// The keys that the kernel is to be told of.
#[derive(Clone, Debug, Default)]
pub(super) struct Listed {
    pub exact: Vec<Pushed>,
    pub firing: Vec<Slot>,
    /// See [`Round::still_across`].
    pub still_across: FixedBitSet,
}

/// A name is kept for this many rounds after its last use, since a key that is near its limit may soon cross it again.
const NAME_ROUNDS: u64 = 20;

pub(super) fn has_records(sums: &[i128]) -> bool {
    sums.iter().any(|sum| *sum != 0)
}

pub(super) fn windows_at(feeds: &BTreeMap<SiteId, Feed>, tick: Tick) -> Vec<(SiteId, &Window)> {
    feeds.iter().filter_map(|(site, feed)| Some((*site, &feed.stated_at(tick)?.window))).collect()
}

/// How to read the sums of one tick, given the sites' windows.
pub(super) struct SumsReader<'a> {
    rule: &'a Rule,
    crowded: Vec<(SiteId, &'a Window)>,
    /// Whether some site's sums are lacking, or too young to have every silent key.
    may_lack_silent_keys: bool,
}

impl<'a> SumsReader<'a> {
    pub fn new(rule: &'a Rule, windows: &[(SiteId, &'a Window)], scope: &Scope) -> Self {
        let is_young =
            |cause: &Caveat| matches!(cause, Caveat::ShortLog | Caveat::LacksField(_) | Caveat::Filling);
        let may_lack_silent_keys = rule.key_limits.forget_after_ticks > 0
            && (windows.len() < scope.present.len()
                || windows.iter().any(|it| it.1.gaps.causes().any(is_young)));
        Self {
            rule,
            crowded: windows.iter().copied().filter(|it| it.1.crowded).collect(),
            may_lack_silent_keys,
        }
    }

    /// `sums` are those of the sites that have a row for the key, if any has. `is_at` says whether a site has one.
    pub fn finding(
        &self,
        key: &GroupKey,
        sums: Option<Vec<i128>>,
        has_alert: bool,
        is_at: impl Fn(SiteId) -> bool,
    ) -> Finding {
        let lacks =
            |(site, window): &&(SiteId, &Window)| window.may_lack(key, self.rule.key_limits) && !is_at(*site);
        let mut without_room = Crowded::default();
        for (site, window) in self.crowded.iter().filter(lacks) {
            without_room.sites.push(*site);
            without_room.has_records |= window.unwatched.hashes().is_some();
        }
        // A count that fires below its limit has a value with no records, for as long as some site remembers the key.
        let is_known =
            sums.is_some() || !without_room.sites.is_empty() || (has_alert && self.may_lack_silent_keys);
        let sums = sums.unwrap_or_else(|| vec![0; self.rule.condition.dims()]);
        if is_known { Finding::Exact(sums, without_room) } else { Finding::Absent(sums) }
    }
}

impl LedgerProver {
    /// The round for the kernel, unless it only revises the last, and in nothing that matters. No site has given the
    /// names of the `nameless` keys, so any key may be one of those.
    pub(super) fn close(
        &mut self,
        now: Now,
        is_fresh: bool,
        (listed, nameless): (Listed, &[KeyId]),
        scope: &Scope,
        keys: &Keys,
    ) -> Option<Round> {
        self.deserted.clear();
        self.family.member.note_closing();
        if self.news.has_other_sites {
            self.veterans = self.panel.sites().iter().map(|site| (*site, self.feeds[site].id())).collect();
        }
        let has_other_sites = std::mem::take(&mut self.news).has_other_sites;
        if !is_fresh && !has_other_sites && listed.exact.is_empty() && nameless.is_empty() {
            return None;
        }
        let mut deserted = self.take_deserted_keys(scope, keys);
        // A site with a new stream may be unable to speak of a tick that is judged again, and nothing stands in for it.
        let is_worse = keys.round() == self.tick
            && self.feeds.values().any(|it| it.is_present && it.stated_at(self.tick).is_none());
        let holder =
            |id: &KeyId| self.panel.sites().iter().copied().find(|site| self.row_at(*site, *id).is_some());
        // After quick edits a site may have dropped the table that it stated a first round from, and has the names only
        // at the next. That is no lack of room.
        let refilling = nameless.first().filter(|_| self.rounds == 0).and_then(holder);
        let nameless = if refilling.is_some() { &[] } else { nameless };
        let (source, flaw) = match self.source(scope) {
            _ if let Some(site) = refilling => {
                (Source::Void, Some(Reason::Incomplete(site, Caveat::Filling)))
            }
            (_, flaw) if is_worse => (Source::Void, flaw),
            (Source::Cut(_), flaw) if self.silent_sites().next().is_some() => (Source::Floors, flaw),
            other => other,
        };
        let windows = windows_at(&self.feeds, self.tick);
        let reading = SumsReader::new(&self.rule, &windows, scope);
        let holes = holes_in(windows.iter().map(|(site, window)| (*site, &window.gaps)));
        let exact = |exact| self.exact_finding(&reading, exact, keys);
        let firing = listed.firing.into_iter().map(|slot| (slot, Finding::Proved { across: true }));
        let mut findings = Vec::from_iter(listed.exact.into_iter().map(exact).chain(firing));
        findings.sort_unstable_by_key(|(slot, _)| *slot);
        deserted.retain(|slot| findings.binary_search_by_key(slot, |(slot, _)| *slot).is_err());
        if !deserted.is_empty() {
            findings.extend(deserted.into_iter().map(|slot| (slot, Finding::Open)));
            findings.sort_unstable_by_key(|(slot, _)| *slot);
        }

        let crowded = reading.crowded.first().map(|(site, _)| *site).or_else(|| holder(nameless.first()?));
        let all = nameless.first().map(|_| &KeySet::ALL);
        let left_out = KeySet::union(reading.crowded.iter().map(|(_, it)| &it.unwatched).chain(all));
        let has_all_at_hand = windows.iter().filter(|(_, it)| !it.is_blank()).count() >= scope.present.len();
        let is_whole = |site: SiteId| {
            let nth = windows.binary_search_by_key(&site, |(site, _)| *site);
            nth.map_or(scope.missing_since(site).is_none(), |nth| windows[nth].1.gaps.flaw().is_none())
        };
        let sites = reading.crowded.iter().map(|(site, _)| *site).chain(crowded);
        self.has_seen_every_key =
            self.has_lost_past && self.feeds.iter().all(|(site, feed)| self.shows_recovery(*site, feed));
        let is_settled = self.left_out.settle(
            sites,
            has_all_at_hand && !windows.is_empty() && refilling.is_none(),
            is_whole,
        );
        self.plan_orders(now, &findings);
        // Such a key is among those that are left out, so it is not taken to be calm.
        findings.retain(|(slot, finding)| keys.has_alert(*slot) || !self.awaits_room(*slot, finding));
        let unwatched = self.left_out.name_site(crowded, is_settled, scope);
        let returned = self.leave_out((left_out, is_settled), &findings, keys);

        self.at_hand.note_round(&source, findings.iter().map(|(slot, _)| *slot).collect());
        if is_fresh {
            self.rounds += 1;
            let slots = FixedBitSet::from_iter(findings.iter().rev().map(|(slot, _)| *slot));
            let is_listed = |slot: Slot| slots.contains(slot);
            let before = self.tick - NAME_ROUNDS * self.cadence.interval;
            self.named.sweep(before, self.tick, |id, slot| {
                keys.holds(slot) || is_listed(slot) || self.local.has(id)
            });
            // A slot that is given to another key must not take this along.
            self.known_across =
                self.known_across.ones().filter(|slot| keys.has_alert(*slot) || is_listed(*slot)).collect();
        }
        Some(Round {
            is_of_all_keys: true,
            is_fresh,
            has_other_sites,
            flaw,
            holes,
            unwatched,
            returned,
            still_across: listed.still_across,
            ..Round::new(self.tick, source, findings)
        })
    }

    pub(super) fn source(&self, scope: &Scope) -> (Source, Option<Reason>) {
        let stated = self.feeds.iter().filter_map(|(site, feed)| Some((*site, feed.stated_at(self.tick)?)));
        let parts = stated
            .map(|(site, it)| (Inputs { site, log: it.log, span: it.window.span }, it.window.gaps.flaw()));
        source_of(self.tick, parts, scope)
    }

    pub(super) fn exact_finding(
        &self,
        reading: &SumsReader<'_>,
        (slot, sums): Pushed,
        keys: &Keys,
    ) -> (Slot, Finding) {
        let is_at = |site| self.row_at(site, self.named.id(slot)).is_some();
        (slot, reading.finding(self.named.key(slot), sums, keys.has_alert(slot), is_at))
    }

    /// The sums that a site pushes of a key, or has on its sheet.
    pub(super) fn row_at(&self, site: SiteId, id: KeyId) -> Option<Sums> {
        let bucket = self.hashing.bucket(id);
        self.family.member.row_at(site, bucket, id).unwrap_or_else(|| match self.book.cell(bucket, site)? {
            Statement::Pushes(rows) => rows.get(id, self.dims()),
            _ => None,
        })
    }

    /// Takes in the keys that a round leaves out, and returns those among its findings that the last round did, and that
    /// have not been judged since.
    fn leave_out(
        &mut self,
        (left_out, is_settled): (KeySet, bool),
        findings: &[(Slot, Finding)],
        keys: &Keys,
    ) -> Vec<(Slot, SiteId)> {
        let before = self.left_out.keys.take().unwrap_or_else(KeySet::empty);
        // A site that is missing says nothing of the keys that it had no room for.
        self.left_out.keys =
            Some(if is_settled { left_out } else { keys.and_unwatched(&[&before, &left_out], self) });
        if before == KeySet::empty() {
            return Vec::new();
        }
        // The store has a waiting key's alert, but not that it had been given up. After an edit or a takeover it still is.
        // One that has just had a whole cut had room then.
        let has_returned = |slot: &Slot| {
            (!keys.has_alert(*slot) || (self.rounds == 0 && !keys.is_firing(*slot)))
                && !keys.is_whole(*slot)
                && before.contains(self.named.key(*slot).as_bytes())
        };
        findings
            .iter()
            .map(|(slot, _)| *slot)
            .filter(has_returned)
            .map(|slot| (slot, self.origin(slot)))
            .collect()
    }
}
