//! Links over real sockets, with and without credentials.

#![allow(clippy::unwrap_used, reason = "a test makes its own data")]

use std::time::Duration;

use safezone_net::authority::{Authority, Kind};
use safezone_net::link::{Dialer, Hello, Link, LinkError, Listener, Traffic};
use safezone_net::{Security, SecurityArgs};
use safezone_protocol::message::{FromSite, ToSite};
use tempfile::TempDir;
use tokio::sync::mpsc;
use tokio::time::timeout;

const PATIENCE: Duration = Duration::from_secs(10);

/// An authority that has issued for the coordinator `hub` and the sites `east` and `west`.
struct Pki(Authority, TempDir);

impl Pki {
    fn new() -> Self {
        let dir = TempDir::new().unwrap();
        let mut authority = Authority::init(dir.path()).unwrap();
        authority.issue(Kind::Coordinator, &["hub".into()], &[], 1).unwrap();
        authority.issue(Kind::Site, &["east".into(), "west".into()], &[], 1).unwrap();
        Self(authority, dir)
    }

    fn load(&self, name: &str) -> anyhow::Result<Security> {
        SecurityArgs { credentials: Some(self.0.node_dir(name)), insecure: false }.load()
    }

    fn of(&self, name: &str) -> Security {
        self.load(name).unwrap()
    }
}

/// Admits everyone but `stranger`.
struct Hub {
    address: String,
    traffic: Traffic,
    links: mpsc::Receiver<Link<ToSite, FromSite>>,
}

impl Hub {
    fn start(security: &Security) -> Self {
        let traffic = Traffic::default();
        let mut listener = Listener::bind(([127, 0, 0, 1], 0).into(), security, &traffic).unwrap();
        let address = listener.local_addr().to_string();
        let (admitted, links) = mpsc::channel(16);
        tokio::spawn(async move {
            loop {
                match listener.accept().await {
                    incoming if incoming.hello.name == "stranger" => incoming.refuse("who are you?").await,
                    incoming => drop(admitted.send(incoming.admit().await.unwrap()).await),
                }
            }
        });
        Self { address, traffic, links }
    }

    async fn dial(&self, security: &Security, hello: Hello) -> Result<Link<FromSite, ToSite>, LinkError> {
        Dialer::new(security, &self.address, hello, &Traffic::default()).try_connect().await
    }

    async fn refusal(&self, security: &Security, hello: Hello) -> String {
        self.dial(security, hello).await.err().expect("the link is refused").to_string()
    }
}

fn site(name: &str) -> Hello {
    Hello::site(name, "")
}

#[tokio::test]
async fn a_refused_site_is_told_why() {
    let hub = Hub::start(&Security::default());
    assert_eq!(hub.refusal(&Security::default(), site("stranger")).await, "refused: who are you?");
}

#[tokio::test]
async fn both_ends_count_a_sites_greeting_and_neither_counts_a_peers() {
    let (open, traffic) = (Security::default(), Traffic::default());
    let mut hub = Hub::start(&open);
    for hello in [site("east"), Hello::peer("other")] {
        let _link: Link<FromSite, ToSite> = Dialer::new(&open, &hub.address, hello, &traffic).connect().await;
        hub.links.recv().await.unwrap();
    }
    assert_eq!((traffic.messages(), hub.traffic.messages()), (2, 2));
    assert_eq!(traffic.bytes(), hub.traffic.bytes());
}

#[tokio::test]
async fn a_connection_that_says_nothing_holds_up_no_other() {
    let hub = Hub::start(&Security::default());
    let _silent = tokio::net::TcpStream::connect(&hub.address).await.unwrap();
    let dialing = timeout(Duration::from_secs(4), hub.dial(&Security::default(), site("east"))).await;
    assert!(matches!(dialing, Ok(Ok(_))));
}

#[tokio::test]
async fn a_hello_whose_dialer_has_given_up_is_not_offered() {
    let (open, traffic) = (Security::default(), Traffic::default());
    let mut listener = Listener::bind(([127, 0, 0, 1], 0).into(), &open, &traffic).unwrap();
    let address = listener.local_addr().to_string();
    let dial = async |name| {
        Dialer::new(&open, &address, site(name), &traffic).try_connect::<FromSite, ToSite>().await
    };
    assert!(timeout(Duration::from_millis(100), dial("gone")).await.is_err());
    tokio::select! {
        incoming = listener.accept() => assert_eq!(incoming.hello.name, "waiting"),
        _ = dial("waiting") => panic!("nobody has answered"),
    }
}

#[tokio::test]
async fn a_certificate_is_good_for_one_name_in_one_role() {
    let pki = Pki::new();
    let hub = Hub::start(&pki.of("hub"));
    assert!(hub.dial(&pki.of("east"), site("east")).await.is_ok());
    assert!(hub.dial(&pki.of("hub"), Hello::peer("hub")).await.is_ok());
    for (holder, hello) in [("east", site("west")), ("east", Hello::peer("east")), ("hub", site("hub"))] {
        assert!(hub.refusal(&pki.of(holder), hello).await.contains("the certificate is not that of"));
    }
}

