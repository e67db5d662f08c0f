//! When a pane is in a window.

use safezone_protocol::Tick;
/// A sum's length, offset and step. Here "window" means all that a site keeps, so it goes by another name.
pub use safezone_rules::Window as Lookback;

/// The log keeps the records of a window, but for no longer than this. Beyond it, checkpoints keep their sums.
pub const RECORD_TICKS: u64 = 6000;

/// The tick with which the step that holds `tick` ends.
pub fn round_up(tick: Tick, step_ticks: u64) -> Tick {
    Tick(tick.0.next_multiple_of(step_ticks))
}

/// The first tick of the step that ends with `until`.
pub fn first_tick(until: Tick, step_ticks: u64) -> Tick {
    until - (step_ticks - 1)
}

/// Whether panes of this length are any use to a lookback. Those that are longer than its step have to leave early, which
/// only takes records away. With an offset they would have to enter early too.
pub fn can_use_panes_of(lookback: Lookback, step_ticks: u64) -> bool {
    step_ticks <= lookback.step_ticks || (lookback.offset_ticks == 0 && lookback.ticks >= step_ticks)
}

/// A gap up to `through` that concerns one lookback of a rule alone, as the gap in its longest that ends no sooner.
pub fn in_longest_of(lookbacks: &[Lookback], lookback: Lookback, through: Tick) -> Tick {
    let longest = lookbacks.iter().map(|it| it.ticks + it.offset_ticks).max().unwrap_or(0);
    through - longest.saturating_sub(lookback.span_ticks())
}

/// A lookback at one tick. Panes are known by the ticks that they end with.
#[derive(Clone, Copy)]
pub struct Edges {
    start: u64,
    end: u64,
}

impl Edges {
    pub fn of(lookback: Lookback, tick: Tick) -> Self {
        let ticks = lookback.ticks_at(tick.0);
        // Without an offset, a pane counts while its step is still running.
        Self { start: ticks.start, end: if lookback.offset_ticks == 0 { u64::MAX } else { ticks.end } }
    }

    pub fn has_entered(self, pane: Tick) -> bool {
        pane.0 < self.end
    }

    pub fn has_left(self, pane: Tick) -> bool {
        pane.0 < self.start
    }
}
