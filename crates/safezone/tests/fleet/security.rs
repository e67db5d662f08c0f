//! A fleet with credentials, as `safezone certs` and `curl` meet it.

use std::fs;
use std::io::Write;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use anyhow::Result;
use flate2::Compression;
use flate2::write::GzEncoder;
use safezone_lab::cluster::{Cluster, Node, Role, Spec, wait_until};
use safezone_net::ClientArgs;
use serde_json::{Value, json};

use crate::harness::{BINARY, safezone};

pub const PATIENCE: Duration = Duration::from_secs(30);
const COORDINATOR: Node = Node::Coordinator(0);

const CONFIG: &str = r#"
lease = "4s"
[fields]
ms = { type = "number" }
[[rule]]
name = "slow"
value = "mean(ms)"
above = 100
"#;

/// Two sites and their coordinators, each with credentials.
pub struct Secured {
    pub cluster: Cluster,
    pub pki: PathBuf,
}

impl Secured {
    pub async fn start(coordinators: usize) -> Result<Self> {
        let mut fleet = Self::lay_out(coordinators, &[])?;
        for role in [Role::Etcd, Role::Coordinator, Role::Site] {
            for node in fleet.cluster.nodes(role) {
                fleet.cluster.spawn(node)?;
            }
        }
        fleet.until_missing(&[]).await?;
        Ok(fleet)
    }

    /// Issues the credentials with these flags, and starts nothing.
    pub fn lay_out(coordinators: usize, flags: &[&str]) -> Result<Self> {
        Self::lay_out_as(Spec { coordinators, ..Spec::new(BINARY, CONFIG, 2) }, flags)
    }

    pub fn lay_out_as(spec: Spec, flags: &[&str]) -> Result<Self> {
        let cluster = Cluster::lay_out(spec)?;
        let mut fleet = Self { pki: cluster.dir().join("pki"), cluster };
        fleet.certs(&["init"]);
        for (role, kind) in [(Role::Etcd, "etcd"), (Role::Coordinator, "coordinator"), (Role::Site, "site")] {
            for node in fleet.cluster.nodes(role) {
                // The members of a pair share their site's credentials.
                if !matches!(node, Node::Partner(_)) {
                    fleet.certs(&[&["issue", kind, &fleet.cluster[node].entry.name], flags].concat());
                }
                fleet.secure(node);
            }
        }
        Ok(fleet)
    }

    fn secure(&mut self, node: Node) {
        let entry = &mut self.cluster[node].entry;
        let credentials = self.pki.join("nodes").join(&entry.name).display().to_string();
        for text in entry.argv.iter_mut().chain([&mut entry.url]) {
            *text = text.replace("http://", "https://");
        }
        if entry.role == Role::Etcd {
            let example = include_str!("../../../../deploy/etcd/etcd.env").lines();
            let tls = example.filter(|line| line.contains("_FILE=") || line.contains("_AUTH="));
            let tls = tls.map(|line| line.replace("/etc/etcd/credentials", &credentials));
            entry.argv.splice(..0, ["env".to_owned()].into_iter().chain(tls));
        } else {
            entry.flag("--credentials", credentials);
        }
    }

    pub fn certs(&self, args: &[&str]) {
        safezone(&[&["certs", "--dir", self.pki.to_str().unwrap()], args].concat());
    }

    /// What a client of a node needs. The token's path is relative to the authority's.
    pub fn client(&self, url: &str, token_file: &str) -> ClientArgs {
        ClientArgs {
            token_file: Some(self.pki.join(token_file)),
            ca: Some(self.pki.join("ca.pem")),
            ..ClientArgs::plain(url)
        }
    }

