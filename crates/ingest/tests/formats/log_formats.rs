//! Access logs as nginx and Apache write them.

use proptest::prelude::*;
use safezone_ingest::{Decoded, Decoder, Encoding, Limits, LogFormat, LogFormatError, whole_records_len};
use safezone_rules::RuleSet;
use serde_json::{Value, json};

#[derive(Debug, PartialEq)]
enum Misfit {
    NoReading(String),
    SeveralReadings(String),
    CutShort,
}

/// The fields that a line may have beside its format's variables.
const OTHER_PATHS: [&str; 10] = [
    "time",
    "request_method",
    "request_uri",
    "server_protocol",
    "host_uri",
    "stream",
    "log",
    "attrs.tag",
    "code",
    "x",
];
const OF_COMBINED: &str = "$remote_addr $remote_logname $remote_user $time_local $request $status $body_bytes_sent $http_referer $http_user_agent";

/// The records of a log, with a null for each line that cannot be read. A variable that is absent is an empty text.
fn read_all(format: &str, log: &str) -> (Vec<Value>, Option<Misfit>) {
    let spelt = format
        .replace("common", "combined")
        .replace("vhost_", "$host ")
        .replace("combined", OF_COMBINED)
        .replace("${", "$");
    let variables = spelt
        .split('$')
        .skip(1)
        .filter_map(|it| it.split(|char: char| !char.is_alphanumeric() && char != '_').next());
    let (variables, format) = (Vec::from_iter(variables), format.parse::<LogFormat>().expect(format));
    let decode = |path: &str| {
        let rules = RuleSet::parse(&format!("fields.it = {{ type = 'string', path = '{path}' }}")).unwrap();
        Decoder::new(&rules, Limits::default())
            .decode_log(&format, Encoding::Identity, log.as_bytes())
            .unwrap()
    };
    let Decoded { batch, flaws, .. } = decode("none");
    let mut records = vec![json!({}); batch.records];
    for path in variables.iter().chain(&OTHER_PATHS) {
        let (batch, absent) =
            (decode(path).batch, (variables.contains(path) && !log.starts_with('{')).then_some(""));
        for (record, &index) in records.iter_mut().zip(&batch.columns[0]) {
            batch
                .dictionary(0)
                .get(index)
                .or(absent)
                .into_iter()
                .for_each(|text| record[*path] = text.into());
        }
    }
    records.resize(batch.records + flaws.rejected, Value::Null);
    let misfit = flaws.problems.first().map(|it| {
        match it.reason.split_once('$').map(|(_, rest)| (rest, rest.split_once(" ends"))) {
            Some((_, Some((name, _)))) => Misfit::SeveralReadings(name.into()),
            Some((name, None)) => Misfit::NoReading(name.into()),
            None => it.reason.contains("cut short").then_some(Misfit::CutShort).expect(&it.reason),
        }
    });
    (records, misfit)
}

fn read(format: &str, line: &str) -> Result<Value, Misfit> {
    let (records, misfit) = read_all(format, &format!("{line}\n"));
    let [record] = <[Value; 1]>::try_from(records).unwrap();
    assert_eq!(record.is_null(), misfit.is_some());
    misfit.map_or(Ok(record), Err)
}

fn several_readings(variable: &str) -> Result<Value, Misfit> {
    Err(Misfit::SeveralReadings(variable.into()))
}

const AFTER_ADDRESS: &str = r#"- - [04/Jan/2027:18:50:08 +0000] "GET / HTTP/1.1" 503 157 "-" "curl/8""#;

