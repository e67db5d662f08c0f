//! Whether an undeclared name has taken a declared field's place.
//!
//! A field that stops may be an error's code at the end of an incident. What shows a rename is that a name which the site
//! has never seen begins as the field ends, and is in about as many of the records.

use std::collections::BTreeMap;

use safezone_ingest::Name;
use safezone_protocol::{TICK_MS, Tick};
use serde::{Deserialize, Serialize};

use super::presence::{ABSENT_RECORDS, ABSENT_RECORDS_IF_NEVER_BEFORE, ABSENT_TICKS, USUAL_RECORDS};

/// Bounds what made-up names can cost.
const MAX_SEEN: usize = 4096;
const MAX_CANDIDATES: usize = 16;
/// A field's share of the records is that of about its last so many.
const RECENT_RECORDS: u64 = 1000;
const HOUR_TICKS: u64 = 3_600_000 / TICK_MS;
const FORGET_TICKS: u64 = 24 * HOUR_TICKS;

/// The undeclared names that a site has met.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Seen {
    /// How many records have had each, and when the last of them came.
    names: BTreeMap<Name, (u64, Tick)>,
    records: u64,
    /// How many records in a row have had known names, under the running rules.
    known_records: u64,
    next_sweep: Tick,
}

impl Seen {
    /// Takes in some records, and gives the names among them that are new.
    pub fn push(&mut self, tick: Tick, records: u64, counts: Option<&BTreeMap<Name, u64>>) -> Vec<Name> {
        let Some(counts) = counts else {
            self.begin_again();
            return Vec::new();
        };
        if tick >= self.next_sweep {
            self.names.retain(|_, (_, last)| tick.since(*last) < FORGET_TICKS);
            self.next_sweep = tick + HOUR_TICKS;
        }
        if self.names.len() >= MAX_SEEN {
            self.forget_rarer_half();
        }
        let mut new = Vec::new();
        for (&name, &count) in counts {
            let (records, last) = self.names.entry(name).or_insert_with(|| {
                new.extend((self.known_records >= USUAL_RECORDS).then_some(name));
                (0, tick)
            });
            (*records, *last) = (records.saturating_add(count), tick);
        }
        self.records = self.records.saturating_add(records);
        self.known_records = self.known_records.saturating_add(records);
        new
    }

    /// A scanner's made-up names must not leave a rename without room.
    fn forget_rarer_half(&mut self) {
        let mut names = Vec::from_iter(std::mem::take(&mut self.names));
        names.sort_unstable_by_key(|&(name, seen)| (seen, name));
        self.names.extend(names.into_iter().rev().take(MAX_SEEN / 2));
    }

    /// The next names may have been there all along: an older release did not log them, or they were declared.
    pub fn begin_again(&mut self) {
        self.known_records = 0;
    }

    /// The names that most records have had.
    pub fn usual(&self) -> impl Iterator<Item = Name> {
        self.names.iter().filter(|(_, (count, _))| *count > self.records / 2).map(|(name, _)| *name)
    }
}

/// Some records, as they concern one field.
pub(super) struct Arrival<'a> {
    pub tick: Tick,
    pub records: u64,
    pub with: u64,
    /// How many are not of another kind of log.
    pub alike: u64,
    pub names: &'a BTreeMap<Name, u64>,
    pub new_names: &'a [Name],
    /// Whether most records have had the field, and it is not known to come and go…
    pub is_relied_on: bool,
    /// …and whether hardly any have lacked it.
    pub is_constant: bool,
}

/// Of the other names and fields that most records have had, how many are in at least so many of some records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Kept {
    Few,
    Half,
    All,
}

/// The names that may take one field's place.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Successors {
    /// The recent records up to the last that had the field, and those since.
    before: Share,
    lacking: u64,
    lacking_alike: u64,
    last: Tick,
    candidates: Vec<Candidate>,
    /// The name that last took its place, which may do so again although it is no longer new.
    former: Option<Name>,
    /// For how long the field must stay away. It grows if the field turns out to take turns with its successor.
    patience_ticks: u64,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Share {
    with: u64,
    of: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Candidate {
    name: Name,
    first: Tick,
    last: Tick,
    /// The field's share before the name came, and that of the two together from then until the field last came.
    expected: Share,
    together: Share,
    /// Its share since it began, or since the field last came. Were the records before it counted too, any commoner name would
    /// rise through the field's share. See `a_name_that_every_record_gains_soon_after_errors_have_ended_is_no_rename`.
    alone: Share,
    taken_over: Option<Takeover>,
}

/// A name has taken the field's place.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Takeover {
    pub since: Tick,
    /// The last tick at which a record had the name.
    pub last: Tick,
    /// Whether the records look as they did apart from that, and so are not just a new kind of log.
    pub is_rename: bool,
}

impl Share {
    fn add(&mut self, with: u64, of: u64) {
        *self = Self { with: self.with.saturating_add(with), of: self.of.saturating_add(of) };
    }

    /// Whether neither is over one and a half times the other.
    fn is_near(self, other: Self) -> bool {
        let product = |a: Self, b: Self| u128::from(a.with) * u128::from(b.of);
        let (own, other) = (product(self, other), product(other, self));
        own.abs_diff(other) <= own.min(other) / 2
    }
}

