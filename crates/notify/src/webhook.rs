//! Webhooks, signed as the Standard Webhooks specification says.
//!
//! A page leaves only once it is in the saved paging state, so a new leader loses none. Deliveries are recorded while
//! later pages leave, and a new leader repeats those that were not. A page waits until its alert's last one is recorded,
//! so a repeat never undoes a later page.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use anyhow::{Context, ensure};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use reqwest::header::{HeaderMap, HeaderValue};
use ring::hmac;
use safezone_net::now;
use safezone_protocol::Epoch;
use serde::Serialize;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::destination::Destination;
use crate::fingerprint::fingerprint;
use crate::links::Links;
use crate::paging::Outcome;
use crate::patience::{Patience, TIMEOUT};
use crate::session::Session;
use crate::storm::{self, Storms};
use crate::{Alert, Page, Source};

/// How often it looks whether a page is due to be tried again, and the pause between rules while requests do not get through.
const RETRY_STEP: Duration = Duration::from_millis(20);

/// The most pages in a request, for a receiver that takes batches.
const BATCH_MAX: usize = 500;

/// While many pages wait, deliveries are recorded no more often than this. Otherwise each would cost the store a write.
const RECORD_EVERY: Duration = Duration::from_millis(50);

const MIN_SECRET_BYTES: usize = 16;

/// The key that pages are signed with.
#[derive(Clone)]
pub(crate) struct Secret(hmac::Key);

impl Secret {
    /// Reads the specification's `whsec_` form, or takes any other text as it is.
    pub fn parse(text: &str) -> anyhow::Result<Self> {
        let bytes = match text.trim().strip_prefix("whsec_") {
            Some(encoded) => BASE64_STANDARD.decode(encoded).context("what follows whsec_ is not base64")?,
            None => text.trim().into(),
        };
        ensure!(bytes.len() >= MIN_SECRET_BYTES, "a secret needs at least {MIN_SECRET_BYTES} bytes");
        Ok(Self(hmac::Key::new(hmac::HMAC_SHA256, &bytes)))
    }

    fn sign(&self, id: &str, unix_s: u64, body: &str) -> String {
        format!(
            "v1,{}",
            BASE64_STANDARD.encode(hmac::sign(&self.0, format!("{id}.{unix_s}.{body}").as_bytes()))
        )
    }
}

#[derive(Clone)]
pub(crate) struct Webhook {
    /// Names its outbox in the paging state, unless it has [inherited](crate::addresses) another.
    pub receiver: String,
    pub destination: Destination,
    pub secret: Option<Secret>,
    pub takes_batches: bool,
}

impl Webhook {
    /// Delivers pages, each until it is taken. It never returns.
    pub async fn keep_delivering(&self, session: &Session<'_, impl Source>) {
        let progressed = Notify::new();
        let record = async {
            let (mut paging, mut saves) = (session.paging.subscribe(), session.saves.subscribe());
            loop {
                while !session.quietly(|paging| paging.plan(&self.receiver)) {
                    tokio::select! {
                        () = progressed.notified() => {}
                        _ = paging.changed() => {}
                        _ = saves.changed() => {}
                    }
                }
                session.save_progress(&self.receiver).await;
                let (waiting, _) = session.paging.borrow().backlog(&self.receiver);
                if !self.takes_batches && waiting > BATCH_MAX {
                    sleep(RECORD_EVERY).await;
                }
            }
        };
        tokio::join!(record, self.keep_posting(session, &progressed));
    }

