//! What both ends of a link remember of its messages, and predict from that.

use std::collections::BTreeMap;

use super::bits::{digits, zigzag};
use super::trend::{Clues, Trend};
use crate::message::Process;
use crate::{Edition, FleetId, InputHealth, KeySet, LogId, Term};

/// The most numbers that one link remembers, which take 5 MiB. Any others are sent with no prediction.
const MAX_REMEMBERED: usize = 1 << 16;

/// Nothing is remembered of rules beyond this many.
const MAX_RULES: usize = 1 << 12;

/// The most sets of unwatched keys that one link remembers, which take up to 1 MiB each.
pub(crate) const MAX_KEY_SETS: usize = 64;

/// The width of an error is expected to be like that of about so many before it. Those of sums are steadier.
const SHORT_RUN: u32 = 4;
const LONG_RUN: u32 = 12;

/// That average is kept in so many parts of a digit.
const WIDTH_PARTS: u32 = 256;

/// Names a series of numbers that one another predict.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Place {
    // Each rule has its own series in these places. It is the rule that was last sent in `Place::Rule`.
    SpanFirst,
    Dimensions,
    Reference,
    Share,
    Slack,
    Level,
    Slope,
    Trend,
    Session,
    NoKeysSince,
    KeylessSince,
    GapFrom,
    GapThrough,
    StreamStart,
    StreamOffset,
    StreamReceived,
    Interval,
    Credit,
    /// There is a series for each of the rule's sums, in the order in which they are sent.
    Sum,

    // The link has one series in each of these.
    Rule,
    Incarnation,
    BootTick,
    BootPosition,
    LostThrough,
    Term,
    Digest,
    Log,
    Through,
    Position,
    Rejected,
    Late,
    Unreadable,
    Idle,
    RecentAccepted,
    RecentRejected,
    RecentLate,
    RecentUnreadable,
    Tick,
    SpanLast,
    Number,
    Version,
    Since,
    NextDue,
    Steady,
    Offset,
    WallLead,
    Unix,
    Epoch,
    Site,
    Lookup,
    LookupTick,
    KeyHash,
    Allowance,
    EditionSince,
    EditionDigest,
    EditionMembers,
    EditionLabels,
    Witnessed,
    Secret,
    BucketBits,

    /// A number that is expected to be near 0, and is not remembered.
    None,
}

/// How a place's next number is predicted.
enum Model {
    /// It is the same as the last.
    Same,
    /// It takes the same step as the last did.
    SameStep,
    /// It follows its [`Trend`].
    Trend,
    /// It is as far from the latest number in another of the link's places as it was last time.
    Follows(Place),
}

impl Place {
    /// The place of the length of a list whose items are in this place.
    pub fn of_length(self) -> Self {
        if self == Self::Sum { Self::Dimensions } else { Self::None }
    }

    fn model(self) -> Model {
        match self {
            Self::Through | Self::Position | Self::Number | Self::LookupTick => Model::SameStep,
            Self::Tick | Self::NextDue => Model::Follows(Self::Through),
            Self::SpanLast => Model::Follows(Self::Position),
            Self::SpanFirst => Model::Follows(Self::SpanLast),
            Self::Since => Model::Follows(Self::Version),
            Self::Sum => Model::Trend,
            _ => Model::Same,
        }
    }
}

/// What a number is expected to be, and how many digits its error is expected to have.
#[derive(Clone, Copy, Debug, Default)]
pub struct Guess {
    pub value: i128,
    pub width: u32,
}

impl Guess {
    /// What is sent for a number.
    pub fn error(self, number: i128) -> u128 {
        zigzag(number.wrapping_sub(self.value))
    }
}

#[derive(Clone, Copy, Debug, Default)]
struct Series {
    last: i128,
    /// The last step, or the last distance from the place that it follows.
    gap: i128,
    /// A moving average of the digits in its errors, in [`WIDTH_PARTS`].
    mean_width: u32,
    /// How many numbers it has had, up to as many as that average goes by.
    seen: u32,
    trend: Trend,
}

