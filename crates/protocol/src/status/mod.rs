//! What clients are told, and the evidence for it.

pub mod blame;
pub(crate) mod incident;
pub(crate) mod progress;
pub(crate) mod scope_status;
pub(crate) mod view;

use std::fmt;
use std::mem::{Discriminant, discriminant};
use std::sync::Arc;

use safezone_rules::table::OwnLimit;
use safezone_rules::{GroupKey, Rule};
use safezone_zones::Undefined;
use serde::{Deserialize, Serialize};

use crate::{Caveat, Epoch, Incident, LogId, ScopeStatus, SiteId, Span, Tick};

/// One group of a rule: the names in its `by`, as written there, each with its value. It is empty for the rule itself.
/// Its changes, its state and the tables that hold those share one copy.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Group(pub Arc<[(String, String)]>);

impl Group {
    /// Whether this stands for the rule itself.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether the other goes by the same names.
    pub fn has_names_of(&self, other: &Self) -> bool {
        self.0.iter().map(|(name, _)| name).eq(other.0.iter().map(|(name, _)| name))
    }

    /// For a group of `rule`: its key if the rule is keyed, and the labels that its sites have in common.
    pub fn split(&self, rule: &Rule) -> (Option<GroupKey>, Self) {
        let (fields, labels): (Vec<_>, Vec<_>) =
            rule.by.iter().zip(self.0.iter()).partition(|(entry, _)| entry.field().is_some());
        let key = rule.is_keyed().then(|| GroupKey::new(fields.iter().map(|(_, (_, value))| value)));
        (key, Self(labels.into_iter().map(|(_, label)| label.clone()).collect()))
    }
}

/// Shows `{customer="acme"}`, or nothing for the rule itself. Values come from outside, so they are escaped.
impl fmt::Display for Group {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.is_empty() {
            return Ok(());
        }
        let labels: Vec<_> = self.0.iter().map(|(name, value)| format!("{name}={value:?}")).collect();
        write!(f, "{{{}}}", labels.join(", "))
    }
}

/// Names one alert: a rule, or one group of a rule.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct AlertId {
    /// The rule's name.
    pub rule: String,
    /// The group, which is empty for the rule itself.
    pub group: Group,
}

impl AlertId {
    /// The alert of a rule itself. It sorts before the alerts of that rule's groups.
    pub fn of_rule(rule: impl Into<String>) -> Self {
        Self { rule: rule.into(), group: Group::default() }
    }
}

impl fmt::Display for AlertId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}{}", self.rule, self.group)
    }
}

/// The inputs of one site at a cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inputs {
    /// The site.
    pub site: SiteId,
    /// Its log.
    pub log: LogId,
    /// The batches in the window, if any.
    pub span: Option<Span>,
}

/// The inputs of many sites at one and the same tick. Rules with the same window share one, and so do their groups.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    /// The last tick of the window.
    pub tick: Tick,
    /// The version of the fleet that was asked.
    pub fleet_version: u64,
    /// The sites that it covers, by id.
    pub inputs: Vec<Inputs>,
    /// The sites that it leaves out because they are away for maintenance.
    pub excluded: Vec<SiteId>,
}

impl Cut {
    /// Whether it has a site's inputs.
    pub fn covers(&self, site: SiteId) -> bool {
        self.inputs.binary_search_by_key(&site, |inputs| inputs.site).is_ok()
    }
}

/// How far one site moved a value.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Mover {
    /// The site.
    pub site: SiteId,
    /// The value, less what it would be had this site's sums stayed as they were at `Decision::moved_since`.
    pub moved_by: f64,
    /// The value over this site's sums alone, if they have one.
    pub own_value: Option<f64>,
    /// Those sums. They are empty in a change that an earlier release stored.
    pub sums: Vec<i128>,
}

/// How far the sites of one region moved a value.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RegionMover {
    /// The value of those sites' `region` label.
    pub region: String,
    /// The value, less what it would be had their sums stayed as they were at `Decision::moved_since`.
    pub moved_by: f64,
    /// The value over their sums alone, if they have one.
    pub own_value: Option<f64>,
    /// Those sums, as for a site.
    pub sums: Vec<i128>,
}

