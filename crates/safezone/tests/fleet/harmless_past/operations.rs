//! What operators do to a fleet. None of it changes a true value, or leaves the configuration other than it was.

use std::fs;
use std::time::Duration;

use anyhow::Result;
use rand::Rng;
use rand::rngs::StdRng;
use safezone_lab::cluster::{Node, Role, wait_until};

use super::fleet::{Fleet, PATIENCE, members};
use super::{RULES, TABLE, config, first_config};
use crate::restores::{follow_the_runbook, restore_etcd};

#[derive(Clone, Copy, Debug)]
pub enum Operation {
    Restart,
    Pause,
    Maintenance,
    Rename,
    Label,
    AddAndRetire,
    Convert,
    Rollout,
    Renew,
    RestartCoordinators,
    ColdStart,
    RestartEtcd,
    EditTwoSettings,
    EditRows,
    WriteBack,
    RestoreSnapshot,
}

pub const ALL: [Operation; 18] = {
    use Operation::*;
    [
        Restart,
        Pause,
        Maintenance,
        Rename,
        Label,
        AddAndRetire,
        Convert,
        Rollout,
        Renew,
        RestartCoordinators,
        ColdStart,
        RestartEtcd,
        EditTwoSettings,
        EditTwoSettings,
        EditTwoSettings,
        EditRows,
        WriteBack,
        RestoreSnapshot,
    ]
};

/// How long a fault or an edit lasts. Nothing that is judged depends on it.
async fn linger(dice: &mut StdRng, most_ms: u64) {
    tokio::time::sleep(Duration::from_millis(dice.random_range(0..most_ms))).await;
}

/// Kills or stops a node, and starts it again after up to so long.
async fn restart(fleet: &mut Fleet, node: Node, dice: &mut StdRng, most_ms: u64) -> Result<()> {
    if dice.random() {
        fleet.cluster()[node].terminate();
        wait_until("it has stopped", PATIENCE, async || fleet.cluster()[node].reap()).await?;
    }
    fleet.cluster()[node].kill();
    linger(dice, most_ms).await;
    fleet.cluster().spawn(node)?;
    fleet.until_whole().await
}

/// The first rules with two of their settings changed. No value is across the new limits that was not across the old.
fn edited(dice: &mut StdRng) -> String {
    let (mut rules, mut settings, mut fields) =
        (RULES.map(|(name, rule)| (name, rule.to_owned())).to_vec(), "", "");
    for setting in rand::seq::index::sample(dice, 8, 2) {
        let mut change =
            |change: fn(&str) -> String| rules.iter_mut().for_each(|(_, rule)| *rule = change(rule));
        match setting {
            0 => change(|rule| rule.replace("above = 30", "above = 40").replace("below = 30", "below = 20")),
            1 => change(|rule| format!("{rule}\nshadow = true")),
            2 => change(|rule| format!("{}\nfor = '30s'", rule.replace("for = '2s'\nkeep", "keep"))),
            3 => change(|rule| format!("{rule}\nlabels = {{ team = 'web' }}")),
            4 => {
                change(|rule| rule.replace("'sum(x)'", "'sum(x + z)'"));
                fields = "\nz = { type = 'number', default = 0 }";
            }
            5 => rules.reverse(),
            6 => rules.insert(0, ("spare", "value = 'variance(y)'\nby = ['client']\nabove = 1e9".into())),
            _ => settings = "lease = '20s'",
        }
    }
    config(rules, settings).replace("[fields]", &format!("[fields]{fields}"))
}

