//! What the checker finds: which promises were broken, how badly, and how much it had to go on.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};

/// What the product promises. Each 3 s is longer for a rule with `for` or `keep_firing_for`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    /// 1: a crossing that lasts 3 s while all sites are reachable fires within those 3 s.
    AlertInTime,
    /// 2: acknowledged input is counted, once.
    InputKept,
    /// 3: epochs rise, and no client sees one go backward.
    EpochsRise,
    /// 4: with a site unreachable past its lease, the status is UNCERTAIN.
    UncertainPastLease,
    /// 5: every finding names the consistent cut that it was computed from.
    ConsistentCut,
    /// Every finding is on the true side at its cut.
    TrueAtCut,
    /// A recovery that lasts 3 s is reported within 3 s.
    RecoveryInTime,
    /// A healthy fleet with data is never UNCERTAIN, and one without data always is.
    UncertainOnlyWithCause,
    /// With sites missing, the side that the rest are on is reported within 3 s.
    PartialInTime,
    /// No alert fires before its `for` is over, or recovers before its `keep_firing_for` is.
    NeverSooner,
    /// A wait goes on for as long as every finding is across, through missing sites and through edits.
    WaitGoesOn,
    /// Nothing is SAFE that is not being watched.
    NeverSafeWhileBlind,
    /// An alert that fires goes on until its incident is over, whatever is edited.
    IncidentLasts,
    /// No finding undoes another on an older cut, whatever is edited and whoever leads.
    CutsInOrder,
    /// An honest site sends no report that a coordinator must refuse for its size.
    ReportsFit,
    /// Each incident is paged once, and gives way to another only by rule 7.
    OnePage,
    /// Rule 2: nothing pages unless its seen and its filled value are across.
    NoFalsePage,
    /// Rules 2 and 7: each such crossing pages by its deadline, whichever sites come and go.
    PageInTime,
    /// Rules 5 and 6: a page ends once both values are back and no site holds it.
    PageResolves,
    /// Rule 7: a page is held just when its seen value has been back for a lease.
    HeldWhenBack,
    /// Rule 9: a rule is unconfirmed just while unseen sites have kept a crossing from paging for a lease.
    Unconfirmed,
    /// While no site's sums change, no absence, takeover or edit opens a page.
    NoneOpensWhileStill,
    /// Nor does any of those end one.
    NoneEndsWhileStill,
    /// A query's rows are exact for the sites that it says it has, and what it calls proved is the true top.
    QueryTrue,
    /// A query leaves out no site that nothing is wrong with.
    QueryAnswered,
}

impl Promise {
    /// Whether it is judged by comparing the ticks of the input with the clients' clocks.
    pub(super) fn needs_the_true_time(self) -> bool {
        use Promise::*;
        matches!(
            self,
            AlertInTime
                | RecoveryInTime
                | PartialInTime
                | UncertainOnlyWithCause
                | IncidentLasts
                | NoFalsePage
                | PageInTime
                | PageResolves
                | HeldWhenBack
                | Unconfirmed
        )
    }
}

/// How badly a promise was broken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Severity {
    /// Clients were told something untrue, or lateness outlasted its fault by a lease.
    Wrong,
    /// They got a 503, or UNCERTAIN, where they were owed more.
    Late,
}

/// One broken promise.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Broken {
    /// Which.
    pub promise: Promise,
    /// How badly.
    pub severity: Severity,
    /// From when.
    pub at_ms: u64,
    /// For how long. It is 0 for something that happens at an instant, such as an epoch out of order.
    pub lasted_ms: u64,
    /// What was seen, and what should have been.
    pub evidence: String,
}

impl Broken {
    pub(super) fn new(promise: Promise, severity: Severity, when_ms: Range<u64>, evidence: String) -> Self {
        let lasted_ms = when_ms.end.saturating_sub(when_ms.start);
        Self { promise, severity, at_ms: when_ms.start, lasted_ms, evidence }
    }
}

