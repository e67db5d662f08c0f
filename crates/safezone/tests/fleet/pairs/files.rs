//! Each file of either member's directory is harmed in turn.
//!
//! A seed draws one harm for each. `PAIR_SEED=7` draws others, and `PAIR_SEED=all` does every harm to every file, for ten minutes.
#![cfg(target_os = "linux")]

use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::Command;

use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use safezone_lab::cluster::{Cluster, Node, Spec, wait_until};

use self::Harm::*;
use super::accept_loss;
use super::rig::{CONFIG, COORDINATOR, MEMBERS, PATIENCE, Rig, spec};

const NEWEST_SEGMENT: &str = "log/newest";
const OLDEST_SEGMENT: &str = "log/oldest";

/// These matter only as a process starts.
const UNUSED_WHILE_RUNNING: [&str; 2] = ["lock", "owner"];
/// These are written every few seconds at least.
const REWRITTEN: [&str; 3] = [NEWEST_SEGMENT, "reached", "state"];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Harm {
    Delete,
    Truncate,
    Corrupt,
    PutBack,
    Hang,
    Fill,
}

/// Each harm, and whether the member is down for it.
#[rustfmt::skip]
const HARMS: [(Harm, bool); 10] = [
    (Delete, false), (Truncate, false), (Corrupt, false), (PutBack, false), (Hang, false), (Fill, false),
    (Delete, true), (Truncate, true), (Corrupt, true), (PutBack, true),
];

struct Trial {
    rig: Rig,
    dice: StdRng,
}

fn faults_of(cluster: &Cluster, member: Node) -> PathBuf {
    cluster[member].entry.data.with_extension("faults")
}

fn segments(data: &Path) -> Vec<PathBuf> {
    let mut paths = Vec::from_iter(data.join("log").read_dir().unwrap().map(|it| it.unwrap().path()));
    paths.sort();
    paths
}

impl Trial {
    /// A pair whose window needs a checkpoint, once it has one.
    async fn start(seed: u64) -> Self {
        let mut cluster =
            Cluster::lay_out(Spec { config: format!("window = '1h'\n{CONFIG}"), ..spec() }).unwrap();
        for member in MEMBERS {
            let faults = faults_of(&cluster, member);
            fs::create_dir(&faults).unwrap();
            let mut compile = Command::new("cc");
            compile.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fleet/pairs/disk_faults.c"));
            compile
                .arg(format!("-DFAULTS=\"{}\"", faults.display()))
                .args(["-shared", "-fPIC", "-ldl", "-o"]);
            assert!(compile.arg(faults.join("faults.so")).status().unwrap().success());
            let preload = format!("LD_PRELOAD={}", faults.join("faults.so").display());
            cluster[member].entry.argv.splice(..0, ["env".into(), preload]);
        }
        cluster.launch().await.unwrap();
        let mut rig = Rig::on(cluster).await;
        let [active, standby] = rig.whole().await;
        let data = rig.cluster[standby].entry.data.clone();
        let has_all =
            async || ["checkpoint", "sources.json"].iter().all(|it| data.join(it).exists()).then_some(());
        wait_until("the standby has every kind of file", PATIENCE, has_all).await.unwrap();
        // That closes the first segment.
        rig.cluster.restart(active).await.unwrap();
        rig.whole().await;
        Self { rig, dice: StdRng::seed_from_u64(seed) }
    }

    fn names(&self, member: Node) -> Vec<String> {
        let paths = self.rig.cluster[member].entry.data.read_dir().unwrap().map(|it| it.unwrap().path());
        let files = paths.filter(|path| path.is_file() && path.extension().is_none_or(|it| it != "new"));
        let mut names =
            Vec::from_iter(files.map(|path| path.file_name().unwrap().to_str().unwrap().to_owned()));
        names.extend([NEWEST_SEGMENT, OLDEST_SEGMENT].map(String::from));
        names.sort();
        names
    }

    fn path(&self, member: Node, name: &str) -> PathBuf {
        let data = &self.rig.cluster[member].entry.data;
        match name {
            NEWEST_SEGMENT => segments(data).pop().unwrap(),
            OLDEST_SEGMENT => segments(data).remove(0),
            name => data.join(name),
        }
    }

    /// `old` is what the file held some time ago.
    fn spoil(&mut self, path: &Path, harm: Harm, old: &[u8]) {
        use std::os::unix::fs::FileExt;
        let (bytes, file) = (fs::read(path).unwrap(), fs::File::options().write(true).open(path).unwrap());
        let at = self.dice.random_range(0..=bytes.iter().rposition(|byte| *byte != 0).unwrap_or(0));
        match harm {
            Delete => fs::remove_file(path),
            Truncate => file.set_len(at as u64),
            Corrupt => file.write_all_at(&[!bytes.get(at).unwrap_or(&0)], at as u64),
            PutBack => fs::write(path, old),
            Hang | Fill => unreachable!("those are the disk's"),
        }
        .unwrap();
    }