    /// The status code, which is 0 if there was no answer, and the body. Paths are relative to the authority's.
    pub fn curl(&self, node: Node, path: &str, token_file: Option<&str>, args: &[&str]) -> (u16, String) {
        let mut curl = Command::new("curl");
        curl.current_dir(&self.pki).args(["-s", "-m", "20", "--noproxy", "*", "-w", "%{http_code}"]);
        if let Some(file) = token_file {
            curl.args(["--oauth2-bearer", fs::read_to_string(self.pki.join(file)).unwrap().trim()]);
        }
        let ca = if matches!(node, Node::Etcd(_)) { "etcd-ca.pem" } else { "ca.pem" };
        curl.args(["--cacert", ca]).args(args).arg(format!("{}{path}", self.cluster.url(node)));
        let mut body = String::from_utf8(curl.output().unwrap().stdout).unwrap();
        (body.split_off(body.len() - 3).parse().unwrap(), body)
    }

    pub fn ingest(&self, token_file: Option<&str>, args: &[&str]) -> u16 {
        let args = [&["-H", "Content-Type: application/x-ndjson"], args].concat();
        self.curl(Node::Site(0), "/v1/records", token_file, &args).0
    }

    pub async fn until(&self, key: &str, expected: Value) -> Result<()> {
        wait_until(&format!("{key} is {expected}"), PATIENCE, async || {
            let (_, body) = self.curl(COORDINATOR, "/v1/rules/slow", Some("read.token"), &[]);
            (serde_json::from_str::<Value>(&body).ok()?[key] == expected).then_some(())
        })
        .await
    }

    pub async fn until_missing(&self, sites: &[&str]) -> Result<()> {
        self.until("missing_sites", json!(sites)).await
    }

    async fn until_logged(&self, node: Node, words: &str) -> Result<()> {
        let logged = async || fs::read_to_string(&self.cluster[node].log).ok()?.contains(words).then_some(());
        wait_until(&format!("{node:?} logs {words:?}"), PATIENCE, logged).await
    }

    /// Starts `site-1` again with another node's credentials, or none, once it has been missed.
    async fn impersonate(&mut self, holder: Option<&str>) -> Result<()> {
        self.cluster[Node::Site(1)].kill();
        self.until_missing(&["site-1"]).await?;
        let entry = &mut self.cluster[Node::Site(1)].entry;
        entry.argv.truncate(entry.argv.len() - 2);
        if let Some(holder) = holder {
            entry.flag("--credentials", self.pki.join("nodes").join(holder).display());
        }
        self.cluster.spawn(Node::Site(1))
    }
}