#[tokio::test]
async fn a_site_cannot_pose_as_the_coordinator_that_another_dials() {
    let mut pki = Pki::new();
    let impostor = Hub::start(&pki.of("west"));
    assert!(impostor.refusal(&pki.of("east"), site("east")).await.contains("not valid for name"));
    for host in ["coordinator.safezone.invalid", "Coordinator.Safezone.INVALID.", "*.safezone.invalid"] {
        assert!(pki.0.issue(Kind::Site, &["north".into()], &[host.into()], 1).is_err());
    }
}

#[tokio::test]
async fn no_certificate_and_another_authoritys_are_refused() {
    let (pki, other) = (Pki::new(), Pki::new());
    let mut hub = Hub::start(&pki.of("hub"));
    hub.refusal(&Security::default(), site("east")).await;
    // This dialer trusts both authorities, so it is the listener that must refuse.
    for file in ["ca.pem", "revoked.pem"] {
        let both = [&pki, &other].map(|pki| std::fs::read(pki.1.path().join(file)).unwrap()).concat();
        std::fs::write(other.0.node_dir("east").join(file), both).unwrap();
    }
    hub.refusal(&other.of("east"), site("east")).await;
    assert!(hub.links.try_recv().is_err());
}

#[tokio::test]
async fn revoking_a_site_closes_its_live_link_and_no_other() {
    let mut pki = Pki::new();
    let mut hub = Hub::start(&pki.of("hub"));
    let (east, west) = (pki.of("east"), pki.of("west"));
    let _dialed =
        (hub.dial(&east, site("east")).await.unwrap(), hub.dial(&west, site("west")).await.unwrap());
    let (_, mut from_east) = hub.links.recv().await.unwrap().split();
    let (_, mut from_west) = hub.links.recv().await.unwrap().split();

    pki.0.revoke(&["east".into()]).unwrap();

    assert!(matches!(timeout(PATIENCE, from_east.recv()).await, Ok(Err(LinkError::Revoked(_)))));
    assert!(futures::FutureExt::now_or_never(from_west.recv()).is_none());
    hub.refusal(&east, site("east")).await;
    pki.0.issue(Kind::Site, &["east".into()], &[], 1).unwrap();
    assert!(hub.dial(&pki.of("east"), site("east")).await.is_ok());
}

#[tokio::test]
async fn revoking_covers_the_certificates_from_before_a_renewal() {
    let (mut pki, stolen) = (Pki::new(), TempDir::new().unwrap());
    for file in std::fs::read_dir(pki.0.node_dir("east")).unwrap().map(Result::unwrap) {
        std::fs::copy(file.path(), stolen.path().join(file.file_name())).unwrap();
    }
    let thief = SecurityArgs { credentials: Some(stolen.path().into()), insecure: false }.load().unwrap();
    pki.0.renew(&["east".into()], 1).unwrap();
    assert!(Hub::start(&pki.of("hub")).dial(&thief, site("east")).await.is_ok());
    pki.0.revoke(&["east".into()]).unwrap();
    Hub::start(&pki.of("hub")).refusal(&thief, site("east")).await;
}

#[tokio::test]
async fn the_newest_revocation_list_counts_wherever_it_stands_in_its_file() {
    let mut pki = Pki::new();
    let file = pki.0.node_dir("hub").join("revoked.pem");
    let old = std::fs::read_to_string(&file).unwrap();
    let east = pki.of("east");
    pki.0.revoke(&["east".into()]).unwrap();
    let new = std::fs::read_to_string(&file).unwrap();
    for lists in [format!("{new}{old}"), format!("{old}{new}")] {
        std::fs::write(&file, lists).unwrap();
        let hub = Hub::start(&pki.of("hub"));
        hub.refusal(&east, site("east")).await;
        assert!(hub.dial(&pki.of("west"), site("west")).await.is_ok());
    }
}

#[test]
fn a_renewal_that_fails_lists_no_new_date_for_a_certificate_that_it_did_not_write() {
    let mut pki = Pki::new();
    let before = pki.0.holders()["west"].expires_unix_s;
    std::fs::write(pki.0.node_dir("east").join("ingest.token"), "short").unwrap();
    pki.0.renew(&["hub", "east", "west"].map(String::from), 3000).unwrap_err();
    drop(pki.0);
    let authority = Authority::open(pki.1.path()).unwrap();
    assert!(authority.holders()["hub"].expires_unix_s > before);
    assert_eq!(authority.holders()["west"].expires_unix_s, before);
}