    /// The pair must take records all the while.
    async fn fail_disk(&self, member: Node, name: &str, harm: Harm) {
        let faults = faults_of(&self.rig.cluster, member);
        let prefix = if name == NEWEST_SEGMENT { self.path(member, "log/") } else { self.path(member, name) };
        let fault = faults.join(if harm == Hang { "hang" } else { "full" });
        let _ = fs::remove_file(faults.join("met"));
        symlink(prefix, &fault).unwrap();
        if REWRITTEN.contains(&name) || (harm == Hang && !UNUSED_WHILE_RUNNING.contains(&name)) {
            let is_met = async || faults.join("met").exists().then_some(());
            wait_until("the member meets the fault", PATIENCE, is_met).await.unwrap();
            if harm == Hang {
                self.rig.down_to(MEMBERS[usize::from(member == MEMBERS[0])]).await;
                let url = format!("{}/readyz", self.rig.cluster.url(member));
                let is_unready =
                    async || self.rig.cluster.http().get(&url).send().await.ok()?.error_for_status().err();
                wait_until("it says that it is not ready", PATIENCE, is_unready).await.unwrap();
            }
        }
        self.rig.flows().await;
        fs::remove_file(fault).unwrap();
    }

    async fn harm(&mut self, [victim, partner]: [Node; 2], name: &str, (harm, is_down): (Harm, bool)) {
        if matches!(harm, Hang | Fill) {
            return self.fail_disk(victim, name, harm).await;
        }
        let path = self.path(victim, name);
        if UNUSED_WHILE_RUNNING.contains(&name) && !path.exists() {
            fs::write(&path, "").unwrap();
        }
        let old =
            wait_until("the member has the file", PATIENCE, async || fs::read(&path).ok()).await.unwrap();
        self.rig.flows().await;
        if is_down {
            // With no leader, the member is still in the set when it starts.
            self.rig.kill_coordinators();
            self.rig.cluster[victim].kill();
        }
        self.spoil(&path, harm, &old);
        if is_down {
            self.rig.cluster.restart(victim).await.unwrap();
            self.rig.cluster.restart(COORDINATOR).await.unwrap();
        }
        let copy = self.rig.cluster[partner]
            .entry
            .data
            .join(path.strip_prefix(&self.rig.cluster[victim].entry.data).unwrap());
        let is_mended = async || {
            let (good, own) = (fs::read(&copy).ok()?, fs::read(&path).ok()?);
            let is_own = ["pair", "reached", "state"].contains(&name);
            (is_own || own == good || (name.starts_with("log/") && own.starts_with(&good))).then_some(())
        };
        if !UNUSED_WHILE_RUNNING.contains(&name) {
            wait_until("the file is mended", PATIENCE, is_mended).await.unwrap();
        }
    }
}

async fn harm_each_file(nth: usize) {
    let seed = std::env::var("PAIR_SEED").unwrap_or("1".into());
    let mut trial = Trial::start(seed.parse().unwrap_or(0)).await;
    let mut harms = HARMS;
    harms.shuffle(&mut trial.dice);
    let (mut harms, each) = (harms.into_iter().cycle(), if seed == "all" { HARMS.len() } else { 1 });
    for name in trial.names(trial.rig.whole().await[nth]) {
        for harm in harms.by_ref().take(each) {
            println!("{name}: {harm:?}");
            let members = trial.rig.whole().await;
            let [victim, partner] = [members[nth], members[1 - nth]];
            trial.harm([victim, partner], &name, harm).await;

            // Only the disk that was harmed is left.
            trial.rig.whole().await;
            trial.rig.cluster.wipe(partner).unwrap();
            trial.rig.down_to(victim).await;
            trial.rig.status("total", "SAFE").await;
            for name in ["checkpoint", "rules.toml", "sources.json"] {
                assert!(trial.path(victim, name).exists(), "{name} is gone");
            }
            trial.rig.cluster.restart(partner).await.unwrap();
        }
    }
    trial.rig.whole().await;
    trial.rig.assert_counted_once_at(&MEMBERS).await;
}

#[tokio::test]
async fn no_harm_to_a_file_of_the_active_member_loses_a_batch_or_stops_the_pair() {
    harm_each_file(0).await;
}

#[tokio::test]
async fn no_harm_to_a_file_of_the_standby_loses_a_batch_or_stops_the_pair() {
    harm_each_file(1).await;
}

#[tokio::test]
async fn a_loss_is_reported_if_the_other_member_is_lost_before_the_end_of_a_log_is_mended() {
    for (nth, harm) in [(0, Truncate), (1, Delete), (1, PutBack)] {
        let mut trial = Trial::start(1).await;
        let members = trial.rig.whole().await;
        let ([victim, partner], path) =
            ([members[nth], members[1 - nth]], trial.path(members[nth], NEWEST_SEGMENT));
        trial.rig.kill_coordinators();
        let old = fs::read(&path).unwrap();
        trial.rig.flows().await;
        trial.rig.cluster.wipe(partner).unwrap();
        trial.spoil(&path, harm, &old);
        if nth == 0 {
            // While it runs, its window is right.
            trial.rig.cluster.restart(victim).await.unwrap();
        }
        trial.rig.cluster.restart(COORDINATOR).await.unwrap();
        accept_loss(&trial.rig.cluster).await;
        trial.rig.down_to(victim).await;
    }
}
