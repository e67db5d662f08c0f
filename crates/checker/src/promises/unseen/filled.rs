//! The filled value: which last word a site may have, and how much of that counts.

use std::collections::BTreeSet;
use std::ops::Range;
use std::rc::Rc;

use safezone_coordinator::json::State;
use safezone_protocol::{TICK_MS, Tick};
use safezone_rules::Window;
use safezone_zones::Condition;

use super::super::sides::Side;
use super::super::{Alert, DEADLINE_MS, FaultKind, Hole, SLACK_MS, Sight, ranges};
use super::key_words::KeyWord;
use super::search::scaled;
use super::{Departure, Held, Lean, Look, Run, STORED_TICKS, Site, Sums, Values, added};
use crate::oracle::{Truth, covered, distinct};

/// What an alert is doing.
#[derive(Clone, Debug)]
pub enum Standing {
    /// It has no incident.
    Calm,
    /// It has one, which opened on a cut of the first of these ticks, and was known to have by the last.
    Open(Range<u64>),
    /// Its incident is held, and a new one is judged. No site explains that, and no last word lasts for it.
    Held,
    /// The record does not say.
    Either,
}

/// The sums that may be a site's last word, the newest first.
pub(super) struct Words {
    pub all: Vec<Sums>,
    /// The tick by which a leader must have had one of them, or 0 if none need have.
    heard_at: u64,
}

/// Whether something may be so, and whether it must.
#[derive(Clone, Copy, Debug)]
pub struct Odds {
    pub may: bool,
    pub must: bool,
}

impl Standing {
    /// Whether a site left during the incident.
    pub fn has_seen_leave(&self, departure: &Departure) -> Odds {
        match self {
            Self::Calm | Self::Held => Odds { may: false, must: false },
            Self::Open(opening) => Odds {
                may: opening.start <= departure.decided,
                must: opening.start <= departure.left.start + 2
                    && Tick(opening.end).end_ms() <= departure.unseen_ms.start,
            },
            Self::Either => Odds { may: true, must: false },
        }
    }
}

