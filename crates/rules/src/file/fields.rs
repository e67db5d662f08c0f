//! The `[fields]` table.

use std::collections::BTreeSet;

use serde::Deserialize;
use toml::{Spanned, Value};

use super::Text;
use super::rules::within;
use crate::compile::Compiler;
use crate::error::Mistake;
use crate::sums::Requirement;
use crate::{Decimal, DefaultValue, Field, FieldKind, Presence};

const MAX_VALUES: usize = 4096;
const MAX_PATH_KEYS: usize = 16;

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = r#"a table such as { type = "number" }"#)]
pub(super) struct FieldEntry {
    r#type: Type,
    path: Option<Text>,
    decimals: Option<Spanned<i64>>,
    values: Option<Spanned<Vec<Text>>>,
    required: Option<Spanned<Value>>,
    default: Option<Spanned<Value>>,
}

#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
enum Type {
    Number,
    Category,
    String,
}

pub(super) fn check_path(path: &Text) -> Result<(), Mistake> {
    let keys = || path.get_ref().split('.');
    if keys().any(str::is_empty) || keys().count() > MAX_PATH_KEYS {
        let message = format!("a path is 1 to {MAX_PATH_KEYS} keys with a dot between them");
        return Err(Mistake::new(&path.span(), message, r#"write one such as "upstream.status""#));
    }
    Ok(())
}

fn default_value(written: &Spanned<Value>, kind: &FieldKind) -> Result<DefaultValue, Mistake> {
    let mistake = |message: &str, help: &str| Mistake::new(&written.span(), message, help);
    let text = match written.get_ref() {
        Value::String(text) => text.clone(),
        Value::Integer(number) => number.to_string(),
        Value::Float(number) => number.to_string(),
        Value::Boolean(truth) => truth.to_string(),
        _ => return Err(mistake("a `default` is one number or text", r#"write one such as 0 or "none""#)),
    };
    match kind {
        FieldKind::String => Ok(DefaultValue { text, cell: None }),
        FieldKind::Number { decimals } => match Decimal::round(text.as_bytes(), *decimals) {
            Ok(number) => Ok(DefaultValue { text: number.to_string(), cell: Some(number.units) }),
            Err(_) => Err(mistake("this is not a number that the field can hold", "write one such as 0")),
        },
        FieldKind::Category { values } => {
            let index = values.iter().position(|value| *value == text).unwrap_or(values.len());
            let text = values.get(index).map_or(FieldKind::OTHER, String::as_str).to_owned();
            Ok(DefaultValue { text, cell: i64::try_from(index).ok() })
        }
    }
}

impl FieldEntry {
    pub fn check(&self, name: &Text) -> Result<Field, Mistake> {
        let path = self.path.as_ref().unwrap_or(name);
        check_path(path)?;
        let kind = match self.r#type {
            Type::Number => self.number()?,
            Type::Category => self.category(name)?,
            Type::String => self.string()?,
        };
        let presence = self.presence(&kind)?;
        Ok(Field { name: name.get_ref().clone(), path: path.get_ref().clone(), kind, presence })
    }

    fn presence(&self, kind: &FieldKind) -> Result<Presence, Mistake> {
        let span = self.required.as_ref().map(Spanned::span).unwrap_or_default();
        match (&self.default, self.required.as_ref().map(Spanned::get_ref)) {
            (Some(default), None | Some(Value::Boolean(false))) => {
                default_value(default, kind).map(Presence::Default)
            }
            (Some(_), _) => Err(Mistake::new(
                &span,
                "a field with a `default` is never lacking",
                "remove `required` or `default`",
            )),
            (None, None | Some(Value::Boolean(true))) => Ok(Presence::Required),
            (None, Some(Value::Boolean(false))) => Ok(Presence::Optional),
            (None, Some(Value::String(test))) => Ok(Presence::When(test.clone())),
            (None, _) => Err(Mistake::new(
                &span,
                "`required` is true, false or a test",
                r#"write one such as required = "status >= 500""#,
            )),
        }
    }

    /// Which records must have this field, which is at `index` among `fields` and is required.
    pub fn requirement(&self, source: &str, fields: &[Field], index: usize) -> Result<Requirement, Mistake> {
        let (Presence::When(test), Some(written)) = (&fields[index].presence, &self.required) else {
            return Compiler::requirement(fields, index, None);
        };
        within(source, &Text::new(written.span(), test.clone()), |ast| {
            Compiler::requirement(fields, index, Some(ast))
        })
    }

    fn number(&self) -> Result<FieldKind, Mistake> {
        if let Some(values) = &self.values {
            return Err(Mistake::new(&values.span(), "a number has no `values`", r#"use type = "category""#));
        }
        let Some(written) = &self.decimals else { return Ok(FieldKind::Number { decimals: 0 }) };
        match u8::try_from(*written.get_ref()) {
            Ok(decimals @ ..=Decimal::MAX_DECIMALS) => Ok(FieldKind::Number { decimals }),
            _ => {
                let message = format!("`decimals` goes from 0 to {}", Decimal::MAX_DECIMALS);
                Err(Mistake::new(&written.span(), message, "3 keeps the milliseconds of a time in seconds"))
            }
        }
    }

    fn string(&self) -> Result<FieldKind, Mistake> {
        match (&self.values, &self.decimals) {
            (Some(values), _) => {
                Err(Mistake::new(&values.span(), "a string has no `values`", r#"use type = "category""#))
            }
            (_, Some(decimals)) => {
                Err(Mistake::new(&decimals.span(), "a string has no `decimals`", r#"use type = "number""#))
            }
            (None, None) => Ok(FieldKind::String),
        }
    }

    fn category(&self, name: &Text) -> Result<FieldKind, Mistake> {
        if let Some(decimals) = &self.decimals {
            return Err(Mistake::new(
                &decimals.span(),
                "a category has no `decimals`",
                r#"use type = "number""#,
            ));
        }
        let values = self.values.as_ref().map_or(&[][..], |values| values.get_ref());
        if !(1..=MAX_VALUES).contains(&values.len()) {
            let help =
                r#"list those that matter, as in values = ["east", "west"]; the rest count as "other""#;
            return Err(Mistake::new(&name.span(), format!("a category has 1 to {MAX_VALUES} values"), help));
        }
        let mut seen = BTreeSet::new();
        for value in values {
            let message = match value.get_ref().as_str() {
                "" => "an empty field is absent, so it cannot be a value",
                FieldKind::OTHER => "every value that is not listed already counts as \"other\"",
                text if !seen.insert(text) => "this value is listed twice",
                _ => continue,
            };
            return Err(Mistake::new(&value.span(), message, "remove it"));
        }
        Ok(FieldKind::Category { values: values.iter().map(|value| value.get_ref().clone()).collect() })
    }
}
