use std::sync::{Arc, Mutex};

use axum::response::{IntoResponse, Response};
use safezone_net::http::ApiError;
use serde_json::json;

use super::*;
use crate::clock::Clock;
use crate::shipper::{Health, SourceArgs};

#[test]
fn halves_keep_the_pieces_of_a_containers_line_together() {
    let log = |tags: &str| {
        Bytes::from_iter(
            tags.chars().flat_map(|tag| format!("2027-01-04T18:50:09Z stdout {tag} a\n").into_bytes()),
        )
    };
    assert_eq!(halves(&log("FPPPF")), Some(["F", "PPPF"].map(log)));
    assert_eq!(halves(&log("PPPFF")), Some(["PPPF", "F"].map(log)));
    assert_eq!(halves(&log("PPF")), None);
}

#[derive(clap::Parser)]
struct Command {
    #[command(flatten)]
    args: SourceArgs,
}

/// Delivers some lines to a server that answers so, given how many requests came before and the body. Gives the bodies.
async fn deliver(
    lines: &str,
    is_resumed: bool,
    answer: impl Fn(usize, &str) -> Response + Clone + Send + Sync + 'static,
) -> (Delivery, Vec<String>) {
    let bodies = Arc::new(Mutex::new(Vec::new()));
    let heard = Arc::clone(&bodies);
    let router = axum::Router::new().fallback(async move |body: String| {
        let mut heard = heard.lock().unwrap();
        heard.push(body.clone());
        answer(heard.len() - 1, &body)
    });
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let Command { args } =
        clap::Parser::parse_from(["tail", "--url", &format!("http://{}", listener.local_addr().unwrap())]);
    tokio::spawn(axum::serve(listener, router).into_future());
    let mut shipper = Shipper::new(&args, "log", Clock::default()).unwrap();
    let batch = Batch {
        stream: 1,
        number: 1,
        lines: lines.to_owned().into(),
        chosen_earlier_ms: is_resumed.then_some(0),
    };
    let delivery = shipper.deliver("", &batch, Notice::at(0, Health::Up)).await.unwrap();
    (delivery, bodies.lock().unwrap().clone())
}

fn taken(accepted: usize) -> Response {
    axum::Json(json!({"accepted": accepted, "rejected": 0, "has_no_records": accepted == 0})).into_response()
}

#[tokio::test]
async fn whatever_a_proxy_answers_the_batch_is_sent_again() {
    for status in [400, 401, 403, 404, 409, 410, 413].map(|it| StatusCode::from_u16(it).unwrap()) {
        let proxy = move |nth, _: &str| match nth {
            0 => (status, axum::Json(json!({"error": "no"}))).into_response(),
            _ => taken(1),
        };
        let (delivery, bodies) = deliver("a\n", false, proxy).await;
        assert!(matches!(delivery, Delivery::Taken(_)) && bodies == ["a\n"; 2], "{status}: {bodies:?}");
    }
}

#[tokio::test]
async fn a_batch_that_the_site_itself_refuses_for_good_is_skipped() {
    for status in [StatusCode::BAD_REQUEST, StatusCode::GONE, StatusCode::PAYLOAD_TOO_LARGE] {
        let (delivery, bodies) =
            deliver("a\n", false, move |_, _| ApiError::new(status, "no").into_response()).await;
        assert!(matches!(delivery, Delivery::Skipped) && bodies.len() == 1, "{status}");
    }
}

#[tokio::test]
async fn a_batch_goes_in_halves_through_a_proxy_that_takes_only_small_bodies() {
    let proxy = |_, body: &str| match body.lines().count() {
        lines @ ..2 => taken(lines),
        _ => StatusCode::PAYLOAD_TOO_LARGE.into_response(),
    };
    assert_eq!(deliver("a\nb\n", false, proxy).await.1, ["a\nb\n", "", "a\n", "b\n"]);
}

#[tokio::test]
async fn lines_that_the_site_steps_over_take_one_request_also_after_a_restart() {
    for is_resumed in [false, true] {
        assert_eq!(deliver(&"message\n".repeat(64), is_resumed, |_, _| taken(0)).await.1.len(), 1);
    }
}
