//! Where the active member of a pair waits for its partner.
//!
//! The writer shows each change of the disk here, and the `pair`'s feed carries it over. Acknowledgements and seals wait
//! while the partner is in the set, or is about to be. One mirror serves one engine, and a lone site's waits for nobody.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Condvar, LockResult, Mutex, MutexGuard, WaitTimeoutResult};
use std::time::Duration;

use safezone_protocol::{Epoch, Tick};
use safezone_rules::RuleSet;

use crate::lock;
use crate::log::Place;
use crate::state::State;

#[derive(Debug)]
pub struct Mirror {
    inner: Mutex<Inner>,
    /// Wakes the feed.
    shown: Condvar,
    /// Wakes those who wait for the partner.
    copied: Condvar,
    is_unheard: AtomicBool,
    is_failing: AtomicBool,
}

#[derive(Debug, Default)]
struct Inner {
    /// The generation in which this member became active, or 0 at a lone site.
    tenure: Epoch,
    shown: Shown,
    /// The partner has the log and the state as of this version…
    durable: u64,
    /// …and every other file as of this one.
    settled: u64,
    /// It will stamp no batch with this tick or an earlier one.
    promised: Tick,
    /// Whether the set has the partner, or may have.
    is_awaited: bool,
    /// Whether a feed is bringing it level, or keeping it so.
    is_held: bool,
    has_ended: bool,
}

/// The disk, as far as the writer has come.
#[derive(Clone, Debug, Default)]
pub struct Shown {
    /// Rises with each change.
    pub version: u64,
    /// Rises with each change that does more than add a group or save the state.
    pub layout: u64,
    pub state: Arc<State>,
    /// The segment that has the last group, and its length.
    pub tail: Option<(Place, u64)>,
    pub position: u64,
    /// The last rules that a leader has sent this engine.
    pub rules: Option<Arc<RuleSet>>,
    /// Whether a full disk has taken batches that still count and that no checkpoint has. The partner must keep those.
    pub lacks_batches: bool,
}

impl Inner {
    fn needs_partner(&self) -> bool {
        self.is_awaited || self.is_held
    }
}

/// For the engine.
impl Mirror {
    pub fn show_state(&self, state: &State) {
        self.show(|shown| shown.state = Arc::new(state.clone()));
    }

    /// Gives the version that the partner [must have](Self::has_copied) before the leader is told that the site runs these rules.
    pub fn show_rules(&self, rules: Arc<RuleSet>) -> u64 {
        self.show(|shown| shown.rules = Some(rules));
        lock(&self.inner).shown.version
    }

    /// See [`Shown::lacks_batches`].
    pub fn show_lack(&self, lacks_batches: bool) {
        lock(&self.inner).shown.lacks_batches = lacks_batches;
    }

    /// Whether every member of the set has the log, the state and the rules of a version.
    pub fn has_copied(&self, version: u64) -> bool {
        let inner = lock(&self.inner);
        !inner.needs_partner() || inner.durable >= version
    }

    /// A group has been written, and may not be durable yet.
    pub fn show_group(&self, segment: Place, bytes: u64, position: u64) {
        self.show(|shown| (shown.tail, shown.position) = (Some((segment, bytes)), position));
    }

    /// The log may have changed in any way, and ends at this position.
    pub fn show_log(&self, position: u64) {
        self.show(|shown| (shown.layout, shown.tail, shown.position) = (shown.layout + 1, None, position));
    }

    fn show(&self, change: impl FnOnce(&mut Shown)) {
        let mut inner = lock(&self.inner);
        inner.shown.version += 1;
        change(&mut inner.shown);
        drop(inner);
        self.shown.notify_all();
    }

    /// Waits until every member of the set has the log and the state. Fails if this member is active no longer.
    pub fn wait(&self) -> io::Result<()> {
        let inner = lock(&self.inner);
        let version = inner.shown.version;
        let inner =
            self.copied.wait_while(inner, |it| !it.has_ended && it.needs_partner() && it.durable < version);
        match inner.expect("no thread panics while it holds a lock").has_ended {
            true => Err(io::Error::other("this member is no longer the active one")),
            false => Ok(()),
        }
    }

