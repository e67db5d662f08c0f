//! The logs of servers other than nginx.
//!
//! Apache 2.4, HAProxy 2.6 and Caddy 2.6 wrote the samples, for the same six requests: a GET, a HEAD, one that fails, one with
//! odd bytes in its path and agent, the start of a TLS handshake, and a path with a space. Caddy logs only the first four.

use safezone_ingest::{Decoder, Encoding};
use safezone_rules::RuleSet;

const AGENT: &str = "a \"b\" \\ \tc é\u{fffd}";

/// Each record's value at a path, and how many lines were rejected. Every record must have a time.
fn column(format: &str, log: &str, path: &str) -> (Vec<String>, usize) {
    let rules = RuleSet::parse(&format!("fields.it = {{ type = 'string', path = '{path}' }}")).unwrap();
    let decoder = Decoder::replaying(&rules, if log.contains("\"ts\"") { "ts" } else { "time" });
    let decoded = decoder.decode_log(&format.parse().unwrap(), Encoding::Identity, log.as_bytes()).unwrap();
    let day_ms = 86_400_000;
    assert!(
        decoded.times_unix_ms(0).all(|ms| ms.is_some_and(|ms| ms.abs_diff(1_799_398_933_000) < day_ms)),
        "{log}"
    );
    let text = |&index: &i64| decoded.batch.dictionary(0).get(index).unwrap_or_default().to_owned();
    (decoded.batch.columns[0].iter().map(text).collect(), decoded.flaws.rejected)
}

fn sample(name: &str) -> String {
    std::fs::read_to_string(format!("{}/tests/samples/servers/{name}.log", env!("CARGO_MANIFEST_DIR")))
        .unwrap()
}

