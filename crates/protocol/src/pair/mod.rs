//! A site of two machines: which of them is active, and which must hold a batch before it is acknowledged.
//!
//! This is Kafka's in-sync set, with the coordinators' leader as its controller. Each [`Member`] runs one state machine, and
//! the leader a [`Controller`] for each pair. Neither has a clock, since no safety rests on one. The [`Watchdog`] has the
//! timeouts. docs/internals/pairs.md gives the argument, and `tests/pair_model` checks it.

mod controller;
mod member;
mod watchdog;

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

pub use self::controller::{Controller, Decision, Records};
pub use self::member::{Member, Output};
pub use self::watchdog::{Beat, Health, SILENCE_MS, Watchdog};
use crate::{Epoch, Tick};

/// One of a pair's two places.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum MemberId {
    /// It begins the log of a new pair, and dials the other.
    A,
    /// The other.
    B,
}

impl MemberId {
    /// Its partner's.
    pub fn other(self) -> Self {
        if self == Self::A { Self::B } else { Self::A }
    }
}

impl fmt::Display for MemberId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(if *self == Self::A { "a" } else { "b" })
    }
}

impl FromStr for MemberId {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "a" => Ok(Self::A),
            "b" => Ok(Self::B),
            _ => Err("a pair's members are named a and b"),
        }
    }
}

/// One member's copy of the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Disk {
    /// Whose it is.
    pub member: MemberId,
    /// New each time that it catches up from outside the set. So no backup from before then is ever listed.
    pub id: u64,
}

/// The disks that hold every acknowledged batch of a site.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct InSyncSet {
    /// Rises with each change, whatever becomes of the store.
    pub generation: Epoch,
    /// The generation in which `active` became so.
    pub tenure: Epoch,
    /// The one that stamps batches and reports.
    pub active: Disk,
    /// The other, unless the pair is down to one.
    pub standby: Option<Disk>,
    /// Input up to this tick may have been on a disk that the pair has gone on without. The log took a new id then.
    pub lost_through: Option<Tick>,
}

impl InSyncSet {
    /// The set that a lone site's disk, or a new pair's first, begins with. It is the only one that no store has committed.
    pub fn first(active: Disk) -> Self {
        Self { generation: Self::FIRST, tenure: Self::FIRST, active, standby: None, lost_through: None }
    }

    pub(crate) const FIRST: Epoch = Epoch(1);

    /// Its one or two disks.
    pub fn disks(self) -> impl Iterator<Item = Disk> {
        [self.active].into_iter().chain(self.standby)
    }

    fn lists(self, disk: Disk) -> bool {
        self.disks().any(|listed| listed == disk)
    }
}

/// What a member keeps on its disk beside the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Saved {
    /// That disk.
    pub disk: Disk,
    /// False from when it knows that its log is behind its partner's until it has caught up.
    pub is_whole: bool,
    /// The latest set that it knows.
    pub set: Option<InSyncSet>,
    /// The disk that it has asked to have added to that set. The change may have been committed.
    pub invited: Option<Disk>,
    /// The latest [`Announcement::era`] that it has heard. It takes no set from an earlier one.
    pub era: Epoch,
    /// The disk that this one was until it was found to be [a copy, or damaged](Self::disowned).
    #[serde(default)]
    pub former: Option<Disk>,
}

impl Saved {
    /// That of a data directory which has not been a member's. One that `has_records` has been a lone site's, and goes on.
    pub fn new(disk: Disk, has_records: bool) -> Self {
        let set = has_records.then(|| InSyncSet::first(disk));
        Self { disk, is_whole: has_records, set, invited: None, era: Epoch(0), former: None }
    }

    /// That of a directory which is a copy, or is damaged. It may lack any batch, so it is no longer the disk that a set lists.
    /// One that is found so again keeps the memory of that disk.
    #[must_use]
    pub fn disowned(self, unused_id: u64) -> Self {
        let is_listed = self.set.is_some_and(|set| set.lists(self.disk));
        let former = self.former.filter(|_| !is_listed).unwrap_or(self.disk);
        Self { disk: Disk { id: unused_id, ..self.disk }, is_whole: false, former: Some(former), ..self }
    }