impl Successors {
    /// Takes in some records. `kept` says what so many of them have of the other usual names.
    pub fn push(&mut self, arrival: &Arrival<'_>, kept: impl Fn(u64) -> Kept) {
        let &Arrival { tick, records, with, alike, names, .. } = arrival;
        if with > 0 {
            self.note_return(tick);
        }
        self.nominate(arrival);
        let since_last = records.saturating_add(self.lacking);
        if with > 0 {
            self.before.add(with, since_last);
            while self.before.with > RECENT_RECORDS {
                self.before = Share { with: self.before.with / 2, of: self.before.of / 2 };
            }
            (self.lacking, self.lacking_alike, self.last) = (0, 0, tick);
        } else {
            self.lacking = self.lacking.saturating_add(records);
            self.lacking_alike = self.lacking_alike.saturating_add(alike);
        }
        for candidate in &mut self.candidates {
            let count = names.get(&candidate.name).map_or(0, |&count| count.min(alike));
            candidate.alone.add(count, records);
            if with > 0 {
                let alone = std::mem::take(&mut candidate.alone);
                candidate.together.add(with.saturating_add(alone.with), since_last);
            }
            if count == 0 {
                continue;
            }
            candidate.last = tick;
            if let Some(takeover) = &mut candidate.taken_over {
                takeover.last = tick;
                takeover.is_rename = takeover.is_rename || kept(count) >= Kept::Half;
                continue;
            }
            let is_in_place = candidate.alone.is_near(candidate.expected)
                || arrival.is_relied_on && candidate.alone.with > self.lacking_alike / 2;
            // A name that came on top of the field, and not in place of it, is another field.
            let is_extra =
                candidate.together.with >= ABSENT_RECORDS && !candidate.together.is_near(candidate.expected);
            let few = if arrival.is_constant { ABSENT_RECORDS_IF_NEVER_BEFORE } else { ABSENT_RECORDS };
            if !is_in_place || is_extra || candidate.alone.with < few {
                continue;
            }
            // A count that was only just across is back within a second. So there is no wait if the records have changed
            // all at once, and in nothing else. See `a_count_that_was_only_just_across_is_not_back_before_its_field_is_missed`.
            let (kept, away_ticks) = (kept(count), tick.since(self.last));
            let is_plain = arrival.is_constant && kept == Kept::All && self.last <= candidate.first;
            if (is_plain || away_ticks >= ABSENT_TICKS) && away_ticks >= self.patience_ticks {
                candidate.taken_over =
                    Some(Takeover { since: tick, last: tick, is_rename: kept >= Kept::Half });
            }
        }
        // While servers are changed one by one, both names come. An hour of that makes them two fields.
        let is_current = |it: &Candidate| it.taken_over.is_some() || tick.since(it.first) < HOUR_TICKS;
        self.candidates.retain(is_current);
    }

    /// Follows the names that begin while the field is still to be expected.
    fn nominate(&mut self, arrival: &Arrival<'_>) {
        let missed = u128::from(self.lacking_alike) * u128::from(self.before.with);
        let is_expected = self.before.with >= USUAL_RECORDS
            && (arrival.is_relied_on || missed < u128::from(ABSENT_RECORDS) * u128::from(self.before.of));
        let former = self.former.filter(|name| arrival.names.contains_key(name));
        for name in arrival.new_names.iter().copied().chain(former).filter(|_| is_expected) {
            if self.candidates.iter().any(|it| it.name == name) {
                continue;
            }
            if self.candidates.len() == MAX_CANDIDATES {
                let idle = self.candidates.iter().enumerate().filter(|(_, it)| it.taken_over.is_none());
                let Some((oldest, _)) = idle.min_by_key(|(_, it)| it.last) else { return };
                self.candidates.remove(oldest);
            }
            let (first, expected, together) = (arrival.tick, self.before, Share::default());
            self.candidates.push(Candidate {
                name,
                first,
                last: first,
                expected,
                together,
                alone: Share::default(),
                taken_over: None,
            });
        }
    }

    /// The field has come at `tick`. If that ends a takeover for the first time, a shipper was mended. If it does so
    /// again, two shippers take turns.
    fn note_return(&mut self, tick: Tick) {
        let Some(name) = self.candidates.iter().find(|it| it.taken_over.is_some()).map(|it| it.name) else {
            return;
        };
        if self.former.replace(name) == Some(name) {
            self.patience_ticks = (2 * tick.since(self.last)).min(HOUR_TICKS);
        } else {
            self.patience_ticks = 0;
        }
        self.candidates.clear();
        (self.lacking, self.lacking_alike) = (0, 0);
    }

    /// What has taken the field's place, if anything has.
    pub fn takeover(&self) -> Option<Takeover> {
        self.candidates.iter().filter_map(|it| it.taken_over).max_by_key(|it| (it.is_rename, it.last))
    }

    /// The latest tick that it has seen.
    pub fn last_tick(&self) -> Tick {
        let takeovers = self.candidates.iter().filter_map(|it| it.taken_over);
        takeovers.map(|it| it.last.max(it.since)).fold(self.last, Tick::max)
    }
}
