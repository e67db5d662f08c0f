//! Whether a site's input is a log, scraped series, or both.
//!
//! Beside a log, a rule that names no field leaves the series out, since the log has the same requests. Wherever the log
//! cannot have had them, that rule has a gap.

use safezone_protocol::{Caveat, Gap, Part, TICK_MS, Tick, may_fire_on_silence};
use safezone_rules::{Rule, RuleSet};
use serde::{Deserialize, Serialize};

use super::holes::{Hole, exceeds};
use super::shares::{Shares, Standing};
use super::source::Source;
use super::weights::Weights;
use super::{Claim, Sources};

/// Stands for a source in the holes of series that were left out for a log which never came.
pub(super) const LEFT_OUT: u64 = u64::MAX;

/// So many records may be somebody's trial, or an exporter's count of its own readings.
const STRAY_RECORDS: f64 = 30.0;
/// The time in which an exporter may count so many.
const STRAY_TICKS: f64 = (10_000 / TICK_MS) as f64;

/// What is kept for as long as a site has a log.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Log {
    /// The last tick that any of its sources has covered.
    covered: Tick,
    /// Its usual records in a tick.
    usual: f64,
    /// The series that have come since that tick.
    left_out: u64,
    /// Since when it has had under half as many lines as the series have requests.
    outnumbered_since: Option<Tick>,
}

impl Source {
    pub(super) fn is_a_log(&self) -> bool {
        self.metrics.is_empty() && self.weights.is_some()
    }
}

impl Sources {
    /// Whether it has a source that reads no metric, alive or not, or input with no name that keeps coming.
    pub(super) fn has_a_log(&self) -> bool {
        self.has_a_nameless_log() || self.by_name.values().any(Source::is_a_log)
    }

    /// One batch is no log, however large. It may have been posted by hand.
    fn has_a_nameless_log(&self) -> bool {
        let (weights, (_, last_records)) = (&self.nameless.weights, self.nameless.last_batch);
        weights.records() - last_records as f64 > STRAY_RECORDS && weights.has_recent_records()
    }

    /// Whether a request brings scraped series to a site that has a log too.
    pub fn is_beside_a_log(&self, claim: &Claim) -> bool {
        !claim.metrics.is_empty() && self.has_a_log()
    }

    fn scrapers(&self, tick: Tick) -> impl Iterator<Item = (&[String], &Weights)> {
        let live = self.by_name.values().filter(move |it| it.standing(tick) == Standing::Live);
        live.filter(|it| !it.metrics.is_empty())
            .filter_map(|it| Some((&it.metrics[..], it.weights.as_ref()?)))
    }

    /// Whether series are left out of a rule although every log is leaving, so that nothing will make up for them.
    pub(super) fn leaves_out_series_for_nothing(&self, rule: &Rule, tick: Tick) -> bool {
        !rule.can_tell_series()
            && self.log.is_some()
            && !self.has_a_nameless_log()
            && self.by_name.values().filter(|it| it.is_a_log()).all(|it| it.is_leaving)
            && self.scrapers(tick).next().is_some()
    }

    /// A batch with no name has these records. They make up for the series that were left out since the one before.
    pub(super) fn note_nameless_batch(&mut self, tick: Tick, records: u64) {
        let (previous, _) = std::mem::replace(&mut self.nameless.last_batch, (tick, records));
        self.holes.retain(|hole| (hole.source, hole.after) != (LEFT_OUT, previous));
    }

    /// A scraper has brought so many records.
    pub(super) fn note_series(&mut self, records: u64) {
        self.log.iter_mut().for_each(|log| log.left_out = log.left_out.saturating_add(records));
    }

