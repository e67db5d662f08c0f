//! `safezone query`, and the printing that `explain` and `rules preview` share with it.

use std::collections::BTreeMap;

use safezone_coordinator::client::Client;
use safezone_coordinator::json::{Covers, Order, QueryRequest, QueryRow};
use safezone_net::ClientArgs;
use safezone_protocol::TICK_MS;

use crate::print;

/// How many sites a warning names.
const SITES_NAMED: usize = 10;

/// Ask the fleet a question about its records, such as which customers have the most errors now
#[derive(clap::Args)]
pub struct Args {
    /// Any `value` that a rule may have: 'sum(status >= 500)'
    #[arg(allow_hyphen_values = true)]
    value: String,
    /// Only the records that pass this test: "origin == 'east'"
    #[arg(long, value_name = "TEST")]
    r#where: Option<String>,
    /// Only the sites whose labels pass this test: "region == 'eu'"
    #[arg(long, value_name = "TEST")]
    sites: Option<String>,
    /// A row for each value of these declared fields and site labels, with commas: customer,site.region
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    by: Vec<String>,
    /// How far to look back: 5m [default: the rule file's window]
    #[arg(long, value_name = "DURATION")]
    window: Option<String>,
    /// Leave out the rows that have fewer records
    #[arg(long, value_name = "N")]
    min_records: Option<u64>,
    /// How many rows to show
    #[arg(long, value_name = "N", default_value_t = 10)]
    top: usize,
    /// Show the lowest values, and not the highest
    #[arg(long)]
    lowest: bool,
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    client: ClientArgs,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let Args { value, r#where, sites, by, window, min_records, top, lowest, json, client } = args;
    let order = if lowest { Order::Lowest } else { Order::Highest };
    let by = by.iter().map(|name| name.trim().to_owned()).collect();
    let request = QueryRequest { value, r#where, sites, by, window, min_records, top: Some(top), order };
    let answer =
        crate::runtime::block_on(async { anyhow::Ok(Client::new(&client)?.query(&request).await?) })?;
    if json {
        return print::json(&answer);
    }
    let head = answer.by.iter().cloned().chain(["RECORDS", "VALUE"].map(String::from)).collect();
    print::columns([head].into_iter().chain(answer.rows.iter().map(|row| cells(&answer.by, row))).collect())?;
    let last = match (answer.rows.iter().any(|row| row.value.is_some()), min_records) {
        _ if answer.covers.sites == 0 => None,
        (false, Some(least)) if answer.proved => Some(format!("no row has {least} records and a value")),
        (false, None) if answer.proved => {
            Some("no row has a value; a record counts only if it has every field that the query names".into())
        }
        _ => unproved(answer.proved, answer.proved_rows),
    };
    let warnings = warnings(&answer.covers).chain(last);
    warnings.for_each(|warning| eprintln!("warning: {warning}"));
    Ok(())
}

/// A row's values in the order of `by`, its records and its value.
pub fn cells(by: &[String], row: &QueryRow) -> Vec<String> {
    let values = by.iter().map(|name| print::or_dash(row.values.get(name).map(|it| printable(it))));
    values.chain([row.records.to_string(), number(row.value)]).collect()
}

/// A whole number as it is, and any other with at least four decimals and three significant digits.
pub fn number(value: Option<f64>) -> String {
    print::or_dash(value.map(|value| match value.abs() {
        _ if value.fract() == 0.0 => format!("{value:.0}"),
        ..0.01 => format!("{value:.2e}").parse().map_or(String::new(), |rounded: f64| rounded.to_string()),
        _ => format!("{value:.4}"),
    }))
}

/// Values come from records, and must not steer the terminal.
pub fn printable(text: &str) -> String {
    text.chars().map(|it| if it.is_control() { it.escape_default().to_string() } else { it.into() }).collect()
}

pub fn unproved(proved: bool, proved_rows: usize) -> Option<String> {
    (!proved).then(|| match proved_rows {
        0 => "each row is exact, but one that is left out may come before them".to_owned(),
        _ => format!("each row is exact, but only the first {proved_rows} are proved to be the top ones"),
    })
}

/// What an answer leaves out.
pub fn warnings(covers: &Covers) -> impl Iterator<Item = String> {
    let named = |names: &[String]| {
        let more = names.len().checked_sub(SITES_NAMED + 1).map(|more| format!(" and {} more", more + 1));
        names[..names.len().min(SITES_NAMED)].join(", ") + &more.unwrap_or_default()
    };
    let left_out = |names: &[String], what| {
        (!names.is_empty()).then(|| format!("left out, as {what}: {}", named(names)))
    };
    let short = covers.cut_short_at_tick.map(|first| {
        let minutes = (covers.tick + 1).saturating_sub(first) * TICK_MS / 60_000;
        format!("only the last {minutes} minutes count, as the sites' logs do not reach over the window")
    });
    let mut problems = BTreeMap::<_, Vec<_>>::new();
    covers.problems.iter().for_each(|it| problems.entry(&it.detail).or_default().push(it.site.clone()));
    let problems =
        problems.into_iter().map(|(detail, sites)| format!("{}: {}", named(&sites), printable(detail)));
    let has_no_site = covers.sites + covers.missing_sites.len() + covers.excluded_sites.len() == 0;
    let warnings = [
        has_no_site.then(|| "no site counts for it".to_owned()),
        left_out(&covers.missing_sites, "missing"),
        left_out(&covers.excluded_sites, "away for maintenance"),
        short,
    ];
    Vec::from_iter(warnings.into_iter().flatten().chain(problems)).into_iter()
}
