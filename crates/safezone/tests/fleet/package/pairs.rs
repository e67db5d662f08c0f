//! The guide to pairs, run as it is written on a secured fleet.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, Result};
use safezone_lab::cluster::{Node, wait_until};
use serde_json::{Value, json};

use super::machines::{DOMAIN, Machines, commands_under};
use super::{make_empty_root, package};
use crate::harness::BINARY;
use crate::security::PATIENCE;

pub const REPOSITORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

/// One of the two machines of `site-0`.
pub struct Machine {
    pub host: String,
    listen: String,
    pair_listen: String,
}

impl Machine {
    fn root(&self, machines: &Machines) -> PathBuf {
        machines.dir().join("machines").join(&self.host)
    }

    /// Its unit has the site's flags, with this machine's own address, credentials and data.
    fn wire(&self, machines: &Machines, partner: &Self) -> Result<()> {
        let (root, mut flags) =
            (self.root(machines), machines.fleet.cluster[Node::Site(0)].entry.argv[2..].to_vec());
        let path = |path: &str| root.join(path).display().to_string();
        for (flag, value) in [
            ("--listen", self.listen.clone()),
            ("--credentials", path("etc/safezone/credentials")),
            ("--data", path("var/lib/safezone-site")),
        ] {
            let at = flags.iter().position(|it| it == flag).context(flag)?;
            flags[at + 1] = value;
        }
        ["root", "run"].into_iter().try_for_each(|dir| fs::create_dir_all(root.join(dir)))?;
        fs::write(root.join("run/unit"), "safezone-site")?;
        fs::write(root.join("run/flags"), flags.join("\n"))?;
        let addresses =
            format!("s/0.0.0.0:9101/{}/; s/{}:9101/{}/", self.pair_listen, partner.host, partner.pair_listen);
        Ok(fs::write(root.join("run/addresses"), addresses)?)
    }

    /// Gives the status code of one record.
    fn send(&self, machines: &Machines, ms: u32, token: &str) -> Result<String> {
        machines.shell(&format!(
            "curl -s -o /dev/null -w '%{{http_code}}' --cacert pki/ca.pem --oauth2-bearer $(cat pki/nodes/{token}/ingest.token) \
             -H 'Content-Type: application/x-ndjson' -d '{{\"ms\": {ms}}}' https://{}:9100/v1/records || true",
            self.host
        ))
    }
}

pub async fn until_site(machines: &Machines, what: &str, is_it: impl Fn(&Value) -> bool) -> Result<()> {
    wait_until(what, PATIENCE, async || {
        let (_, site) =
            machines.fleet.curl(Node::Coordinator(0), "/v1/sites/site-0", Some("read.token"), &[]);
        serde_json::from_str(&site).ok().filter(&is_it).map(drop)
    })
    .await
}

/// Starts the fleet, with `site-0` as a lone site on the first of two machines.
pub async fn install(machines: &mut Machines) -> Result<[Machine; 2]> {
    let lone = machines.fleet.cluster.url(Node::Site(0)).replace("https://", "");
    let mut free = || machines.fleet.cluster.free_address().map(|it| it.to_string());
    let a = Machine { host: format!("site-0.{DOMAIN}"), listen: lone, pair_listen: free()? };
    let b = Machine { host: format!("site-0-b.{DOMAIN}"), listen: free()?, pair_listen: free()? };
    let (dir, fleet) = (machines.dir(), &machines.fleet);
    make_empty_root(&b.root(machines))?;
    a.wire(machines, &b)?;
    b.wire(machines, &a)?;
    let curlrc = fs::read_to_string(dir.join(".curlrc"))?;
    fs::write(dir.join(".curlrc"), format!("{curlrc}connect-to = {}:9100:{}\n", b.host, b.listen))?;
    symlink(format!("{REPOSITORY}/deploy"), dir.join("deploy"))?;
    symlink(BINARY, dir.join("bin/safezone"))?;

    let package = package(&dir.join("target/packages"))?;
    let credentials = a.root(machines).join("etc/safezone/credentials");
    machines.shell(&format!("mkdir -p {0} && cp pki/nodes/site-0/* {0}", credentials.display()))?;
    machines.nodes.iter().try_for_each(|node| machines.set_up(*node, &package))?;
    fleet.until_missing(&[]).await.map(|()| [a, b])
}

