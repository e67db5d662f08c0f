//! What sites and coordinators say to each other. Callers carry these without looking inside.
//!
//! Both sides send state, not events, so any message may be repeated. Whatever the other side is not
//! waiting for is acknowledged; whatever it is waiting for, it asks for again.

use std::sync::{Arc, OnceLock};

use safezone_zones::{Condition, Zone};
use serde::{Deserialize, Serialize};

use crate::clock::Reading;
use crate::timing::Distance;
use crate::{Caveat, CoordinatorId, InputHealth, LogId, SiteId, Span, Term, Tick, View};

/// A rule's place in the rule set that a message names by its digest.
pub type RuleIndex = usize;

/// From a coordinator to a site.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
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
}

/// Brings a site up to the leader's plan.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Order {
    /// Who orders.
    pub leader: CoordinatorId,
    /// In which term.
    pub term: Term,
    /// False from a candidate, whose asks are answered but who is not yet followed.
    pub claimed: bool,
    /// How far apart the coordinators are, which sets the beat for the whole term.
    pub distance: Distance,
    /// The digest of the running rules.
    pub rules_digest: u64,
    /// Their source, for a site that is not known to have them.
    pub rules: Option<Arc<str>>,
    /// The version of the plan. It counts from 1 in each term.
    pub version: u64,
    /// The version that `directives` are the changes from.
    pub since: u64,
    /// How to watch each rule that has changed.
    pub directives: Vec<(RuleIndex, Directive)>,
    /// The sums that cuts are waiting for.
    pub asks: Vec<(Tick, RuleIndex)>,
    /// Whether to answer at once, with every floor.
    pub probe: bool,
    /// What the leader has found wrong with the site's log.
    pub repair: Option<LogRepair>,
}

/// What a site must put right after its log has lost input.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogRepair {
    /// The process that showed the loss. Another with the same name may have a sound copy of the same log.
    pub incarnation: u64,
    /// A log that was found rolled back, and needs a new id.
    pub renew: Option<LogId>,
    /// The site's input up to this tick was found to be lost, and it has not said so itself.
    pub lost_through: Option<Tick>,
}

/// How a site is to watch one rule.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Directive {
    /// Send the sums at every beat.
    Pace,
    /// Keep a floor under the margin.
    Watch(Arc<Reference>, Share),
}

/// A site's share of a reference, in units of 2^-32, so that shares add up exactly.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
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
#[derive(Debug, Serialize, Deserialize)]
pub struct Reference {
    /// The version of the plan that brought it in.
    pub version: u64,
    /// The beat at which sites state their first floors.
    pub anchor: Tick,
    /// The fleet's sums as the leader last knew them. They need not be those of any one tick.
    pub sums: Vec<i128>,
    /// The distance to the limit that sites may count on, for each unit of share.
    pub slack: f32,
    /// Derived once in each process.
    #[serde(skip)]
    pub(crate) zone: OnceLock<Option<Zone>>,
}

impl Reference {
    pub(crate) fn zone(&self, condition: &Condition) -> Option<&Zone> {
        let fits = self.sums.len() == condition.dims();
        self.zone.get_or_init(|| fits.then(|| condition.zone(&self.sums)).flatten()).as_ref()
    }
}

impl PartialEq for Reference {
    fn eq(&self, other: &Self) -> bool {
        (self.version, self.anchor, &self.sums, self.slack)
            == (other.version, other.anchor, &other.sums, other.slack)
    }
}

/// From a site to a coordinator.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FromSite {
    /// Nearly always this.
    Report(Report),
    /// A reading of its clocks for the coordinator at the other end of the link, and perhaps a report.
    Clock(Reading, Option<Report>),
}

/// Everything that a site says. A heartbeat is a report with no samples and no floors.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// The process that speaks.
    pub process: Process,
    /// The highest term that it knows.
    pub term: Term,
    /// The digest of the rules that it follows.
    pub rules_digest: u64,
    /// Its last sealed tick. Every floor held at every beat up to it.
    pub through: Tick,
    /// Its log.
    pub log: LogId,
    /// Its position in that log at `through`.
    pub position: u64,
    /// How its input was faring at `through`. A change in this is never a reason to send a report.
    pub input: InputHealth,
    /// The rules whose sums are incomplete at `through`.
    pub caveats: Vec<(RuleIndex, Caveat)>,
    /// Its parts of cuts.
    pub samples: Vec<Sample>,
    /// What it promises the leader. Absent from an answer to anyone else.
    pub standing: Option<Standing>,
}

/// One run of a site.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Process {
    /// Random, and new with each start.
    pub incarnation: u64,
    /// When it started.
    pub boot_tick: Tick,
    /// The last position that it recovered from its log.
    pub boot_position: u64,
}

/// One site's part of one rule's cut.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sample {
    /// The rule.
    pub rule: RuleIndex,
    /// The cut's tick.
    pub tick: Tick,
    /// The batches in the window.
    pub span: Option<Span>,
    /// Their sums.
    pub sums: Vec<i128>,
    /// Why they are incomplete, if they are.
    pub caveat: Option<Caveat>,
}

/// A site's promises: to keep its floors or say so, and to speak again by a certain beat.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Standing {
    /// Counts this process's reports, so that a lost one is noticed.
    pub number: u64,
    /// Whether `floors` holds every floor, or only those that are new since the last report.
    pub complete: bool,
    /// Whether the leader was not expecting this, and must acknowledge it.
    pub wants_ack: bool,
    /// The version of the plan that the site follows.
    pub version: u64,
    /// The beat by which it will speak again.
    pub next_due: Tick,
    /// Its floors.
    pub floors: Vec<Floor>,
}

/// A site's promise that at every beat `n`, `φ(share · reference + sums(n) − base) ≥ self.at(n)`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Floor {
    /// The rule.
    pub rule: RuleIndex,
    /// The version of the reference.
    pub reference: u64,
    /// The tick at which it was stated.
    pub from: Tick,
    /// The site's sums at that tick, from which its drift is measured.
    pub base: Vec<i128>,
    /// The floor at that tick.
    pub level: f32,
    /// How it goes on from there. A flat floor has none.
    pub course: Option<Course>,
}

/// How a floor, and the margin above it, move with each tick.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Course {
    /// The floor's slope: a promise.
    pub slope: f32,
    /// How much of the margin's slope is expected to move the value: a guess.
    pub trend: f32,
}

impl Floor {
    /// The floor at a tick.
    pub fn at(&self, tick: Tick) -> f64 {
        let slope = self.course.map_or(0.0, |course| f64::from(course.slope));
        f64::from(self.level) + slope * tick.since(self.from) as f64
    }
}

/// What one coordinator knows of the leader. From it another can tell whether the leader is gone or only out of
/// its own reach, and how far apart the two are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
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
}

/// Returns a ping's time to its sender, as an RTCP receiver report does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Echo {
    /// That ping's `sent_ms`.
    pub sent_ms: u64,
    /// How long ago it arrived.
    pub held_ms: u64,
}

/// Between coordinators.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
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
    Up(SiteId, Report),
    /// A standby is to pass this on to a site.
    Down(SiteId, ToSite),
    /// A reading of its clocks.
    Clock(Reading),
}
