//! What a simulated run consists of.
//!
//! Plans are saved in files, so a new field needs `#[serde(default)]`, with a default under which old plans run as before.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use safezone_protocol::store::{Fleet, Member};
use safezone_protocol::{Bounds, SiteId, TICK_MS};
use safezone_rules::RuleSet;
use safezone_simnet::Links;
use serde::{Deserialize, Serialize};

use super::rows::Cells;
use super::{Flow, Input, Lie, Policy, Regions, WorkScale, text};

/// One run. Times count from its start.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Plan {
    /// Decides the timing of every message, write and clock.
    pub seed: u64,
    /// The sites and their input.
    pub traffic: Input,
    /// Customers' requests, on top of that input.
    #[serde(default, skip_serializing_if = "is_default")]
    pub flows: Vec<Flow>,
    /// The first rules. They have the traffic's fields, and those of requests if there are flows.
    #[serde(with = "text::rules")]
    pub rules: Arc<RuleSet>,
    /// The first rows of the table, by customer.
    #[serde(default, skip_serializing_if = "is_default")]
    pub rows: BTreeMap<String, Cells>,
    /// Each site's labels. A site beyond the end has none.
    #[serde(default, skip_serializing_if = "is_default")]
    pub labels: Vec<BTreeMap<String, String>>,
    /// How many of the sites, from the first, are in the fleet at the start.
    pub members: usize,
    /// How many coordinators there are.
    pub coordinators: usize,
    /// When they start. Over a window that is already full, the protocol falls silent at once.
    pub boot_ms: u64,
    /// Each pair of a site and a coordinator has a round trip from this range.
    pub round_trip_ms: RangeInclusive<u64>,
    /// How far apart the coordinators are.
    #[serde(default, skip_serializing_if = "is_default")]
    pub regions: Regions,
    /// The loss on the sites' paths, the speed of lines, and TCP's settings.
    #[serde(default, skip_serializing_if = "is_default")]
    pub links: Links,
    /// How long the coordinators' work takes.
    #[serde(default, skip_serializing_if = "is_default")]
    pub work_scale: WorkScale,
    // Off by default, since the saved plans were shrunk without it. `sim --errands` turns it on. See journal/errands.md.
    /// With this, slow keyed rules are judged by errands, as in the daemon. Each comes back up to so much later than its work explains.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub errand_ms: Option<u64>,
    /// The microseconds that a site's message takes a coordinator, if not the usual.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub message_us: Option<u64>,
    /// The most that two sound clocks differ by.
    pub skew_ms: u64,
    /// The leader's bounds on keyed rules.
    #[serde(default, skip_serializing_if = "is_default")]
    pub bounds: Bounds,
    /// The configurations that [`Fault::ApplyRules`] can apply.
    #[serde(default, skip_serializing_if = "is_default", with = "text::configs")]
    pub next_configs: Vec<String>,
    /// Who advises the kernel.
    #[serde(default, skip_serializing_if = "is_default")]
    pub policy: Policy,
    /// What goes wrong.
    pub episodes: Vec<Episode>,
    // Off by default, since it is a planted bug that loses acknowledged input. It shows that the checker can fail,
    // which is a gain that was not measured. Turn it on only in tests of the checker and the shrinker. No journal
    // entry covers it.
    /// Has the sites' machines answer clients before the fsync, which the checker must catch.
    #[serde(default, skip_serializing_if = "is_default")]
    pub acks_before_fsync: bool,
    // Off by default, since the product always mirrors. Turn it on to measure what that gains, as journal/mirror.md does.
    /// Has coordinators send nothing about their mirrors, so that sites restate everything at a takeover.
    #[serde(default, skip_serializing_if = "is_default")]
    pub has_no_mirror: bool,
    /// Whether a coordinator's own file outlasts its process. Without it, only the sites and the other coordinators can show a restore.
    #[serde(default, skip_serializing_if = "is_default")]
    pub keeps_served: bool,
    // Off by default. `sim --checkpoints` turns it on, and the comment there says when to.
    /// Has sites restart from checkpoints, and fill new rules from only the last ten minutes of their logs where that is enough.
    #[serde(default, skip_serializing_if = "is_default")]
    pub has_checkpoints: bool,
    // Off by default, since the saved plans were shrunk without it. `sim --sources` turns it on. See journal/sources.md.
    /// Gives every site the holes that its real sources find in its input.
    #[serde(default, skip_serializing_if = "is_default")]
    pub shippers: Option<super::Shippers>,
    // Off by default, as in the product. `sim --pairs` turns it on. See journal/pairs.md.
    /// Makes every site a pair.
    #[serde(default, skip_serializing_if = "is_default")]
    pub has_pairs: bool,
    // Off by default, since its messages change the course of a run. `sim --queries` turns it on. See journal/query-faults.md.
    /// Has a client ask about twice a second for a query or a preview.
    #[serde(default, skip_serializing_if = "is_default")]
    pub has_queries: bool,
}

