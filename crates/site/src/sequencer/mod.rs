//! Stamping, acknowledging and sealing. No I/O and no clock: the daemon and the simulator both drive it.
//!
//! A group of batches goes [`Sequencer::stamp`] → [`Unsynced::sync`] → [`Sequencer::handle_synced`] →
//! [`Sequencer::poll_ack`]. A tick comes out of [`Sequencer::poll_sealed`] once it is over and all of its groups
//! are durable.
//!
//! The window has a lock of its own, which stamping and acknowledging do not take. So a daemon can let go of the
//! sequencer while it seals: see [`seal_aside`].

mod durability;
pub(crate) mod horizon;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::ops::DerefMut;
use std::sync::{Arc, Mutex, MutexGuard};

use safezone_protocol::{LogId, Now, SealedTick, Span, Tick};
use safezone_rules::{Rule, RuleSet};

pub use durability::{Ack, Synced, Unsynced};
pub use horizon::Horizon;

use crate::lock;
use crate::window::{Pane, PanesByDate, Window};

/// After a pause or a restart, only this many of the ticks that are due are given out.
pub(crate) const CATCH_UP_TICKS: u64 = 30;
/// While seals are held up and input goes on, sums by key pile up. Beyond this they go to the window, which bounds
/// its keys, and the ticks before them are never sealed.
const MAX_WAITING_BYTES: usize = 64 << 20;

/// The order of one site's input.
#[derive(Debug)]
pub struct Sequencer {
    window: Arc<Mutex<Window>>,
    /// The same as the window's.
    log: LogId,
    /// The rules that new batches are summed for. The window follows when it comes to their first tick.
    rules: Arc<RuleSet>,
    /// The first tick of those rules, if they took over from others.
    rules_since: Option<Tick>,
    /// Rules that take over with the next tick that has no batch yet.
    next_rules: Option<Arc<RuleSet>>,
    /// Stamped and not yet durable, oldest first.
    unsynced: VecDeque<Stamped>,
    /// Durable and not yet in the window, oldest first.
    durable: VecDeque<(Tick, Entry)>,
    acks: VecDeque<Ack>,
    horizon: Horizon,
    /// See [`Self::handle_promise`].
    promised: Tick,
    /// The next tick to give out.
    unsealed: Tick,
    /// The earliest tick that a batch may still be stamped with.
    open: Tick,
    /// The tick of the last stamp.
    stamped: Option<Tick>,
    position: u64,
}

#[derive(Debug)]
struct Stamped {
    tick: Tick,
    span: Span,
    /// One for each batch.
    panes: Vec<Pane>,
}

#[derive(Debug)]
enum Entry {
    Batches(PanesByDate),
    Rules(Arc<RuleSet>),
}

impl Sequencer {
    /// Goes on from a window that is empty or comes from a checkpoint. Call [`Self::replay`] for the rest of what
    /// the log holds, and then [`Self::resume`].
    pub fn new(window: Window) -> Self {
        Self {
            rules: Arc::clone(window.rules()),
            rules_since: None,
            next_rules: None,
            unsynced: VecDeque::new(),
            durable: VecDeque::new(),
            acks: VecDeque::new(),
            horizon: Horizon::default(),
            promised: Tick(u64::MAX),
            unsealed: window.tick(),
            open: window.tick(),
            stamped: (window.position() > 0).then(|| window.tick()),
            position: window.position(),
            log: window.log(),
            window: Arc::new(Mutex::new(window)),
        }
    }

    /// Takes batches that were found in the log, in its order, with the sums of each for [`Self::rules`].
    pub fn replay(&mut self, tick: Tick, span: Span, panes: Vec<Pane>) {
        self.replay_later(tick, span, panes);
        self.finish_replaying();
    }

    /// The same, but the window gets them a few ticks at a time, which is faster. Call [`Self::finish_replaying`] next.
    pub(crate) fn replay_later(&mut self, tick: Tick, span: Span, panes: Vec<Pane>) {
        const TICKS_AT_ONCE: u64 = 8;
        self.add_durable(Stamped { tick, span, panes });
        (self.open, self.stamped, self.position) = (tick, Some(tick), span.last);
        self.unsealed = self.unsealed.max(tick - CATCH_UP_TICKS);
        if self.durable.front().is_some_and(|(oldest, _)| *oldest + TICKS_AT_ONCE <= self.unsealed) {
            self.finish_replaying();
        }
    }

