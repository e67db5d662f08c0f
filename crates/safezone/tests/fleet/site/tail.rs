//! `safezone tail` behind a real nginx.
#![cfg(target_os = "linux")]

use std::fs;
use std::net::SocketAddr;
use std::process::{Child, Command};

use super::*;

const REQUESTS: i64 = 3000;

/// Writes nginx's configuration, and gives a way to run nginx with it.
pub(super) fn configure_nginx(
    cluster: &Cluster,
    address: SocketAddr,
    logging: &str,
) -> impl Fn() -> Command + use<> {
    let temporary =
        ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map(|what| format!("{what}_temp_path .;"));
    let config = format!(
        "daemon off; master_process off; pid nginx.pid; events {{}}
        http {{ {} {logging} server {{ listen {address}; return 204; }} }}",
        temporary.concat()
    );
    let dir = cluster.dir().to_owned();
    fs::write(dir.join("nginx.conf"), config).unwrap();
    move || {
        let mut command = Command::new("nginx");
        command.args(["-e", "error.log", "-c", "nginx.conf", "-p"]).arg(&dir);
        command
    }
}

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
    let logging = r#"log_format json escape=json '{"x":"$arg_x"}'; access_log access.log json;"#;
    let nginx = configure_nginx(&cluster, address, logging);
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
            // nginx goes on writing to the old file for a while. A `tail` that never saw a file needs its name to be a usual one.
            100 => fs::rename(dir.join("access.log"), dir.join(format!("access.log.{}", x / 600))).unwrap(),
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

#[tokio::test]
async fn nginxs_own_format_is_read_compressed_and_a_backlog_in_it_is_late() {
    let config = CONFIG.replace("'number'", "'number', path = 'status'");
    let mut cluster = Cluster::lay_out(Spec::new(BINARY, &config, 1)).unwrap();
    cluster.restart(SITE).await.unwrap();
    let backlog =
        r#"echo '::1 - - [04/Jan/2020:18:50:08 +0000] "GET / HTTP/1.1" 500 1 "-" "-"' | gzip >access.log"#;
    assert!(Command::new("sh").args(["-c", backlog]).current_dir(cluster.dir()).status().unwrap().success());
    let address = cluster.free_address().unwrap();
    let nginx = configure_nginx(&cluster, address, "access_log access.log combined gzip flush=50ms;");
    let children = [cluster.group().spawn(&mut nginx()).unwrap(), start_tail(&cluster)];

    for requests in 1..=3 {
        let request = async || {
            cluster.http().get(format!("http://{address}/")).header("user-agent", "a \" b").send().await.ok()
        };
        wait_until("nginx answers", PATIENCE, request).await.unwrap();
        let is_in = async || sealed(&cluster).await.filter(|(_, [count, _])| *count >= requests);
        wait_until("the line is in", PATIENCE, is_in).await.unwrap();
    }
    assert_eq!(window(&cluster).await, [3, 3 * 204]);
    children.into_iter().for_each(kill);
}

#[tokio::test]
async fn a_batch_is_not_counted_again_after_a_downtime_that_outlasts_its_key() {
    let site_flags = ["--audit-retention", "0s"].map(String::from).into();
    let mut cluster =
        Cluster::lay_out(Spec { site_flags, ..Spec::new(BINARY, format!("window = '1s'\n{CONFIG}"), 1) })
            .unwrap();
    let (log, state) = (cluster.dir().join("access.log"), cluster.dir().join("tail.json"));
    fs::write(&log, "{\"x\": 1}\n".repeat(100)).unwrap();

    // With the site down, the state stays as a kill just before the answer would leave it.
    let tail = start_tail(&cluster);
    let is_sending = async || fs::read_to_string(&state).ok().filter(|json| json.contains("\"number\":1"));
    let sending = wait_until("a batch is chosen", PATIENCE, is_sending).await.unwrap();
    cluster.restart(SITE).await.unwrap();
    await_metric(&cluster, "idempotency_keys 1").await;
    kill(tail);
    fs::write(&state, sending).unwrap();
    await_metric(&cluster, "idempotency_keys 0").await;

    fs::write(&log, "{\"x\": 1}\n".repeat(101)).unwrap();
    let tail = start_tail(&cluster);
    await_metric(&cluster, "records_accepted_total 101").await;
    kill(tail);
}

/// A site that takes bodies of this size, and the state of a `tail` that was killed with a batch of `lines` in flight.
async fn killed_in_a_batch(max_body_size: &str, lines: &str) -> (Cluster, String) {
    let mut cluster = lay_out(&["--max-body-size", max_body_size]);
    fs::write(cluster.dir().join("access.log"), lines).unwrap();
    let (tail, state) = (start_tail(&cluster), cluster.dir().join("tail.json"));
    let is_sending = async || fs::read_to_string(&state).ok().filter(|json| json.contains("\"number\":1"));
    let sending = wait_until("a batch is chosen", PATIENCE, is_sending).await.unwrap();
    kill(tail);
    cluster.restart(SITE).await.unwrap();
    (cluster, sending)
}

