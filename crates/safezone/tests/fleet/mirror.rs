//! The standbys' mirror of a keyed rule, over real links.

use std::time::Duration;

use safezone_lab::cluster::{Cluster, Node, Role, Spec, wait_until};

use crate::harness::{BINARY, on_etcd};

const CONFIG: &str = r#"
    fields = { customer.type = "string", status.type = "number" }
    rule = [{ name = "errors", by = ["customer"], value = "mean(status >= 500)", above = 0.1, min_records = 100 }]
"#;

const PATIENCE: Duration = Duration::from_secs(30);

/// Kills the leader, and starts it again once the next has logged what came of its mirror. Gives the end of that log.
async fn take_over(cluster: &mut Cluster) -> String {
    let old = Node::Coordinator(cluster.leader().await.unwrap());
    cluster[old].kill();
    let logged = async || {
        let new = Some(Node::Coordinator(cluster.leader().await.ok()?)).filter(|new| *new != old)?;
        let log = cluster[new].log_tail();
        let (_, of_term) = log.rsplit_once("now leads term")?;
        of_term.contains("streams went on").then(|| of_term.to_owned())
    };
    let log = wait_until("a standby has taken over", PATIENCE, logged).await.unwrap();
    cluster.restart(old).await.unwrap();
    cluster.ready().await.unwrap();
    log
}

#[tokio::test]
async fn sites_go_on_from_a_new_leaders_mirror() {
    let mut cluster = Cluster::start(on_etcd(Spec::new(BINARY, CONFIG, 3))).await.unwrap();
    let errors =
        String::from_iter((0..500).map(|nth| format!("{{\"customer\":\"c{nth}\",\"status\":500}}\n")));
    for url in cluster.urls(Role::Site) {
        let answer = cluster.http().post(format!("{url}/v1/records")).body(errors.clone()).send().await;
        answer.unwrap().error_for_status().unwrap();
    }
    for _ in 0..2 {
        let are_mirrored = async || {
            let mut standbys = 0;
            for url in cluster.urls(Role::Coordinator) {
                let metrics =
                    cluster.http().get(format!("{url}/metrics")).send().await.ok()?.text().await.ok()?;
                standbys += usize::from(metrics.contains("safezone_mirrored_statements 1500\n"));
            }
            (standbys == 2).then_some(())
        };
        wait_until("both standbys have the debts", PATIENCE, are_mirrored).await.unwrap();
        let log = take_over(&mut cluster).await;
        assert!(log.contains("3 of 3 streams went on"), "{log}");
    }
}
