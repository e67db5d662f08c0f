//! Input that is flawed, late, slow or refused must never leave a rule SAFE over a crossing.

use std::io::Write;
use std::net::TcpStream;
use std::time::Instant;

use safezone_net::Security;
use safezone_net::link::{Dialer, Hello, Traffic};
use serde_json::{Value, json};

use super::*;

const COORDINATOR: Node = Node::Coordinator(0);

async fn fleet(config: &str, flags: &[&str]) -> Cluster {
    let site_flags = flags.iter().map(|&flag| flag.into()).collect();
    Cluster::start(Spec { site_flags, ..Spec::new(BINARY, config, 1) }).await.unwrap()
}

async fn status(cluster: &Cluster, wanted: &str) -> Value {
    let probe = async || cluster.get(COORDINATOR, "/v1/rules/r").await.filter(|it| it["status"] == wanted);
    wait_until(wanted, PATIENCE, probe).await.unwrap()
}

#[tokio::test]
async fn a_field_that_one_rule_cannot_use_does_not_hide_its_record_from_the_others() {
    let config = CONFIG.replace("[fields]", "[fields]\ny = { type = 'number' }")
        + "[[rule]]\nname = 'spread'\nvalue = 'variance(y) + variance(x)'\nabove = 1\n";
    let cluster = fleet(&config, &[]).await;
    let body = "{\"x\": 2, \"y\": \"soon\"}\n{\"x\": 4000000000000000, \"y\": \"1.0, 2.0\"}\n";
    let taken = answer(post(&cluster, "/v1/records").body(body)).await;
    assert_eq!((taken.accepted, taken.rejected, taken.unreadable), (2, 0, 2));
    assert_eq!(status(&cluster, "FIRING").await["value"], 2_000_000_000_000_001.0);
}