/// The sites that moved a value the same way as those that are named, but less.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OtherMovers {
    /// How many they are.
    pub sites: u32,
    /// How many of them are across by themselves.
    pub across: u32,
}

/// A value, and the cut that it was computed from.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Decision {
    /// The exact value at the cut. A grouped rule's own status has none, nor has a group whose value is undefined.
    pub value: Option<f64>,
    /// Whether the alert fires over these inputs, with `for`, `keep_firing_for` and `recover_at` applied.
    pub across: bool,
    /// The inputs.
    pub cut: Arc<Cut>,
    /// Whether the sites were compared with each other. If not, the lack of movers says nothing about them.
    pub compares_sites: bool,
    /// The sites that moved the value most, the strongest first.
    pub movers: Vec<Mover>,
    /// Those that did not fit in that list.
    #[serde(default)]
    pub other_movers: OtherMovers,
    /// The regions that moved it most, the strongest first.
    pub regions: Vec<RegionMover>,
    /// The earlier cut that movers are measured from. With none, a site is compared with its absence.
    pub moved_since: Option<Tick>,
    /// The sums that the value was computed from, added up over the cut's sites.
    pub sums: Vec<i128>,
    /// The same sums at `moved_since`.
    pub earlier_sums: Option<Vec<i128>>,
    /// What it says of keys that it has no sums for.
    #[serde(default)]
    pub unseen: Option<Unseen>,
    /// The limit that its key was judged by, unless that is the rule's.
    #[serde(default)]
    pub limit: Option<OwnLimit>,
}

/// Why a keyed rule's finding does not follow from sums alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Unseen {
    /// It is the rule's own, and some groups were not watched, or their totals were withheld. Any of those may be across, so it claims nothing for the rule.
    /// Its cut is there for the calm keys, whose SAFE must name one.
    UnwatchedKeys,
    /// No site remembers its key. So that is not across, even if a key with no records would be.
    ForgottenKey,
}

impl Decision {
    /// Whether it says on which side its own alert is.
    pub fn has_side(&self) -> bool {
        self.unseen != Some(Unseen::UnwatchedKeys)
    }
}

/// Why a status is uncertain.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reason {
    /// Sites are past their lease, or missed a cut's deadline.
    MissingSites,
    /// Two processes claim this site's name.
    DuplicateSite(SiteId),
    /// This site's sums are incomplete. Others' may be too.
    Incomplete(SiteId, Caveat),
    /// The statistic has no value.
    Undefined(Undefined),
    /// The rule selects no site.
    NoSites,
    /// All of its sites are away for maintenance.
    Maintenance,
    /// This site has turned away most of the last 10 s's records as late. Others may have too.
    LateRecords(SiteId),
    /// Records reach this site that lack the fields in the rule's `by`, or one that they used to have, and no site has one with them.
    NoKeys(SiteId),
    /// The group's key is longer than the rule's `max_key_bytes`.
    KeyTooLong,
    /// This site has followed an edit of the rules or the fleet that the store has lost. Others may have too.
    StoreBehind(SiteId),
    /// The alert may have fired and not yet recovered, and the store cannot say: it is from before a long time with no
    /// leader, or has gone backward.
    UnknownPast,
    /// The table that it takes its limits from does not exist, and it has no default.
    NoTable,
    /// The rule has been removed. Such a change only ends an incident, and is never in force.
    RuleRemoved,
    /// The store holds a reason that a newer release wrote, and that this one does not know.
    Unrecognized,
}

/// A reason, less its site and field.
type ReasonKind = (Discriminant<Reason>, Option<Discriminant<Caveat>>);

impl Reason {
    /// That of a group which has its records and no value, and of its rule. It casts no doubt on any other group.
    pub const OUT_OF_DOMAIN: Self = Self::Undefined(Undefined::OutOfDomain);

