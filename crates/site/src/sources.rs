//! Shippers that say how often they send, so that their silence is a gap and does not pass for calm.

use std::collections::BTreeMap;

use safezone_protocol::{Caveat, Gap, Gaps, TICK_MS, Tick};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

/// A source that has said nothing for this long is forgotten. It may have been taken out of service.
const FORGET_TICKS: u64 = 600_000 / TICK_MS;
/// One that was stopped in good order is waited for as long as a site that restarts.
const RESTART_TICKS: u64 = 120_000 / TICK_MS;
/// A batch may be this late, or one more interval if that is longer.
const GRACE_MS: u64 = 2_000;
/// A batch counts in one tick, so it must not stand for more than this part of the shortest window.
const PARTS_OF_A_WINDOW: u64 = 5;
const MAX_SOURCES: usize = 65_536;
pub const MAX_NAME_BYTES: usize = 256;

/// What a batch says of its source.
#[derive(Clone, Debug, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Notice {
    /// Names a shipper that sends a batch at a steady interval. The site's rules are not SAFE while it does not.
    #[param(required = false)]
    pub source: String,
    /// With `source`: that interval.
    #[param(required = false)]
    pub every_ms: u32,
    /// With `source`: how it is.
    #[param(inline, required = false)]
    pub state: State,
    /// With `source`: for how long this batch's input has gathered. It gives none as it starts.
    pub age_ms: Option<u64>,
    /// In place of `age_ms`: the Unix time since which it has gathered. The shipper's clock must then be right.
    pub since_ms: Option<u64>,
}

/// How a source is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum State {
    /// The batch has its input until now.
    Up,
    /// It cannot get its input.
    Down,
    /// It was told to stop.
    Stopping,
}

impl Notice {
    fn patience_ms(&self) -> u64 {
        u64::from(self.every_ms) + u64::from(self.every_ms).max(GRACE_MS)
    }

    /// For how long its input has gathered.
    pub fn age_ms(&self, now_unix_ms: u64) -> Option<u64> {
        self.age_ms.or(self.since_ms.map(|since_ms| now_unix_ms.saturating_sub(since_ms)))
    }

    /// Whether input of that age would pass for a surge.
    pub fn is_backlog(&self, age_ms: Option<u64>, shortest_window_ms: u64) -> bool {
        age_ms > Some(self.patience_ms().max(shortest_window_ms / PARTS_OF_A_WINDOW))
    }
}

#[derive(Debug)]
struct Source {
    state: State,
    /// The site has its input through this tick.
    covered: Tick,
    heard: Tick,
    patience_ticks: u64,
}

impl Source {
    fn gap(&self, tick: Tick) -> Option<Gap> {
        let is_growing = match self.state {
            State::Up if tick <= self.heard + self.patience_ticks => return None,
            State::Up | State::Down => true,
            State::Stopping => false,
        };
        (self.covered < tick).then(|| Gap { is_growing, ..gap(self.covered, tick) })
    }

    fn is_forgotten(&self, tick: Tick) -> bool {
        let ticks = if self.state == State::Stopping { RESTART_TICKS } else { FORGET_TICKS };
        tick > self.heard + self.patience_ticks + ticks
    }
}

fn gap(from: Tick, through: Tick) -> Gap {
    Gap { cause: Caveat::SourceDown, from, through, is_growing: false }
}

/// The sources that this process has heard of.
#[derive(Debug, Default)]
pub struct Sources(BTreeMap<String, Source>);

impl Sources {
    /// Whether there is room for a source.
    pub fn admits(&self, name: &str) -> bool {
        self.0.len() < MAX_SOURCES || self.0.contains_key(name)
    }

