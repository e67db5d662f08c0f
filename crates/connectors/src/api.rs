//! The part of a site's HTTP API that the connectors use. docs/reference/records.md has all of it.

use safezone_ingest::Problem;
use serde::{Deserialize, Serialize};

pub const IDEMPOTENCY_KEY: &str = "idempotency-key";
pub const BATCH_NUMBER: &str = "batch-number";
pub const BATCH_DIGEST: &str = "batch-digest";
pub const FIRST_ATTEMPT_AGE_MS: &str = "first-attempt-age-ms";
pub const MAX_NAME_BYTES: usize = 256;
pub const MAX_READS: usize = 128;

/// The answer to a batch that is durable.
#[derive(Debug, Deserialize)]
pub struct Answer {
    pub accepted: u32,
    pub rejected: u32,
    #[serde(default)]
    pub late: u32,
    #[serde(default)]
    pub unreadable: u32,
    #[serde(default)]
    pub errors: Vec<Problem>,
    pub longest_interval_ms: Option<u32>,
    #[serde(default)]
    pub counts_lines: bool,
}

/// What a batch says of its source.
#[derive(Debug, Serialize, Deserialize)]
pub struct Notice {
    pub source: String,
    pub every_ms: u32,
    pub state: State,
    pub age_ms: Option<u64>,
    pub since_ms: Option<u64>,
    pub reads: Option<String>,
    pub shipper: Option<String>,
}

/// How a source is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum State {
    Up,
    Down,
    Stopping,
}

/// This machine's name, with which a source's begins.
pub fn host_name() -> String {
    rustix::system::uname().nodename().to_string_lossy().into_owned()
}