#[tokio::test]
async fn a_record_counts_as_its_weight_also_after_a_restart() {
    let mut cluster = fleet(&format!("weight_field = 'rate'\n{CONFIG}"), &[]).await;
    let sampled = answer(post(&cluster, "/v1/records").body("{\"x\": 0, \"rate\": 6}\n{\"x\": 0}\n")).await;
    assert_eq!(sampled.accepted, 2);
    cluster.restart(SITE).await.unwrap();
    answer(post(&cluster, "/v1/records?weight_field=n").body(r#"{"x": 1000, "rate": 9, "n": 3}"#)).await;
    assert_eq!(status(&cluster, "FIRING").await["value"], 300.0);
}

#[tokio::test]
async fn a_backlog_is_answered_as_late_and_does_not_dilute_a_crossing() {
    let mut cluster = fleet(&format!("time_field = 'at'\nmax_age = '30s'\n{CONFIG}"), &[]).await;
    let line = |age_ms: u64, x: i64| format!("{}\n", json!({"at": clock::unix_ms() - age_ms, "x": x}));
    let body = line(31_000, 0).repeat(99) + &line(0, 50);
    let batch = |cluster: &Cluster| answer(post(cluster, "/v1/records?key=body").body(body.clone()));
    let first = batch(&cluster).await;
    assert_eq!((first.accepted, first.late, first.rejected), (1, 99, 0));
    assert_eq!(status(&cluster, "FIRING").await["value"], 50.0);
    let fleet_view = async || cluster.get(COORDINATOR, "/v1/sites").await;
    let shows_it = async || fleet_view().await.filter(|fleet| fleet["sites"][0]["input"]["late"] == 99);
    wait_until("the fleet view shows the late records", PATIENCE, shows_it).await.unwrap();

    cluster.restart(SITE).await.unwrap();
    assert_eq!(batch(&cluster).await, first);
}

#[tokio::test]
async fn an_old_record_counts_for_a_long_window_and_not_for_a_short_one_also_after_a_restart() {
    let rule = |name, window| format!("[[rule]]\nname = '{name}'\nvalue = 'count()[{window}]'\nabove = 8\n");
    let config = rule("r", "10m") + &rule("short", "2m");
    let mut cluster = fleet(&config, &[]).await;
    let line = |age_s: u64| format!("{}\n", json!({"time": clock::unix_ms() - 1000 * age_s}));
    let send = async |body: String| answer(post(&cluster, "/v1/records").body(body)).await;
    let (fresh, old, too_old) = (send(line(0)).await, send(line(420).repeat(5)).await, send(line(900)).await);
    assert_eq!([&fresh, &old, &too_old].map(|it| (it.accepted, it.late)), [(1, 0), (5, 0), (0, 1)]);
    assert_eq!((fresh.dated_tick, too_old.dated_tick), (None, None));
    assert!((4200..4300).contains(&(old.tick - old.dated_tick.unwrap())), "{old:?}");
    let backlog = |cluster: &Cluster| {
        let path = "/v1/records?source=a&every_ms=200000&state=up&from_age_ms=131000&to_age_ms=130000";
        answer(post(cluster, path).header("idempotency-key", "backlog").body("{}\n".repeat(3)))
    };
    let first = backlog(&cluster).await;
    let tick = first.tick;
    assert!((1300..1400).contains(&(tick - first.dated_tick.unwrap())), "{first:?}");
    assert_eq!(status(&cluster, "FIRING").await["value"], 9.0);

    cluster.restart(SITE).await.unwrap();
    let sums = async || {
        let sent = cluster.http().get(format!("{}/v1/sums", cluster.url(SITE))).send().await;
        sent.ok()?.error_for_status().ok()?.text().await.ok()
    };
    for (rule, count) in [("r", "9"), ("short", "1")] {
        let question = json!({"config": config, "rule": rule, "tick": tick});
        let audit = async || {
            let asked = cluster.http().post(format!("{}/v1/audit", cluster.url(SITE))).json(&question);
            asked.send().await.ok()?.error_for_status().ok()?.json::<Value>().await.ok()
        };
        let said = wait_until("the site testifies", PATIENCE, audit).await.unwrap();
        assert_eq!((&said["sums"], &said["caveat"]), (&json!([count]), &Value::Null));
        let sums = wait_until("the site has sums", PATIENCE, sums).await.unwrap();
        let line = sums.lines().find(|line| line.contains(&format!("rule=\"{rule}\""))).unwrap();
        assert_eq!(line.rsplit(' ').next(), Some(count));
    }
    assert_eq!(backlog(&cluster).await, first, "a repeat gets the first answer");
}

#[tokio::test]
async fn a_site_that_refuses_every_batch_for_a_lease_is_unready_and_its_rules_are_uncertain() {
    let cluster = fleet(&format!("lease = '3s'\n{CONFIG}"), &["--max-keys", "1"]).await;
    answer(record(&cluster, 1)).await;
    status(&cluster, "SAFE").await;
    let is_blocked = async || {
        refusal(record(&cluster, 1000), StatusCode::TOO_MANY_REQUESTS, "--max-keys").await;
        let status = cluster.get(COORDINATOR, "/v1/rules/r").await?;
        (status["status"] == "UNCERTAIN" && status.to_string().contains("input_blocked")).then_some(())
    };
    wait_until("the rule is UNCERTAIN", PATIENCE, is_blocked).await.unwrap();
    let ready = cluster.http().get(format!("{}/readyz", cluster.url(SITE)));
    refusal(ready, StatusCode::SERVICE_UNAVAILABLE, "--max-keys").await;

    answer(post(&cluster, "/v1/records").body("{\"x\": 1}")).await;
    status(&cluster, "SAFE").await;
}

#[tokio::test]
async fn uploads_that_stall_give_way_to_the_others() {
    const LIMIT: usize = 1 << 20;
    let cluster = start(&["--max-body-size", "1MiB"]).await;
    let stall = |_| {
        let mut upload = TcpStream::connect(cluster.url(SITE).trim_start_matches("http://")).unwrap();
        write!(upload, "POST /v1/records HTTP/1.1\r\nHost: x\r\nContent-Length: {LIMIT}\r\n\r\n").unwrap();
        upload.write_all(&vec![b' '; LIMIT - 1]).unwrap();
        upload
    };
    let _stalled = [0, 1].map(stall);
    tokio::time::sleep(Duration::from_millis(1500)).await;
    assert_eq!(answer(record(&cluster, 1)).await.accepted, 1);
}

#[tokio::test]
async fn a_web_page_can_write_neither_to_a_site_nor_to_a_coordinator() {
    let cluster = fleet(CONFIG, &[]).await;
    let rules = cluster.http().put(format!("{}/v1/config", cluster.url(COORDINATOR))).body(CONFIG);
    for request in [record(&cluster, 1), rules] {
        refusal(request.header("origin", "https://elsewhere.example"), StatusCode::FORBIDDEN, "origin").await;
    }
    assert_eq!(window(&cluster).await, [0, 0]);
}

#[tokio::test]
async fn an_audit_cannot_bring_rules_that_the_site_has_never_run() {
    let cluster = start(&[]).await;
    let tick = answer(record(&cluster, 1)).await.tick;
    window(&cluster).await;
    let ask = |config: &str| {
        post(&cluster, "/v1/audit").json(&json!({"config": config, "rule": "r", "tick": tick}))
    };
    assert_eq!(ask(CONFIG).send().await.unwrap().status(), StatusCode::OK);
    refusal(ask(&CONFIG.replace("mean", "variance")), StatusCode::BAD_REQUEST, "never run").await;
}

#[tokio::test]
async fn large_batches_cost_the_memory_of_one() {
    let cluster = start(&[]).await;
    let peak_mib = || {
        let status = std::fs::read_to_string(format!("/proc/{}/status", cluster[SITE].entry.pid)).unwrap();
        let line = status.lines().find(|line| line.starts_with("VmHWM")).unwrap();
        line.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap() >> 10
    };
    answer(record(&cluster, 1)).await;
    let (before_mib, line) = (peak_mib(), format!("{{\"x\": 1, \"pad\": \"{}\"}}\n", "-".repeat(1000)));
    for batch in 0..40 {
        answer(post(&cluster, "/v1/records").body(line.repeat(14_000 + batch * 700 % 6000))).await;
    }
    assert!(peak_mib() < before_mib + 30, "from {before_mib} MiB to {} MiB", peak_mib());
}

#[tokio::test]
async fn a_refused_body_counts_as_a_usual_batch_of_rejected_records() {
    let cluster = fleet(CONFIG, &[]).await;
    answer(post(&cluster, "/v1/records").body("{\"x\": 1}\n".repeat(40))).await;
    let broken = post(&cluster, "/v1/records").header("content-type", "application/json").body("[{\"x\": 1");
    refusal(broken, StatusCode::BAD_REQUEST, "JSON").await;
    let fleet_view = async || cluster.get(COORDINATOR, "/v1/sites").await;
    let shows_it = async || fleet_view().await.filter(|fleet| fleet["sites"][0]["input"]["rejected"] == 40);
    wait_until("the fleet view shows the refused body", PATIENCE, shows_it).await.unwrap();
}

#[tokio::test]
async fn a_retry_that_is_keyed_by_its_body_counts_once_although_it_was_compressed_anew() {
    let cluster = fleet(CONFIG, &[]).await;
    let send = async |at_s: u32, line: &str| {
        let mut gzip = flate2::GzBuilder::new().mtime(at_s).write(Vec::new(), flate2::Compression::default());
        gzip.write_all(line.as_bytes()).unwrap();
        let request = post(&cluster, "/v1/records?key=body").header("content-encoding", "gzip");
        answer(request.body(gzip.finish().unwrap())).await.position
    };
    let first = send(1, r#"{"x": 1}"#).await;
    assert_eq!(send(2, r#"{"x": 1}"#).await, first);
    assert_eq!(send(1, r#"{"x": 2}"#).await, first + 1);
}

#[tokio::test]
async fn a_retry_counts_once_although_an_earlier_release_had_the_gzip_headers_time_in_its_key() {
    let cluster = fleet(CONFIG, &[]).await;
    let mut gzip = flate2::GzBuilder::new().mtime(1).write(Vec::new(), flate2::Compression::default());
    gzip.write_all(br#"{"x": 1}"#).unwrap();
    let body = gzip.finish().unwrap();
    let request = || post(&cluster, "/v1/records?key=body").body(body.clone());
    // Taken as plain text, these bytes get the key that an earlier release gave them.
    let first = answer(request()).await.position;
    assert_eq!(answer(request().header("content-encoding", "gzip")).await.position, first);
}

#[tokio::test]
async fn a_batch_whose_columns_could_never_fit_is_too_large_and_not_to_be_tried_again() {
    let config = CONFIG.replace("[fields]", "[fields]\ny = { type = 'number' }");
    let cluster = fleet(&config, &["--max-body-size", "64KiB"]).await;
    // Each record inherits its resource's numbers, which take eight bytes each in the log.
    let resource = |nth: i64| {
        let attributes =
            ["x", "y"].map(|key| json!({"key": key, "value": {"intValue": nth % 2 * (1 << 60)}}));
        json!({"resource": {"attributes": attributes}, "scopeLogs": [{"logRecords": vec![json!({}); 90]}]})
    };
    let body = json!({"resourceLogs": Vec::from_iter((0..140).map(resource))});
    refusal(post(&cluster, "/v1/logs").json(&body), StatusCode::PAYLOAD_TOO_LARGE, "once it is read").await;
}

#[tokio::test]
async fn another_shippers_batch_is_no_repeat_whatever_its_body_and_after_a_restart() {
    let mut cluster = start(&["--max-body-size", "64KiB"]).await;
    let batch = |cluster: &Cluster, digest: u64, body: &str| {
        let numbered = post(cluster, "/v1/records").header("idempotency-key", "a").header("batch-number", 1);
        numbered.header("batch-digest", digest).body(body.to_owned())
    };
    let first = answer(batch(&cluster, 1, r#"{"x": 1}"#)).await;
    for _ in 0..2 {
        for body in [r#"{"x": 2}"#, r#"[{"x": 2"#, &"{}\n".repeat(30_000)] {
            refusal(batch(&cluster, 2, body), StatusCode::CONFLICT, "Batch-Digest").await;
            assert_eq!(answer(batch(&cluster, 1, body)).await, first);
        }
        cluster.restart(SITE).await.unwrap();
    }
}

#[tokio::test]
async fn a_site_at_which_no_upload_finishes_is_not_ready() {
    let cluster = fleet(&format!("lease = '3s'\n{CONFIG}"), &[]).await;
    let is_blocked = async || {
        let mut upload = TcpStream::connect(cluster.url(SITE).trim_start_matches("http://")).unwrap();
        write!(upload, "POST /v1/records HTTP/1.1\r\nHost: x\r\nContent-Length: 99\r\n\r\n{{").unwrap();
        let ready = cluster.http().get(format!("{}/readyz", cluster.url(SITE))).send().await.ok()?;
        ready.text().await.ok()?.contains("broke off").then_some(())
    };
    wait_until("the site is not ready", PATIENCE, is_blocked).await.unwrap();
}

#[tokio::test]
async fn a_site_that_waits_to_be_added_reads_records_by_the_running_rules_and_not_by_its_file() {
    let at = |path: &str| CONFIG.replace("'number'", &format!("'number', path = '{path}'"));
    let mut cluster = fleet(&at("y"), &[]).await;
    status(&cluster, "UNCERTAIN").await;
    let (address, link) = (
        cluster.free_address().unwrap().to_string(),
        cluster[SITE].entry.argv.iter().skip_while(|it| *it != "--coordinator").nth(1).unwrap().clone(),
    );
    std::fs::write(cluster.dir().join("old.toml"), CONFIG).unwrap();
    let mut command = std::process::Command::new(BINARY);
    command.args(["site", "--name", "new", "--config", "old.toml", "--data", "new"]);
    command.args(["--listen", &address, "--coordinator", &link]).current_dir(cluster.dir());
    let mut site = cluster.group().spawn(&mut command).unwrap();
    // The answer names the path at which the site looked.
    let complaint = async || {
        let request = cluster.http().post(format!("http://{address}/v1/records"));
        let answer: Value =
            request.body(r#"{"x": "?", "y": "?", "z": "?"}"#).send().await.ok()?.json().await.ok()?;
        answer["errors"][0]["reason"].as_str().map(String::from)
    };
    assert_eq!(wait_until("the site answers", PATIENCE, &complaint).await.unwrap(), "`y` is not a number");

    let edit = cluster.http().put(format!("{}/v1/config", cluster.url(COORDINATOR))).body(at("z"));
    edit.send().await.unwrap().error_for_status().unwrap();
    let has_followed = async || complaint().await.filter(|it| it == "`z` is not a number");
    wait_until("the site has the edit", PATIENCE, has_followed).await.unwrap();
    site.kill().unwrap();
    site.wait().unwrap();
}

#[tokio::test]
async fn a_new_site_that_reached_no_coordinator_reports_no_field_that_its_file_has_misread() {
    let mut cluster = Cluster::lay_out(Spec::new(BINARY, CONFIG, 1)).unwrap();
    let old = cluster.dir().join("old.toml");
    std::fs::write(&old, CONFIG.replace("'number'", "'number', path = 'old'")).unwrap();
    *cluster[SITE].entry.argv.iter_mut().skip_while(|it| *it != "--config").nth(1).unwrap() =
        old.display().to_string();
    cluster.restart(SITE).await.unwrap();
    answer(post(&cluster, "/v1/records").body(r#"{"old": 900, "x": 1}"#)).await;
    cluster.restart(COORDINATOR).await.unwrap();
    expect_a_lacking_field_and_no_incident(&cluster).await;
}

#[tokio::test]
async fn a_new_site_that_reached_no_coordinator_is_not_safe_over_records_that_its_file_has_not_weighed() {
    let unweighted = "window = '1h'\n[[rule]]\nname = 'r'\nvalue = 'count()'\nabove = 100\n";
    let mut cluster =
        Cluster::lay_out(Spec::new(BINARY, format!("weight_field = 'w'\n{unweighted}"), 1)).unwrap();
    let old = cluster.dir().join("old.toml");
    std::fs::write(&old, unweighted).unwrap();
    *cluster[SITE].entry.argv.iter_mut().skip_while(|it| *it != "--config").nth(1).unwrap() =
        old.display().to_string();
    cluster.restart(SITE).await.unwrap();
    answer(post(&cluster, "/v1/records").body(r#"{"w": 900}"#)).await;
    cluster.restart(COORDINATOR).await.unwrap();
    let is_judged = |it: &Value| it["status"] != "UNCERTAIN" || it["reason_code"] == "lost_input";
    let judged = async || cluster.get(COORDINATOR, "/v1/rules/r").await.filter(is_judged);
    assert_eq!(wait_until("the site has reported", PATIENCE, judged).await.unwrap()["status"], "UNCERTAIN");
}

async fn expect_a_lacking_field_and_no_incident(cluster: &Cluster) {
    let is_judged = |it: &Value| it["status"] == "FIRING" || it["reason_code"] == "lacks_field";
    let judged = async || cluster.get(COORDINATOR, "/v1/rules/r").await.filter(is_judged);
    assert_eq!(wait_until("the site has reported", PATIENCE, judged).await.unwrap()["status"], "UNCERTAIN");
    assert_eq!(cluster.get(COORDINATOR, "/v1/incidents").await.unwrap()["incidents"], json!([]));
}

#[tokio::test]
async fn a_member_that_learns_late_of_a_new_path_does_not_count_what_it_read_meanwhile() {
    for sends_meanwhile in [true, false] {
        let config = format!("lease = '1s'\n{CONFIG}");
        let mut cluster = fleet(&config, &[]).await;
        answer(post(&cluster, "/v1/records").body(r#"{"x": 1}"#)).await;
        status(&cluster, "SAFE").await;
        cluster[SITE].kill();
        let edit = cluster.http().put(format!("{}/v1/config", cluster.url(COORDINATOR)));
        let edit = edit.body(config.replace("'number'", "'number', path = 'y'"));
        edit.send().await.unwrap().error_for_status().unwrap();
        let late_from = clock::unix_ms() / 100 + 15;
        cluster[COORDINATOR].pause();
        cluster.restart(SITE).await.unwrap();
        let is_late = async || sealed(&cluster).await.filter(|(tick, _)| *tick > late_from);
        wait_until("a lease has passed since the edit", PATIENCE, is_late).await.unwrap();
        if sends_meanwhile {
            answer(post(&cluster, "/v1/records").body(r#"{"x": 900, "y": 1}"#)).await;
        }
        cluster[COORDINATOR].resume();
        match sends_meanwhile {
            true => expect_a_lacking_field_and_no_incident(&cluster).await,
            false => assert_eq!(status(&cluster, "SAFE").await["value"], 1.0),
        }
    }
}

#[tokio::test]
async fn a_member_that_has_missed_two_edits_goes_by_the_time_of_the_one_that_changed_a_path() {
    for is_path_first in [true, false] {
        let config = format!("lease = '1s'\n{CONFIG}");
        let mut cluster = fleet(&config, &[]).await;
        let new_path = config.replace("'number'", "'number', path = 'y'");
        let first = if is_path_first { new_path.clone() } else { format!("# first\n{config}") };
        let apply = async |cluster: &Cluster, file: String| {
            let edit = cluster.http().put(format!("{}/v1/config", cluster.url(COORDINATOR)));
            edit.body(file).send().await.unwrap().error_for_status().unwrap();
        };
        answer(post(&cluster, "/v1/records").body(r#"{"x": 1}"#)).await;
        status(&cluster, "SAFE").await;
        cluster[SITE].kill();
        apply(&cluster, first).await;
        let late_from = clock::unix_ms() / 100 + 15;
        cluster[COORDINATOR].pause();
        cluster.restart(SITE).await.unwrap();
        let is_late = async || sealed(&cluster).await.filter(|(tick, _)| *tick > late_from);
        wait_until("a lease has passed since the edit", PATIENCE, is_late).await.unwrap();
        answer(post(&cluster, "/v1/records").body(r#"{"x": 901, "y": 1}"#)).await;
        cluster[SITE].kill();
        cluster[COORDINATOR].resume();
        let leads = async || cluster.get(COORDINATOR, "/v1/rules/r").await;
        wait_until("the coordinator leads again", PATIENCE, leads).await.unwrap();
        apply(&cluster, format!("# second\n{new_path}")).await;
        cluster.restart(SITE).await.unwrap();
        match is_path_first {
            true => expect_a_lacking_field_and_no_incident(&cluster).await,
            false => assert_eq!(status(&cluster, "FIRING").await["value"], 451.0),
        }
    }
}

#[tokio::test]
async fn a_record_that_is_sent_once_an_edit_has_been_answered_has_its_new_field() {
    let cluster = fleet(CONFIG, &[]).await;
    let is_heard = async || {
        cluster.get(COORDINATOR, "/v1/rules/r").await.filter(|it| it["reason_code"] == "too_few_records")
    };
    wait_until("the site is heard", PATIENCE, is_heard).await.unwrap();
    let file = CONFIG.replace("[fields]", "[fields]\ny = { type = 'number' }")
        + "[[rule]]\nname = 'new'\nvalue = 'sum(y)'\nabove = 1\n";
    let edit = cluster.http().put(format!("{}/v1/config", cluster.url(COORDINATOR))).body(file).send();
    cluster[SITE].pause();
    let wake = async {
        tokio::time::sleep(Duration::from_millis(300)).await;
        cluster[SITE].resume();
        Instant::now()
    };
    let ((edit, answered), woke) = tokio::join!(async { (edit.await, Instant::now()) }, wake);
    assert!(edit.unwrap().status().is_success() && answered >= woke, "the site did not have the edit");
    answer(post(&cluster, "/v1/records").body(r#"{"x": 1, "y": 7}"#)).await;
    let fires =
        async || cluster.get(COORDINATOR, "/v1/rules/new").await.filter(|it| it["status"] == "FIRING");
    assert_eq!(wait_until("the new rule fires", PATIENCE, fires).await.unwrap()["value"], 7.0);
}

#[tokio::test]
async fn a_retired_site_is_not_told_the_rules() {
    let cluster = Cluster::start(Spec::new(BINARY, CONFIG, 2)).await.unwrap();
    let change = serde_json::from_value(json!({"retire": ["site-1"]})).unwrap();
    crate::harness::client(&[cluster.url(COORDINATOR).to_owned()]).change_fleet(&change).await.unwrap();
    let link = cluster[SITE].entry.argv.iter().skip_while(|it| *it != "--coordinator").nth(1).unwrap();
    let (security, traffic) = (Security::default(), Traffic::register(&mut Default::default()));
    for (name, is_told) in [("new", true), ("site-1", false)] {
        let dialer = Dialer::new(&security, link, Hello::site(name, ""), &traffic);
        assert_eq!(dialer.ask_for_rules(0).await.is_ok(), is_told, "{name}");
    }
}

#[tokio::test]
async fn a_retired_site_that_returns_reports_no_field_whose_path_was_edited_meanwhile() {
    let cluster = Cluster::start(Spec::new(BINARY, CONFIG, 2)).await.unwrap();
    let client = crate::harness::client(&[cluster.url(COORDINATOR).to_owned()]);
    let change = async |what: &str| {
        client.change_fleet(&serde_json::from_value(json!({what: ["site-0"]})).unwrap()).await.unwrap()
    };
    answer(post(&cluster, "/v1/records").body(r#"{"x": 1}"#)).await;
    status(&cluster, "SAFE").await;
    change("retire").await;
    let readiness = || cluster.http().get(format!("{}/readyz", cluster.url(SITE))).send();
    let is_refused = async || readiness().await.ok().filter(|it| !it.status().is_success());
    wait_until("the site is turned away", PATIENCE, is_refused).await.unwrap();
    let edit = cluster.http().put(format!("{}/v1/config", cluster.url(COORDINATOR)));
    edit.body(CONFIG.replace("'number'", "'number', path = 'y'"))
        .send()
        .await
        .unwrap()
        .error_for_status()
        .unwrap();
    answer(post(&cluster, "/v1/records").body(r#"{"x": 900, "y": 1}"#)).await;
    let is_sealed = async || sealed(&cluster).await.filter(|(_, sums)| *sums == [2, 901]);
    wait_until("the record is sealed", PATIENCE, is_sealed).await.unwrap();
    change("add").await;
    expect_a_lacking_field_and_no_incident(&cluster).await;
}
