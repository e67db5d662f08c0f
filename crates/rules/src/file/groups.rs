//! A rule's `by`, and the bounds on its keys.

use std::ops::RangeInclusive;

use toml::Spanned;

use super::Text;
use crate::error::Mistake;
use crate::selector::SITE_PREFIX;
use crate::{Field, GroupBy, RuleSet};

const MAX_BY: usize = 8;

/// A whole-number setting, with its default and its range.
pub(super) struct Bound {
    name: &'static str,
    default: usize,
    range: RangeInclusive<usize>,
}

pub(super) const MAX_GROUPS: Bound = Bound { name: "max_groups", default: 2_000_000, range: 1..=10_000_000 };
pub(super) const MAX_KEY_BYTES: Bound = Bound { name: "max_key_bytes", default: 256, range: 1..=1024 };

impl Bound {
    /// The same bound, with a default that is no more than `most`.
    pub fn by_default_at_most(self, most: usize) -> Self {
        Self { default: self.default.min(most), ..self }
    }

    pub fn read(&self, written: Option<&Spanned<i64>>) -> Result<usize, Mistake> {
        let Some(written) = written else { return Ok(self.default) };
        usize::try_from(*written.get_ref()).ok().filter(|value| self.range.contains(value)).ok_or_else(|| {
            let message = format!("`{}` goes from {} to {}", self.name, self.range.start(), self.range.end());
            Mistake::new(&written.span(), message, format!("the default is {}", self.default))
        })
    }
}

pub(super) fn group_by(written: &[Text], fields: &[Field]) -> Result<Vec<GroupBy>, Mistake> {
    let by = entries("by", written, fields)?;
    let is_unnamed = |index: usize| fields[index].default().is_some_and(|default| default.text.is_empty());
    match written.iter().zip(&by).find(|(_, entry)| entry.field().is_some_and(is_unnamed)) {
        Some((text, _)) => {
            let message = format!("a group needs a name, and the `default` of `{}` is empty", text.get_ref());
            Err(Mistake::new(&text.span(), message, r#"write one such as default = "none""#))
        }
        None => Ok(by),
    }
}

/// The names in an `explain_by`, checked.
pub(super) fn explain_by(written: &[Text], fields: &[Field]) -> Result<Vec<String>, Mistake> {
    entries("explain_by", written, fields)?;
    Ok(written.iter().map(|name| name.get_ref().clone()).collect())
}

impl RuleSet {
    /// The fields and site labels that these names stand for, as in a `by`, or else what is wrong with them.
    pub fn split_by(&self, names: &[String]) -> Result<Vec<GroupBy>, String> {
        let written = Vec::from_iter(names.iter().map(|name| Text::new(0..0, name.clone())));
        entries("by", &written, self.fields())
            .map_err(|mistake| format!("{}; {}", mistake.message, mistake.help.unwrap_or_default()))
    }
}

fn entries(setting: &str, written: &[Text], fields: &[Field]) -> Result<Vec<GroupBy>, Mistake> {
    let mut by = Vec::new();
    for text in written {
        let entry = one(text, fields)?;
        if by.contains(&entry) {
            return Err(Mistake::new(&text.span(), format!("`{setting}` names this twice"), "remove one"));
        }
        if by.len() == MAX_BY {
            return Err(Mistake::new(
                &text.span(),
                format!("`{setting}` has at most {MAX_BY} names"),
                "remove some",
            ));
        }
        by.push(entry);
    }
    Ok(by)
}

fn one(text: &Text, fields: &[Field]) -> Result<GroupBy, Mistake> {
    let name = text.get_ref();
    let names = || fields.iter().map(|field| field.name.as_str());
    match (name.strip_prefix(SITE_PREFIX), names().position(|known| known == name)) {
        (Some(_), Some(_)) => {
            let message = format!("`{name}` is both a field and a site's label");
            Err(Mistake::new(
                &text.span(),
                message,
                "give the field another name, and keep this as its `path`",
            ))
        }
        (Some(""), None) => {
            Err(Mistake::new(&text.span(), "the label has no name", r#"write "site.region""#))
        }
        (Some(label), None) => Ok(GroupBy::SiteLabel(label.to_owned())),
        (None, Some(index)) => Ok(GroupBy::Field(index)),
        (None, None) => {
            let mut mistake = Mistake::unknown(&text.span(), "field", name, names());
            mistake.help =
                mistake.help.map(|help| format!("{help}; a site's label is written \"site.{name}\""));
            Err(mistake)
        }
    }
}
