//! What happened in a run: what went in, what clients saw, and what was done to the system.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use safezone_coordinator::json::{Cut, RuleStatus};
use safezone_protocol::Tick;
use serde::{Deserialize, Serialize};

use super::Hearing;
use crate::oracle::Ledger;

/// Everything that the checker judges by. Times are Unix milliseconds, and site `i` is named `site-i`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Record {
    /// How many sites there are, counting those that join or retire.
    pub sites: usize,
    /// How many coordinators there are.
    pub coordinators: usize,
    /// One for each of the ledger's configurations, in its order.
    pub configs: Vec<Applied>,
    /// From when the fleet was up and the clients were watching.
    pub from_ms: u64,
    /// Until when they were. The ledger has every batch that was stamped before this.
    pub until_ms: u64,
    /// What the sites acknowledged.
    pub ledger: Ledger,
    /// What the clients saw, each client's in the order in which it saw them.
    pub sightings: Vec<Sighting>,
    /// The cut behind each epoch that was seen and has one.
    pub cuts: Vec<Cut>,
    /// What was done to the system.
    pub faults: Vec<FaultSpan>,
    /// Each coordinator that led, and from when. Empty if that is not known.
    #[serde(default)]
    pub leaders: Vec<(u64, usize)>,
    /// When sites turned away any of their records, as late or for a full disk.
    #[serde(default)]
    pub refusals: Vec<Refusal>,
    /// When sites were stopped, and took no records until they had started again.
    #[serde(default)]
    pub restarts: Vec<Restart>,
    /// When the line into some coordinator was full. That excuses nothing, since the product's own traffic fills it.
    #[serde(default)]
    pub full_lines: Vec<std::ops::Range<u64>>,
    /// Each site's labels at the start. A site beyond the end has none.
    pub labels: Vec<BTreeMap<String, String>>,
    /// The edits of those labels, in order.
    #[serde(default)]
    pub relabels: Vec<Relabel>,
    /// The leave that sites were given to be away.
    pub maintenance: Vec<Maintenance>,
    /// What on-call was told of rules and groups, in order. `None` if nobody listened.
    #[serde(default)]
    pub pages: Option<Vec<Page>>,
    /// Whether the sightings have every change of each incident, so that those can be judged.
    #[serde(default)]
    pub has_incidents: bool,
    /// What its leaders could know. Where that is not on record, it is inferred from the faults.
    #[serde(default)]
    pub hearing: Option<Hearing>,
    /// How many keys of one rule the leader has room for, if that may be fewer than the rule's `max_groups`.
    #[serde(default)]
    pub room: Option<usize>,
    /// The reports of honest sites that cost them a link, because they were too large.
    #[serde(default)]
    pub oversized: Vec<Oversized>,
    /// Whether the kernel had other advice than the shipped policy's. Lateness is then never wrong, however long it lasts.
    #[serde(default)]
    pub has_bad_advice: bool,
    /// The time that the fleet took while most wall clocks were wrong, if it has kept that to the end.
    #[serde(default)]
    pub wrong_time: Option<WrongTime>,
    /// By rule and then by site, when it said that it could not count records. Only a replay of logs gives these, since
    /// its ledger has no record of late lines or of absent fields.
    #[serde(default)]
    pub uncounted: BTreeMap<String, BTreeMap<usize, Uncounted>>,
    /// Whether the ledger cannot say which site had which key, as in a replay of logs. While there are too many keys, any
    /// of them may then be new to a site whose table is full.
    #[serde(default)]
    pub lacks_keys_by_site: bool,
    /// If the ledger and the sightings have only a sample of the keys, each change of the others. Their rule's own status
    /// is judged by these.
    #[serde(default)]
    pub other_keys: Vec<Sighting>,
}

/// A time that a fleet took from wrong clocks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WrongTime {
    /// From when most clocks were first wrong until the fleet's time last moved.
    pub moving_ms: std::ops::Range<u64>,
    /// How far it was ahead of the true time from then on.
    pub ahead_ms: i64,
}