/// The parts of a report that seldom change. They take one bit together if none has.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Lasting {
    pub process: Process,
    pub term: Term,
    pub rules_digest: u64,
    pub log: LogId,
    pub edition: Option<Edition>,
    /// With no records lately accepted.
    pub input: InputHealth,
}

/// Every series of one direction of one link.
#[derive(Clone, Debug, Default)]
pub struct Memory {
    link: Vec<Series>,
    rules: Vec<Vec<Series>>,
    remembered: usize,
    /// The rule that is being sent, and how many of its sums have been.
    rule: usize,
    sums_sent: usize,
    clues: Clues,
    pub lasting: Option<Lasting>,
    /// The id that went with the last [`crate::Witnessed`].
    pub fleet: FleetId,
    /// That of the last report.
    pub tenure: crate::Epoch,
    /// By a rule's fingerprint.
    unwatched: BTreeMap<u64, KeySet>,
}

impl Memory {
    /// The keys that were last said to be unwatched for the rule with this fingerprint.
    pub fn unwatched(&mut self, rule: u64) -> &mut KeySet {
        if self.unwatched.len() >= MAX_KEY_SETS && !self.unwatched.contains_key(&rule) {
            self.unwatched.clear();
        }
        self.unwatched.entry(rule).or_default()
    }

    /// The prediction of the next number in a place.
    pub fn guess(&mut self, place: Place) -> Guess {
        let Some(&mut Series { last, gap, mean_width, seen, trend }) = self.series(place) else {
            return Guess::default();
        };
        let value = match place.model() {
            Model::Trend if seen >= SHORT_RUN => last.wrapping_add(trend.predict(self.clues, last)),
            Model::Same | Model::Trend => last,
            Model::SameStep => last.wrapping_add(gap),
            Model::Follows(other) => self.last(other).wrapping_add(gap),
        };
        Guess { value, width: mean_width / WIDTH_PARTS }
    }

    /// Notes the number that came after a guess.
    pub fn learn(&mut self, place: Place, guess: Guess, number: i128) {
        let followed = if let Model::Follows(other) = place.model() { Some(self.last(other)) } else { None };
        let (mut clues, run) = (self.clues, if place == Place::Sum { LONG_RUN } else { SHORT_RUN });
        if let Some(series) = self.series(place) {
            // A series' first number was not predicted, so it says nothing of steps or errors.
            if series.seen > 0 {
                series.gap = number.wrapping_sub(series.last);
                if place == Place::Sum {
                    series.trend.learn(&mut clues, series.last, series.gap);
                }
                let earlier = series.mean_width * (series.seen - 1);
                series.mean_width = (earlier + WIDTH_PARTS * digits(guess.error(number))) / series.seen;
            }
            series.gap = followed.map_or(series.gap, |other| number.wrapping_sub(other));
            (series.last, series.seen) = (number, (series.seen + 1).min(run));
        }
        match place {
            Place::Rule => (self.rule, self.sums_sent) = (number.try_into().unwrap_or(MAX_RULES), 0),
            Place::Dimensions => self.clues = Clues::default(),
            Place::Sum => (self.sums_sent, self.clues) = (self.sums_sent + 1, clues),
            _ => {}
        }
    }

    /// Expects the next number in a place to be so much higher.
    pub fn advance(&mut self, place: Place, by: usize) {
        self.series(place).into_iter().for_each(|series| series.last = series.last.wrapping_add(by as i128));
    }

    fn last(&mut self, place: Place) -> i128 {
        self.series(place).map_or(0, |series| series.last)
    }

    fn series(&mut self, place: Place) -> Option<&mut Series> {
        let (list, index) = match (place, (place as usize).checked_sub(Place::Rule as usize)) {
            (Place::None, _) => return None,
            (_, Some(index)) => (&mut self.link, index),
            _ if self.rule >= MAX_RULES => return None,
            _ => {
                self.rules.resize(self.rules.len().max(self.rule + 1), Vec::new());
                let nth = if place == Place::Sum { self.sums_sent } else { 0 };
                (&mut self.rules[self.rule], place as usize + nth)
            }
        };
        if index >= list.len() && self.remembered < MAX_REMEMBERED {
            self.remembered += index + 1 - list.len();
            list.resize(index + 1, Series::default());
        }
        list.get_mut(index)
    }
}
