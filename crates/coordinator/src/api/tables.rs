//! Reading and editing tables.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, State};
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use bytes::Bytes;
use safezone_net::Permit;
use safezone_net::http::ApiError;
use safezone_protocol::store::Stored;
use safezone_rules::Rule;
use safezone_rules::table::{Table, TableUse, column_name};
use serde_json::Value;
use xxhash_rust::xxh3::xxh3_64;

use super::call::{Call, EditQuery};
use super::{Answer, Api, Shared, aside};
use crate::json::{Cells, Subject, TableEdit, TableList, TableSummary};

/// The tables, without their rows.
#[utoipa::path(get, path = "/v1/tables", operation_id = "list_tables", responses(
    (status = 200, body = TableList), (status = 503, description = "This replica cannot read the store"),
))]
pub async fn list(State(api): Shared) -> Answer<TableList> {
    api.replica.confirm().await?;
    let stored = api.replica.store.stored();
    let summary = |(name, table): (&String, &Arc<Table>)| TableSummary {
        name: name.clone(),
        columns: table.columns().to_vec(),
        rows: table.row_count(),
        rules: stored.rules.set.readers_of(name).iter().map(|rule| rule.name.clone()).collect(),
    };
    Ok(Json(TableList {
        version: stored.tables.version,
        tables: stored.tables.by_name.iter().map(summary).collect(),
    }))
}

/// A whole table, as a file that can be applied again.
#[utoipa::path(get, path = "/v1/tables/{name}", operation_id = "table", params(("name" = String, Path)), responses(
    (status = 200, body = String, content_type = "text/csv"), (status = 404, description = "There is no such table"),
))]
pub async fn download(State(api): Shared, Path(name): Path<String>) -> Result<impl IntoResponse, ApiError> {
    let turn = api.writing_table.clone().lock_owned().await;
    let table = api.table(&name).await?;
    let write = move || {
        let _turn = turn;
        Ok(table.to_csv())
    };
    Ok(([(CONTENT_TYPE, "text/csv; charset=utf-8")], aside(write).await?))
}

/// One row.
#[utoipa::path(get, path = "/v1/tables/{name}/rows/{key}", operation_id = "row",
    params(("name" = String, Path), ("key" = String, Path)),
    responses((status = 200, body = BTreeMap<String, String>), (status = 404, description = "There is no such row")),
)]
pub async fn row(State(api): Shared, Path((name, key)): Path<(String, String)>) -> Answer<Cells> {
    let table = api.table(&name).await?;
    let cells = table.row(&key).map(|row| Json(table.cells(row)));
    cells.ok_or_else(|| ApiError::not_found(format!("the table {name} has no row for {key:?}")))
}

/// Replaces a table with a CSV file. Needs an admin token or one for the table, and for a dry run the read token.
#[utoipa::path(put, path = "/v1/tables/{name}", operation_id = "apply_table", params(("name" = String, Path), EditQuery),
    request_body(content = String, content_type = "text/csv"),
    responses(
        (status = 200, body = TableEdit),
        (status = 400, description = "The file has a mistake, and nothing changed"),
        (status = 503, description = "The outcome is unknown; make the call again"),
    ),
)]
pub async fn apply(
    State(api): Shared,
    Path(name): Path<String>,
    call: Call,
    file: Bytes,
) -> Answer<TableEdit> {
    let (bytes, digest) = (file.len(), xxh3_64(&file));
    let call = call.asking(&format!("table {name} {digest}"));
    let edit = Edit { summary: format!("replaced the table {name}"), name, call, bytes };
    edit.make(api, move |last, readers| Table::from_csv_replacing(last, &file, readers).map(Some)).await
}

