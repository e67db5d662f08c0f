//! What coordinators keep durably, and the two transactions that safety rests on.

mod alert_state;
mod alerts;
mod edit_check;
pub(crate) mod generation;
mod group_map;
mod judged_without;
pub(crate) mod lineage;
mod restore;
mod run;
mod state_row;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use safezone_rules::table::{Shard, Tables};
use safezone_rules::{GroupBy, Rule, RuleSet};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub use self::alert_state::{AlertState, Recovery, Track, Verdicts, Wait};
pub use self::alerts::Alerts;
pub use self::edit_check::{EditCheck, OpenIncidents, Refusal};
pub use self::group_map::GroupMap;
pub use self::judged_without::{JudgedWithout, Lack};
pub use self::run::{OfGroup, Row, Run};
pub use self::state_row::{OwnState, StateRow};
use crate::{
    AlertId, Change, CoordinatorId, Edition, Epoch, Group, KeySet, Lineage, LogId, Recall, SiteId, Term, Tick,
};

/// The sites that a whole cut must cover.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fleet {
    /// Rises with each change of membership, labels or maintenance.
    pub version: u64,
    /// Every site there has ever been. A site's id is its index.
    pub sites: Vec<Member>,
    /// When a site last joined, retired, or had its labels or its name changed. The leader sets it as it stores the fleet.
    /// Before this tick a group's value was that of other sites, so no wait may be dated back past it.
    #[serde(default)]
    pub regrouped: Tick,
    /// The sites that changed then, as they were before. A group that this did not touch goes by the next field.
    #[serde(default)]
    pub former: BTreeMap<SiteId, Member>,
    /// The same tick as [`Self::regrouped`], for the change before the last.
    #[serde(default)]
    pub regrouped_before: Tick,
}

/// One site, past or present.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// The name that it connects with.
    pub name: String,
    /// The names that it had before, beginning with the one that it joined under.
    #[serde(default)]
    pub former_names: Vec<String>,
    /// Whether it has left the fleet.
    pub retired: bool,
    /// What an operator has said about it, such as its region. Rules select and group sites by these.
    pub labels: BTreeMap<String, String>,
    /// Its leave to be away, which may have expired.
    pub maintenance: Option<Maintenance>,
    /// When that leave began. The leader sets it as it stores the fleet.
    #[serde(default)]
    pub excused_since: Tick,
    /// The last tick of each loss of input that an operator has accepted, by the version of the fleet that did so.
    #[serde(default)]
    pub accepted_losses: BTreeMap<u64, Tick>,
}

/// An operator's permission for a site to be away without making any rule UNCERTAIN.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Maintenance {
    /// When it expires.
    pub until_unix_ms: u64,
    /// Why the site may be away. It may be empty.
    pub reason: String,
}

impl Member {
    /// A site that has just joined.
    pub fn new(name: String) -> Self {
        Self {
            name,
            former_names: Vec::new(),
            retired: false,
            labels: BTreeMap::new(),
            maintenance: None,
            excused_since: Tick(0),
            accepted_losses: BTreeMap::new(),
        }
    }

    /// Gives it another name. The whole fleet is one record, so of many former names only the first and the latest stay.
    pub fn rename(&mut self, name: String) {
        const FORMER_NAMES_MAX: usize = 8;
        self.former_names.push(std::mem::replace(&mut self.name, name));
        if self.former_names.len() > FORMER_NAMES_MAX {
            self.former_names.remove(1);
        }
    }

    /// The names that it has had. The first never changes.
    pub fn names(&self) -> impl Iterator<Item = &String> {
        self.former_names.iter().chain([&self.name])
    }

    /// The tick through which its lost input had been given up, as of a version of the fleet.
    pub fn accepted_loss(&self, fleet_version: u64) -> Option<Tick> {
        self.accepted_losses.range(..=fleet_version).next_back().map(|(_, through)| *through)
    }

    /// The value of one of its labels. Unless an operator has set the label `name`, that is the site's own name.
    pub fn label(&self, name: &str) -> Option<&str> {
        self.labels.get(name).or((name == "name").then_some(&self.name)).map(String::as_str)
    }

    /// Whether it passes a rule's `sites`.
    pub fn is_selected_by(&self, rule: &Rule) -> bool {
        rule.sites.as_ref().is_none_or(|sites| sites.matches_with(|name| self.label(name)))
    }