#[tokio::test]
async fn the_guide_makes_a_pair_of_a_lone_site_replaces_a_member_and_makes_it_lone_again() -> Result<()> {
    let guide = fs::read_to_string(format!("{REPOSITORY}/docs/guides/pairs.md"))?.replace("oslo", "site-0");
    let commands = |heading| commands_under(heading, &guide).context(heading);
    let mut machines = Machines::new()?;
    let [a, b] = install(&mut machines).await?;
    let elsewhere = machines.fleet.cluster.free_address()?.to_string();
    let (dir, fleet) = (machines.dir(), &machines.fleet);
    assert_eq!(a.send(&machines, 1000, "site-0")?, "200");

    // A member of another site is turned away, even in the place of one that is awaited.
    let mut stranger = Command::new(BINARY);
    stranger.current_dir(dir).args([
        "site",
        "--name",
        "site-1",
        "--config",
        "safezone.toml",
        "--data",
        "stranger",
    ]);
    stranger.args(["--credentials", "pki/nodes/site-1", "--listen", "127.0.0.1:0", "--member", "a"]);
    stranger.args(["--pair-listen", &elsewhere, "--partner", &b.pair_listen]);
    let mut stranger =
        fleet.cluster.group().spawn(stranger.stderr(fs::File::create(dir.join("stranger.log"))?))?;

    let (set_up, pid) = (commands("Set up a pair")?, || fs::read(a.root(&machines).join("run/pid")));
    let lone_pid = pid()?;
    machines.shell(&format!("set -e\n{set_up}"))?;
    assert_eq!(pid()?, lone_pid, "it has been restarted");
    until_site(&machines, "b is in sync", |site| site["members"][1]["in_sync"] == true).await?;
    let is_refused =
        async || fs::read_to_string(dir.join("stranger.log")).ok()?.find("is not that of the site");
    wait_until("the stranger has failed to link", PATIENCE, is_refused).await?;
    stranger.kill().and_then(|()| stranger.wait())?;
    assert_eq!(
        (b.send(&machines, 10, "site-1")?, b.send(&machines, 10, "site-0")?),
        ("401".into(), "200".into())
    );

    machines.shell(&format!("ssh root@{} 'kill -9 $(cat /run/pid) && flock /run/lock true'", a.host))?;
    fs::remove_dir_all(a.root(&machines))?;
    make_empty_root(&a.root(&machines))?;
    a.wire(&machines, &b)?;
    assert_eq!(b.send(&machines, 10, "site-0")?, "200");
    let (definitions, _) = set_up.split_once("\nprepare \"$B\"").context("the guide has changed")?;
    machines.shell(&format!("set -e\n{definitions}\n{}", commands("Replace a dead member")?))?;
    assert_eq!(a.send(&machines, 10, "site-0")?, "200");

    machines
        .shell(&format!("set -e\n{definitions}\n{}\nready \"$B\"", commands("Make it a lone site again")?))?;
    until_site(&machines, "it is a lone site", |site| site["members"].is_null() && site["present"] == true)
        .await?;
    fleet.until("status", json!("FIRING")).await?;
    assert_eq!(b.send(&machines, 20, "site-0")?, "200");
    let sums = async || {
        let ask =
            format!("curl -s --cacert pki/ca.pem -u :$(cat pki/read.token) https://{}:9100/v1/sums", b.host);
        machines.shell(&ask).ok().filter(|sums| sums.contains(" 5\n") && sums.contains(" 1050\n"))
    };
    wait_until("the site counts each record once", PATIENCE, sums).await.map(drop)
}
