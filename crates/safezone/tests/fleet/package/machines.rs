//! Machines on which a document's commands run as they are written.
//!
//! The packages, dpkg, curl and the nodes are real. Each machine is a folder, and `machine.sh` stands in for ssh and
//! systemd.

use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::{env, fs};

use anyhow::{Result, ensure};
use safezone_lab::cluster::{Node, Role};

use super::make_empty_root;
use crate::security::Secured;

pub const DOMAIN: &str = "example.com";

/// The first block of commands under a heading of a document.
pub fn commands_under<'a>(heading: &str, document: &'a str) -> Option<&'a str> {
    let (_, section) = document.split_once(&format!("\n## {heading}\n"))?;
    Some(section.split_once("```sh\n")?.1.split_once("```")?.0)
}

/// Three coordinators and two sites, each on a machine of its own, and the operator's shell.
pub struct Machines {
    pub fleet: Secured,
    pub nodes: Vec<Node>,
}

impl Machines {
    /// Starts etcd, and makes the machines with nothing installed.
    pub fn new() -> Result<Self> {
        let mut fleet = Secured::lay_out(3, &["--host", &format!("{{name}}.{DOMAIN}")])?;
        for member in fleet.cluster.nodes(Role::Etcd) {
            fleet.cluster.spawn(member)?;
        }
        let nodes = [Role::Coordinator, Role::Site].map(|role| fleet.cluster.nodes(role)).concat();
        let machines = Self { fleet, nodes };

        fs::create_dir(machines.dir().join("bin"))?;
        for name in ["ssh", "scp", "dpkg", "chown", "systemctl"] {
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

    pub fn dir(&self) -> &Path {
        self.fleet.cluster.dir()
    }

    pub fn host(&self, node: Node) -> String {
        format!("{}.{DOMAIN}", self.fleet.cluster[node].entry.name)
    }

    pub fn root(&self, node: Node) -> PathBuf {
        self.dir().join("machines").join(self.host(node))
    }

    /// Runs commands with the variables that the deployment guide sets, and gives what they printed.
    pub fn shell(&self, commands: &str) -> Result<String> {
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
    pub fn set_up(&self, node: Node, package: &Path) -> Result<()> {
        let (host, package) = (self.host(node), package.display());
        self.shell(&format!(
            "scp {package} root@{host}:first.deb && ssh root@{host} 'dpkg --install first.deb &&
               echo edited > /etc/safezone/site.env && systemctl start $(cat /run/unit)'"
        ))
        .map(drop)
    }
}
