//! What sites and coordinators say to each other. Callers carry these without looking inside.
//!
//! Both sides send state, not events, so any message may be repeated. Whatever the other side is not
//! waiting for is acknowledged; whatever it is waiting for, it asks for again.

pub mod distinct;
mod lane;
mod later_starts;
pub mod ledger;
pub mod lookup;
pub mod mirror;
pub(crate) mod renumbering;
pub(crate) mod route;
pub mod source;
pub(crate) mod stream;

use std::borrow::Cow;
use std::sync::{Arc, OnceLock};

use safezone_rules::Rule;
use safezone_zones::{Condition, Side, Zone};
use serde::{Deserialize, Serialize};

use self::distinct::{HashOrder, HashReport};
pub use self::lane::Lane;
pub use self::later_starts::LaterStarts;
use self::ledger::{LedgerOrder, LedgerReport};
use self::lookup::{Found, Lookup};
use self::mirror::Mirroring;
use self::source::Patch;
use crate::timing::Distance;
use crate::{
    CoordinatorId, Edition, Epoch, Gaps, InputHealth, LogId, Now, Recollection, SiteId, Span, Term, Tick,
    Uncounted, View, Witnessed,
};

/// A rule's place in the rule set that a message names by its digest.
pub type RuleIndex = usize;

/// From a coordinator to a site.
#[derive(Clone, Debug, PartialEq)]
pub enum ToSite {
    /// What to watch and what to send. Always answered by a report.
    Order(Order),
    /// The leader holds everything up to a report.
    Ack {
        /// The process that sent the report.
        incarnation: u64,
        /// The report's number.
        number: u64,
    },
    /// This coordinator has no link to the site. The site may not know, as a dead link shows only when it is used.
    ProbeLink(CoordinatorId),
    /// A reading of this coordinator's clocks. It is never relayed.
    Clock(Reading),
    /// A question for someone who is looking. The caller has [`Site::look_up`](crate::site::Site::look_up) answer it.
    Lookup(Lookup),
    /// An epoch that the store holds. The site saves the latest, and names it in its reports.
    Witness(Witnessed),
}

/// Brings a site up to the leader's plan.
#[derive(Clone, Debug, PartialEq)]
pub struct Order {
    /// Who orders.
    pub leader: CoordinatorId,
    /// In which term.
    pub term: Term,
    /// False from a candidate, whose asks are answered but who is not yet followed.
    pub claimed: bool,
    /// How far apart the coordinators are, which sets the beat.
    pub distance: Distance,
    /// The digest of the running rules.
    pub rules_digest: u64,
    /// Their source, for a site that is not known to have them.
    pub rules: Option<Arc<Patch>>,
    /// The edition of the rules and the fleet.
    pub edition: Edition,
    /// Whether the leader has seen the site's own edition, and found that its store does not lack it.
    pub replaces_edition: bool,
    /// The edits of a `path` or of the `weight_field` since that edition.
    pub misread_since: Option<Box<crate::MisreadSince>>,
    /// As in [`ToSite::Witness`].
    pub stored: Witnessed,
    /// The version of the plan. It counts from 1 in each term.
    pub version: u64,
    /// The version that `directives` are the changes from. With 0, they are all that the site is to follow.
    pub since: u64,
    /// How to watch each rule that has changed.
    pub directives: Vec<(RuleIndex, Directive)>,
    /// The sums that the leader is waiting for.
    pub asks: Vec<Ask>,
    /// A section for every keyed rule that the site counts for.
    pub ledgers: Vec<(RuleIndex, LedgerOrder)>,
    /// A section for every distinct rule whose hashes the leader needs.
    pub hashes: Vec<(RuleIndex, HashOrder)>,
    /// Whether to answer at once, with every floor.
    pub probe: bool,
    /// What the leader has found wrong with the site's log.
    pub repair: Option<LogRepair>,
}

/// What a site must put right after its log has lost input.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LogRepair {
    /// The process that showed the loss. Another with the same name may have a sound copy of the same log.
    pub incarnation: u64,
    /// A log that was found rolled back, and needs a new id.
    pub renew: Option<LogId>,
    /// The site's input up to this tick was found to be lost, and it has not said so itself.
    pub lost_through: Option<Tick>,
    /// An operator has given up the input that was lost up to this tick, and the site still reports it.
    pub accepted_through: Option<Tick>,
}