/// Adds a line of `x` to the log, and runs `tail` until that is in. The other lines must add up to less.
async fn window_after_line(cluster: &Cluster, x: i64) -> [i64; 2] {
    let mut log = fs::File::options().append(true).open(cluster.dir().join("access.log")).unwrap();
    std::io::Write::write_all(&mut log, format!("{{\"x\": {x}}}\n").as_bytes()).unwrap();
    let tail = start_tail(cluster);
    let is_in = async || sealed(cluster).await.filter(|(_, [_, sum])| *sum >= x);
    wait_until("the last line is in", PATIENCE, is_in).await.unwrap();
    kill(tail);
    window(cluster).await
}

#[tokio::test]
async fn a_backlog_that_is_too_large_for_the_site_goes_in_parts_and_only_an_overlong_line_is_skipped() {
    let some = "{\"x\": 1}\n".repeat(500);
    let lines = format!("{some}{{\"x\": 1, \"pad\": \"{}\"}}\n{some}", "a".repeat(3000));
    let (cluster, _) = killed_in_a_batch("2KiB", &lines).await;
    assert_eq!(window_after_line(&cluster, 10_000).await, [1001, 11_000]);
}

#[tokio::test]
async fn a_batch_counts_once_whatever_size_the_site_takes() {
    let (line, half) = ("{\"x\": 1}\n", "{\"x\": 1}\n".repeat(501));
    // What the site took before the kill, when it may have had another limit. One line stands for all of the batch.
    let cases = [
        ("2KiB", vec![("", line)], 1),
        ("6KiB", vec![("", ""), ("-1", &half)], 1001),
        ("1MiB", vec![("", ""), ("-1", &half)], 1001),
    ];
    for (max_body_size, taken, count) in cases {
        let (cluster, state) = killed_in_a_batch(max_body_size, &line.repeat(1001)).await;
        let stream = serde_json::from_str::<serde_json::Value>(&state).unwrap()["stream"].as_u64().unwrap();
        for (part, body) in taken {
            let request =
                post(&cluster, "/v1/records").header("idempotency-key", format!("tail-{stream:x}{part}"));
            answer(request.header("batch-number", 1).body(body.to_owned())).await;
        }
        assert_eq!(window_after_line(&cluster, 10_000).await, [count + 1, count + 10_000], "{max_body_size}");
    }
}

#[tokio::test]
async fn a_batch_that_is_sent_in_parts_counts_once_although_some_of_its_lines_are_deleted() {
    let time = clock::unix_ms();
    let lines =
        Vec::from_iter((0..1000).map(|nth| format!("{{\"x\": 1, \"nth\": {nth}, \"time\": {time}}}\n")));
    for deleted in [200..300, 700..800, 450..1000] {
        let (cluster, state) = killed_in_a_batch("32KiB", &lines.concat()).await;
        let stream = serde_json::from_str::<serde_json::Value>(&state).unwrap()["stream"].as_u64().unwrap();
        for (part, body) in [("", String::new()), ("-1", lines[..500].concat())] {
            let request =
                post(&cluster, "/v1/records").header("idempotency-key", format!("tail-{stream:x}{part}"));
            answer(request.header("batch-number", 1).body(body)).await;
        }
        let left = lines[..deleted.start].concat() + &lines[deleted.end..].concat();
        fs::write(cluster.dir().join("access.log"), left).unwrap();
        assert_eq!(window_after_line(&cluster, 10_000).await, [1001, 11_000], "{deleted:?}");
    }
}

#[tokio::test]
async fn a_clone_that_sends_under_the_same_name_and_number_costs_no_line() {
    let (cluster, state) = killed_in_a_batch("1MiB", &"{\"x\": 1}\n".repeat(10)).await;
    let stream = serde_json::from_str::<serde_json::Value>(&state).unwrap()["stream"].as_u64().unwrap();
    let clones = post(&cluster, "/v1/records").header("idempotency-key", format!("tail-{stream:x}"));
    answer(clones.header("batch-number", 1).header("batch-digest", 7).body("{\"x\": 100}\n")).await;
    assert_eq!(window_after_line(&cluster, 10_000).await, [12, 10_110]);
}

