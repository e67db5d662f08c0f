//! What a site knows of the limits of single keys. It keeps them from one stream to the next, and so from leader to leader.

use std::collections::BTreeSet;
use std::sync::Arc;

use safezone_rules::{GroupKey, Rule};
use safezone_zones::Limit;

use crate::KeySet;
use crate::message::ledger::{Hashing, KeyId, LimitsChange, Window};
use crate::own_limits::OwnLimits;
use crate::site::history::Snapshot;

#[derive(Clone, Debug)]
pub(super) struct KnownLimits {
    pub own: Arc<OwnLimits>,
    /// That of any other key.
    default: Limit,
    /// The names of those keys, if no other key is watched.
    watched: Option<Arc<BTreeSet<GroupKey>>>,
    standing: Standing,
    /// Those that it last had from a leader whose store had every edit. They may be all that is left of a lost row.
    followed: Option<Arc<OwnLimits>>,
    /// The hashes of the keys that it has spoken of since, under tighter limits than those.
    disputed: Arc<BTreeSet<u32>>,
}

/// Whether they are the leader's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Standing {
    /// The rule has none.
    Needless,
    /// The stream has yet to say.
    Unconfirmed,
    /// They are not, and the site has asked for all of them.
    Asked,
    Confirmed,
}

/// What became of a change.
pub(super) enum Outcome {
    /// There is nothing to say or do.
    Nothing,
    /// The site lacks what it changes.
    Lacking,
    /// The statements about these keys must be checked again, and are then under this edition.
    Taken(Vec<KeyId>, u64),
}

impl KnownLimits {
    pub fn new(rule: &Rule) -> Self {
        Self {
            own: Arc::new(OwnLimits::new(&rule.condition)),
            default: rule.default_limit().limit,
            watched: rule.watches_only_listed().then(Arc::default),
            standing: if rule.lists_limits() { Standing::Unconfirmed } else { Standing::Needless },
            followed: None,
            disputed: Arc::default(),
        }
    }

    /// Takes over those of an earlier stream, whose rule may have had another condition. False if it has no use for them.
    pub fn inherit(&mut self, earlier: &Self, condition: &safezone_zones::Condition) -> bool {
        let is_of_use =
            self.standing != Standing::Needless && self.watched.is_some() == earlier.watched.is_some();
        if is_of_use {
            (self.own, self.watched) = (earlier.own.under(condition), earlier.watched.clone());
            (self.followed, self.disputed) = (earlier.followed.clone(), earlier.disputed.clone());
        }
        is_of_use || earlier.own.ids().next().is_none()
    }

    /// Whether the site may make statements.
    pub fn are_known(&self) -> bool {
        matches!(self.standing, Standing::Needless | Standing::Confirmed)
    }

    /// The leader's store lacks no edit that the site has followed.
    pub fn trust(&mut self) {
        if self.standing == Standing::Confirmed {
            (self.followed, self.disputed) = (Some(self.own.clone()), Arc::default());
        }
    }

    pub fn followed(&self) -> Option<&OwnLimits> {
        self.followed.as_deref()
    }

    /// Takes the `saved` ones for those that it has followed, unless it remembers better.
    pub fn recall(&mut self, saved: impl FnOnce() -> Option<OwnLimits>) {
        self.followed = self.followed.take().or_else(|| saved().map(Arc::new));
    }

    /// Whether a key could be across its limit, and not across the one that the site has followed.
    pub fn is_tighter_than_followed(&self, id: KeyId) -> bool {
        let of = |limits: &OwnLimits| limits.get(id).map_or(self.default, |own| own.limit);
        self.followed.as_ref().is_some_and(|followed| {
            !Arc::ptr_eq(followed, &self.own) && of(&self.own).is_across(of(followed).threshold())
        })
    }

    pub fn dispute(&mut self, key: &[u8]) {
        Arc::make_mut(&mut self.disputed).insert(KeySet::hash(key));
    }

    /// Has a window name the keys that are disputed.
    pub fn name_disputed(&self, window: &mut Window) {
        if !self.disputed.is_empty() {
            window.dispute(KeySet::of(self.disputed.iter().copied()));
        }
    }

    /// If only some keys are watched, it matters to nobody that the site has had no room for others.
    pub fn narrow(&self, snapshot: &mut Snapshot, max_key_bytes: usize) {
        let Snapshot { window, table, .. } = snapshot;
        let Some(watched) = self.watched.as_ref().filter(|_| window.crowded) else { return };
        let lacks =
            |key: &&[u8]| key.len() > max_key_bytes || (table.may_lack(key) && table.find(key).is_none());
        window.unwatched = KeySet::of(watched.iter().map(GroupKey::as_bytes).filter(lacks).map(KeySet::hash));
        window.crowded = window.unwatched != KeySet::empty();
        if !window.crowded {
            window.unwatched = KeySet::default();
        }
    }

    /// The only keys that are watched, unless all are.
    pub fn watched(&self) -> Option<&Arc<BTreeSet<GroupKey>>> {
        self.watched.as_ref()
    }

    pub fn take(&mut self, LimitsChange { edition, base, keys }: LimitsChange, hashing: Hashing) -> Outcome {
        match (base, self.standing) {
            (Some(_), Standing::Asked) => return Outcome::Nothing,
            (Some(base), _) if base != self.own.digest() => {
                self.standing = Standing::Asked;
                return Outcome::Lacking;
            }
            _ => self.standing = Standing::Confirmed,
        }
        if base.is_some() && keys.is_empty() {
            return Outcome::Nothing;
        }
        let (own, mut watched) = (Arc::make_mut(&mut self.own), self.watched.as_mut().map(Arc::make_mut));
        let mut changed = Vec::from_iter(own.ids().filter(|_| base.is_none()));
        changed.iter().for_each(|id| own.set(*id, None));
        watched.iter_mut().filter(|_| base.is_none()).for_each(|watched| watched.clear());
        // Each of the keys is checked again, and is then disputed anew if need be.
        let disputed = Arc::make_mut(&mut self.disputed);
        for (key, number) in keys {
            if !disputed.is_empty() {
                disputed.remove(&KeySet::hash(key.as_bytes()));
            }
            let id = hashing.id(key.as_bytes());
            own.set_number(id, number);
            changed.push(id);
            if let Some(watched) = &mut watched {
                _ = if number.is_some() { watched.insert(key) } else { watched.remove(&key) };
            }
        }
        Outcome::Taken(changed, edition)
    }
}
