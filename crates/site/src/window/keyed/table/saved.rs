//! A table as a checkpoint holds it.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use safezone_protocol::{Dictionary, Tick};
use safezone_rules::KeyRef;
use serde::{Deserialize, Serialize};

use super::{Dropped, Stay, Table};
use crate::window::keyed::queue::SavedQueue;
use crate::window::keyed::turned_away::TurnedAway;
use crate::window::keyed::waiting_room::WaitingRoom;
use crate::{threads, varint};

#[derive(Debug, Serialize, Deserialize)]
pub(in crate::window::keyed) struct SavedTable {
    /// Which of the checkpoint's dictionaries has its keys.
    pub dictionary: usize,
    pub slots: SavedSlots,
    pub queues: Vec<SavedQueue>,
    pub dropped: Dropped,
    pub turned_away: TurnedAway,
    pub waiting: Arc<WaitingRoom>,
    pub busy: usize,
}

/// For each id, 0 if it is free, or else one more than its key's length and then the key.
#[derive(Debug, Serialize, Deserialize)]
pub(in crate::window::keyed) struct SavedDictionary(Bytes);

/// One that is being restored. It will be `None` if it is malformed.
pub(in crate::window::keyed) type ComingDictionary = OnceLock<Option<Dictionary>>;

/// For each slot that has a key: the slot, the key's id, both ends of its stay and its arrival. Each is given as the
/// difference from that of the slot before.
#[derive(Debug, Serialize, Deserialize)]
pub(in crate::window::keyed) struct SavedSlots(Bytes);

impl SavedDictionary {
    pub fn of<'a>(keys: impl Iterator<Item = Option<&'a [u8]>>) -> Self {
        let mut bytes = Vec::new();
        for key in keys {
            varint::put(&mut bytes, key.map_or(0, |key| key.len() as u64 + 1));
            bytes.extend_from_slice(key.unwrap_or_default());
        }
        Self(bytes.into())
    }

    pub fn bytes(&self) -> usize {
        self.0.len()
    }

    /// `None` if it is malformed.
    pub fn restore(&self) -> Option<Dictionary> {
        let (mut bytes, mut keys) = (&self.0[..], Vec::new());
        while !bytes.is_empty() {
            keys.push(match usize::try_from(varint::take(&mut bytes)?).ok()?.checked_sub(1) {
                Some(length) => Some(bytes.split_off(..length).filter(|key| KeyRef::new(key).is_valid())?),
                None => None,
            });
        }
        Dictionary::of(keys.into_iter())
    }
}

impl SavedSlots {
    /// Takes each slot that has a key in order, with the key's id, its stay and its arrival.
    pub fn of(slots: impl Iterator<Item = (usize, usize, Stay, Tick)>) -> Self {
        let (mut bytes, mut last) = (Vec::new(), [0; 5]);
        for (slot, id, Stay { from, until }, arrival) in slots {
            for (last, number) in last.iter_mut().zip([slot as u64, id as u64, from.0, until.0, arrival.0]) {
                varint::put_signed(&mut bytes, i128::from(number) - std::mem::replace(last, number.into()));
            }
        }
        Self(bytes.into())
    }

    /// Visits what [`Self::of`] took, in order. `None` if that is malformed, or if a visit gives that.
    fn visit(&self, mut visit: impl FnMut(usize, usize, Stay, Tick) -> Option<()>) -> Option<()> {
        /// More than any rule's `max_groups` with its reserve. A table may have had those bounds before an edit.
        const MAX_SLOTS: usize = 1 << 25;
        let (mut bytes, mut numbers, mut end) = (&self.0[..], [0_u64; 5], 0);
        while !bytes.is_empty() {
            for number in &mut numbers {
                *number = varint::take_signed(&mut bytes)?.checked_add((*number).into())?.try_into().ok()?;
            }
            let [slot, id, from, until, arrival] = numbers;
            let slot = usize::try_from(slot).ok().filter(|slot| (end..MAX_SLOTS).contains(slot))?;
            let stay = Stay { from: Tick(from), until: Tick(until) };
            visit(slot, u32::try_from(id).ok()? as usize, stay, Tick(arrival))?;
            end = slot + 1;
        }
        Some(())
    }
}

impl Table {
    /// Its dictionary is added to `dictionaries`, unless that is there.
    pub fn save(&self, dictionaries: &mut Vec<Dictionary>) -> SavedTable {
        let known = dictionaries.iter().position(|known| known.is_clone_of(self.dictionary()));
        let dictionary = known.unwrap_or(dictionaries.len());
        dictionaries.extend(known.is_none().then(|| self.dictionary().clone()));
        let slot = |slot| Some((slot, self.keys.id(slot)?, self.stays.get(slot), self.stays.arrival(slot)));
        SavedTable {
            dictionary,
            slots: SavedSlots::of((0..self.stays.end()).filter_map(slot)),
            queues: self.queues.iter().map(|queue| queue.save(self.stays.end())).collect(),
            dropped: self.dropped,
            turned_away: self.turned_away.clone(),
            waiting: Arc::clone(&self.waiting),
            busy: self.busy,
        }
    }

    /// Fills an empty table. `None` if what was saved at `tick` does not fit it. The dictionaries may still be on their way.
    pub fn restore(
        &mut self,
        saved: SavedTable,
        dictionaries: &[ComingDictionary],
        tick: Tick,
    ) -> Option<()> {
        let (Self { keys, stays, .. }, slots) = (&mut *self, &saved.slots);
        let (has_keys, has_stays) = threads::join(
            threads::for_bytes(slots.0.len()),
            || slots.visit(|slot, id, _, _| keys.slot_of_id(id).is_none().then(|| keys.put_id(slot, id))),
            || {
                slots.visit(|slot, _, stay, arrival| {
                    stays.begin(slot, stay, arrival);
                    Some(())
                })
            },
        );
        has_keys.and(has_stays)?;
        self.busy = saved.busy;
        self.list_free_slots();
        self.dropped = saved.dropped;
        self.turned_away.merge(&saved.turned_away);
        (saved.queues.len() == self.queues.len() && saved.waiting.fits(tick)).then_some(())?;
        self.waiting = saved.waiting;
        let mut queues = self.queues.iter_mut().zip(saved.queues);
        queues.try_for_each(|(queue, saved)| queue.restore(saved, tick, self.stays.untils()))?;
        self.keys.set_dictionary(dictionaries.get(saved.dictionary)?.wait().as_ref()?);
        let mut ids = (0..self.stays.end()).filter_map(|slot| self.keys.id(slot));
        ids.all(|id| self.dictionary().key(id).is_some()).then_some(())
    }

    /// The length of each queue's panes, and how many sums it has.
    pub fn layout(&self) -> impl Iterator<Item = (u64, usize)> {
        self.queues.iter().map(|queue| (queue.step_ticks(), queue.width()))
    }
}
