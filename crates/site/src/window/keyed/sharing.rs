//! One dictionary for the tables of a [`Grouping`](safezone_rules::sums::Grouping).
//!
//! Each table holds a clone of it, so a table is whole by itself, and an edit, a fill or a checkpoint can treat it alone.
//! One that takes in a key by itself parts from the others. They are united again before the next rows.

use safezone_protocol::Dictionary;

use super::table::Table;

/// Even with no new keys, every id is looked at once in this many pushes.
const PUSHES_PER_ROUND: usize = 600;
/// How many ids are looked at for each new key. So in a flood, a round ends before it has added a quarter to the ids.
const IDS_PER_NEW_KEY: usize = 4;

/// Gives some tables one dictionary, and returns it.
pub(super) fn unite(tables: &mut [&mut Table]) -> Dictionary {
    let keys_in = |dictionary: &&Dictionary| -> usize {
        let users = tables.iter().filter(|table| table.dictionary().is_clone_of(dictionary));
        users.map(|table| table.occupied()).sum()
    };
    let most_used = tables.iter().map(|table| table.dictionary()).max_by_key(keys_in);
    let most_used = most_used.cloned().unwrap_or_default();
    let mut united = most_used.clone();
    for table in tables.iter_mut().filter(|table| !table.dictionary().is_clone_of(&most_used)) {
        table.move_to(&mut united);
    }
    hand_out(&united, tables);
    united
}

/// Has tables that were united go on with a later state of their dictionary.
pub(super) fn hand_out(dictionary: &Dictionary, tables: &mut [&mut Table]) {
    tables.iter_mut().for_each(|table| table.set_dictionary(dictionary));
}

/// Goes round a dictionary a little at a time, and removes the keys that no table holds.
#[derive(Clone, Debug, Default)]
pub(super) struct Sweeper {
    next_id: usize,
    /// How many keys the last step left.
    keys: usize,
}

impl Sweeper {
    /// Takes a step, and hands the dictionary out to all the tables that it is for.
    pub fn step(&mut self, dictionary: &mut Dictionary, tables: &mut [&mut Table]) {
        let (end, new_keys) = (dictionary.end(), dictionary.keys().saturating_sub(self.keys));
        for _ in 0..end.min(end.div_ceil(PUSHES_PER_ROUND) + IDS_PER_NEW_KEY * new_keys) {
            let id = if self.next_id < end { self.next_id } else { 0 };
            if !tables.iter().any(|table| table.holds(id)) {
                dictionary.remove(id);
            }
            self.next_id = id + 1;
        }
        self.keys = dictionary.keys();
        hand_out(dictionary, tables);
    }
}
