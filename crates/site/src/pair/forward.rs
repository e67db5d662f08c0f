//! Carrying a request from the standby to the active member, and its answer back.

use std::sync::{Arc, Mutex};

use axum::body::{Body, Bytes};
use axum::http::{HeaderMap, HeaderName, HeaderValue, StatusCode, request::Parts};
use axum::response::Response;

use super::front::Front;
use super::links::{Partner, PartnerChannel};
use super::message::{Answer, Message, Request};
use crate::lock;

/// So many connections are kept for later requests.
const MAX_IDLE: usize = 256;

/// The connections to one spell of the partner as the active member.
pub struct Forwarder {
    partner: Arc<Partner>,
    idle: Mutex<Vec<PartnerChannel>>,
}

impl Forwarder {
    pub fn new(partner: Arc<Partner>) -> Self {
        Self { partner, idle: Mutex::default() }
    }

    /// A connection on which nothing has been sent yet.
    pub async fn connect(&self) -> Option<PartnerChannel> {
        let idle = lock(&self.idle).pop();
        if idle.is_some() { idle } else { self.partner.dial().await.ok() }
    }

    pub async fn call(&self, mut channel: PartnerChannel, request: Request) -> Answer {
        let Ok(()) = channel.sender.send(&Message::Request(request)).await else { return Answer::InDoubt };
        let Ok(Message::Answer(answer)) = channel.receiver.recv().await else { return Answer::InDoubt };
        let mut idle = lock(&self.idle);
        if idle.len() < MAX_IDLE {
            idle.push(channel);
        }
        answer
    }
}

/// Answers the requests of one connection.
pub async fn serve(mut channel: PartnerChannel, mut request: Request, front: &Front) {
    loop {
        let answer = match request.into_http() {
            Some(request) => front.answer_partner(request).await,
            None => Answer::NotTaken,
        };
        let Ok(()) = channel.sender.send(&Message::Answer(answer)).await else { return };
        let Ok(Message::Request(next)) = channel.receiver.recv().await else { return };
        request = next;
    }
}

impl Request {
    pub fn new(head: &Parts, body: Bytes) -> Self {
        Self {
            method: head.method.to_string(),
            uri: head.uri.to_string(),
            headers: pack(&head.headers),
            body,
        }
    }

    pub fn into_http(self) -> Option<axum::extract::Request> {
        let builder = axum::extract::Request::builder().method(self.method.as_str()).uri(self.uri);
        let mut request = builder.body(Body::from(self.body)).ok()?;
        *request.headers_mut() = unpack(self.headers);
        Some(request)
    }
}

impl Answer {
    pub async fn of(response: Response) -> Self {
        if safezone_net::http::is_withheld(&response) {
            return Self::InDoubt;
        }
        let (head, body) = response.into_parts();
        let Ok(body) = axum::body::to_bytes(body, usize::MAX).await else { return Self::InDoubt };
        Self::Given { status: head.status.as_u16(), headers: pack(&head.headers), body }
    }
}

/// The reverse of [`Answer::of`].
pub fn response(status: u16, headers: Vec<(String, Bytes)>, body: Bytes) -> Response {
    let mut response = Response::new(Body::from(body));
    *response.status_mut() = StatusCode::from_u16(status).unwrap_or(StatusCode::BAD_GATEWAY);
    *response.headers_mut() = unpack(headers);
    response
}

fn pack(headers: &HeaderMap) -> Vec<(String, Bytes)> {
    headers.iter().map(|(name, value)| (name.to_string(), Bytes::copy_from_slice(value.as_bytes()))).collect()
}

fn unpack(headers: Vec<(String, Bytes)>) -> HeaderMap {
    let header =
        |(name, value)| HeaderName::try_from(name).ok().zip(HeaderValue::from_maybe_shared(value).ok());
    headers.into_iter().filter_map(header).collect()
}
