//! What keeps a page open although both values are back: the rest of rule 5, and rule 6.

use std::ops::Range;

use safezone_coordinator::json::Phase;
use safezone_protocol::{TICK_MS, Tick};

use super::super::leases::site_numbers;
use super::super::unseen::{Departure, Held, Lean, Look, Odds, Run, Site, Standing};
use super::super::{Sight, ranges};
use super::{Incidents, Span, live};

impl Incidents<'_> {
    /// Whether a finding may count toward the end of an incident.
    pub(super) fn may_count_as_back(&self, span: &Span, look: &Look) -> Result<(), &'static str> {
        let standing = Standing::Open(span.first_opening.clone());
        let awaits_a_key = self.awaits_a_key(span, look).must;
        if !self.may_see(look, Lean::Back) {
            Err("the seen value was not back")
        } else if !self.may_fill(look, standing, Lean::Back) {
            Err("the filled value was not back")
        } else if awaits_a_key && !self.may_see(look, Lean::Clear) {
            Err("its few records at hand were across, and a site that had left was unseen")
        } else if self.awaits_every_site(look).must {
            Err("it had to wait for every site")
        } else if !self.takers_to_await(span, look).is_empty() {
            Err("the sites that took its failure with them were unseen")
        } else {
            Ok(())
        }
    }

    /// Whether every finding of a tick must do so.
    pub(super) fn must_count_as_back(&self, span: &Span, tick: u64) -> bool {
        let (look, standing) = (&self.look(tick), Standing::Open(span.first_opening.clone()));
        // A page waits for its status, which has a filled value of its own.
        let status = &self.values().look(Run::Status, tick);
        !(self.may_not_seem_back(span, look)
            || self.awaits_every_site(look).may
            || self.may_await_its_takers(span, look)
            || self.may_await_a_lost_word(span, look)
            || [look, status].into_iter().any(|it| self.may_fill(it, standing.clone(), Lean::NotBack)))
    }

    /// Whether the seen value may not be back, or may be so only for too few records while a site that has left is unseen.
    pub(super) fn may_not_seem_back(&self, span: &Span, look: &Look) -> bool {
        self.may_see(look, Lean::NotBack)
            || self.awaits_a_key(span, look).may && self.may_see(look, Lean::FewAndFailing)
    }

    /// Whether some site has a departure that passes a test, and that a finding has something of which passes another.
    pub(super) fn any_site(
        &self,
        look: &Look,
        counts: impl Fn(&Sight) -> bool,
        test: impl Fn(&Site, &Departure) -> Odds,
    ) -> Odds {
        let mut any = Odds::NEVER;
        for site in self.values().sites(Run::Page).in_doubt(look) {
            let own = self.one_site(site, look, &counts, &test);
            any = Odds { may: any.may || own.may, must: any.must || own.must };
        }
        any
    }

    /// The same for one site. Rule 8 may have dropped it.
    pub(super) fn one_site(
        &self,
        site: &Site,
        look: &Look,
        counts: impl Fn(&Sight) -> bool,
        test: impl Fn(&Site, &Departure) -> Odds,
    ) -> Odds {
        let odds = |held: Held| match held {
            Held::Sight(Sight::Unfilled, _) => Odds { may: true, must: false },
            Held::Sight(sight, Some(departure)) if counts(sight) => {
                let (own, dropped) = (test(site, departure), self.values().is_dropped(site, departure, look));
                let is_forgotten = self.values().may_start_again(site, departure, look);
                Odds {
                    may: (own.may || is_forgotten) && !dropped.must,
                    must: own.must && !dropped.may && !is_forgotten,
                }
            }
            _ => Odds::NEVER,
        };
        let all = Vec::from_iter(site.held(look).into_iter().map(odds));
        Odds { may: all.iter().any(|it| it.may), must: all.iter().all(|it| it.must) }
    }

    /// The sites that clients had last been told, by a tick, that its page was held for.
    pub(super) fn awaited_at(&self, tick: u64) -> Vec<usize> {
        let last = self.changes.iter().rfind(|seen| seen.at_ms <= Tick(tick).end_ms());
        last.and_then(|seen| live(seen)).map_or_else(Vec::new, |it| site_numbers(&it.waiting_for).collect())
    }

    /// Whether a finding has the sums of none of some sites.
    pub(super) fn are_all_away(&self, numbers: &[usize], look: &Look) -> Odds {
        let sites = self.values().sites(Run::Page).in_doubt(look).filter(|it| numbers.contains(&it.number));
        let all = Vec::from_iter(sites.map(|site| site.held(look)));
        let is_away = |held: &Held| matches!(held, Held::Sight(sight, _) if sight.is_away());
        let has_each = !numbers.is_empty() && all.len() == numbers.len();
        Odds {
            may: has_each && all.iter().all(|own| own.iter().any(is_away)),
            must: has_each && all.iter().all(|own| own.iter().all(is_away)),
        }
    }

    /// Whether a page may be held for a site. The list may be that of any finding during a wait that is still running.
    pub(super) fn may_hold(&self, span: &Span, number: usize, look: &Look) -> bool {
        let (rule, standing) = (self.case.oracle.rule, Standing::Open(span.first_opening.clone()));
        // The record does not say which sites had no room for a key.
        let so_far = span.first_opening.start..Tick::at(look.made_ms.end).0 + 1;
        if self.alert.unwatched.iter().any(|ticks| ranges::overlap(ticks, &so_far)) {
            return true;
        }
        let Some(site) = self.values().sites(Run::Page).all().iter().find(|it| it.number == number) else {
            return false;
        };
        let holds_at = |look: &Look| {
            // One that left before the incident holds it only by its last word, and only if no site has taken the failure.
            let has_cause = |it: &Departure, has_run_out: bool| Odds {
                may: standing.has_seen_leave(it).may
                    || self.takers(span, look).iter().any(|(_, taker, _)| std::ptr::eq(*taker, it))
                    || !rule.resolve_on_partial
                    || !has_run_out && self.takers_to_await(span, look).is_empty(),
                must: false,
            };
            let while_unseen =
                |_: &Site, it: &Departure| has_cause(it, self.values().has_run_out(site, it, look).must);
            // A hole that has closed is filled until it has left the window.
            let has_closed_hole = |sight: &Sight| !sight.is_complete() && !sight.is_unseen();
            self.one_site(site, look, Sight::is_unseen, while_unseen).may
                || self.one_site(site, look, has_closed_hole, |_, it| has_cause(it, false)).may
        };
        let waits = rule.for_ms.max(rule.keep_firing_for_ms) / TICK_MS + self.case.grace_ticks();
        holds_at(look) || (look.tick.saturating_sub(waits)..look.tick).any(|tick| holds_at(&self.look(tick)))
    }

    /// Whether a key's page waits for a site that left during its incident, if its records are too few.
    fn awaits_a_key(&self, span: &Span, look: &Look) -> Odds {
        self.any_site(
            look,
            |sight| sight.is_unseen(),
            |site, departure| {
                let left = Standing::Open(span.first_opening.clone()).has_seen_leave(departure);
                let run_out = self.values().has_run_out(site, departure, look);
                Odds { may: left.may && !run_out.must, must: self.alert.is_key && left.must && !run_out.may }
            },
        )
    }

    /// Whether `resolve_on_partial = false` has it wait.
    fn awaits_every_site(&self, look: &Look) -> Odds {
        if self.case.oracle.rule.resolve_on_partial {
            return Odds::NEVER;
        }
        let is_lacking = |sight: &Sight| match sight {
            Sight::AtHand(holes) => sight.is_unseen() || holes.iter().any(|hole| hole.is_lost),
            _ => true,
        };
        let always = |_: &Site, _: &Departure| Odds { may: true, must: true };
        Odds {
            may: self.any_site(look, is_lacking, always).may,
            ..self.any_site(look, Sight::is_unseen, always)
        }
    }

    /// Each departure, up to a finding, that may have taken an incident's failure with it.
    fn takers(&self, span: &Span, look: &Look) -> Vec<(&Site, &Departure, Odds)> {
        let sites = self.values().sites(Run::Page).all().iter();
        let departures = sites.flat_map(|site| site.departures.iter().map(move |it| (site, it)));
        let judged = departures.filter(|(_, it)| it.unseen_ms.start < look.made_ms.end).map(|(site, it)| {
            let took = |last| self.values().took_the_failure(self.alert, it, &span.first_opening, last);
            let id = (span.first_opening.start, site.number, it.unseen_ms.start);
            // A cut that lacks the site is no sooner than the first that did.
            let odds = match look.absent.is_some() && look.tick < it.decided {
                true => took(look.tick),
                false => *self.takers.borrow_mut().entry(id).or_insert_with(|| took(u64::MAX)),
            };
            (site, it, odds)
        });
        judged.filter(|(.., odds)| odds.may).collect()
    }

    /// Whether half of the sites that took the failure with them may still be unseen.
    fn may_await_its_takers(&self, span: &Span, look: &Look) -> bool {
        let takers = self.takers(span, look);
        let has_taken = |site: &Site, _: &Departure| Odds {
            may: takers.iter().any(|(it, ..)| it.number == site.number),
            must: false,
        };
        let in_doubt = || self.values().sites(Run::Page).in_doubt(look);
        let away =
            Vec::from_iter(in_doubt().filter(|it| self.one_site(it, look, Sight::is_unseen, has_taken).may));
        let is_away = |site: &Site| away.iter().any(|it| it.number == site.number);
        let lasting =
            takers.iter().filter(|(site, it, _)| is_away(site) && look.made_ms.start < it.unseen_ms.end);
        let holds = |first: &Departure| {
            let back = takers.iter().filter(|(site, it, odds)| {
                odds.must && !is_away(site) && it.unseen_ms.start == first.unseen_ms.start
            });
            back.count() <= away.len()
        };
        // A return may pass unnoticed.
        let may_be_unnoticed = |site: &&Site| {
            site.held(look).iter().any(|held| match held {
                Held::Sight(_, Some(now)) => {
                    self.values().may_start_again(site, now, look)
                        || takers
                            .iter()
                            .any(|(_, it, _)| it.site == now.site && it.left.start == now.left.start)
                            && !takers.iter().any(|(_, it, _)| std::ptr::eq(*it, *now))
                }
                _ => true,
            })
        };
        lasting.map(|(_, it, _)| *it).any(holds) || away.iter().any(may_be_unnoticed)
    }

    /// Whether a takeover or an edit may have lost a last word that kept the filled value across. Its site then holds the page.
    fn may_await_a_lost_word(&self, span: &Span, look: &Look) -> bool {
        let standing = Standing::Open(span.first_opening.clone());
        let has_kept_it = |_: &Site, departure: &Departure| {
            let mut losses = self.values().losses_of_words(departure.left.start, look.made_ms.end);
            let was_kept = |ms: Range<u64>| {
                let ticks =
                    Tick::at(ms.start).0.saturating_sub(self.case.news_ticks())..Tick::at(ms.end).0 + 1;
                ticks.start < self.case.judged_ticks().start
                    || ticks.map(|tick| self.look(tick)).any(|then| {
                        self.may_see(&then, Lean::Back)
                            && self.may_fill(&then, standing.clone(), Lean::NotBack)
                    })
            };
            Odds { may: standing.has_seen_leave(departure).may && losses.any(was_kept), must: false }
        };
        self.any_site(look, Sight::is_unseen, has_kept_it).may
    }

    /// Those that are unseen, if half must be and have been since they left, with no sign of the failure at the other sites meanwhile.
    pub(super) fn takers_to_await(&self, span: &Span, look: &Look) -> Vec<usize> {
        let takers = self.takers(span, look);
        let has_stayed = |(site, departure, odds): &&(&Site, &Departure, Odds)| {
            let is_it = |_: &Site, it: &Departure| Odds { may: true, must: std::ptr::eq(it, *departure) };
            odds.must && self.one_site(site, look, Sight::is_unseen, is_it).must
        };
        let stayed = Vec::from_iter(takers.iter().filter(has_stayed));
        let Some(first) = stayed.iter().map(|(_, it, _)| it.left.end).min() else { return Vec::new() };
        let may_be_back = |(site, departure, _): &&(&Site, &Departure, Odds)| {
            departure.unseen_ms.end < look.made_ms.end
                || !self.one_site(site, look, Sight::is_unseen, |_, _| Odds { may: true, must: true }).must
        };
        let held = self.held_ticks(span);
        let mut since = (first..look.tick).filter(|tick| !ranges::holds(&held, *tick));
        let hold = takers.iter().filter(may_be_back).count() <= stayed.len()
            && !since.any(|tick| {
                [Lean::Failing, Lean::FewAndFailing].into_iter().any(|it| self.may_see(&self.look(tick), it))
            });
        stayed.iter().filter(|_| hold).map(|(site, ..)| site.number).collect()
    }

    /// The ticks of the findings that were made while an incident was held.
    fn held_ticks(&self, span: &Span) -> Vec<Range<u64>> {
        let is_held = |seen| live(seen).is_some_and(|it| it.id == span.id && it.phase == Phase::Held);
        let changes = self.changes.iter().zip(self.changes.iter().skip(1).map(Some).chain([None]));
        let held = changes.filter(|(seen, _)| is_held(seen)).map(|(seen, next)| {
            let end = next
                .map_or(u64::MAX, |it| it.status.cut_tick.unwrap_or(it.status.changed_at_unix_ms / TICK_MS));
            Tick::at(seen.status.changed_at_unix_ms).0..end
        });
        held.collect()
    }
}
