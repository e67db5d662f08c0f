//! From a field's value, in whatever type it came, to the integer that a batch holds.

use std::borrow::Cow;

use foldhash::HashMap;
use safezone_rules::{Batch, Decimal, Field, FieldKind, NumberError};

use crate::texts::Texts;
use crate::time::{self, Time};
use crate::{scan, upstreams};

/// No honest number or time is longer. Arrow can repeat one long text a million times in a few bytes.
const MAX_NUMBER_BYTES: usize = 256;

/// Why a field's value cannot be read. The field is then absent, and the rest of its record counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Flaw {
    Malformed,
    TooLarge,
    /// A number that is too large for some rules. It stays in the batch for the others, and those rules skip it.
    BeyondSomeRules(i64),
    /// An object, a list of different values, or raw bytes.
    Compound,
}

/// What a column gets for a record.
pub(crate) type Cell = Result<i64, Flaw>;

pub(crate) const ABSENT: Cell = Ok(Batch::ABSENT);

/// The value of a list, from that of its earlier elements and of one more. A list is the one value that it holds.
pub(crate) fn merge(earlier: Cell, next: Cell) -> Cell {
    match (earlier, next) {
        (ABSENT, only) | (only, ABSENT) => only,
        _ if earlier == next => next,
        _ => Err(Flaw::Compound),
    }
}

/// What is known of the field in which a record's time is looked for. It decides what a duration there means.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Timing {
    /// The rule file names the field, so a duration is a time that cannot be read.
    Declared,
    /// Nobody has named it, and a record with a duration there has no time.
    Assumed,
    /// Nor has the shipper asked for it, so only an instant that is beyond doubt is a time.
    Noticed,
    /// A duration counts from the start of a recorded log.
    Replayed,
}

/// A declared field, ready to take values.
#[derive(Debug)]
pub(crate) struct Slot {
    path: String,
    kind: Kind,
}

/// A slot while one body is read.
#[derive(Clone, Copy)]
pub(crate) struct Converter<'a> {
    kind: &'a Kind,
    texts: &'a Texts,
}

#[derive(Debug)]
enum Kind {
    Number {
        decimals: u8,
        units_in_one: i64,
        max_units: i64,
    },
    /// `numbers` has the values that are numbers with a shorter spelling, by that spelling.
    Category {
        indexes: Indexes,
        numbers: Indexes,
        longest_bytes: usize,
    },
    String,
    Time(Timing),
    /// The day of a time that has none, as W3C logs have it. Anything else of that name is absent.
    Date,
    Duration {
        unit_ns: i64,
    },
}

type Indexes = HashMap<Box<[u8]>, i64>;

impl Slot {
    pub fn new(field: &Field, max_units: i64) -> Self {
        let kind = match field.kind {
            FieldKind::Number { decimals } => {
                Kind::Number { decimals, units_in_one: 10i64.pow(decimals.into()), max_units }
            }
            FieldKind::String => Kind::String,
            FieldKind::Category { ref values } => Kind::Category {
                indexes: values.iter().map(|value| value.as_bytes().into()).zip(0..).collect(),
                numbers: (values.iter().map(String::as_bytes).zip(0..))
                    .filter(|(value, _)| *shortest(value) != **value)
                    .map(|(value, index)| (shortest(value).into(), index))
                    .collect(),
                longest_bytes: values.iter().map(String::len).max().unwrap_or(0),
            },
        };
        Self { path: field.path.clone(), kind }
    }

    /// The field that holds a record's time. Each of its cells is a packed [`Time`].
    pub fn time(path: &str, timing: Timing) -> Self {
        Self { path: path.to_owned(), kind: Kind::Time(timing) }
    }

    /// Its cells are Unix milliseconds.
    pub fn date() -> Self {
        Self { path: "date".to_owned(), kind: Kind::Date }
    }

