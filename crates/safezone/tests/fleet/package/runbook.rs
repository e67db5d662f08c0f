//! The runbook's rolling upgrade, run as it is written on a secured fleet.
//!
//! The packages, dpkg, curl and the nodes are real. Each machine is a folder, and `machine.sh` stands in for ssh and
//! systemd.

use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::{env, fs};

use anyhow::{Context, Result, ensure};
use safezone_lab::cluster::{Node, Role};
use serde_json::{Value, json};

use super::{make_empty_root, package, package_of};
use crate::harness::BINARY;
use crate::security::Secured;

const RUNBOOK: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/guides/runbook.md");
const DOMAIN: &str = "example.com";
const VERSION: &str = env!("CARGO_PKG_VERSION");

/// The first block of commands under a heading of a document.
fn commands_under<'a>(heading: &str, document: &'a str) -> Option<&'a str> {
    let (_, section) = document.split_once(&format!("\n## {heading}\n"))?;
    Some(section.split_once("```sh\n")?.1.split_once("```")?.0)
}

/// Writes a copy of the program that calls itself by an earlier version, and gives that version.
fn make_earlier_release(path: &Path) -> Result<String> {
    let earlier = VERSION.replace(|letter: char| letter.is_ascii_digit(), "0");
    let mut program = fs::read(BINARY)?;
    for start in 0..program.len() {
        if program[start..].starts_with(VERSION.as_bytes()) {
            program[start..][..earlier.len()].copy_from_slice(earlier.as_bytes());
        }
    }
    fs::copy(BINARY, path)?;
    fs::write(path, program)?;
    Ok(earlier)
}

/// Three coordinators and two sites, each on a machine of its own, and the operator's shell.
struct Machines {
    fleet: Secured,
    nodes: Vec<Node>,
}

impl Machines {
    /// Starts etcd, and makes the machines with nothing installed.
    fn new() -> Result<Self> {
        let mut fleet = Secured::lay_out(3, &["--host", &format!("{{name}}.{DOMAIN}")])?;
        for member in fleet.cluster.nodes(Role::Etcd) {
            fleet.cluster.spawn(member)?;
        }
        let nodes = [Role::Coordinator, Role::Site].map(|role| fleet.cluster.nodes(role)).concat();
        let machines = Self { fleet, nodes };

        fs::create_dir(machines.dir().join("bin"))?;
        for name in ["ssh", "scp", "dpkg", "systemctl"] {
            let script = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fleet/package/machine.sh");
            symlink(script, machines.dir().join("bin").join(name))?;
        }
        let mut curlrc = String::from("noproxy = *\n");
        for &node in &machines.nodes {
            let (root, entry) = (machines.root(node), &machines.fleet.cluster[node].entry);
            make_empty_root(&root)?;
            fs::create_dir(root.join("root"))?;
            fs::create_dir(root.join("run"))?;
            fs::write(root.join("run/unit"), format!("safezone-{}", entry.argv[1]))?;
            fs::write(root.join("run/flags"), entry.argv[2..].join("\n"))?;
            let port = if entry.role == Role::Site { 9100 } else { 9000 };
            let address = entry.url.trim_start_matches("https://");
            curlrc += &format!("connect-to = {}:{port}:{address}\n", machines.host(node));
        }
        fs::write(machines.dir().join(".curlrc"), curlrc)?;
        Ok(machines)
    }

    fn dir(&self) -> &Path {
        self.fleet.cluster.dir()
    }

    fn host(&self, node: Node) -> String {
        format!("{}.{DOMAIN}", self.fleet.cluster[node].entry.name)
    }

    fn root(&self, node: Node) -> PathBuf {
        self.dir().join("machines").join(self.host(node))
    }

    /// Runs commands with the variables that the deployment guide sets, and gives what they printed.
    fn shell(&self, commands: &str) -> Result<String> {
        let cluster = &self.fleet.cluster;
        let names = |role| cluster.nodes(role).into_iter().map(|node| cluster[node].entry.name.clone());
        let urls = names(Role::Coordinator).map(|name| format!("https://{name}.{DOMAIN}:9000"));
        let mut bash = Command::new("bash");
        bash.args(["-c", commands]).current_dir(self.dir()).stdout(Stdio::piped()).stderr(Stdio::piped());
        bash.env("PATH", format!("{}:{}", self.dir().join("bin").display(), env::var("PATH")?))
            .env("MACHINES", self.dir().join("machines"))
            .env("CURL_HOME", self.dir())
            .env("COORDINATORS", names(Role::Coordinator).collect::<Vec<_>>().join(" "))
            .env("SITES", names(Role::Site).collect::<Vec<_>>().join(" "))
            .env("DOMAIN", DOMAIN)
            .env("SAFEZONE_URL", urls.collect::<Vec<_>>().join(","));
        let output = cluster.group().spawn(&mut bash)?.wait_with_output()?;
        let printed = String::from_utf8([output.stdout, output.stderr].concat())?;
        ensure!(output.status.success(), "{commands}\n{printed}");
        Ok(printed)
    }