/// Asks a site for one rule's sums at one tick. If the site keeps floors for that rule, it states new ones too.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Ask {
    /// The tick.
    pub tick: Tick,
    /// The rule.
    pub rule: RuleIndex,
    /// The one goal that the new floors are for. With none, the site goes on as before.
    pub aim: Option<Aim>,
}

/// How a site is to watch one rule.
#[derive(Clone, Debug, PartialEq)]
pub enum Directive {
    /// Send the sums at every judged tick.
    Push,
    /// Keep floors under the margins, from the reference's anchor on.
    Floors(Arc<Reference>, Share),
}

/// A side of a limit that floors can keep a value on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Goal {
    /// Whether the limit is the rule's `recover_at`.
    pub recovery: bool,
    /// The side.
    pub side: Side,
}

impl Goal {
    /// A side of the limit that is in force while the rule fires, or while it does not.
    pub fn new(rule: &Rule, firing: bool, side: Side) -> Self {
        Self { recovery: firing && rule.recover_at.is_some(), side }
    }

    /// The limit that is in force while a rule fires, or while it does not.
    pub fn limit_for(rule: &Rule, firing: bool) -> Cow<'_, Condition> {
        if firing && rule.recover_at.is_some() {
            Cow::Owned(rule.recovery())
        } else {
            Cow::Borrowed(&rule.condition)
        }
    }
}

/// A goal, and how much room the fleet has before it fails. That only guides how a site shapes its floors.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Aim {
    /// The goal.
    pub goal: Goal,
    /// The fleet's margin, for each unit of share.
    pub slack: f32,
}

/// A site's share of a reference, in units of 2^-32, so that shares add up exactly.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Share(pub u32);

impl Share {
    /// The share that is the whole reference.
    pub const WHOLE: f64 = (1u64 << 32) as f64;

    /// As a fraction of the reference.
    pub fn fraction(self) -> f64 {
        f64::from(self.0) / Self::WHOLE
    }
}

/// The point that all sites build one rule's zone around.
#[derive(Debug)]
pub struct Reference {
    /// No two references of one term have the same.
    pub version: u64,
    /// The tick at which sites state their first floors.
    pub anchor: Tick,
    /// The fleet's sums as the leader last knew them. They need not be those of any one tick.
    pub sums: Vec<i128>,
    /// What sites keep floors for. Near a limit that is both of its sides, so that each site stays within a band.
    pub aims: Vec<Aim>,
    /// One for each aim, derived once in each process.
    zones: OnceLock<Vec<Option<Zone>>>,
}

impl Reference {
    /// A reference whose zones are yet to be derived.
    pub fn new(version: u64, anchor: Tick, sums: Vec<i128>, aims: Vec<Aim>) -> Self {
        Self { version, anchor, sums, aims, zones: OnceLock::new() }
    }

    /// The zone for a goal, if that is one of the aims and a zone can be proved for it.
    pub(crate) fn zone_of(&self, rule: &Rule, goal: Goal) -> Option<&Zone> {
        let derive = |aim: &Aim| Goal::limit_for(rule, aim.goal.recovery).zone_for(&self.sums, aim.goal.side);
        let zones = self.zones.get_or_init(|| self.aims.iter().map(derive).collect());
        zones[self.aims.iter().position(|aim| aim.goal == goal)?].as_ref()
    }
}

impl PartialEq for Reference {
    fn eq(&self, other: &Self) -> bool {
        (self.version, self.anchor, &self.sums, &self.aims)
            == (other.version, other.anchor, &other.sums, &other.aims)
    }
}

/// From a site to a coordinator.
#[derive(Clone, Debug, PartialEq)]
pub enum FromSite {
    /// Nearly always this.
    Report(Report),
    /// A reading of its clocks for the coordinator at the other end of the link, and perhaps a report.
    Clock(Reading, Option<Report>),
    /// The answer to a lookup.
    Found(Found),
}

