//! Whether the rules gave each turn that an incident took.

use std::collections::BTreeSet;

use safezone_coordinator::json::{Incident, Phase};
use safezone_protocol::{TICK_MS, Tick};

use super::super::leases::site_numbers;
use super::super::unseen::{Held, Lean, Look, Run, Standing};
use super::super::{Evidence, Promise, SLACK_MS, Sighting, Verdict, fires, ranges};
use super::{Incidents, Span, live};
use crate::oracle::Gap;

type Failure = (Promise, String);

impl Incidents<'_> {
    pub(super) fn check_allowed(&self, evidence: &Evidence, verdict: &mut Verdict) {
        let (case, judged) = (self.case, self.case.judged_ticks());
        for (index, seen) in self.changes.iter().enumerate() {
            let last = index.checked_sub(1).map(|index| self.changes[index]);
            // What an alert did before the clients began to watch is not on record, and a restore may have lost it.
            let is_known = last.map_or(live(seen).is_some_and(|it| it.id == seen.status.epoch), |last| {
                !case.has_restore(last.at_ms, seen.at_ms)
            });
            let goes_on = |last: &&Sighting| {
                case.definition.goes_on(last.status.rules_version, seen.status.rules_version)
            };
            let (before, after) = (last.filter(goes_on).and_then(live), live(seen));
            let gist = |it: Option<&'_ Incident>| it.map(|it| (it.id, it.phase, it.waiting_for.clone()));
            let opens = after.filter(|it| before.is_none_or(|before| before.id != it.id));
            let tick = opens.map(|it| Tick::at(it.started_at_unix_ms - 1).0).or(seen.status.cut_tick);
            let changed = Tick::at(seen.status.changed_at_unix_ms).0;
            if gist(before) == gist(after)
                || !is_known
                || !case.definition.made(&seen.status)
                || !judged.contains(&tick.unwrap_or(changed.saturating_sub(case.grace_ticks())))
                || !judged.contains(&changed)
            {
                continue;
            }
            verdict.counts.incidents_checked += u64::from(opens.is_some());
            let cut = evidence.cut_behind(case, seen).ok().flatten().filter(|(cut, ..)| Some(cut.0) == tick);
            let absent = cut.map(|(.., gaps)| {
                BTreeSet::from_iter(gaps.iter().filter(|it| **it == Gap::whole(it.site)).map(|it| it.site))
            });
            let judge = |tick: u64| {
                let made_ms = self.look(tick).made_ms.start..seen.at_ms.max(Tick(tick).end_ms()) + SLACK_MS;
                self.judge_turn(before, after, &Look { made_ms, absent: absent.as_ref(), ..self.look(tick) })
            };
            if opens.is_some_and(|it| it.id == seen.status.epoch) && !fires(&seen.status) {
                let evidence = self.alert.describe(seen, "it paged, and does not fire");
                verdict.wrong(Promise::NoFalsePage, self.alert.held_ms(seen, case.record), evidence);
            }
            // A change that names no cut may rest on any that is within its deadline.
            let mut ticks = tick.map_or(changed - case.grace_ticks()..=changed, |tick| tick..=tick).rev();
            let Some(Err((promise, why))) = ticks.next().map(judge) else { continue };
            if !ticks.any(|tick| judge(tick).is_ok()) {
                let when_ms = if opens.is_some() {
                    self.alert.held_ms(seen, case.record)
                } else {
                    seen.at_ms..seen.at_ms
                };
                let why = format!("{why}, at tick {}", tick.unwrap_or(changed));
                verdict.wrong(promise, when_ms, self.alert.describe(seen, &why));
            }
        }
    }

    fn judge_turn(
        &self,
        before: Option<&Incident>,
        after: Option<&Incident>,
        look: &Look,
    ) -> Result<(), Failure> {
        let Some(before) = before else { return self.judge_opening(look) };
        // A restore may bring its id back later on.
        let mut own = self.spans.iter().filter(|it| it.id == before.id);
        let span = own.clone().rfind(|it| Tick(it.opening.end).end_ms() <= look.made_ms.end).or(own.next());
        let span = span.expect("it is of one of the changes");
        let awaited = Vec::from_iter(site_numbers(&before.waiting_for));
        match after {
            None => self.judge_ending(span, look),
            Some(after) if after.id != before.id && before.phase != Phase::Held => {
                Err((Promise::OnePage, "it paged again, and its last page was not held".into()))
            }
            Some(after) if after.id != before.id => self.judge_new_page(&awaited, look),
            Some(after) if after.phase == Phase::Held => self.judge_holding(span, before, after, look),
            Some(_) if before.phase == Phase::Held => self.judge_reopening(span, &awaited, look),
            Some(_) => Ok(()),
        }
    }

    /// Rule 2.
    fn judge_opening(&self, look: &Look) -> Result<(), Failure> {
        let (case, wrong) = (self.case, |promise, why: &str| Err((promise, format!("it paged, and {why}"))));
        let first = case.definition.judges_waits_from(false);
        // A new leader asks for a key's past ticks, and a site that has returned gives its true sums of those.
        let is_across_in_hindsight = |tick| {
            self.alert.is_key
                && self.timeline.whole.at(self.alert.key, tick).across == Some(true)
                && self.takeovers().any(|it| (tick..=Tick::at(look.made_ms.end).0).contains(&it.start))
        };
        let is_filled = |tick| self.may_fill_at(tick, Lean::Across);
        let may_go_on = |tick| is_filled(tick) || is_across_in_hindsight(tick);
        let may_start = |tick| {
            self.may_see(&self.look(tick), Lean::Across) && is_filled(tick) || is_across_in_hindsight(tick)
        };
        if !self.may_see(look, Lean::Across) {
            wrong(Promise::NoFalsePage, "the seen value was not across")
        } else if self.has_nobody(look) && !self.values().is_window_empty(look).may {
            wrong(Promise::NoFalsePage, "no site was at hand, and not all had run out")
        } else if !self.may_fill(look, Standing::Calm, Lean::Across) {
            wrong(Promise::NoFalsePage, "the filled value was not across")
        } else if !self.may_have_lasted((case.oracle.rule.for_ms, look.tick, first), may_start, may_go_on) {
            wrong(Promise::NeverSooner, "the filled value had not been across for its `for`")
        } else {
            Ok(())
        }
    }

    /// Rules 5 and 6.
    fn judge_ending(&self, span: &Span, look: &Look) -> Result<(), Failure> {
        let case = self.case;
        // An incident ends at once when its last site is retired or relabelled.
        let near = look.tick.saturating_sub(case.grace_ticks())..Tick::at(look.made_ms.end).0 + 1;
        let is_moving =
            |ms: &std::ops::Range<u64>| ranges::overlap(&(ms.start / TICK_MS..ms.end / TICK_MS + 1), &near);
        let mut healths = case.health.iter().filter(|(ticks, _)| ranges::overlap(ticks, &near));
        if healths.any(|(_, health)| case.may_be_deserted(health))
            && self.values().sites(Run::Page).all().iter().any(|site| site.moving_ms.iter().any(is_moving))
        {
            return Ok(());
        }
        let ended = |promise, why| (promise, format!("its page ended, and {why}"));
        if self.has_nobody(look) && !self.values().is_window_empty(look).may {
            return Err(ended(Promise::IncidentLasts, "no site was at hand"));
        }
        self.may_count_as_back(span, look).map_err(|why| ended(Promise::IncidentLasts, why))?;
        let keep_ms = case.definition.shortest_keep_ms_at(Tick(look.tick).end_ms());
        let is_back = |tick| self.may_count_as_back(span, &self.look(tick)).is_ok();
        self.may_have_held((keep_ms, look.tick, case.definition.judges_waits_from(true)), is_back)
            .then_some(())
            .ok_or_else(|| ended(Promise::NeverSooner, "it had not been back for its `keep_firing_for`"))
    }

    /// Rule 7: it is held, or held for other sites than before.
    fn judge_holding(
        &self,
        span: &Span,
        before: &Incident,
        after: &Incident,
        look: &Look,
    ) -> Result<(), Failure> {
        let wrong = |why: String| Err((Promise::HeldWhenBack, format!("its page is held, and {why}")));
        let may_be_back = |tick| self.may_see(&self.look(tick), Lean::Back);
        let first = self.case.definition.judges_waits_from(true);
        let awaited = Vec::from_iter(site_numbers(&after.waiting_for));
        if before.phase != Phase::Held
            && !self.may_have_held((self.easing_ms(), look.tick, first), may_be_back)
        {
            wrong("the seen value has not been back for a lease".into())
        } else if let Some(site) = self.takers_to_await(span, look).iter().find(|it| !awaited.contains(it)) {
            wrong(format!("it does not wait for site-{site}, which took its failure"))
        } else if let Some(site) = awaited.iter().find(|it| !self.may_hold(span, **it, look)) {
            wrong(format!("it waits for site-{site}, which cannot be what keeps it open"))
        } else {
            Ok(())
        }
    }

    /// Rule 7: a held page gives way to a new one.
    fn judge_new_page(&self, awaited: &[usize], look: &Look) -> Result<(), Failure> {
        let is_new = |look: &Look| {
            self.may_see(look, Lean::Across)
                && self.may_see(&Look { without: awaited, ..look.clone() }, Lean::Across)
                && self.may_fill_without(awaited, look, Lean::Across)
        };
        let (for_ms, first) = (self.case.oracle.rule.for_ms, self.case.definition.judges_waits_from(false));
        let may_go_on = |tick| self.may_fill_without(awaited, &self.look(tick), Lean::Across);
        if !is_new(look) {
            Err((
                Promise::OnePage,
                "it paged again, and was not across without the sites that it was held for".into(),
            ))
        } else if !self.may_have_lasted(
            (for_ms, look.tick, first),
            |tick| is_new(&self.look(tick)),
            may_go_on,
        ) {
            Err((Promise::NeverSooner, "it paged again, and had not been across for its `for`".into()))
        } else {
            Ok(())
        }
    }

    /// Rule 7: a held page is open again, so that no new one will follow.
    fn judge_reopening(&self, span: &Span, awaited: &[usize], look: &Look) -> Result<(), Failure> {
        // A key that only those sites know is across for their absence alone.
        let may_be_deserted = self.alert.is_key && self.may_see(look, Lean::Empty);
        let is_the_old_failure = (!self.are_all_away(awaited, look).must || may_be_deserted)
            && self.may_not_seem_back(span, look)
            && (self.may_see(look, Lean::NotAcross) || self.may_be_theirs(awaited, look));
        if is_the_old_failure || !self.is_held_for_a_site(span, look).must {
            return Ok(());
        }
        Err((
            Promise::PageInTime,
            "its page is held no more, though the sites that it was held for had not failed".into(),
        ))
    }

    /// Whether either value may not be across without the sites that a page is held for.
    pub(super) fn may_be_theirs(&self, awaited: &[usize], look: &Look) -> bool {
        self.may_see(&Look { without: awaited, ..look.clone() }, Lean::NotAcross)
            || self.may_fill_without(awaited, look, Lean::NotAcross)
    }

    /// Whether the filled value may lean this way without the sites that a page is held for.
    ///
    /// Any total is lower without a site. So under one that fires `below`, no crossing is without a site that is at hand.
    fn may_fill_without(&self, awaited: &[usize], look: &Look, lean: Lean) -> bool {
        let sites = self.values().sites(Run::Page).in_doubt(look).filter(|it| awaited.contains(&it.number));
        let all = Vec::from_iter(sites.map(|site| site.held(look)));
        let is_back = |own: &Vec<Held>| own.iter().all(|it| it.is_at_hand());
        let may_be_back = |own: &Vec<Held>| own.iter().any(|it| it.is_at_hand());
        let is_low = self.values().is_low_total(self.alert, look.tick);
        match lean {
            Lean::Across if is_low && (all.len() < awaited.len() || all.iter().any(is_back)) => false,
            Lean::NotAcross if is_low && (all.len() < awaited.len() || all.iter().any(may_be_back)) => true,
            _ => self.may_fill(&Look { without: awaited, ..look.clone() }, Standing::Held, lean),
        }
    }

    /// Whether a finding names a cut of no site.
    fn has_nobody(&self, look: &Look) -> bool {
        look.absent.is_some_and(|absent| absent.len() == self.case.record.sites)
    }
}