    /// Its labels of those in a rule's `by`, if it counts for that rule. A site that lacks one of them does not count,
    /// just as a record that lacks a field does not.
    pub fn group_in(&self, rule: &Rule) -> Option<Group> {
        let label = |(entry, name): (&GroupBy, &String)| match entry {
            GroupBy::SiteLabel(label) => {
                Some(self.label(label).map(|value| (name.clone(), value.to_owned())))
            }
            GroupBy::Field(_) => None,
        };
        let labels: Option<Arc<[_]>> = rule.by.iter().zip(&rule.by_names).filter_map(label).collect();
        labels.filter(|_| self.is_selected_by(rule) && !self.retired).map(Group)
    }

    /// Its maintenance, unless that has expired by `unix_ms`.
    pub fn maintenance_at(&self, unix_ms: u64) -> Option<&Maintenance> {
        self.maintenance.as_ref().filter(|maintenance| unix_ms < maintenance.until_unix_ms)
    }
}

impl Fleet {
    /// The first version of a fleet.
    pub fn of(names: impl IntoIterator<Item = String>) -> Self {
        let sites = names.into_iter().map(Member::new).collect();
        Self { version: 1, sites, ..Self::default() }
    }

    /// Notes which sites change groups or begin their leave, for a fleet that replaces `old` at `tick`.
    pub fn replace(&mut self, old: &Self, tick: Tick) {
        for (index, new) in self.sites.iter_mut().enumerate().filter(|(_, new)| new.maintenance.is_some()) {
            let old = old.sites.get(index).filter(|old| old.maintenance_at(tick.end_ms()).is_some());
            new.excused_since = old.map_or(tick, |old| old.excused_since.min(tick));
        }
        let changed = |(site, new): (SiteId, &Member)| {
            let old = old.sites.get(site.index()).cloned().unwrap_or(Member { retired: true, ..new.clone() });
            ((new.retired, &new.labels, &new.name) != (old.retired, &old.labels, &old.name))
                .then_some((site, old))
        };
        let former: BTreeMap<_, _> = SiteId::number(&self.sites).filter_map(changed).collect();
        (self.regrouped, self.former, self.regrouped_before) = if former.is_empty() {
            (old.regrouped.min(tick), old.former.clone(), old.regrouped_before.min(tick))
        } else {
            (tick, former, old.regrouped.min(tick))
        };
    }

    /// Whether it was stored by a leader whose time was ahead of `tick`. No wait could start until then.
    pub(crate) fn is_dated_after(&self, tick: Tick) -> bool {
        let leaves = self.sites.iter().filter(|site| site.maintenance.is_some());
        leaves.map(|site| site.excused_since).fold(self.regrouped, Tick::max) > tick
    }

    /// The tick since which the group of a rule with these labels has had the same sites, at the latest.
    pub(crate) fn same_sites_since(&self, rule: &Rule, labels: &Group) -> Tick {
        let is_in = |member: &Member| member.group_in(rule).as_ref() == Some(labels);
        let stays =
            |(site, old): (&SiteId, &Member)| self.sites.get(site.index()).is_some_and(is_in) == is_in(old);
        // An earlier release did not store which sites had changed.
        let is_untouched = !self.former.is_empty() && self.former.iter().all(stays);
        if is_untouched { self.regrouped_before } else { self.regrouped }
    }

    /// The edition that it makes at `since` with the rules and the [tables](Tables::digest) that have these digests.
    ///
    /// It leaves out the order in which sites joined, so that making the same edits again on an empty store gives the same one.
    /// It leaves out maintenance too.
    pub fn edition(&self, since: Tick, rules_digest: u64, tables_digest: Option<u64>) -> Edition {
        let of_member = |member: &Member| {
            let texts = member.labels.iter().flat_map(|(name, value)| [name, value]).chain([&member.name]);
            let loss = member.accepted_loss(self.version).unwrap_or_default();
            texts.fold(loss.0, |digest, text| xxh3_64_with_seed(text.as_bytes(), digest))
        };
        let fleet = self.sites.iter().filter(|site| !site.retired).map(of_member).fold(0, u64::wrapping_add);
        let names = self.members().map(|(_, name)| xxh3_64_with_seed(name.as_bytes(), 0));
        let [members, labels] = [names.fold(0, u64::wrapping_add), fleet].map(Edition::shorten);
        Edition {
            since,
            digest: Edition::digest_of(fleet.wrapping_add(rules_digest), tables_digest),
            members,
            labels,
        }
    }