    /// The last tick that may be sealed. Read the time first: any promise that is asked for later covers that.
    pub fn sealable(&self) -> Tick {
        let inner = lock(&self.inner);
        if inner.has_ended || inner.needs_partner() { inner.promised } else { Tick(u64::MAX) }
    }

    pub fn tenure(&self) -> Epoch {
        lock(&self.inner).tenure
    }

    /// Whether the set has the partner, or may have.
    pub fn is_awaited(&self) -> bool {
        lock(&self.inner).is_awaited
    }

    pub fn has_ended(&self) -> bool {
        lock(&self.inner).has_ended
    }

    /// Whether the last save of the state has failed. No tick is sealed for long without one.
    pub fn set_failing(&self, is_failing: bool) {
        self.is_failing.store(is_failing, Relaxed);
    }

    /// See [`safezone_protocol::site::Site::is_unheard`].
    pub fn set_unheard(&self, is_unheard: bool) {
        self.is_unheard.store(is_unheard, Relaxed);
    }
}

/// For the pair.
impl Mirror {
    pub fn new(tenure: Epoch, is_awaited: bool, position: u64) -> Self {
        let inner =
            Inner { tenure, is_awaited, shown: Shown { position, ..Shown::default() }, ..Inner::default() };
        let (shown, copied, is_unheard, is_failing) = Default::default();
        Self { inner: Mutex::new(inner), shown, copied, is_unheard, is_failing }
    }

    /// A lone site has become a member, or the reverse.
    pub fn set_tenure(&self, tenure: Epoch) {
        lock(&self.inner).tenure = tenure;
    }

    pub fn set_awaited(&self, is_awaited: bool) {
        self.release(|inner| inner.is_awaited = is_awaited);
    }

    /// While this is set, the partner is waited for whether or not the set has it.
    pub fn set_held(&self, is_held: bool) {
        self.release(|inner| inner.is_held = is_held);
    }

    /// The partner has the log and the state of a version, and perhaps all else, and has made a promise.
    pub fn note_copied(&self, version: u64, is_settled: bool, promised: Tick) {
        self.release(|inner| {
            (inner.durable, inner.promised) = (version, promised);
            inner.settled = if is_settled { version } else { inner.settled };
        });
    }

    /// Nothing more is to be acknowledged or sealed.
    pub fn end(&self) {
        self.release(|inner| inner.has_ended = true);
    }

    fn release(&self, change: impl FnOnce(&mut Inner)) {
        change(&mut lock(&self.inner));
        self.copied.notify_all();
    }

    /// The disk as it is, once that is later than `version` or `patience` has run out.
    pub fn shown_after(&self, version: u64, patience: Duration) -> Shown {
        unless_poisoned(
            self.shown.wait_timeout_while(lock(&self.inner), patience, |it| it.shown.version <= version),
        )
        .shown
        .clone()
    }

    /// Waits until a partner that is being fed has every file, for so long at most.
    pub fn drain(&self, patience: Duration) {
        self.show(|shown| shown.layout += 1);
        let is_behind = |it: &mut Inner| it.is_held && it.settled < it.shown.version;
        drop(unless_poisoned(self.copied.wait_timeout_while(lock(&self.inner), patience, is_behind)));
    }

    pub fn position(&self) -> u64 {
        lock(&self.inner).shown.position
    }

    pub fn is_failing(&self) -> bool {
        self.is_failing.load(Relaxed)
    }

    pub fn is_unheard(&self) -> bool {
        self.is_unheard.load(Relaxed)
    }
}

fn unless_poisoned(waited: LockResult<(MutexGuard<'_, Inner>, WaitTimeoutResult)>) -> MutexGuard<'_, Inner> {
    waited.expect("no thread panics while it holds a lock").0
}