#[tokio::test]
async fn a_rule_is_not_safe_when_lines_are_gone_or_the_log_cannot_be_read() {
    let cluster = Cluster::start(Spec::new(BINARY, format!("lease = '3s'\n{CONFIG}"), 1)).await.unwrap();
    let log = cluster.dir().join("access.log");
    let until = async |word: &str| {
        let shows_it = async || {
            cluster
                .get(Node::Coordinator(0), "/v1/rules/r")
                .await
                .filter(|it| it["status"] == word || it["reason_code"] == word)
        };
        wait_until(word, PATIENCE, shows_it).await.unwrap();
    };
    fs::write(&log, "{\"x\": 1}\n").unwrap();
    let tail = start_tail(&cluster);
    let until_source = async |state: &str| {
        let is_so = async || {
            cluster
                .get(SITE, "/v1/sources")
                .await
                .filter(|it| it.as_object().unwrap().values().any(|it| it == state))
        };
        wait_until(state, PATIENCE, is_so).await.unwrap();
    };
    until_source("up").await;
    until("SAFE").await;
    kill(tail);
    fs::write(&log, "").unwrap();
    let tail = start_tail(&cluster);
    until("source_down").await;
    until("SAFE").await;

    kill(tail);
    fs::remove_file(&log).unwrap();
    let tail = start_tail(&cluster);
    until("source_down").await;
    until_source("down").await;
    fs::write(&log, "").unwrap();
    until("SAFE").await;

    // Not even root can open a link to itself.
    fs::remove_file(&log).unwrap();
    std::os::unix::fs::symlink(&log, &log).unwrap();
    until("source_down").await;
    fs::remove_file(&log).unwrap();
    fs::write(&log, "{\"x\": 100000}\n").unwrap();
    until("FIRING").await;
    kill(tail);
}

#[tokio::test]
async fn a_rule_is_not_safe_while_a_tail_is_dead_and_one_with_its_state_takes_its_place() {
    let cluster =
        Cluster::start(Spec::new(BINARY, format!("unseen_for = '10s'\n{CONFIG}"), 1)).await.unwrap();
    let until = async |key, word| crate::shown::until(&cluster, "/v1/rules/r", key, word).await.unwrap();
    let until_listed = async |count| {
        let is_so = async || {
            cluster.get(SITE, "/v1/sources").await.filter(|it| it.as_object().unwrap().len() == count)
        };
        wait_until("the site lists its sources", PATIENCE, is_so).await.unwrap();
    };
    fs::write(cluster.dir().join("access.log"), "{\"x\": 1}\n").unwrap();
    let tail = start_tail(&cluster);
    until_listed(1).await;
    until("/status", "SAFE").await;
    kill(tail);
    until("/reason_code", "source_down").await;

    std::os::unix::fs::symlink("access.log", cluster.dir().join("link")).unwrap();
    let mut tail = Command::new(BINARY);
    tail.args(["tail", "link", "--state", "tail.json", "--retire-on-stop", "--url", cluster.url(SITE)]);
    let mut tail = cluster.group().spawn(tail.current_dir(cluster.dir())).unwrap();
    until("/status", "SAFE").await;
    rustix::process::kill_process(rustix::process::Pid::from_child(&tail), rustix::process::Signal::TERM)
        .unwrap();
    until_listed(0).await;
    tail.wait().unwrap();
}

#[tokio::test]
async fn a_tail_whose_batch_is_stuck_is_down_until_it_has_caught_up() {
    let cluster = disk::faulty().await;
    let until = async |state: &str| {
        let is_so = async || {
            cluster
                .get(SITE, "/v1/sources")
                .await
                .filter(|it| it.as_object().unwrap().values().any(|it| it == state))
        };
        wait_until(state, PATIENCE, is_so).await.unwrap();
    };
    fs::write(cluster.dir().join("access.log"), "").unwrap();
    let tail = start_tail(&cluster);
    until("up").await;
    disk::begin(&cluster, "stall");
    fs::write(cluster.dir().join("access.log"), "{\"x\": 1}\n").unwrap();
    until("down").await;
    disk::end(&cluster, "stall");
    until("up").await;
    kill(tail);
}

async fn await_metric(cluster: &Cluster, line: &str) {
    let is_there = async || {
        let metrics = cluster.http().get(format!("{}/metrics", cluster.url(SITE))).send().await.ok()?;
        metrics.text().await.ok().filter(|text| text.contains(&format!("safezone_site_{line}\n")))
    };
    wait_until(line, PATIENCE, is_there).await.unwrap();
}

#[tokio::test]
async fn a_tail_that_is_told_to_stop_first_sends_what_its_log_holds() {
    use rustix::process::{Pid, Signal, kill_process};
    let (cluster, _) = killed_in_a_batch("1MiB", "{\"x\": 1}\n").await;
    let mut log = fs::File::options().append(true).open(cluster.dir().join("access.log")).unwrap();
    let mut write =
        |x: i64| std::io::Write::write_all(&mut log, format!("{{\"x\": {x}}}\n").as_bytes()).unwrap();
    let has = async |x: i64| sealed(&cluster).await.filter(|(_, [_, sum])| *sum >= x);
    let mut tail = start_tail(&cluster);
    write(10);
    wait_until("the first lines are in", PATIENCE, async || has(11).await).await.unwrap();
    write(100);
    kill_process(Pid::from_child(&tail), Signal::TERM).unwrap();
    assert!(tail.wait().unwrap().success());
    wait_until("the last line is in", PATIENCE, async || has(111).await).await.unwrap();
}
