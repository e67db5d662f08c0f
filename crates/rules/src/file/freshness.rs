//! The `time_field` and `max_age` settings.

use super::{File, Text, duration_ms, fields};
use crate::error::Mistake;

/// Web servers log times in whole seconds, so a record can look this old as soon as it is written.
const MIN_AGE_MS: u64 = 1000;

/// Where a record has its time, and how old it may be when it reaches its site.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Freshness {
    /// Where a record holds its time, with a dot between the keys of nested objects.
    pub time_field: String,
    /// An older record is answered as late, and counts for no rule.
    pub max_age_ms: Option<u64>,
    /// For a log that dates a request by its start. A record's age is then counted from the request's end.
    pub duration_field: Option<DurationField>,
}

/// Where a record says how long its request took.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DurationField {
    /// Its path, like that of the time.
    pub path: String,
    /// The unit of its values, as the file spells it.
    pub unit: String,
    /// How many nanoseconds that is.
    pub unit_ns: i64,
}

pub(super) fn check(file: &File) -> Result<Option<Freshness>, Mistake> {
    let duration_field = duration_field(file)?;
    match (&file.time_field, &file.max_age) {
        (None, None) => match &file.duration_field {
            Some(field) => {
                let help = r#"add time_field = "time""#;
                Err(Mistake::new(&field.span(), "`duration_field` needs `time_field`", help))
            }
            None => Ok(None),
        },
        (None, Some(age)) => {
            Err(Mistake::new(&age.span(), "`max_age` needs `time_field`", r#"add time_field = "time""#))
        }
        (Some(field), age) => {
            fields::check_path(field)?;
            let max_age_ms = age.as_ref().map(max_age_ms).transpose()?;
            Ok(Some(Freshness { time_field: field.get_ref().clone(), max_age_ms, duration_field }))
        }
    }
}

/// Servers log durations in every unit, and a number does not show which, so the unit has no default.
fn duration_field(file: &File) -> Result<Option<DurationField>, Mistake> {
    match (&file.duration_field, &file.duration_unit) {
        (None, None) => Ok(None),
        (Some(field), None) => {
            let help = r#"add duration_unit = "s", "ms", "us" or "ns", as the log has it"#;
            Err(Mistake::new(&field.span(), "`duration_field` needs `duration_unit`", help))
        }
        (None, Some(unit)) => {
            let help = r#"add duration_field = "duration""#;
            Err(Mistake::new(&unit.span(), "`duration_unit` needs `duration_field`", help))
        }
        (Some(field), Some(unit)) => {
            fields::check_path(field)?;
            let unit_ns = match unit.get_ref().as_str() {
                "s" => 1_000_000_000,
                "ms" => 1_000_000,
                "us" => 1_000,
                "ns" => 1,
                other => {
                    let message = format!("`{other}` is not a unit of durations");
                    return Err(Mistake::new(&unit.span(), message, r#"use "s", "ms", "us" or "ns""#));
                }
            };
            Ok(Some(DurationField { path: field.get_ref().clone(), unit: unit.get_ref().clone(), unit_ns }))
        }
    }
}

fn max_age_ms(age: &Text) -> Result<u64, Mistake> {
    let message = "a `max_age` under 1 s would turn away records that have only just been written";
    let too_short = || Mistake::new(&age.span(), message, r#"use "1s" or more"#);
    Some(duration_ms(age)?).filter(|ms| *ms >= MIN_AGE_MS).ok_or_else(too_short)
}
