//! What a request says of its [source](crate::sources).

use axum::extract::Query;
use axum::http::{StatusCode, Uri};
use safezone_net::http::ApiError;
use safezone_protocol::TICK_MS;

use super::Api;
use crate::lock;
use crate::sources::{MAX_NAME_BYTES, Notice};

pub struct Source {
    notice: Notice,
    age_ms: Option<u64>,
    /// Whether its records stand for too long a time to count in one tick.
    pub is_backlog: bool,
}

impl Api {
    pub(super) fn source_of(&self, uri: &Uri) -> Result<Option<Source>, ApiError> {
        if !form_urlencoded::parse(uri.query().unwrap_or_default().as_bytes())
            .any(|(name, _)| name == "source")
        {
            return Ok(None);
        }
        let notice =
            Query::<Notice>::try_from_uri(uri).map_err(|error| ApiError::bad_request(error.body_text()))?.0;
        if notice.source.len() > MAX_NAME_BYTES {
            return Err(ApiError::bad_request(format!("a source's name has at most {MAX_NAME_BYTES} bytes")));
        }
        if !lock(&self.shared.intake).sources.admits(&notice.source) {
            return Err(ApiError::new(StatusCode::TOO_MANY_REQUESTS, "the site has too many sources"));
        }
        // As for late records, a shipper may have either this machine's clock or the fleet's time.
        let age_ms = notice.age_ms(self.now().unix_ms.min(safezone_net::now().unix_ms));
        let shortest_ticks = self.decoders().rules.rules().iter().map(|rule| rule.window_ticks).min();
        let is_backlog = notice.is_backlog(age_ms, shortest_ticks.unwrap_or(0) * TICK_MS);
        Ok(Some(Source { notice, age_ms, is_backlog }))
    }

    /// Its batch is durable.
    pub(super) fn hear(&self, Source { notice, age_ms, is_backlog }: Source) {
        let tick = self.now().tick();
        let mut intake = lock(&self.shared.intake);
        let missed = intake.sources.hear(tick, notice, age_ms, is_backlog);
        intake.gaps.extend(missed);
    }
}
