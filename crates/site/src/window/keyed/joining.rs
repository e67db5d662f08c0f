//! Which rules share a table.
//!
//! Rules that count the same records, over the same windows and within the same bounds, have one table with all of their
//! sums. An edit or a fill splits the tables, treats each rule alone, and joins those again that are still twins. A rule that
//! was added later has dealt its slots in another order, and keeps a table of its own.

use super::table::Table;
use super::{Entry, KeyedRule, Shape, Tables};

impl Entry {
    fn is_twin_of(&self, other: &Self) -> bool {
        let is_plain = |it: &Self| it.past.is_none() && it.sought.is_empty();
        let history =
            |it: &Self| (it.fill_until, it.fill_from, it.lacks_keys_through, it.turned_away_through);
        is_plain(self)
            && is_plain(other)
            && (history(self), &self.gaps, &self.arrivals) == (history(other), &other.gaps, &other.arrivals)
            && self.table.is_twin_of(&other.table)
    }

    /// The same history, with another table.
    fn with(&self, table: Table, source: usize) -> Self {
        Self {
            table,
            source,
            past: self.past.clone(),
            gaps: self.gaps.clone(),
            sought: self.sought.clone(),
            split: self.split.clone(),
            arrivals: self.arrivals.clone(),
            named: self.named.clone(),
            ..*self
        }
    }
}

impl KeyedRule {
    /// Whether the two may share a table.
    pub(super) fn can_join(&self, other: &Self) -> bool {
        let counts_the_same = (self.grouping, self.records) == (other.grouping, other.records);
        self.shape == other.shape || (counts_the_same && self.shape.can_join(&other.shape))
    }
}

impl Tables {
    /// Gives each shape of rule a table of its own, until the next edit.
    pub fn stop_sharing(&mut self) {
        *self = std::mem::take(self).split(|_| true);
    }

    /// Gives each shape of rule a table of its own, in the entries for which `is_wanted`.
    pub(super) fn split(mut self, is_wanted: impl Fn(&Entry) -> bool) -> Self {
        let users = Vec::from_iter((0..self.entries.len()).map(|entry| self.users_of(entry)));
        for (entry, mut users) in std::mem::take(&mut self.entries).into_iter().zip(users) {
            if !is_wanted(&entry) || users.iter().all(|&user| *self.rules[user].shape == entry.table.shape) {
                self.add_entry(entry, &users);
                continue;
            }
            while let Some(&first) = users.first() {
                let shape = Shape::clone(&self.rules[first].shape);
                let alike = Vec::from_iter(users.extract_if(.., |user| *self.rules[*user].shape == shape));
                self.add_entry(entry.with(Table::assemble(shape, &[&entry.table]), first), &alike);
            }
        }
        self
    }

    /// Joins all the tables that can be.
    pub(super) fn joined(mut self) -> Self {
        let users = Vec::from_iter((0..self.entries.len()).map(|entry| self.users_of(entry)));
        let mut left = Vec::from_iter(std::mem::take(&mut self.entries).into_iter().zip(users).rev());
        while let Some((first, mut users)) = left.pop() {
            let is_twin = |(other, _): &mut (Entry, _)| {
                self.rules[first.source].can_join(&self.rules[other.source]) && first.is_twin_of(other)
            };
            let twins = Vec::from_iter(left.extract_if(.., is_twin));
            if twins.is_empty() {
                self.add_entry(first, &users);
                continue;
            }
            users.extend(twins.iter().flat_map(|(_, users)| users));
            users.sort_unstable();
            let tables =
                Vec::from_iter([&first.table].into_iter().chain(twins.iter().map(|(it, _)| &it.table)));
            let shape = self.shape_for(&users).expect("an entry has a rule");
            let mut entry = first.with(Table::assemble(shape, &tables), users[0]);
            entry.named.extend(twins.into_iter().flat_map(|(twin, _)| twin.named));
            if !entry.named.is_empty() {
                entry.table.keep_room_for(entry.named.values().flat_map(|keys| keys.iter()));
            }
            self.add_entry(entry, &users);
        }
        self
    }

    /// How many tables there are.
    #[cfg(test)]
    pub fn count(&self) -> usize {
        self.entries.len()
    }

    /// The places among the keyed rules of those that use an entry.
    pub(super) fn users_of(&self, entry: usize) -> Vec<usize> {
        (0..self.rules.len()).filter(|&place| self.rules[place].entry == entry).collect()
    }

    /// The shape of a table for the keyed rules at these places.
    pub(super) fn shape_for(&self, users: &[usize]) -> Option<Shape> {
        Shape::union(users.iter().map(|&user| &*self.rules[user].shape))
    }

    /// Has the keyed rules at these places use a new entry, whose table has all of their sums.
    pub(super) fn add_entry(&mut self, mut entry: Entry, users: &[usize]) {
        entry.named.retain(|rule, _| users.iter().any(|&user| self.rules[user].index == *rule));
        for &user in users {
            let rule = &mut self.rules[user];
            let places = entry.table.shape.places_of(&rule.shape).into_iter().collect::<Option<_>>();
            (rule.entry, rule.places) = (self.entries.len(), places.expect("the table has its sums"));
        }
        self.entries.push(entry);
    }
}
