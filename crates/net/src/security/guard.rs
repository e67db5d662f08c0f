//! A request is served only for as long as its token is good.

use std::sync::Weak;

use axum::body::{Body, HttpBody};
use axum::extract::Request;
use axum::http::HeaderMap;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use futures::{StreamExt, stream};

use super::Scope;
use super::tls::Following;
use super::tokens::Denial;
use crate::seats::Seat;

/// Checks the token, and again at each reload until the answer has been sent. An event stream never ends by itself,
/// and a request can be kept open by sending its body slowly.
pub(super) async fn guard(
    mut following: Following,
    scope: Scope,
    mut request: Request,
    next: Next,
) -> Response {
    let headers = request.headers().clone();
    let verdict = following.borrow_and_update().tokens.check(scope, &headers);
    match verdict {
        Ok(name) => request.extensions_mut().insert(name),
        Err(denial) => return denial.into_response(),
    };
    request.extensions().get().and_then(Weak::<Seat>::upgrade).inspect(|seat| seat.prove());
    let mut withdrawn = Box::pin(withdrawal(following, scope, headers));
    let response = tokio::select! {
        biased;
        denial = &mut withdrawn => return denial.into_response(),
        response = next.run(request) => response,
    };
    // An answer whose length is known was made whole while the token was good.
    if response.body().size_hint().exact().is_some() {
        return response;
    }
    response.map(|body| {
        let chunks = body.into_data_stream().take_until(withdrawn);
        Body::from_stream(stream::unfold(chunks, async |mut chunks| {
            let cut_off = |_| Err(axum::Error::new("the token has been withdrawn"));
            Some((chunks.next().await.or_else(|| chunks.take_result().map(cut_off))?, chunks))
        }))
    })
}

async fn withdrawal(mut following: Following, scope: Scope, headers: HeaderMap) -> Denial {
    while following.changed().await.is_ok() {
        if let Err(denial) = following.borrow_and_update().tokens.check(scope, &headers) {
            return denial;
        }
    }
    std::future::pending().await
}