/// The ticks at which one site said each of these things about one rule, in order.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Uncounted {
    /// It had turned most of its records away as late.
    pub late: Vec<std::ops::Range<u64>>,
    /// It had no record with the rule's fields, perhaps because it had none at all.
    pub empty: Vec<std::ops::Range<u64>>,
    /// It had records, and all lacked those fields.
    pub keyless: Vec<std::ops::Range<u64>>,
    /// Its records steadily lacked a required field.
    pub absent: Vec<std::ops::Range<u64>>,
    /// One of its named sources may have been lagging.
    #[serde(default)]
    pub lagging: Vec<std::ops::Range<u64>>,
}

impl Record {
    /// A run under the ledger's first configuration, in which nothing else has happened yet.
    pub fn new(sites: usize, coordinators: usize, ledger: Ledger) -> Self {
        Self {
            sites,
            coordinators,
            configs: vec![Applied::FIRST],
            from_ms: 0,
            until_ms: 0,
            ledger,
            sightings: Vec::new(),
            cuts: Vec::new(),
            faults: Vec::new(),
            leaders: Vec::new(),
            refusals: Vec::new(),
            restarts: Vec::new(),
            full_lines: Vec::new(),
            labels: Vec::new(),
            relabels: Vec::new(),
            maintenance: Vec::new(),
            pages: None,
            has_incidents: false,
            hearing: None,
            room: None,
            oversized: Vec::new(),
            has_bad_advice: false,
            wrong_time: None,
            uncounted: BTreeMap::new(),
            lacks_keys_by_site: false,
            other_keys: Vec::new(),
        }
    }

    /// Whether a coordinator may have led at some instant of a span.
    pub fn may_have_led(&self, coordinator: usize, when_ms: std::ops::Range<u64>) -> bool {
        let first = self.leaders.partition_point(|(ms, _)| *ms < when_ms.start).saturating_sub(1);
        let mut since = self.leaders[first..].iter().take_while(|(ms, _)| *ms <= when_ms.end);
        self.leaders.is_empty() || since.any(|(_, leader)| *leader == coordinator)
    }
}

/// A spell in which a site turned away some or all of its records.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Refusal {
    /// The site.
    pub site: usize,
    /// From the first such record to the last.
    pub when_ms: std::ops::Range<u64>,
    /// Whether it took none at all meanwhile.
    pub is_total: bool,
}

/// A spell in which a site had no process.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Restart {
    /// The site.
    pub site: usize,
    /// From the end of one process until the next one served.
    pub when_ms: std::ops::Range<u64>,
}

/// A report that was larger than its coordinator takes.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Oversized {
    /// The site that sent it.
    pub site: usize,
    /// When it came.
    pub at_ms: u64,
    /// Its size.
    pub bytes: usize,
}

/// An edit of one site's labels.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Relabel {
    /// The site.
    pub site: usize,
    /// All of its labels after the edit.
    pub labels: BTreeMap<String, String>,
    /// When it was asked for.
    pub asked_ms: u64,
    /// When it was known to be stored.
    pub stored_ms: u64,
}

/// A request for `GET /v1/rules/NAME/group`, to the replica that answered a poll and at the same instant.
#[derive(Clone, Copy, Debug)]
pub struct Question<'a> {
    /// The rule's name.
    pub rule: &'a str,
    /// The group, in the order of the rule's `by`.
    pub group: &'a [(String, String)],
    /// When the poll was answered.
    pub at_ms: u64,
    /// Whether it goes to the leader instead, at a multiple of [`Self::ALONE_EVERY_MS`] around which no poll got the rule.
    pub is_alone: bool,
}

impl Question<'_> {
    /// See [`Self::is_alone`].
    pub const ALONE_EVERY_MS: u64 = 200;
}

/// The news that the alert of a rule or of a group has fired or resolved.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Page {
    /// When it was sent.
    pub at_ms: u64,
    /// The change that it follows from, or else the last one of any rule that its sender knew of.
    pub epoch: u64,
    /// The rule's name.
    pub rule: String,
    /// The group, by the names in the rule's `by`.
    pub group: BTreeMap<String, String>,
    /// The labels by which a receiver tells this alert from others.
    pub labels: BTreeMap<String, String>,
    /// Whether it has fired, and not resolved.
    pub is_firing: bool,
}

