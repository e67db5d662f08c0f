//! A coordinator that cannot reach etcd, while the others can.

use std::time::Duration;

use safezone_lab::cluster::{Cluster, Node, Role, Spec, wait_until};

use crate::harness::{BINARY, on_etcd};

const PATIENCE: Duration = Duration::from_secs(60);

async fn start() -> Cluster {
    let rules = "[[rule]]\nname = 'busy'\nvalue = 'count()'\nabove = 1000\n";
    Cluster::start(on_etcd(Spec::new(BINARY, rules, 1))).await.unwrap()
}

#[tokio::test]
async fn a_replica_that_cannot_read_the_store_is_not_ready() {
    let cluster = start().await;
    let url = format!("{}/readyz", cluster.url(Node::Coordinator(1)));
    let says = async |wanted: &str| {
        let answer = cluster.http().get(&url).send().await.ok()?;
        format!("{} {}", answer.status(), answer.text().await.ok()?).contains(wanted).then_some(())
    };
    let members = cluster.nodes(Role::Etcd);
    members.iter().for_each(|member| cluster[*member].pause());
    wait_until("it is not ready", PATIENCE, async || says("cannot read the store").await).await.unwrap();
    members.iter().for_each(|member| cluster[*member].resume());
    wait_until("it is ready", PATIENCE, async || says("200 OK").await).await.unwrap();
}

#[tokio::test]
async fn a_standby_that_starts_without_the_store_lets_the_other_take_over() {
    let mut cluster = start().await;
    let leader = cluster.leader().await.unwrap();
    let [leader, cut_off, heir] = [0, 1, 2].map(|place| Node::Coordinator((leader + place) % 3));
    let argv = &mut cluster[cut_off].entry.argv;
    for index in 1..argv.len() {
        if argv[index - 1] == "--etcd" {
            argv[index] = "http://127.0.0.1:1".into();
        }
    }
    cluster[cut_off].kill();
    cluster[leader].kill();
    cluster.restart(cut_off).await.unwrap();
    let name = cluster[heir].entry.name.clone();
    let leads = async || cluster.get(heir, "/v1/leader").await.filter(|leader| leader["name"] == name);
    wait_until("the other standby leads", PATIENCE, leads).await.unwrap();
}
