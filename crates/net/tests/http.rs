//! No client can hold the HTTP server for long. The clock is paused, so that timeouts pass at once.

#![allow(clippy::unwrap_used, reason = "a test makes its own data")]

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use axum::Router;
use axum::body::{Body, Bytes};
use axum::http::Request;
use axum::routing::{get, post};
use hyper::service::Service;
use hyper_util::service::TowerToHyperService;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::DescriptorEncoder;
use prometheus_client::registry::Registry;
use safezone_net::http::{ApiError, Server, operations};
use safezone_net::{ClientArgs, Security};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::JoinHandle;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

/// Starts a server, and sends it the start of a conversation.
async fn begin(request: &str, shutdown: CancellationToken) -> (TcpStream, JoinHandle<()>) {
    let endless = async || Body::from_stream(futures::stream::pending::<std::io::Result<String>>());
    let router =
        Router::new().route("/endless", get(endless)).route("/echo", post(async |body: String| body));
    let router = router.route("/withheld", get(async || ApiError::unavailable("in doubt").withheld()));
    let server = Server::bind(([127, 0, 0, 1], 0).into(), &Security::default()).unwrap();
    let mut client = TcpStream::connect(server.local_addr()).await.unwrap();
    client.write_all(request.as_bytes()).await.unwrap();
    (client, tokio::spawn(server.serve(router, shutdown)))
}

#[tokio::test(start_paused = true)]
async fn a_client_that_stalls_at_any_point_is_dropped() {
    let whole = "POST /echo HTTP/1.1\r\nHost: x\r\nContent-Length: 5\r\n\r\nhello";
    for sent in [0, 10, whole.len() - 2, whole.len()] {
        let start = Instant::now();
        let (mut client, _server) = begin(&whole[..sent], CancellationToken::new()).await;
        let _ = client.read_to_end(&mut Vec::new()).await;
        assert!(start.elapsed() <= Duration::from_secs(61), "after {sent} bytes");
    }
}

#[tokio::test]
async fn a_withheld_answer_closes_the_connection_without_a_byte() {
    let request = "GET /withheld HTTP/1.1\r\nHost: localhost\r\n\r\n";
    let (mut client, _server) = begin(request, CancellationToken::new()).await;
    assert_eq!(client.read(&mut [0]).await.unwrap(), 0);
}