    /// See [`Lineage::maintenance`]. It runs from the first start of a member's maintenance to the last end of one, and from the
    /// first switch that these rules have yet to make.
    pub(crate) fn maintenance_ticks(&self, rules: &RuleSet) -> Range<Tick> {
        let ticks =
            |site: &Member| Some(site.excused_since..Tick::at(site.maintenance.as_ref()?.until_unix_ms));
        let all = self.sites.iter().filter(|site| !site.retired).filter_map(ticks);
        let all = all.chain(rules.switches().map(|(_, tick)| Tick(tick)..Tick(u64::MAX)));
        all.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end)).unwrap_or_default()
    }

    /// Whether a maintenance that is going on in `old` ends sooner in this fleet.
    pub(crate) fn ends_maintenance_early(&self, old: &Self, unix_ms: u64) -> bool {
        let until = |site: &Member| site.maintenance_at(unix_ms).map(|it| it.until_unix_ms);
        self.sites.iter().zip(&old.sites).any(|(new, old)| until(new) < until(old))
    }

    /// The member that has this name.
    pub fn id_of(&self, name: &str) -> Option<SiteId> {
        self.members().find_map(|(site, it)| (it == name).then_some(site))
    }

    /// The sites that have not been retired.
    pub fn members(&self) -> impl Iterator<Item = (SiteId, &str)> {
        let sites = (0..).map(SiteId).zip(&self.sites);
        sites.filter(|(_, site)| !site.retired).map(|(id, site)| (id, site.name.as_str()))
    }
}

/// One version of the running rules.
#[derive(Clone, Debug)]
pub struct Rules {
    /// Rises with each change of rules.
    pub version: u64,
    /// The rules.
    pub set: Arc<RuleSet>,
}

/// How far a site's log was known to reach, so that an old or empty disk is noticed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HighWaterMark {
    /// The log.
    pub log: LogId,
    /// A position that it held…
    pub position: u64,
    /// …at this tick.
    pub tick: Tick,
    /// Input up to this tick may have been lost.
    pub lost_through: Option<Tick>,
    /// The process that said so. A new leader believes no other until this one is gone.
    pub incarnation: u64,
    /// A second process with the site's name may have been running until this tick.
    #[serde(default)]
    pub duplicate_through: Option<Tick>,
    /// Whether the leader was going without the site. The next one then does not wait as long for it.
    pub is_silent: bool,
    /// Since when it had been, at the latest.
    #[serde(default)]
    pub away_since: Option<Tick>,
    /// The rules whose keys the site has had no room for, each as its [`HighWaterMark::bit_of`].
    #[serde(default)]
    pub crowded_rules: u64,
    /// The [tenure](crate::message::Process::tenure) of that process.
    #[serde(default)]
    pub tenure: Epoch,
}

impl HighWaterMark {
    /// A rule's bit in [`Self::crowded_rules`], which no edit moves. Two rules that share one can only add doubt.
    pub(crate) fn bit_of(rule: &Rule) -> u64 {
        1 << (KeySet::hash(rule.name.as_bytes()) % u64::BITS)
    }
}

/// The store's content, history aside. An empty store gives term 0 and the command line's rules and fleet.
#[derive(Clone, Debug)]
pub struct Stored {
    /// The last term that was claimed.
    pub term: Term,
    /// Who claimed it.
    pub leader: Option<CoordinatorId>,
    /// The last change's epoch.
    pub epoch: Epoch,
    /// The running rules.
    pub rules: Rules,
    /// The fleet.
    pub fleet: Arc<Fleet>,
    /// The tables.
    pub tables: Tables,
    /// Only in the reply to a claim: whether the store may lack some of their rows, which must then be written again.
    pub lacks_shards: bool,
    /// The editions of the rules and the fleet that led up to these.
    pub lineage: Arc<Lineage>,
    /// The sites' high-water marks.
    pub marks: Arc<BTreeMap<SiteId, HighWaterMark>>,
    /// Each site's last part of the totals that fire on silence, as the leader encodes it. No status rests on it.
    pub last_sums: Arc<[u8]>,
    /// The alerts that have a state. A claim carries them over.
    pub alerts: Alerts,
    /// Only in the reply to a claim: the changes of keys that stay in force, and so need not be restated.
    pub inherited: Option<Arc<dyn Inheritance>>,
}

/// The changes of keys that outlast their term. Each of those keys has a state.
pub trait Inheritance: std::fmt::Debug + Send + Sync {
    /// That of one key, if it has one.
    fn change_of(&self, id: &AlertId) -> Option<Change>;

    /// Whether an alert is of a key that has no change in force, or one that leaves it calm.
    fn is_calm(&self, id: &AlertId) -> bool;