    /// Gives the window what has been replayed, but for the ticks that will be sealed again.
    pub(crate) fn finish_replaying(&mut self) {
        self.feed_window(self.unsealed - 1);
    }

    /// Ends the replay. No tick up to `sealed` will take another batch, and no position up to `position`
    /// will be given again. The last few ticks are sealed once more, with the sums that they had.
    pub fn resume(&mut self, sealed: Tick, position: u64) {
        self.open = self.open.max(sealed + 1);
        self.position = self.position.max(position);
    }

    /// The rules that a batch stamped at `now` must be summed for.
    pub fn rules(&mut self, now: Now) -> &Arc<RuleSet> {
        self.open = self.open.max(now.tick());
        if self.unsynced.is_empty()
            && self.stamped < Some(self.open)
            && let Some(rules) = self.next_rules.take()
        {
            self.durable.push_back((self.open, Entry::Rules(Arc::clone(&rules))));
            (self.rules, self.rules_since) = (rules, Some(self.open));
        }
        &self.rules
    }

    /// The first tick of the last rules that have taken over from others.
    pub fn rules_since(&self) -> Option<Tick> {
        self.rules_since
    }

    /// Whether a rule is waiting for a fill, or may be once the window has come to the newest rules.
    pub fn may_need_fill(&self) -> bool {
        let window = lock(&self.window);
        !Arc::ptr_eq(&self.rules, window.rules()) || window.is_filling()
    }

    /// Changes the rules from the first tick that has no batch yet, so that no pane mixes two sets.
    pub fn install(&mut self, rules: Arc<RuleSet>) {
        self.next_rules = Some(rules);
    }

    /// Gives a group of one or more batches its tick and positions. Each has a pane, which is made for what
    /// [`Self::rules`] has just returned.
    pub fn stamp(&mut self, now: Now, panes: Vec<Pane>) -> Unsynced {
        let batches = panes.len() as u64;
        assert!(batches > 0, "a group has at least one batch");
        self.open = self.open.max(now.tick());
        let (tick, span) = (self.open, Span { first: self.position + 1, last: self.position + batches });
        (self.stamped, self.position) = (Some(tick), span.last);
        self.unsynced.push_back(Stamped { tick, span, panes });
        Unsynced { tick, span }
    }

    /// The oldest unsynced group is durable.
    pub fn handle_synced(&mut self, Synced(group): Synced) {
        let stamped = self.unsynced.pop_front().filter(|stamped| stamped.span == group.span);
        self.add_durable(stamped.expect("groups become durable in order"));
        self.acks.push_back(Ack { log: self.log, tick: group.tick, span: group.span });
    }

    /// No unsynced group is in the log, and no crash can bring one back. Their ticks are sealed without them.
    pub fn handle_discarded(&mut self) {
        if let Some(oldest) = self.unsynced.front() {
            self.position = oldest.span.first - 1;
        }
        self.unsynced.clear();
    }

    /// The next group whose clients may be answered.
    pub fn poll_ack(&mut self) -> Option<Ack> {
        self.acks.pop_front()
    }

    /// A horizon is durable. Nothing is sealed before the first.
    pub fn handle_horizon(&mut self, horizon: Horizon) {
        self.horizon = horizon;
    }

    /// No later tick is to be sealed, since a partner that took over might stamp a batch with it.
    pub fn handle_promise(&mut self, through: Tick) {
        self.promised = through;
    }

    /// The horizon that seals are held to.
    pub fn horizon(&self) -> Horizon {
        self.horizon
    }

    /// The next tick that is over and durable, with the groups of the keyed rules for which `wants_groups`.
    pub fn poll_sealed(
        &mut self,
        now: Now,
        wants_groups: impl Fn(&Rule, Tick) -> bool,
    ) -> Option<SealedTick> {
        seal_aside(self, |sequencer| sequencer, now, wants_groups).ok()
    }