    /// Its cells are milliseconds.
    pub fn duration(path: &str, unit_ns: i64) -> Self {
        Self { path: path.to_owned(), kind: Kind::Duration { unit_ns } }
    }

    /// A key of a map. Its cell is 0 for this key alone.
    pub fn key(key: &[u8]) -> Self {
        let (indexes, numbers) = (Indexes::from_iter([(key.into(), 0)]), Indexes::default());
        Self { path: String::new(), kind: Kind::Category { indexes, numbers, longest_bytes: key.len() } }
    }

    /// Whether a value that it cannot take is a flaw.
    pub fn is_needed(&self) -> bool {
        !matches!(self.kind, Kind::Date | Kind::Time(Timing::Noticed))
    }

    pub fn is_live_time(&self) -> bool {
        matches!(self.kind, Kind::Time(Timing::Declared | Timing::Assumed | Timing::Noticed))
    }

    pub fn path(&self) -> &str {
        &self.path
    }

    /// `texts` takes the values of a string field.
    #[inline]
    pub fn converter<'a>(&'a self, texts: &'a Texts) -> Converter<'a> {
        Converter { kind: &self.kind, texts }
    }

    pub fn reason(&self, flaw: Flaw) -> String {
        match (flaw, &self.kind) {
            (Flaw::TooLarge | Flaw::BeyondSomeRules(_), &Kind::Number { decimals, max_units, .. }) => {
                let limit = Decimal { units: max_units, decimals };
                format!(
                    "`{}` is beyond ±{limit}, where a rule's sums could overflow; use a larger unit",
                    self.path
                )
            }
            (_, Kind::Number { .. } | Kind::Duration { .. }) => format!("`{}` is not a number", self.path),
            (_, Kind::Time(_) | Kind::Date) => format!(
                "`{}` cannot be read as a time, so its record counts as late; log a Unix time or RFC 3339",
                self.path
            ),
            (_, Kind::String) => format!("`{}` is not a single value, as a string must be", self.path),
            (_, Kind::Category { .. }) => {
                format!("`{}` is not a single value, as a category must be", self.path)
            }
        }
    }
}

