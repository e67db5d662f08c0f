//! Pages for as long as this coordinator leads.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use prometheus_client::registry::Registry;
use reqwest::Url;
use safezone_net::now;
use safezone_protocol::{Epoch, Term};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::destination::{Destination, Metrics};
use crate::fence::Fence;
use crate::links::Links;
use crate::paging::Saved;
use crate::troubles::Inspector;
use crate::webhook::{Webhook, fingerprint};
use crate::{Alert, NotifyArgs, PagingState, Source, alertmanager};

/// How often it looks for new changes, and for a new leader.
pub(crate) const STEP: Duration = Duration::from_millis(10);

/// How often it looks for troubles.
const INSPECT_EVERY: Duration = Duration::from_millis(500);

const STORE_RETRY: Duration = Duration::from_millis(50);

/// A spell without a leader that is longer than any failover, and in which the store may have been put back.
const OUTAGE: Duration = Duration::from_secs(2);

/// The paging state's name in the store.
const SAVED_STATE: &str = "pages";

/// Sends pages. Each destination has a loop of its own, so a dead one holds up no other.
pub struct Notifier {
    args: NotifyArgs,
    alertmanagers: Vec<Destination>,
    webhooks: Vec<Webhook>,
}

/// What the loops of one term share.
pub(crate) struct Session<'a, S> {
    pub source: &'a S,
    pub term: Term,
    pub fence: Fence,
    args: &'a NotifyArgs,
    /// The alerts that an earlier leader resolved.
    pub resolved_earlier: Vec<Arc<Alert>>,
    pub paging: watch::Sender<PagingState>,
    /// The number of the last page that is in the saved paging state.
    pub saved_page: watch::Sender<u64>,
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
            source: &**source,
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
    while last_led.elapsed() <= OUTAGE && !source.is_following() {
        match source.leading() {
            Some(current) if current == term => last_led = Instant::now(),
            Some(_) => break,
            None => {}
        }
        sleep(STEP).await;
    }
    last_led
}

fn catch_up(paging: &mut PagingState, source: &impl Source) -> bool {
    paging.catch_up(now().unix_ms, &source.news(paging.epoch()), |reason, missing| {
        source.explain(reason, missing)
    })
}

/// Thousands of alerts take a while to encode, and Alertmanager should not wait for that.
async fn off_the_runtime<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work).await {
        Ok(outcome) => outcome,
        // The runtime is stopping.
        Err(_) => std::future::pending().await,
    }
}

impl<S: Source> Session<'_, S> {
    pub fn links(&self) -> Links {
        self.args.links(self.source.urls())
    }

    /// Tries until the value is saved. If the term is over, the session is about to be dropped.
    pub async fn save(&self, name: &str, bytes: &[u8]) {
        while !self.source.save(self.term, name, bytes.to_vec()).await {
            tracing::debug!(name, "cannot save the state of the pages yet");
            sleep(STORE_RETRY).await;
        }
    }

    async fn keep_following(&self) {
        loop {
            sleep(STEP).await;
            self.paging.send_if_modified(|paging| catch_up(paging, self.source));
        }
    }

    async fn keep_inspecting(&self, mut inspector: Inspector) {
        loop {
            if let Some(health) = self.source.health() {
                let (now_ms, stored) = (now().unix_ms, self.source.news(Epoch(u64::MAX)).stored);
                let explain = |reason: &_, missing: &_| self.source.explain(reason, missing);
                let troubles = inspector.inspect(now_ms, &stored, &health, explain);
                // Catching up first gives these pages an epoch of this term.
                self.paging.send_if_modified(|paging| {
                    catch_up(paging, self.source) | paging.see_troubles(now_ms, troubles)
                });
            }
            sleep(INSPECT_EVERY).await;
        }
    }

    async fn keep_saving(&self) {
        let mut paging = self.paging.subscribe();
        paging.mark_changed();
        while paging.changed().await.is_ok() {
            let saved = paging.borrow_and_update().save(now().unix_ms);
            let last_page = saved.last_page;
            let bytes =
                off_the_runtime(move || serde_json::to_vec(&saved).expect("the paging state is plain data"))
                    .await;
            self.save(SAVED_STATE, &bytes).await;
            self.saved_page.send_replace(last_page);
        }
    }
}