    /// The next tick that is over and durable. It counts as given out.
    fn take_due_tick(&mut self, now: Now) -> Option<Tick> {
        self.rules(now);
        // While stamps run ahead of the clock, a seal would speak for a present that new input is missing from.
        if self.open > now.tick() + 1 {
            return None;
        }
        let running = self.unsynced.front().map_or(now.tick(), |group| group.tick.min(now.tick()));
        let until = running.min(self.horizon.sealable(now.steady_ms).min(self.promised) + 1);
        let tick = self.unsealed.max(until - CATCH_UP_TICKS);
        if tick >= until {
            return None;
        }
        self.unsealed = tick + 1;
        Some(tick)
    }

    /// The earliest tick that a batch may still be stamped with.
    pub fn open_tick(&self) -> Tick {
        self.open
    }

    /// The tick of the last batch.
    pub fn last_stamp(&self) -> Option<Tick> {
        self.stamped
    }

    /// The last position that has been given out.
    pub fn position(&self) -> u64 {
        self.position
    }

    /// Gives a log that was rolled back a new id. The batches so far were acknowledged under the old one, so a cut could not
    /// name them. They count as lost through the tick that is returned.
    pub fn renew_log(&mut self, log: LogId) -> Tick {
        self.name_log(log);
        lock(&self.window).note_loss(self.open);
        self.open
    }

    /// Says under which id the batches are acknowledged.
    pub fn name_log(&mut self, log: LogId) {
        self.log = log;
        self.window().renew_log(log);
    }

    /// The window, for fills and losses. Panes and rules reach it through the sequencer alone. This waits for a
    /// seal that is under way.
    pub fn window(&mut self) -> MutexGuard<'_, Window> {
        lock(&self.window)
    }

    /// Whether another thread is at work on the window.
    pub fn is_sealing(&self) -> bool {
        self.window.try_lock().is_err()
    }

    fn add_durable(&mut self, Stamped { tick, span, panes }: Stamped) {
        let known =
            self.durable.pop_back_if(|(last, entry)| *last == tick && matches!(entry, Entry::Batches(_)));
        let mut all =
            if let Some((_, Entry::Batches(known))) = known { known } else { PanesByDate::default() };
        panes.into_iter().zip(span.first..).for_each(|(pane, position)| all.add(position, pane));
        self.durable.push_back((tick, Entry::Batches(all)));
        let waiting_bytes = |(_, entry): &(Tick, Entry)| match entry {
            Entry::Batches(panes) => panes.iter().map(|(_, pane)| pane.keyed_bytes()).sum(),
            Entry::Rules(_) => 0,
        };
        if self.durable.iter().map(waiting_bytes).sum::<usize>() > MAX_WAITING_BYTES {
            self.unsealed = self.unsealed.max(tick);
            self.feed_window(tick);
        }
    }

    fn feed_window(&mut self, through: Tick) {
        let entries = self.take_durable(through);
        feed(&mut self.window(), entries);
    }

    fn take_durable(&mut self, through: Tick) -> Vec<(Tick, Entry)> {
        std::iter::from_fn(|| self.durable.pop_front_if(|(tick, _)| *tick <= through)).collect()
    }
}

/// As [`Sequencer::poll_sealed`], but drops the guard through which it reaches the sequencer before the work begins.
/// Whoever asks for the window meanwhile finds the tick sealed. If no tick is due, the guard is given back.
pub fn seal_aside<Guard: DerefMut>(
    mut guard: Guard,
    sequencer_in: impl FnOnce(&mut Guard::Target) -> &mut Sequencer,
    now: Now,
    wants_groups: impl Fn(&Rule, Tick) -> bool,
) -> Result<SealedTick, Guard> {
    let sequencer = sequencer_in(&mut guard);
    let Some(tick) = sequencer.take_due_tick(now) else { return Err(guard) };
    let (entries, window) = (sequencer.take_durable(tick), Arc::clone(&sequencer.window));
    let mut window = lock(&window);
    drop(guard);
    feed(&mut window, entries);
    Ok(window.seal(tick, wants_groups))
}

fn feed(window: &mut Window, entries: Vec<(Tick, Entry)>) {
    let mut run = Vec::new();
    for (tick, entry) in &entries {
        match entry {
            Entry::Batches(panes) => run.extend(panes.iter().map(|(span, pane)| (*tick, span, pane))),
            Entry::Rules(rules) => {
                window.push_panes(&std::mem::take(&mut run));
                window.install(Arc::clone(rules), *tick);
            }
        }
    }
    window.push_panes(&run);
}