/// Removes a table that no rule reads. Needs an admin token or one for the table.
#[utoipa::path(delete, path = "/v1/tables/{name}", operation_id = "remove_table", params(("name" = String, Path), EditQuery), responses(
    (status = 200, body = TableEdit), (status = 400, description = "A rule reads it, and nothing changed"),
))]
pub async fn remove(State(api): Shared, Path(name): Path<String>, call: Call) -> Answer<TableEdit> {
    let remove = |table: Option<&Table>, readers: &[&Rule]| match readers.first().filter(|_| table.is_some())
    {
        Some(rule) => Err(format!("the rule {} reads this table; edit or remove that first", rule.name)),
        None => Ok(None),
    };
    Edit::small(format!("removed the table {name}"), name, call, "").make(api, remove).await
}

/// Sets one row. A column that is left out, or null, is empty. Needs an admin token or one for the table.
#[utoipa::path(put, path = "/v1/tables/{name}/rows/{key}", operation_id = "set_row",
    params(("name" = String, Path), ("key" = String, Path), EditQuery),
    request_body(content = Object, content_type = "application/json"),
    responses(
        (status = 200, body = TableEdit),
        (status = 400, description = "The row has a mistake, and nothing changed"),
        (status = 503, description = "The outcome is unknown; make the call again"),
    ),
)]
pub async fn set_row(
    State(api): Shared,
    Path((name, key)): Path<(String, String)>,
    call: Call,
    body: String,
) -> Answer<TableEdit> {
    let cells = cells_in(&body).map_err(ApiError::bad_request)?;
    let edit = Edit::small(format!("set the row {key:?} of the table {name}"), name, call, &body);
    edit.make(api, move |table, readers| with_row(table, readers, &key, &cells).map(Some)).await
}

/// Removes one row, if it is there. Needs an admin token or one for the table.
#[utoipa::path(delete, path = "/v1/tables/{name}/rows/{key}", operation_id = "remove_row",
    params(("name" = String, Path), ("key" = String, Path), EditQuery),
    responses(
        (status = 200, body = TableEdit),
        (status = 400, description = "There is no such table"),
        (status = 503, description = "The outcome is unknown; make the call again"),
    ),
)]
pub async fn remove_row(
    State(api): Shared,
    Path((name, key)): Path<(String, String)>,
    call: Call,
) -> Answer<TableEdit> {
    let edit = Edit::small(format!("removed the row {key:?} of the table {name}"), name, call, "");
    let remove = move |table: Option<&Table>, readers: &[&Rule]| match table {
        None if readers.is_empty() => Err(NO_TABLE.into()),
        _ => table.map(|table| table.with_row(&key, None)).transpose(),
    };
    edit.make(api, remove).await
}

const NO_TABLE: &str = "there is no such table, and no rule reads one; make it with `safezone tables apply`";

