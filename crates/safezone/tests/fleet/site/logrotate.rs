//! The real logrotate, beside `tail`s that are killed and paused.
#![cfg(target_os = "linux")]

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use rand::prelude::*;
use rustix::process::{Pid, Signal, kill_process};

use super::*;

/// Logrotate's directives, and what `tail` is given beside them.
const WAYS: [(&str, &str); 7] = [
    ("create, compress, delaycompress", "a.log"),
    ("nocreate, compress", "*.log"),
    ("copytruncate, compress", "a.log --rotated a.log.*"),
    ("create, dateext, dateformat -%Y%m%d-%s", "a.log"),
    ("create, extension .log, compress, delaycompress", "*.log --rotated a.*.log*"),
    ("create, olddir x/y, createolddir, compress", "a.log --olddir x/y"),
    ("renamecopy, create, olddir x", "a.log --rotated x/*"),
];

struct Server {
    dir: PathBuf,
    words: &'static str,
    tail: Child,
    rotated_ms: u64,
}

fn start_tail(cluster: &Cluster, dir: &Path, words: &str) -> Child {
    let mut tail = Command::new(BINARY);
    tail.arg("tail").args(words.split(' ')).args([
        "--state",
        "state",
        "--from-start",
        "--url",
        cluster.url(SITE),
    ]);
    cluster.group().spawn(tail.current_dir(dir).stderr(Stdio::null())).unwrap()
}

/// `SEED` gives another run.
#[tokio::test]
async fn each_line_counts_once_through_logrotates_directives_kills_and_pauses() {
    let rng = &mut StdRng::seed_from_u64(std::env::var("SEED").map_or(1, |seed| seed.parse().unwrap()));
    let (cluster, mut servers, mut written) = (start(&[]).await, Vec::new(), 0);
    for (nth, (directives, words)) in WAYS.into_iter().enumerate() {
        let dir = cluster.dir().join(format!("server-{nth}/logs"));
        fs::create_dir_all(dir.join("x")).unwrap();
        let (log, directives) = (dir.join("a.log"), directives.replace(", ", "\n"));
        fs::write(
            dir.join("rotate"),
            format!("{} {{\nrotate 70\nmissingok\n{directives}\n}}\n", log.display()),
        )
        .unwrap();
        fs::write(log, "").unwrap();
        servers.push(Server { tail: start_tail(&cluster, &dir, words), dir, words, rotated_ms: 0 });
    }
    let have_begun = async || servers.iter().all(|it| it.dir.join("state").exists()).then_some(());
    wait_until("the tails run", PATIENCE, have_begun).await.unwrap();
    for _ in 0..1000 {
        let server = servers.choose_mut(rng).unwrap();
        let signal = |signal| kill_process(Pid::from_child(&server.tail), signal).unwrap();
        match rng.random_range(0..20) {
            0 => signal(Signal::STOP),
            1 => signal(Signal::CONT),
            2 => signal(Signal::KILL),
            3 => {
                signal(Signal::KILL);
                server.tail.wait().unwrap();
                server.tail = start_tail(&cluster, &server.dir, server.words);
            }
            // A date names one rotation in each second.
            4..7 if clock::unix_ms() > server.rotated_ms + 1000 => {
                let mut logrotate = Command::new("/usr/sbin/logrotate");
                logrotate.args(["--force", "--state", "rotated"]).arg(server.dir.join("rotate"));
                assert!(logrotate.current_dir(&server.dir).status().unwrap().success());
                server.rotated_ms = clock::unix_ms();
            }
            _ => {
                let numbers = written + 1..=written + rng.random_range(1..50);
                written = *numbers.end();
                let lines = numbers.map(|x| format!("{{\"x\":{x},\"time\":{}}}\n", clock::unix_ms()));
                let mut log =
                    fs::File::options().create(true).append(true).open(server.dir.join("a.log")).unwrap();
                log.write_all(String::from_iter(lines).as_bytes()).unwrap();
            }
        }
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    for server in &mut servers {
        server.tail.kill().unwrap();
        server.tail.wait().unwrap();
        server.tail = start_tail(&cluster, &server.dir, server.words);
    }
    let all_in = async || sealed(&cluster).await.filter(|(_, [count, _])| *count >= written);
    let waited = wait_until("every line is in", PATIENCE, all_in).await;
    assert_eq!(window(&cluster).await, [written, written * (written + 1) / 2], "{waited:?}");
}