#[test]
fn apaches_text_formats_give_the_same_statuses() {
    for (format, name) in [
        ("combined", "apache-combined"),
        ("vhost_combined", "apache-vhost"),
        ("common", "apache-common"),
        ("common", "apache-combined"),
        (r#"$http_x_forwarded_for $time_local "$request" $status $body_bytes_sent $time_us"#, "apache-own"),
    ] {
        assert_eq!(
            column(format, &sample(name), "status").0,
            ["200", "200", "404", "404", "400", "400"],
            "{name}"
        );
    }
    assert_eq!(column("combined", &sample("apache-combined"), "http_user_agent").0[3], AGENT);
    assert_eq!(column("combined", &sample("apache-vhost"), "status"), (vec![], 6));
}

#[test]
fn apaches_json_is_read_but_for_a_dash_without_quotes() {
    let (agents, rejected) = column("combined", &sample("apache-json"), "agent");
    assert_eq!((agents.len(), &*agents[2], rejected), (5, AGENT, 1));
}

#[test]
fn haproxys_log_is_read_with_and_without_captured_headers() {
    for (format, log) in [("haproxy", sample("haproxy")), ("haproxy_raw", sample("haproxy-raw"))] {
        assert_eq!(column(format, &log, "status").0, ["200", "200", "503", "404", "400", "400"]);
        assert_eq!(column(format, &log, "backend").0, ["app", "app", "dead", "app", "web", "web"]);
        assert_eq!(column(format, &log, "remote_addr").0, ["127.0.0.1"; 6]);
    }
}

#[test]
fn caddys_headers_are_read_out_of_their_lists() {
    let agents = column("combined", &sample("caddy"), "request.headers.User-Agent").0;
    assert_eq!(agents, ["curl/8", "curl/8", "curl/8", AGENT]);
}

/// These two lines follow the formats' documentation, and were not written by the servers.
#[test]
fn the_default_formats_of_envoy_and_cloudfront_are_read() {
    let envoy = "[2027-01-08T09:02:13.310Z] \"POST /a HTTP/2\" 504 UT,URX 154 24 15000 - \"192.0.2.1, 192.0.2.2\" \"a b\" \
                 \"7c1d\" \"shop.example\" \"tcp://10.0.2.1:80\"\n";
    assert_eq!(column("envoy", envoy, "duration_ms").0, ["15000"]);
    let cloudfront = "#Version: 1.0\n2027-01-08\t09:02:13\tOSL50-C1\t392\t2001:db8::1\tGET\td1.cloudfront.net\t/a\t000\t-\t\
                      curl/8\t-\t-\tError\tSOX4-_w==\tshop.example\thttps\t23\t0.001\t-\tTLSv1.3\n";
    assert_eq!(column("cloudfront", cloudfront, "host"), (vec!["shop.example".into()], 0));
}

#[test]
fn a_line_that_haproxy_cut_short_in_its_request_counts() {
    for (format, log) in [("haproxy", sample("haproxy")), ("haproxy_raw", sample("haproxy-raw"))] {
        let whole = log.lines().find(|line| line.contains(" 503 ")).unwrap();
        let cut = format!("{}?long\n", whole.strip_suffix(" HTTP/1.1\"").unwrap());
        for (path, value) in [("status", "503"), ("request_method", "GET"), ("server_protocol", "")] {
            assert_eq!(column(format, &cut, path), (vec![value.into()], 0));
        }
    }
}

#[test]
fn a_servers_own_json_does_not_pass_for_an_empty_otlp_request() {
    let decoder = Decoder::replaying(&RuleSet::parse("fields.status.type = 'number'").unwrap(), "time");
    let decode =
        |body: &str| decoder.decode(safezone_ingest::Format::OtlpJson, Encoding::Identity, body.as_bytes());
    assert!(decode(r#"{"status": 502}"#).unwrap_err().to_string().contains("/v1/records"));
    assert!(decode("{}").is_ok() && decode(r#"{"resourceLogs": []}"#).is_ok());
}

#[test]
fn a_line_that_haproxy_cut_short_in_its_captured_headers_counts() {
    for (format, log) in [("haproxy", sample("haproxy")), ("haproxy_raw", sample("haproxy-raw"))] {
        let whole = log.lines().find(|line| line.contains(" 503 ")).unwrap();
        let cut_at = |text: &str| format!("{}\n", whole.split_once(text).unwrap().0);
        assert_eq!(column(format, &cut_at("|curl"), "status"), (vec!["503".into()], 0));
        assert_eq!(column(format, &cut_at(" {"), "status"), (vec![], 1));
    }
}

fn common_line(start: &str, request: &str) -> String {
    format!("{start} [08/Jan/2027:09:02:13 +0000] \"{request}\" 503 0\n")
}

#[test]
fn a_user_may_have_a_dash_in_its_name_but_a_line_with_more_fields_is_rejected() {
    let users = |start| column("common", &common_line(start, "GET /a HTTP/1.1"), "remote_user");
    assert_eq!(users("192.0.2.1 - Acme - Prod"), (vec!["Acme - Prod".into()], 0));
    for start in
        ["shop 192.0.2.1 - bob", "shop - 192.0.2.1 - -", "shop edge 192.0.2.1 - bob", "192.0.2.1 - - bob"]
    {
        assert_eq!(users(start), (vec![], 1), "{start}");
    }
}

#[test]
fn spaces_after_a_request_are_in_none_of_its_parts() {
    let line = common_line("192.0.2.1 - -", "GET /a HTTP/1.1  ");
    assert_eq!(column("common", &line, "request_uri").0, ["/a"]);
    assert_eq!(column("common", &line, "server_protocol").0, ["HTTP/1.1"]);
}

#[test]
fn a_protocol_that_ends_in_spaces_is_read() {
    let format = r#"$remote_addr [$time_local] "$server_protocol" $status"#;
    let read = |protocol, field| column(format, &common_line("192.0.2.1", protocol), field);
    assert_eq!(read("HTTP/1.1  ", "status"), (vec!["503".into()], 0));
    assert_eq!(read("HTTP/1.1  ", "server_protocol").0, ["HTTP/1.1"]);
    assert_eq!(read("GET /a HTTP/1.1", "status"), (vec![], 1));
}

/// The bias: a log that has gained a field before its user has the same line.
#[test]
fn a_user_whose_last_word_is_a_dash_is_rejected_and_counted() {
    let line = common_line("192.0.2.1 - Acme -", "GET /a HTTP/1.1");
    assert_eq!(column("common", &line, "status"), (vec![], 1));
}