impl Converter<'_> {
    /// A string, or the text of a boolean.
    #[inline]
    pub fn text(self, text: &[u8]) -> Cell {
        match *self.kind {
            _ if text.is_empty() => ABSENT,
            // Web servers write a dash for a number that they do not have.
            Kind::Number { .. } if text == b"-" => ABSENT,
            Kind::Number { .. } if text.len() > MAX_NUMBER_BYTES => Err(Flaw::Malformed),
            Kind::Number { decimals, max_units, .. } => match Decimal::round(text, decimals) {
                Ok(number) => bounded(Some(number.units), max_units),
                Err(NumberError::TooLarge) => Err(Flaw::TooLarge),
                Err(NumberError::Malformed) => self.upstream_list(text),
            },
            Kind::String => Ok(self.texts.index_of(text)),
            Kind::Category { ref indexes, longest_bytes, .. } => {
                let declared = (text.len() <= longest_bytes).then(|| indexes.get(text)).flatten();
                match declared {
                    Some(&index) => Ok(index),
                    None if upstreams::may_be_statuses(text) => {
                        self.upstream_list(text).or(Ok(other(indexes)))
                    }
                    None => Ok(other(indexes)),
                }
            }
            _ if text == b"-" => ABSENT,
            _ if text.len() > MAX_NUMBER_BYTES => Err(Flaw::Malformed),
            Kind::Time(timing) => timing.cell(self.texts.time_of(text)),
            Kind::Date => time::midnight_unix_ms(text).ok_or(Flaw::Malformed),
            Kind::Duration { unit_ns } => duration_ms(text, unit_ns).ok_or(Flaw::Malformed),
        }
    }

    /// A number as its sender spelt it. A category that does not list that spelling matches it by its value.
    #[inline(always)]
    pub fn number(self, text: &[u8]) -> Cell {
        if let Kind::Number { units_in_one, max_units, .. } = *self.kind
            && let Some(units) = scan::short_whole_number(text).and_then(|it| it.checked_mul(units_in_one))
            && units <= max_units
        {
            return Ok(units);
        }
        self.any_number(text)
    }

    fn any_number(self, text: &[u8]) -> Cell {
        match self.kind {
            Kind::String => self.text(&shortest(text)),
            Kind::Category { indexes, numbers, .. } => {
                let by_value = |text: &[u8]| indexes.get(text).or_else(|| numbers.get(text));
                Ok(indexes.get(text).or_else(|| by_value(&shortest(text))).copied().unwrap_or(other(indexes)))
            }
            _ => self.text(text),
        }
    }

    #[cold]
    fn upstream_list(self, text: &[u8]) -> Cell {
        match upstreams::number(text) {
            Ok(number) => number.map_or(ABSENT, |number| self.number(number.as_bytes())),
            Err(NumberError::TooLarge) => Err(Flaw::TooLarge),
            Err(NumberError::Malformed) => Err(Flaw::Malformed),
        }
    }

    pub fn boolean(self, value: bool) -> Cell {
        self.text(if value { b"true" } else { b"false" })
    }

    #[inline]
    pub fn integer(self, value: impl itoa::Integer + TryInto<i64>) -> Cell {
        match *self.kind {
            Kind::Number { units_in_one, max_units, .. } => {
                bounded(value.try_into().ok().and_then(|value| value.checked_mul(units_in_one)), max_units)
            }
            Kind::Time(timing) => timing.cell(value.try_into().ok().and_then(Time::of_number)),
            _ => self.number(itoa::Buffer::new().format(value).as_bytes()),
        }
    }

    /// `units` divided by ten to the power of `scale`. As a text it has no zeros at the end of its fraction, as a
    /// float has none: the scale belongs to the column, and 503 is the same status in a column with nine places.
    pub fn decimal(self, units: i128, scale: i32) -> Cell {
        let plain = match self.kind {
            Kind::Category { .. } | Kind::String => without_exponent(units, scale),
            _ => None,
        };
        self.number(plain.unwrap_or_else(|| format!("{units}e{}", -i64::from(scale))).as_bytes())
    }

    /// A float stands for the shortest decimal that prints it, as it would in JSON. NaN is how data frames
    /// say that a value is missing.
    #[inline]
    pub fn float<F: Float>(self, value: F) -> Cell {
        let wide: f64 = value.into();
        if let Kind::Number { units_in_one, max_units, .. } = *self.kind {
            // Far from a tie, the float and its decimal round alike, and printing it would be wasted.
            let scaled = wide * units_in_one as f64;
            #[expect(
                clippy::cast_possible_truncation,
                reason = "the next line finds a result that is not exact"
            )]
            let nearest = (scaled + 0.5f64.copysign(scaled)) as i64;
            if (scaled - nearest as f64).abs() + scaled.abs() * F::DOUBT < 0.5 {
                return bounded(Some(nearest), max_units);
            }
        }
        if wide.is_nan() { ABSENT } else { self.number(value.to_string().as_bytes()) }
    }
}

/// `None` if the scale is beyond any honest one, so that a few bytes cannot ask for gigabytes of zeros.
fn without_exponent(units: i128, scale: i32) -> Option<String> {
    let places = usize::from(i8::try_from(scale).ok()?.unsigned_abs());
    if scale <= 0 {
        return Some(format!("{units}{}", "0".repeat(if units == 0 { 0 } else { places })));
    }
    let digits = format!("{:0width$}", units.unsigned_abs(), width = places + 1);
    let (whole, fraction) = digits.split_at(digits.len() - places);
    let (sign, fraction) = (if units < 0 { "-" } else { "" }, fraction.trim_end_matches('0'));
    Some(format!("{sign}{whole}{}{fraction}", if fraction.is_empty() { "" } else { "." }))
}