impl fmt::Display for Severity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(if *self == Self::Wrong { "wrong" } else { "late" })
    }
}

impl fmt::Display for Broken {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { promise, severity, at_ms, lasted_ms, evidence } = self;
        write!(f, "{promise:?} at {at_ms}, {severity} for {lasted_ms} ms: {evidence}")
    }
}

/// Why an answer may be late although every site can be reached. Each is a row of `docs/reference/edge-cases.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Excuse {
    /// The store does not answer, or has gone backward.
    Store,
    /// Two coordinators were lost within 3 s, or most of them are.
    Coordinators,
    /// A coordinator's packets take longer than the timing model allows.
    SlowCoordinator,
    /// A site's disk hangs.
    SlowDisk,
    /// The rule is new or redefined, and its sites are filling its window.
    NewRule,
    /// Every one of the rule's sites is in doubt, so that a finding may have none.
    OnlySites,
}

/// How much there was to judge. Ticks are counted once for each rule.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counts {
    /// The ticks at which all of a rule's sites had been reachable for 3 s.
    pub reachable_ticks: u64,
    /// Those of them at which it was allowed to be late, by the reason.
    pub excused_ticks: BTreeMap<Excuse, u64>,
    /// The alerts whose 3 s overlapped the loss of a leader and the takeover that followed.
    pub alerts_in_failover: u64,
    /// The changes that fell due under random loss. Each that was late is one of them.
    pub owed_under_loss: u64,
    /// How often the old status was served while one of those was late, and not a 503 or UNCERTAIN.
    #[serde(default)]
    pub stale_under_loss: u64,
    /// The answers about single groups that were judged.
    pub lookups_checked: u64,
    /// The pages that were judged.
    pub pages_checked: u64,
    /// The incidents that those were about.
    pub incidents_checked: u64,
    /// The rules that were owed the ticket of rule 9.
    #[serde(default)]
    pub tickets_checked: u64,
    /// The alerts that were judged while their data stood still.
    #[serde(default)]
    pub still_alerts: u64,
    /// The answers to queries and previews.
    #[serde(default)]
    pub queries_answered: u64,
    /// Those that were found to be true. One that owns up to flawed input is not judged.
    #[serde(default)]
    pub queries_checked: u64,
}

impl Counts {
    /// The part of the time with all sites reachable in which an answer was allowed to be late.
    pub fn excused_part(&self) -> f64 {
        self.part_of_reachable(self.excused_ticks.values().sum())
    }

    fn part_of_reachable(&self, ticks: u64) -> f64 {
        ticks as f64 / self.reachable_ticks.max(1) as f64
    }

    fn add(&mut self, other: Self) {
        self.reachable_ticks += other.reachable_ticks;
        for (excuse, ticks) in other.excused_ticks {
            *self.excused_ticks.entry(excuse).or_default() += ticks;
        }
        self.alerts_in_failover += other.alerts_in_failover;
        self.owed_under_loss += other.owed_under_loss;
        self.stale_under_loss += other.stale_under_loss;
        self.lookups_checked += other.lookups_checked;
        self.pages_checked += other.pages_checked;
        self.incidents_checked += other.incidents_checked;
        self.tickets_checked += other.tickets_checked;
        self.still_alerts += other.still_alerts;
        self.queries_answered += other.queries_answered;
        self.queries_checked += other.queries_checked;
    }
}