pub async fn carry_out(
    fleet: &mut Fleet,
    operation: Operation,
    site: usize,
    dice: &mut StdRng,
) -> Result<()> {
    let (name, running) = (fleet.name(site), fleet.running(site));
    let (one, number) = (running[dice.random_range(0..running.len())], dice.random::<u32>());
    match operation {
        Operation::Restart => {
            for node in running {
                restart(fleet, node, dice, 14_000).await?;
            }
        }
        Operation::Pause => {
            fleet.cluster()[one].pause();
            linger(dice, 14_000).await;
            fleet.cluster()[one].resume();
        }
        Operation::Maintenance => {
            fleet.command(&["sites", "maintenance", &name, "--for", "10m"]).await?;
            restart(fleet, one, dice, 14_000).await?;
            fleet.command(&["sites", "maintenance", &name, "--end"]).await?;
        }
        Operation::Rename => {
            let new = format!("site-{number}");
            fleet.secured.certs(&["issue", "site", &new]);
            fleet.command(&["sites", "rename", &name, &new]).await?;
            linger(dice, 3_000).await;
            running.iter().for_each(|node| fleet.cluster()[*node].kill());
            fleet.set_name(site, &new);
            running.into_iter().try_for_each(|node| fleet.cluster().spawn(node))?;
        }
        Operation::Label => _ = fleet.command(&["sites", "label", &name, &format!("rack={number}")]).await?,
        Operation::AddAndRetire => {
            fleet.command(&["sites", "add", "planned"]).await?;
            linger(dice, 4_000).await;
            fleet.command(&["sites", "retire", "planned"]).await?;
        }
        Operation::Convert if running.len() == 1 => {
            let new = members(site).into_iter().find(|it| *it != one).unwrap();
            fleet.pair_files[site].iter().try_for_each(|(file, flags)| fs::write(file, flags))?;
            fleet.cluster().spawn(new)?;
        }
        Operation::Convert => {
            fleet.cluster().wipe(one)?;
            fleet.pair_files[site].iter().try_for_each(|(file, _)| fs::remove_file(file))?;
            fleet.until(&format!("/v1/sites/{name}"), |it| it["members"].is_null()).await?;
        }
        Operation::Rollout => {
            let (mut old, list) = (format!("web-{number}"), format!("/v1/sources?site={name}"));
            fleet.until(&list, |it| it["sources"][0]["state"] == "up").await?;
            fleet.shippers[site].send_modify(|shipper| std::mem::swap(&mut shipper.source, &mut old));
            let lags = |it: &serde_json::Value| it["name"] == old && it["state"] == "lagging";
            fleet.until(&list, |it| it["sources"].as_array().unwrap().iter().any(lags)).await?;
            fleet.command(&["sources", "retire", &name, &old]).await?;
        }
        Operation::Renew => {
            fs::remove_file(fleet.secured.pki.join(format!("nodes/{name}/ingest.token")))?;
            fleet.secured.certs(&["renew", "--all"]);
        }
        Operation::RestartCoordinators => {
            for node in fleet.cluster().nodes(Role::Coordinator) {
                restart(fleet, node, dice, 2_000).await?;
            }
        }
        Operation::ColdStart => {
            let nodes = fleet.cluster().nodes(Role::Coordinator);
            nodes.iter().for_each(|node| fleet.cluster()[*node].kill());
            linger(dice, 4_000).await;
            nodes.into_iter().try_for_each(|node| fleet.cluster().spawn(node))?;
        }
        Operation::RestartEtcd => restart(fleet, Node::Etcd(site), dice, 3_000).await?,
        Operation::EditTwoSettings => {
            fleet.apply_rules(&edited(dice)).await?;
            linger(dice, 4_000).await;
            fleet.apply_rules(&first_config()).await?;
        }
        Operation::EditRows => {
            fleet.apply_table("customer,most\nacme,31\nsteady,1\n").await?;
            linger(dice, 3_000).await;
            fleet.apply_table(TABLE).await?;
        }
        Operation::WriteBack => {
            fleet.command(&["store", "save", &format!("saved-{number}")]).await?;
            fleet.command(&["store", "restore", &format!("saved-{number}")]).await?;
        }
        Operation::RestoreSnapshot => {
            let tls = "export ETCDCTL_CACERT=pki/etcd-ca.pem ETCDCTL_{CERT,KEY}=pki/nodes/coordinator-0/etcd-node.pem";
            tokio::task::block_in_place(|| follow_the_runbook(fleet.cluster(), "snapshot save", tls));
            linger(dice, 3_000).await;
            tokio::task::block_in_place(|| restore_etcd(fleet.cluster()));
            fleet.restores += 1;
        }
    }
    Ok(())
}