#[test]
fn a_combined_line_gives_each_variable_its_time_and_the_parts_of_its_request() {
    let line = r#"192.0.2.7 - a b [04/Jan/2027:18:50:08 +0000] "GET /a?q=1 HTTP/1.1" 502 157 "-" "curl/8 (x)" "more""#;
    let expected = json!({
        "remote_addr": "192.0.2.7", "remote_logname": "", "remote_user": "a b",
        "time_local": "04/Jan/2027:18:50:08 +0000", "time": "04/Jan/2027:18:50:08 +0000",
        "request": "GET /a?q=1 HTTP/1.1", "request_method": "GET", "request_uri": "/a?q=1", "server_protocol": "HTTP/1.1",
        "status": "502", "body_bytes_sent": "157", "http_referer": "", "http_user_agent": "curl/8 (x)",
    });
    assert_eq!(read("combined", line), Ok(expected));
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
            assert_eq!(read(&format, &[list, "502", "/"].join(end)), Ok(expected), "{format}");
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
fn a_format_whose_everyday_lines_have_two_readings_is_refused_until_it_has_its_quotes() {
    for (format, variable) in [
        ("$upstream_status, $status, $http_user_agent", "upstream_status"),
        ("$msec : $upstream_response_length : $bytes_sent", "upstream_response_length"),
        ("$status $http_x_forwarded_for $uri $msec", "http_x_forwarded_for"),
        ("$status $http_user_agent $http_referer", "http_user_agent"),
    ] {
        let (error, quoted) = (format.parse::<LogFormat>().unwrap_err(), format!("\"${variable}\""));
        assert!(error.to_string().contains(&quoted), "{error}");
        format.replace(&format!("${variable}"), &quoted).parse::<LogFormat>().unwrap();
    }
    let record =
        read(r#""$upstream_status", $status, $http_user_agent"#, r#""502, 502", 200, 404, x"#).unwrap();
    assert_eq!(record, json!({"upstream_status": "502, 502", "status": "200", "http_user_agent": "404, x"}));
}

#[test]
fn a_separator_inside_a_value_shifts_no_later_field() {
    for (name, value) in [
        ("http_x_forwarded_for", "192.0.2.1, 198.51.100.9"),
        ("uri", "/annual report 2027.pdf"),
        ("http_user_agent", "a | b; c, 1.5 d"),
        ("tenant", "North Sea, Ltd"),
        ("upstream_addr", "10.0.0.1:80, unix:/run/a.sock : "),
        ("upstream_status", "-, 502 : "),
    ] {
        let record = read(
            &format!("$msec ${name} $host $status $request_time"),
            &format!("1.000 {value} shop 503 0.010"),
        );
        let expected = json!({"msec": "1.000", "time": "1.000", name: value, "host": "shop", "status": "503", "request_time": "0.010"});
        assert_eq!(record, Ok(expected));
    }
}

#[test]
fn one_list_of_upstreams_shows_how_long_the_others_are() {
    let format = "$http_host $upstream_addr $upstream_status";
    let expected = json!({"http_host": "a b", "upstream_addr": "c:80, d:80", "upstream_status": "502, 200"});
    assert_eq!(read(format, "a b c:80, d:80 502, 200"), Ok(expected));
    assert_eq!(read(format, "a c:80, d:80 200").unwrap()["http_host"], "a c:80,");
}

#[test]
fn apaches_time_stays_whole_under_a_name_of_ones_own_and_its_empty_user_is_read() {
    let record = read(r#"$h $l $u $t "$r" $status"#, &format!("::1 {AFTER_ADDRESS}")).unwrap();
    assert_eq!([&record["u"], &record["t"]], ["", "[04/Jan/2027:18:50:08 +0000]"]);
    let record = read(r#"$h $l $u [$t $zone] "$r" $status"#, &format!("::1 {AFTER_ADDRESS}")).unwrap();
    assert_eq!(record["zone"], "+0000");
    let line = format!("::1 {AFTER_ADDRESS}").replace("- - ", r#"- "" "#);
    assert_eq!(read("combined", &line).unwrap()["status"], "503");
}

#[test]
fn a_line_with_two_readings_is_rejected_and_names_the_variable_to_quote() {
    assert_eq!(read("$host $uri $status $request_time", "a /b 200 1 c 503 0.010"), several_readings("uri"));
    assert_eq!(read("$status $tenant $plan $msec", "200 a b c 1.0"), several_readings("tenant"));
    assert_eq!(
        read("$upstream_status $http_x_a [$msec]", "502 : 200 x [1.0]"),
        several_readings("upstream_status")
    );
    assert_eq!(read("$a $b $c $status", &("x ".repeat(100_000) + "200")), several_readings("a"));
}

#[test]
fn a_value_that_is_not_of_its_variables_type_rejects_its_line() {
    for (name, value) in
        [("status", "none"), ("status", "2000"), ("request_time", "x 0.120"), ("time_local", "noon")]
    {
        assert_eq!(
            read(&format!("$pid ${name}"), &format!("7 {value}")),
            Err(Misfit::NoReading(name.into()))
        );
    }
}

#[test]
fn a_line_with_more_before_its_address_does_not_pass_for_the_combined_format() {
    for start in
        ["shop.example:443 ::1", "shop.example 192.0.2.1", "192.0.2.1, 192.0.2.2", "Jan 14 18:50:08 web ::1"]
    {
        assert!(read("combined", &format!("{start} {AFTER_ADDRESS}")).is_err(), "{start}");
    }
    let record = read("vhost_combined", &format!("shop.example:443 ::1 {AFTER_ADDRESS}")).unwrap();
    assert_eq!([&record["host"], &record["remote_addr"]], ["shop.example", "::1"]);
}

#[test]
fn many_names_of_ones_own_are_told_apart_by_the_number_of_separators() {
    let format = Vec::from_iter((0..200).map(|nth| format!("$v{nth}"))).join(" ");
    let record = read(&format, &Vec::from_iter((0..200).map(|nth| nth.to_string())).join(" ")).unwrap();
    assert!((0..200).all(|nth| record[format!("v{nth}")] == *nth.to_string()));
}

#[test]
fn the_escapes_of_apache_and_of_nginxs_json_mode_are_decoded() {
    let record = read(r#""$agent""#, r#""\t\n\r\b\v\f\x09\u001B\\t\xc3\xa9\q""#).unwrap();
    assert_eq!(record["agent"], "\t\n\r\u{8}\u{b}\u{c}\t\u{1b}\\té\\q");
    assert_eq!(
        read("log_format a escape=none '$status $agent';", r#"200 "\t""#).unwrap()["agent"],
        r#""\t""#
    );
}

#[test]
fn a_directive_may_have_comments_and_any_quoting_that_nginx_allows() {
    let directive = "# It's ours.\nlog_format\t'a'  # $when\n escape=default '$msec #' # \"what\n $status \"\\\"$uri\\\"\\d\"; # end";
    let record = read(directive, r#"1.0 #503"/"\d"#).unwrap();
    assert_eq!([&record["status"], &record["uri"]], ["503", "/"]);
}

#[test]
fn a_directive_that_writes_json_leaves_its_keys_alone() {
    let directive = r#"log_format j escape=json '{ "code":"$status"}';"#;
    assert_eq!(read(directive, r#"{ "code":"503"}"#), Ok(json!({"code": "503"})));
    assert_eq!(directive.replace("=json", "=none").parse::<LogFormat>(), Err(LogFormatError::UnescapedJson));
}

#[test]
fn a_last_header_is_the_rest_of_the_line_unless_that_ends_as_a_further_field_would() {
    for more in ["0.120", "a 157", "-", "\"a\""] {
        assert_eq!(
            read("$status $http_x_cache", &format!("200 MISS {more}")),
            several_readings("http_x_cache")
        );
        assert_eq!(
            read("$status $rest", &format!("200 MISS {more}")).unwrap()["rest"],
            format!("MISS {more}")
        );
    }
    for (line, value) in
        [("200 Miss from cloudfront", "Miss from cloudfront"), ("200 MISS\t0.120", "MISS"), ("200 7", "7")]
    {
        assert_eq!(read("$status $http_x_cache", line).unwrap()["http_x_cache"], value);
    }
    assert_eq!(read("$status $http_user_agent", "200 Android 10").unwrap()["http_user_agent"], "Android 10");
}

#[test]
fn a_hole_that_is_longer_than_a_batch_is_no_record() {
    assert_eq!(read_all("combined", &"\0".repeat(100)), (vec![], None));
}

#[test]
fn dockers_own_fields_stay_beside_those_of_its_line() {
    let line = json!({"log": "a b\n", "stream": "stderr", "time": "2027-01-04T18:50:09Z"}).to_string();
    let line = line.replace(r#""time""#, r#""attrs":{"tag":"web"},"time""#);
    let expected = json!({"log": "a b\n", "stream": "stderr", "time": "2027-01-04T18:50:09Z", "attrs.tag": "web", "message": "a b"});
    assert_eq!(read("$message", &line), Ok(expected));
}

#[test]
fn dockers_keys_may_come_in_any_order() {
    let keys = [r#""log":"a b\n""#, r#""stream":"stderr""#, r#""time":"2027-01-04T18:50:09Z""#];
    for order in [[1, 0, 2], [2, 1, 0]] {
        let line = format!("{{{}}}", order.map(|it| keys[it]).join(","));
        assert_eq!(read("$message", &line).unwrap()["message"], "a b", "{line}");
    }
}

#[test]
fn a_containers_lines_are_unwrapped_and_their_pieces_joined() {
    const TIME: &str = "2027-01-04T18:50:09.000000001Z";
    let cri =
        |stream, text: &str, is_last| format!("{TIME} {stream} {} {text}\n", if is_last { "F" } else { "P" });
    let docker = |stream, text: &str, is_last| {
        let log = [text, if is_last { "\n" } else { "" }].concat();
        format!("{}\n", json!({"log": log, "stream": stream, "time": TIME}))
    };
    for wrap in [&cri as &dyn Fn(&'static str, &str, bool) -> String, &docker] {
        let text = format!("::1 {AFTER_ADDRESS}");
        let lines = [
            wrap("stdout", r#"{"status": 200}"#, true),
            wrap("stdout", &text[..20], false),
            wrap("stderr", "an error log's line", true),
            wrap("stdout", &text[20..], true),
        ];
        let (records, _) = read_all("combined", &lines.concat());
        let found: Value = records.iter().map(|record| json!([record["status"], record["time"]])).collect();
        assert_eq!(found, json!([["200", TIME], ["503", "04/Jan/2027:18:50:08 +0000"], [null, null]]));

        assert_eq!(whole_records_len(lines.concat().as_bytes()), lines.concat().len());
        assert_eq!(whole_records_len(lines[..3].concat().as_bytes()), lines[0].len());
        assert_eq!(read_all("combined", &lines[1]), (vec![Value::Null], Some(Misfit::CutShort)));
    }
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
    ] {
        assert_eq!(read(&format!("$status ${name}"), &format!("200 {value}")).unwrap()[name], value);
    }
    assert_eq!(read("$status $server_name", "200 ~^(a|b)$ 0.120").unwrap()["server_name"], "~^(a|b)$");
    assert_eq!(read("$status $server_name", "200 example.com|0.120"), several_readings("server_name"));
    let record = read("$status $time_iso8601", "200 2020-01-01T10:00:00+00:00,0.120").unwrap();
    assert_eq!(record["time_iso8601"], "2020-01-01T10:00:00+00:00");
}

#[test]
fn a_line_of_json_is_left_alone_and_one_that_does_not_fit_is_reported() {
    assert_eq!(read("combined", r#"{"x": 1}"#), Ok(json!({"x": "1"})));
    assert_eq!(
        read("combined", "2027/01/04 18:50:08 [no live upstreams"),
        Err(Misfit::NoReading("remote_user".into()))
    );
}

#[test]
fn a_format_that_cannot_be_used_says_why() {
    assert_eq!("combind".parse::<LogFormat>(), Err(LogFormatError::NoVariables));
    assert_eq!(
        "log_format a $status; access_log a;".parse::<LogFormat>(),
        Err(LogFormatError::MoreAfterDirective)
    );
    assert_eq!("$status\n$uri".parse::<LogFormat>(), Err(LogFormatError::SeveralLines));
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
        prop_assert_eq!(read(r#""$agent" $status"#, &line), Ok(json!({"agent": agent, "status": "200"})));
    }
}

/// The bias: nginx writes the same line for the header `MISS` and a further field.
#[test]
fn a_further_word_is_part_of_an_unquoted_last_header_and_not_of_a_quoted_one() {
    assert_eq!(read("$status $http_x_cache", "200 MISS oslo").unwrap()["http_x_cache"], "MISS oslo");
    assert_eq!(read(r#"$status "$http_x_cache""#, r#"200 "MISS" oslo"#).unwrap()["http_x_cache"], "MISS");
}

#[test]
fn columns_may_be_padded_to_any_width() {
    for [took, client] in [["request_time", "remote_addr"], ["took", "remote_addr"], ["took", "client"]] {
        let format = format!(r#"$msec ${took} ${client} $result/$status $request_method "$http_x""#);
        for (ms, width) in ["7", "42", "60001", "120000"].into_iter().flat_map(|ms| [(ms, 0), (ms, 15)]) {
            let line = format!(r#"1.000 {ms:>6} {:<width$} TCP_MISS/504 GET "a  b""#, "192.0.2.7");
            let record = read(&format, &line).expect(&line);
            let values = [took, client, "result", "status", "http_x"].map(|name| &record[name]);
            assert_eq!(values, [ms, "192.0.2.7", "TCP_MISS", "504", "a  b"], "{format}: {line}");
        }
    }
    let record = read("$status $https $uri", "200  /a  b").unwrap();
    assert_eq!([&record["https"], &record["uri"]], ["", "/a  b"], "a line that can be read as it stands is");
}

#[test]
fn json_and_text_are_read_behind_each_of_syslogs_headers() {
    for header in [
        "Jan  4 18:50:08 web1 nginx: ",
        "<190>Jan 14 18:50:08 web1 nginx[71]: ",
        "2027-01-04T18:50:08.000000+00:00 web1 nginx: ",
        "2027-01-04T18:50:08Z web1 nginx:  ",
        "<190>1 2027-01-04T18:50:08Z web1 nginx 71 - - ",
    ] {
        for format in ["combined", r#"{"code":"$status"}"#] {
            assert_eq!(
                read(format, &format!(r#"{header}{{"code":503}}"#)).unwrap()["code"],
                "503",
                "{header}"
            );
        }
        for user in ["- -", "- bob"] {
            let record =
                read("combined", &format!("{header}::1 {}", AFTER_ADDRESS.replace("- -", user))).unwrap();
            assert_eq!([&record["remote_addr"], &record["status"]], ["::1", "503"], "{header}");
        }
    }
}

#[test]
fn a_named_format_steps_over_its_servers_messages_and_over_nothing_else() {
    for (format, message) in [
        ("haproxy_raw", "192.0.2.7:40112 [04/Jan/2027:18:50:08.000] web/1: SSL handshake failure"),
        (
            "haproxy",
            "Jan  4 18:50:08 lb1 haproxy[71]: ::1:40112 [04/Jan/2027:18:50:08.000] web/1: Timeout during SSL handshake",
        ),
        (
            "haproxy",
            "Jan  4 18:50:08 lb1 haproxy[71]: Server app/a is DOWN, reason: Layer4 timeout. 0 active and 0 backup servers left.",
        ),
        ("haproxy", "Jan  4 18:50:08 lb1 haproxy[71]: backend app has no server available!"),
        ("haproxy_raw", "[NOTICE]   (1) : Loading success."),
        ("combined", "2027-01-04T18:50:09Z stderr F 2027/01/04 18:50:08 [error] 7#7: no live upstreams"),
        (
            "combined",
            "[Mon Jan 04 18:50:08.000001 2027] [core:notice] [pid 1] AH00094: Command line: 'httpd'",
        ),
        ("envoy", "[2027-01-04 18:50:08.123][1][info][main] starting main dispatch loop"),
    ] {
        assert_eq!(read_all(format, &format!("{message}\n")), (vec![], None), "{message}");
        assert!(read("$status $request_time", message).is_err(), "{message}");
    }
    for changed in
        ["192.0.2.7:40112 [04/Jan/2027:18:50:08.000] web app/a 503", "Connect from 192.0.2.7:40112 to ::1:80"]
    {
        assert!(
            read("haproxy", &format!("Jan  4 18:50:08 lb1 haproxy[71]: {changed}")).is_err(),
            "{changed}"
        );
    }
}
