//! When a large storm's changes go to Alertmanager, which notifies at each second in which any arrive.
//!
//! If their rule asks, they are held back here and sent together. A slower route for some of them would split the storm
//! in two, and each half would say "resolved" without regard to the other.

// Off by default. On a day when 600 customers crossed over 24 s, it cut 48 notifications to 12, and to 13 in a second
// run. It is off because a storm's changes then wait for up to a minute, and whoever can make up failing keys can
// delay that rule's real pages as long. Put it on a grouped rule whose storms are too loud, if that wait is
// acceptable. See "A storm that grows slowly" in journal/one-incident-one-page.md.
/// Holding changes back narrows the promise of 3 s, so a rule must ask for it with this label.
pub(super) const EVERY_MINUTE: (&str, &str) = ("updates", "every-minute");

/// Nothing is held back from a rule with fewer groups than this that fire or have just recovered.
const LARGE: usize = 20;

/// Nothing is held back for longer.
const UPDATE_MS: u64 = 60_000;

/// Groups that cross together may take a few commits to fire.
const TOGETHER_MS: u64 = 2_000;

/// A storm has stopped growing, or ebbing, after this long. With a long `for`, groups fire in batches a lease apart.
const LULL_MS: u64 = 15_000;

/// On-call need not wait for a lull to learn how large a storm is, so its first few pauses of this length do as well.
const PAUSE_MS: u64 = 2_000;
const EARLY_UPDATES: usize = 3;

/// The pace of the alerts that share a notification.
#[derive(Clone, Debug, Default)]
pub(super) struct Pace {
    growth: Direction,
    ebb: Direction,
    is_large: bool,
    /// Whether a change has come that may not be held back, and so takes the others along.
    is_overruled: bool,
    released_ms: Option<u64>,
}

/// The groups that fire, or those that recover.
#[derive(Clone, Copy, Debug, Default)]
struct Direction {
    has_new_change: bool,
    /// When the first of the changes that are held back was seen.
    held_since_ms: Option<u64>,
    run: Option<Run>,
}

/// Changes in one direction with no lull between them.
#[derive(Clone, Copy, Debug)]
struct Run {
    first_ms: u64,
    last_ms: u64,
    early_updates: usize,
}

impl Pace {
    /// Takes in that a group has fired or resolved. True if that must wait until [`Self::is_due`].
    pub fn holds(&mut self, is_asked_for: bool, is_end: bool) -> bool {
        self.is_overruled |= !is_asked_for;
        (if is_end { &mut self.ebb } else { &mut self.growth }).has_new_change |= is_asked_for;
        is_asked_for
    }

    /// Whether all that is held back is to go now. Alertmanager knows of `open` alerts that fire, and lacks so many `changes`.
    pub fn is_due(&mut self, now_ms: u64, open: usize, changes: usize) -> bool {
        for direction in [&mut self.growth, &mut self.ebb] {
            direction.run.take_if(|run| now_ms >= run.last_ms + LULL_MS);
        }
        self.is_large &= self.growth.run.or(self.ebb.run).is_some();
        self.is_large |= open + changes >= LARGE;
        // With nothing open, either the storm is over or what is held back is all that keeps it from looking so.
        let mut is_urgent = std::mem::take(&mut self.is_overruled) || !self.is_large || open == 0;
        is_urgent |= self.growth.begins_run(now_ms, TOGETHER_MS) | self.ebb.begins_run(now_ms, 1);
        let is_early = self.growth.run.is_some_and(|run| run.early_updates < EARLY_UPDATES);
        let quiet = [(self.growth, if is_early { PAUSE_MS } else { LULL_MS }), (self.ebb, LULL_MS)];
        let due_ms =
            quiet.into_iter().filter_map(|(it, quiet_ms)| it.due_ms(quiet_ms, self.released_ms)).min();
        if due_ms.is_none_or(|due_ms| !is_urgent && now_ms < due_ms) {
            return false;
        }
        if let Some(run) = self.growth.run.as_mut().filter(|_| !is_urgent) {
            run.early_updates += 1;
        }
        (self.released_ms, self.growth.held_since_ms, self.ebb.held_since_ms) = (Some(now_ms), None, None);
        true
    }
}

impl Direction {
    /// Notes the time of any new change. True if there is one, `within_ms` of its run's first.
    fn begins_run(&mut self, now_ms: u64, within_ms: u64) -> bool {
        if !std::mem::take(&mut self.has_new_change) {
            return false;
        }
        self.held_since_ms.get_or_insert(now_ms);
        let run = self.run.get_or_insert(Run { first_ms: now_ms, last_ms: now_ms, early_updates: 0 });
        run.last_ms = now_ms;
        now_ms < run.first_ms + within_ms
    }

    /// None if nothing is held back.
    fn due_ms(self, quiet_ms: u64, released_ms: Option<u64>) -> Option<u64> {
        let update_ms = released_ms.unwrap_or(self.held_since_ms?) + UPDATE_MS;
        Some(self.run.map_or(0, |run| update_ms.min(run.last_ms + quiet_ms)))
    }
}
