//! When each site left, and what a finding may have of it.

use std::collections::BTreeMap;
use std::ops::Range;

use safezone_protocol::{TICK_MS, Tick};

use super::super::ranges::{self, Ranges};
use super::super::{Case, DEADLINE_MS, FaultKind, FaultSpan, Hole, SLACK_MS, Sight, Spell};
use super::{Held, Look, Run, STORED_TICKS, inferred};

const COMPLETE: &Sight = &Sight::AtHand(Vec::new());
/// A report may be read this long after its site has gone.
const IN_FLIGHT_MS: u64 = 1000;
const SLACK_TICKS: u64 = SLACK_MS / TICK_MS;

/// One time that a site became unseen, or was found to have a hole.
#[derive(Clone, Debug)]
pub struct Departure {
    pub site: usize,
    /// The ticks at which it may be taken to have left: from its last report until a leader that lasted had noticed.
    pub left: Range<u64>,
    /// From when a leader first noticed until it was seen again. That is no time, for a hole that had closed by then.
    pub unseen_ms: Range<u64>,
    /// The tick by which there must have been a finding without it.
    pub decided: u64,
    /// The first tick at which it may have left, of the departures that it may not have been complete between.
    pub lacking_since: u64,
    /// Each time that it was found to be missing, while it was unseen for a hole already. For rules 3 and 6 it leaves again
    /// then, since the records that it had reported go with it.
    pub went_missing: Vec<Departure>,
}

/// The sites of a scope that were ever in doubt.
pub struct Sites(Vec<Site>);

/// One of them.
pub struct Site {
    pub number: usize,
    pub departures: Vec<Departure>,
    /// In the order in which they began, each with the place of its departure.
    spells: Vec<(Spell, Option<usize>)>,
    /// See [`Hearing::holes`](super::super::Hearing::holes).
    reported: Vec<(u64, Sight)>,
    /// When it could not be heard at all, when it may not have been, when it was no member, and when it was joining or leaving.
    gone_ms: Ranges,
    silent_ms: Ranges,
    out_ms: Ranges,
    pub moving_ms: Ranges,
    /// When anything of that was so.
    doubt_ms: Ranges,
}

impl Sites {
    pub fn of(case: &Case, run: Run) -> Self {
        let told = case.record.hearing.as_ref().map(|it| it.sights.get(&case.oracle.rule.name).cloned());
        let mut sights = told.map_or_else(|| inferred::sights(case), Option::unwrap_or_default);
        let mut faults = BTreeMap::<usize, Vec<&FaultSpan>>::new();
        for fault in case.record.faults.iter().chain(case.scope.moves()) {
            fault.kind.site().into_iter().for_each(|site| faults.entry(site).or_default().push(fault));
        }
        let site = |number| {
            let spells = sights.remove(&number).unwrap_or_default();
            Site::new(case, run, number, spells, faults.get(&number).map_or(&[], Vec::as_slice))
        };
        let members = (0..case.record.sites).filter(|site| !case.scope.others.contains(site));
        Self(members.map(site).filter(|site| !site.doubt_ms.is_empty()).collect())
    }

    pub fn all(&self) -> &[Site] {
        &self.0
    }

    /// Those of which a finding may have anything but their true sums.
    pub fn in_doubt<'a>(&'a self, look: &'a Look) -> impl Iterator<Item = &'a Site> {
        let span_ms = Tick(look.tick).end_ms().min(look.made_ms.start)..look.made_ms.end;
        self.0.iter().filter(move |site| site.doubt_ms.iter().any(|ms| ranges::overlap(ms, &span_ms)))
    }
}

