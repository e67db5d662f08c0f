//! `safezone tail` behind a real nginx.
#![cfg(target_os = "linux")]

use std::fs;
use std::process::{Child, Command};

use super::*;

const REQUESTS: i64 = 3000;

fn start_tail(cluster: &Cluster) -> Child {
    let mut tail = Command::new(BINARY);
    tail.args(["tail", "access.log", "--state", "tail.json", "--from-start", "--url", cluster.url(SITE)]);
    cluster.group().spawn(tail.current_dir(cluster.dir())).unwrap()
}

fn kill(mut child: Child) {
    child.kill().unwrap();
    child.wait().unwrap();
}

#[tokio::test]
async fn each_line_of_nginxs_log_counts_once_across_rotations_and_kills() {
    let mut cluster = disk::faulty().await;
    let (address, dir) = (cluster.free_address().unwrap(), cluster.dir().to_owned());
    let temporary =
        ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map(|what| format!("{what}_temp_path .;"));
    let config = format!(
        r#"daemon off; master_process off; pid nginx.pid; events {{}}
        http {{ {} log_format json escape=json '{{"x":"$arg_x"}}'; access_log access.log json;
                server {{ listen {address}; return 204; }} }}"#,
        temporary.concat()
    );
    fs::write(dir.join("nginx.conf"), config).unwrap();
    let nginx = || {
        let mut command = Command::new("nginx");
        command.args(["-e", "error.log", "-c", "nginx.conf", "-p"]).arg(&dir);
        command
    };
    let server = cluster.group().spawn(&mut nginx()).unwrap();
    let mut tail = start_tail(&cluster);
    let has_begun = async || (dir.join("tail.json").exists() && dir.join("nginx.pid").exists()).then_some(());
    wait_until("nginx and tail run", PATIENCE, has_begun).await.unwrap();

    let start_ms = clock::unix_ms();
    // The site has the record 1 already.
    for x in 2..=REQUESTS {
        clock::sleep_until(start_ms + x as u64).await;
        cluster.http().get(format!("http://{address}/?x={x}")).send().await.unwrap();
        match x % 600 {
            // nginx goes on writing to the old file for a while.
            100 => fs::rename(dir.join("access.log"), dir.join(format!("access.log.{x}"))).unwrap(),
            250 => assert!(nginx().args(["-s", "reopen"]).status().unwrap().success()),
            // The batch that is stalled is logged after its sender is gone, and is then sent again.
            300 => disk::begin(&cluster, "stall"),
            500 => {
                kill(tail);
                disk::end(&cluster, "stall");
                tail = start_tail(&cluster);
            }
            0 => cluster.restart(SITE).await.unwrap(),
            _ => {}
        }
    }
    let all_in = async || sealed(&cluster).await.filter(|(_, [count, _])| *count >= REQUESTS);
    wait_until("every line is in", PATIENCE, all_in).await.unwrap();
    assert_eq!(window(&cluster).await, [REQUESTS, REQUESTS * (REQUESTS + 1) / 2]);
    [tail, server].into_iter().for_each(kill);
}
