//! The ticks that a site's sums do not cover, and why.
//!
//! A gap is a stretch of ticks, so it stays the same while the window slides over it. Decisions read only its
//! [kind](GapKind), its extent and whether it grows. Its cause is for people.

use std::ops::Range;

use safezone_rules::{Rule, Window};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::Tick;

/// The cause of a [`Gap`]. Checkpoints hold it by the place of its variant, so new ones go at the end.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Caveat {
    /// The rule is new, and its window is still being filled from the log.
    Filling,
    /// The rule reads a field that the older part of the log lacks, or has in another form.
    LacksField(String),
    /// The rule's window reaches back further than the log.
    ShortLog,
    /// Acknowledged input was damaged or lost, and is in the window or may have held a key that is to be remembered.
    LostInput,
    /// The site was unable to take what shippers tried to send.
    InputBlocked,
    /// Some of a keyed rule's records were dropped, as their keys were too many or too long. The groups in its table
    /// are still exact, so this concerns only the keys that it has [turned away](crate::GroupSums::turned_away).
    TooManyGroups,
    /// The site turned away most of its records as too old.
    LateRecords,
    /// Records steadily lacked this required field, or had it in a form that cannot be read.
    AbsentField(String),
    /// A shipper that sends at a steady interval, such as `scrape`, was silent or could not get its input.
    SourceDown,
}

/// What a gap means for the sums.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GapKind {
    /// They lack input that was acknowledged, so no status can rest on them.
    Unseen,
    /// They are exact over all that counts, but there was input that never counted.
    Refused,
}

impl Caveat {
    const METRIC: &str = "__name__=";

    /// The site has read this metric for a shorter time than another of the rule's.
    pub fn lacks_metric(metric: &str) -> Self {
        let field = format!("{}{metric}", Self::METRIC);
        if field.len() <= Gaps::MAX_NAME_BYTES { Self::LacksField(field) } else { Self::ShortLog }
    }

    /// The metric of a [`Self::lacks_metric`].
    pub fn metric(&self) -> Option<&str> {
        self.field()?.strip_prefix(Self::METRIC)
    }

    /// Its name for programs, which is also the API's reason for an UNCERTAIN that it causes.
    pub fn code(&self) -> &'static str {
        match self {
            Self::Filling => "filling",
            Self::LacksField(_) => "lacks_field",
            Self::ShortLog => "short_log",
            Self::LostInput => "lost_input",
            Self::InputBlocked => "input_blocked",
            Self::TooManyGroups => "too_many_groups",
            Self::LateRecords => "late_records",
            Self::AbsentField(_) => "no_keys",
            Self::SourceDown => "source_down",
        }
    }

    /// The kind of gap that it causes.
    pub fn kind(&self) -> GapKind {
        match self {
            Self::Filling | Self::LacksField(_) | Self::ShortLog | Self::LostInput | Self::TooManyGroups => {
                GapKind::Unseen
            }
            Self::InputBlocked | Self::LateRecords | Self::AbsentField(_) | Self::SourceDown => {
                GapKind::Refused
            }
        }
    }

    /// The field that it is about. Then it concerns only the rules that read that field.
    pub fn field(&self) -> Option<&str> {
        match self {
            Self::LacksField(name) | Self::AbsentField(name) => Some(name),
            _ => None,
        }
    }
}

/// A share of a rule's records at one site, in ten-thousandths.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Part(u16);

impl Part {
    /// All of them.
    pub const WHOLE: Self = Self(10_000);

    /// The nearest to a fraction from 0 to 1.
    #[expect(clippy::cast_possible_truncation, clippy::cast_sign_loss, reason = "it is clamped and rounded")]
    pub fn of(fraction: f64) -> Self {
        Self((fraction.clamp(0.0, 1.0) * f64::from(Self::WHOLE.0)).round() as u16)
    }

    /// From 0 to 1.
    pub fn fraction(self) -> f64 {
        f64::from(self.0) / f64::from(Self::WHOLE.0)
    }
}

impl Default for Part {
    fn default() -> Self {
        Self::WHOLE
    }
}