impl Plan {
    /// Three coordinators at the edge of the time budget, and no faults.
    pub fn new(seed: u64, traffic: Input) -> Self {
        Self {
            seed,
            members: traffic.sites(),
            rules: traffic.rules().clone(),
            rows: BTreeMap::new(),
            labels: Vec::new(),
            traffic,
            flows: Vec::new(),
            coordinators: 3,
            boot_ms: 0,
            round_trip_ms: 20..=200,
            regions: Regions::default(),
            links: Links::default(),
            work_scale: WorkScale(1),
            errand_ms: None,
            message_us: None,
            skew_ms: 100,
            bounds: Bounds::default(),
            next_configs: Vec::new(),
            policy: Policy::Shipped,
            episodes: Vec::new(),
            acks_before_fsync: false,
            has_no_mirror: false,
            keeps_served: false,
            has_checkpoints: false,
            shippers: None,
            has_pairs: false,
            has_queries: false,
        }
    }

    /// The same plan under other dice for its messages, writes and clocks. Timing 0 is its own.
    pub fn with_timing(&self, timing: u64) -> Self {
        Self { seed: self.seed + timing, ..self.clone() }
    }

    /// The configurations of the run, in the order in which they come into force.
    ///
    /// Each has the true `coordinators_apart`, unless it sets its own.
    pub(super) fn configs(&self) -> Configs {
        let mut episodes: Vec<&Episode> = self.episodes.iter().collect();
        episodes.sort_by_key(|episode| episode.at_ms);
        let applied = episodes.into_iter().filter_map(|episode| match episode.fault {
            Fault::ApplyRules(index) => Some(self.next_configs[index].as_str()),
            _ => None,
        });
        let compile = |source| {
            let source =
                safezone_rules::with_coordinators_apart(source, self.paths().longest_peer_round_trip_ms());
            Arc::new(
                RuleSet::parse(&super::flows::for_two_kinds_of_log(source))
                    .expect("a plan's configurations are valid"),
            )
        };
        Configs([self.rules.source()].into_iter().chain(applied).map(compile).collect())
    }

    /// A site as it joins the fleet.
    pub(super) fn member(&self, site: usize) -> Member {
        Member { labels: self.labels.get(site).cloned().unwrap_or_default(), ..Member::new(name_of(site)) }
    }
}

fn name_of(site: usize) -> String {
    format!("site-{site}")
}

/// The last id that a fleet gave a site. That is the site's own number until some site has retired and returned.
pub(super) fn id_of(fleet: &Fleet, site: usize) -> Option<SiteId> {
    let name = name_of(site);
    fleet.sites.iter().rposition(|member| member.name == name).map(|index| SiteId(index as u32))
}

/// The number of the site that has an id.
pub(super) fn number_of(fleet: &Fleet, id: SiteId) -> Option<usize> {
    fleet.sites.get(id.index())?.name.strip_prefix("site-")?.parse().ok()
}

/// All the configurations of one run.
pub struct Configs(pub Vec<Arc<RuleSet>>);

impl Configs {
    pub fn longest_lease_ms(&self) -> u64 {
        self.0.iter().map(|rules| rules.lease_ms()).max().unwrap_or(0)
    }

    pub fn longest_window_ms(&self) -> u64 {
        self.0.iter().map(|rules| rules.longest_window_ticks()).max().unwrap_or(0) * TICK_MS
    }