impl Site {
    fn new(case: &Case, run: Run, number: usize, mut spells: Vec<Spell>, faults: &[&FaultSpan]) -> Self {
        let told =
            case.record.hearing.as_ref().and_then(|it| it.holes.get(&case.oracle.rule.name)?.get(&number));
        let mut reported = told.cloned().unwrap_or_default();
        for sight in spells.iter_mut().map(|it| &mut it.sight).chain(reported.iter_mut().map(|it| &mut it.1))
        {
            if let (Sight::AtHand(holes), Run::Status) = (sight, run) {
                holes.retain(|hole| hole.is_lost);
            }
        }
        let when_ms = |test: &dyn Fn(&FaultKind) -> bool| {
            ranges::merged(faults.iter().filter(|it| test(&it.kind)).map(|it| it.from_ms..it.until_ms))
        };
        let lacking_ms = spells.iter().filter(|it| !it.sight.is_complete()).map(|it| it.when_ms.clone());
        // Its true sums have input that it has lost for as long as that is in a window.
        let troubled_ms = faults.iter().map(|it| match it.kind {
            FaultKind::InputLost { .. } => it.from_ms..it.until_ms + case.oracle.rule.span_ticks() * TICK_MS,
            _ => it.from_ms..it.until_ms.saturating_add(DEADLINE_MS),
        });
        let mut site = Self {
            number,
            departures: Vec::new(),
            gone_ms: when_ms(&|kind| matches!(kind, FaultKind::Unreachable(_))),
            silent_ms: when_ms(&FaultKind::is_silence),
            out_ms: when_ms(&|kind| matches!(kind, FaultKind::NotInFleet(_))),
            moving_ms: when_ms(&|kind| matches!(kind, FaultKind::Moving(_))),
            doubt_ms: ranges::merged(lacking_ms.chain(troubled_ms)),
            spells: Vec::new(),
            reported,
        };
        spells.into_iter().for_each(|spell| site.add(case, spell));
        site
    }

    /// Takes in the next spell. It begins a departure if the site is newly unseen in it, or has a new hole.
    fn add(&mut self, case: &Case, spell: Spell) {
        let (Spell { when_ms, sight }, earlier) = (&spell, &self.spells);
        if sight.is_complete() || *sight == Sight::Unfilled {
            return self.spells.push((spell, None));
        }
        let last = earlier.iter().rev().find(|(_, place)| place.is_some()).map(|(it, _)| it);
        let goes_on = last.zip(self.departures.last()).is_some_and(|(last, departure)| {
            let between_ms = departure.unseen_ms.end..when_ms.start;
            // A new leader expects every site at first. But a report from just before a site went may have brought it back.
            let stayed_away = between_ms.is_empty()
                || ranges::without(
                    Vec::from_iter(Some(between_ms.start - IN_FLIGHT_MS..between_ms.end)),
                    &self.gone_ms,
                )
                .is_empty();
            let has_no_new_hole = || match (&last.sight, sight) {
                (Sight::AtHand(known), Sight::AtHand(holes)) => {
                    holes.iter().all(|hole| known.iter().any(|it| ranges::overlap(&it.ticks, &hole.ticks)))
                }
                _ => when_ms.start <= last.when_ms.end,
            };
            if sight.is_unseen() { stayed_away } else { has_no_new_hole() }
        });
        let (noticed, was_at_hand) =
            (Tick::at(when_ms.start).0, goes_on && last.is_some_and(|it| !it.sight.is_away()));
        if !goes_on {
            let left = self.last_heard(case, &spell);
            let earlier = self.departures.last();
            let since =
                |test: fn(&Sight) -> bool| earlier.filter(|it| !self.was_found(case, it, &spell, test));
            let left = since(|it| !it.is_unseen()).map_or(left, |it| it.left.start.min(left));
            self.departures.push(Departure {
                site: self.number,
                went_missing: Vec::new(),
                left: left..noticed + 1,
                unseen_ms: when_ms.start..when_ms.start,
                decided: decided(case, when_ms.start),
                lacking_since: since(Sight::is_complete).map_or(left, |it| it.lacking_since.min(left)),
            });
        }
        let (place, heard) = (self.departures.len() - 1, self.last_heard(case, &spell));
        let departure = &mut self.departures[place];
        if sight.is_unseen() {
            // A leader that is lost at once leaves no word of it to the next.
            if departure.unseen_ms.end < when_ms.start
                && Tick::at(departure.unseen_ms.end).0 <= departure.decided
            {
                (departure.left.end, departure.decided) = (noticed + 1, decided(case, when_ms.start));
            }
            departure.unseen_ms.end = departure.unseen_ms.end.max(when_ms.end);
            if sight.is_away() && was_at_hand {
                departure.went_missing.push(Departure {
                    left: heard..noticed + 1,
                    unseen_ms: when_ms.clone(),
                    decided: decided(case, when_ms.start),
                    went_missing: Vec::new(),
                    ..*departure
                });
            }
        }
        self.spells.push((spell, Some(place)));
    }

    /// Whether there must have been a finding that had the site in some state, between a departure and a spell.
    fn was_found(&self, case: &Case, earlier: &Departure, next: &Spell, test: fn(&Sight) -> bool) -> bool {
        let (fit, unfit): (Vec<_>, Vec<_>) =
            self.spells.iter().map(|(it, _)| it).partition(|it| test(&it.sight));
        let when_ms = |spells: Vec<&Spell>| ranges::merged(spells.into_iter().map(|it| it.when_ms.clone()));
        let between = ranges::within(&when_ms(fit), &(earlier.unseen_ms.end..next.when_ms.start));
        let heard = ranges::without(ranges::without(between, &when_ms(unfit)), &self.silent_ms);
        heard.iter().any(|ms| Tick::at(ms.end).0 > decided(case, ms.start))
    }

