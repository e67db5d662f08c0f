//! Whether input is getting in. A site that is up and takes nothing must not look like a quiet one.

use std::collections::VecDeque;

use safezone_protocol::{Caveat, Gap, Gaps, InputHealth, Now, Part, RecentInput, SealedTick, TICK_MS, Tick};
use safezone_rules::Rule;

use crate::metrics::Metrics;
use crate::rejections::{Counts, Rejections};
use crate::sources::Sources;

/// The counters are noted this often.
const READING_MS: u64 = 1_000;

/// Refusals that last no longer than this leave no gap once a batch is taken, since shippers send theirs again.
const BRIEF_MS: u64 = 1_000;
/// A site that has sealed nothing for longer was paused, or its disk was.
const PAUSE_MS: u64 = 2_000;

/// Follows the site's counters and its refusals, and marks each sealed tick with what they show.
#[derive(Debug, Default)]
pub struct Intake {
    /// The count of accepted records when it last rose, and when that was on the steady clock.
    last_input: Option<(u64, u64)>,
    /// How long input had been stopped before this process began. A restart must not pass for new input.
    earlier_idle_ticks: u64,
    /// How long it had been stopped in all, at the last sealed tick.
    idle_ticks: u64,
    /// The refusals since a batch was last taken.
    refusals: Option<Refusals>,
    /// For how long the process before this one had been refusing batches, until the first seal takes that up.
    earlier_refused_ms: Option<u64>,
    /// For how long the site had been refusing them at the last sealed tick, if it still was.
    refused_ms: Option<u64>,
    blocked: bool,
    /// The stretches in which every batch was refused, apart from brief ones.
    pub gaps: Gaps,
    pub sources: Sources,
    /// When a tick was last sealed, on the steady clock.
    marked_ms: Option<u64>,
    pub rejections: Rejections,
    /// The counters of [`RecentInput`] as they stood within its span, oldest first, and as they stood before that.
    readings: VecDeque<(u64, Counts)>,
    old_counts: Counts,
}

#[derive(Debug)]
struct Refusals {
    /// The count of batches taken before the first of them.
    batches: u64,
    /// For how long they had gone on before `first_ms`, under an earlier process.
    earlier_ms: u64,
    first_ms: u64,
    last_ms: u64,
    reason: String,
}

impl Intake {
    /// That of a process whose predecessor had taken no batch for so long, and perhaps been refusing them. A restart does
    /// not show that the cause has gone: see `input_stays_blocked_through_a_restart_until_a_batch_is_taken`.
    pub fn after(idle_ticks: u64, refused_ms: Option<u64>) -> Self {
        let (earlier_idle_ticks, earlier_refused_ms) = (idle_ticks, refused_ms);
        Self { earlier_idle_ticks, idle_ticks, earlier_refused_ms, refused_ms, ..Self::default() }
    }

    /// For how long the site has been refusing every batch, if it is.
    pub fn refused_ms(&self, metrics: &Metrics) -> Option<u64> {
        let batches = self.refusals.as_ref().map_or(0, |refusals| refusals.batches);
        self.refused_ms.filter(|_| batches == metrics.batches.get())
    }

    /// How long the site has gone without a record, while it was running.
    pub fn idle_ticks(&self, metrics: &Metrics) -> u64 {
        let counted = self.last_input.map_or(0, |(count, _)| count);
        if counted == metrics.records_accepted.get() { self.idle_ticks } else { 0 }
    }

    /// The site could not take a batch that it should have: the fault is not the shipper's.
    pub fn note_refusal(&mut self, now_ms: u64, metrics: &Metrics, reason: &str) {
        let batches = metrics.batches.get();
        let earlier = self.refusals.take().filter(|earlier| earlier.batches == batches);
        let inherited_ms = self.earlier_refused_ms.take().filter(|_| batches == 0).unwrap_or(0);
        let (earlier_ms, first_ms) =
            earlier.map_or((inherited_ms, now_ms), |it| (it.earlier_ms, it.first_ms));
        self.refusals =
            Some(Refusals { batches, earlier_ms, first_ms, last_ms: now_ms, reason: reason.to_owned() });
    }

