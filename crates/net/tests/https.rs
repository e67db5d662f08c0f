//! A token or a request goes only to a node that is still trusted, and is served only while its token is good.

#![allow(clippy::unwrap_used, reason = "a test makes its own data")]

use std::fs;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::response::Redirect;
use axum::routing::get;
use futures::stream;
use reqwest::{Method, StatusCode};
use safezone_net::authority::{Authority, Kind};
use safezone_net::http::Server;
use safezone_net::{ClientArgs, ClientError, NodeClient, Scope, Security, SecurityArgs, read_within};
use tempfile::TempDir;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

const PATIENCE: Duration = Duration::from_secs(10);

/// An authority that has issued for two coordinators.
struct Pki(Authority, TempDir);

impl Pki {
    fn new() -> Self {
        let dir = TempDir::new().unwrap();
        let mut authority = Authority::init(dir.path()).unwrap();
        authority
            .issue(Kind::Coordinator, &["caller".into(), "callee".into()], &["127.0.0.1".into()], 1)
            .unwrap();
        Self(authority, dir)
    }

    fn of(&self, name: &str) -> Security {
        SecurityArgs { credentials: Some(self.0.node_dir(name)), insecure: false }.load().unwrap()
    }

    fn reader(&self, url: &str) -> ClientArgs {
        let file = |name| Some(self.1.path().join(name));
        ClientArgs { url: url.into(), token: None, token_file: file("read.token"), ca: file("ca.pem") }
    }

    /// Calls the callee, revokes it, and expects the calls to stop although their connection is open.
    async fn assert_revocation_stops(&mut self, client: &NodeClient, url: &str) {
        let call = async || client.request(Method::GET, format!("{url}/open")).send().await?.text().await;
        call().await.unwrap();
        self.0.revoke(&["callee".into()]).unwrap();
        let refusal = async {
            while call().await.is_ok() {
                sleep(Duration::from_millis(20)).await;
            }
        };
        timeout(PATIENCE, refusal).await.expect("a revoked node is still called");
        assert!(format!("{:?}", call().await.unwrap_err()).contains("Revoked"));
    }
}

fn serve(security: &Security) -> String {
    let silent = async || Body::from_stream(stream::pending::<std::io::Result<String>>());
    let endless = async || Body::from_stream(stream::repeat_with(|| std::io::Result::Ok("more".repeat(999))));
    let router = security
        .require(Scope::Read, Router::new().route("/events", get(silent)))
        .route("/open", get(async || "ok"))
        .route("/moved", get(async || Redirect::temporary("/open")))
        .route("/endless", get(endless))
        .route("/endless-refusal", get(async move || (StatusCode::GONE, endless().await)));
    let server = Server::bind(([127, 0, 0, 1], 0).into(), security).unwrap();
    let url = server.url();
    tokio::spawn(server.serve(router, CancellationToken::new()));
    url
}

#[test]
fn a_token_is_never_sent_in_the_clear() {
    let pki = Pki::new();
    let url_of = |args: ClientArgs| args.client().map(|client| client.url().to_owned()).ok();
    let without_ca = |url| ClientArgs { ca: None, ..pki.reader(url) };
    assert_eq!(url_of(pki.reader("hub:9000")).unwrap(), "https://hub:9000");
    assert_eq!(url_of(without_ca("hub:9000")).unwrap(), "https://hub:9000");
    assert_eq!(url_of(ClientArgs::plain("hub:9000")).unwrap(), "http://hub:9000");
    for args in [pki.reader("http://127.0.0.1:9000"), pki.reader("HTTP://hub"), without_ca("http://hub:9000")]
    {
        assert_eq!(url_of(args), None);
    }
    assert!(url_of(without_ca("http://[::1]:9000")).is_some());
}

#[tokio::test]
async fn a_redirect_is_not_followed_and_an_endless_answer_is_not_read() {
    let client = ClientArgs::plain(serve(&Security::default())).client().unwrap();
    for path in ["/moved", "/endless-refusal"] {
        let outcome = timeout(PATIENCE, client.send(client.get(path))).await;
        assert!(matches!(outcome, Ok(Err(ClientError::Refused { .. }))), "{path}");
    }
    assert!(read_within(client.send(client.get("/endless")).await.unwrap(), 1 << 20).await.is_err());
}

#[tokio::test]
async fn a_command_heeds_the_revocation_list_beside_its_authority() {
    let mut pki = Pki::new();
    let args = pki.reader(&serve(&pki.of("callee")));
    let call = async || args.client().unwrap().get("/open").send().await;
    call().await.unwrap();
    pki.0.revoke(&["callee".into()]).unwrap();
    assert!(format!("{:?}", call().await.unwrap_err()).contains("Revoked"));
}

