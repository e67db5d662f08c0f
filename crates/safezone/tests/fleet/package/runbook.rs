//! The runbook's rolling upgrade, run as it is written on a secured fleet.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use safezone_lab::cluster::Node;
use serde_json::{Value, json};

use super::machines::{Machines, commands_under};
use super::{package, package_of};
use crate::harness::BINARY;

const RUNBOOK: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/guides/runbook.md");
const VERSION: &str = env!("CARGO_PKG_VERSION");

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

impl Machines {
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
