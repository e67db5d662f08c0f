//! From a field's value, in whatever type it came, to the integer that a batch holds.

use foldhash::HashMap;
use safezone_rules::{Batch, Decimal, Field, FieldKind, NumberError};

use crate::texts::Texts;
use crate::time;

/// No honest number or time is longer. Arrow can repeat one long text a million times in a few bytes.
const MAX_NUMBER_BYTES: usize = 256;

/// Why a field's value cannot be read. The field is then absent, and the rest of its record counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Flaw {
    Malformed,
    TooLarge,
    /// A number that is too large for some rules. It stays in the batch for the others, and those rules skip it.
    BeyondSomeRules(i64),
    /// An object, a list or raw bytes.
    Compound,
}

/// What a column gets for a record.
pub(crate) type Cell = Result<i64, Flaw>;

pub(crate) const ABSENT: Cell = Ok(Batch::ABSENT);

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
    Number { decimals: u8, units_in_one: i64, max_units: i64 },
    Category { indexes: HashMap<Box<[u8]>, i64>, longest_bytes: usize },
    String,
    Time,
}

impl Slot {
    pub fn new(field: &Field, max_units: i64) -> Self {
        let kind = match field.kind {
            FieldKind::Number { decimals } => {
                Kind::Number { decimals, units_in_one: 10i64.pow(decimals.into()), max_units }
            }
            FieldKind::String => Kind::String,
            FieldKind::Category { ref values } => Kind::Category {
                indexes: values.iter().map(|value| value.as_bytes().into()).zip(0..).collect(),
                longest_bytes: values.iter().map(String::len).max().unwrap_or(0),
            },
        };
        Self { path: field.path.clone(), kind }
    }

    /// The field that holds a record's time. Its cells are Unix milliseconds.
    pub fn time(path: &str) -> Self {
        Self { path: path.to_owned(), kind: Kind::Time }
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
            (_, Kind::Number { .. }) => format!("`{}` is not a number", self.path),
            (_, Kind::Time) => format!("`{}` is not a Unix time, or a date and time with a zone", self.path),
            (_, Kind::String) => format!("`{}` is not a single value, as a string must be", self.path),
            (_, Kind::Category { .. }) => {
                format!("`{}` is not a single value, as a category must be", self.path)
            }
        }
    }
}

impl Converter<'_> {
    /// A string, or the text of a number or a boolean.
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
                Err(NumberError::Malformed) => upstream_list(text, decimals, max_units),
            },
            Kind::String => Ok(self.texts.index_of(text)),
            Kind::Time if text.len() > MAX_NUMBER_BYTES => Err(Flaw::Malformed),
            Kind::Time => time::parse_unix_ms(text).ok_or(Flaw::Malformed),
            Kind::Category { ref indexes, longest_bytes } => {
                let declared = (text.len() <= longest_bytes).then(|| indexes.get(text)).flatten();
                Ok(declared.copied().unwrap_or(i64::try_from(indexes.len()).unwrap_or(i64::MAX)))
            }
        }
    }

    /// A float that a sender has printed. A category that does not list that spelling may list the shortest.
    pub fn spelt_float(self, text: &[u8]) -> Cell {
        let is_unlisted = matches!(self.kind, Kind::Category { indexes, .. } if !indexes.contains_key(text));
        match str::from_utf8(text).ok().filter(|_| is_unlisted).map(str::parse::<f64>) {
            Some(Ok(value)) => self.float(value),
            _ => self.text(text),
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
            Kind::Time => value.try_into().ok().and_then(time::from_number).ok_or(Flaw::Malformed),
            Kind::Category { .. } | Kind::String => self.text(itoa::Buffer::new().format(value).as_bytes()),
        }
    }

    /// `units` divided by ten to the power of `scale`. As a text it has no zeros at the end of its fraction, as a
    /// float has none: the scale belongs to the column, and 503 is the same status in a column with nine places.
    pub fn decimal(self, units: i128, scale: i32) -> Cell {
        let plain = match self.kind {
            Kind::Category { .. } | Kind::String => without_exponent(units, scale),
            Kind::Number { .. } | Kind::Time => None,
        };
        self.text(plain.unwrap_or_else(|| format!("{units}e{}", -i64::from(scale))).as_bytes())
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
        if wide.is_nan() { ABSENT } else { self.text(value.to_string().as_bytes()) }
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

/// When nginx tries several upstreams it logs a value for each: `0.003, 0.120`, or `502 : 200` across a redirect.
///
/// Times, which it always writes with a point, are added up. Of statuses and lengths, the last is the one that
/// the client got.
#[cold]
fn upstream_list(text: &[u8], decimals: u8, max_units: i64) -> Cell {
    const EXACT_DECIMALS: u8 = 9;
    let list = str::from_utf8(text).map_err(|_| Flaw::Malformed)?;
    let (mut total, mut last) = (0i64, None);
    for item in list.split(", ").flat_map(|group| group.split(" : ")) {
        last = (item != "-").then_some(item);
        if let Some(item) = last {
            Decimal::round(item.as_bytes(), 0).map_err(|_| Flaw::Malformed)?;
        }
        if item.contains('.') {
            let time = Decimal::round(item.as_bytes(), EXACT_DECIMALS).map_err(|_| Flaw::TooLarge)?;
            total = total.checked_add(time.units).ok_or(Flaw::TooLarge)?;
        }
    }
    let total = Decimal { units: total, decimals: EXACT_DECIMALS }.to_string();
    let Some(value) = (if list.contains('.') { Some(&*total) } else { last }) else { return ABSENT };
    bounded(Decimal::round(value.as_bytes(), decimals).ok().map(|number| number.units), max_units)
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