    async fn keep_posting(&self, session: &Session<'_, impl Source>, progressed: &Notify) {
        let (mut saves, mut unavailable_for) = (session.saves.subscribe(), None::<Vec<Page>>);
        let (patience, most) = (Mutex::<Patience>::default(), if self.takes_batches { BATCH_MAX } else { 1 });
        let mut requests = FuturesUnordered::new();
        loop {
            saves.mark_unchanged();
            let (waiting, failed) = session.paging.borrow().backlog(&self.receiver);
            self.destination.set_backlog((waiting, failed));
            lock(&patience).note_backlog(waiting > failed && !self.takes_batches, Instant::now());
            let room = lock(&patience).room(Instant::now());
            let next =
                |room| session.quietly(|it| it.next_pages(&self.receiver, now().steady_ms, most, room));
            let Some(pages) = room.and_then(next) else {
                let (pages, outcome): (Vec<Page>, Outcome) = tokio::select! {
                    biased;
                    Some(ended) = requests.next() => ended,
                    _ = timeout(RETRY_STEP, saves.changed()) => continue,
                };
                session.quietly(|paging| paging.settle(&self.receiver, now().steady_ms, &pages, outcome));
                progressed.notify_one();
                unavailable_for = (outcome == Outcome::Unavailable).then_some(pages);
                continue;
            };
            // One rule's tries have their own pauses, but there may be a thousand rules.
            if unavailable_for.take().is_some_and(|last| last[0].alert.rule() != pages[0].alert.rule()) {
                sleep(RETRY_STEP).await;
            }
            let request = lock(&patience).open();
            requests.push(self.post(pages, request, &patience, session));
        }
    }

    async fn post(
        &self,
        pages: Vec<Page>,
        request: u64,
        patience: &Mutex<Patience>,
        session: &Session<'_, impl Source>,
    ) -> (Vec<Page>, Outcome) {
        let (links, storms) = (session.links(), session.storms_of(pages.iter().map(|page| &page.alert)));
        let posted = Vec::from_iter(pages.iter().map(|page| Posted::new(page, &links, &storms)));
        let (id, body) = if self.takes_batches {
            let ids = String::from_iter(posted.iter().map(|page| page.id.as_str()));
            (fingerprint(&ids), serde_json::to_string(&BTreeMap::from([("pages", posted)])))
        } else {
            (posted[0].id.clone(), serde_json::to_string(&posted[0]))
        };
        let (body, unix_s) = (body.expect("a page is plain data"), now().unix_ms / 1000);
        let header = |text: &str| HeaderValue::from_str(text).expect("base64 is fit for a header");
        let mut headers = HeaderMap::new();
        headers.insert("webhook-id", header(&id));
        headers.insert("webhook-timestamp", unix_s.into());
        if let Some(secret) = &self.secret {
            headers.insert("webhook-signature", header(&secret.sign(&id, unix_s, &body)));
        }
        let waiting = async {
            let deadline = || lock(patience).deadline(request, Instant::now());
            while Instant::now() < deadline() {
                sleep_until(deadline()).await;
            }
        };
        let outcome =
            self.destination.post(body.into_bytes(), headers, TIMEOUT, &session.fence, waiting).await;
        lock(patience).close(request, outcome, Instant::now());
        (pages, outcome)
    }
}

/// A page as it is posted.
#[derive(Serialize)]
struct Posted<'a> {
    alert: &'a Alert,
    cut: Option<String>,
    epoch: Epoch,
    id: String,
    mirrors: Vec<String>,
    silence: Option<String>,
    state: &'static str,
    storm: Option<&'a String>,
    url: String,
}

impl<'a> Posted<'a> {
    fn new(Page { alert, epoch, .. }: &'a Page, links: &Links, storms: &'a Storms) -> Self {
        let (url, mirrors) = links.dashboards(alert);
        Self {
            alert,
            cut: links.cut(alert),
            epoch: *epoch,
            id: alert.page_id(),
            mirrors,
            silence: links.silence(alert),
            state: if alert.is_firing() { "firing" } else { "resolved" },
            storm: storm::words_for(alert, storms),
            url,
        }
    }
}

fn lock(patience: &Mutex<Patience>) -> MutexGuard<'_, Patience> {
    patience.lock().unwrap_or_else(PoisonError::into_inner)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_signature_matches_the_specifications_example() {
        let secret = Secret::parse("whsec_MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw\n").unwrap();
        let signature = secret.sign("msg_p5jXN8AQM9LWM0D4loKWxJek", 1614265330, r#"{"test": 2432232314}"#);
        assert_eq!(signature, "v1,g0hM9SsE+OTPJTGt/tmIKtSyZlE3uFJELVlNIOLJ1OE=");
    }
}
