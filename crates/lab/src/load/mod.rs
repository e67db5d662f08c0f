//! Sending a scenario's records to real sites, on time, until each batch is acknowledged.

mod arrow;
mod feed;
mod ndjson;
mod play;

use std::sync::Arc;

use safezone_rules::{Batch, RuleSet};

pub use self::feed::{Delivery, Feed, Receipt};
pub use self::play::play;

/// How batches are written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum Format {
    /// Lines of an access log, about 250 bytes each.
    #[default]
    Ndjson,
    /// Arrow IPC, with the declared fields only.
    Arrow,
}

/// Turns batches into request bodies.
pub struct Encoder {
    format: Format,
    rules: Arc<RuleSet>,
    ndjson: ndjson::Writer,
}

impl Encoder {
    /// For batches with the fields of `rules`.
    pub fn new(format: Format, rules: &Arc<RuleSet>) -> Self {
        Self { format, rules: Arc::clone(rules), ndjson: ndjson::Writer::new(rules.fields()) }
    }

    /// The `Content-Type` of the bodies.
    pub fn content_type(&self) -> &'static str {
        match self.format {
            Format::Ndjson => "application/x-ndjson",
            Format::Arrow => "application/vnd.apache.arrow.stream",
        }
    }

    /// One request's body.
    pub fn encode(&self, batch: &Batch) -> anyhow::Result<Vec<u8>> {
        match self.format {
            Format::Ndjson => Ok(self.ndjson.write(batch)),
            Format::Arrow => arrow::write(self.rules.fields(), batch),
        }
    }
}

/// A category's values by index: those declared, then one that counts as "other".
fn with_other(values: &[String]) -> impl Iterator<Item = &str> {
    values.iter().map(String::as_str).chain(["(undeclared)"])
}
