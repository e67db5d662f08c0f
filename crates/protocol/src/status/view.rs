//! What the leader knows between changes. None of it is durable.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::timing::{MAX_SKEW_MS, READ_LEASE_MS};
use crate::{AlertId, Caveat, CoordinatorId, Epoch, InputHealth, KeySet, LogId, Reason, SiteId, Term, Tick};

/// The read lease: the leader's promise that the stored statuses are still right.
#[derive(Clone, Debug, PartialEq)]
pub struct View {
    /// Who says so.
    pub leader: CoordinatorId,
    /// In which term.
    pub term: Term,
    /// The last committed change. A replica whose copy of the store is older cannot serve statuses.
    /// It is of an earlier term while this one has had no change.
    pub epoch: Epoch,
    /// The read lease holds until this instant, which is never after a site's lease that it rests on. Some rules
    /// may [outlast it](Self::at).
    pub until_unix_ms: u64,
    /// The sites that are missing now.
    pub missing: Vec<SiteId>,
    /// The sites that have been away for maintenance within the last 3 s. A new leader dates no wait back to then.
    pub lately_excluded: Vec<SiteId>,
    /// The rules that have a status.
    pub rules: Vec<RuleView>,
}

impl View {
    /// What is left of it at an instant of the fleet's time, without the rules that have lapsed.
    pub fn at(self: &Arc<Self>, unix_ms: u64) -> Option<Arc<Self>> {
        let Some(past_ms) = unix_ms.checked_sub(self.until_unix_ms) else { return Some(self.clone()) };
        let more_ms = self.rules.iter().map(|rule| rule.extra_ms).filter(|ms| *ms > past_ms).min()?;
        let mut rest = Self::clone(self);
        rest.rules.retain(|rule| rule.extra_ms > past_ms);
        rest.rules.iter_mut().for_each(|rule| rule.extra_ms -= more_ms);
        rest.until_unix_ms = rest.until_unix_ms.saturating_add(more_ms);
        Some(Arc::new(rest))
    }

    /// Whether the leader certainly gave this lease after an instant of the fleet's time.
    ///
    /// Its epoch is then at least that of every change that the leader had sent to the store by that instant. A store
    /// can lose changes only when it elects, so a replica that holds a lease from after the last election knows of any
    /// that another replica may have served. See `a_standby_that_missed_a_commit_which_the_store_forgot_serves_nothing_older`.
    pub fn was_granted_after(&self, unix_ms: u64) -> bool {
        self.until_unix_ms >= unix_ms + READ_LEASE_MS + MAX_SKEW_MS
    }
}

/// A read lease on one key of a rule, which the leader may give while the rule itself has none.
#[derive(Clone, Debug, PartialEq)]
pub struct KeyLease {
    /// It has only that rule.
    pub view: View,
    /// What the key's stored status must say to be served: whether it is SAFE or FIRING, and not UNCERTAIN…
    pub is_certain: bool,
    /// …and whether it fires, or its partial finding does.
    pub is_across: bool,
}

/// How a rule is being watched.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Mode {
    /// Sites check a safe zone, and are silent.
    #[default]
    Zone,
    /// Sites send their sums unasked.
    Pushing,
}

/// An exact value.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Point {
    /// The tick of its cut.
    pub tick: Tick,
    /// The value over the sites in that cut.
    pub value: f64,
    /// Whether that cut may leave out input.
    pub is_partial: bool,
}

/// One rule, between changes.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct RuleView {
    /// The rule's name.
    pub name: String,
    /// Every site that is present has confirmed its checks through this tick: the age of the evidence.
    pub checked_through: Tick,
    /// Why it is uncertain now, which may differ from why it became so.
    pub reason: Option<Reason>,
    /// Every cause that keeps it from being SAFE, each with one of the sites that have it. No decision reads these.
    pub reasons: Vec<Reason>,
    /// Those of the rule's own sites that are missing now.
    pub missing: Vec<SiteId>,
    /// Those of the rule's own sites that are away for maintenance now.
    pub excluded: Vec<SiteId>,
    /// For a keyed rule, one site of each region whose groups are uncertain. A region is the sites that agree on the labels
    /// in the rule's `by`.
    pub doubted: Vec<SiteId>,
    /// The regions among those in which only some keys are uncertain.
    pub unwatched: Option<Unwatched>,
    /// Those of these regions that watch some of the keys which others do not, each with its own list.
    pub unwatched_by_region: Vec<Unwatched>,
    /// The value at the latest cut.
    pub exact: Option<Point>,
    /// The value over each site's newest known sums, which may be a lease old.
    pub estimate: Option<f64>,
    /// How it is being watched.
    pub mode: Mode,
    /// Whether unseen sites alone have kept one of its alerts from paging for a lease.
    pub unconfirmed: bool,
    /// The sites that are away, or lack input, among those that such alerts count. Only the leader's own view has them.
    pub unseen: Vec<SiteId>,
    /// What lets the next leader go on serving the rule's statuses while it takes its first round.
    pub handover: Option<Handover>,
    /// For how long it may be served after the end of its view, which comes as the first rule lapses.
    pub extra_ms: u64,
}

