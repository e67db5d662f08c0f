//! The nodes and the files in deploy/, as the tools that read them see them.

use std::fs::{self, File};
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use anyhow::{Result, ensure};
use safezone_lab::cluster::{Cluster, Node, Role, Spec, wait_until};

use crate::harness::BINARY;

pub fn passes(command: &mut Command) -> Result<()> {
    let output = command.output()?;
    let said = [output.stdout, output.stderr].concat();
    ensure!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&said));
    Ok(())
}

#[tokio::test]
async fn promtool_finds_no_fault_in_the_metrics_of_a_site_a_leader_or_a_standby() -> Result<()> {
    let mut spec = Spec::new(BINARY, include_str!("../../../../deploy/safezone.toml"), 1);
    spec.coordinators = 3;
    spec.coordinator_flags = ["--alertmanager", "http://127.0.0.1:1"].map(String::from).into();
    let cluster = Cluster::start(spec).await?;
    let scraped = cluster.dir().join("metrics.txt");
    for url in [cluster.urls(Role::Site), cluster.urls(Role::Coordinator)].concat() {
        let metrics = cluster.http().get(format!("{url}/metrics")).send().await?.text().await?;
        assert!(metrics.contains("# TYPE safezone_link_messages_total counter\n"), "{metrics}");
        fs::write(&scraped, metrics)?;
        passes(Command::new("promtool").args(["check", "metrics"]).stdin(File::open(&scraped)?))?;
    }
    Ok(())
}

#[tokio::test]
async fn a_coordinator_and_a_site_live_through_a_hangup() -> Result<()> {
    let mut cluster =
        Cluster::start(Spec::new(BINARY, include_str!("../../../../deploy/safezone.toml"), 1)).await?;
    for node in [Node::Coordinator(0), Node::Site(0)] {
        passes(Command::new("sh").args(["-c", &format!("kill -HUP {}", cluster[node].entry.pid)]))?;
        let has_noted = async || cluster[node].log_tail().contains("ignoring SIGHUP").then_some(());
        wait_until("it has logged the signal", Duration::from_secs(30), has_noted).await?;
        cluster.answering(node).await?;
    }
    Ok(())
}

#[test]
fn promtool_finds_no_fault_in_the_example_configuration() -> Result<()> {
    let dir = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../deploy/prometheus");
    passes(Command::new("promtool").args(["check", "rules"]).arg(dir.join("safezone.rules.yml")))?;
    passes(Command::new("promtool").args(["test", "rules"]).arg(dir.join("safezone.rules.test.yml")))?;
    passes(
        Command::new("promtool").args(["check", "config", "--syntax-only"]).arg(dir.join("prometheus.yml")),
    )
}
