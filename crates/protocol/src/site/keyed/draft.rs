//! Making an update of what a site has to state, within the bytes that a report may take.

use safezone_rules::GroupKey;

use super::entry::{Entry, Said};
use crate::KeySet;
use crate::group_sums::{Row, Seniority};
use crate::message::keyed::{Age, KeyFloor, KeyNumber, Update};

/// Why a key is in an update. When there is no room for all, the last kinds are put off first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Occasion {
    /// Its sums are stated and have not moved, which costs nothing.
    Unmoved,
    /// What the leader holds of it is no longer true.
    Changed,
    /// The leader holds nothing of it, and has asked for its sums.
    Directed,
    /// The leader holds nothing of it, and the default is not enough.
    New,
    /// What the leader holds is still true, but a higher floor would be of more use.
    Lent,
}

/// What is to be stated of one key.
pub(super) struct Statement {
    pub number: KeyNumber,
    /// With `None`, the sums are stated.
    pub floor: Option<KeyFloor>,
    pub sums: Row,
    /// Whether the leader would be right to assume the default.
    pub is_default_true: bool,
    pub occasion: Occasion,
    pub seniority: Seniority,
    /// The key's age, if the leader is to be told it.
    pub age: Option<Age>,
    pub is_put_off: bool,
}

impl Statement {
    fn priority(&self) -> (Occasion, Seniority) {
        (self.occasion, self.seniority)
    }

    /// Whether the leader is to forget what it holds of the key, as there is no room to correct it.
    pub fn is_withdrawn(&self) -> bool {
        self.is_put_off && self.occasion < Occasion::Directed
    }

    /// Whether the key is not watched until there is room for this.
    pub fn is_missed(&self) -> bool {
        self.is_put_off && self.occasion != Occasion::Lent && !self.is_default_true
    }

    /// Roughly how many bytes it takes.
    fn weight(&self, (key, entry): (&GroupKey, &Entry)) -> u64 {
        let is_spelled = entry.said == Said::Nothing && !(entry.serial.is_some() && entry.is_pushed());
        let name = if is_spelled { key.as_bytes().len() } else { 0 };
        (2 + name + if self.floor.is_none() { self.sums.len() } else { 0 }) as u64
    }

    /// Adds it to an update. `rank` counts the keys so far whose sums are stated.
    fn add_to(&self, update: &mut Update, (key, entry): (&GroupKey, &Entry), rank: &mut u32) {
        match entry.serial.filter(|_| entry.is_pushed()) {
            _ if entry.said != Said::Nothing => {}
            // The leader may forget a serial that has a floor's directive, so only a pushed key goes by it.
            Some(serial) => {
                update.listed.push(self.number);
                update.serials.push(serial.into());
            }
            None => {
                update.named.push(self.number);
                update.names.push(key.clone());
            }
        }
        update.aged.extend(self.age.map(|_| self.number));
        update.ages.extend(self.age);
        if let Some(floor) = self.floor {
            update.floored.push(self.number);
            update.floors.push(floor);
            return;
        }
        let said = if let Said::Sums(said) = &entry.said { &said[..] } else { &[] };
        update.pushed.extend(said.is_empty().then_some(self.number));
        let before = said.iter().chain(std::iter::repeat(&0));
        let differences = self.sums.iter().zip(before).map(|(sum, said)| sum.wrapping_sub(*said));
        if differences.clone().any(|difference| difference != 0) {
            update.moved.push(*rank);
            update.differences.extend(differences);
        }
        *rank += 1;
    }
}

/// What an update is made from.
pub(super) struct Draft {
    /// The update with no statement in it. Its window has all the keys that are not watched in any case.
    pub base: Update,
    /// In the order of their numbers.
    pub statements: Vec<Statement>,
    /// The keys that the leader was last told are not watched, if it was told of any.
    pub unwatched_before: Option<KeySet>,
    pub max_bytes: usize,
}