    /// Notes a batch that is durable, and gives the stretch whose input will now never come.
    pub fn hear(&mut self, tick: Tick, notice: Notice, age_ms: Option<u64>, is_backlog: bool) -> Option<Gap> {
        let known = self.0.get(&notice.source);
        if notice.state == State::Down && known.is_none_or(|it| it.state != State::Down) {
            tracing::warn!(source = notice.source, "a source is down, so this site's rules are not SAFE");
        }
        let since = age_ms.map(|age_ms| tick - age_ms / TICK_MS).or(known.map(|it| it.covered));
        let is_up = notice.state == State::Up;
        // A source that is down may still send a part of its input, which covers no time.
        let down_since = known.filter(|it| it.state == State::Down).map(|it| it.covered);
        let source = Source {
            state: notice.state,
            covered: down_since.or(since).filter(|_| !is_up).unwrap_or(tick),
            heard: tick,
            patience_ticks: notice.patience_ms() / TICK_MS,
        };
        self.0.insert(notice.source, source);
        since.filter(|_| is_up && (is_backlog || age_ms.is_none())).map(|since| gap(since, tick))
    }

    /// The gaps of the sources that lack input at `tick`. Those of the sources that are forgotten go to `ended`.
    pub fn gaps(&mut self, tick: Tick, ended: &mut Gaps) -> Gaps {
        for (name, source) in self.0.extract_if(.., |_, source| source.is_forgotten(tick)) {
            tracing::warn!(source = name, "a source has not come back, and is no longer waited for");
            ended.add(gap(source.covered, tick));
        }
        self.0.values().filter_map(|source| source.gap(tick)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn notice(state: State) -> Notice {
        Notice { source: "a".into(), every_ms: 1_000, state, age_ms: None, since_ms: None }
    }

    /// The first tick of the gap at `tick`, and whether it grows.
    fn gap_at(sources: &mut Sources, tick: u64) -> Option<(u64, bool)> {
        sources.gaps(Tick(tick), &mut Gaps::default()).iter().next().map(|gap| (gap.from.0, gap.is_growing))
    }

    fn up_at(tick: u64) -> Sources {
        let mut sources = Sources::default();
        assert_eq!(sources.hear(Tick(tick), notice(State::Up), None, false), None);
        sources
    }

    #[test]
    fn a_silent_source_is_a_growing_gap_until_it_is_forgotten() {
        let mut sources = up_at(100);
        let gaps = [130, 131, 6130, 6131].map(|tick| gap_at(&mut sources, tick));
        assert_eq!(gaps, [None, Some((100, true)), Some((100, true)), None]);
    }

    #[test]
    fn a_source_that_says_it_is_down_is_never_forgotten() {
        let mut sources = up_at(100);
        for tick in (110..20_000).step_by(10) {
            sources.hear(Tick(tick), notice(State::Down), Some((tick - 100) * TICK_MS), true);
            assert_eq!(gap_at(&mut sources, tick), Some((100, true)));
        }
    }

    #[test]
    fn a_source_that_sends_a_part_of_its_input_is_down_since_it_last_sent_all() {
        let mut sources = up_at(100);
        for tick in [110, 120, 130] {
            sources.hear(Tick(tick), notice(State::Down), Some(1_000), false);
            assert_eq!(gap_at(&mut sources, tick), Some((100, true)));
        }
    }

    #[test]
    fn a_stated_age_needs_no_clock() {
        assert_eq!(Notice { age_ms: Some(1_000), ..notice(State::Up) }.age_ms(16_000), Some(1_000));
    }

    #[test]
    fn a_batch_that_counts_fills_the_gap_and_a_backlog_leaves_it() {
        for (is_backlog, left) in [(false, None), (true, Some(gap(Tick(100), Tick(200))))] {
            let mut sources = up_at(100);
            assert_eq!(sources.hear(Tick(200), notice(State::Up), Some(10_000), is_backlog), left);
            assert_eq!(gap_at(&mut sources, 201), None);
        }
    }

    #[test]
    fn a_restart_leaves_a_gap_that_does_not_grow() {
        let mut sources = up_at(100);
        sources.hear(Tick(105), notice(State::Stopping), Some(500), false);
        assert_eq!(gap_at(&mut sources, 400), Some((100, false)));
        assert_eq!(sources.hear(Tick(500), notice(State::Up), None, false), Some(gap(Tick(100), Tick(500))));
    }
}
