//! A rule's `above` or `below`, its `recover_at`, and the `table` that they may be read from.

use std::fmt;

use safezone_zones::{Limit, Statistic};
use serde::Deserialize;
use serde::de::value::MapAccessDeserializer;
use serde::de::{self, Deserializer, MapAccess, Visitor};
use toml::Spanned;

use super::Text;
use crate::diff::side_and_limit;
use crate::error::{Mistake, Span};
use crate::sections::check_name;
use crate::table_use::{Column, OwnLimit, TableUse, column_name, never_crosses};
use crate::{GroupBy, template};

/// A number, or `{ column = "…", default = … }`.
pub(super) struct Written(Column);

pub(super) type Number = Option<Spanned<Written>>;

impl<'de> Deserialize<'de> for Written {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(WrittenVisitor).map(Self)
    }
}

struct WrittenVisitor;

impl<'de> Visitor<'de> for WrittenVisitor {
    type Value = Column;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(r#"a number, or { column = "…", default = … }"#)
    }

    fn visit_f64<E: de::Error>(self, number: f64) -> Result<Column, E> {
        Ok(Column { name: None, default: Some(number) })
    }

    fn visit_i64<E: de::Error>(self, number: i64) -> Result<Column, E> {
        self.visit_f64(number as f64)
    }

    fn visit_u64<E: de::Error>(self, number: u64) -> Result<Column, E> {
        self.visit_f64(number as f64)
    }

    fn visit_map<A: MapAccess<'de>>(self, map: A) -> Result<Column, A::Error> {
        #[derive(Deserialize)]
        #[serde(deny_unknown_fields)]
        struct Entry {
            column: String,
            default: Option<f64>,
        }
        let Entry { column, default } = Entry::deserialize(MapAccessDeserializer::new(map))?;
        Ok(Column { name: Some(column_name(&column)), default })
    }
}

/// The settings of a rule that say where it fires and recovers.
pub(super) struct Settings<'a> {
    /// Where a mistake is shown if the rule has no limit.
    pub name: Span,
    pub above: &'a Number,
    pub below: &'a Number,
    pub recover_at: &'a Number,
    pub table: &'a Option<Text>,
}

impl Settings<'_> {
    /// The limit of the rule's condition, and what the rule reads from its table. `texts` are its templates.
    pub fn check<'t>(
        &self,
        statistic: &Statistic,
        by: &[GroupBy],
        texts: impl Iterator<Item = &'t Text>,
    ) -> Result<(OwnLimit, Option<TableUse>), Mistake> {
        let (side, written) = self.side()?;
        let limit = written.get_ref().0.default.map(|number| side.at(number));
        if *statistic == Statistic::Distinct && self.below.is_some() {
            let message = "a distinct count fires only `above`: sites can bound it from above in silence, and not from below";
            return Err(Mistake::new(
                &written.span(),
                message,
                "to page when traffic stops, use count() with `below`",
            ));
        }
        if limit.is_some_and(|limit| !limit.threshold().is_finite()) {
            return Err(Mistake::new(&written.span(), "a limit must be finite", "write a number"));
        }
        if let Some(why) = limit.and_then(|limit| never_crosses(statistic, limit)) {
            return Err(Mistake::new(&written.span(), "this rule could never fire", why));
        }
        self.recover_at.iter().try_for_each(|recover_at| check_recover_at(recover_at, limit))?;
        let fields = by.iter().filter_map(GroupBy::field).count();
        let used = TableUse {
            name: self.table.as_ref().map(|name| name.get_ref().clone()).unwrap_or_default(),
            limit: written.get_ref().0.clone(),
            recover_at: self.recover_at.as_ref().map(|it| it.get_ref().0.clone()).unwrap_or_default(),
            in_templates: texts.flat_map(|text| template::columns_in(text.get_ref())).collect(),
            lists_keys: fields == 1,
            wait_subject: String::new(),
        };
        let mut columns =
            [written].into_iter().chain(self.recover_at).filter(|it| it.get_ref().0.name.is_some());
        match (self.table, columns.next()) {
            (None, None) => Ok((used.proved_limit(side), None)),
            (None, Some(column)) => Err(Mistake::new(
                &column.span(),
                "a column is of a table, and this rule has none",
                r#"add table = "…""#,
            )),
            (Some(table), _) if fields == 0 => Err(Mistake::new(
                &table.span(),
                "a table has a row for each value of a field in `by`, and this rule has no such field",
                r#"add one, as in by = ["customer"]"#,
            )),
            (Some(table), _) => {
                check_name("table", &used.name)
                    .map_err(|why| Mistake::new(&table.span(), why, "rename it"))?;
                Ok((used.proved_limit(side), Some(used)))
            }
        }
    }

    /// A limit of the side on which the rule fires, and the setting that says so.
    fn side(&self) -> Result<(Limit, &Spanned<Written>), Mistake> {
        match (self.above, self.below) {
            (Some(above), None) => Ok((Limit::Above(0.0), above)),
            (None, Some(below)) => Ok((Limit::Below(0.0), below)),
            (None, None) => Err(Mistake::new(&self.name, "this rule has no limit", "add `above` or `below`")),
            (Some(_), Some(below)) => {
                Err(Mistake::new(&below.span(), "a rule has one limit", "write two rules"))
            }
        }
    }
}

fn check_recover_at(written: &Spanned<Written>, limit: Option<Limit>) -> Result<(), Mistake> {
    let is_wrong = |value: f64| !value.is_finite() || limit.is_some_and(|limit| limit.is_across(value));
    if !written.get_ref().0.default.is_some_and(is_wrong) {
        return Ok(());
    }
    let help = limit.map_or("write a number".into(), |limit| {
        let (side, threshold) = side_and_limit(limit);
        let safer = if matches!(limit, Limit::Above(_)) { "less" } else { "more" };
        format!("the rule fires {side} {threshold}, so write a number that is {threshold} or {safer}")
    });
    Err(Mistake::new(&written.span(), "`recover_at` must be on the safe side of the limit", help))
}