impl Values<'_> {
    /// Whether the filled value may lean this way.
    pub fn may_fill(&self, alert: &Alert, look: &Look, standing: Standing, lean: Lean) -> bool {
        let sites = || self.sites(look.run).in_doubt(look).filter(|it| !look.without.contains(&it.number));
        let explains = |site: &Site, held: Held| self.explains(alert, site, held, look, &standing);
        let may_explain = |site: &Site| site.held(look).into_iter().any(|held| explains(site, held).may);
        if lean == Lean::NotAcross && sites().any(may_explain) {
            return true;
        }
        // A key that the leader has forgotten has no last words either.
        let rule = self.case.oracle.rule;
        let is_remembered = self.remembered.get(&alert.key).is_some_and(|it| ranges::holds(it, look.tick));
        if Side::rests_on_memory(rule, &[]) && !is_remembered && self.may_see(alert, look, Lean::Empty) {
            return true;
        }
        let choices = |site: &Site, most_words: usize| {
            let mut all = Vec::new();
            for held in site.held(look) {
                let is_barred = lean == Lean::Across && explains(site, held).must;
                let fills = self.fills(alert, site, held, look, &standing, (most_words, !is_barred))?;
                for own in self.at_hand(alert, site, held, look)? {
                    let filling = self.filling((alert, site, held), (look, &standing, lean), &own);
                    if filling.by_word {
                        all.extend(fills.iter().map(|fill| added(&own, fill, 1.0)));
                        all.extend(self.evened(alert, site, held, look, &own));
                    }
                    all.extend(filling.stretched);
                }
            }
            all.dedup();
            Some(all)
        };
        // The newest words nearly always answer it.
        lean.fits_no_finding() && self.may_find_nothing(look)
            || [2, usize::MAX]
                .into_iter()
                .any(|most| self.search(alert, look, lean, |site| choices(site, most)))
    }

    /// What may be added for what a finding lacks of one site. That may be nothing for want of a last word, if `may_be_none`.
    fn fills(
        &self,
        alert: &Alert,
        site: &Site,
        held: Held,
        look: &Look,
        standing: &Standing,
        (most_words, may_be_none): (usize, bool),
    ) -> Option<Vec<Sums>> {
        let none = vec![0; self.case.oracle.rule.windows.len()];
        let Held::Sight(sight, Some(departure)) = held else { return Some(vec![none]) };
        let words = self.words(alert, look, departure)?;
        let of_kind = |kind: KeyWord| match kind {
            KeyWord::Nothing => Vec::new(),
            KeyWord::Sums(sums) => vec![sums],
            KeyWord::Unknown => words.all.iter().take(most_words).cloned().collect(),
        };
        let possible = Vec::from_iter(self.key_words(alert, departure, look).into_iter().flat_map(of_kind));
        let mut fills =
            Vec::from_iter((may_be_none && self.may_lack_word(alert, departure, look)).then_some(none));
        // The others may have had all of its values too.
        if self.case.oracle.rule.is_distinct() && sight.is_away() {
            let records =
                |word: &Sums| (0..word.len()).map(|nth| if nth == 0 { word[0] } else { 0 }).collect();
            fills.extend(words.all.iter().take(most_words).map(records));
            fills.push(vec![0; self.case.oracle.rule.windows.len()]);
        }
        for weights in self.weights(alert, site, (sight, departure), look, standing) {
            fills.extend(possible.iter().map(|word| self.part_of(word, &weights)));
        }
        Some(fills)
    }

    /// Under a comparison of windows, the sums of a site with holes and no last word of them are stretched, or left out if it lacks a whole window.
    fn evened(&self, alert: &Alert, site: &Site, held: Held, look: &Look, sums: &[i128]) -> Vec<Sums> {
        let windows = &self.case.oracle.rule.windows;
        let Held::Sight(sight @ Sight::AtHand(_), Some(departure)) = held else { return Vec::new() };
        let lacks_a_past = |word: &Sums| {
            let mut pasts = windows.iter().filter(|it| it.offset_ticks > 0);
            pasts.any(|past| windows.iter().zip(word).all(|(it, sum)| it != past || *sum == 0))
        };
        let may_lack_past =
            || self.words(alert, look, departure).is_some_and(|it| it.all.iter().any(lacks_a_past));
        if windows.iter().all(|it| *it == windows[0])
            || !(self.may_lack_word(alert, departure, look) || may_lack_past())
        {
            return Vec::new();
        }
        let evened = |sight: &Sight| {
            let Sight::AtHand(holes) = sight else { return None };
            let had = Vec::from_iter(windows.iter().map(|it| 1.0 - uncovered(holes, it, look.tick)));
            let has_each = had.iter().all(|part| *part > 0.0);
            let weights = had.iter().map(|part| if has_each { 1.0 / part } else { 0.0 });
            Some(self.part_of(sums, &Vec::from_iter(weights)))
        };
        site.reported_sights(look).chain([sight]).filter_map(evened).collect()
    }

    /// Some sums, each times its weight. A statistic of records takes a whole number of them.
    pub(super) fn part_of(&self, sums: &[i128], weights: &[f64]) -> Sums {
        // A last word has only the count of a site's values, so that adds to the count of the others'.
        let counted = self.case.oracle.rule.is_distinct().then(|| distinct::without_values(sums));
        let sums = counted.as_deref().unwrap_or(sums);
        let condition = Condition { min_records: 0, ..self.case.oracle.rule.condition.clone() };
        let records =
            Some(Truth::size(&condition, sums)).filter(|it| *it > 0 && condition.statistic.is_per_record());
        let whole = |weight: f64| records.map_or(weight, |it| scaled(it, weight) as f64 / it as f64);
        sums.iter().zip(weights).map(|(sum, weight)| scaled(*sum, whole(*weight))).collect()
    }

    /// Whether a leader may have no sums of a site that has left. It has none of most keys, and a takeover or an edit may lose any.
    pub(super) fn may_lack_word(&self, alert: &Alert, departure: &Departure, look: &Look) -> bool {
        if alert.is_key {
            return self.key_words(alert, departure, look).iter().any(|it| !matches!(it, KeyWord::Sums(_)));
        }
        self.words(alert, look, departure)
            .is_none_or(|it| it.heard_at == 0 || self.may_forget(it.heard_at, look.made_ms.end))
    }

    /// Whether a takeover, a restore or an edit may have come between a tick and an instant.
    fn may_forget(&self, since: u64, until_ms: u64) -> bool {
        self.losses_of_words(since, until_ms).next().is_some()
    }

    /// When each of those did.
    pub fn losses_of_words(&self, since: u64, until_ms: u64) -> impl Iterator<Item = Range<u64>> {
        let record = self.case.record;
        let is_loss = |kind: &FaultKind| match kind {
            FaultKind::CoordinatorLost(_) => record.hearing.is_none(),
            kind => matches!(kind, FaultKind::Moving(_) | FaultKind::StoreRolledBack),
        };
        let terms = record.hearing.iter().flat_map(|it| &it.terms_ms).map(|ms| *ms..ms + 1);
        // An edit that leaves the rule's sums alone loses none.
        let (since_ms, end_ms) =
            (self.case.definition.keeps_sums_since_ms(), self.case.definition.period_ms().end);
        let edits =
            record.configs.iter().filter(move |it| it.settled_ms <= since_ms || end_ms <= it.asked_ms);
        let edits = edits.map(|it| it.asked_ms..it.settled_ms);
        let labels = record.relabels.iter().map(|it| it.asked_ms..it.stored_ms + 1);
        let faults = record.faults.iter().filter(move |it| is_loss(&it.kind));
        let all = terms
            .chain(edits)
            .chain(labels)
            .chain(faults.map(|it| it.from_ms..it.until_ms.min(record.until_ms)));
        all.filter(move |ms| ranges::overlap(ms, &(since * TICK_MS..until_ms)))
    }

    /// Whether some sums are among those that a leader may last have had of a site.
    pub(super) fn may_have_said(
        &self,
        alert: &Alert,
        look: &Look,
        departure: &Departure,
        sums: &Sums,
    ) -> bool {
        self.words(alert, look, departure).is_some_and(|it| it.all.contains(sums))
    }

    /// The sums that a leader may last have had of a site before it left.
    pub(super) fn words(&self, alert: &Alert, look: &Look, departure: &Departure) -> Option<Rc<Words>> {
        let id = (look.run, alert.key, departure.site, departure.unseen_ms.start);
        if let Some(words) = self.words.borrow().get(&id) {
            return words.clone();
        }
        let (case, site) = (self.case, departure.site);
        let heard = |before: u64| match case.record.hearing.as_ref().filter(|_| !alert.is_key) {
            Some(hearing) => {
                let all = hearing.sums.get(&case.oracle.rule.name)?.get(&site)?.iter();
                all.filter(|it| it.at_ms < departure.unseen_ms.start)
                    .rfind(|it| it.tick.0 <= before)
                    .map(|it| (it.tick.0, Tick::at(it.at_ms).0 + 1))
            }
            None => {
                let cuts = alert.changes().into_iter().filter_map(|seen| {
                    let cut = seen.status.cut_tick.filter(|cut| cut + case.grace_ticks() <= before)?;
                    let is_whole = seen.status.status == State::Safe && seen.status.excluded_sites.is_empty();
                    (is_whole && !alert.is_key || self.was_complete(look, site, cut)).then_some(cut)
                });
                cuts.max().map(|cut| (cut, cut))
            }
        };
        let first = Tick::at(case.record.from_ms).0.saturating_sub(case.news_ticks());
        let oldest = first.min(departure.lacking_since);
        let (mut since, heard_at) = heard(departure.lacking_since + 2).unwrap_or((oldest, 0));
        let lacks_until_ms = departure.unseen_ms.end.saturating_add(case.oracle.rule.span_ticks() * TICK_MS);
        if self.may_forget(heard_at, lacks_until_ms) {
            let stored = departure.lacking_since.saturating_sub(STORED_TICKS + case.grace_ticks());
            since = heard(stored).map_or(first.min(stored), |(tick, _)| tick).min(since);
        }
        let own = self.sites(look.run).all().iter().find(|it| it.number == site)?;
        let earlier = own.departures.iter().rfind(|it| it.unseen_ms.start < departure.unseen_ms.start);
        let older = earlier.and_then(|it| self.words(alert, look, it));
        let reported =
            |tick: u64, older: &[Sums]| {
                let mut all = self.reported(alert, site, tick, Tick(tick).end_ms() - SLACK_MS)?;
                // Sums that had a hole were filled with the word before, or else stretched.
                for (holes, sums) in own
                    .holes_near(tick, departure)
                    .flat_map(|it| all.clone().into_iter().map(move |sums| (it, sums)))
                    .collect::<Vec<_>>()
                {
                    let parts =
                        Vec::from_iter(case.oracle.rule.windows.iter().map(|it| uncovered(holes, it, tick)));
                    let words = older.first().into_iter().chain(older.last());
                    all.extend(words.map(|word| added(&sums, &self.part_of(word, &parts), 1.0)));
                    all.push(self.part_of(
                        &sums,
                        &Vec::from_iter(parts.iter().map(|part| 1.0 / (1.0 - part).max(0.001))),
                    ));
                }
                Some(all)
            };
        // Nobody had sums from while it was gone, and those from after a loss that it has owned up to are no last word.
        let is_honest = case.record.hearing.as_ref().is_some_and(|it| it.reports.contains_key(&site));
        let lost_ms =
            own.when_ms(|sight| matches!(sight, Sight::AtHand(holes) if holes.iter().any(|it| it.is_lost)));
        let may_be_heard = |tick: &u64| {
            let (at_ms, left_ms) = (Tick(*tick).end_ms(), Tick(departure.left.start).end_ms());
            let is_loss =
                |kind: &FaultKind| matches!(kind, FaultKind::InputLost { site: it, .. } if *it == site);
            let is_after_a_loss = || {
                case.faults
                    .iter()
                    .any(|it| is_loss(&it.kind) && (left_ms..=at_ms - SLACK_MS).contains(&it.from_ms))
                    && lost_ms.iter().any(|ms| {
                        ms.start == departure.unseen_ms.start || ms.start == departure.unseen_ms.end
                    })
            };
            *tick == since || !is_honest || !(own.was_gone(at_ms) || is_after_a_loss())
        };
        let all = || {
            let older = older.as_ref().map_or(&[][..], |it| &it.all);
            let mut all = (since..=departure.left.end)
                .rev()
                .filter(may_be_heard)
                .map(|tick| reported(tick, older))
                .collect::<Option<Vec<_>>>()?
                .concat();
            for missed in departure.went_missing.iter().map(|it| it.left.end - 1) {
                let ticks = missed.saturating_sub(case.news_ticks())..=missed;
                all.extend(ticks.map(|tick| reported(tick, &all)).collect::<Option<Vec<_>>>()?.concat());
            }
            // The store goes on getting the sums of a site that is back with a hole, and a new leader starts from those.
            let at_hand_ms = own.when_ms(|sight| matches!(sight, Sight::AtHand(holes) if !holes.is_empty()));
            let terms_ms = case.record.hearing.iter().flat_map(|it| &it.terms_ms);
            for term_ms in terms_ms.filter(|ms| (departure.unseen_ms.start..lacks_until_ms).contains(ms)) {
                let stored = Tick::at(*term_ms).0.saturating_sub(STORED_TICKS + case.grace_ticks());
                let ticks = (stored.max(departure.left.end)..=Tick::at(*term_ms).0)
                    .filter(|tick| ranges::holds(&at_hand_ms, Tick(*tick).end_ms() + DEADLINE_MS / 2));
                all.extend(ticks.map(|tick| reported(tick, &all)).collect::<Option<Vec<_>>>()?.concat());
            }
            Some(all)
        };
        let words = all().map(|mut all| {
            // A site has one last word, which may have been filled for a hole that no status counts.
            let page = Look { run: Run::Page, ..look.clone() };
            let sites =
                self.sites(Run::Page).all().iter().filter(|it| look.run == Run::Status && it.number == site);
            let same = sites
                .flat_map(|it| &it.departures)
                .rfind(|it| it.unseen_ms.start <= departure.unseen_ms.start);
            all.extend(same.and_then(|it| self.words(alert, &page, it)).iter().flat_map(|it| it.all.clone()));
            // An edit of the window may have scaled sums that are of another length.
            if since * TICK_MS < case.definition.keeps_sums_since_ms() {
                all.extend(Vec::from_iter(all.iter().map(|word| self.part_of(word, &vec![2.0; word.len()]))));
            }
            let mut known = BTreeSet::new();
            all.retain(|word| known.insert(word.clone()));
            Rc::new(Words { all, heard_at })
        });
        self.words.borrow_mut().insert(id, words.clone());
        words
    }

    /// Whether every finding of a tick had all of a site's sums.
    fn was_complete(&self, look: &Look, site: usize, tick: u64) -> bool {
        let then = self.look(look.run, tick);
        let mut own =
            self.sites(look.run).in_doubt(&then).filter(|it| it.number == site).flat_map(|it| it.held(&then));
        own.all(|held| matches!(held, Held::Sight(sight, _) if sight.is_complete()))
    }

    /// Each way in which a last word may be weighed, sum by sum: rules 1, 4 and 8.
    fn weights(
        &self,
        alert: &Alert,
        site: &Site,
        (sight, departure): (&Sight, &Departure),
        look: &Look,
        standing: &Standing,
    ) -> Vec<Vec<f64>> {
        let (rule, tick) = (self.case.oracle.rule, look.tick);
        let by_window =
            |holes: &[Hole]| Vec::from_iter(rule.windows.iter().map(|it| uncovered(holes, it, tick)));
        let up_to =
            |end: u64| by_window(&[Hole { ticks: 0..end, part: 1.0, is_lost: true, is_refused: false }]);
        let (dropped, mut all) = (self.is_dropped(site, departure, look), Vec::new());
        let is_low = self.is_low_total(alert, tick);
        let halved = if is_low { self.has_halved(alert, departure, look) } else { Odds::NEVER };
        all.extend((dropped.may || halved.may).then(|| up_to(0)));
        if dropped.must || halved.must {
            return all;
        }
        let left = standing.has_seen_leave(departure);
        let lasts = if is_low { Odds::NEVER } else { left };
        let run_out = if sight.is_unseen() { self.has_run_out(site, departure, look) } else { Odds::NEVER };
        let is_still_whole = lasts.may || !run_out.must;
        let may_run_out = !lasts.must && run_out.may;
        if sight.is_away() {
            let Range { start, end } = departure.left;
            all.extend(is_still_whole.then(|| up_to(u64::MAX)));
            all.extend([start, start.midpoint(end), end + 1].map(up_to).into_iter().filter(|_| may_run_out));
        }
        for sight in site.reported_sights(look).chain([sight]).filter(|_| !sight.is_away()) {
            let Sight::AtHand(holes) = sight else { continue };
            let closed = Vec::from_iter(holes.iter().filter(|it| it.ticks.end < u64::MAX).cloned());
            all.extend(is_still_whole.then(|| by_window(holes)));
            all.extend([by_window(&closed), up_to(0)].into_iter().filter(|_| may_run_out));
        }
        all.dedup();
        all
    }

    /// Whether a site has been unseen for `unseen_for`. A restore, or its own return to the fleet, may start that again.
    pub fn has_run_out(&self, site: &Site, departure: &Departure, look: &Look) -> Odds {
        let (left, definition) = (&departure.left, self.case.definition);
        let patience = definition.unseen_for_ticks_since(left.start * TICK_MS);
        Odds {
            may: look.tick + 2 >= site.earliest_absence(departure) + patience.start(),
            must: look.tick > left.end + patience.end() && !self.may_start_again(site, departure, look),
        }
    }

    /// Whether all of a rule's sites have run out, none is on maintenance, and another of the fleet is heard.
    pub fn is_window_empty(&self, look: &Look) -> Odds {
        let case = self.case;
        let has_run_out = |site: &Site| {
            let all = site.held(look).into_iter().map(|held| match held {
                Held::Nothing => Odds { may: true, must: false },
                Held::Sight(Sight::Missing, Some(departure)) => self.has_run_out(site, departure, look),
                Held::Sight(..) => Odds::NEVER,
            });
            all.reduce(|a, b| Odds { may: a.may || b.may, must: a.must && b.must }).unwrap_or(Odds::NEVER)
        };
        let own = Vec::from_iter(self.sites(look.run).in_doubt(look).map(has_run_out));
        let is_untroubled = |site: &usize| {
            let since_ms = look.made_ms.start - case.news_ticks() * TICK_MS;
            let mut faults = case.record.faults.iter().filter(|it| it.touches(since_ms, look.made_ms.end));
            !faults.any(|it| it.kind.site() == Some(*site))
        };
        let are_all = own.len() + case.scope.others.len() == case.record.sites;
        Odds {
            may: are_all
                && own.iter().all(|it| it.may)
                && !(case.scope.others.is_empty() && case.scope.is_fixed()),
            must: are_all && own.iter().all(|it| it.must) && case.scope.others.iter().any(is_untroubled),
        }
    }

    /// Whether all that was stored of a departure may have been lost by a finding.
    pub fn may_start_again(&self, site: &Site, departure: &Departure, look: &Look) -> bool {
        let since_ms = (departure.left.start * TICK_MS).saturating_sub(DEADLINE_MS)..look.made_ms.end;
        self.case.has_restore(since_ms.start, since_ms.end)
            || site.moving_ms.iter().any(|ms| ranges::overlap(ms, &since_ms))
    }

    /// Rule 8: whether maintenance has taken away a site's last word and its hold.
    pub fn is_dropped(&self, site: &Site, departure: &Departure, look: &Look) -> Odds {
        let (record, noticed_ms) = (self.case.record, departure.unseen_ms.start);
        let (mut odds, run_out) = (Odds::NEVER, self.has_run_out(site, departure, look));
        let leaves = record.maintenance.iter().filter(|it| it.site == site.number);
        for leave in
            leaves.filter(|it| it.asked_ms < look.made_ms.end && departure.left.start * TICK_MS < it.until_ms)
        {
            // A site that was only silent is not yet unseen. But a new leader dates an absence by the last report.
            let is_inherited = self.may_forget(departure.left.start, look.made_ms.end);
            let away_ms = site.when_ms(Sight::is_away);
            let mut away_ms = away_ms.iter().filter(|ms| noticed_ms < ms.end && leave.asked_ms <= ms.end);
            odds.may |= is_inherited && departure.left.start * TICK_MS <= leave.stored_ms
                || away_ms.any(|ms| ms.start <= leave.stored_ms)
                || run_out.may;
            let is_in_force =
                leave.stored_ms + DEADLINE_MS < look.made_ms.start && look.made_ms.end < leave.until_ms;
            let is_away =
                site.when_ms(|it| *it == Sight::Excused).iter().any(|ms| ms.contains(&look.made_ms.start));
            // A site that is on its way back is not given up.
            let was_missing = Tick(departure.decided).end_ms() < leave.asked_ms
                && site.was_gone_for(leave.asked_ms - DEADLINE_MS..leave.stored_ms)
                && site.when_ms(|it| *it == Sight::Missing).iter().any(|ms| ms.contains(&leave.asked_ms))
                && departure
                    .went_missing
                    .iter()
                    .all(|it| Tick(it.left.end - 1).end_ms() + DEADLINE_MS < leave.asked_ms);
            odds.must |= is_in_force && is_away && (was_missing || run_out.must);
        }
        Odds { must: odds.must && !self.may_start_again(site, departure, look), ..odds }
    }

    /// Whether an alert is of a total that fires `below`: one that is across with no records.
    pub fn is_low_total(&self, alert: &Alert, tick: u64) -> bool {
        let none = vec![0; self.case.oracle.rule.windows.len()];
        Side::of_key(self.case.oracle, alert.key, tick, &none).across == Some(true)
    }

    /// Whether the total of the sites that are complete has halved since a site left, having been half of the whole.
    pub(super) fn has_halved(&self, alert: &Alert, departure: &Departure, look: &Look) -> Odds {
        let odds = || {
            let total = |sums: &Sums| Truth::at(&self.case.oracle.rule.condition, sums).value.unwrap_or(0.0);
            let words = self.words(alert, look, departure)?;
            let own = words.all.iter().map(total);
            let (least, most) =
                own.fold((f64::MAX, f64::MIN), |(least, most), it| (least.min(it), most.max(it)));
            // A key's word may lack the total of the other sites.
            let may_be_unknown = alert.is_key || self.may_lack_word(alert, departure, look);
            let mut odds = Odds { may: false, must: !may_be_unknown };
            let [surely, perhaps] = self.lacking(look).map(Vec::from_iter);
            for apart in super::super::choices::choices(&perhaps, [|site: &usize| surely.contains(site)]) {
                let apart =
                    BTreeSet::from_iter(apart.into_iter().chain(surely.clone()).chain([departure.site]));
                let now = total(&self.sums_without(&apart, alert, look.tick)?);
                for tick in self.verdict_ticks(departure, look.tick) {
                    let then = total(&self.sums_without(&apart, alert, tick)?);
                    odds.may |= (may_be_unknown || then >= least) && now <= then / 2.0;
                    let whole = total(&self.sums_without(&BTreeSet::new(), alert, tick)?);
                    odds.must &= then > most && 2.0 * then > whole && now < then / 2.0;
                }
            }
            Some(Odds { must: odds.must && odds.may, ..odds })
        };
        odds().unwrap_or(Odds { may: true, must: false })
    }
}

impl Odds {
    pub const NEVER: Self = Self { may: false, must: false };
}

/// The part of a window that some holes take up at a tick. Where they overlap, the largest counts.
pub(super) fn uncovered(holes: &[Hole], window: &Window, tick: u64) -> f64 {
    let ticks = covered(window, tick);
    let edges = holes.iter().flat_map(|hole| [hole.ticks.start, hole.ticks.end]);
    let edges = Vec::from_iter(edges.map(|edge| edge.clamp(ticks.start, ticks.end)).collect::<BTreeSet<_>>());
    let lacked = edges.windows(2).map(|pair| {
        let part = holes
            .iter()
            .filter(|hole| hole.ticks.contains(&pair[0]))
            .map(|hole| hole.part)
            .fold(0.0, f64::max);
        part * (pair[1] - pair[0]) as f64
    });
    lacked.sum::<f64>() / (ticks.end - ticks.start).max(1) as f64
}