/// A stretch of ticks for which a site's sums lack some or all of the input.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Gap {
    /// Why.
    pub cause: Caveat,
    /// Its first tick.
    pub from: Tick,
    /// Its last tick so far.
    pub through: Tick,
    /// Whether its cause still lasts, so that it also takes in the ticks to come. Only a refused gap grows.
    pub is_growing: bool,
    /// The share of the rule's records at this site that it lacks. An unseen gap lacks them all.
    #[serde(skip)]
    pub part: Part,
    /// Whether it is the site's own downtime in input that names no source. Nobody will say when that has been made up
    /// for, so it never [forbids SAFE](Self::forbids_safe).
    #[serde(skip)]
    pub is_nameless: bool,
}

impl Gap {
    /// A closed gap that lacks every record, from which to take the fields that are not given.
    pub const WHOLE: Self = Self {
        cause: Caveat::SourceDown,
        from: Tick(0),
        through: Tick(0),
        is_growing: false,
        part: Part::WHOLE,
        is_nameless: false,
    };

    /// Whether the rule may not be SAFE, whatever its value.
    pub fn forbids_safe(&self) -> bool {
        self.cause.kind() == GapKind::Unseen || (self.is_growing && !self.is_nameless)
    }

    /// Whether it is only the time before its rule could be counted.
    pub(crate) fn is_of_youth(&self) -> bool {
        matches!(self.cause, Caveat::ShortLog | Caveat::LacksField(_) | Caveat::Filling)
    }

    /// Its `part` and `is_nameless`, which messages append to the rest. It is 0 for those of [`Self::WHOLE`].
    pub(crate) fn size_code(&self) -> u16 {
        (Part::WHOLE.0 - self.part.0) << 1 | u16::from(self.is_nameless)
    }

    pub(crate) fn set_size_code(&mut self, code: u16) {
        (self.part, self.is_nameless) = (Part(Part::WHOLE.0.saturating_sub(code >> 1)), code & 1 == 1);
    }

    /// A gap that begins at no known time, and has ended.
    pub fn up_to(cause: Caveat, through: Tick) -> Self {
        Self { cause, through, ..Self::WHOLE }
    }

    /// Whether it is in a rule's window at `tick`. Lost input matters for longer, if it may have held a silent key.
    pub fn concerns(&self, rule: &Rule, tick: Tick) -> bool {
        let memory = if self.cause == Caveat::LostInput { rule.key_limits.forget_after_ticks } else { 0 };
        self.ticks().end > rule.span_at((tick - memory).0).start
    }

    /// The same, once a wrong time has been put right.
    #[must_use]
    pub fn moved(&self, moved: impl Fn(Tick) -> Tick) -> Self {
        Self { from: moved(self.from), through: moved(self.through), ..self.clone() }
    }

    fn ticks(&self) -> Range<u64> {
        self.from.0..if self.is_growing { u64::MAX } else { self.through.0.saturating_add(1) }
    }

    /// Widens it to cover another as well.
    fn absorb(&mut self, other: &Self) {
        (self.from, self.through) = (self.from.min(other.from), self.through.max(other.through));
        let forbids_safe = self.forbids_safe() || other.forbids_safe();
        let is_growing = self.is_growing || other.is_growing;
        self.is_nameless = !forbids_safe && (is_growing || (self.is_nameless && other.is_nameless));
        self.is_growing = is_growing;
        self.part = self.part.max(other.part);
    }
}

/// The parts of one window, from 0 to 1, that sums do not cover. A tick with gaps of both kinds counts as unseen.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Uncovered {
    /// The part in unseen gaps.
    pub unseen: f64,
    /// The part in refused gaps alone, each tick weighted by the [share of the records](Gap::part) that it lacks.
    pub refused: f64,
}

/// Some gaps, in the order of their causes and then of their ticks. Those with the same cause and size do not touch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gaps(pub(crate) Vec<Gap>);

impl Gaps {
    /// No gap.
    pub const NONE: &Self = &Self(Vec::new());

    /// Beyond this many stretches with one cause, the two that are closest become one.
    pub const MAX_STRETCHES: usize = 4;

    /// The most gaps that a message gives for one rule.
    const MAX_SENT: usize = 16;