    /// That of a gap in a site's sums.
    pub fn of_gap(site: SiteId, cause: &Caveat) -> Self {
        match cause {
            Caveat::LateRecords => Self::LateRecords(site),
            Caveat::AbsentField(name) if name.is_empty() => Self::NoKeys(site),
            cause => Self::Incomplete(site, cause.clone()),
        }
    }

    fn kind(&self) -> ReasonKind {
        (
            discriminant(self),
            if let Self::Incomplete(_, cause) = self { Some(discriminant(cause)) } else { None },
        )
    }

    /// The first of each kind among some.
    pub(crate) fn one_of_each_kind(all: impl Iterator<Item = Self>) -> Vec<Self> {
        let mut first = Vec::<Self>::new();
        for reason in all {
            if first.iter().all(|known| known.kind() != reason.kind()) {
                first.push(reason);
            }
        }
        first
    }

    /// The site that it names.
    pub fn site(&self) -> Option<SiteId> {
        match self {
            Self::DuplicateSite(site)
            | Self::Incomplete(site, _)
            | Self::LateRecords(site)
            | Self::StoreBehind(site)
            | Self::NoKeys(site) => Some(*site),
            _ => None,
        }
    }
}

/// Why an alert may have missed what would make it fire, although none of its sites is in doubt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BlindSpot {
    /// There was no room for its key, which this site is named for.
    Unwatched(SiteId),
    /// See [`Reason::UnknownPast`].
    UnknownPast,
    /// See [`Reason::StoreBehind`].
    StoreBehind(SiteId),
}

impl From<BlindSpot> for Reason {
    fn from(blind_spot: BlindSpot) -> Self {
        match blind_spot {
            BlindSpot::Unwatched(site) => Self::Incomplete(site, Caveat::TooManyGroups),
            BlindSpot::UnknownPast => Self::UnknownPast,
            BlindSpot::StoreBehind(site) => Self::StoreBehind(site),
        }
    }
}

/// A rule's status.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Status {
    /// The whole fleet's value is not across the limit.
    Safe(Decision),
    /// The whole fleet's value is across the limit.
    Firing(Decision),
    /// Neither can be said.
    Uncertain {
        /// Why not.
        reason: Reason,
        /// The sites that were missing when the status changed.
        missing: Vec<SiteId>,
        /// The finding over the data at hand.
        partial: Option<Decision>,
    },
}

/// A status, less the details that may move without a new epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Gist {
    Safe,
    Firing,
    /// With the kind of its reason, and whether its partial finding is across, if it has one.
    Uncertain(ReasonKind, Option<bool>),
}

impl Gist {
    /// That of a status with this reason, and a finding that is across or not. There is none with neither.
    pub fn of(reason: Option<&Reason>, across: Option<bool>) -> Option<Self> {
        let certain = across.map(|across| if across { Self::Firing } else { Self::Safe });
        reason.map(|reason| Self::Uncertain(reason.kind(), across)).or(certain)
    }

    pub fn is_uncertain(self) -> bool {
        matches!(self, Self::Uncertain(..))
    }

    /// Whether it is UNCERTAIN only because its statistic has no value.
    pub fn has_no_value(self) -> bool {
        Some(self) == Self::of(Some(&Reason::OUT_OF_DOMAIN), None)
    }

    /// Whether it fires, or its partial finding does.
    pub fn is_across(self) -> bool {
        matches!(self, Self::Firing | Self::Uncertain(_, Some(true)))
    }
}

impl Status {
    /// That of a change which only ends an incident of a rule that has been removed.
    pub const RULE_REMOVED: Self =
        Self::Uncertain { reason: Reason::RuleRemoved, missing: Vec::new(), partial: None };

    /// UNCERTAIN if there is a reason. Otherwise it is SAFE or FIRING, for which there must be a decision.
    pub(crate) fn of(reason: Option<Reason>, missing: &[SiteId], decision: Option<Decision>) -> Option<Self> {
        Some(match (reason, decision) {
            (Some(reason), partial) => Self::Uncertain { reason, missing: missing.to_vec(), partial },
            (None, Some(decision)) if decision.across => Self::Firing(decision),
            (None, decision) => Self::Safe(decision?),
        })
    }

