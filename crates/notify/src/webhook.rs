//! Webhooks, signed as the Standard Webhooks specification says.

use std::collections::BTreeMap;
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
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until, timeout};

use crate::destination::Destination;
use crate::fingerprint::fingerprint;
use crate::links::Links;
use crate::paging::{Outcome, TIMEOUT_MS};
use crate::session::Session;
use crate::storm::{self, Storms};
use crate::{Alert, Page, Source};

/// How often it looks whether a page is due to be tried again.
const RETRY_STEP: Duration = Duration::from_millis(20);

const TIMEOUT: Duration = Duration::from_millis(TIMEOUT_MS);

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
    pub destination: Destination,
    pub secret: Option<Secret>,
    pub takes_batches: bool,
}

impl Webhook {
    /// Delivers the pages of the `nth` webhook, each until it is taken. It never returns.
    pub async fn keep_delivering(&self, nth: usize, session: &Session<'_, impl Source>) {
        let (mut paging, mut requests) = (session.paging.subscribe(), FuturesUnordered::new());
        let (answers, mut counted) = (watch::Sender::new(Vec::new()), Instant::now());
        loop {
            paging.mark_unchanged();
            if counted.elapsed() >= RETRY_STEP {
                counted = Instant::now();
                self.destination.set_backlog(session.paging.borrow().backlog(nth));
            }
            if let Some((request, pages)) = session.quietly(|it| it.next_pages(nth, now())) {
                let answers = answers.subscribe();
                requests.push(async move {
                    (request, self.post(pages, patience(request, answers), session).await)
                });
                continue;
            }
            let (request, outcome) = tokio::select! {
                biased;
                Some(ended) = requests.next() => ended,
                _ = timeout(RETRY_STEP, paging.changed()) => continue,
            };
            session.quietly(|paging| paging.settle(nth, now().steady_ms, request, outcome));
            answers.send_modify(|answers| {
                answers.retain(|(earlier, at): &Answer| *earlier < request && at.elapsed() < TIMEOUT);
                answers.extend(
                    (outcome != Outcome::TimedOut && !requests.is_empty()).then(|| (request, Instant::now())),
                );
            });
        }
    }

    async fn post(
        &self,
        pages: Vec<Page>,
        patience: impl Future<Output = ()>,
        session: &Session<'_, impl Source>,
    ) -> Outcome {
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
        self.destination.post(body.into_bytes(), headers, TIMEOUT, &session.fence, patience).await
    }
}

/// A request's number, and when it was answered while others were open.
type Answer = (u64, Instant);

/// Ends when a request is to be given up. A receiver that works on one at a time begins on it only once it has answered the
/// earlier ones, so its time starts afresh at each of those.
async fn patience(request: u64, answers: watch::Receiver<Vec<Answer>>) {
    let mut began = Some(Instant::now());
    while let Some(since) = began {
        sleep_until(since + TIMEOUT).await;
        began = answers
            .borrow()
            .iter()
            .filter(|(other, at)| *other < request && *at > since)
            .map(|it| it.1)
            .max();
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