    /// Moves every tick that was noted by a guess of the time.
    pub fn move_ticks(&mut self, moved: impl Fn(Tick) -> Tick) {
        self.gaps = self.gaps.iter().map(|gap| gap.moved(&moved)).collect();
        self.rejections.remembered.move_ticks(&moved);
        self.sources.move_ticks(moved);
    }

    /// Why the site takes no input, if it has taken none for a lease in spite of being offered some.
    pub fn blockage(&self) -> Option<&str> {
        self.refusals.as_ref().filter(|_| self.blocked).map(|refusals| &*refusals.reason)
    }

    /// Fills in a tick's input health, and adds the refusals and the sources' holes to every rule's gaps.
    pub fn mark(&mut self, now: Now, metrics: &Metrics, sealed: &mut SealedTick) {
        sealed.input = self.update(now.steady_ms, metrics, sealed.rules.lease_ms());
        self.rejections.update(sealed.tick, counts(metrics), &mut sealed.input.recent);
        let still_ms = self.marked_ms.replace(now.steady_ms).map_or(0, |ms| now.steady_ms.saturating_sub(ms));
        if still_ms > PAUSE_MS {
            self.sources.note_downtime(now.tick() - still_ms / TICK_MS, now.tick());
        }
        self.sources.mark(sealed);
        self.add_refusals(now.steady_ms, sealed);
    }

    /// A gap begins with the first refusal, and grows once input is blocked.
    fn add_refusals(&mut self, now_ms: u64, sealed: &mut SealedTick) {
        let (tick, rules) = (sealed.tick, sealed.rules.clone());
        let current = self.refusals.as_ref().zip(self.refused_ms).map(|(refusals, refused_ms)| {
            let through = tick - now_ms.saturating_sub(refusals.last_ms) / TICK_MS;
            Gap { cause: Caveat::InputBlocked, from: through - refused_ms / TICK_MS, through, ..Gap::WHOLE }
        });
        self.gaps.retain(|gap| tick.since(gap.through) < rules.longest_window_ticks());
        self.gaps.extend(current.clone().filter(|_| self.refused_ms > Some(BRIEF_MS)));
        let current = current.map(|gap| Gap { through: tick, is_growing: self.blocked, ..gap });
        if current.is_none() && self.gaps.is_empty() {
            return;
        }
        sealed.add_gaps(rules.rules().iter().map(|rule: &Rule| {
            // What a named source could not deliver is a hole of its own, until it has sent that again.
            let part = Part::of(self.sources.nameless_share(&rules, rule));
            let sized = |gap: &Gap| {
                if gap.cause == Caveat::InputBlocked { Gap { part, ..gap.clone() } } else { gap.clone() }
            };
            let gaps = self.gaps.iter().chain(&current).filter(|gap| gap.concerns(rule, tick)).map(sized);
            gaps.filter(|gap| gap.is_growing || gap.part > Part::of(0.0)).collect()
        }));
    }

    fn update(&mut self, now_ms: u64, metrics: &Metrics, lease_ms: u64) -> InputHealth {
        if self.earlier_refused_ms.is_some() && metrics.batches.get() == 0 {
            self.note_refusal(
                now_ms,
                metrics,
                "it was refusing batches before it restarted, and has taken none since",
            );
        }
        self.refusals.take_if(|refusals| refusals.batches != metrics.batches.get());
        // It ends a lease after the last refusal too. A load balancer sends nothing to a site that is not ready,
        // so waiting for a batch to be taken could be waiting for ever.
        let current = self.refusals.as_ref().filter(|refusals| now_ms < refusals.last_ms + lease_ms);
        self.refused_ms =
            current.map(|it| it.earlier_ms.saturating_add(it.last_ms.saturating_sub(it.first_ms)));
        let blocked = current.filter(|_| self.refused_ms >= Some(lease_ms));
        match (self.blocked, blocked) {
            (false, Some(Refusals { reason, .. })) => {
                tracing::error!(
                    reason,
                    "no batch has been taken for a lease, so this site's rules are UNCERTAIN"
                );
            }
            (true, None) => tracing::info!("input is no longer blocked"),
            _ => {}
        }
        self.blocked = blocked.is_some();
        metrics.input_blocked.set(self.blocked.into());

        let accepted = metrics.records_accepted.get();
        self.last_input.take_if(|(count, _)| *count != accepted);
        let (_, input_ms) = *self.last_input.get_or_insert((accepted, now_ms));
        let earlier_ticks = if accepted == 0 { self.earlier_idle_ticks } else { 0 };
        self.idle_ticks = earlier_ticks + now_ms.saturating_sub(input_ms) / TICK_MS;
        InputHealth {
            rejected: metrics.records_rejected.get(),
            late: metrics.records_late.get(),
            unreadable: metrics.fields_unreadable.get(),
            idle_ticks: self.idle_ticks,
            recent: self.recent_input(now_ms, metrics),
            sources: Default::default(),
        }
    }

