//! `safezone tail`: a JSON access log to a site, each line once.
//!
//! A batch's extent is saved before it is sent, and its idempotency key is made of its file and offset. So after a
//! crash the very same batch goes again under the very same key, and the site counts it once.

mod cursor;
mod follower;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use axum::body::Bytes;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use follower::Follower;
use safezone_net::{Client, ClientArgs, ClientError};
use tokio::time::sleep;

use crate::{Answer, files};

const POLL: Duration = Duration::from_millis(100);
const RETRY: Duration = Duration::from_millis(500);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(30);

/// The flags of `safezone tail`.
#[derive(Clone, Debug, clap::Args)]
pub struct TailArgs {
    /// The log, with one JSON object a line
    pub file: PathBuf,
    /// A file in which to keep how far the log has been sent
    #[arg(long, value_name = "FILE")]
    pub state: PathBuf,
    /// On the first run, also send the lines that are there already; they count as if they were new
    #[arg(long)]
    pub from_start: bool,
    #[command(flatten)]
    #[expect(missing_docs, reason = "clap would print it as the command's help")]
    pub site: ClientArgs,
}

/// Follows the log until SIGTERM or SIGINT, or until the site refuses in a way that asking again cannot mend.
pub async fn run(args: &TailArgs) -> anyhow::Result<()> {
    let stop = safezone_net::shutdown_signal();
    let client = args.site.client()?;
    let cannot_keep = || format!("cannot keep --state {}", args.state.display());
    let _lock = files::lock(&args.state.with_added_extension("lock")).with_context(cannot_keep)?;
    let mut follower = Follower::open(&args.file, &args.state, args.from_start).with_context(cannot_keep)?;
    tracing::info!(file = %args.file.display(), site = client.url(), "following");
    while !stop.is_cancelled() {
        let batch = follower.next().with_context(|| format!("cannot follow {}", args.file.display()))?;
        let Some(batch) = batch else {
            sleep(POLL).await;
            continue;
        };
        let is_small = batch.lines.len() < cursor::BATCH_BYTES / 2;
        let delivery = stop.run_until_cancelled(deliver(&client, &batch.key, batch.lines.into()));
        if delivery.await.transpose()?.is_some() {
            follower.advance();
        }
        // Lines that trickle in are gathered, or each would cost an fsync here and one at the site.
        if is_small {
            sleep(POLL).await;
        }
    }
    follower.save().with_context(cannot_keep)
}

async fn deliver(client: &Client, key: &str, lines: Bytes) -> anyhow::Result<()> {
    let mut last_complaint = String::new();
    loop {
        let request = client.post("/v1/records").timeout(ANSWER_TIMEOUT).body(lines.clone());
        let request = request.header(CONTENT_TYPE, "application/x-ndjson").header("idempotency-key", key);
        match client.send(request).await {
            Ok(response) => {
                if let Ok(Answer { rejected: rejected @ 1.., errors, .. }) = response.json().await {
                    tracing::warn!(rejected, first = ?errors.first(), "the site turned lines away");
                }
                return Ok(());
            }
            Err(ClientError::Refused { status: StatusCode::BAD_REQUEST, message }) => {
                tracing::error!(message, bytes = lines.len(), "the site cannot read a batch; skipping it");
                return Ok(());
            }
            Err(error @ ClientError::Refused { status, .. })
                if status.is_client_error() && status != StatusCode::TOO_MANY_REQUESTS =>
            {
                return Err(error).context("the site will not take the log; no line has been skipped");
            }
            Err(error) if error.to_string() == last_complaint => {}
            Err(error) => {
                last_complaint = error.to_string();
                tracing::warn!(error = last_complaint, "cannot deliver; will keep trying");
            }
        }
        sleep(RETRY).await;
    }
}