    /// A field's name goes into the store and into pages.
    const MAX_NAME_BYTES: usize = 256;

    /// One gap, over every tick up to `through`.
    pub fn up_to(cause: Caveat, through: Tick) -> Self {
        Self(vec![Gap::up_to(cause, through)])
    }

    /// Adds a gap.
    pub fn add(&mut self, mut gap: Gap) {
        while let Some(place) = self.0.iter().position(|known| {
            (&known.cause, known.size_code()) == (&gap.cause, gap.size_code())
                && known.from.0 <= gap.ticks().end
                && gap.from.0 <= known.ticks().end
        }) {
            gap.absorb(&self.0.remove(place));
        }
        let first = self.0.partition_point(|known| known.cause < gap.cause);
        let alike = self.0[first..].partition_point(|known| known.cause == gap.cause);
        self.0.insert(self.0.partition_point(|known| *known < gap), gap);
        let closest = (first..first + alike).min_by_key(|&it| self.0[it + 1].from.since(self.0[it].through));
        if let Some(place) = closest.filter(|_| alike >= Self::MAX_STRETCHES) {
            let later = self.0.remove(place + 1);
            self.0[place].absorb(&later);
        }
    }

    /// Adds a gap over every tick up to `through`.
    pub fn note(&mut self, cause: Caveat, through: Tick) {
        self.add(Gap::up_to(cause, through));
    }

    /// Keeps those that pass a test.
    pub fn retain(&mut self, keep: impl FnMut(&Gap) -> bool) {
        self.0.retain(keep);
    }

    /// Those that concern every key of a rule, and not only the keys that a full table has turned away.
    pub(crate) fn of_every_key(&self) -> Self {
        Self(self.iter().filter(|gap| gap.cause != Caveat::TooManyGroups).cloned().collect())
    }

    /// Those that are not just the time before their rule could be counted.
    pub(crate) fn holes(&self) -> Self {
        Self(self.iter().filter(|gap| !gap.is_of_youth()).cloned().collect())
    }

    /// Makes it short enough for a message. Every tick stays in a gap of its kind, and only causes are lost.
    pub fn shorten(&mut self) {
        for gap in self.0.split_off(self.0.len().min(Self::MAX_SENT - 1)) {
            match self.0.last_mut().filter(|last| last.cause.kind() == gap.cause.kind()) {
                Some(last) => last.absorb(&gap),
                None => self.0.push(gap),
            }
        }
    }

    /// Whether it is within the bounds that an honest site keeps.
    pub(crate) fn fits(&self) -> bool {
        self.0.len() <= Self::MAX_SENT
            && self.causes().filter_map(Caveat::field).all(|name| name.len() <= Self::MAX_NAME_BYTES)
    }

    /// Each gap.
    pub fn iter(&self) -> impl Iterator<Item = &Gap> + Clone {
        self.0.iter()
    }

    /// Whether the sums cover everything.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether acknowledged input is lacking, so that the status is UNCERTAIN.
    pub fn has_unseen(&self) -> bool {
        self.iter().any(|gap| gap.cause.kind() == GapKind::Unseen)
    }

    /// Whether any [forbids SAFE](Gap::forbids_safe).
    pub fn forbid_safe(&self) -> bool {
        self.iter().any(Gap::forbids_safe)
    }

    /// Whether input is still being missed, so that the site is unseen.
    pub fn is_growing(&self) -> bool {
        self.iter().any(|gap| gap.is_growing)
    }

    /// Whether sums of this tick end in a hole that does not grow, as those of a buffered log always do. No later sums will be
    /// whole, so under a total that fires on silence each of these renews the site's last word.
    pub(crate) fn trail(&self, tick: Tick) -> bool {
        self.iter().any(|gap| gap.cause == Caveat::SourceDown && !gap.is_growing && gap.through >= tick)
    }

    /// Whether one has this cause.
    pub fn has(&self, cause: &Caveat) -> bool {
        self.causes().any(|known| known == cause)
    }

    /// Each cause, once.
    pub fn causes(&self) -> impl Iterator<Item = &Caveat> {
        self.outline().map(|(cause, _)| cause)
    }

