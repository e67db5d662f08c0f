//! How far a keyed rule's round has come, and what it waits for. It is for operators, and decides nothing.

use std::fmt;

use crate::{SiteId, Tick};

/// What a round waits for. If it is several things, this is the one that the others come after.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Wait {
    /// The round has closed, and the next tick has not ended.
    #[default]
    Nothing,
    /// The leader has work left on what has come.
    Leader,
    /// Sites owe their updates.
    Updates,
    /// Sites owe their replies to a direction.
    Replies,
    /// Sites owe their answers to a query.
    Query,
    /// A site's news may still be on its way, or another rule is to take the next step too.
    Time,
}

impl Wait {
    /// Every one.
    pub const ALL: [Self; 6] =
        [Self::Nothing, Self::Leader, Self::Updates, Self::Replies, Self::Query, Self::Time];

    /// As in metrics and the log.
    pub fn name(self) -> &'static str {
        match self {
            Self::Nothing => "nothing",
            Self::Leader => "leader",
            Self::Updates => "updates",
            Self::Replies => "replies",
            Self::Query => "query",
            Self::Time => "time",
        }
    }
}

/// The work of a leader that grows with keys, rows or sites, as far as its running rules have done it. No input adds to it,
/// and one step adds about as much as its [bounds](crate::Bounds) allow.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Work {
    /// The sites' statements that it has decoded.
    pub statements: usize,
    /// The looks that it has taken at keys, to judge and publish them.
    pub looks: usize,
    /// The rows of tables that it has gone through.
    pub rows: usize,
}

/// Where one round stands. Unlike [`Progress`], it is cheap enough to be taken after every step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Glance {
    /// The round's.
    pub tick: Tick,
    /// How many times the round has directed sites, until it has closed.
    pub steps: Option<u32>,
    /// What it waits for.
    pub wait: Wait,
    /// The sites that owe it an update, a reply or an answer…
    pub awaited_sites: usize,
    /// …those of them whose reports have come, and wait to be read…
    pub unread_sites: usize,
    /// …and the first of the others.
    pub silent_site: Option<SiteId>,
    /// About how many keys are neither proved nor cut.
    pub open_keys: usize,
}

/// One keyed rule at the leader. Of a rule with several regions, it is the one that is furthest behind.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    /// The rule's name.
    pub rule: String,
    /// Whether its statuses may be served.
    pub is_served: bool,
    /// The time since the tick of the last round that closed, or since this leader began on the rule.
    pub closed_age_ms: u64,
    /// The time since the tick of the latest round.
    pub age_ms: u64,
    /// How many rounds have closed, and how many were given up for a later one.
    pub rounds: (u64, u64),
    /// How many queries there have been.
    pub queries: u64,
    /// How many times the round has directed sites.
    pub steps: u32,
    /// What it waits for.
    pub wait: Wait,
    /// The sites that owe it an update, a reply or an answer.
    pub awaited_sites: usize,
    /// The sites with a frame that lacks ids.
    pub spelling_sites: usize,
    /// About how many keys are neither proved nor cut…
    pub open_keys: usize,
    /// …are across…
    pub keys_across: usize,
    /// …are across and have no name…
    pub nameless_keys: usize,
    /// …and are pushed by some site.
    pub pushed_keys: usize,
    /// The statements in the book.
    pub statements: usize,
    /// The sites whose directions the leader has yet to write.
    pub unwritten_orders: usize,
    /// The bytes that it has written, and the sites have not acknowledged.
    pub outgoing_bytes: u64,
    /// The bytes that the sites have announced, and that have not come.
    pub incoming_bytes: u64,
    /// Those that have come, and have not been decoded.
    pub undecoded_bytes: u64,
}

impl fmt::Display for Progress {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { rule, closed_age_ms, age_ms, steps, awaited_sites, spelling_sites, .. } = self;
        let Self { open_keys, keys_across, nameless_keys, pushed_keys, unwritten_orders, .. } = self;
        let Self { outgoing_bytes, incoming_bytes, undecoded_bytes, .. } = self;
        write!(
            f,
            "{rule} was last judged {closed_age_ms} ms ago. Its round is {age_ms} ms old, has taken {steps} steps, and \
             waits for: {}. Sites: {awaited_sites} awaited, {spelling_sites} to spell ids, {unwritten_orders} to be \
             directed. Keys: {open_keys} open, {keys_across} across, {nameless_keys} nameless, {pushed_keys} pushed. \
             Bytes: {outgoing_bytes} outgoing, {incoming_bytes} incoming, {undecoded_bytes} undecoded",
            self.wait.name()
        )
    }
}

/// A site that a rule has waited for in vain.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LateSite {
    /// Its name.
    pub site: String,
    /// The rule that has waited longest…
    pub rule: String,
    /// …and for how long.
    pub waited_ms: u64,
    /// The time since its last report, if this leader has had one, and how old that was when it came.
    pub last_report_ms: Option<(u64, i64)>,
    /// Its stream, if the rule is keyed.
    pub stream: Option<LateStream>,
}

/// What the leader has of such a site's stream.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LateStream {
    /// What the round waits for.
    pub wait: Wait,
    /// Whether a frame lacks ids.
    pub lacks_ids: bool,
    /// The site's bytes that have come…
    pub received: u64,
    /// …that it has room for, and that have not…
    pub on_their_way: u64,
    /// …and that wait for room.
    pub waiting: u64,
    /// The leader's bytes that the site has not acknowledged.
    pub unacked: u64,
}

impl fmt::Display for LateSite {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { site, rule, waited_ms, .. } = self;
        write!(f, "{site} is called missing, because {rule} has waited {waited_ms} ms for it. ")?;
        match self.last_report_ms {
            Some((ms, lag_ms)) => write!(f, "Its last report came {ms} ms ago, and was {lag_ms} ms old")?,
            None => write!(f, "This leader has had no report from it")?,
        }
        let Some(LateStream { wait, lacks_ids, received, on_their_way, waiting, unacked }) = &self.stream
        else {
            return Ok(());
        };
        write!(
            f,
            ". It owes: {}. Bytes: {received} received, {on_their_way} on their way, {waiting} waiting for room, \
             {unacked} sent to it and not acknowledged",
            if *lacks_ids { "ids" } else { wait.name() }
        )
    }
}