fn cells_in(body: &str) -> Result<Cells, String> {
    let object: BTreeMap<String, Value> = serde_json::from_str(body)
        .map_err(|error| format!(r#"a row is a JSON object such as {{"error_limit": 0.01}}: {error}"#))?;
    let mut cells = Cells::new();
    for (name, value) in object {
        let cell = match value {
            Value::Null => String::new(),
            Value::String(text) => text,
            Value::Number(_) | Value::Bool(_) => value.to_string(),
            Value::Array(_) | Value::Object(_) => {
                return Err(format!("`{name}` must be a number, a text or null"));
            }
        };
        if cells.insert(column_name(&name), cell).is_some() {
            return Err(format!("the row has the column `{name}` twice"));
        }
    }
    Ok(cells)
}

/// The first row makes a table, if its rules leave no doubt of what its key is.
fn with_row(table: Option<&Table>, readers: &[&Rule], key: &str, cells: &Cells) -> Result<Table, String> {
    let uses = || readers.iter().filter_map(|rule| rule.table.as_deref());
    let table = match table {
        Some(table) => table.clone(),
        None => {
            let rule = readers.iter().find(|rule| rule.table.as_ref().is_some_and(|used| used.lists_keys));
            let field =
                rule.and_then(|rule| rule.by.iter().zip(&rule.by_names).find(|(it, _)| it.field().is_some()));
            let why = "there is no such table yet; make it with `safezone tables apply`, from a header alone if you like";
            Table::new(field.ok_or(why)?.1).with_columns(uses().flat_map(TableUse::columns))?
        }
    };
    if cells.get(&table.columns()[0]).is_some_and(|named| named != key) {
        return Err(format!("`{}` is the key, which the path gives as {key:?}", table.columns()[0]));
    }
    // A misspelt column would leave the key with the default, and nobody would be told.
    let read = BTreeSet::from_iter(uses().flat_map(TableUse::columns));
    let unknown = cells.keys().find(|name| table.column(name).is_none() && !read.contains(name.as_str()));
    if let Some((unknown, lacking)) = unknown.zip(read.iter().find(|name| !cells.contains_key(**name))) {
        return Err(format!(
            "the table has no column `{unknown}`, and the row leaves out `{lacking}`; mend the name, or to add a column \
             give every one that rules read, even as null"
        ));
    }
    let table = table.with_row(key, Some(cells))?;
    readers.iter().try_for_each(|rule| table.check_row(key, rule)).map(|()| table)
}

/// One call that changes a table.
struct Edit {
    name: String,
    summary: String,
    call: Call,
    /// The size of its file.
    bytes: usize,
}

impl Edit {
    fn small(summary: String, name: String, call: Call, body: &str) -> Self {
        Self { call: call.asking(&format!("{summary} {body}")), name, summary, bytes: 0 }
    }

    /// `change` gives the next table from the last, and from the rules that read it.
    async fn make(
        self,
        api: Arc<Api>,
        change: impl Fn(Option<&Table>, &[&Rule]) -> Result<Option<Table>, String> + Send + 'static,
    ) -> Answer<TableEdit> {
        let Self { name, summary, call, bytes } = self;
        call.needs(Some(Permit::Table(name.clone())))?;
        let make = move |api: Arc<Api>, before: Stored, call: Call| async move {
            if let Some((version, first)) = api.first_answer(&call) {
                let warnings = vec!["this call was made before, and its counts were not kept".into()];
                return Ok(first.unwrap_or(TableEdit { version, warnings, ..TableEdit::default() }));
            }
            call.check_version(before.tables.version, "/v1/tables")?;
            let stored = before.clone();
            let plan = move || {
                let readers = stored.rules.set.with_incoming().readers_of(&name);
                let last = stored.tables.get(&name).map(Arc::as_ref);
                let (next, misfit) = match change(last, &readers) {
                    // A store that is behind may have other rules than those that this table is for.
                    Err(why) if stored.lineage.lost.is_some() => (change(last, &[])?, Some(why)),
                    outcome => (outcome?, None),
                };
                let [added, changed, removed] = Table::count_changes(last, next.as_ref());
                let warnings = readers
                    .iter()
                    .filter_map(|rule| next.as_ref()?.lacks_for_pages(rule))
                    .chain(misfit)
                    .collect();
                let (version, rows) = (stored.tables.version, next.as_ref().map_or(0, Table::row_count));
                let tables = (last != next.as_ref()).then(|| stored.tables.with(&name, next)).transpose()?;
                Ok((TableEdit { version, rows, added, changed, removed, warnings }, tables))
            };
            let (mut outcome, tables) = aside(plan).await?;
            if call.is_dry_run {
                return Ok(outcome);
            }
            outcome.version = tables.as_ref().unwrap_or(&before.tables).version;
            let edit = call.edit((Subject::Tables, outcome.version), vec![(None, summary)], &outcome);
            let Some(tables) = tables else {
                return api.note_idle_call(&before, edit).await.map(|()| outcome);
            };
            api.announce(edit);
            let wanted = tables.clone();
            api.edit(&before, |machine, _| machine.apply_tables(wanted)).await?;
            api.stored(&before, |stored| stored.tables == tables).await?;
            Ok(outcome)
        };
        api.make(call, bytes, make).await
    }
}

impl Api {
    async fn table(&self, name: &str) -> Result<Arc<Table>, ApiError> {
        self.replica.confirm().await?;
        let table = self.replica.store.stored().tables.get(name).cloned();
        table.ok_or_else(|| {
            ApiError::not_found(format!("no table is named {name:?}; see `safezone tables list`"))
        })
    }
}
