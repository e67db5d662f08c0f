//! The stretches in which a site turned most of its records away as late. Each is a refused gap.

use std::collections::VecDeque;

use safezone_protocol::timing::LATE_SPAN_TICKS;
use safezone_protocol::{Caveat, Gap, Gaps, TICK_MS, Tick};
use safezone_rules::RuleSet;
use serde::{Deserialize, Serialize};

/// Once most records have been late, it takes a share of at most this to end that at once. A share that hovers about
/// one half would otherwise change every rule's status at every beat.
pub(crate) const RECOVERED_PERCENT: u64 = 40;

/// A run of late ticks that is this long stays a gap when it ends. Shorter ones are stray batches.
pub(crate) const LASTING_TICKS: u64 = 1_000 / TICK_MS;

/// Whether the bad records of a run of ticks came at least half as fast as so many good ones of the last 10 s. Otherwise they
/// are strays between another shipper's batches.
pub(crate) fn rivals(bad: u64, run_ticks: u64, good: u64) -> bool {
    bad.saturating_mul(2 * LATE_SPAN_TICKS) >= good.saturating_mul(run_ticks.max(LASTING_TICKS))
}

/// How many records some batches held.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Offered {
    pub accepted: u64,
    pub late: u64,
}

impl std::ops::AddAssign for Offered {
    fn add_assign(&mut self, more: Self) {
        self.accepted += more.accepted;
        self.late += more.late;
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Lateness {
    /// The last 10 s, oldest first.
    recent: VecDeque<(Tick, Offered)>,
    judged: Tick,
    /// The gap that is growing, and the last tick at which most of 10 s were late.
    spell: Option<(Gap, Tick)>,
    ended: Gaps,
}

impl Lateness {
    pub fn push(&mut self, tick: Tick, offered: Offered, rules: &RuleSet) {
        self.catch_up(tick, rules);
        self.recent.push_back((tick, offered));
    }

    pub fn seal(&mut self, tick: Tick, rules: &RuleSet) {
        self.catch_up(tick, rules);
        self.judge(tick, rules);
    }

    /// Judges the last tick before this one that had input, since a start reads the log without sealing its ticks.
    fn catch_up(&mut self, tick: Tick, rules: &RuleSet) {
        if let Some(&(last, _)) = self.recent.back().filter(|(last, _)| self.judged < *last && *last < tick) {
            self.judge(last, rules);
        }
    }

    /// A spell begins when most of 10 s are late. It ends a lease after that was last so, or once far fewer are.
    fn judge(&mut self, tick: Tick, rules: &RuleSet) {
        self.judged = tick;
        while self.recent.pop_front_if(|(old, _)| tick.since(*old) >= LATE_SPAN_TICKS).is_some() {}
        let sum =
            |of: fn(&Offered) -> u64| self.recent.iter().map(|(_, it)| u128::from(of(it))).sum::<u128>();
        let (accepted, late) = (sum(|it| it.accepted), sum(|it| it.late));
        if late > accepted
            && let Some(gap) = gap_over(self.recent.iter().rev().filter(is_mostly_late))
        {
            let from = self.spell.as_ref().map_or(gap.from, |(known, _)| known.from);
            self.spell = Some((Gap { from, ..gap }, tick));
        }
        let has_recovered = 100 * late <= u128::from(RECOVERED_PERCENT) * (accepted + late);
        let is_over = |last: Tick| has_recovered || tick.since(last) >= rules.lease_ms() / TICK_MS;
        let run = self.spell.is_none().then(|| self.run_before(tick)).flatten();
        if let Some(gap) = self.spell.take_if(|(_, last)| is_over(*last)).map(|(gap, _)| gap).or(run) {
            self.ended.retain(|gap| tick.since(gap.through) < rules.longest_window_ticks());
            self.ended.add(gap);
        }
    }

    /// The lasting run of late ticks that the input of this one has ended.
    fn run_before(&self, tick: Tick) -> Option<Gap> {
        let newest_first = || self.recent.iter().rev();
        newest_first().take_while(|(at, _)| *at == tick).find(|it| !is_mostly_late(it))?;
        let run = self.run(newest_first().skip_while(|(at, _)| *at == tick));
        run.filter(|run| run.through.since(run.from) >= LASTING_TICKS)
    }

    /// The first of these ticks, as far as they are mostly late and no strays.
    fn run<'a>(&self, newest_first: impl Iterator<Item = &'a (Tick, Offered)> + Clone) -> Option<Gap> {
        let run = newest_first.take_while(is_mostly_late);
        let gap = gap_over(run.clone())?;
        let good = self.recent.iter().map(|(_, it)| it.accepted).sum();
        rivals(run.map(|(_, it)| it.late).sum(), gap.through.since(gap.from), good).then_some(gap)
    }

    /// The gaps at the last seal. The latest ticks are one as soon as they are mostly late, since a short window
    /// would drain, and resolve its page, before most of 10 s are.
    pub fn gaps(&self) -> impl Iterator<Item = Gap> {
        let growing = self.spell.clone().map(|(gap, _)| Gap { is_growing: true, ..gap });
        let latest = || self.run(self.recent.iter().rev());
        self.ended.iter().cloned().chain(growing.or_else(latest))
    }
}

fn is_mostly_late((_, offered): &&(Tick, Offered)) -> bool {
    offered.late > offered.accepted
}

fn gap_over<'a>(mut newest_first: impl Iterator<Item = &'a (Tick, Offered)>) -> Option<Gap> {
    let &(through, _) = newest_first.next()?;
    let from = newest_first.last().map_or(through, |(tick, _)| *tick);
    Some(Gap { cause: Caveat::LateRecords, from, through, is_growing: false, ..Gap::WHOLE })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The ticks at which the answer changes, if so many of each tick's 100 records are late.
    fn changes(late_at: impl Fn(u64) -> Option<u64>) -> Vec<u64> {
        let (mut lateness, mut was_late) = (Lateness::default(), false);
        let rules = RuleSet::parse("rule = [{ name = 'r', value = 'count()', above = 1 }]").unwrap();
        let has_changed = |&tick: &u64| {
            if let Some(late) = late_at(tick) {
                lateness.push(Tick(tick), Offered { accepted: 100 - late, late }, &rules);
            }
            lateness.seal(Tick(tick), &rules);
            let is_late = lateness.gaps().any(|gap| gap.is_growing);
            std::mem::replace(&mut was_late, is_late) != is_late
        };
        (0..2000).filter(has_changed).collect()
    }

    #[test]
    fn a_site_is_late_once_most_of_ten_seconds_are_and_until_two_in_five_are() {
        assert_eq!(changes(|tick| Some(if (200..500).contains(&tick) { 100 } else { 0 })), [250, 559]);
        assert_eq!(changes(|_| Some(50)), [0; 0]);
    }

    #[test]
    fn a_few_late_seconds_stay_a_gap_when_records_are_in_time_again_and_a_stray_batch_does_not() {
        let rules = RuleSet::parse("rule = [{ name = 'r', value = 'count()', above = 1 }]").unwrap();
        let mut lateness = Lateness::default();
        for tick in 0..260 {
            let late = u64::from((200..240).contains(&tick) || tick == 250);
            lateness.push(Tick(tick), Offered { accepted: 1 - late, late }, &rules);
            lateness.seal(Tick(tick), &rules);
        }
        assert_eq!(Vec::from_iter(lateness.gaps().map(|gap| (gap.from.0, gap.through.0))), [(200, 239)]);
    }

    #[test]
    fn late_records_are_forgotten_after_ten_seconds_of_silence() {
        assert_eq!(changes(|tick| (tick == 200).then_some(100)), [200, 300]);
    }

    #[test]
    fn a_share_that_hovers_about_one_half_does_not_flap() {
        assert_eq!(changes(|tick| Some(if tick / 30 % 2 == 0 { 60 } else { 40 })), [0]);
    }

    #[test]
    fn a_share_that_stays_just_under_one_half_ends_it_after_the_hold() {
        assert_eq!(changes(|tick| Some(if tick < 200 { 55 } else { 45 })), [0, 348]);
    }

    #[test]
    fn stray_late_lines_between_the_batches_of_a_good_shipper_are_no_gap() {
        let rules = RuleSet::parse("rule = [{ name = 'r', value = 'count()', above = 1 }]").unwrap();
        let mut lateness = Lateness::default();
        for tick in (0..600).step_by(5) {
            lateness.push(
                Tick(tick),
                Offered { accepted: 1_000 * u64::from(tick % 50 == 0), late: 1 },
                &rules,
            );
            lateness.seal(Tick(tick), &rules);
            assert_eq!(lateness.gaps().next(), None);
        }
    }

    /// The gaps at a tick, if ticks 200 to 239 have only late records, and a tenth as many as the others have good ones.
    fn gaps_of_a_small_run(at: u64) -> Vec<(u64, u64)> {
        let rules = RuleSet::parse("rule = [{ name = 'r', value = 'count()', above = 1 }]").unwrap();
        let mut lateness = Lateness::default();
        for tick in 0..=at {
            let (accepted, late) = if (200..240).contains(&tick) { (0, 10) } else { (100, 0) };
            lateness.push(Tick(tick), Offered { accepted, late }, &rules);
            lateness.seal(Tick(tick), &rules);
        }
        lateness.gaps().map(|gap| (gap.from.0, gap.through.0)).collect()
    }

    #[test]
    #[should_panic(expected = "they pass for strays")]
    fn few_late_records_are_a_gap_once_the_good_input_has_stopped() {
        assert_eq!(gaps_of_a_small_run(210), [(200, 210)], "they pass for strays");
    }

    #[test]
    #[should_panic(expected = "they are forgotten")]
    fn few_late_records_stay_a_gap_when_the_good_input_returns() {
        assert_eq!(gaps_of_a_small_run(250), [(200, 239)], "they are forgotten");
    }

    /// A gap would put off the page of a total that falls.
    #[test]
    fn late_strays_are_no_gap_in_the_first_seconds_of_an_outage() {
        let rules = RuleSet::parse("rule = [{ name = 'r', value = 'count()', above = 1 }]").unwrap();
        let mut lateness = Lateness::default();
        for tick in (0..280).step_by(5) {
            let offered = Offered { accepted: if tick < 200 { 500 } else { 0 }, late: 1 };
            lateness.push(Tick(tick), offered, &rules);
            lateness.seal(Tick(tick), &rules);
            assert_eq!(lateness.gaps().count(), 0, "at {tick}");
        }
    }

    #[test]
    fn records_of_no_weight_do_not_hide_that_the_others_are_late() {
        let rules = RuleSet::parse("rule = [{ name = 'r', value = 'count()', above = 1 }]").unwrap();
        let batch = safezone_rules::Batch { records: 200, weights: vec![0; 200], ..Default::default() };
        let mut lateness = Lateness::default();
        lateness.push(Tick(1), super::super::Pane::of(&rules, &batch).with_late(50).offered, &rules);
        lateness.seal(Tick(1), &rules);
        assert!(lateness.gaps().any(|gap| gap.is_growing));
    }
}
