//! The fields of the records that `scrape` sends, and how a rule file declares them.

use std::collections::BTreeSet;
use std::fmt;

use safezone_rules::series::SeriesField;
use toml::Value;

/// The field in which `scrape` gives a metric's name.
pub const NAME: &str = "__name__";
/// What a label is in a series that lacks it. In PromQL such a series counts like any other.
pub const NO_LABEL: &str = "(none)";
/// The field in which `scrape` lists the bounds of a histogram's series.
pub const BOUNDS: &str = "__bounds__";
/// The field by which `scrape` says that it gives records for series that stand still too.
pub const NAMES_ALL: &str = "__names_all__";
/// It is 1 in every record, and its sums ignore weights.
pub const LINE: &str = safezone_rules::Field::LINE;

const DECIMALS: usize = 6;
/// For a limit or a bound under [`SMALL`]. A field with so many holds numbers only up to nine million.
const FINE_DECIMALS: usize = 12;
const SMALL: f64 = 1e-3;
/// A limit or a bound from here on is compared with whole numbers, which go a million times as high.
const LARGE: f64 = 1e6;

/// A number that `scrape` gives beside a record's weight.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Number {
    /// The upper bound of a bucket.
    Bound,
    /// A value within it.
    Observed,
    /// The highest finite bound, in the bucket beyond it.
    Highest,
    /// The mean of the observations.
    Mean,
    /// What rounding to [`DECIMALS`] takes off that mean. One field cannot hold both gigabytes and nanoseconds.
    MeanRest,
    /// What a counter has gained beyond the record's weight, which is whole.
    Fraction,
    /// 1 in the record of a series that is no number.
    Nan,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Field {
    Number { number: Number, decimals: usize },
    Label(String),
}

impl Number {
    fn path(self) -> &'static str {
        match self {
            Self::Bound => "le",
            Self::Observed => "__observed__",
            Self::Highest => "__highest__",
            Self::Mean => "__mean__",
            Self::MeanRest => "__mean_rest__",
            Self::Fraction => "__fraction__",
            Self::Nan => "__nan__",
        }
    }

    pub fn field(self) -> Field {
        let decimals = match self {
            Self::MeanRest | Self::Fraction => FINE_DECIMALS,
            Self::Nan => 0,
            _ => DECIMALS,
        };
        Field::Number { number: self, decimals }
    }

    /// The field that is fine enough to be compared with `limit`.
    pub fn field_for(self, limit: f64) -> Field {
        Field::Number { number: self, decimals: decimals_for(limit) }
    }
}

fn decimals_for(limit: f64) -> usize {
    match limit.abs() {
        0.0 => DECIMALS,
        ..SMALL => FINE_DECIMALS,
        LARGE.. => 0,
        _ => DECIMALS,
    }
}

/// The least step of the field that is compared with `limit`.
pub fn unit_for(limit: f64) -> f64 {
    match decimals_for(limit) {
        0 => 1.0,
        DECIMALS => 1e-6,
        _ => 1e-12,
    }
}

/// A bucket's bound as a site reads it from a record.
pub fn as_read(bound: f64) -> f64 {
    let decimals = u8::try_from(decimals_for(bound)).expect("there are few decimals");
    let read = safezone_rules::Decimal::round(bound.to_string().as_bytes(), decimals);
    read.ok().and_then(|it| it.to_string().parse().ok()).unwrap_or(bound)
}

impl Field {
    /// Its line under `[fields]`. `metrics` are those whose records the rules read it of.
    pub fn declaration(&self, metrics: &BTreeSet<String>, log_metric: Option<&str>) -> String {
        let required = format!("required = {}", Value::from(is_one_of(metrics, log_metric)));
        let Self::Number { number, decimals } = *self else {
            let is_series = SeriesField::named(&self.to_string()).is_some();
            let presence = if is_series { required } else { format!("default = \"{NO_LABEL}\"") };
            return format!("{self} = {{ type = \"string\", {presence} }}\n");
        };
        let path =
            if *self == number.field() { String::new() } else { format!(", path = \"{}\"", number.path()) };
        let presence = match number {
            Number::Highest => format!("default = 9{}", "0".repeat(18 - decimals)),
            Number::MeanRest | Number::Fraction | Number::Nan => "default = 0".into(),
            _ => required,
        };
        format!("{self} = {{ type = \"number\", decimals = {decimals}{path}, {presence} }}\n")
    }
}

impl fmt::Display for Field {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Label(label) => f.write_str(label),
            Self::Number { number, .. } if *self == number.field() => f.write_str(number.path()),
            Self::Number { number, decimals: 0 } => {
                write!(f, "__whole_{}__", number.path().trim_matches('_'))
            }
            Self::Number { number, .. } => write!(f, "__fine_{}__", number.path().trim_matches('_')),
        }
    }
}

/// The test for the records of some metrics. One with no name, as from a log, stands for one more of `log_metric`.
///
/// That is said here and not in the field's default, whose edit would give every rule new sums.
pub fn is_one_of(metrics: &BTreeSet<String>, log_metric: Option<&str>) -> String {
    let of_logs = log_metric.filter(|metric| metrics.contains(*metric)).map(|_| NO_LABEL);
    let names = metrics.iter().map(String::as_str).chain(of_logs);
    match &Vec::from_iter(names.map(|metric| format!("'{metric}'")))[..] {
        [only] => format!("{NAME} == {only}"),
        several => format!("{NAME} in [{}]", several.join(", ")),
    }
}