impl Page {
    /// The incidents that one alert's pages are about, in the order in which they paged. Each has its first page, and the
    /// time from that until its resolution, or else `u64::MAX`. An edit of a rule's `labels` swaps one page of an incident
    /// for another.
    pub(super) fn incidents<'a>(pages: &[&'a Self]) -> Vec<(&'a Self, std::ops::Range<u64>)> {
        let (mut incidents, mut open) = (Vec::<(&Self, std::ops::Range<u64>)>::new(), BTreeMap::new());
        for batch in pages.chunk_by(|a, b| (a.at_ms, a.epoch) == (b.at_ms, b.epoch)) {
            for page in batch {
                let id = page.incident();
                _ = if page.is_firing { open.insert(&page.labels, id) } else { open.remove(&page.labels) };
                if page.is_firing
                    && !incidents.iter().any(|(it, ms)| it.incident() == id && ms.end == u64::MAX)
                {
                    incidents.push((page, page.at_ms..u64::MAX));
                }
            }
            for (_, ms) in
                incidents.iter_mut().filter(|(it, _)| !open.values().any(|id| *id == it.incident()))
            {
                ms.end = ms.end.min(batch[0].at_ms);
            }
        }
        incidents
    }

    /// The id of its incident.
    pub(super) fn incident(&self) -> &str {
        self.labels.get("incident").map_or("", String::as_str)
    }
}

/// One site's leave to be away.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Maintenance {
    /// The site.
    pub site: usize,
    /// When it was asked for.
    pub asked_ms: u64,
    /// When it was known to be stored.
    pub stored_ms: u64,
    /// When it expires.
    pub until_ms: u64,
}

/// When a configuration came into force.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Applied {
    /// The version that statuses name it by.
    pub version: u64,
    /// When it was asked for.
    pub asked_ms: u64,
    /// When it was known to be running, and the sites had had time to fill its new rules.
    pub settled_ms: u64,
}

impl Applied {
    /// The configuration that a fleet starts with.
    pub const FIRST: Self = Self { version: 1, asked_ms: 0, settled_ms: 0 };
}

/// A status in a client's hands. A 503 is no sighting.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sighting {
    /// Which client. One may move between replicas, but has only one request open at a time.
    pub client: usize,
    /// How it came.
    pub channel: Channel,
    /// When it came.
    pub at_ms: u64,
    /// What it said.
    pub status: RuleStatus,
}

impl Sighting {
    /// Whether it speaks of the present. A stream may be replaying history.
    pub(super) fn is_current(&self) -> bool {
        self.asked_ms().is_some()
    }

    /// Whether it came through the API.
    pub(super) fn reached_a_client(&self) -> bool {
        self.channel != Channel::Store
    }

    /// When it was asked for, if it is the answer to a request.
    pub(super) fn asked_ms(&self) -> Option<u64> {
        match self.channel {
            Channel::Poll { asked_ms } => Some(asked_ms),
            Channel::Stream { .. } | Channel::Store => None,
        }
    }
}

/// How a client learnt of a status.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Channel {
    /// `GET /v1/rules/NAME`, or the same for groups.
    Poll {
        /// When the request was sent.
        asked_ms: u64,
    },
    /// `GET /v1/events`.
    Stream {
        /// Whether this event must follow directly on the client's last one. False where it may not: for
        /// the statuses that a stream opens with if it was given no `Last-Event-ID`.
        resumed: bool,
    },
    /// The pager read it from the store, and no client ever got it. It must be true, but it meets no deadline.
    Store,
}

/// A span of time in which something was wrong.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FaultSpan {
    /// When it began.
    pub from_ms: u64,
    /// When it was undone, and any process that it ended was serving again. `u64::MAX` if never.
    pub until_ms: u64,
    /// What it was.
    pub kind: FaultKind,
}

