//! The memory that the bodies of edits take, all together.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::StatusCode;
use bytes::Bytes;
use futures::StreamExt;
use safezone_net::Scope;
use safezone_net::http::ApiError;
use safezone_rules::table;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// The most that a body with no table may have.
pub const EDIT_BYTES_MAX: usize = 2 << 20;

/// Room for the largest body, and for some small ones beside it.
const ROOM_BYTES: usize = table::MAX_BYTES + 16 * EDIT_BYTES_MAX;

/// A body is charged as it arrives, and one that finds no room gives back what it had. So of any crowd some get through.
#[derive(Clone)]
pub struct Uploads {
    for_edits: Arc<Semaphore>,
    /// These are apart, so that no reader can keep an edit out.
    for_dry_runs: Arc<Semaphore>,
}

/// A body, which has its room for as long as anything holds it.
struct Charged(Vec<u8>, OwnedSemaphorePermit);

impl AsRef<[u8]> for Charged {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Default for Uploads {
    fn default() -> Self {
        let room = || Arc::new(Semaphore::new(ROOM_BYTES));
        Self { for_edits: room(), for_dry_runs: room() }
    }
}

/// Reads a body of up to `bytes_max`, for the handler or for a standby's relay.
pub async fn read(
    State((uploads, bytes_max)): State<(Uploads, usize)>,
    request: Request,
) -> Result<Request, ApiError> {
    let (head, body) = request.into_parts();
    let is_dry_run = super::call::scope_of(&head.uri) == Scope::Read;
    let room = if is_dry_run { uploads.for_dry_runs } else { uploads.for_edits };
    Ok(Request::from_parts(head, read_within(body, &room, bytes_max).await?.into()))
}

/// The same for a call that never edits.
pub async fn read_for_a_reader(
    State(uploads): State<Uploads>,
    request: Request,
) -> Result<Request, ApiError> {
    let (head, body) = request.into_parts();
    Ok(Request::from_parts(head, read_within(body, &uploads.for_dry_runs, EDIT_BYTES_MAX).await?.into()))
}

async fn read_within(body: Body, room: &Arc<Semaphore>, bytes_max: usize) -> Result<Bytes, ApiError> {
    let charge = |bytes: usize| room.clone().try_acquire_many_owned(bytes.try_into().ok()?).ok();
    let (mut chunks, mut bytes) = (body.into_data_stream(), 0);
    let mut kept = charge(0).map(|permit| Charged(Vec::new(), permit));
    // A body that has lost its room is still read to its end, since many clients read no answer before they have sent it all.
    while let Some(chunk) = chunks.next().await {
        let chunk = chunk.map_err(|error| ApiError::bad_request(format!("cannot read the body: {error}")))?;
        bytes += chunk.len();
        if bytes > bytes_max {
            let why = format!("the body is larger than {} MiB, so nothing was changed", bytes_max >> 20);
            return Err(ApiError::new(StatusCode::PAYLOAD_TOO_LARGE, why));
        }
        kept = kept.and_then(|mut body| {
            body.1.merge(charge(chunk.len())?);
            body.0.extend_from_slice(&chunk);
            Some(body)
        });
    }
    let full = || ApiError::unavailable("other uploads have all the room, so nothing was changed; ask again");
    kept.map(Bytes::from_owner).ok_or_else(full)
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use futures::stream;

    use super::*;

    #[tokio::test]
    async fn a_crowd_of_uploads_holds_no_more_than_the_room_and_some_get_through() {
        let room = Arc::new(Semaphore::new(2500));
        let upload = |_| {
            let chunks = stream::iter(0..10).then(async |_| {
                tokio::task::yield_now().await;
                std::io::Result::Ok(vec![0; 100])
            });
            read_within(Body::from_stream(chunks), &room, 1000)
        };
        let outcomes = join_all((0..40).map(upload)).await;
        let held: usize = outcomes.iter().flatten().map(Bytes::len).sum();
        assert!(held > 0 && held + room.available_permits() == 2500, "{held}");
        assert!(outcomes.iter().filter_map(|it| it.as_ref().err()).all(|it| it.status == 503));
        drop(outcomes);
        assert_eq!(room.available_permits(), 2500);
    }
}