    /// The earliest tick of which a leader may have had its last word of the site, by the start of a spell.
    fn last_heard(&self, case: &Case, spell: &Spell) -> u64 {
        let (noticed_ms, lease_ms) = (spell.when_ms.start, case.definition.longest_lease_ms());
        let silence = self
            .silent_ms
            .iter()
            .find(|ms| ms.start <= noticed_ms && noticed_ms < ms.end.saturating_add(lease_ms));
        let by_lease =
            Tick::at(silence.map_or(noticed_ms, |ms| ms.start).saturating_sub(lease_ms + DEADLINE_MS)).0;
        let Some(hearing) = &case.record.hearing else { return by_lease.saturating_sub(STORED_TICKS) };
        let reports = hearing.reports.get(&self.number).map_or(&[][..], Vec::as_slice);
        // The report that tells of a hole is not from before it.
        let before_ms =
            if spell.sight.is_away() { noticed_ms } else { noticed_ms.saturating_sub(DEADLINE_MS) };
        let before_ms = silence.map_or(before_ms, |ms| before_ms.min(ms.start));
        let report = reports[..reports.partition_point(|it| it.at_ms < before_ms)].last();
        let mut heard = report.map_or(0, |it| it.tick.0).max(by_lease);
        if let Sight::AtHand(holes) = &spell.sight {
            let starts = holes.iter().map(|hole| hole.ticks.start).filter(|tick| *tick > 0);
            heard = starts.max().map_or(heard, |start| heard.min(start));
        }
        let is_inherited = hearing.terms_ms.iter().any(|ms| (heard * TICK_MS..=noticed_ms).contains(ms));
        heard
            .min(Tick::at(noticed_ms).0)
            .saturating_sub(SLACK_TICKS + if is_inherited { STORED_TICKS } else { 0 })
    }