    /// Why the sums are not whole, if they are not: the unseen gap that ends last. Keys that were turned away leave
    /// those of the others whole.
    pub fn flaw(&self) -> Option<&Caveat> {
        let unseen =
            self.iter().filter(|it| it.cause.kind() == GapKind::Unseen && it.cause != Caveat::TooManyGroups);
        unseen.max_by_key(|gap| (gap.cause == Caveat::Filling, gap.through)).map(|gap| &gap.cause)
    }

    /// Whether the same causes have gaps in both, and the same ones grow.
    pub fn is_like(&self, other: &Self) -> bool {
        self.outline().eq(other.outline())
    }

    /// Whether the change from those that a leader knows is worth a message of its own. A refused gap that does not grow
    /// matters only to a cut, so its beginning can wait for the next sums.
    pub(crate) fn is_news(&self, known: &Self) -> bool {
        let is_urgent = |(_, flags): &(&Caveat, [bool; 2])| flags.contains(&true);
        self.outline().filter(is_urgent).ne(known.outline().filter(is_urgent))
            || known.causes().any(|cause| !self.has(cause))
    }

    /// Each cause, with whether it grows and whether it forbids SAFE.
    fn outline(&self) -> impl Iterator<Item = (&Caveat, [bool; 2])> {
        self.0.chunk_by(|a, b| a.cause == b.cause).map(|gaps| {
            (&gaps[0].cause, [gaps.iter().any(|gap| gap.is_growing), gaps.iter().any(Gap::forbids_safe)])
        })
    }

    /// How much of one sum's window they take up at `tick`.
    pub fn uncovered(&self, window: Window, tick: Tick) -> Uncovered {
        let ticks = window.ticks_at(tick.0);
        let part =
            |lack: u64| lack as f64 / ((ticks.end - ticks.start).max(1) * u64::from(Part::WHOLE.0)) as f64;
        let unseen = lack_in(&ticks, self.iter().filter(|gap| gap.cause.kind() == GapKind::Unseen));
        Uncovered { unseen: part(unseen), refused: part(lack_in(&ticks, self.iter()) - unseen) }
    }

    /// Those of one rule, in a list that is in the order of the rules and leaves out those that have none.
    pub fn of_rule(list: &[(usize, Self)], rule: usize) -> &Self {
        list.binary_search_by_key(&rule, |(rule, _)| *rule).map_or(Self::NONE, |place| &list[place].1)
    }

    /// Whether any rule's [are news](Self::is_news) in one such list.
    pub(crate) fn have_news(list: &[(usize, Self)], known: &[(usize, Self)]) -> bool {
        list.iter()
            .chain(known)
            .any(|(rule, _)| Self::of_rule(list, *rule).is_news(Self::of_rule(known, *rule)))
    }

    /// Whether two such lists are [alike](Self::is_like), rule by rule.
    pub(crate) fn are_alike(ours: &[(usize, Self)], theirs: &[(usize, Self)]) -> bool {
        ours.len() == theirs.len() && ours.iter().zip(theirs).all(|(a, b)| a.0 == b.0 && a.1.is_like(&b.1))
    }
}

impl Extend<Gap> for Gaps {
    fn extend<More: IntoIterator<Item = Gap>>(&mut self, more: More) {
        more.into_iter().for_each(|gap| self.add(gap));
    }
}

impl FromIterator<Gap> for Gaps {
    fn from_iter<All: IntoIterator<Item = Gap>>(all: All) -> Self {
        let mut gaps = Self::default();
        gaps.extend(all);
        gaps
    }
}

/// The parts that the ticks in `window` lack, added up. Where gaps overlap their parts add, up to the whole.
fn lack_in<'a>(window: &Range<u64>, gaps: impl Iterator<Item = &'a Gap> + Clone) -> u64 {
    let edges = gaps.clone().map(Gap::ticks).flat_map(|ticks| [ticks.start, ticks.end]);
    let mut edges = SmallVec::<[u64; 8]>::from_iter(edges.map(|edge| edge.min(window.end).max(window.start)));
    edges.sort_unstable();
    let lack_at = |tick: u64| {
        let parts = gaps.clone().filter(|gap| gap.ticks().contains(&tick)).map(|gap| u64::from(gap.part.0));
        parts.sum::<u64>().min(Part::WHOLE.0.into())
    };
    edges.windows(2).map(|pair| (pair[1] - pair[0]) * lack_at(pair[0])).sum()
}