const INGEST: Option<&str> = Some("nodes/site-0/ingest.token");
const SLOW_RECORD: &[&str] = &["-d", r#"{"ms": 500}"#];

#[tokio::test]
async fn either_member_of_a_pair_wants_the_same_token_before_and_after_a_takeover() -> Result<()> {
    let spec = Spec { coordinators: 3, pairs: true, ..Spec::new(BINARY, CONFIG, 1) };
    let (mut fleet, members) = (Secured::lay_out_as(spec, &[])?, [Node::Site(0), Node::Partner(0)]);
    for node in [Role::Etcd, Role::Coordinator, Role::Site].map(|role| fleet.cluster.nodes(role)).concat() {
        fleet.cluster.spawn(node)?;
    }
    let mut first = None;
    for victim in [members[0], members[1], members[0]] {
        let is_ready = |node: &Node| fleet.curl(*node, "/readyz", None, &[]).0 == 200;
        wait_until("both are ready", PATIENCE, async || members.iter().all(is_ready).then_some(())).await?;
        for member in members {
            let args =
                [&["-H", "Content-Type: application/x-ndjson", "-H", "Idempotency-Key: k"], SLOW_RECORD]
                    .concat();
            let send = |token| fleet.curl(member, "/v1/records", token, &args);
            assert_eq!([send(None).0, send(Some("read.token")).0], [401, 403]);
            let answer = send(INGEST);
            assert_eq!((200, &first.get_or_insert(answer.clone()).1), (answer.0, &answer.1));
            assert_eq!(fleet.curl(member, "/v1/sums", None, &[]).0, 401);
        }
        fleet.until("status", json!("FIRING")).await?;
        fleet.cluster.wipe(victim)?;
        fleet.cluster.spawn(victim)?;
    }
    Ok(())
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_site_restarts_although_its_wall_clock_is_behind_the_start_of_its_certificate() -> Result<()> {
    let (mut fleet, site) = (Secured::start(1).await?, Node::Site(1));
    fleet.cluster[site].kill();
    fleet.until_missing(&["site-1"]).await?;
    crate::clocks::give_clocks(&mut fleet.cluster);
    crate::clocks::set_clock(&fleet.cluster, site, -86_400_000);
    fleet.cluster.spawn(site)?;
    fleet.until_missing(&[]).await
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_new_node_whose_wall_clock_is_behind_the_start_of_its_certificate_waits_until_that_is_set()
-> Result<()> {
    let (mut fleet, early) = (Secured::lay_out(1, &[])?, [COORDINATOR, Node::Site(1)]);
    crate::clocks::give_clocks(&mut fleet.cluster);
    for node in early {
        crate::clocks::set_clock(&fleet.cluster, node, -86_400_000);
        let run = Command::new("timeout").arg("3").args(&fleet.cluster[node].entry.argv).output()?;
        let said = String::from_utf8_lossy(&run.stderr);
        assert!(run.status.code() == Some(124) && said.contains("is not valid yet"), "{said}");
        fleet.cluster.spawn(node)?;
    }
    fleet.cluster.spawn(Node::Site(0))?;
    let waits = async |node: Node| {
        fs::read_to_string(fleet.cluster[node].entry.data.with_extension("log"))
            .ok()
            .filter(|it| it.contains("waiting for the clock"))
    };
    for node in early {
        wait_until("it waits", PATIENCE, async || waits(node).await).await?;
    }
    early.into_iter().for_each(|node| crate::clocks::set_clock(&fleet.cluster, node, 0));
    fleet.until_missing(&[]).await
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
async fn a_site_whose_wall_clock_is_ahead_can_be_audited() -> Result<()> {
    let mut fleet = Secured::lay_out(1, &[])?;
    crate::clocks::give_clocks(&mut fleet.cluster);
    crate::clocks::set_clock(&fleet.cluster, Node::Site(0), 120_000);
    [COORDINATOR, Node::Site(1)].into_iter().try_for_each(|node| fleet.cluster.spawn(node))?;
    fleet.until_missing(&["site-0"]).await?;
    fleet.cluster.spawn(Node::Site(0))?;
    fleet.until_missing(&[]).await?;
    assert_eq!(fleet.ingest(INGEST, SLOW_RECORD), 200);
    fleet.until("status", json!("FIRING")).await?;
    let status: Value =
        serde_json::from_str(&fleet.curl(COORDINATOR, "/v1/rules/slow", Some("read.token"), &[]).1)?;
    let [ca, token] = ["ca.pem", "read.token"].map(|name| fleet.pki.join(name).display().to_string());
    let (epoch, url) = (status["epoch"].to_string(), fleet.cluster.url(COORDINATOR));
    safezone(&["audit", &epoch, "--url", url, "--ca", &ca, "--token-file", &token]);
    Ok(())
}

#[tokio::test]
async fn a_secured_fleet_alerts_and_only_its_coordinators_reach_etcd() -> Result<()> {
    let fleet = Secured::start(3).await?;
    assert_eq!(fleet.ingest(INGEST, SLOW_RECORD), 200);
    fleet.until("status", json!("FIRING")).await?;
    for node in fleet.cluster.nodes(Role::Coordinator) {
        let passed_on =
            async || (fleet.curl(node, "/v1/sites", Some("read.token"), &[]).0 == 200).then_some(());
        wait_until("a standby passes a call on to the leader", PATIENCE, passed_on).await?;
    }
    let metrics = || fleet.curl(COORDINATOR, "/metrics", Some("read.token"), &[]).1;
    let ends = || metrics().matches("safezone_etcd_certificate_expiry_timestamp_seconds{member=").count();
    wait_until("the end of each member's certificate is known", PATIENCE, async || {
        (ends() == 3).then_some(())
    })
    .await?;
    let of_members = || {
        Vec::from_iter(metrics().lines().filter(|it| it.starts_with("safezone_etcd_cert")).map(String::from))
    };
    let before = of_members();
    fleet.certs(&["renew", "etcd-0", "--days", "400"]);
    wait_until("a renewal shows", PATIENCE, async || (of_members() != before).then_some(())).await?;
    let etcd = |args| fleet.curl(Node::Etcd(0), "/version", None, args).0;
    assert_eq!(etcd(&["--cert", "nodes/coordinator-1/etcd-node.pem"]), 200);
    assert_eq!([etcd(&[]), etcd(&["--cert", "nodes/site-0/node.pem"])], [0, 0]);
    Ok(())
}

#[tokio::test]
async fn a_site_with_no_certificate_is_refused() -> Result<()> {
    let mut fleet = Secured::start(1).await?;
    let link = format!("https://{}", fleet.cluster.links()[0]);
    Command::new("curl").args(["-sk", "-m", "5", "--noproxy", "*", &link]).output()?;
    fleet.until_logged(COORDINATOR, "peer sent no certificates").await?;
    fleet.impersonate(None).await?;
    fleet.until_logged(COORDINATOR, "corrupt message").await?;
    fleet.until_missing(&["site-1"]).await
}

#[tokio::test]
async fn a_site_with_another_sites_certificate_is_refused() -> Result<()> {
    let mut fleet = Secured::start(1).await?;
    fleet.impersonate(Some("site-0")).await?;
    fleet.until_logged(Node::Site(1), "the certificate is not that of site").await?;
    fleet.until_missing(&["site-1"]).await
}

#[tokio::test]
async fn a_revoked_site_is_cut_off_and_comes_back_with_new_credentials_without_a_restart() -> Result<()> {
    let fleet = Secured::start(1).await?;
    fleet.certs(&["revoke", "site-1"]);
    fleet.until_missing(&["site-1"]).await?;
    fleet.until_logged(Node::Site(1), "CertificateRevoked").await?;
    fleet.certs(&["issue", "site", "site-1"]);
    fleet.until_missing(&[]).await
}

#[tokio::test]
async fn a_renewal_brings_a_new_certificate_and_new_tokens_without_a_restart() -> Result<()> {
    let fleet = Secured::start(1).await?;
    let expiry = |token_file| {
        let (_, metrics) = fleet.curl(COORDINATOR, "/metrics", Some(token_file), &[]);
        let name = "safezone_certificate_expiry_timestamp_seconds ";
        metrics.lines().find_map(|line| line.strip_prefix(name)?.parse::<u64>().ok())
    };
    let before = expiry("read.token").unwrap();
    fs::rename(fleet.pki.join("read.token"), fleet.pki.join("withdrawn"))?;
    fs::write(fleet.pki.join("read.token"), "a-new-token-of-more-than-32-characters")?;
    fleet.certs(&["renew", "--all", "--days", "400"]);
    // They are two files, and the node may read its directory between them.
    let is_renewed = async || expiry("read.token").filter(|after| *after != before);
    let after = wait_until("the new token works, and the certificate is new", PATIENCE, is_renewed).await?;
    assert_eq!((after - before) / 86_400, 400 - 365);
    assert_eq!(expiry("withdrawn"), None);
    Ok(())
}

#[tokio::test]
async fn a_change_records_the_name_of_the_token_that_made_it() -> Result<()> {
    let fleet = Secured::start(1).await?;
    fs::write(fleet.pki.join("admin-alice.token"), "a-new-token-of-more-than-32-characters")?;
    fleet.certs(&["renew", "--all"]);
    let request = ["-X", "PUT", "--data-binary", &CONFIG.replace("above = 100", "above = 200")];
    let apply = async || {
        (fleet.curl(COORDINATOR, "/v1/config", Some("admin-alice.token"), &request).0 == 200).then_some(())
    };
    wait_until("the new token works", PATIENCE, apply).await?;
    let edits: Value =
        serde_json::from_str(&fleet.curl(COORDINATOR, "/v1/edits", Some("read.token"), &[]).1)?;
    assert_eq!(
        [&edits[0]["author"]["token"], &edits[0]["summary"]],
        ["admin-alice", "changed the rule slow"]
    );
    Ok(())
}

#[tokio::test]
async fn each_call_needs_the_token_of_its_scope() -> Result<()> {
    let fleet = Secured::start(1).await?;
    let tokens = [None, INGEST, Some("nodes/site-1/ingest.token"), Some("read.token"), Some("admin.token")];
    let call = |node, path, args| tokens.map(|token_file| fleet.curl(node, path, token_file, args).0);
    assert_eq!(tokens.map(|token_file| fleet.ingest(token_file, SLOW_RECORD)), [401, 200, 401, 403, 403]);
    assert_eq!(
        call(COORDINATOR, "/v1/config", &["-X", "PUT", "--data-binary", CONFIG]),
        [401, 401, 401, 403, 200]
    );
    assert_eq!(call(COORDINATOR, "/v1/sites", &["--json", "{}"]), [401, 401, 401, 403, 200]);
    assert_eq!(call(COORDINATOR, "/v1/config", &[]), [401, 401, 401, 200, 200]);
    assert_eq!(call(COORDINATOR, "/", &[]), [401, 401, 401, 200, 200]);
    assert_eq!(call(Node::Site(0), "/metrics", &[]), [401, 403, 401, 200, 200]);
    assert_eq!(call(Node::Site(0), "/healthz", &[]), [200; 5]);
    Ok(())
}

#[tokio::test]
async fn a_gzip_bomb_is_refused_before_it_is_inflated() -> Result<()> {
    let fleet = Secured::start(1).await?;
    let mut member = GzEncoder::new(Vec::new(), Compression::best());
    member.write_all(&vec![b'\n'; 64 << 20])?;
    // 4 GiB in about 4 MiB: gzip's members may be laid end to end.
    fs::write(fleet.pki.join("bomb"), member.finish()?.repeat(64))?;

    assert_eq!(fleet.ingest(INGEST, &["-H", "Content-Encoding: gzip", "--data-binary", "@bomb"]), 413);

    let status = fs::read_to_string(format!("/proc/{}/status", fleet.cluster[Node::Site(0)].entry.pid))?;
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB"));
    assert!(peak.unwrap().trim().parse::<u64>()? < 200 << 10, "{peak:?} KiB");
    assert_eq!(fleet.ingest(INGEST, SLOW_RECORD), 200);
    Ok(())
}

#[tokio::test]
async fn a_node_will_not_listen_beyond_loopback_without_credentials() -> Result<()> {
    let cluster = Cluster::lay_out(Spec::new(BINARY, CONFIG, 1))?;
    for (node, flag) in [(Node::Site(0), "--listen"), (COORDINATOR, "--listen"), (COORDINATOR, "--link")] {
        let mut argv = cluster[node].entry.argv.clone();
        let address = argv.iter().position(|argument| argument == flag).unwrap() + 1;
        argv[address] = "0.0.0.0:0".into();
        let output = Command::new("timeout").arg("10").args(argv).output()?;
        assert_eq!(output.status.code(), Some(1));
        assert!(String::from_utf8(output.stderr)?.contains("--insecure"));
    }
    Ok(())
}

#[test]
fn a_coordinator_whose_credentials_lack_those_for_etcd_does_not_reach_it_in_the_clear() -> Result<()> {
    let dir = tempfile::TempDir::new()?;
    // `timeout` ends a coordinator that starts although it should not.
    let run = |args: &str| {
        let mut command = Command::new("timeout");
        command.args(["20", BINARY]).args(args.split(' ')).current_dir(dir.path()).output()
    };
    assert!(run("certs init")?.status.success() && run("certs issue coordinator c0")?.status.success());
    fs::remove_file(dir.path().join("pki/nodes/c0/etcd-node.pem"))?;
    fs::write(dir.path().join("r.toml"), "rule = [{ name = 'r', value = 'count()', above = 1 }]")?;
    let output = run("coordinator --name c0 --credentials pki/nodes/c0 --etcd http://0.0.0.0:1 \
                      --config r.toml --sites 1 --listen 127.0.0.1:0 --link 127.0.0.1:0")?;
    let said = String::from_utf8(output.stderr)?;
    assert!(!output.status.success() && said.contains("has no etcd-node.pem"), "{said}");
    Ok(())
}
