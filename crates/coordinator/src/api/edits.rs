//! Who changed the rules and the fleet, and by which call.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;

use axum::Json;
use axum::extract::{FromRequestParts, State};
use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderName, StatusCode};
use safezone_net::http::ApiError;
use safezone_net::{Permit, Token, now};
use safezone_protocol::store::Stored;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::{Answer, Api, Shared};
use crate::json::{Author, Edit, Subject};

/// A summary spells out this many parts of a change, and counts the rest.
const CLAUSES_MAX: usize = 10;

const USER_CHARS_MAX: usize = 128;

pub const IDEMPOTENCY_KEY: HeaderName = HeaderName::from_static("idempotency-key");

/// A digest of a call's key and of what it asks for, by which a repeat is known.
pub fn call_of(headers: &HeaderMap, body: &str) -> Option<u64> {
    Some(xxh3_64_with_seed(body.as_bytes(), xxh3_64(headers.get(IDEMPOTENCY_KEY)?.as_bytes())))
}

/// The last 1,000 changes of the rules and the last 1,000 of the fleet, newest first, with who made them.
#[utoipa::path(get, path = "/v1/edits", operation_id = "list_edits", responses(
    (status = 200, body = Vec<Edit>), (status = 503, description = "This replica cannot read the store"),
))]
pub async fn list(State(api): Shared) -> Answer<Vec<Edit>> {
    api.replica.confirm().await?;
    Ok(Json(api.replica.store.copy().edits().into_iter().cloned().collect()))
}

/// Who has sent a request.
pub struct Caller(pub Author);

impl FromRequestParts<Arc<Api>> for Caller {
    type Rejection = Infallible;

    async fn from_request_parts(request: &mut Parts, api: &Arc<Api>) -> Result<Self, Infallible> {
        let user = api.user_header.as_ref().and_then(|name| request.headers.get(name));
        Ok(Self(Author {
            token: request.extensions.get::<Token>().map(|token| token.name.clone()),
            user: user
                .map(|user| String::from_utf8_lossy(user.as_bytes()).chars().take(USER_CHARS_MAX).collect()),
        }))
    }
}

/// What a request's token is limited to, if anything.
pub struct Limited(Option<Permit>);

impl<S: Sync> FromRequestParts<S> for Limited {
    type Rejection = Infallible;

    async fn from_request_parts(request: &mut Parts, _: &S) -> Result<Self, Infallible> {
        Ok(Self(request.extensions.get::<Token>().and_then(|token| token.permit.clone())))
    }
}

impl Limited {
    /// Refuses a change that takes another permit. With `None`, it takes an admin token.
    pub fn allows(&self, needed: Option<Permit>) -> Result<(), ApiError> {
        let Some(held) = self.0.as_ref().filter(|held| Some(*held) != needed.as_ref()) else { return Ok(()) };
        let other = needed.map(|needed| format!(", or one for {needed}")).unwrap_or_default();
        let why =
            format!("this token is limited to {held}, so nothing was changed; use the admin token{other}");
        Err(ApiError::new(StatusCode::FORBIDDEN, why))
    }
}

impl Api {
    /// The version that this call made when it came before. Making the edit again could undo another's.
    pub(super) fn made_by(&self, call: Option<u64>) -> Option<u64> {
        self.replica.store.copy().made_by(call?)
    }

    /// Stores the key of a call that found `version` as it wanted it. Somebody else may change that before it is repeated.
    pub(super) async fn note_idle_call(
        &self,
        before: &Stored,
        (subject, version): (Subject, u64),
        (author, call): (Author, Option<u64>),
    ) -> Result<(), ApiError> {
        if call.is_none() || self.made_by(call).is_some() {
            return Ok(());
        }
        let (at_unix_ms, summary, sites) = (now().unix_ms, String::new(), Vec::new());
        let edit = Edit { subject, version, at_unix_ms, author, summary, sites, call, changed_nothing: true };
        self.replica.store.announce(edit);
        self.edit(before, |machine, _| machine.commit_soon()).await?;
        self.stored(before, |_| self.made_by(call).is_some()).await
    }

    /// Has the store record who made a version. Each clause says one thing that was done, and to which site, if any.
    pub(super) fn announce(
        &self,
        subject: Subject,
        version: u64,
        (author, call): (Author, Option<u64>),
        clauses: Vec<(Option<String>, String)>,
    ) {
        let (sites, mut clauses): (BTreeSet<_>, Vec<_>) = clauses.into_iter().unzip();
        let left_out = clauses.split_off(clauses.len().min(CLAUSES_MAX)).len();
        if left_out > 0 {
            clauses.push(format!("and {left_out} more"));
        }
        let summary =
            if clauses.is_empty() { "changed only comments or layout".into() } else { clauses.join("; ") };
        tracing::info!(token = author.token, user = author.user, summary, "an operator asked for a change");
        let sites = sites.into_iter().flatten().collect();
        self.replica.store.announce(Edit {
            subject,
            version,
            at_unix_ms: now().unix_ms,
            author,
            summary,
            sites,
            call,
            changed_nothing: false,
        });
    }
}
