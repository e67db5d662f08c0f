//! What every call that edits has in common: who makes it, whether it is a dry run or a repeat, and which version it replaces.

use std::sync::Arc;

use axum::extract::{FromRequestParts, Query};
use axum::http::header::IF_MATCH;
use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderName, StatusCode, Uri};
use safezone_net::http::ApiError;
use safezone_net::{Permit, Scope, Token};
use safezone_protocol::store::OpenIncidents;
use serde::Deserialize;
use utoipa::IntoParams;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::Api;
use crate::json::Author;

const USER_CHARS_MAX: usize = 128;

pub const IDEMPOTENCY_KEY: HeaderName = HeaderName::from_static("idempotency-key");

/// The query of an edit that has no other option. Any other name is refused, since it may be a misspelt `dry_run`.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct EditQuery {
    // Off by default, since the call is there to apply. It shows what an edit would do before it does it, which is a
    // gain that was not measured. Turn it on to review an edit. No journal entry covers it.
    /// Say what would change, and change nothing. The read token will do.
    #[serde(default)]
    dry_run: bool,
}

/// The query of an edit of the rules.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct ApplyQuery {
    /// Give the difference, and change nothing. The read token will do.
    #[serde(default)]
    dry_run: bool,
    /// The namespace whose rules the file replaces. Without it that is `default`, unless the file is a whole configuration
    /// with headings for others.
    pub namespace: Option<String>,
    /// Go ahead even if that leaves a rule with no site while it has open incidents. Their pages resolve.
    #[serde(default)]
    pub end_incidents: bool,
}

/// What `end_incidents` in a call says.
pub fn open_incidents(end_incidents: bool) -> OpenIncidents {
    if end_incidents { OpenIncidents::End } else { OpenIncidents::Keep }
}

fn is_dry_run(uri: &Uri) -> Result<bool, ApiError> {
    let asked = match uri.path() {
        "/v1/config" => Query::<ApplyQuery>::try_from_uri(uri).map(|query| query.dry_run),
        _ => Query::<EditQuery>::try_from_uri(uri).map(|query| query.dry_run),
    };
    asked.map_err(|refusal| ApiError::bad_request(refusal.body_text()))
}

/// A dry run changes nothing, so a reader may make one.
pub fn scope_of(uri: &Uri) -> Scope {
    if is_dry_run(uri).unwrap_or(false) { Scope::Read } else { Scope::Edit }
}

/// One request for an edit. [`Api::make`] carries it out.
#[derive(Clone, Default)]
pub struct Call {
    pub author: Author,
    pub is_dry_run: bool,
    /// The version in `If-Match`.
    pub replaces: Option<u64>,
    /// A digest of its `Idempotency-Key` and of what it [asks for](Self::asking), by which a repeat is known.
    pub digest: Option<u64>,
    /// What its token is limited to, if anything.
    pub permit: Option<Permit>,
}

impl FromRequestParts<Arc<Api>> for Call {
    type Rejection = ApiError;

    async fn from_request_parts(request: &mut Parts, api: &Arc<Api>) -> Result<Self, ApiError> {
        let (token, is_dry_run) = (request.extensions.get::<Token>(), is_dry_run(&request.uri)?);
        let user = api.user_header.as_ref().and_then(|name| request.headers.get(name));
        let user =
            user.map(|it| String::from_utf8_lossy(it.as_bytes()).chars().take(USER_CHARS_MAX).collect());
        let key = request.headers.get(IDEMPOTENCY_KEY).filter(|_| !is_dry_run);
        Ok(Self {
            author: Author { token: token.map(|token| token.name.clone()), user },
            is_dry_run,
            replaces: version_to_replace(&request.headers)?,
            digest: key.map(|key| xxh3_64(key.as_bytes())),
            permit: token.and_then(|token| token.permit.clone()).filter(|_| !is_dry_run),
        })
    }
}

fn version_to_replace(headers: &HeaderMap) -> Result<Option<u64>, ApiError> {
    let Some(value) = headers.get(IF_MATCH).filter(|value| *value != "*") else { return Ok(None) };
    let version = value.to_str().ok().and_then(|text| text.trim_matches('"').parse().ok());
    version.map(Some).ok_or_else(|| ApiError::bad_request(r#"If-Match must be a version, such as "7""#))
}

impl Call {
    /// The same key with another request is no repeat.
    #[must_use]
    pub fn asking(self, what: &str) -> Self {
        Self { digest: self.digest.map(|key| xxh3_64_with_seed(what.as_bytes(), key)), ..self }
    }

    /// Refuses a change that takes another permit. With `None`, it takes an admin token.
    pub fn needs(&self, needed: Option<Permit>) -> Result<(), ApiError> {
        let Some(held) = self.permit.as_ref().filter(|held| Some(*held) != needed.as_ref()) else {
            return Ok(());
        };
        let other = needed.map(|needed| format!(", or one for {needed}")).unwrap_or_default();
        let why =
            format!("this token is limited to {held}, so nothing was changed; use the admin token{other}");
        Err(ApiError::new(StatusCode::FORBIDDEN, why))
    }

    /// Refuses to replace another version than the one in `If-Match`. `path` is where the `running` one is to be read.
    pub fn check_version(&self, running: u64, path: &str) -> Result<(), ApiError> {
        let Some(version) = self.replaces.filter(|version| *version != running) else { return Ok(()) };
        let why = format!(
            "If-Match names version {version}, and {running} is in force, so nothing was changed; see GET {path}"
        );
        Err(ApiError::new(StatusCode::PRECONDITION_FAILED, why))
    }
}
