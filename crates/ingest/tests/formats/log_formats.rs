//! Access logs as nginx and Apache write them.

use proptest::prelude::*;
use safezone_ingest::{LogFormat, LogFormatError};
use serde_json::{Value, json};

fn read(format: &str, line: &str) -> Option<Value> {
    let mut out = Vec::new();
    let fits = format.parse::<LogFormat>().unwrap().write_json(line.as_bytes(), &mut out);
    assert!(fits || out == line.as_bytes());
    fits.then(|| serde_json::from_slice(&out).unwrap())
}

#[test]
fn a_combined_line_gives_each_variable_its_time_and_the_parts_of_its_request() {
    let line = r#"192.0.2.7 - a b [04/Jan/2027:18:50:08 +0000] "GET /a?q=1 HTTP/1.1" 502 157 "-" "curl/8 (x)" "more""#;
    let expected = json!({
        "remote_addr": "192.0.2.7", "remote_logname": "", "remote_user": "a b",
        "time_local": "04/Jan/2027:18:50:08 +0000", "time": "04/Jan/2027:18:50:08 +0000",
        "request": "GET /a?q=1 HTTP/1.1", "request_method": "GET", "request_uri": "/a?q=1", "server_protocol": "HTTP/1.1",
        "status": "502", "body_bytes_sent": "157", "http_referer": "", "http_user_agent": "curl/8 (x)",
    });
    assert_eq!(read("combined", line), Some(expected));
}