/// For how long a rule's stored statuses are right, whatever reports the leader has yet to read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Handover {
    /// An instant of the fleet's time.
    pub until_unix_ms: u64,
    /// A digest of the rules and the fleet, and of the sites' processes and the doubts in each scope that lacks no site.
    pub circumstances: u64,
    /// The rule's changes up to this epoch are all that those circumstances call for.
    pub epoch: Epoch,
    /// Whether this leader has it from an earlier one. The rule's last change may then be of an earlier term.
    pub is_inherited: bool,
}

/// The keys of a rule that a flood has left unwatched.
#[derive(Clone, Debug, PartialEq)]
pub struct Unwatched {
    /// The rule's fingerprint. A list of one region's has [`Self::id_in_region`] instead.
    pub rule: u64,
    /// One site of each region in which all other keys are watched, unless they are too long, and nothing else is in doubt.
    pub regions: Vec<SiteId>,
    /// The keys, of all regions together. A new leader goes on from them.
    pub keys: KeySet,
}

impl Unwatched {
    /// What tells one region's list from the rule's others, so that a link can send only its changes.
    pub fn id_in_region(rule: u64, site: SiteId) -> u64 {
        rule.wrapping_add(u64::from(site.0) + 1)
    }
}

impl RuleView {
    /// Whether the statuses are those of an earlier leader.
    pub fn is_inherited(&self) -> bool {
        self.handover.is_some_and(|it| it.is_inherited)
    }

    /// The keys that are not watched in the region that `site` names, if the view is of the rule with this fingerprint.
    pub fn unwatched_in(&self, rule: u64, site: SiteId) -> Option<&KeySet> {
        let own = self.unwatched_by_region.iter().find(|it| it.regions == [site]);
        self.unwatched.as_ref().filter(|it| it.rule == rule).map(|all| &own.unwrap_or(all).keys)
    }
}

/// Where a list of a rule's groups goes on. The default is its start.
#[derive(Clone, Copy, Debug, Default)]
pub struct GroupCursor {
    pub(crate) scope: usize,
    pub(crate) key: usize,
}

/// The latest sums of one group, which the leader holds without having to ask.
#[derive(Clone, Debug, PartialEq)]
pub struct GroupView {
    /// The group, and its rule.
    pub id: AlertId,
    /// The last tick of the window.
    pub tick: Tick,
    /// The sums over the group's sites that were at hand.
    pub sums: Vec<i128>,
    /// Whether those are all of the group's records, with nothing in doubt since.
    pub is_whole: bool,
    /// The group's sites that they leave out.
    pub lacking: Vec<SiteId>,
    /// For a group of site labels alone, the value over each site's newest known sums, which may be a lease old.
    pub estimate: Option<f64>,
}

/// One site, as the leader sees it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SiteView {
    /// The site.
    pub site: SiteId,
    /// Whether cuts and proofs cover it.
    pub present: bool,
    /// Whether a second process with its name has been running lately.
    pub duplicate: bool,
    /// Whether it says that it has lost input, or cannot take any. A rule gives only one reason, which may hide this.
    pub fault: Option<Caveat>,
    /// The last tick of the input that it is known to have lost.
    pub lost_through: Option<Tick>,
    /// Whether it has turned away most of the last 10 s's records as late.
    #[serde(default)]
    pub is_mostly_late: bool,
    /// The time since its last valid message, if this leader has had one.
    pub silent_ms: Option<u64>,
    /// How far its last message's tick was behind the leader's clock; negative if ahead.
    pub lag_ms: Option<i64>,
    /// The standby that relays for it, if the leader cannot reach it.
    pub via: Option<CoordinatorId>,
    /// That of the process which speaks for it, or 0. Only the leader itself knows it.
    #[serde(skip)]
    pub incarnation: u64,
    /// Its log.
    pub log: Option<LogId>,
    /// Its last known position in that log.
    pub position: u64,
    /// The records in its window at its last known sums, for the rule that counts most. A keyed rule knows only roughly.
    pub records: u64,
    /// How many it takes a second, by the rule that counts them fastest. Each rule's count is over its own window.
    #[serde(default)]
    pub records_per_s: f64,
    /// How its input was faring at its last report, if this leader has had one.
    pub input: Option<InputHealth>,
    /// Its in-sync set, if it is a pair.
    #[serde(default)]
    pub pair: Option<crate::pair::InSyncSet>,
}

impl SiteView {
    /// That of a site of which nothing has been heard.
    pub fn unheard(site: SiteId) -> Self {
        Self {
            site,
            present: false,
            duplicate: false,
            fault: None,
            lost_through: None,
            is_mostly_late: false,
            silent_ms: None,
            lag_ms: None,
            via: None,
            incarnation: 0,
            log: None,
            position: 0,
            records: 0,
            records_per_s: 0.0,
            input: None,
            pair: None,
        }
    }

    /// What is wrong with its input, if that keeps every rule that it counts for from being SAFE.
    pub fn input_fault(&self) -> Option<Reason> {
        let incomplete = self.fault.clone().map(|caveat| Reason::Incomplete(self.site, caveat));
        incomplete.or((self.present && self.is_mostly_late).then_some(Reason::LateRecords(self.site)))
    }
}
