//! What a rule takes from its table.

mod changes;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use safezone_zones::Limit;

pub use self::changes::LimitChanges;
use super::{Row, Table, Tables, column_name, number};
use crate::table_use::{Column, OwnLimit, TableUse};
use crate::{GroupKey, Rule};

/// A rule together with one version of its table.
#[derive(Clone, Debug)]
pub struct Limits {
    rule: Arc<Rule>,
    bound: Option<Bound>,
}

/// A table, and the places in it and in a key of what one rule reads.
#[derive(Clone, Debug)]
struct Bound {
    table: Arc<Table>,
    places: Places,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Places {
    /// Among the entries of `by`, and among the values of a key.
    in_by: usize,
    in_key: usize,
    limit: Option<usize>,
    recover_at: Option<usize>,
}

impl Places {
    fn of(rule: &Rule, table: &Table) -> Option<Self> {
        let used = rule.table.as_ref()?;
        let fields = (0..rule.by.len()).filter(|at| rule.by[*at].field().is_some());
        let (in_key, in_by) =
            fields.enumerate().find(|(_, at)| column_name(&rule.by_names[*at]) == table.columns[0])?;
        let place = |column: &Column| table.column(column.name.as_ref()?);
        Some(Self { in_by, in_key, limit: place(&used.limit), recover_at: place(&used.recover_at) })
    }

    /// A row's limit and `recover_at`. Cells that cannot be read were refused as the table or the rule was applied.
    fn numbers(self, row: Row<'_>) -> [Option<f64>; 2] {
        [self.limit, self.recover_at].map(|place| number::read(row.cell(place?)?).ok())
    }
}

impl Limits {
    /// A table that does not exist counts as one with no rows.
    pub fn new(rule: Arc<Rule>, tables: &Tables) -> Self {
        let table = rule.table.as_ref().and_then(|used| tables.get(&used.name));
        let bound =
            table.and_then(|table| Some(Bound { places: Places::of(&rule, table)?, table: table.clone() }));
        Self { rule, bound }
    }

    /// The rule as its file has it.
    pub fn rule(&self) -> &Arc<Rule> {
        &self.rule
    }

    /// Whether no key has a limit, for want of the table.
    pub fn lacks_table(&self) -> bool {
        self.bound.is_none() && self.used().is_some_and(|used| used.limit.default.is_none())
    }

    fn used(&self) -> Option<&TableUse> {
        self.rule.table.as_deref().filter(|used| used.has_limits())
    }

    fn of_row(&self, row: Option<Row<'_>>) -> Option<OwnLimit> {
        let [limit, recover_at] =
            self.bound.as_ref().zip(row).map_or([None; 2], |(it, row)| it.places.numbers(row));
        let own = self.used()?.own_limit(self.rule.condition.limit, limit, recover_at);
        (own != self.rule.own_limit()).then_some(own)
    }

    /// A key's limit, unless it is that of the rule's condition.
    pub fn of(&self, key: &GroupKey) -> Option<OwnLimit> {
        self.used()?;
        self.of_row(self.bound.as_ref().and_then(|it| it.table.row(key.values().nth(it.places.in_key)?)))
    }

    /// The limit that a value crosses if it crosses that of any key.
    pub fn loosest(&self) -> Limit {
        let rows = self.bound.iter().flat_map(|it| it.table.rows()).filter_map(|row| self.of_row(Some(row)));
        let looser = |one: Limit, other: Limit| if other.is_across(one.threshold()) { other } else { one };
        rows.map(|own| own.limit).fold(self.rule.default_limit().limit, looser)
    }

    /// Whether it has the very table that `other` has.
    pub fn has_table_of(&self, other: &Self) -> bool {
        let [ours, theirs] = [self, other].map(|it| it.bound.as_ref().map(|bound| Arc::as_ptr(&bound.table)));
        ours == theirs
    }

    fn listing(&self) -> Option<&Bound> {
        self.bound.as_ref().filter(|_| self.used().is_some_and(|used| used.lists_keys))
    }
}

impl Tables {
    /// The row of a rule's group, whose values are in the order of `by`. Templates read it as `$row`.
    pub fn cells_for<'a>(
        &self,
        rule: &Rule,
        group: impl IntoIterator<Item = &'a str>,
    ) -> BTreeMap<String, String> {
        let cells = || {
            let table = self.get(&rule.table.as_ref()?.name)?;
            Some(table.cells(table.row(group.into_iter().nth(Places::of(rule, table)?.in_by)?)?))
        };
        cells().unwrap_or_default()
    }

