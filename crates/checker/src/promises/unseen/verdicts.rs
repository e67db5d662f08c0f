//! What the other sites' sums said of a site as it left: whether it explains a crossing, or took a failure with it.

use std::ops::Range;

use safezone_protocol::{TICK_MS, Tick};

use super::super::choices::choices;
use super::super::{Alert, ranges};
use super::filled::Odds;
use super::key_words::KeyWord;
use super::{Departure, Held, Lean, Look, Run, Site, Standing, Values};

/// The ticks at which a site with no last word may explain a crossing, and those at which it must, until that runs out.
#[derive(Clone, Debug)]
pub(super) struct Explanation {
    may: Range<u64>,
    must: Range<u64>,
}

impl Values<'_> {
    /// The ticks at which the other sites may have been asked for their sums, for a finding that is no later than `last`.
    pub(super) fn verdict_ticks(&self, departure: &Departure, last: u64) -> Range<u64> {
        let first = departure.left.start.saturating_sub(self.case.grace_ticks());
        first..departure.decided.min(last).max(first) + 1
    }

    /// A finding of some tick over the sites that were at hand once a site had left.
    fn of_the_others<'a>(&self, run: Run, departure: &'a Departure, tick: u64) -> Look<'a> {
        let made_ms =
            departure.unseen_ms.start..Tick(departure.decided).end_ms().max(departure.unseen_ms.start + 1);
        Look { run, tick, made_ms, absent: None, without: std::slice::from_ref(&departure.site) }
    }

    /// A finding of some tick that was made before a site was missed.
    fn with_it(&self, run: Run, departure: &Departure, tick: u64) -> Look<'static> {
        let (look, noticed_ms) = (self.look(run, tick), departure.unseen_ms.start);
        Look {
            made_ms: look.made_ms.start.min(noticed_ms.saturating_sub(1))..look.made_ms.end.min(noticed_ms),
            ..look
        }
    }

    /// Rule 3: whether a site keeps the filled value from being across.
    pub(super) fn explains(
        &self,
        alert: &Alert,
        site: &Site,
        held: Held,
        look: &Look,
        standing: &Standing,
    ) -> Odds {
        let Held::Sight(sight, Some(departure)) = held else { return Odds::NEVER };
        let (run_out, dropped) =
            (self.has_run_out(site, departure, look), self.is_dropped(site, departure, look));
        let (words, back) = (self.key_words(alert, departure, look), self.is_back(site, held, look));
        if matches!(standing, Standing::Open(_) | Standing::Held)
            || run_out.must
            || dropped.must
            || back.must
            || !self.may_lack_word(alert, departure, look)
        {
            return Odds::NEVER;
        }
        if self.may_start_again(site, departure, look) {
            return Odds { may: true, must: false };
        }
        let Explanation { may, must } = self.explanation(alert, look.run, site, departure);
        let is_sure = || {
            let may_be_over = run_out.may
                || dropped.may
                || back.may
                || words != [KeyWord::Nothing] && self.may_outgrow_a_floor(alert, departure, look)
                || self.is_low_total(alert, look.tick) && self.has_halved(alert, departure, look).may;
            matches!(standing, Standing::Calm) && sight.is_unseen() && !may_be_over
        };
        let mut again = departure.went_missing.iter().filter(|it| it.unseen_ms.start < look.made_ms.end);
        let may = may.contains(&look.tick)
            || again.any(|it| self.explanation(alert, look.run, site, it).may.contains(&look.tick));
        Odds { may, must: must.contains(&look.tick) && is_sure() }
    }

    /// Whether a key's last word may be a floor that no longer makes up for the others. It did when the site left, so it
    /// still does if their sums have not changed.
    fn may_outgrow_a_floor(&self, alert: &Alert, departure: &Departure, look: &Look) -> bool {
        let since = self.verdict_ticks(departure, look.tick).start;
        alert.is_key && self.history(None, alert).is_none_or(|all| !all.stands_still(&(since..look.tick)))
    }

    fn explanation(&self, alert: &Alert, run: Run, site: &Site, departure: &Departure) -> Explanation {
        let id = (run, alert.key, departure.site, departure.unseen_ms.start);
        if let Some(known) = self.explanations.borrow().get(&id) {
            return known.clone();
        }
        // Those of other sites may rest on it.
        self.explanations.borrow_mut().insert(id, Explanation { may: 0..u64::MAX, must: 0..0 });
        let case = self.case;
        let (asked, end) = (self.verdict_ticks(departure, u64::MAX), case.judged_ticks().end);
        let end = end.min(departure.left.end + case.oracle.rule.unseen_for_ticks() + 1);
        let then = |tick, lean| self.may_see(alert, &self.of_the_others(run, departure, tick), lean);
        let since = |tick, lean| self.may_see(alert, &self.look(run, tick), lean);
        // A verdict outlives an edit, under which it may have been another.
        let is_inherited =
            asked.start * TICK_MS < case.definition.keeps_waits_since_ms().max(case.record.from_ms);
        let incidents = if run == Run::Page { alert.incidents(case.record) } else { Vec::new() };
        let was_open = !case.has_restore(0, asked.end * TICK_MS)
            && incidents.iter().any(|it| it.opening.end <= asked.start && asked.end <= it.ending.start);
        let was_calm = incidents.iter().all(|it| it.ending.end <= asked.start || asked.end <= it.opening.start)
            // A page that opens meanwhile is the one to be judged.
            || incidents.iter().all(|it| it.ending.end <= asked.start || departure.left.end <= it.opening.start);

        // A site that leaves while the value is across with it explains nothing.
        let before = || asked.start.saturating_sub(case.longest_look_ticks())..departure.left.end;
        let was_waiting = || {
            let is_across = |tick| {
                let look = self.with_it(run, departure, tick);
                !self.may_see(alert, &look, Lean::NotAcross)
                    && !self.may_fill(alert, &look, Standing::Either, Lean::NotAcross)
            };
            !is_inherited
                && before().all(is_across)
                && (before().start..=asked.start).any(|tick| case.had_to_be_found(tick))
        };
        let may_have_waited = || {
            before().any(|tick| {
                let look = self.with_it(run, departure, tick);
                self.may_see(alert, &look, Lean::Across)
                    || case.oracle.rule.for_ms > 0 && self.sites(run).in_doubt(&look).count() > 1
            })
        };

        let mut explanation = Explanation { may: 0..0, must: 0..0 };
        if !was_open && !was_waiting() && (is_inherited || asked.clone().any(|tick| then(tick, Lean::Across)))
        {
            let is_over = |tick: &u64| {
                let look = self.look(run, *tick);
                let page = self.look(Run::Page, *tick);
                let is_missed = |number| {
                    self.sites(Run::Page).all().iter().any(|it| it.number == number && it.is_missed(&page))
                };
                case.had_to_be_found_without(*tick, is_missed)
                    && site.is_missed(&look)
                    && !self.may_have_nobody(&look)
                    && !since(*tick, Lean::Across)
            };
            let over = (asked.end..end).find(is_over);
            let doubled = self.must_worsen_by(alert, departure, asked.end..over.unwrap_or(end));
            explanation.may = 0..doubled.or(over).unwrap_or(u64::MAX);
        }
        if was_calm && !is_inherited && !may_have_waited() {
            let fails = |tick: &u64| {
                asked.contains(tick) && then(*tick, Lean::NotAcross)
                    || *tick >= departure.left.end && since(*tick, Lean::NotAcross)
            };
            let end = (asked.start..end).find(fails).unwrap_or(end);
            explanation.must =
                asked.start..self.may_worsen_at(alert, departure, asked.start..end).unwrap_or(end);
        }
        self.explanations.borrow_mut().insert(id, explanation.clone());
        explanation
    }

    /// Rule 6: whether a site took with it the failure of an incident that opened at some ticks, as judged by the tick `last`.
    pub fn took_the_failure(
        &self,
        alert: &Alert,
        departure: &Departure,
        opening: &Range<u64>,
        last: u64,
    ) -> Odds {
        let first = self.took_it_then(alert, departure, opening, last);
        let mut again = departure.went_missing.iter().filter(|it| it.left.start <= last);
        Odds { may: first.may || again.any(|it| self.took_it_then(alert, it, opening, last).may), ..first }
    }

    fn took_it_then(&self, alert: &Alert, departure: &Departure, opening: &Range<u64>, last: u64) -> Odds {
        let (case, left) = (self.case, Standing::Open(opening.clone()).has_seen_leave(departure));
        if !left.may || departure.unseen_ms.is_empty() {
            return Odds::NEVER;
        }
        let asked = self.verdict_ticks(departure, last);
        if asked.start < case.definition.judges_waits_from(true) {
            return Odds { may: true, must: false };
        }
        let without = |tick, lean| self.may_see(alert, &self.of_the_others(Run::Page, departure, tick), lean);
        let with = |tick, lean| self.may_see(alert, &self.with_it(Run::Page, departure, tick), lean);
        let before = asked.start..departure.left.end;
        let since_opening = |ticks: &Range<u64>| ticks.start.max(opening.start)..ticks.end;
        let may = asked.clone().any(|tick| without(tick, Lean::NotFailing))
            && before.clone().any(|tick| with(tick, Lean::NotBack));
        let must = may
            && left.must
            && !since_opening(&asked).any(|tick| without(tick, Lean::Failing))
            && !since_opening(&before).any(|tick| with(tick, Lean::NotFailing))
            && !self.may_be_a_bystander(alert, departure, since_opening(&before));
        Odds { may, must }
    }

    /// Whether a site may have left together with others, and the value may have been back without those at one of some ticks.
    fn may_be_a_bystander(&self, alert: &Alert, departure: &Departure, ticks: Range<u64>) -> bool {
        let until_decided = |it: &Departure| it.left.start..it.decided + 1;
        let has_left_too = |site: &&Site| {
            site.number != departure.site
                && site
                    .departures
                    .iter()
                    .any(|it| ranges::overlap(&until_decided(it), &until_decided(departure)))
        };
        let others =
            Vec::from_iter(self.sites(Run::Page).all().iter().filter(has_left_too).map(|it| it.number));
        // Some of them may have been back by then.
        let is_away = |number: &usize| {
            let mut sites = self.sites(Run::Page).all().iter().filter(|it| it.number == *number);
            sites.any(|site| {
                site.departures.iter().any(|it| it.unseen_ms.contains(&departure.unseen_ms.start))
            })
        };
        choices(&others, [is_away]).iter().filter(|some| !some.is_empty()).any(|some| {
            ticks.clone().any(|tick| {
                let look = Look { without: some, ..self.with_it(Run::Page, departure, tick) };
                self.may_see(alert, &look, Lean::NotFailing)
            })
        })
    }
}