    /// How far the counters have risen within [`RecentInput::SPAN_MS`].
    fn recent_input(&mut self, now_ms: u64, metrics: &Metrics) -> RecentInput {
        let counts = counts(metrics);
        if self.readings.back().is_none_or(|(read_ms, _)| now_ms >= read_ms + READING_MS) {
            self.readings.push_back((now_ms, counts));
        }
        while let Some((_, old)) = self.readings.pop_front_if(|(ms, _)| *ms + RecentInput::SPAN_MS <= now_ms)
        {
            self.old_counts = old;
        }
        let [accepted, rejected, late, unreadable] =
            std::array::from_fn(|nth| counts[nth] - self.old_counts[nth]);
        RecentInput { accepted, rejected, late, unreadable }
    }
}

fn counts(metrics: &Metrics) -> Counts {
    let Metrics { records_accepted, records_rejected, records_late, fields_unreadable, .. } = metrics;
    [records_accepted, records_rejected, records_late, fields_unreadable].map(|it| it.get())
}

#[cfg(test)]
mod tests {
    use super::*;

    const LEASE_MS: u64 = 10_000;

    /// The seconds, of the first 40, in which input counts as blocked.
    fn blocked_seconds(refused: impl Fn(u64) -> bool, taken: impl Fn(u64) -> bool) -> Vec<u64> {
        let (mut intake, metrics) = (Intake::default(), Metrics::register(&mut Default::default()));
        let is_blocked = |&second: &u64| {
            if refused(second) {
                intake.note_refusal(second * 1000, &metrics, "the disk is full");
            }
            metrics.batches.inc_by(taken(second).into());
            intake.update(second * 1000, &metrics, LEASE_MS);
            intake.blockage().is_some()
        };
        (0..40).filter(is_blocked).collect()
    }

    #[test]
    fn input_is_blocked_after_a_lease_of_refusals_until_a_batch_is_taken() {
        assert_eq!(blocked_seconds(|s| (2..20).contains(&s), |s| s == 15), [12, 13, 14]);
    }

    #[test]
    fn input_is_no_longer_blocked_once_nothing_has_been_refused_for_a_lease() {
        assert_eq!(blocked_seconds(|s| s <= 10, |_| false), Vec::from_iter(10..20));
    }

    #[test]
    fn a_burst_of_refusals_or_an_overload_that_lets_batches_through_blocks_nothing() {
        assert_eq!(blocked_seconds(|s| s < 5, |_| false), [0; 0]);
        assert_eq!(blocked_seconds(|_| true, |s| s % 8 == 0), [0; 0]);
    }

    #[test]
    fn idle_time_runs_from_the_last_accepted_record_and_not_from_a_rejected_one() {
        let (mut intake, metrics) = (Intake::default(), Metrics::register(&mut Default::default()));
        metrics.records_accepted.inc();
        intake.update(1000, &metrics, LEASE_MS);
        metrics.records_rejected.inc_by(7);
        let health = intake.update(6000, &metrics, LEASE_MS);
        assert_eq!((health.rejected, health.idle_ticks), (7, 50));
    }

    #[test]
    fn recent_input_is_that_of_the_last_five_minutes() {
        let (mut intake, metrics) = (Intake::default(), Metrics::register(&mut Default::default()));
        metrics.records_rejected.inc_by(7);
        let recent = Vec::from_iter((0..=300).map(|second| {
            metrics.records_accepted.inc_by(2);
            intake.update(second * 1000, &metrics, LEASE_MS).recent
        }));
        assert_eq!(recent[299], RecentInput { accepted: 600, rejected: 7, ..RecentInput::default() });
        assert_eq!(recent[300], RecentInput { accepted: 600, ..RecentInput::default() });
    }
}