/// Everything that a site says. A heartbeat is a report with no samples.
#[derive(Clone, Debug, PartialEq)]
pub struct Report {
    /// The process that speaks.
    pub process: Process,
    /// The highest term that it knows.
    pub term: Term,
    /// The digest of the rules that it follows.
    pub rules_digest: u64,
    /// The edition of the rules and the fleet that it last followed, if any.
    pub edition: Option<Edition>,
    /// The latest epoch that a leader has told it was stored, or 0.
    pub witnessed: Witnessed,
    /// Its last sealed tick. Every floor held at every beat up to it.
    pub through: Tick,
    /// Its log.
    pub log: LogId,
    /// Its position in that log at `through`.
    pub position: u64,
    /// How its input was faring at `through`. A change in this is never a reason to send a report.
    pub input: InputHealth,
    /// What its sums do not cover at `through`, for each rule that has gaps, in order.
    pub gaps: Vec<(RuleIndex, Gaps)>,
    /// What has reached it and is not counted, at `through`.
    pub uncounted: Uncounted,
    /// The sums that it was asked for, and those that it has stated floors from.
    pub samples: Vec<Sample>,
    /// What it has to say of keyed rules.
    pub ledgers: Vec<(RuleIndex, LedgerReport)>,
    /// What it has to say of the hashes of distinct rules.
    pub hashes: Vec<(RuleIndex, HashReport)>,
    /// What it promises the leader. Absent from an answer to anyone else.
    pub standing: Option<Standing>,
}

/// One run of a site.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Process {
    /// Random, and new with each start.
    pub incarnation: u64,
    /// When it started.
    pub boot_tick: Tick,
    /// The last position that it recovered from its log.
    pub boot_position: u64,
    /// The last loss of input that it knew of then or has been told of since, or 0. It keeps its date even if the store forgets it.
    pub lost_through: Tick,
    /// The first earlier start on its disk that no leader has acknowledged, until one does. A log that was put back shows its
    /// loss only by where it then started, and it may since have grown and been started again.
    pub unheard_start: Option<Start>,
    /// The starts between that one and its own.
    pub later_starts: LaterStarts,
    /// The last process on its disk that a leader acknowledged, until one acknowledges this one. If a leader has believed
    /// another since, that one wrote to a copy of the disk, and this log lacks its input however long it is.
    pub last_heard: Option<Predecessor>,
    /// Whether a leader has acknowledged it, and so believed it.
    pub is_heard: bool,
    /// The [generation](crate::pair::InSyncSet::tenure) in which it became its pair's active member, or 0 at a lone site.
    pub tenure: Epoch,
}

/// An earlier process on a site's disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Predecessor {
    /// Its [`Process::incarnation`].
    pub incarnation: u64,
    /// When it started.
    pub boot_tick: Tick,
}

/// Where a log stood when a process started on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Start {
    /// The first tick that the process could stamp a batch with.
    pub tick: Tick,
    /// The last position that it recovered.
    pub position: u64,
}

/// One site's sums for one rule at one tick.
#[derive(Clone, Debug, PartialEq)]
pub struct Sample {
    /// The rule.
    pub rule: RuleIndex,
    /// The last tick of the window.
    pub tick: Tick,
    /// The batches in the window.
    pub span: Option<Span>,
    /// Their sums.
    pub sums: Vec<i128>,
    /// The ticks of the window that they do not cover.
    pub gaps: Gaps,
    /// The floors that the site keeps from this tick on, with these sums as its base.
    pub promise: Option<Promise>,
}

impl Sample {
    /// The floor for a goal at a later tick, if the sample came with one.
    pub fn floor_at(&self, goal: Goal, tick: Tick) -> Option<f64> {
        let floor = self.promise.as_ref()?.floors.iter().find(|floor| floor.goal == goal)?;
        Some(f64::from(floor.level) + f64::from(floor.slope) * tick.since(self.tick) as f64)
    }
}

/// A site's promises: to keep its floors or say so, and to speak again by a certain beat.
#[derive(Clone, Debug, PartialEq)]
pub struct Standing {
    /// Counts this process's reports, so that a lost one is noticed.
    pub number: u64,
    /// Whether the report holds every floor, or only those that are new since the last report.
    pub complete: bool,
    /// Whether the leader was not expecting this, and must acknowledge it.
    pub wants_ack: bool,
    /// The version of the plan that the site follows.
    pub version: u64,
    /// The beat by which it will speak again.
    pub next_due: Tick,
    /// Whether the process is about to end, so that nothing is gained by waiting for it.
    pub is_goodbye: bool,
}

/// A site's promise that at every judged tick `n`, `φ(share · reference + sums(n) − base)` is at or above its floor,
/// for the φ of each floor's goal. If that fails, the site reports at once.
#[derive(Clone, Debug, PartialEq)]
pub struct Promise {
    /// The version of the reference.
    pub reference: u64,
    /// One floor for each goal that the site keeps.
    pub floors: Vec<Floor>,
    /// A guess at how far the site takes the value toward firing with each tick. It is 0 with flat floors.
    pub trend: f32,
    /// Whether the floors before these broke. It tells the leader which rule a report is to be blamed on.
    pub broke: bool,
}