    pub(crate) fn gist(&self) -> Gist {
        match self {
            Self::Safe(_) => Gist::Safe,
            Self::Firing(_) => Gist::Firing,
            Self::Uncertain { reason, partial, .. } => {
                Gist::Uncertain(reason.kind(), partial.as_ref().map(|it| it.across))
            }
        }
    }

    /// Whether it is UNCERTAIN for [`Reason::OUT_OF_DOMAIN`].
    pub fn is_out_of_domain(&self) -> bool {
        matches!(self, Self::Uncertain { reason, .. } if *reason == Reason::OUT_OF_DOMAIN)
    }

    /// The decision behind the status, whole or partial.
    pub fn decision(&self) -> Option<&Decision> {
        match self {
            Self::Safe(decision) | Self::Firing(decision) => Some(decision),
            Self::Uncertain { partial, .. } => partial.as_ref(),
        }
    }

    /// The same, to be changed.
    pub fn decision_mut(&mut self) -> Option<&mut Decision> {
        match self {
            Self::Safe(decision) | Self::Firing(decision) => Some(decision),
            Self::Uncertain { partial, .. } => partial.as_mut(),
        }
    }
}

/// One change of the status of a rule, or of one of its groups. A new leader restates every rule, so two in a row may be alike.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Change {
    /// Its place among all changes.
    pub epoch: Epoch,
    /// The rule's name.
    pub rule: String,
    /// The group, which is empty for the rule itself.
    pub group: Group,
    /// The version of the rule set that holds the rule's definition.
    pub rules_version: u64,
    /// When the leader decided it.
    pub at_unix_ms: u64,
    /// The new status.
    pub status: Status,
    /// The alert's incident, if it has one or this change ends it. A grouped rule itself has none.
    #[serde(default)]
    pub incident: Option<Incident>,
    /// The sites that a held incident waits for.
    #[serde(default)]
    pub holders: Vec<SiteId>,
    /// In the own change of a keyed rule, all of its scopes in the order of their labels. The same for a rule that is
    /// grouped by site labels alone, unless it is across: that finding rests on one scope's cut.
    #[serde(default)]
    pub scopes: Vec<ScopeStatus>,
}

/// What the kernel decides of a [`Change`].
#[derive(Clone, Debug)]
pub(crate) struct Verdict {
    pub status: Status,
    pub incident: Option<Incident>,
    pub holders: Vec<SiteId>,
    pub scopes: Vec<ScopeStatus>,
}

impl From<Status> for Verdict {
    fn from(status: Status) -> Self {
        Self { status, incident: None, holders: Vec::new(), scopes: Vec::new() }
    }
}

impl Change {
    /// The alert that changed.
    pub fn alert(&self) -> AlertId {
        AlertId { rule: self.rule.clone(), group: self.group.clone() }
    }

    /// Whether it leaves its alert with no incident, and with a finding that is back.
    pub fn is_calm(&self) -> bool {
        is_calm(&self.status, self.incident)
    }

    /// Its rule is removed by this version of the rules. If it ends an incident, it is kept, and now says only that.
    pub(crate) fn outlast_its_rule(&mut self, rules_version: u64) -> bool {
        (self.status, self.rules_version) = (Status::RULE_REMOVED, rules_version);
        self.incident.is_some_and(|it| !it.is_live())
    }

    /// The scope that has these labels, if this is a rule's own change and the rule has such sites.
    pub fn scope(&self, labels: &Group) -> Option<&ScopeStatus> {
        self.scopes.get(self.scopes.binary_search_by(|scope| scope.labels.cmp(labels)).ok()?)
    }
}

impl Verdict {
    /// See [`Change::is_calm`].
    pub fn is_calm(&self) -> bool {
        is_calm(&self.status, self.incident)
    }
}

fn is_calm(status: &Status, incident: Option<Incident>) -> bool {
    !incident.is_some_and(Incident::is_live) && status.decision().is_some_and(|it| !it.across)
}
