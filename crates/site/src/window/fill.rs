//! The older part of a new rule's window, worked out again from the log.

use std::ops::Range;
use std::sync::Arc;

use safezone_protocol::{Span, Tick};
use safezone_rules::RuleSet;

use super::Gaps;
use super::era::Era;

/// Asked for by [`Window::wanted_fill`](super::Window::wanted_fill), built at leisure on any thread, and
/// handed back to [`Window::handle_filled`](super::Window::handle_filled).
#[derive(Clone, Debug)]
pub struct Fill {
    pub(super) era: Era,
    ticks: Range<Tick>,
    /// The rules that are waiting for it, by index.
    waiting: Vec<usize>,
    /// What the log could not say.
    pub gaps: Gaps,
}

impl Fill {
    pub(super) fn new(rules: Arc<RuleSet>, waiting: Vec<usize>, ticks: Range<Tick>) -> Self {
        Self { era: Era::new(rules, Tick(0)), ticks, waiting, gaps: Gaps::default() }
    }

    /// Leaves out the rules that are not waiting for it. That compiles the others anew, so it is for the builder
    /// to do, before the first push.
    pub fn narrow(&mut self) {
        self.era = Era::new(Arc::new(self.era.rules.only(&self.waiting)), Tick(0));
    }

    /// The rules that its panes must be made for.
    pub fn rules(&self) -> &Arc<RuleSet> {
        &self.era.rules
    }

    /// The ticks whose batches it needs. All of them are sealed.
    pub fn ticks(&self) -> Range<Tick> {
        self.ticks.clone()
    }

    /// Adds the sums of some batches of one tick. They must come in the order of the log.
    pub fn push(&mut self, tick: Tick, span: Span, pane: &[i128]) {
        assert!(self.ticks.contains(&tick), "tick {tick} was not asked for");
        self.era.push(tick, span, pane);
    }
}