/// A line that a site keeps a margin above.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Floor {
    /// Which margin.
    pub goal: Goal,
    /// The floor at its sample's tick.
    pub level: f32,
    /// How it moves with each tick.
    pub slope: f32,
}

/// A node's clocks at the instant when it sent a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Reading {
    /// Its steady clock.
    pub steady_ms: u64,
    /// How far its idea of the fleet's time is ahead of that.
    pub offset_ms: i64,
    /// How far its wall clock is ahead of its idea of the fleet's time.
    pub wall_lead_ms: i64,
    /// A time that the *receiver's* steady clock had certainly reached: its last reading, plus the time since that came.
    pub echo_ms: Option<u64>,
    /// Whether its time has been confirmed by others, and is no longer its own guess.
    pub is_set: bool,
    /// Whether it wants a reading in return.
    pub purpose: Purpose,
}

/// Why a [`Reading`] is sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Purpose {
    /// It is answered only if it looks wrong. A site is sent one only if its guess is before the last time in the store.
    Tell,
    /// It is always answered.
    Ask,
    /// It is never answered.
    Answer,
}

/// What one coordinator knows of the leader. From it another can tell whether the leader is gone or only out of
/// its own reach, and how far apart the two are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Ping {
    /// The latest term that the sender knows to have been claimed.
    pub term: Term,
    /// Who claimed it.
    pub leader: Option<CoordinatorId>,
    /// How long ago that leader's last heartbeat came to the sender, if one has.
    pub leader_silent_ms: Option<u64>,
    /// The sender's steady clock.
    pub sent_ms: u64,
    /// The last ping that it had from the receiver.
    pub echo: Option<Echo>,
    /// The longest round trip that the sender has measured to any coordinator.
    pub round_trip_ms: u64,
    /// The last epoch in the sender's copy of the store.
    pub epoch: Epoch,
    /// How many statements the sender's mirror holds.
    pub mirrored: u64,
    /// What the coordinators' own files say of the store, if the sender's copy lacks any of it.
    pub recollection: Option<Recollection>,
}

impl Ping {
    /// The round trip that this ping has just completed, less the time for which its sender held the last one.
    pub(crate) fn delay_ms(self, now: Now) -> Option<u64> {
        let echo = self.echo?;
        now.steady_ms.checked_sub(echo.sent_ms.saturating_add(echo.held_ms))
    }
}

/// Returns a ping's time to its sender, as an RTCP receiver report does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Echo {
    /// That ping's `sent_ms`.
    pub sent_ms: u64,
    /// How long ago it arrived.
    pub held_ms: u64,
}

/// Between coordinators.
#[derive(Clone, Debug, PartialEq)]
#[expect(clippy::large_enum_variant, reason = "a box would cost an allocation for each relayed report")]
pub enum PeerMessage {
    /// The leader is alive, and its store works.
    LeaderHeartbeat {
        /// Its term.
        term: Term,
        /// Its wall clock.
        sent_unix_ms: u64,
        /// Its read lease on the statuses, once it has one.
        view: Option<Arc<View>>,
    },
    /// A coordinator is alive. Each sends one to every other, as often as the leader sends its heartbeat.
    Ping(Ping),
    /// A standby passes on a site's report.
    Up(SiteId, Report, Relayed),
    /// A standby is to pass this on to a site.
    Down(SiteId, ToSite),
    /// A reading of its clocks.
    Clock(Reading),
    /// A standby passes on a site's answer to a lookup.
    Found(SiteId, Found),
    /// About a standby's mirror of the ledgers.
    Mirror(Mirroring),
    /// Says nothing. It has this connection dialed before it is needed, and again if it has died.
    KeepOpen(Lane),
}

impl PeerMessage {
    /// The connection that it takes.
    pub fn lane(&self) -> Lane {
        match self {
            Self::Mirror(message) => message.lane,
            Self::KeepOpen(lane) => *lane,
            Self::Up(site, ..) | Self::Down(site, _) | Self::Found(site, _) => Lane::relaying(*site),
            Self::LeaderHeartbeat { .. } | Self::Ping(_) | Self::Clock(_) => Lane::MAIN,
        }
    }
}

/// What a standby knows of a report from the way that it came.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Relayed {
    /// When the site sent it, if it came with a reading of the site's clock. That shows a process to be running even
    /// while its disk hangs.
    pub sent: Option<Tick>,
}