    /// Whether it is the whole of its set, as far as it knows.
    pub fn is_alone(self) -> bool {
        self.may_serve() && self.awaited().is_none()
    }

    /// Whether its set lists it, and it has no reason to doubt that it has every acknowledged batch.
    pub fn is_in_sync(self) -> bool {
        self.is_whole && self.set.is_some_and(|set| set.lists(self.disk))
    }

    fn may_serve(self) -> bool {
        self.is_whole && self.set.is_some_and(|set| set.active == self.disk)
    }

    /// The disk that an active member may acknowledge nothing without.
    fn awaited(self) -> Option<Disk> {
        self.set?.standby.or(self.invited)
    }

    fn generation(self) -> Epoch {
        self.set.map_or(Epoch(0), |set| set.generation)
    }
}

/// What a member is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Role {
    /// It has heard nobody yet, so its disk may be an old one.
    Starting,
    /// It neither takes batches nor copies them.
    Idle,
    /// It writes what its partner sends.
    Following,
    /// It stamps batches.
    Active(Feed),
}

/// How far an active member has brought its partner since their link came up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Feed {
    /// It has sent nothing.
    Off,
    /// It is sending what the partner lacks.
    Copying,
    /// The partner has all, and each batch waits for it.
    Level,
}

/// All that a member tells its partner and the leader of itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Word {
    /// What its disk says.
    pub saved: Saved,
    /// The last batch in its log.
    pub position: u64,
    /// What it is doing.
    pub role: Role,
    /// Whether it has been told to stop.
    pub is_leaving: bool,
}

impl Word {
    /// Whether this is the active disk of a set that lists the other too, and neither serves because the other's log is longer.
    ///
    /// A loss of power leaves that if the last write had reached only the standby's disk. The standby may take over, but that
    /// needs a leader. If this member copies that one write instead, the logs are tied, and the pair goes on as it was.
    pub fn may_take_last_write_of(self, other: Self) -> bool {
        let is_theirs =
            |set: InSyncSet| (set.active, set.standby) == (self.saved.disk, Some(other.saved.disk));
        self.saved.set == other.saved.set
            && self.saved.set.is_some_and(is_theirs)
            && (self.role, other.role) == (Role::Idle, Role::Idle)
            && self.position < other.position
    }

    /// Whether it is in sync and does not serve, so that it would take over if it were given the lead.
    pub fn is_successor(self) -> bool {
        self.saved.is_in_sync() && !matches!(self.role, Role::Active(_))
    }
}

/// What a member wants of the leader. A change is made only to the very set in its [`Word`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Wish {
    /// Only to be heard, since the store may lack its set.
    Confirm,
    /// To be active, and alone in the set.
    Lead,
    /// To have this disk as its standby.
    Add(Disk),
    /// To have both members [called](ToMember::Call).
    Call,
    /// It has heard a call. If the active member does not say so too, a standby that is in sync wants the lead.
    Answer,
}

/// From a member to a coordinator. It is repeated for as long as it holds, unless it is an answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ask {
    /// Who asks.
    pub word: Word,
    /// For what.
    pub wish: Wish,
}

/// What a coordinator's copy of the store says of a pair.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Announcement {
    /// When the store was last restored, or 0. A set from before then may have been replaced by one that the store has lost.
    pub era: Epoch,
    /// Its set, if it has one.
    pub set: Option<InSyncSet>,
}

/// From a coordinator to a member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToMember {
    /// Sent when their link comes up, and with each change.
    Announce(Announcement),
    /// The leader is waiting for the site. If only the standby's answer comes, its partner is cut off.
    Call,
}

impl ToMember {
    /// What it announces, if anything.
    pub fn announcement(self) -> Option<Announcement> {
        if let Self::Announce(announcement) = self { Some(announcement) } else { None }
    }
}