    /// Each thing that a finding may have of it.
    pub fn held(&self, look: &Look) -> Vec<Held<'_>> {
        let (at_ms, made_ms) = (Tick(look.tick).end_ms(), &look.made_ms);
        let span_ms = at_ms.min(made_ms.start).saturating_sub(SLACK_MS)..made_ms.end;
        let covers = |all: &Ranges, ms: Range<u64>| ranges::without(vec![ms], all).is_empty();
        if covers(&self.out_ms, span_ms.start.saturating_sub(DEADLINE_MS)..span_ms.end) {
            return vec![Held::Nothing];
        }
        // While nobody leads, the finding is the next leader's.
        let pending = || self.spells.iter().filter(|(it, _)| it.when_ms.end > made_ms.start);
        let end_ms = pending().next().map_or(0, |(it, _)| it.when_ms.start + 1).max(made_ms.end);
        let spells = pending().take_while(|(it, _)| it.when_ms.start < end_ms);
        let mut all: Vec<Held> = spells
            .map(|(it, place)| match it.sight {
                Sight::Excused if look.run == Run::Status => Held::Nothing,
                _ => Held::Sight(&it.sight, place.map(|place| &self.departures[place])),
            })
            .collect();
        let lately_ms = span_ms.start.saturating_sub(DEADLINE_MS)..span_ms.end;
        let may_be_out = self.out_ms.iter().chain(&self.moving_ms).any(|ms| ranges::overlap(ms, &lately_ms));
        all.extend((may_be_out || all.is_empty()).then_some(Held::Sight(COMPLETE, None)));
        all.extend(may_be_out.then_some(Held::Nothing));
        let is_at_hand = match look.absent {
            Some(absent) => Some(!absent.contains(&self.number)),
            None => covers(&self.gone_ms, span_ms).then_some(false),
        };
        if all.iter().any(|it| Some(it.is_at_hand()) == is_at_hand) {
            all.retain(|it| Some(it.is_at_hand()) == is_at_hand);
        } else if look.absent.is_some() {
            all = vec![if is_at_hand == Some(true) {
                Held::Sight(COMPLETE, None)
            } else {
                Held::Sight(&Sight::Unfilled, None)
            }];
        }
        all
    }

    /// Whether a finding surely has nothing of it, though it is a member.
    pub(super) fn is_missed(&self, look: &Look) -> bool {
        self.held(look).iter().all(|held| matches!(held, Held::Sight(sight, _) if sight.is_away()))
    }

    /// Whether a finding may lack something of it that no status counts.
    pub fn lacks_for_pages_alone(&self, look: &Look) -> bool {
        self.held(look).iter().any(|held| match held {
            Held::Sight(Sight::AtHand(holes), _) => holes.iter().any(|hole| !hole.is_lost),
            Held::Sight(sight, _) => **sight == Sight::Excused,
            Held::Nothing => false,
        })
    }

    /// The first tick at which it may really have been unseen. A last report from before that is no absence, but a
    /// leader may date one by the last tick that the site had sealed.
    pub(super) fn earliest_absence(&self, departure: &Departure) -> u64 {
        let noticed_ms = departure.unseen_ms.start;
        let spell = self.spells.iter().find(|(it, _)| it.when_ms.start == noticed_ms && it.sight.is_away());
        let silence = self
            .silent_ms
            .iter()
            .find(|ms| ms.start <= noticed_ms && ms.end > departure.left.start * TICK_MS);
        spell
            .and(silence)
            .map_or(0, |ms| Tick::at(ms.start.saturating_sub(SLACK_MS + 500)).0)
            .max(departure.left.start)
    }

    /// Whether it could not be heard around an instant, or afterward of what it then had.
    pub(super) fn was_gone(&self, at_ms: u64) -> bool {
        self.gone_ms.iter().any(|ms| ms.start + SLACK_MS < at_ms && at_ms + DEADLINE_MS < ms.end)
    }

    /// Whether it could not be heard at any time in a span.
    pub(super) fn was_gone_for(&self, span_ms: Range<u64>) -> bool {
        ranges::without(vec![span_ms], &self.gone_ms).is_empty()
    }

    /// Whether it may not have been heard at a finding's tick.
    pub(super) fn is_silent(&self, look: &Look) -> bool {
        self.silent_since(look).next().is_some()
    }

    /// The tick at which that began.
    pub(super) fn silent_since(&self, look: &Look) -> impl Iterator<Item = u64> {
        let at_ms = Tick(look.tick).end_ms();
        self.silent_ms.iter().filter(move |ms| ms.contains(&at_ms)).map(|ms| Tick::at(ms.start).0)
    }

    /// The holes that it had as it gave its sums of a tick, whether a leader knew of them then or only at a later departure.
    pub(super) fn holes_near(&self, tick: u64, departure: &Departure) -> impl Iterator<Item = &[Hole]> {
        let (at_ms, noticed_ms) = (Tick(tick).end_ms(), departure.unseen_ms.start);
        let is_near = move |ms: &Range<u64>| {
            ms.contains(&noticed_ms) || ranges::overlap(ms, &(at_ms..at_ms + DEADLINE_MS))
        };
        self.spells.iter().filter(move |(it, _)| is_near(&it.when_ms)).filter_map(|(it, _)| match &it.sight {
            Sight::AtHand(holes) if !holes.is_empty() => Some(&holes[..]),
            _ => None,
        })
    }

    /// What its reports said while a finding was made.
    pub(super) fn reported_sights(&self, look: &Look) -> impl Iterator<Item = &Sight> {
        let by = |ms: u64| self.reported.partition_point(|(at_ms, _)| *at_ms < ms);
        self.reported[by(look.made_ms.start).saturating_sub(1)..by(look.made_ms.end)]
            .iter()
            .map(|(_, sight)| sight)
    }

    /// When a leader had something of it that passes a test.
    pub fn when_ms(&self, test: impl Fn(&Sight) -> bool) -> Ranges {
        ranges::merged(self.spells.iter().filter(|(it, _)| test(&it.sight)).map(|(it, _)| it.when_ms.clone()))
    }
}

/// The tick by which a finding must have been made and stored, if its cause came at an instant.
pub(super) fn decided(case: &Case, since_ms: u64) -> u64 {
    let grace_ms = case.grace_ticks() * TICK_MS;
    let put_off = |due_ms: u64, fault: &FaultSpan| match fault.kind {
        _ if !fault.touches(since_ms, due_ms) => due_ms,
        FaultKind::CoordinatorLost(_) => due_ms.max(fault.from_ms + DEADLINE_MS + grace_ms),
        FaultKind::Filling(_) => due_ms.max(fault.until_ms + grace_ms),
        _ if fault.kind.is_outside_model() => {
            due_ms.max(fault.until_ms.saturating_add(DEADLINE_MS + grace_ms))
        }
        _ => due_ms,
    };
    Tick::at(case.faults.iter().fold(since_ms + grace_ms, put_off).min(case.record.until_ms)).0
}