    /// Notes how far the log has come. Once it has ended, the series since then are a hole.
    pub(super) fn follow_log(&mut self, tick: Tick, rules: &RuleSet) {
        let named = self.by_name.values().filter(|it| it.is_a_log());
        let named = named.filter_map(|it| Some((it.covered, it.weights.as_ref()?)));
        let nameless =
            self.has_a_nameless_log().then_some((self.nameless.last_batch.0, &self.nameless.weights));
        let (logs, before) = (Vec::from_iter(named.chain(nameless)), self.log);
        let Some(covered) = logs.iter().map(|(covered, _)| *covered).max() else {
            return self.log.take().into_iter().for_each(|log| self.end_log(log, tick, rules));
        };
        let usual = logs.iter().map(|(_, it)| it.records_per_tick()).sum();
        let mut outnumbered_since = before.and_then(|it| it.outnumbered_since).map(|since| since.min(tick));
        if tick.0.is_multiple_of(1_000 / TICK_MS) {
            let lines = logs.iter().map(|(_, it)| it.recent_per_tick()).sum();
            outnumbered_since =
                self.series_outnumber(lines, tick, rules).then(|| outnumbered_since.unwrap_or(tick));
        }
        let left_out = before.filter(|it| it.covered == covered).map_or(0, |it| it.left_out);
        self.log = Some(Log { covered, usual, left_out, outnumbered_since });
        let were_left_out =
            std::mem::replace(&mut self.is_log_outnumbered, has_lasted(outnumbered_since, tick, rules));
        if self.is_log_outnumbered && !were_left_out {
            tracing::warn!(
                "scraped series have far more requests than this site's log, so a rule that names no field is not SAFE; \
                 give it a `where` over a field of the log, a label or __name__, to say which it is to count"
            );
            self.note_news();
        }
    }

    fn end_log(&mut self, log: Log, tick: Tick, rules: &RuleSet) {
        self.is_log_outnumbered = false;
        // If the requests ended with the log, there is nothing to make up for.
        let share = log.left_out as f64 / (log.usual * tick.since(log.covered) as f64);
        if log.covered < tick && exceeds(share, rules.source_policy().tolerance) {
            let (after, shares) = (log.covered, Shares::new());
            self.holes.push_back(Hole { source: LEFT_OUT, after, through: tick, is_loss: false, shares });
            self.note_news();
        }
    }

    /// Whether the requests that a log with so many `lines` in a tick cannot have outnumber those that it has. A metric that
    /// some rule names is meant for that rule, and need not count requests.
    fn series_outnumber(&self, lines: f64, tick: Tick, rules: &RuleSet) -> bool {
        if !rules.rules().iter().any(may_cross_by_series) {
            return false;
        }
        let is_named = |metric: &String| rules.rules().iter().any(|it| rules.names_metric(it, Some(metric)));
        let unnamed = self.scrapers(tick).filter(|(metrics, _)| !metrics.iter().any(is_named));
        // Each of a scraper's metrics may count the same requests.
        let series: f64 = unnamed.map(|(metrics, it)| it.recent_per_tick() / metrics.len() as f64).sum();
        series - lines > lines.max(STRAY_RECORDS / STRAY_TICKS)
    }

    /// The rule's sums are exact over the log, and still page.
    pub(super) fn gap_of_series(&self, rule: &Rule, tick: Tick) -> Option<Gap> {
        let (cause, part) = (Caveat::InputBlocked, Part::of(0.0));
        let gap = Gap { cause, from: tick, through: tick, is_growing: true, part, ..Gap::WHOLE };
        (self.is_log_outnumbered && may_cross_by_series(rule)).then_some(gap)
    }
}

/// A log and an exporter show a change at different moments, so a short difference says nothing.
fn has_lasted(since: Option<Tick>, tick: Tick, rules: &RuleSet) -> bool {
    since.is_some_and(|since| tick.since(since) >= rules.lease_ms() / TICK_MS)
}

/// Whether a rule leaves series out, and could be across with them. More records take no low total across.
fn may_cross_by_series(rule: &Rule) -> bool {
    let is_low_total = may_fire_on_silence(rule) && rule.windows.iter().all(|it| it.offset_ticks == 0);
    !rule.can_tell_series() && !is_low_total
}