#[tokio::test]
async fn shutdown_does_not_wait_for_an_endless_stream() {
    let shutdown = CancellationToken::new();
    let (mut client, server) = begin("GET /endless HTTP/1.1\r\nHost: x\r\n\r\n", shutdown.clone()).await;
    client.read_u8().await.unwrap();
    tokio::time::pause();
    shutdown.cancel();
    tokio::time::timeout(Duration::from_secs(2), server).await.unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_client_that_drips_its_body_is_dropped() {
    let head = "POST /echo HTTP/1.1\r\nHost: x\r\nContent-Length: 1000\r\n\r\n";
    let (mut client, _server) = begin(head, CancellationToken::new()).await;
    for _ in 0..60 {
        client.write_all(b" ").await.unwrap();
        if tokio::time::timeout(Duration::from_secs(2), client.read_u8()).await.is_ok() {
            return;
        }
    }
    panic!("it held its connection for two minutes");
}

#[test]
fn an_advertised_address_gets_no_token_and_a_pass_only_under_the_fleets_own_authority() {
    let client =
        ClientArgs { token: Some("secret".into()), ..ClientArgs::plain("127.0.0.1:9000") }.client().unwrap();
    let request = client.at_advertised("https://site.example", None).unwrap().get("/").build().unwrap();
    assert!(request.headers().is_empty());
    for (url, advice) in [("http://site.example", "plain HTTP"), ("https://site.example", "--ca")] {
        let site = client.at_advertised(url, Some("pass".into()));
        assert!(site.is_err_and(|error| error.to_string().contains(advice)), "{url}");
    }
}

#[tokio::test]
async fn readers_that_take_nothing_hold_a_bounded_memory_and_keep_nobody_else_from_reading() {
    /// Answers share their bytes here, so the number of owners says how many are being kept.
    struct Answer(Arc<Vec<u8>>);
    impl AsRef<[u8]> for Answer {
        fn as_ref(&self) -> &[u8] {
            &self.0
        }
    }
    let bytes = Arc::new(vec![b'x'; 32 << 20]);
    let kept = Arc::downgrade(&bytes);
    let shared = kept.clone();
    let large = move || std::future::ready(Bytes::from_owner(Answer(shared.upgrade().unwrap())));
    let server = Server::bind(([127, 0, 0, 1], 0).into(), &Security::default()).unwrap();
    let (address, url) = (server.local_addr(), server.url());
    tokio::spawn(server.serve(Router::new().route("/", get(large)), CancellationToken::new()));

    let mut stopped = Vec::new();
    for _ in 0..30 {
        let mut reader = TcpStream::connect(address).await.unwrap();
        reader.write_all(b"GET / HTTP/1.1\r\nHost: x\r\n\r\n").await.unwrap();
        reader.read_u8().await.unwrap();
        stopped.push(reader);
    }
    assert_eq!(kept.strong_count() - 1, 4);
    let client = ClientArgs::plain(url).client().unwrap();
    assert!(client.send(client.get("/")).await.unwrap().bytes().await.unwrap() == **bytes);
}

#[tokio::test]
async fn a_crowd_of_scrapes_holds_up_no_other_request() {
    #[derive(Debug)]
    struct Scrapes(Arc<AtomicUsize>);
    impl Collector for Scrapes {
        fn encode(&self, _: DescriptorEncoder) -> std::fmt::Result {
            self.0.fetch_add(1, Ordering::Relaxed);
            Ok(())
        }
    }
    let (scrapes, mut registry) = (Arc::new(AtomicUsize::new(0)), Registry::default());
    registry.register_collector(Box::new(Scrapes(scrapes.clone())));
    let routes = TowerToHyperService::new(operations(&Security::default(), Arc::new(registry), || Ok(())));
    let scrape = |_| tokio::spawn(routes.call(Request::get("/metrics").body(Body::empty()).unwrap()));
    let crowd: Vec<_> = (0..1000).map(scrape).collect();
    let seen = scrapes.clone();
    assert!(tokio::spawn(async move { seen.load(Ordering::Relaxed) }).await.unwrap() < 100);
    futures::future::join_all(crowd).await;
    assert_eq!(scrapes.load(Ordering::Relaxed), 1000);
}

#[tokio::test]
async fn a_crowd_that_pipelines_its_requests_holds_up_no_client_that_asks_one_at_a_time() {
    const CROWD: usize = 100;
    let served = Arc::new(AtomicUsize::new(0));
    let count = get(async move || format!("<{}>", served.fetch_add(1, Ordering::Relaxed)));
    let server = Server::bind(([127, 0, 0, 1], 0).into(), &Security::default()).unwrap();
    let (address, request) = (server.local_addr(), "GET / HTTP/1.1\r\nHost: x\r\n\r\n");
    tokio::spawn(server.serve(Router::new().route("/", count), CancellationToken::new()));
    let ask = async |client: &mut TcpStream| {
        client.write_all(request.as_bytes()).await.unwrap();
        let mut answer = Vec::new();
        while !answer.ends_with(b">") {
            assert_ne!(client.read_buf(&mut answer).await.unwrap(), 0);
        }
        String::from_utf8(answer).unwrap().rsplit(['<', '>']).nth(1).unwrap().parse::<usize>().unwrap()
    };
    let mut clients = Vec::new();
    for nth in 0..=CROWD {
        clients.push(TcpStream::connect(address).await.unwrap());
        ask(&mut clients[nth]).await;
    }
    // The server shares this thread, so it sees nothing until all of this is written.
    for client in &clients[1..] {
        assert_eq!(client.try_write(request.repeat(100).as_bytes()).unwrap(), 100 * request.len());
    }
    let ahead = ask(&mut clients[0]).await - clients.len();
    assert!(ahead < 2 * CROWD, "it waited for {ahead} requests");
}