/// The [size codes](Gap::size_code) of some gaps, or none if all are 0.
pub(crate) fn size_codes<'a>(gaps: impl Iterator<Item = &'a Gap> + Clone) -> Vec<u16> {
    let has_any = gaps.clone().any(|gap| gap.size_code() != 0);
    gaps.filter(|_| has_any).map(Gap::size_code).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn gap(cause: Caveat, from: u64, through: u64) -> Gap {
        Gap { cause, from: Tick(from), through: Tick(through), is_growing: false, ..Gap::WHOLE }
    }

    #[test]
    fn a_tick_in_gaps_of_both_kinds_counts_once_as_unseen() {
        let gaps = Gaps::from_iter([gap(Caveat::LostInput, 0, 930), gap(Caveat::LateRecords, 921, 950)]);
        let at = |tick| gaps.uncovered(Window::new(100, 0), Tick(tick));
        assert_eq!(at(1000), Uncovered { unseen: 0.3, refused: 0.2 });
        assert_eq!(at(1040), Uncovered { unseen: 0.0, refused: 0.1 });
        assert_eq!(at(1050), Uncovered::default());
    }

    #[test]
    fn a_gap_that_grows_takes_in_later_ticks_and_reaches_an_earlier_window_in_its_turn() {
        let gaps = Gaps::from_iter([Gap { is_growing: true, ..gap(Caveat::InputBlocked, 1001, 1010) }]);
        let refused = |offset| gaps.uncovered(Window::new(100, offset), Tick(1150)).refused;
        assert_eq!([0, 100, 200].map(refused), [1.0, 0.5, 0.0]);
    }

    #[test]
    fn a_gap_counts_by_the_part_of_the_records_that_it_lacks() {
        let lacking = |part, from| Gap { part: Part::of(part), ..gap(Caveat::SourceDown, from, 1000) };
        let refused =
            |gaps: [Gap; 2]| Gaps::from_iter(gaps).uncovered(Window::new(100, 0), Tick(1000)).refused;
        assert_eq!(refused([lacking(0.25, 901), lacking(0.5, 951)]), 0.5);
        assert_eq!(refused([lacking(0.75, 901), lacking(0.5, 951)]), 0.875);
    }

    #[test]
    fn a_sites_downtime_in_nameless_input_grows_and_does_not_forbid_safe() {
        let growing = Gap { is_growing: true, ..gap(Caveat::SourceDown, 10, 20) };
        let nameless = Gaps::from_iter([Gap { is_nameless: true, ..growing.clone() }]);
        assert!(nameless.is_growing() && !nameless.forbid_safe());
        let both = Gaps::from_iter(nameless.iter().cloned().chain([growing]));
        assert!(both.forbid_safe() && both.is_news(&nameless));
    }

    #[test]
    fn the_closest_of_too_many_stretches_become_one() {
        let late = |(from, through)| gap(Caveat::LateRecords, from, through);
        let gaps =
            Gaps::from_iter([(10, 19), (20, 29), (100, 109), (112, 119), (200, 209), (300, 309)].map(late));
        assert_eq!(gaps.0, [(10, 29), (100, 119), (200, 209), (300, 309)].map(late));
    }

    #[test]
    fn a_list_that_is_shortened_for_a_message_covers_as_much() {
        let lacking = (0..40).map(|nth| gap(Caveat::LacksField(format!("f{nth}")), 0, 900 + nth));
        let absent = (0..40).map(|nth| gap(Caveat::AbsentField(format!("f{nth}")), 950 + nth, 1000));
        let mut gaps = Gaps::from_iter(lacking.chain(absent));
        let before = gaps.uncovered(Window::new(100, 0), Tick(1000));
        gaps.shorten();
        assert!(gaps.fits());
        assert_eq!(gaps.uncovered(Window::new(100, 0), Tick(1000)), before);
    }
}