#[tokio::test]
async fn a_revoked_coordinator_is_no_longer_called() {
    let mut pki = Pki::new();
    let (client, url) = (pki.of("caller").peer_client().unwrap(), serve(&pki.of("callee")));
    pki.assert_revocation_stops(&client, &url).await;
}

#[tokio::test]
async fn a_store_with_a_revoked_certificate_is_no_longer_called() {
    let (mut pki, thief) = (Pki::new(), TempDir::new().unwrap());
    let stolen =
        [("etcd-ca.pem", "ca.pem"), ("etcd-node.pem", "node.pem"), ("etcd-revoked.pem", "revoked.pem")];
    for (from, to) in stolen.into_iter().chain([("token-hashes.txt", "token-hashes.txt")]) {
        fs::copy(pki.0.node_dir("callee").join(from), thief.path().join(to)).unwrap();
    }
    let store = SecurityArgs { credentials: Some(thief.path().into()), insecure: false }.load().unwrap();
    let client = pki.of("caller").etcd_client(|builder| builder).unwrap();
    pki.assert_revocation_stops(&client, &serve(&store)).await;
}

#[tokio::test]
async fn a_stream_ends_when_its_own_token_is_withdrawn() {
    let mut pki = Pki::new();
    let reader = pki.reader(&serve(&pki.of("callee")));
    let admin = ClientArgs { token_file: Some(pki.1.path().join("admin.token")), ..reader.clone() };
    let open = async |args: &ClientArgs| args.client().unwrap().get("/events").send().await.unwrap();
    let (mut stolen, mut rightful) = (open(&reader).await, open(&admin).await);

    fs::write(pki.1.path().join("read.token"), "f".repeat(64)).unwrap();
    pki.0.renew(&["callee".into()], 1).unwrap();

    assert!(matches!(timeout(PATIENCE, stolen.chunk()).await, Ok(Err(_))));
    assert!(timeout(Duration::from_millis(100), rightful.chunk()).await.is_err());
}

#[test]
fn a_member_of_etcd_has_the_latest_revocation_list_in_der() {
    use rustls::pki_types::CertificateRevocationListDer;
    use rustls::pki_types::pem::PemObject;
    use safezone_net::authority::{Authority, Kind};

    let dir = tempfile::tempdir().unwrap();
    let mut authority = Authority::init(dir.path()).unwrap();
    authority.issue(Kind::Etcd, &["kept".into(), "stolen".into()], &[], 1).unwrap();
    let member = authority.node_dir("kept");
    let before = std::fs::read(member.join("etcd-revoked.crl")).unwrap();
    authority.revoke(&["stolen".into()]).unwrap();
    let after = std::fs::read(member.join("etcd-revoked.crl")).unwrap();
    assert_ne!(after, before);
    assert_eq!(after, *CertificateRevocationListDer::from_pem_file(member.join("etcd-revoked.pem")).unwrap());
}

#[tokio::test]
async fn removing_the_list_of_tokens_withdraws_them_all_and_the_node_still_starts() {
    let pki = Pki::new();
    let events =
        async || pki.reader(&serve(&pki.of("callee"))).client().unwrap().get("/events").send().await.unwrap();
    let mut stream = events().await;
    fs::remove_file(pki.0.node_dir("callee").join("token-hashes.txt")).unwrap();
    assert!(matches!(timeout(PATIENCE, stream.chunk()).await, Ok(Err(_))));
    assert_eq!(events().await.status(), StatusCode::UNAUTHORIZED);
}

#[tokio::test]
async fn callers_with_no_token_cannot_fill_a_port_or_close_a_stream() {
    use tokio::io::AsyncReadExt;

    let pki = Pki::new();
    let url = serve(&pki.of("callee"));
    let events = async || pki.reader(&url).client().unwrap().get("/events").send().await.unwrap();
    // While a blocking task runs, the paused clock stands still. So no connection times out, however long this takes.
    tokio::time::pause();
    let (_running, end) = std::sync::mpsc::channel::<()>();
    let deadline = tokio::task::spawn_blocking(move || end.recv_timeout(6 * PATIENCE));
    let story = async {
        let (mut stream, mut idle) = (events().await, Vec::new());
        for _ in 0..4200 {
            idle.push(tokio::net::TcpStream::connect(url.trim_start_matches("https://")).await.unwrap());
        }
        assert_eq!(events().await.status(), StatusCode::OK);
        assert!(idle[0].read_u8().await.is_err());
        assert!(futures::FutureExt::now_or_never(stream.chunk()).is_none());
    };
    tokio::select! {
        () = story => {}
        _ = deadline => panic!("the reader was kept out"),
    }
}
