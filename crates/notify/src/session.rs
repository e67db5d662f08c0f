//! One term of paging: the state that the destinations' loops share, and the loops that keep it fresh and saved.

use std::sync::Arc;
use std::time::Duration;

use safezone_net::now;
use safezone_protocol::{Epoch, Term};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::fence::Fence;
use crate::links::Links;
use crate::troubles::Inspector;
use crate::{Alert, NotifyArgs, PagingState, STEP, Source};

/// How often it looks for troubles.
const INSPECT_EVERY: Duration = Duration::from_millis(500);

const STORE_RETRY: Duration = Duration::from_millis(50);

/// The paging state's name in the store.
pub(crate) const SAVED_STATE: &str = "pages";

/// What the loops of one term share.
pub(crate) struct Session<'a, S> {
    pub source: &'a Arc<S>,
    pub term: Term,
    pub fence: Fence,
    pub args: &'a NotifyArgs,
    /// The alerts that an earlier leader resolved.
    pub resolved_earlier: Vec<Arc<Alert>>,
    pub paging: watch::Sender<PagingState>,
    /// The number of the last page that is in the saved paging state.
    pub saved_page: watch::Sender<u64>,
}

pub(crate) fn catch_up(paging: &mut PagingState, source: &impl Source) -> bool {
    paging.catch_up(now().unix_ms, &source.news(paging.epoch()), |reason, missing| {
        source.explain(reason, missing)
    })
}

/// Thousands of alerts take a while to encode, and Alertmanager should not wait for that.
pub(crate) async fn off_the_runtime<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work).await {
        Ok(outcome) => outcome,
        // The runtime is stopping.
        Err(_) => std::future::pending().await,
    }
}

/// Tries until the value is saved. If the term is over, the session is about to be dropped.
pub(crate) async fn save(source: &impl Source, term: Term, name: &str, bytes: &[u8]) {
    while !source.save(term, name, bytes.to_vec()).await {
        tracing::debug!(name, "cannot save the state of the pages yet");
        sleep(STORE_RETRY).await;
    }
}

impl<S: Source> Session<'_, S> {
    pub fn links(&self) -> Links {
        self.args.links(self.source.urls())
    }

    pub async fn keep_following(&self) {
        loop {
            sleep(STEP).await;
            self.paging.send_if_modified(|paging| catch_up(paging, &**self.source));
        }
    }

    pub async fn keep_inspecting(&self, mut inspector: Inspector) {
        loop {
            if let Some(health) = self.source.health() {
                let (now_ms, stored) = (now().unix_ms, self.source.news(Epoch(u64::MAX)).stored);
                let explain = |reason: &_, missing: &_| self.source.explain(reason, missing);
                let troubles = inspector.inspect(now_ms, &stored, &health, explain);
                // Catching up first gives these pages an epoch of this term.
                self.paging.send_if_modified(|paging| {
                    catch_up(paging, &**self.source) | paging.see_troubles(now_ms, troubles)
                });
            }
            sleep(INSPECT_EVERY).await;
        }
    }

    pub async fn keep_saving(&self) {
        let mut paging = self.paging.subscribe();
        paging.mark_changed();
        while paging.changed().await.is_ok() {
            let saved = paging.borrow_and_update().save(now().unix_ms);
            let (source, term, last_page) = (self.source.clone(), self.term, saved.last_page);
            // A large state takes many requests. On this task, each would wait for a flood to be taken in or ranked.
            // The set ends its task when the session is dropped.
            let mut saving = JoinSet::new();
            saving.spawn(async move {
                let encode = move || serde_json::to_vec(&saved).expect("the paging state is plain data");
                save(&*source, term, SAVED_STATE, &off_the_runtime(encode).await).await;
            });
            if let Some(Ok(())) = saving.join_next().await {
                self.saved_page.send_replace(last_page);
            }
        }
    }
}
