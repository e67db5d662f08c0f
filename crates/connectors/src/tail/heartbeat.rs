//! Telling the site that this `tail` keeps up, so that its silence is a gap and does not pass for a quiet log.

use std::convert::Infallible;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;

use safezone_net::Client;
use tokio::sync::Notify;
use tokio::time::sleep;
use xxhash_rust::xxh3::xxh3_64;

use super::source::Identity;
use crate::api::{MAX_NAME_BYTES, Notice, State, host_name};
use safezone_net::boot_id;

const INTERVAL: Duration = Duration::from_secs(1);
/// What the site is told, so that it waits for 5 s. A slow sync of the log must not blind it.
const STATED_INTERVAL_MS: u32 = 2_500;

pub struct Heartbeat<'a> {
    site: &'a Client,
    name: String,
    /// Stands for this very `--state`, and for no copy. With it, it replaces itself under an earlier name.
    state_id: String,
    /// Tells it from its namesakes. Two that read the very same log are one source, since either sends all of its lines.
    shipper: String,
    was_heard: bool,
}

/// Stands for a log through its rotations, and for no copy of it, until the machine boots again.
fn log_id(log: &Path) -> Option<String> {
    let log = log.canonicalize().ok()?;
    let folder = log.parent()?.metadata().ok()?;
    let place = (boot_id()?, folder.dev(), Identity::of(&folder).fingerprint()?.0, log.file_name()?);
    Some(format!("{:x}", xxh3_64(format!("{place:?}").as_bytes())))
}

impl<'a> Heartbeat<'a> {
    pub fn new(site: &'a Client, log: &Path, lock_file: &Path) -> Self {
        let log_id = log_id(log);
        let log = std::path::absolute(log).unwrap_or_else(|_| log.into()).display().to_string();
        let lock = lock_file.metadata().ok().and_then(|file| Identity::of(&file).fingerprint());
        let state_id = boot_id().zip(lock).map(|(boot, lock)| format!("{boot}-{:x}", lock.0));
        let state_id = state_id.unwrap_or_else(|| format!("{:x}", rand::random::<u64>()));
        let host = host_name();
        let excess = (host.len() + 1 + log.len()).saturating_sub(MAX_NAME_BYTES);
        Self {
            site,
            name: format!("{host} {}", &log[log.ceil_char_boundary(excess)..]),
            shipper: log_id.unwrap_or_else(|| state_id.clone()),
            state_id,
            was_heard: false,
        }
    }

    /// Says that it is up only if it has `caught_up` since it last said so. The site lacks input while it is stuck or behind.
    pub async fn keep_up(&mut self, caught_up: &Notify) -> Infallible {
        loop {
            caught_up.notified().await;
            let (is_heard, ()) = tokio::join!(self.say(State::Up), sleep(INTERVAL));
            self.was_heard |= is_heard;
        }
    }

    /// A run that was never up leaves the site as it was.
    pub async fn stop(&self) {
        if self.was_heard {
            self.say(State::Stopping).await;
        }
    }

    pub async fn retire(&self) -> anyhow::Result<()> {
        super::retire(self.site, &self.name, Some(&self.shipper)).await
    }

    /// One attempt. A site that hears nothing takes this `tail` for down, which is the safe side.
    async fn say(&self, state: State) -> bool {
        let (source, every_ms) = (self.name.clone(), STATED_INTERVAL_MS);
        let shipper = Some(self.shipper.clone());
        let reads = (!self.was_heard).then(|| format!("{} {}", self.state_id, self.shipper));
        let notice = Notice { source, every_ms, state, age_ms: None, since_ms: None, reads, shipper };
        let query = serde_urlencoded::to_string(notice).expect("a notice has only plain values");
        let request = self.site.put(&format!("/v1/sources?{query}"));
        self.site.send(request.timeout(Duration::from_millis(every_ms.into()))).await.is_ok()
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use safezone_net::ClientArgs;
    use tempfile::NamedTempFile;

    use super::*;

    fn site() -> (TcpListener, Client) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        listener.set_nonblocking(true).unwrap();
        let client =
            ClientArgs::plain(format!("http://{}", listener.local_addr().unwrap())).client().unwrap();
        (listener, client)
    }

    #[tokio::test]
    async fn only_the_same_state_stands_for_the_same_tail() {
        let ((_listener, site), [own, clones]) = (site(), [(); 2].map(|()| NamedTempFile::new().unwrap()));
        let id = |log: &str, lock: &NamedTempFile| Heartbeat::new(&site, log.as_ref(), lock.path()).state_id;
        let is_known = boot_id().and(Identity::of(&own.path().metadata().unwrap()).fingerprint()).is_some();
        assert_eq!(id("a", &own) == id("b", &own), is_known);
        assert_ne!(id("a", &own), id("a", &clones));
    }

    #[test]
    fn only_the_same_file_of_the_same_folder_is_the_same_log() {
        let [own, clones] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let new = |log: &Path| std::fs::write(log, "").ok().and_then(|()| log_id(log));
        let (log, link) = (own.path().join("log"), clones.path().join("link"));
        let Some(id) = new(&log) else { return };
        std::fs::rename(&log, own.path().join("log.1")).unwrap();
        std::os::unix::fs::symlink(&log, &link).unwrap();
        let others = [log, link, own.path().join("other"), clones.path().join("log")];
        assert_eq!(others.map(|it| new(&it).unwrap() == id), [true, true, false, false]);
    }

    #[tokio::test]
    async fn a_run_that_was_never_up_says_nothing_as_it_stops() {
        let (listener, site) = site();
        Heartbeat::new(&site, "log".as_ref(), "lock".as_ref()).stop().await;
        assert_eq!(listener.accept().unwrap_err().kind(), std::io::ErrorKind::WouldBlock);
    }
}
