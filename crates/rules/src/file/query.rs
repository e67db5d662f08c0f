//! A [`Query`] is compiled as the only rule of a file, so it is held to all that a rule is.

use serde::Deserialize;

use super::rules::{RuleEntry, Rules, check_lines};
use super::{DEFAULT_LEASE_MS, DEFAULT_WINDOW_TICKS, from_toml};
use crate::compile::Dialect;
use crate::duration::{TICK_MS, in_words};
use crate::error::Mistake;
use crate::sections::{DEFAULT_NAMESPACE, parts};
use crate::{Query, RuleSet};

pub(crate) fn compile_query(query: &Query) -> Result<RuleSet, String> {
    let Query { fields, value, filter, sites, by, window, min_records, secret } = query;
    let settings: [(&str, Option<toml::Value>); 8] = [
        ("name", Some("query".into())),
        ("above", Some(f64::MIN.into())),
        ("value", Some(value.as_str().into())),
        ("where", filter.as_deref().map(Into::into)),
        ("sites", sites.as_deref().map(Into::into)),
        ("by", Some(by.clone().into())),
        ("window", Some(window.as_str().into())),
        ("min_records", min_records.map(|it| i64::try_from(it).unwrap_or(i64::MAX).into())),
    ];
    let (mut source, mut starts) = (String::new(), Vec::new());
    for (name, value) in settings.iter().filter_map(|(name, value)| Some((name, value.as_ref()?))) {
        starts.push((source.len(), name));
        source += &format!("{name} = {value}\n");
    }
    let in_words = |Mistake { span, message, help }| {
        let (_, setting) = starts[starts.partition_point(|(start, _)| *start <= span.start) - 1];
        format!("in `{setting}`: {message}{}", help.map(|help| format!("; {help}")).unwrap_or_default())
    };
    let entry: RuleEntry = toml::from_str(&source).map_err(|error| in_words(from_toml(&error)))?;
    let rule = Rules::new(&source, fields, DEFAULT_WINDOW_TICKS, Dialect::Current)
        .with_secret(*secret)
        .add(&entry)
        .map_err(in_words)?;
    check_lines(&entry, &rule).map_err(in_words)?;
    Ok(RuleSet::new(source.into(), DEFAULT_LEASE_MS, fields.clone(), vec![rule]))
}

/// The `window` at the top of the default namespace's first file that has one, or else the default.
pub(crate) fn usual_window(source: &str) -> String {
    #[derive(Deserialize)]
    struct Top {
        window: Option<String>,
    }
    let mut files = parts(source).into_iter().filter(|part| part.namespace == DEFAULT_NAMESPACE);
    let written = files.find_map(|part| toml::from_str::<Top>(part.text).ok()?.window);
    written.unwrap_or_else(|| in_words(DEFAULT_WINDOW_TICKS * TICK_MS))
}
