//! The Debian package, installed by dpkg into an empty root and run from there.
//!
//! It holds the binary of the other tests, since building the static one takes minutes. To test a package that
//! `scripts/package.sh` has built, name it in `SAFEZONE_PACKAGE`.
#![cfg(target_os = "linux")]

mod guides;
mod machines;
mod pairs;
mod runbook;

use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;
use std::{env, fs};

use anyhow::{Context, Result, ensure};
use safezone_lab::cluster::{Cluster, Node, Spec, wait_until};

use crate::harness::BINARY;

fn run(command: &mut Command) -> Result<String> {
    let output = command.output().with_context(|| format!("cannot run {command:?}"))?;
    ensure!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?)
}

fn script(name: &str) -> Command {
    Command::new(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scripts").join(name))
}

/// Puts the package that is to be tested into a folder, which need not exist.
fn package(folder: &Path) -> Result<PathBuf> {
    // Off by default, since the static program takes five minutes of two cores to build, and this test otherwise 2 s.
    // It tests the package that will ship, whose build CI does not check. That gain was not measured. Set it before a
    // release. See journal/packaging.md.
    let Some(built) = env::var_os("SAFEZONE_PACKAGE").map(PathBuf::from) else {
        return package_of(Path::new(BINARY), folder);
    };
    let copy = folder.join(built.file_name().context("SAFEZONE_PACKAGE names no file")?);
    fs::create_dir_all(folder)?;
    fs::copy(built, &copy)?;
    Ok(copy)
}

fn package_of(binary: &Path, folder: &Path) -> Result<PathBuf> {
    Ok(run(script("package.sh").arg(binary).arg(folder))?.trim().into())
}

/// Makes the little that dpkg and `useradd` need.
fn make_empty_root(root: &Path) -> Result<()> {
    for dir in ["etc", "var/lib/dpkg/info", "var/lib/dpkg/updates"] {
        fs::create_dir_all(root.join(dir))?;
    }
    for file in ["etc/passwd", "etc/group", "var/lib/dpkg/status"] {
        fs::write(root.join(file), "")?;
    }
    Ok(())
}

/// The root has no other package, so the one that has `useradd` is the running system's.
fn dpkg(root: &Path) -> Command {
    let mut dpkg = Command::new("dpkg");
    dpkg.arg(format!("--root={}", root.display())).arg("--log=/dev/null");
    dpkg.arg("--force-not-root,depends,script-chrootless,bad-path");
    dpkg
}

#[tokio::test]
async fn the_package_installs_fires_its_own_rule_from_an_access_log_and_can_be_removed() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let (package, root) = (package(&folder.path().join("new"))?, folder.path().join("root"));
    make_empty_root(&root)?;
    run(dpkg(&root).arg("--install").arg(&package))?;
    assert!(root.join("usr/share/doc/safezone/docs/guides/deploy.md").exists());
    run(script("check-links.py").arg(&root))?;
    assert!(fs::read_to_string(root.join("etc/passwd"))?.starts_with("safezone:"));
    for role in ["site", "coordinator", "tail"] {
        let unit = fs::read_to_string(root.join(format!("lib/systemd/system/safezone-{role}.service")))?;
        assert!(unit.contains(&format!("ExecStart=/usr/bin/safezone {role} ")), "{unit}");
        assert!(unit.contains(&format!("EnvironmentFile=/etc/safezone/{role}.env")), "{unit}");
        assert!(root.join(format!("etc/safezone/{role}.env")).exists());
    }
    for role in ["tail", "scrape"] {
        let unit = fs::read_to_string(root.join(format!("lib/systemd/system/safezone-{role}@.service")))?;
        assert!(unit.contains(&format!("ExecStart=/usr/bin/safezone {role} --state ")), "{unit}");
        assert!(unit.contains(&format!("EnvironmentFile=/etc/safezone/{role}-%i.env")), "{unit}");
    }

    let (binary, rules) = (root.join("usr/bin/safezone"), root.join("etc/safezone/safezone.toml"));
    let cluster = Cluster::start(Spec::new(&binary, fs::read_to_string(&rules)?, 1)).await?;
    fs::write(cluster.dir().join("access.log"), "east 200\n".repeat(100))?;
    // By name, since looking names up is what a static binary can get wrong.
    let site = cluster.url(Node::Site(0)).replace("127.0.0.1", "localhost");
    let mut tail = Command::new(&binary);
    tail.args(["tail", "access.log", "--state", "tail.json", "--from-start", "--url", &site]);
    let mut tail = cluster
        .group()
        .spawn(tail.env("SAFEZONE_LOG_FORMAT", "$origin $status").current_dir(cluster.dir()))?;
    let status = async || cluster.get(Node::Coordinator(0), "/v1/rules/origin-concentration").await;
    let fires = async || status().await.filter(|status| status["status"] == "FIRING");
    wait_until("the rule fires", Duration::from_secs(30), fires).await?;
    tail.kill()?;
    tail.wait()?;
    drop(cluster);

    fs::write(&rules, "# edited")?;
    run(dpkg(&root).arg("--install").arg(&package))?;
    run(dpkg(&root).args(["--remove", "safezone"]))?;
    assert!(!binary.exists());
    assert_eq!(fs::read_to_string(&rules)?, "# edited");
    Ok(())
}
