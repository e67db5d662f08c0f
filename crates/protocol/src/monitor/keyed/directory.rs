//! The leader's directives about single keys, and the serials by which sites know those keys.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;

use super::quota::Quota;
use super::table::{Slot, Table};
use crate::message::keyed::{Directives, Mode, Serial};
use crate::{SiteId, Tick};

#[derive(Clone, Copy, Debug)]
struct Directive {
    slot: Slot,
    mode: Mode,
    given: Tick,
    /// The versions that brought the key's name, and this mode.
    named: u64,
    version: u64,
}

#[derive(Clone, Debug)]
pub(crate) struct Directory {
    version: u64,
    next_serial: Serial,
    directives: BTreeMap<Serial, Directive>,
    serials: BTreeMap<Slot, Serial>,
    pushed: usize,
    /// The bytes of the names, which every site is sent, and whom each key's are counted against.
    quota: Quota,
    charges: BTreeMap<Slot, (SiteId, usize)>,
    /// The changes since each version that has been asked for. Nearly all sites ask for the same.
    changes: RefCell<BTreeMap<u64, Arc<Directives>>>,
}

impl Directory {
    /// A directory with room for this many bytes of names.
    pub(super) fn new(name_bytes: usize) -> Self {
        let (version, next_serial, directives, serials, pushed, charges, changes) = Default::default();
        Self {
            version,
            next_serial,
            directives,
            serials,
            pushed,
            quota: Quota::new(name_bytes),
            charges,
            changes,
        }
    }

    /// Whether a key's name is paid for, out of its owner's quota if need be. It must then be given a directive.
    pub(super) fn make_room_for(&mut self, slot: Slot, table: &Table) -> bool {
        /// What a directive takes besides the name.
        const OVERHEAD: usize = 8;
        let Some(owner) = table.totals(slot).owner.filter(|_| !self.charges.contains_key(&slot)) else {
            return true;
        };
        let bytes = table.key(slot).as_bytes().len() + OVERHEAD;
        let fits = self.quota.take(owner, bytes);
        self.charges.extend(fits.then_some((slot, (owner, bytes))));
        fits
    }

    /// How many keys sites are to push.
    pub fn pushed(&self) -> usize {
        self.pushed
    }

    pub fn pushed_slots(&self) -> impl Iterator<Item = Slot> {
        self.directives
            .values()
            .filter(|directive| directive.mode == Mode::Push)
            .map(|directive| directive.slot)
    }

    pub fn mode(&self, slot: Slot) -> Option<Mode> {
        Some(self.directives[self.serials.get(&slot)?].mode)
    }

    pub(super) fn slot(&self, serial: Serial) -> Option<Slot> {
        Some(self.directives.get(&serial)?.slot)
    }

    pub(super) fn direct(&mut self, slot: Slot, mode: Mode, given: Tick) -> Serial {
        let old = self.mode(slot);
        let serial = *self.serials.entry(slot).or_insert_with(|| {
            self.next_serial += 1;
            self.next_serial
        });
        if old != Some(mode) {
            self.version += 1;
            self.changes.get_mut().clear();
            self.pushed =
                self.pushed + usize::from(mode == Mode::Push) - usize::from(old == Some(Mode::Push));
            let named = self.directives.get(&serial).map_or(self.version, |old| old.named);
            self.directives.insert(serial, Directive { slot, mode, given, named, version: self.version });
        }
        serial
    }

    /// Forgets the directives whose time is up, and returns their keys. Sites end them by themselves.
    pub(super) fn expire(&mut self, now: Tick) -> Vec<Slot> {
        let is_old = |_: &Serial, it: &mut Directive| now.since(it.given) > it.mode.lifetime();
        let slots: Vec<_> =
            self.directives.extract_if(.., is_old).map(|(_, directive)| directive.slot).collect();
        for slot in &slots {
            self.serials.remove(slot);
            self.charges
                .remove(slot)
                .into_iter()
                .for_each(|(owner, bytes)| self.quota.give_back(owner, bytes));
            self.changes.get_mut().clear();
        }
        slots
    }

    /// What a site that holds version `since` lacks.
    pub(super) fn since(&self, since: u64, table: &Table) -> Arc<Directives> {
        let mut known = self.changes.borrow_mut();
        let changes = known.entry(since).or_insert_with(|| {
            let mut changes = Directives { since, version: self.version, ..Directives::default() };
            for (serial, directive) in self.directives.iter().filter(|(_, it)| it.version > since) {
                changes.serials.push(*serial);
                changes.modes.push(directive.mode);
                changes.names.extend((directive.named > since).then(|| table.key(directive.slot).clone()));
            }
            Arc::new(changes)
        });
        changes.clone()
    }
}