/// What a fault means for the promises.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FaultKind {
    /// No coordinator hears from this site: it is dead, paused or cut off.
    Unreachable(usize),
    /// This site may or may not be heard: it is cut off one way, its links have died unnoticed, or it is starting.
    Impaired(usize),
    /// One fsync of this site's hangs throughout, so that it can seal no tick.
    SlowDisk(usize),
    /// The packets of a site, or else of a coordinator, take longer than the timing model allows.
    Delayed {
        /// The site.
        site: Option<usize>,
        /// By how much, at most.
        by_ms: u64,
    },
    /// A second process, with no input, uses this site's name. A partial finding may rest on either process.
    Duplicate {
        /// The site.
        site: usize,
        /// Its disk is a copy of the site's that lacks the batches from this tick on. With 0 it is empty.
        lacks_from: Tick,
    },
    /// The second process of a [`Self::Duplicate`] has stopped, and the site can be heard. A leader may not trust that yet,
    /// but its findings rest on the site itself again.
    Suspected(usize),
    /// This site came back on an empty disk, or on one from before its last start. It lost nothing, but only the other disk
    /// could have shown that.
    NewLog(usize),
    /// This site is filling new rules' windows from its log. That excuses nothing for the other rules.
    Filling(usize),
    /// A site came back without some of its log. The fault lasts until that input has left the window.
    InputLost {
        /// The site.
        site: usize,
        /// The ticks whose batches are gone.
        ticks: RangeInclusive<Tick>,
        /// False if the loss is too recent for any coordinator to have known of the input.
        noticeable: bool,
    },
    /// This site has not been asked to join yet, or is known to have retired.
    NotInFleet(usize),
    /// This site is joining or retiring, so a cut may or may not cover it.
    Moving(usize),
    /// This coordinator is dead, paused or cut off. That excuses nothing, unless it was the last one or
    /// there was another loss in the 3 s before, and one of the two was a leader's.
    CoordinatorLost(usize),
    /// This site has turned away most of the last 10 s's records as late.
    RefusingLate(usize),
    /// Packets are lost at random. No single deadline is certain then, so lateness is counted apart.
    Lossy,
    /// More coordinators are lost than the timing model allows.
    TooFewCoordinators,
    /// The store has no quorum.
    StoreDown,
    /// The store has forgotten transactions that it had acknowledged, and with them what some alerts were doing.
    StoreRolledBack,
}

impl FaultKind {
    /// The site that it concerns.
    pub fn site(&self) -> Option<usize> {
        match *self {
            Self::Unreachable(site)
            | Self::Impaired(site)
            | Self::SlowDisk(site)
            | Self::Duplicate { site, .. }
            | Self::Suspected(site)
            | Self::NewLog(site)
            | Self::Filling(site)
            | Self::InputLost { site, .. }
            | Self::NotInFleet(site)
            | Self::RefusingLate(site)
            | Self::Moving(site) => Some(site),
            Self::Delayed { site, .. } => site,
            Self::CoordinatorLost(_)
            | Self::Lossy
            | Self::TooFewCoordinators
            | Self::StoreDown
            | Self::StoreRolledBack => None,
        }
    }

    /// Whether it takes the whole fleet outside the timing model.
    pub fn is_outside_model(&self) -> bool {
        matches!(
            self,
            Self::TooFewCoordinators
                | Self::StoreDown
                | Self::StoreRolledBack
                | Self::Delayed { site: None, .. }
        )
    }

    /// Whether it may keep this site from being heard in time.
    pub fn muffles(&self, site: usize) -> bool {
        self.is_outside_model() || self.is_silence() && self.site() == Some(site)
    }

    /// Whether it may keep some site's reports from the leader, which cannot tell that from calm.
    pub(super) fn is_silence(&self) -> bool {
        matches!(self, Self::Unreachable(_) | Self::Impaired(_) | Self::SlowDisk(_) | Self::Delayed { .. })
    }

    /// Whether cuts may cover other input once it has begun.
    pub(super) fn changes_input(&self) -> bool {
        matches!(self, Self::Moving(_) | Self::InputLost { .. } | Self::Duplicate { .. })
    }

    /// Whether it may keep a leader from making whole findings, and so break a wait.
    pub(super) fn interrupts(&self) -> bool {
        !matches!(self, Self::CoordinatorLost(_) | Self::Lossy | Self::NotInFleet(_) | Self::RefusingLate(_))
    }
}

impl FaultSpan {
    /// Whether it was in force at some instant of a span.
    pub(super) fn touches(&self, from_ms: u64, until_ms: u64) -> bool {
        self.from_ms <= until_ms && from_ms < self.until_ms
    }

    /// Whether it was in force throughout a span.
    pub(super) fn covers(&self, from_ms: u64, until_ms: u64) -> bool {
        self.from_ms <= from_ms && until_ms < self.until_ms
    }
}