    /// Refuses a rule that its table does not suit. Otherwise it gives what to warn of.
    pub fn check(&self, rule: &Rule) -> Result<Option<String>, String> {
        let Some(used) = &rule.table else { return Ok(None) };
        let Some(table) = self.get(&used.name) else {
            let outcome =
                if used.limit.default.is_some() { "every key has the default" } else { "no key is watched" };
            return Ok(Some(format!("{}: there is no table {} yet, so {outcome}", rule.name, used.name)));
        };
        let in_table = |why: String| format!("the table {}: {why}", used.name);
        let check = RowCheck::new(rule, table).map_err(in_table)?;
        let of_row = |row: Row<'_>| {
            check.of(row).map_err(|why| in_table(format!("the row of {:?}: {why}", row.key())))
        };
        table.rows().try_for_each(of_row)?;
        // A rule may narrow its keys, and a row that it leaves behind does no harm.
        let unmatched = table.rows().find_map(|row| check.can_match(row).err()).map(in_table);
        Ok(table
            .lacks_for_pages(rule)
            .into_iter()
            .chain(unmatched)
            .reduce(|one, other| format!("{one}; {other}")))
    }
}

impl Table {
    /// Refuses the row of one key, if it does not suit a rule.
    pub fn check_row(&self, key: &str, rule: &Rule) -> Result<(), String> {
        let check = RowCheck::new(rule, self)?;
        self.row(key).map_or(Ok(()), |row| check.of(row).and_then(|()| check.can_match(row)))
    }

    /// A warning, if a rule's templates read columns that it lacks.
    pub fn lacks_for_pages(&self, rule: &Rule) -> Option<String> {
        let read: &BTreeSet<String> = &rule.table.as_ref()?.in_templates;
        let lacking =
            Vec::from_iter(read.iter().filter(|name| self.column(name).is_none()).map(String::as_str));
        let lacking = Some(lacking.join(", ")).filter(|it| !it.is_empty())?;
        Some(format!("{}: its table has no column {lacking}, so that is empty in its pages", rule.name))
    }
}

/// Tells whether rows suit a rule.
pub(super) struct RowCheck<'a> {
    rule: &'a Rule,
    used: &'a TableUse,
    places: Places,
}

impl<'a> RowCheck<'a> {
    /// It fails if the table's columns do not suit the rule.
    pub fn new(rule: &'a Rule, table: &Table) -> Result<Self, String> {
        let (name, key) = (&rule.name, &table.columns[0]);
        let (used, places) = rule.table.as_deref().zip(Places::of(rule, table)).ok_or_else(|| {
            let fields = rule.by.iter().zip(&rule.by_names).filter(|(entry, _)| entry.field().is_some());
            let fields = Vec::from_iter(fields.map(|(_, name)| name.as_str())).join("` or `");
            format!("the first column is the key, and is called `{key}`; the rule {name} needs it to be `{fields}`")
        })?;
        match used.limit_columns().find(|column| table.column(column).is_none()) {
            Some(column) => Err(format!(
                "the rule {name} reads the column `{column}`, and there is only {}; add it, even if it stays empty",
                table.columns.join(", ")
            )),
            None => Ok(Self { rule, used, places }),
        }
    }

    /// Refuses a row whose key no record can have.
    pub fn can_match(&self, row: Row<'_>) -> Result<(), String> {
        self.rule.check_can_match(&self.rule.by[self.places.in_by], row.key())
    }

    pub fn of(&self, row: Row<'_>) -> Result<(), String> {
        let Self { rule, used, places, .. } = *self;
        let (key, name) = (row.key(), &rule.name);
        rule.check_spelling(&rule.by[places.in_by], key)?;
        let read = |place: Option<usize>, column: &Column| {
            let Some(cell) = place.and_then(|place| row.cell(place)) else { return Ok(None) };
            number::read(cell)
                .map(Some)
                .map_err(|why| format!("{cell:?} in `{}` {why}", column.name.as_deref().unwrap_or_default()))
        };
        let (limit, recover_at) =
            (read(places.limit, &used.limit)?, read(places.recover_at, &used.recover_at)?);
        let Some(in_force) = limit.or(used.limit.default).map(|it| rule.condition.limit.at(it)) else {
            return Ok(());
        };
        if let Some(why) = crate::table_use::never_crosses(&rule.condition.statistic, in_force) {
            return Err(format!("the rule {name} could never fire at this limit: {why}"));
        }
        let (side, limit) =
            (if matches!(in_force, Limit::Above(_)) { "above" } else { "below" }, in_force.threshold());
        match recover_at.filter(|it| in_force.is_across(*it)) {
            Some(it) => {
                Err(format!("the rule {name} would fire {side} {limit}, so it cannot recover at {it}"))
            }
            None => Ok(()),
        }
    }
}