/// A number's text with no exponent and no zeros at the end of its fraction. Any other text stays as it is.
pub(crate) fn shortest(text: &[u8]) -> Cow<'_, [u8]> {
    let has = |bytes: &[u8]| text.iter().any(|byte| bytes.contains(byte));
    if !has(b".eE") || Decimal::round(text, 0) == Err(NumberError::Malformed) {
        return text.into();
    }
    if has(b"eE") {
        let float =
            str::from_utf8(text).ok().and_then(|text| text.parse::<f64>().ok()).filter(|it| it.is_finite());
        return float.map_or(text.into(), |float| float.to_string().into_bytes().into());
    }
    let text = &text[..text.len() - text.iter().rev().take_while(|&&digit| digit == b'0').count()];
    text.strip_suffix(b".").unwrap_or(text).into()
}

/// The index of every value that a category does not list.
fn other(indexes: &Indexes) -> i64 {
    i64::try_from(indexes.len()).unwrap_or(i64::MAX)
}

/// HAProxy writes -1 for a duration that it does not have.
fn duration_ms(text: &[u8], unit_ns: i64) -> Option<i64> {
    let thousandths = Decimal::round(text, 3).ok()?.units.max(0);
    (i128::from(thousandths) * i128::from(unit_ns) / 1_000_000_000).try_into().ok()
}

impl Timing {
    fn cell(self, time: Option<Time>) -> Cell {
        match (self, time) {
            (Self::Assumed, Some(Time::Duration(_))) => ABSENT,
            (Self::Noticed, time) if !matches!(time, Some(Time::Unix(_))) => ABSENT,
            (Self::Declared, Some(Time::Duration(_))) => Err(Flaw::Malformed),
            _ => time.and_then(Time::pack).ok_or(Flaw::Malformed),
        }
    }
}

#[inline]
fn bounded(units: Option<i64>, max_units: i64) -> Cell {
    match units {
        Some(units) if (-max_units..=max_units).contains(&units) => Ok(units),
        Some(Batch::ABSENT) | None => Err(Flaw::TooLarge),
        Some(units) => Err(Flaw::BeyondSomeRules(units)),
    }
}

pub(crate) trait Float: Copy + Into<f64> + ToString {
    /// A generous bound on the relative gap between a float, once scaled, and its shortest decimal.
    const DOUBT: f64;
}

impl Float for f32 {
    const DOUBT: f64 = 2.0 * Self::EPSILON as f64;
}

impl Float for f64 {
    const DOUBT: f64 = 4.0 * Self::EPSILON;
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_short_number_gives_what_any_would(text in "[0-9]{0,10}|[+-:]{0,9}", decimals in 0u8..19, max in prop_oneof![0..99_999i64, Just(i64::MAX)]) {
            let field = Field { name: "x".into(), path: "x".into(), kind: FieldKind::Number { decimals }, presence: Default::default() };
            let (slot, texts) = (Slot::new(&field, max), Texts::default());
            let slot = slot.converter(&texts);
            prop_assert_eq!(slot.number(text.as_bytes()), slot.any_number(text.as_bytes()));
        }

        #[test]
        fn a_float_gives_what_its_text_would(digits in any::<i32>(), exponent in -9i32..12, decimals in 0u8..7) {
            let field = Field { name: "x".into(), path: "x".into(), kind: FieldKind::Number { decimals }, presence: Default::default() };
            let (slot, texts) = (Slot::new(&field, i64::MAX), Texts::default());
            let slot = slot.converter(&texts);
            // The second is a tie in decimal, which a float only comes near.
            for text in [format!("{digits}e{exponent}"), format!("{}5e-{}", digits / 999, decimals + 1)] {
                let (double, single) = (text.parse::<f64>()?, text.parse::<f32>()?);
                prop_assert_eq!(slot.float(double), slot.text(text.as_bytes()));
                prop_assert_eq!(slot.float(single), slot.text(single.to_string().as_bytes()));
            }
        }
    }
}
