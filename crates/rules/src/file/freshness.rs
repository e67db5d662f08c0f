//! The `time_field` and `max_age` settings.

use super::{Text, duration_ms, fields};
use crate::error::Mistake;

/// Web servers log times in whole seconds, so a record can look this old as soon as it is written.
const MIN_AGE_MS: u64 = 1000;

/// How old a record may be when it reaches its site.
///
/// A record counts in the tick in which it arrives. Without this limit, a shipper's backlog would count as new.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Freshness {
    /// Where a record holds its time, with a dot between the keys of nested objects.
    pub time_field: String,
    /// An older record is answered as late, and counts for no rule.
    pub max_age_ms: u64,
}

pub(super) fn check(time_field: Option<&Text>, max_age: Option<&Text>) -> Result<Option<Freshness>, Mistake> {
    match (time_field, max_age) {
        (None, None) => Ok(None),
        (Some(field), None) => {
            Err(Mistake::new(&field.span(), "`time_field` needs `max_age`", r#"add max_age = "30s""#))
        }
        (None, Some(age)) => {
            Err(Mistake::new(&age.span(), "`max_age` needs `time_field`", r#"add time_field = "time""#))
        }
        (Some(field), Some(age)) => {
            fields::check_path(field)?;
            let max_age_ms = duration_ms(age)?;
            if max_age_ms < MIN_AGE_MS {
                let message =
                    "a `max_age` under 1 s would turn away records that have only just been written";
                return Err(Mistake::new(&age.span(), message, r#"use "1s" or more"#));
            }
            Ok(Some(Freshness { time_field: field.get_ref().clone(), max_age_ms }))
        }
    }
}