impl fmt::Display for Counts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            "{} alerts were owed during a failover; {} answers about single groups and {} pages of {} incidents were judged",
            self.alerts_in_failover, self.lookups_checked, self.pages_checked, self.incidents_checked
        )?;
        if self.stale_under_loss > 0 {
            writeln!(
                f,
                "under loss, an old status was served past its deadline {} times",
                self.stale_under_loss
            )?;
        }
        if self.tickets_checked > 0 {
            writeln!(
                f,
                "{} rules were owed a ticket for a crossing that could not page",
                self.tickets_checked
            )?;
        }
        if self.queries_answered > 0 {
            writeln!(
                f,
                "{} of {} answers to queries were judged true",
                self.queries_checked, self.queries_answered
            )?;
        }
        if self.still_alerts > 0 {
            writeln!(f, "{} alerts were judged while their data stood still", self.still_alerts)?;
        }
        write!(
            f,
            "with all sites reachable, lateness was excused {:.1}% of the time",
            100.0 * self.excused_part()
        )?;
        let mut separator = ":";
        self.excused_ticks.iter().try_for_each(|(excuse, ticks)| {
            let percent = 100.0 * self.part_of_reachable(*ticks);
            write!(f, "{} {excuse:?} {percent:.1}%", std::mem::replace(&mut separator, ","))
        })
    }
}

/// What the checker found.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Verdict {
    /// The broken promises, the earliest first.
    pub broken: Vec<Broken>,
    /// The deadlines that were missed under random loss. Only their [rate](super::LossRate) can break a promise.
    pub late_under_loss: Vec<Broken>,
    /// From the end of a crossing's first tick until a client held FIRING, with all sites reachable.
    pub alert_delays_ms: Vec<u64>,
    /// The same, for recoveries that were due within 3 s.
    pub recovery_delays_ms: Vec<u64>,
    /// The same, for crossings of the rest while sites are missing.
    pub partial_delays_ms: Vec<u64>,
    /// The same for alerts and partial findings of rules with `for`, which none of the other lists has.
    pub waited_delays_ms: Vec<u64>,
    /// How many cuts were recomputed.
    pub cuts_checked: u64,
    /// How many could not be, because the ledger had not kept the sums of the sites that they left out.
    pub cuts_unjudged: u64,
    /// At how many ticks, over all alerts, only one status was allowed.
    pub ticks_checked: u64,
    /// How much else there was to judge.
    pub counts: Counts,
}

impl Verdict {
    /// The first wrong answer, or else the first late one.
    pub fn worst(&self) -> Option<&Broken> {
        self.broken.iter().min_by_key(|broken| broken.severity)
    }

    /// Adds what was found elsewhere.
    pub fn add(&mut self, other: Self) {
        self.broken.extend(other.broken);
        self.late_under_loss.extend(other.late_under_loss);
        self.alert_delays_ms.extend(other.alert_delays_ms);
        self.recovery_delays_ms.extend(other.recovery_delays_ms);
        self.partial_delays_ms.extend(other.partial_delays_ms);
        self.waited_delays_ms.extend(other.waited_delays_ms);
        self.cuts_checked += other.cuts_checked;
        self.cuts_unjudged += other.cuts_unjudged;
        self.ticks_checked += other.ticks_checked;
        self.counts.add(other.counts);
    }

    /// Notes a wrong answer, and from when until when clients had it.
    pub(super) fn wrong(&mut self, promise: Promise, when_ms: Range<u64>, evidence: String) {
        self.broken.push(Broken::new(promise, Severity::Wrong, when_ms, evidence));
    }

    /// Notes any other broken promise.
    pub(super) fn late(&mut self, promise: Promise, when_ms: Range<u64>, evidence: String) {
        self.broken.push(Broken::new(promise, Severity::Late, when_ms, evidence));
    }

    /// Notes a deadline that was missed under random loss.
    pub(super) fn late_in_loss(&mut self, promise: Promise, when_ms: Range<u64>, evidence: String) {
        self.counts.owed_under_loss += 1;
        self.late_under_loss.push(Broken::new(promise, Severity::Late, when_ms, evidence));
    }

    pub(super) fn sort(&mut self) {
        for list in [&mut self.broken, &mut self.late_under_loss] {
            list.sort_by(|a, b| (a.at_ms, &a.evidence).cmp(&(b.at_ms, &b.evidence)));
        }
    }
}
