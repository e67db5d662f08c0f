//! Telling the site that this `tail` runs, so that its silence is a gap and does not pass for a quiet log.

use std::convert::Infallible;
use std::path::Path;
use std::time::Duration;

use safezone_net::Client;
use tokio::time::sleep;

use crate::sources::{MAX_NAME_BYTES, Notice, State, host_name};

const INTERVAL: Duration = Duration::from_secs(1);
/// What the site is told, so that it waits for 5 s. A slow sync of the log must not blind it.
const STATED_INTERVAL_MS: u32 = 2_500;

pub struct Heartbeat<'a> {
    site: &'a Client,
    pub name: String,
    state_id: u64,
}

impl<'a> Heartbeat<'a> {
    pub fn new(site: &'a Client, log: &Path, state_id: u64) -> Self {
        let log = std::path::absolute(log).unwrap_or_else(|_| log.into()).display().to_string();
        let host = host_name();
        let excess = (host.len() + 1 + log.len()).saturating_sub(MAX_NAME_BYTES);
        Self { site, name: format!("{host} {}", &log[log.ceil_char_boundary(excess)..]), state_id }
    }

    pub async fn keep_up(&self) -> Infallible {
        // Until the site has heard it, it says which `--state` it has, and so replaces itself under an earlier name.
        let mut reads = Some(format!("{:x}", self.state_id));
        loop {
            let (is_heard, ()) = tokio::join!(self.say(State::Up, reads.clone()), sleep(INTERVAL));
            reads.take_if(|_| is_heard);
        }
    }

    /// One attempt. A site that hears nothing takes this `tail` for down, which is the safe side.
    pub async fn say(&self, state: State, reads: Option<String>) -> bool {
        let (source, every_ms) = (self.name.clone(), STATED_INTERVAL_MS);
        let notice = Notice { source, every_ms, state, age_ms: None, since_ms: None, reads };
        let query = serde_urlencoded::to_string(notice).expect("a notice has only plain values");
        let request = self.site.put(&format!("/v1/sources?{query}"));
        self.site.send(request.timeout(Duration::from_millis(every_ms.into()))).await.is_ok()
    }
}