#[test]
fn a_client_cannot_forge_a_status_with_quotes_in_its_request() {
    for quote in [r#"\""#, r"\x22"] {
        let line =
            format!(r#"::1 - - [04/Jan/2027:18:50:08 +0000] "\x16{quote} 200 1 {quote}\\" 400 - "-" "-""#);
        let record = read("combined", &line).unwrap();
        assert_eq!((&record["status"], &record["body_bytes_sent"]), (&json!("400"), &json!("0")));
        assert_eq!(record["request"], "\u{16}\" 200 1 \"\\");
    }
}

#[test]
fn a_directive_can_be_pasted_from_nginxs_configuration() {
    let directive = "log_format timed '$time_local $request ${status}s\\t'\n  \"$upstream_status $upstream_response_time $host$uri\";";
    let line =
        "04/Jan/2027:18:50:08 +0000 GET / HTTP/2.0 200s\t502, 404 : 200 0.001, 0.002 : 0.003 example.com/";
    let record = read(directive, line).unwrap();
    for (key, value) in [
        ("time", "04/Jan/2027:18:50:08 +0000"),
        ("request_uri", "/"),
        ("status", "200"),
        ("upstream_status", "502, 404 : 200"),
        ("upstream_response_time", "0.001, 0.002 : 0.003"),
        ("host_uri", "example.com/"),
    ] {
        assert_eq!(record[key], value);
    }
}

#[test]
fn a_list_of_upstreams_is_not_cut_where_its_own_separator_looks_like_its_end() {
    for end in [",", ":", ": ", " ", " - ", "|"] {
        for list in ["0.004", "0.003, 0.120", "0.003 : 0.120", "0.003, - : 0.120", "0.003, -"] {
            let format = ["$upstream_response_time", "$status", "$uri"].join(end);
            let expected = json!({"upstream_response_time": list, "status": "502", "uri": "/"});
            assert_eq!(read(&format, &[list, "502", "/"].join(end)), Some(expected), "{format}");
        }
    }
}

#[test]
fn a_list_of_upstreams_is_read_although_its_own_separator_follows_it() {
    let record = read("$upstream_response_time, $status, $uri", "0.003, 0.120, 502, /").unwrap();
    assert_eq!(record["status"], "502", "the fields after the list are shifted");
}

#[test]
fn the_numbers_after_a_list_of_upstreams_show_how_long_it_is() {
    let lists = [
        ["a:80", "502", "0.003"],
        ["a:80, b:80", "502, 200", "0.003, 0.120"],
        ["a:80, b:80 : unix:/c, pool", "502, - : 504, 502", "0.003, - : 0.120, 0.000"],
    ];
    let orders: [&[&str]; 4] = [
        &["upstream_addr", "upstream_status", "upstream_cache_status", "upstream_response_time", "status"],
        &["upstream_status", "status", "request_time", "uri"],
        &["uri", "upstream_response_time", "request_time", "status", "upstream_addr"],
        &["upstream_addr", "status", "uri"],
    ];
    for (end, [addresses, statuses, times]) in
        [", ", " : "].into_iter().flat_map(|end| lists.map(|it| (end, it)))
    {
        let all = json!({
            "upstream_addr": addresses, "upstream_status": statuses, "upstream_response_time": times,
            "upstream_cache_status": "MISS", "status": "502", "request_time": "0.125", "uri": "/",
        });
        for names in orders {
            let format = Vec::from_iter(names.iter().map(|name| format!("${name}"))).join(end);
            let line = Vec::from_iter(names.iter().map(|&name| all[name].as_str().unwrap())).join(end);
            let record = read(&format, &line).unwrap();
            assert!(names.iter().all(|&name| record[name] == all[name]), "{format} read {line} as {record}");
        }
    }
}

#[test]
fn a_client_cannot_make_a_list_of_upstreams_longer() {
    let format = "$upstream_status, $status, $http_user_agent";
    assert_eq!(read(format, "502, 502, 200, x").unwrap()["status"], "502");
    // A line that has no good reading keeps its first.
    assert_eq!(
        read("$upstream_response_time, $status, $uri", "0.003, none, 200, /").unwrap()["status"],
        "none"
    );
}

/// A known issue: the same line is that of one upstream and a client that calls itself `200, x`.
#[test]
#[should_panic(expected = "the fields after the list are shifted")]
fn a_list_of_upstreams_is_read_although_only_its_like_and_free_text_follow_it() {
    let record = read("$upstream_status, $status, $http_user_agent", "502, 502, 200, x").unwrap();
    assert_eq!(record["status"], "200", "the fields after the list are shifted");
}

/// A known issue: the same line is that of a header with a space, which must be kept whole.
#[test]
#[should_panic(expected = "the header took in the next field")]
fn a_last_variable_that_is_a_header_does_not_take_in_the_rest_of_the_line() {
    let record = read("$status $http_x_cache", "200 MISS 0.120").unwrap();
    assert_eq!(record["http_x_cache"], "MISS", "the header took in the next field");
}

#[test]
fn a_last_variable_that_is_one_word_does_not_take_in_the_rest_of_the_line() {
    for (name, value) in [
        ("upstream_cache_status", "MISS"),
        ("request_time", "0.120"),
        ("upstream_status", "502, 404 : 200"),
        ("time_local", "04/Jan/2027:18:50:08 +0000"),
    ] {
        for more in ["", " 0.120", "\t0.120", ",0.120", "|a b"] {
            let record = read(&format!("$status ${name}"), &format!("200 {value}{more}")).unwrap();
            assert_eq!(record[name], value);
        }
    }
    let combined = r#"::1 - - [04/Jan/2027:18:50:08 +0000] "GET / HTTP/1.1" 200 157 "-" "curl/8""#;
    assert_eq!(read("common", combined).unwrap()["body_bytes_sent"], "157");
    for name in ["http_user_agent", "upstream_http_server"] {
        assert_eq!(read(&format!("$status ${name}"), "200 a (b, c)").unwrap()[name], "a (b, c)");
    }
}

#[test]
fn a_last_variable_is_not_cut_at_a_separator_of_its_own() {
    for (name, value) in [
        ("server_name", "~^(www|api)[0-9]{1,2}[.]example[.]com$"),
        ("time_iso8601", "2020-01-01 10:00:00Z"),
        ("time_iso8601", "2020-01-01T10:00:00,123Z"),
        ("request_time", " 0.120"),
    ] {
        assert_eq!(read(&format!("$status ${name}"), &format!("200 {value}")).unwrap()[name], value);
    }
    assert_eq!(read("$status $server_name", "200 ~^(a|b)$ 0.120").unwrap()["server_name"], "~^(a|b)$");
    assert_eq!(read("$status $server_name", "200 example.com|0.120").unwrap()["server_name"], "example.com");
    let record = read("$status $time_iso8601", "200 2020-01-01T10:00:00+00:00,0.120").unwrap();
    assert_eq!(record["time_iso8601"], "2020-01-01T10:00:00+00:00");
}

#[test]
fn a_line_of_json_is_left_alone_and_one_that_does_not_fit_is_reported() {
    assert_eq!(read("combined", r#"{"x": 1}"#), Some(json!({"x": 1})));
    assert_eq!(read("combined", "2027/01/04 18:50:08 [error] 7#7: no live upstreams"), None);
}

#[test]
fn a_format_that_cannot_be_used_says_why() {
    assert_eq!("combind".parse::<LogFormat>(), Err(LogFormatError::NoVariables));
    assert_eq!("${status".parse::<LogFormat>(), Err(LogFormatError::Unclosed('{')));
    assert_eq!("log_format a '$status".parse::<LogFormat>(), Err(LogFormatError::Unclosed('\'')));
}

proptest! {
    #[test]
    fn whatever_nginx_escapes_comes_back_as_it_was(agent in "[ -~\u{1}\né]{2,40}") {
        let escape = |byte: u8| match byte {
            b'"' | b'\\' | ..b' ' | 0x7f.. => format!("\\x{byte:02X}"),
            _ => char::from(byte).to_string(),
        };
        let line = format!("\"{}\" 200", agent.bytes().map(escape).collect::<String>());
        prop_assert_eq!(read(r#""$agent" $status"#, &line), Some(json!({"agent": agent, "status": "200"})));
    }
}