    /// The cut that it names, with its inputs, unless too many have been read already.
    fn cut_of(&self, id: &AlertId) -> Option<Arc<crate::Cut>>;

    /// The epoch of a rule's last change that says SAFE or FIRING of anything, or 0.
    fn last_certain(&self, rule: &str) -> Epoch;
}

impl Stored {
    /// The content of an empty store.
    pub fn new(rules: Rules, fleet: Arc<Fleet>) -> Self {
        let (lineage, marks, last_sums, alerts, inherited) = Default::default();
        Self {
            term: Term(0),
            leader: None,
            epoch: Epoch(0),
            rules,
            fleet,
            tables: Tables::default(),
            lacks_shards: false,
            lineage,
            marks,
            last_sums,
            alerts,
            inherited,
        }
    }

    /// Its lineage, ending in the edition that is in force.
    pub(crate) fn whole_lineage(&self) -> Arc<Lineage> {
        let mut lineage = Lineage::clone(&self.lineage);
        let since = lineage.current().map_or(Tick(0), |last| last.since);
        lineage.maintenance = self.fleet.maintenance_ticks(&self.rules.set);
        lineage.note_edit(self.fleet.edition(since, self.rules.set.written_digest(), self.tables.digest()));
        Arc::new(lineage)
    }

    /// Takes the rules and the fleet of `other` where those are later.
    ///
    /// A store that forgets a claim lets the old leader go on for a moment. A copy that holds the claim never takes in what
    /// that leader stores then, and its next claim must not undo an edit.
    pub fn keep_later_edits(&mut self, other: &Self) {
        let Lineage { generation, waits_through, judged_without, pairs, .. } = Lineage::clone(&self.lineage);
        let lineage = Arc::new(Lineage {
            generation,
            waits_through,
            judged_without,
            pairs,
            ..Lineage::clone(&other.lineage)
        });
        if other.rules.version > self.rules.version {
            (self.rules, self.lineage) = (other.rules.clone(), lineage.clone());
        }
        if other.fleet.version > self.fleet.version {
            (self.fleet, self.lineage) = (other.fleet.clone(), lineage);
        }
    }

    /// Applies the [`Commit::alerts`] of a commit.
    pub fn update_alerts(&mut self, updates: impl IntoIterator<Item = (AlertId, Option<AlertState>)>) {
        updates.into_iter().for_each(|(id, state)| self.alerts.set(id, state));
    }
}

/// Writes that take effect together, and only while `term` is the stored term.
#[derive(Clone, Debug, Default)]
pub struct Commit {
    /// The leader's term.
    pub term: Term,
    /// When the leader sent it.
    pub at_unix_ms: u64,
    /// To append to the history, in order.
    pub changes: Vec<Change>,
    /// Replaces the running rules.
    pub rules: Option<Rules>,
    /// Replaces the fleet.
    pub fleet: Option<Arc<Fleet>>,
    /// Rows for tables of this commit or a later one.
    pub shards: Vec<Arc<Shard>>,
    /// Replaces the tables. Each of their shards is in those before them, or has been stored since.
    pub tables: Option<Tables>,
    /// Replaces the lineage.
    pub lineage: Option<Arc<Lineage>>,
    /// Replaces all high-water marks.
    pub marks: Option<Arc<BTreeMap<SiteId, HighWaterMark>>>,
    /// Replaces the sites' last sums.
    pub last_sums: Option<Arc<[u8]>>,
    /// Sets the states of alerts, in order. None removes a state.
    pub alerts: Vec<(AlertId, Option<AlertState>)>,
}

/// The caller retries a request until it has a [`Reply`] or a newer request, so a retry must be harmless.
/// No reply is given to a request that has been replaced.
#[derive(Clone, Debug)]
pub enum Request {
    /// Become the leader of `term`, if the stored term is still `expected`.
    Claim {
        /// The term that is to end.
        expected: Term,
        /// The term that is to begin.
        term: Term,
        /// What decides whether it begins a generation too.
        recall: Recall,
    },
    /// Write as the leader.
    Commit(Commit),
    /// Stop retrying. This has no reply.
    Abandon,
}

/// The outcome of a [`Request`].
#[derive(Clone, Debug)]
pub enum Reply {
    /// The claim is durable. This is the store as of the claim.
    Claimed(Stored),
    /// The commit is durable.
    Committed,
    /// The stored term is another, or the store was not idle. This is the store as it stands.
    Refused(Stored),
}
