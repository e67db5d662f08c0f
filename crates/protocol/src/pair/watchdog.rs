//! When a member gives up on its partner. A mistake here costs a failover, and never a batch.

use serde::{Deserialize, Serialize};

use super::{Ask, Member, Role, Wish, Word};
use crate::timing::{CUT_DEADLINE_MS, PATIENCE_MS};

/// How often a member speaks to its partner, and repeats what it asks of the leader.
const BEAT_MS: u64 = 100;

/// A link on which nothing has come for this long is closed. The partner then has time to take over within a cut's deadline.
pub const SILENCE_MS: u64 = 500;

/// After so long a silence a member has the leader call it, to learn whether it hears anyone at all. One that is deaf
/// could still get the lead, and would never know.
const QUIET_MS: u64 = SILENCE_MS / 2;

/// If both ask for the lead, the active member should get it, since that costs no recovery. So the other waits this much longer.
const DEFERENCE_MS: u64 = 100;

/// How long a member that starts waits to hear of a later set, or a longer log.
const START_MS: u64 = 1_000;

const _: () = assert!(SILENCE_MS + DEFERENCE_MS + 2 * PATIENCE_MS < CUT_DEADLINE_MS);

/// What a member says of itself that bears on which of them should be active.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Health {
    /// It has nothing to say.
    #[default]
    Sound,
    /// No leader answers it. There may be none.
    Unheard,
    /// Its disk hangs or takes no batches.
    DiskFailing,
    /// It has been told to stop, and serves until its partner has been given the lead.
    Stopping,
    /// It has been given the lead, and waits for a partner that is stopping to finish.
    Chosen,
}

/// From a member to its partner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Beat {
    /// Where it stands.
    pub word: Word,
    health: Health,
}

/// A [`Member`]'s timers. All instants are on the steady clock.
#[derive(Clone, Debug, Default)]
pub struct Watchdog {
    /// When the link is to be closed, while it is up.
    silent_ms: Option<u64>,
    /// Since when it has been quiet, if its link went down after that. Only a later call shows that it is not deaf.
    quiet_ms: Option<u64>,
    /// When the partner will have had its time.
    waited_ms: Option<u64>,
    called_ms: Option<u64>,
    partner_health: Health,
    last_beat: Option<(u64, Word, Health)>,
    last_ask: Option<(u64, Ask)>,
}

impl Watchdog {
    /// That of a member which starts.
    pub fn new(now_ms: u64) -> Self {
        Self { waited_ms: Some(now_ms + START_MS), ..Self::default() }
    }

    /// The link has come up, or something has come by it.
    pub fn handle_heard(&mut self, now_ms: u64) {
        (self.silent_ms, self.quiet_ms) = (Some(now_ms + SILENCE_MS), None);
    }

    /// The partner's beat has come.
    pub fn handle_beat(&mut self, beat: Beat, member: &mut Member) {
        self.partner_health = beat.health;
        member.handle_partner(beat.word);
    }

    /// What the partner last said of itself on the link that is up.
    pub fn partner_health(&self) -> Health {
        self.partner_health
    }

    /// The link has gone down, or has been closed.
    pub fn handle_link_down(&mut self, now_ms: u64, member: &mut Member) {
        member.handle_link_down();
        let wait_ms = if matches!(member.word().role, Role::Active(_)) { 0 } else { DEFERENCE_MS };
        let waited_ms = self.waited_ms.max(Some(now_ms + wait_ms));
        *self = Self {
            waited_ms,
            quiet_ms: self.quiet_since(now_ms),
            called_ms: self.called_ms,
            ..Self::default()
        };
    }

    fn quiet_since(&self, now_ms: u64) -> Option<u64> {
        self.quiet_due_ms().filter(|ms| *ms <= now_ms).or(self.quiet_ms)
    }

    fn quiet_due_ms(&self) -> Option<u64> {
        self.silent_ms.map(|ms| ms - SILENCE_MS + QUIET_MS)
    }

    /// The leader has called. Gives the answer, which goes to that coordinator alone.
    #[must_use]
    pub fn handle_call(&mut self, now_ms: u64, member: &Member) -> Ask {
        self.called_ms = Some(now_ms);
        Ask { word: member.word(), wish: Wish::Answer }
    }

    /// Time has passed. True if the link must be closed.
    pub fn step(&mut self, now_ms: u64, member: &mut Member) -> bool {
        if self.waited_ms.take_if(|due_ms| *due_ms <= now_ms).is_some() {
            member.handle_waited();
        }
        member.set_partner_failing(matches!(self.partner_health, Health::DiskFailing | Health::Stopping));
        self.silent_ms.is_some_and(|due_ms| due_ms <= now_ms)
    }

    /// When to call [`Self::step`] and the polls, unless an input comes first.
    pub fn poll_timeout(&self, now_ms: u64) -> u64 {
        let beat_ms = self.last_beat.map_or(now_ms, |(sent_ms, ..)| sent_ms) + BEAT_MS;
        let others = [self.silent_ms, self.quiet_due_ms(), self.waited_ms];
        others.into_iter().flatten().filter(|due_ms| *due_ms > now_ms).fold(beat_ms, u64::min)
    }

    /// What to send the partner now.
    pub fn poll_beat(&mut self, now_ms: u64, member: &Member, health: Health) -> Option<Beat> {
        let word = member.word();
        let is_sent = self.last_beat.is_some_and(|(sent_ms, last, last_health)| {
            now_ms < sent_ms + BEAT_MS && is_alike(last, word) && last_health == health
        });
        if is_sent || self.silent_ms.is_none() {
            return None;
        }
        self.last_beat = Some((now_ms, word, health));
        Some(Beat { word, health })
    }

    /// What to send every coordinator now. A calm pair has nothing.
    pub fn poll_ask(&mut self, now_ms: u64, member: &Member) -> Option<Ask> {
        let word = member.word();
        let may_be_deaf = self.quiet_since(now_ms) > self.called_ms;
        let doubts = self.partner_health == Health::Unheard || (may_be_deaf && self.silent_ms.is_some());
        let call = Ask { word, wish: Wish::Call };
        let ask = match member.ask() {
            Some(Ask { wish: Wish::Lead, .. }) if may_be_deaf => call,
            ask => ask.or((doubts && word.saved.is_in_sync()).then_some(call))?,
        };
        let is_sent = self.last_ask.is_some_and(|(sent_ms, last)| {
            now_ms < sent_ms + BEAT_MS && last.wish == ask.wish && is_alike(last.word, word)
        });
        self.last_ask = if is_sent { self.last_ask } else { Some((now_ms, ask)) };
        (!is_sent).then_some(ask)
    }
}

/// A new position alone is no news.
fn is_alike(last: Word, word: Word) -> bool {
    Word { position: word.position, ..last } == word
}
