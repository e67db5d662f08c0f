//! Carrying a request from the standby to the active member, and its answer back.

use std::sync::{Arc, Mutex};

use axum::body::{Body, Bytes};
use axum::http::{HeaderMap, HeaderName, HeaderValue, StatusCode, request::Parts};
use axum::response::Response;

use super::front::Front;
use super::links::{Partner, PartnerChannel};
use super::message::{Answer, Message, Request};
use crate::http::body::Unread;
use crate::http::otlp_errors::Encoded;
use crate::lock;

/// So many connections are kept for later requests.
const MAX_IDLE: usize = 256;

/// A request on its way to the active member.
#[derive(Clone)]
pub struct Relayed {
    pub request: Request,
    /// Why it comes without its body, if it does.
    pub unread: Option<Unread>,
}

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

    pub async fn call(&self, mut channel: PartnerChannel, relayed: Relayed) -> Answer {
        let message = match relayed {
            Relayed { request, unread: None } => Message::Request(request),
            Relayed { request, unread: Some(unread) } => Message::Unread(request, unread),
        };
        let Ok(()) = channel.sender.send(&message).await else { return Answer::InDoubt };
        let Ok(Message::Answer(answer)) = channel.receiver.recv().await else { return Answer::InDoubt };
        let mut idle = lock(&self.idle);
        if idle.len() < MAX_IDLE {
            idle.push(channel);
        }
        answer
    }
}

/// Answers the requests of one connection.
pub async fn serve(mut channel: PartnerChannel, mut message: Message, front: &Front) {
    loop {
        let relayed = match message {
            Message::Request(request) => Relayed { request, unread: None },
            Message::Unread(request, unread) => Relayed { request, unread: Some(unread) },
            _ => return,
        };
        let answer = match relayed.into_http() {
            Some(request) => front.answer_partner(request).await,
            None => Answer::NotTaken,
        };
        let Ok(()) = channel.sender.send(&Message::Answer(answer)).await else { return };
        let Ok(next) = channel.receiver.recv().await else { return };
        message = next;
    }
}

impl Relayed {
    pub fn new(head: &Parts, body: Result<Bytes, Unread>) -> Self {
        let (method, uri, headers) = (head.method.to_string(), head.uri.to_string(), pack(&head.headers));
        let unread = body.as_ref().err().cloned();
        Self { request: Request { method, uri, headers, body: body.unwrap_or_default() }, unread }
    }

    pub fn into_http(self) -> Option<axum::extract::Request> {
        let Request { method, uri, headers, body } = self.request;
        let builder = axum::extract::Request::builder().method(method.as_str()).uri(uri);
        let mut request =
            builder.body(self.unread.map_or_else(|| Body::from(body), Unread::into_body)).ok()?;
        *request.headers_mut() = unpack(headers);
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
    response.extensions_mut().insert(Encoded);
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
