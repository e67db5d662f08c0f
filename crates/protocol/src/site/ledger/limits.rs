//! What a site knows of the limits of single keys. It keeps them from one stream to the next, and so from leader to leader.

use std::collections::BTreeSet;
use std::sync::Arc;

use safezone_rules::{GroupKey, Rule};

use crate::KeySet;
use crate::message::ledger::own_limits::OwnLimits;
use crate::message::ledger::{Hashing, KeyId, LimitsChange};
use crate::site::history::SealedTable;

#[derive(Clone, Debug)]
pub(super) struct KnownLimits {
    pub own: Arc<OwnLimits>,
    /// The names of their keys, if no other key is watched.
    watched: Option<Arc<BTreeSet<GroupKey>>>,
    standing: Standing,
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
            watched: rule.watches_only_listed().then(Arc::default),
            standing: if rule.lists_limits() { Standing::Unconfirmed } else { Standing::Needless },
        }
    }

    /// Takes over those of an earlier stream, whose rule may have had another condition. False if it has no use for them.
    pub fn inherit(&mut self, earlier: &Self, condition: &safezone_zones::Condition) -> bool {
        let is_of_use =
            self.standing != Standing::Needless && self.watched.is_some() == earlier.watched.is_some();
        if is_of_use {
            (self.own, self.watched) = (earlier.own.under(condition), earlier.watched.clone());
        }
        is_of_use || earlier.own.ids().next().is_none()
    }

    /// Whether the site may make statements.
    pub fn are_known(&self) -> bool {
        matches!(self.standing, Standing::Needless | Standing::Confirmed)
    }

    /// If only some keys are watched, it matters to nobody that the site has had no room for others.
    pub fn narrow(&self, snapshot: &mut SealedTable, max_key_bytes: usize) {
        let SealedTable { window, table, .. } = snapshot;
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
        for (key, number) in keys {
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