    /// How many keys of any one rule a leader has room for under these bounds, if they are not the product's own.
    pub fn room(&self, bounds: Bounds, sites: usize) -> Option<usize> {
        // Credit is a power of two.
        (Bounds { shared_from: Bounds::default().shared_from, ..bounds } != Bounds::default())
            .then(|| 1 << (bounds.statements / sites).max(1).ilog2())
    }
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

/// One thing that goes wrong, and is later put right.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Episode {
    /// When it begins, or begins to wait for its cue.
    pub at_ms: u64,
    /// What it waits for.
    pub cue: Option<Cue>,
    /// How long it lasts.
    pub for_ms: u64,
    /// What it is.
    pub fault: Fault,
}

impl Episode {
    /// The length of a coordinator's loss that is never put right. The run ends without waiting for it.
    pub const FOR_GOOD_MS: u64 = 1_000_000_000;
}

/// A step of the protocol at which to strike. The leader is stopped in the middle of whatever it is sending.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cue {
    /// It has sent this many messages to sites.
    Messages(usize),
    /// It has sent this many sites a new reference.
    References(usize),
    /// It has sent a change of status to the store.
    Commit,
}

/// Which node a fault hits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Target {
    /// A site, with both members if it is a pair.
    Site(usize),
    /// The member of this pair that is active at the time.
    Active(usize),
    /// Its other member.
    Partner(usize),
    /// The coordinator that the store names as the leader at the time.
    Leader,
    /// The coordinator this many places after the leader.
    Standby(usize),
}

/// Which packets a partition loses, seen from its target.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Way {
    /// All.
    Both,
    /// Those that it sends.
    Out,
    /// Those that are sent to it.
    In,
}

/// What a site finds when it starts again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Disk {
    /// All that it had synced, and perhaps more.
    Intact,
    /// A copy from this many milliseconds before it stopped.
    Old(u64),
    /// Nothing.
    Empty,
}

/// What can go wrong.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Fault {
    /// A process is killed, which closes its connections. Only a site has a disk.
    Kill(Target, Disk),
    /// A machine loses power, which leaves the other ends of its connections open.
    PowerLoss(Target, Disk),
    /// A process stops, and later goes on as if it had not.
    Pause(Target),
    /// A node is cut off from everything.
    Isolate(Target, Way),
    /// These sites are cut off from every coordinator.
    IsolateSites(Vec<usize>, Way),
    /// These sites are cut off from one coordinator. A member of a pair is cut off from its partner, and has no list.
    CutSites(Target, Vec<usize>, Way),
    /// A coordinator, or a member of a pair, is cut off from the other coordinators.
    CutPeers(Target, Way),
    /// A coordinator is cut off from the store.
    CutStore(Target),
    /// The connections between a coordinator and these sites are reset, with what is in flight on them.
    Reset(Target, Vec<usize>),
    /// A node's packets take up to this many milliseconds longer.
    Jam(Target, u64),
    /// A node's wall clock is off by this many milliseconds.
    ClockStep(Target, i64),
    /// A site falsifies its reports, until its process is replaced.
    Hostile(usize, Lie),
    /// A site's fsyncs hang.
    SlowDisk(usize),
    /// A site's writes fail.
    FullDisk(usize),
    /// A second process takes a site's name, on an empty disk.
    Duplicate(usize),
    /// A second process starts on a copy of a site's disk, and gets no input.
    Clone(usize),
    /// These sites get no input.
    Drought(Vec<usize>),
    /// This many in a hundred of a site's batches are too old, and it turns their records away.
    LateInput(usize, u64),
    /// A site's shippers hold batches back, and then send them with their own time.
    Backlog(usize, super::Holdup),
    /// The store answers nobody.
    StoreStall,
    /// The store forgets its last few transactions.
    StoreRollback(usize),
    /// The operator applies this one of the plan's next configurations.
    ApplyRules(usize),
    /// The operator gives a customer this row, or with no cells removes it.
    EditRow(String, Cells),
    /// The operator replaces a site's labels.
    Relabel(usize, BTreeMap<String, String>),
    /// The operator adds the next site to the fleet.
    AddSite,
    /// The operator retires a site.
    RetireSite(usize),
    /// The operator adds a retired site again. It gets a new id, and keeps its labels.
    ReturnSite(usize),
    /// The operator gives a site leave to be away until the episode ends.
    Maintenance(usize),
}
