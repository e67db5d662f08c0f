//! Webhooks, signed as the Standard Webhooks specification says.
//!
//! A page leaves only once it is in the saved paging state, so a new leader loses none. Deliveries are recorded while
//! later pages leave, and a new leader repeats those that were not. A page waits until its alert's last one is recorded,
//! so a repeat never undoes a later page.

use std::collections::VecDeque;
use std::time::Duration;

use anyhow::{Context, ensure};
use base64::Engine;
use base64::prelude::{BASE64_STANDARD, BASE64_URL_SAFE_NO_PAD};
use reqwest::header::{HeaderMap, HeaderValue};
use ring::{digest, hmac};
use safezone_net::now;
use serde_json::json;
use tokio::sync::watch;

use crate::destination::Destination;
use crate::paging::UNRECORDED_MAX;
use crate::session::{Session, save};
use crate::storm::{self, Storms};
use crate::{Page, Source};

const TIMEOUT: Duration = Duration::from_secs(5);
const FIRST_RETRY: Duration = Duration::from_millis(100);
const SLOWEST_RETRY: Duration = Duration::from_secs(2);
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

pub(crate) struct Webhook {
    /// Names its outbox in the paging state.
    pub receiver: String,
    pub destination: Destination,
    pub secret: Option<Secret>,
}

impl Webhook {
    /// The number of the last page that any leader is known to have delivered.
    pub async fn load_delivered(&self, source: &impl Source) -> u64 {
        let saved = source.load(&self.delivered_name()).await;
        saved.and_then(|bytes| serde_json::from_slice(&bytes).ok()).unwrap_or(0)
    }

    /// Delivers pages in order, each until it is taken. It never returns.
    pub async fn keep_delivering(&self, session: &Session<'_, impl Source>) {
        let (delivered, recorded) = (watch::Sender::new(0), watch::Sender::new(0));
        let record = async {
            let mut delivered = delivered.subscribe();
            while delivered.changed().await.is_ok() {
                let number: u64 = *delivered.borrow_and_update();
                // Saving the whole paging state after each of a thousand pages would be quadratic.
                save(&**session.source, session.term, &self.delivered_name(), number.to_string().as_bytes())
                    .await;
                recorded.send_replace(number);
            }
        };
        tokio::join!(record, self.keep_posting(session, &delivered, recorded.subscribe()));
    }

    async fn keep_posting(
        &self,
        session: &Session<'_, impl Source>,
        delivered: &watch::Sender<u64>,
        mut recorded: watch::Receiver<u64>,
    ) {
        let mut unrecorded: VecDeque<Page> = VecDeque::new();
        let (mut storms, mut storms_page, mut pause) = (Storms::default(), 0, FIRST_RETRY);
        loop {
            let page = self.next_page(session).await;
            let may_leave = |recorded: &u64| {
                let place = unrecorded.iter().position(|earlier| earlier.number == *recorded);
                unrecorded.drain(..place.map_or(0, |place| place + 1));
                unrecorded.len() < UNRECORDED_MAX
                    && unrecorded.iter().all(|it| it.alert.labels != page.alert.labels)
            };
            // This fails only once the sender is gone, and the caller holds that.
            let _ = recorded.wait_for(may_leave).await.map(drop);
            if page.number > storms_page && storm::key(&page.alert).is_some() {
                storms_page = *session.saved_page.borrow();
                storms =
                    session.paging.borrow().storms(|rule, group| session.source.latest_counts(rule, group));
            }
            if !self.post(&page, &storms, session).await {
                tokio::time::sleep(pause).await;
                pause = SLOWEST_RETRY.min(2 * pause);
                continue;
            }
            pause = FIRST_RETRY;
            session.paging.send_if_modified(|paging| {
                paging.delivered(&self.receiver, page.number);
                false
            });
            delivered.send_replace(page.number);
            unrecorded.push_back(page);
        }
    }

    fn delivered_name(&self) -> String {
        format!("delivered/{}", self.receiver)
    }

    async fn next_page(&self, session: &Session<'_, impl Source>) -> Page {
        let mut saved_page = session.saved_page.subscribe();
        loop {
            let saved = *saved_page.borrow_and_update();
            if let Some(pages) = session.paging.borrow().undelivered(&self.receiver) {
                self.destination.undelivered.set(i64::try_from(pages.len()).unwrap_or(i64::MAX));
                if let Some(page) = pages.front().filter(|page| page.number <= saved) {
                    return page.clone();
                }
            }
            // This fails only once the sender is gone, and the session holds that.
            let _ = saved_page.changed().await;
        }
    }

    async fn post(&self, page: &Page, storms: &Storms, session: &Session<'_, impl Source>) -> bool {
        let links = session.links();
        let id = fingerprint(&json!(page.alert).to_string());
        let body = json!({
            "id": id,
            "state": if page.alert.ends_at_unix_ms.is_some() { "resolved" } else { "firing" },
            "epoch": page.epoch,
            "cut": links.cut(&page.alert),
            "url": links.dashboard(&page.alert),
            "mirrors": links.mirrors(&page.alert),
            "silence": links.silence(&page.alert),
            "storm": storms.of(&page.alert).map(|storm| &**storm),
            "alert": page.alert,
        });
        let (body, unix_s) = (body.to_string(), now().unix_ms / 1000);
        let header = |text: &str| HeaderValue::from_str(text).expect("base64 is fit for a header");
        let mut headers = HeaderMap::new();
        headers.insert("webhook-id", header(&id));
        headers.insert("webhook-timestamp", unix_s.into());
        if let Some(secret) = &self.secret {
            headers.insert("webhook-signature", header(&secret.sign(&id, unix_s, &body)));
        }
        self.destination.post(body.into_bytes(), headers, TIMEOUT, &session.fence).await
    }
}

/// A short name for a text, the same on every coordinator, that does not give the text away.
pub(crate) fn fingerprint(text: &str) -> String {
    BASE64_URL_SAFE_NO_PAD.encode(&digest::digest(&digest::SHA256, text.as_bytes()).as_ref()[..15])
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