    /// Installs a package on a machine, edits a file of its settings as the guide does, and starts its unit.
    fn set_up(&self, node: Node, package: &Path) -> Result<()> {
        let (host, package) = (self.host(node), package.display());
        self.shell(&format!(
            "scp {package} root@{host}:first.deb && ssh root@{host} 'dpkg --install first.deb &&
               echo edited > /etc/safezone/site.env && systemctl start $(cat /run/unit)'"
        ))
        .map(drop)
    }

    /// The version that each running node says that it has.
    fn versions(&self) -> Vec<String> {
        let version = |&node: &Node| {
            let (_, metrics) = self.fleet.curl(node, "/metrics", Some("read.token"), &[]);
            let version = metrics.split("safezone_build_info{version=\"").nth(1).unwrap_or("none");
            version.split('"').next().unwrap().to_owned()
        };
        self.nodes.iter().map(version).collect()
    }

    fn leader(&self) -> Result<Node> {
        let (_, answer) = self.fleet.curl(self.nodes[0], "/v1/leader", Some("read.token"), &[]);
        let name = serde_json::from_str::<Value>(&answer)?["name"].clone();
        self.nodes.iter().copied().find(|&node| name == *self.fleet.cluster[node].entry.name).context(answer)
    }
}

#[tokio::test]
async fn the_runbooks_upgrade_changes_the_running_version_and_stops_at_a_node_that_keeps_the_old_one()
-> Result<()> {
    let runbook = fs::read_to_string(RUNBOOK)?;
    let upgrade =
        commands_under("A rolling upgrade", &runbook).context("the runbook has no commands for it")?;
    let machines = Machines::new()?;
    let (dir, fleet) = (machines.dir(), &machines.fleet);
    let earlier = make_earlier_release(&dir.join("earlier"))?;
    let first = package_of(&dir.join("earlier"), &dir.join("first"))?;
    package(&dir.join("target/packages"))?;
    for &node in &machines.nodes {
        machines.set_up(node, &first)?;
        // The earlier release had other settings, so dpkg would stop to ask which to keep.
        let status = machines.root(node).join("var/lib/dpkg/status");
        let text = fs::read_to_string(&status)?;
        let (before, after) = text.split_once("site.env ").context("site.env is not a file of settings")?;
        fs::write(status, format!("{before}site.env {}{}", "0".repeat(32), &after[32..]))?;
        // This is how a package's scripts know that systemd runs. The last machine gets it later.
        if node != Node::Site(1) {
            fs::create_dir_all(machines.root(node).join("run/systemd/system"))?;
        }
    }
    fleet.until_missing(&[]).await?;
    assert_eq!(fleet.ingest(Some("nodes/site-0/ingest.token"), &["-d", r#"{"ms": 250}"#]), 200);
    fleet.until("status", json!("FIRING")).await?;
    assert_eq!(machines.versions(), [earlier.as_str(); 5]);

    // The package cannot restart the last node, which goes on running the old program, and is ready all along.
    let leader = machines.leader()?;
    let printed = machines.shell(upgrade)?;
    assert!(printed.contains(&format!("stopped at {}", machines.host(Node::Site(1)))), "{printed}");
    assert_eq!(machines.versions(), [VERSION, VERSION, VERSION, VERSION, &earlier], "{printed}");
    let restarted = fs::read_to_string(dir.join("machines/restarted"))?;
    let after_the_standbys: Vec<_> = restarted.lines().skip(2).collect();
    assert_eq!(after_the_standbys, [leader, Node::Site(0)].map(|node| machines.host(node)));

    fs::create_dir_all(machines.root(Node::Site(1)).join("run/systemd/system"))?;
    let printed = machines.shell(upgrade)?;
    assert!(!printed.contains("stopped at"), "{printed}");
    assert_eq!(machines.versions(), [VERSION; 5], "{printed}");
    for &node in &machines.nodes {
        assert_eq!(fs::read_to_string(machines.root(node).join("etc/safezone/site.env"))?, "edited\n");
    }
    // The mean has the record from before the upgrade, too.
    assert_eq!(fleet.ingest(Some("nodes/site-0/ingest.token"), &["-d", "{\"ms\": 10}\n{\"ms\": 10}"]), 200);
    fleet.until("status", json!("SAFE")).await?;
    fleet.until("value", json!(90.0)).await
}
