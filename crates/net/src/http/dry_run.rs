//! A request for a dry run changes nothing, even on a route that cannot make one.

use axum::extract::{Query, Request};

use super::ApiError;

/// A middleware for such a route, which would otherwise pass over the parameter.
pub async fn refuse_dry_run(request: Request) -> Result<Request, ApiError> {
    let pairs = Query::<Vec<(String, String)>>::try_from_uri(request.uri()).map(|query| query.0);
    if pairs.unwrap_or_default().iter().any(|(name, value)| name == "dry_run" && value != "false") {
        return Err(ApiError::bad_request(
            "this call has no dry run, so nothing was taken; remove `dry_run`",
        ));
    }
    Ok(request)
}
