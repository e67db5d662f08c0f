//! `safezone explain`.

use safezone_coordinator::client::Client;
use safezone_coordinator::json::{ExplainRequest, ExplainedRow};
use safezone_net::ClientArgs;

use super::query::{printable, unproved, warnings};
use super::status::parse_label;
use crate::print;

/// Say why: split a rule's or a group's window by fields, and show the rows that do most to take its value across
#[derive(clap::Args)]
pub struct Args {
    /// The rule
    rule: String,
    /// Only this group: customer=acme
    #[arg(value_name = "LABEL=VALUE", value_parser = parse_label)]
    group: Vec<(String, String)>,
    /// Declared fields and site labels, with commas: origin,status,site.region [default: the rule's explain_by]
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    by: Vec<String>,
    /// How many rows to show
    #[arg(long, value_name = "N", default_value_t = 10)]
    top: usize,
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    client: ClientArgs,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let request =
        ExplainRequest { group: Some(args.group.into_iter().collect()), by: args.by, top: Some(args.top) };
    let asking = async { anyhow::Ok(Client::new(&args.client)?.explain(&args.rule, &request).await?) };
    let explanation = crate::runtime::block_on(asking)?;
    if args.json {
        return print::json(&explanation);
    }
    let number = |value: Option<f64>| print::or_dash(value.map(|value| format!("{value:.4}")));
    let line = |row: &ExplainedRow| {
        let text = |name| print::or_dash(row.values.get(name).and_then(|it| Some(printable(it.as_ref()?))));
        let numbers = [row.records.to_string(), number(row.value), number(row.value_without)];
        explanation.by.iter().map(text).chain(numbers).collect()
    };
    let head = explanation.by.iter().cloned().chain(["RECORDS", "VALUE", "WITHOUT THEM"].map(String::from));
    let all =
        ["(all)".to_owned()].into_iter().chain(vec![String::new(); explanation.by.len().saturating_sub(1)]);
    let all = all.chain([explanation.records.to_string(), number(explanation.value)]).collect();
    print::columns(
        [head.collect()].into_iter().chain(explanation.rows.iter().map(line)).chain([all]).collect(),
    )?;
    let warnings = warnings(&explanation.covers).chain(unproved(explanation.proved, explanation.proved_rows));
    warnings.for_each(|warning| eprintln!("warning: {warning}"));
    Ok(())
}