#[test]
fn another_authoritys_revocation_list_is_not_taken() {
    let (pki, other) = (Pki::new(), Pki::new());
    std::fs::copy(other.1.path().join("revoked.pem"), pki.0.node_dir("hub").join("revoked.pem")).unwrap();
    assert!(format!("{:#}", pki.load("hub").unwrap_err()).contains("not of one authority"));
}

#[tokio::test]
async fn a_link_closes_when_a_certificate_ends() {
    let mut pki = Pki::new();
    pki.0.renew(&["hub".into(), "west".into()], 30).unwrap();
    let mut hub = Hub::start(&pki.of("hub"));
    let dialed = (
        hub.dial(&pki.of("east"), site("east")).await.unwrap(),
        hub.dial(&pki.of("west"), site("west")).await.unwrap(),
    );
    let (_, mut from_east) = hub.links.recv().await.unwrap().split();
    let (_, mut from_west) = hub.links.recv().await.unwrap().split();
    let (_to_hub, mut at_east) = dialed.0.split();

    tokio::time::pause();
    let (hour, day) = (Duration::from_secs(3600), Duration::from_secs(86_400));
    assert!(timeout(day - hour, from_east.recv()).await.is_err());
    assert!(matches!(timeout(2 * hour, from_east.recv()).await, Ok(Err(LinkError::Revoked(_)))));
    assert!(matches!(timeout(hour, at_east.recv()).await, Ok(Err(LinkError::Revoked(_)))));
    assert!(timeout(day, from_west.recv()).await.is_err());
}

/// Shippers are shown the new certificate, whichever the link was made with.
#[tokio::test]
async fn a_link_closes_when_a_certificate_ends_that_has_replaced_a_longer_one() {
    let mut pki = Pki::new();
    let hub = Hub::start(&pki.of("hub"));
    let (_to_hub, mut at_east) = hub.dial(&pki.of("east"), site("east")).await.unwrap().split();
    pki.0.renew(&["east".into()], 0).unwrap();
    assert!(matches!(timeout(PATIENCE, at_east.recv()).await, Ok(Err(LinkError::Revoked(_)))));
}

#[tokio::test]
async fn a_link_that_is_revoked_while_it_waits_is_not_admitted() {
    let mut pki = Pki::new();
    let (hub, traffic) = (pki.of("hub"), Traffic::default());
    let mut listener = Listener::bind(([127, 0, 0, 1], 0).into(), &hub, &traffic).unwrap();
    let dialer = Dialer::new(&pki.of("east"), listener.local_addr().to_string(), site("east"), &traffic);
    let mut accept = async || listener.accept().await;
    let dial = || dialer.try_connect::<FromSite, ToSite>();
    let (first, _link) = tokio::join!(async { accept().await.admit::<ToSite, FromSite>().await }, dial());
    let waiting = tokio::select! {
        incoming = accept() => incoming,
        _ = dial() => panic!("nobody has answered"),
    };
    pki.0.revoke(&["east".into()]).unwrap();
    assert!(matches!(first.unwrap().split().1.recv().await, Err(LinkError::Revoked(_))));
    assert!(matches!(waiting.admit::<ToSite, FromSite>().await, Err(LinkError::Revoked(_))));
}

#[tokio::test]
async fn a_mistake_in_another_file_does_not_keep_a_revoked_site_in() {
    let mut pki = Pki::new();
    let mut hub = Hub::start(&pki.of("hub"));
    let _dialed = hub.dial(&pki.of("east"), site("east")).await.unwrap();
    let (_, mut from_east) = hub.links.recv().await.unwrap().split();
    std::fs::write(pki.0.node_dir("hub").join("token-hashes.txt"), "# a comment\n").unwrap();
    pki.0.revoke(&["east".into()]).unwrap();
    assert!(matches!(timeout(PATIENCE, from_east.recv()).await, Ok(Err(LinkError::Revoked(_)))));
}

/// The other end reads nothing, which is to the sender as a line that is slow. What has been written can no longer be overtaken.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_coordinator_does_not_queue_megabytes_in_the_kernel() {
    use safezone_protocol::message::lookup::{Lookup, Question};

    let pki = Pki::new();
    let mut hub = Hub::start(&pki.of("hub"));
    let dialer = Dialer::new(&pki.of("hub"), &hub.address, Hello::peer("hub"), &Traffic::default());
    let (mut sender, _receiver) = dialer.try_connect::<ToSite, FromSite>().await.unwrap().split();
    let _unread = hub.links.recv().await;
    let kilobyte = |nth: u64| {
        let rules = (0..200).map(|rule| (1 << 40) + rule).collect();
        ToSite::Lookup(Lookup { id: nth, question: Question::Keys(rules) })
    };
    for nth in 0..1_000 {
        let Ok(sent) = timeout(Duration::from_millis(300), sender.send(&kilobyte(nth))).await else { return };
        sent.unwrap();
    }
    panic!("the kernel has taken a megabyte");
}
