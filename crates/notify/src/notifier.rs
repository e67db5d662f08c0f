//! Pages for as long as this coordinator leads.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use prometheus_client::registry::Registry;
use reqwest::Url;
use safezone_protocol::{Epoch, Term};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::destination::{Destination, Metrics};
use crate::fence::Fence;
use crate::paging::Saved;
use crate::session::{SAVED_STATE, Session, catch_up, off_the_runtime};
use crate::troubles::Inspector;
use crate::webhook::{Webhook, fingerprint};
use crate::{NotifyArgs, PagingState, STEP, Source, alertmanager};

/// A spell without a leader that is longer than any failover, and in which the store may have been put back.
const OUTAGE: Duration = Duration::from_secs(2);

/// Sends pages. Each destination has a loop of its own, so a dead one holds up no other.
pub struct Notifier {
    args: NotifyArgs,
    alertmanagers: Vec<Destination>,
    webhooks: Vec<Webhook>,
}

impl Notifier {
    /// Fails if the flags name a destination or a file that cannot be used.
    pub fn new(args: &NotifyArgs, registry: &mut Registry) -> anyhow::Result<Self> {
        let (http, secret, metrics) = (args.client()?, args.secret()?, Metrics::register(registry));
        let alertmanager =
            |url| Destination::new("alertmanager", alertmanager::alerts_url(url), &http, &metrics);
        let webhook = |url: &Url| Webhook {
            receiver: fingerprint(url.as_str()),
            destination: Destination::new("webhook", url.clone(), &http, &metrics),
            secret: secret.clone(),
        };
        Ok(Self {
            args: args.clone(),
            alertmanagers: args.alertmanager.iter().map(alertmanager).collect(),
            webhooks: args.webhook.iter().map(webhook).collect(),
        })
    }

    /// Runs until it is dropped, or returns at once if there is nowhere to page.
    pub async fn run(self, source: Arc<impl Source>) {
        if self.alertmanagers.is_empty() && self.webhooks.is_empty() {
            return;
        }
        let mut last_led: Option<Instant> = None;
        loop {
            let Some(term) = source.leading() else {
                if source.is_following() {
                    last_led = Some(Instant::now());
                }
                sleep(STEP).await;
                continue;
            };
            let after_outage = last_led.is_none_or(|at| at.elapsed() > OUTAGE);
            tokio::select! {
                biased;
                until = end_of_term(&*source, term) => last_led = Some(until),
                () = self.lead(&source, term, after_outage) => {}
            }
            self.webhooks.iter().for_each(|webhook| _ = webhook.destination.undelivered.set(0));
        }
    }

    async fn lead(&self, source: &Arc<impl Source>, term: Term, after_outage: bool) {
        let mut paging = self.load(&**source).await;
        let resolved_earlier = paging.alerts().filter(|alert| !alert.is_firing()).cloned().collect();
        if after_outage {
            paging.doubt_before(Epoch::start_of(term));
        }
        catch_up(&mut paging, &**source);
        paging.set_receivers(self.webhooks.iter().map(|webhook| webhook.receiver.as_str()));
        let session = &Session {
            source,
            term,
            fence: Fence::new(source.clone(), term),
            args: &self.args,
            resolved_earlier,
            paging: watch::Sender::new(paging),
            saved_page: watch::Sender::new(0),
        };
        tokio::join!(
            session.keep_following(),
            session.keep_inspecting(Inspector::new(&self.args)),
            session.keep_saving(),
            join_all(self.alertmanagers.iter().map(|to| alertmanager::keep_informed(to, session))),
            join_all(self.webhooks.iter().map(|to| to.keep_delivering(session))),
        );
    }

    async fn load(&self, source: &impl Source) -> PagingState {
        let deliveries = join_all(self.webhooks.iter().map(|webhook| webhook.load_delivered(source)));
        let (bytes, deliveries) = tokio::join!(source.load(SAVED_STATE), deliveries);
        let saved = off_the_runtime(move || serde_json::from_slice(bytes.as_deref().unwrap_or(b"{}"))).await;
        let mut paging = PagingState::restore(saved.unwrap_or_else(|error| {
            tracing::error!(%error, "cannot read the saved alerts; rebuilding them from the history");
            Saved::default()
        }));
        for (webhook, number) in self.webhooks.iter().zip(deliveries) {
            paging.delivered(&webhook.receiver, number);
        }
        paging.expect_repeats();
        paging
    }
}

/// Waits until the term is over, and gives the last time at which some leader was known.
///
/// The read lease lapses for a moment whenever a commit is slow, as that of thousands of groups may be. Starting
/// afresh then would delay the very pages that it brings, so the fence holds them for that moment instead.
async fn end_of_term(source: &impl Source, term: Term) -> Instant {
    let mut last_led = Instant::now();
    while !source.is_following() {
        match source.leading() {
            // The session shares this task, and may have kept it busy for longer than an outage.
            Some(current) if current == term => last_led = Instant::now(),
            None if last_led.elapsed() <= OUTAGE => {}
            _ => break,
        }
        sleep(STEP).await;
    }
    last_led
}
