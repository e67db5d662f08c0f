//! What a member answers by itself while it has no engine: whether it is ready, its metrics, and audits of its own copy.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use axum::Router;
use axum::extract::Request;
use axum::routing::post;
use safezone_net::Security;
use safezone_net::http::ApiError;
use safezone_protocol::pair::{Feed, Role, Word};
use tokio::sync::Semaphore;

use super::directory;
use super::follower::Progress;
use super::gauges::Gauges;
use super::links::Partner;
use crate::audit::{Question, Testimony};
use crate::http::audit::{self, Evidence};
use crate::silent_keys::SilentKeysFile;
use crate::{http, lock, watchdog};

pub struct StandbyApi {
    data: PathBuf,
    pub progress: Arc<Mutex<Progress>>,
    /// This member's word and its partner's.
    words: Mutex<(Option<Word>, Option<Word>)>,
    gauges: Gauges,
    partner: Arc<Partner>,
}

impl StandbyApi {
    pub fn new(data: &Path, gauges: &Gauges, partner: Arc<Partner>) -> Self {
        let (progress, words) = Default::default();
        Self { data: data.into(), progress, words, gauges: gauges.clone(), partner }
    }

    pub fn show(&self, own: Word, partner: Option<Word>) {
        *lock(&self.words) = (Some(own), partner);
        self.gauges.show(Some(own));
    }

    pub fn router(self: &Arc<Self>, security: &Security) -> Router {
        let (api, turns) = (self.clone(), Arc::new(Semaphore::new(1)));
        let audit =
            move |request: Request| audit::answer(turns, request, move |question| api.testify(question));
        let api = self.clone();
        let ready = move || api.is_standing_by().then_some(()).ok_or_else(|| api.trouble());
        security.require_auditor(Router::new().route("/v1/audit", post(audit))).merge(http::operations(
            security,
            self.gauges.registry(),
            ready,
        ))
    }

    /// This member's word and its partner's, while their link is up.
    pub fn words(&self) -> Option<(Word, Word)> {
        let (own, partner) = *lock(&self.words);
        own.zip(partner)
    }

    /// Whether both members have all of the log.
    pub fn is_level(&self) -> bool {
        let (own, partner) = *lock(&self.words);
        own.into_iter().chain(partner).any(|word| word.role == Role::Active(Feed::Level))
    }

    fn is_standing_by(&self) -> bool {
        let Some((own, partner)) = self.words() else { return false };
        own.saved.is_in_sync()
            && !own.is_leaving
            && partner.role == Role::Active(Feed::Level)
            && !watchdog::has_hung()
            && self.partner.was_reached()
    }

    /// Why this member is not ready, or takes no records.
    pub fn trouble(&self) -> String {
        let (Some(own), partner) = *lock(&self.words) else { return "this member is starting".into() };
        let why = match (own.role, partner.map(|partner| partner.role)) {
            _ if own.is_leaving => "is stopping",
            _ if watchdog::has_hung() => "is waiting for its disk, which hangs",
            (Role::Starting, _) => "is starting",
            (_, Some(Role::Active(Feed::Level))) if !own.saved.is_in_sync() => {
                "waits for a leader to add it to the pair"
            }
            (_, Some(Role::Active(_))) => {
                "is catching up with its partner, or cannot forward to it; check --partner"
            }
            _ if own.saved.is_alone() => "is reading its log",
            _ if own.saved.is_in_sync() => {
                "has neither a partner that is in sync nor a leader to let it go on alone"
            }
            _ if own.saved.set.is_none() => "has an empty disk, and waits for its partner",
            _ if own.saved.former.is_some() => {
                "has a directory that is a copy or is damaged, and waits for its partner. If that has no better one, run \
                 `safezone sites accept-loss`"
            }
            _ => {
                "may lack acknowledged batches, and waits for its partner. If that is lost for good, run \
                 `safezone sites accept-loss`"
            }
        };
        format!("member {} {why}", own.saved.disk.member)
    }

    fn testify(&self, question: &Question) -> Result<Testimony, ApiError> {
        if !lock(&self.words).0.is_some_and(|own| own.saved.is_whole) {
            return Err(ApiError::unavailable(self.trouble()));
        }
        let (sealed, silent_keys) =
            (lock(&self.progress).sealed, &Mutex::new(SilentKeysFile::load(&self.data)));
        let evidence = Evidence { data: &self.data, sealed, is_running: false, silent_keys };
        audit::testify(question, evidence, |ticks| Ok(directory::catalog(&self.data, ticks)?))
    }
}