impl Draft {
    /// States the sums of the oldest `room` keys, and puts off those of other new ones. Keys that the leader holds or has
    /// asked for may take that to twice as many, which is all that it accepts.
    pub fn limit_sums(&mut self, room: usize) {
        let mut with_sums: Vec<_> = self.statements.iter_mut().filter(|it| it.floor.is_none()).collect();
        if with_sums.len() > room {
            with_sums.select_nth_unstable_by_key(room, |it| (it.seniority, it.number));
            let juniors = &mut with_sums[room..];
            juniors.sort_by_key(|it| (it.priority(), it.number));
            for (nth, statement) in juniors.iter_mut().enumerate() {
                statement.is_put_off = statement.occasion == Occasion::New || nth >= room;
            }
        }
    }

    /// Puts off as many statements as it must. Returns the update, its bytes, and any keys that it leaves unwatched.
    pub fn finish<'e>(
        &mut self,
        entry: impl Fn(KeyNumber) -> (&'e GroupKey, &'e Entry),
    ) -> (Update, usize, Option<KeySet>) {
        let mut kept: Option<Vec<usize>> = None;
        loop {
            let (update, unwatched) = self.update(&entry);
            let bytes = update.bytes();
            if bytes <= self.max_bytes || kept.as_ref().is_some_and(Vec::is_empty) {
                return (update, bytes, unwatched);
            }
            // A long name that does not fit holds up no short one behind it. See the plan `42225772-shrunk`.
            let kept = kept.get_or_insert_with(|| self.by_priority());
            let weights = Vec::from_iter(self.statements.iter().map(|it| it.weight(entry(it.number))));
            let all: u64 = kept.iter().map(|place| weights[*place]).sum();
            let mut room = all * self.max_bytes as u64 / bytes as u64 * 7 / 8;
            kept.retain(|&place| {
                let fits = weights[place] <= room;
                room -= if fits { weights[place] } else { 0 };
                self.statements[place].is_put_off = !fits;
                fits
            });
        }
    }

    /// The places of the statements that take any room, those that matter most first.
    fn by_priority(&self) -> Vec<usize> {
        let takes_room = |it: &Statement| it.occasion != Occasion::Unmoved && !it.is_put_off;
        let mut places =
            Vec::from_iter((0..self.statements.len()).filter(|place| takes_room(&self.statements[*place])));
        places.sort_by_key(|place| self.statements[*place].priority());
        places
    }

    fn update<'e>(&self, entry: impl Fn(KeyNumber) -> (&'e GroupKey, &'e Entry)) -> (Update, Option<KeySet>) {
        let (mut update, mut rank, mut missed) = (self.base.clone(), 0, Vec::new());
        for statement in &self.statements {
            let (key, entry) = entry(statement.number);
            update.dropped.extend(statement.is_withdrawn().then_some(statement.number));
            missed.extend(statement.is_missed().then(|| KeySet::hash(key.as_bytes())));
            if !statement.is_put_off {
                statement.add_to(&mut update, (key, entry), &mut rank);
            }
        }
        update.dropped.sort();
        let mut last = 0;
        update.serials.iter_mut().for_each(|serial| *serial -= std::mem::replace(&mut last, *serial));
        update.again |= rank > 0;
        if !missed.is_empty() {
            update.window.leave_unwatched(&KeySet::of(missed));
        }
        let unwatched = self.abridge_unwatched(&mut update);
        (update, unwatched)
    }

    /// Has an update give only how the keys that are not watched have changed, and returns all of those.
    fn abridge_unwatched(&self, update: &mut Update) -> Option<KeySet> {
        let mut all = Some(update.window.unwatched.clone()).filter(|_| update.window.crowded)?;
        // A leader may have taken a long list to mean every key, so the list is sent whole once it is short again.
        // See `a_list_that_was_too_long_for_the_leader_is_sent_again_once_it_fits`.
        let is_short = |keys: &KeySet| keys.hashes().is_some_and(|it| it.len() <= KeySet::MAX_KEYS_EACH);
        let before = self.unwatched_before.as_ref().filter(|before| is_short(before) || !is_short(&all));
        let change = before.map_or(KeySet::ALL, |before| before.toggled(&all, KeySet::MAX_KEYS));
        if change != KeySet::ALL && change.bytes() <= all.bytes() {
            (update.window.unwatched, update.amends_unwatched) = (change, true);
        }
        if update.window.unwatched.bytes() > self.max_bytes / 2 {
            (all, update.window.unwatched, update.amends_unwatched) = (KeySet::ALL, KeySet::ALL, false);
        }
        Some(all)
    }
}
