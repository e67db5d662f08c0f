//! nginx → syslog-ng → a site with credentials, on deploy/'s own files.
#![cfg(target_os = "linux")]

use std::fs;
use std::process::Command;

use super::tail::configure_nginx;
use super::*;
use crate::security::Secured;

const EXAMPLE: &str = include_str!("../../../../../deploy/syslog-ng/safezone.conf");
/// Fewer lines than a socket holds with the kernel's default settings.
const BURST: i64 = 8;

/// The count and the sum of the site's window.
fn sums(fleet: &Secured) -> Option<[i64; 2]> {
    let text = fleet.curl(SITE, "/v1/sums", Some("read.token"), &[]).1;
    let samples = text.lines().filter(|line| !line.starts_with('#'));
    Vec::from_iter(samples.filter_map(|line| line.rsplit(' ').next()?.parse().ok())).last_chunk().copied()
}

#[tokio::test]
async fn nginxs_syslog_reaches_a_site_through_syslog_ng_which_keeps_the_lines_while_the_site_is_down() {
    let mut fleet = Secured::lay_out(1, &[]).unwrap();
    let (address, dir) = (fleet.cluster.free_address().unwrap(), fleet.cluster.dir().to_owned());
    let credentials = dir.join("pki/nodes/site-0");
    let config = EXAMPLE
        .replace("/run/", &format!("{}/", dir.display()))
        .replace("/etc/syslog-ng", credentials.to_str().unwrap())
        .replace("INGEST_TOKEN", fs::read_to_string(credentials.join("ingest.token")).unwrap().trim())
        .replace("https://localhost:9100", fleet.cluster.url(SITE));
    fs::write(dir.join("syslog-ng.conf"), format!("@version: 3.38\n{config}")).unwrap();
    let mut syslog_ng = Command::new("syslog-ng");
    syslog_ng.args(["--foreground", "--no-caps", "--stderr"]).env("no_proxy", "*");
    for (flag, extension) in
        [("cfgfile", "conf"), ("persist-file", "persist"), ("pidfile", "pid"), ("control", "ctl")]
    {
        syslog_ng.arg(format!("--{flag}={}/syslog-ng.{extension}", dir.display()));
    }
    let access_log = config.lines().find_map(|line| line.strip_prefix("#     ")).unwrap();
    let logging = format!(r#"log_format safezone escape=json '{{"ms":"$arg_ms"}}'; {access_log}"#);
    let mut nginx = configure_nginx(&fleet.cluster, address, &logging)();
    let _children = [&mut syslog_ng, &mut nginx].map(|command| fleet.cluster.group().spawn(command).unwrap());
    let have_begun =
        async || ["safezone-syslog", "nginx.pid"].iter().all(|it| dir.join(it).exists()).then_some(());
    wait_until("nginx and syslog-ng run", PATIENCE, have_begun).await.unwrap();

    for last in (1..=5).map(|burst| burst * BURST) {
        for ms in last - BURST + 1..=last {
            fleet.cluster.http().get(format!("http://{address}/?ms={ms}")).send().await.unwrap();
        }
        if last == BURST {
            // Long enough for the first attempt to fail.
            tokio::time::sleep(Duration::from_millis(500)).await;
            fleet.cluster.spawn(SITE).unwrap();
        }
        let are_in = async || sums(&fleet).filter(|[count, _]| *count >= last);
        assert_eq!(
            wait_until("the lines are in", PATIENCE, are_in).await.unwrap(),
            [last, last * (last + 1) / 2]
        );
    }
}
