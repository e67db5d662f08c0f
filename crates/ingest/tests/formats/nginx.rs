//! A real nginx logs random requests in random formats. Each line is read exactly, or is rejected.
//!
//! What each variable held is known from a log that has it alone. `NGINX_SEEDS=100..200` tries other seeds.
#![cfg(target_os = "linux")]

use std::fmt::Write as _;
use std::fs;
use std::io::{Read, Write};
use std::net::Shutdown;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use rand::prelude::*;
use safezone_ingest::{Decoded, Decoder, Encoding, Limits, LogFormat, LogFormatError};
use safezone_rules::RuleSet;

const FORMATS: usize = 100;
const REQUESTS: usize = 200;
const VARIABLES: [&str; 26] = [
    "body_bytes_sent",
    "bytes_sent",
    "cookie_a",
    "host",
    "http_referer",
    "http_user_agent",
    "http_x_forwarded_for",
    "msec",
    "remote_addr",
    "request",
    "request_length",
    "request_method",
    "request_time",
    "request_uri",
    "scheme",
    "server_protocol",
    "status",
    "tenant",
    "time_iso8601",
    "time_local",
    "upstream_addr",
    "upstream_connect_time",
    "upstream_response_length",
    "upstream_response_time",
    "upstream_status",
    "uri",
];
const SEPARATORS: [&str; 10] = [" ", " ", " ", "\t", ",", ", ", "|", " - ", " : ", ";"];
/// What a hostile request's texts are made of.
const PIECES: [&str; 24] = [
    " ",
    " ",
    " ",
    ",",
    ", ",
    " : ",
    "|",
    ";",
    "-",
    " - ",
    "\t",
    "\"",
    "\" \"",
    "\\",
    "\\x22",
    "[",
    "]",
    "200",
    "0.120",
    "a",
    "é",
    "192.0.2.1",
    "{\"status\":200}",
    "[04/Jan/2027:18:50:08 +0000]",
];

struct Layout {
    directive: String,
    variables: Vec<&'static str>,
    /// Whether every value is escaped and in quotes, so that no line may be rejected.
    is_quoted: bool,
}

fn layout(nth: usize, random: &mut StdRng) -> Layout {
    let count = random.random_range(2..9);
    let variables: Vec<_> = VARIABLES.choose_multiple(random, count).copied().collect();
    let escape = *["", "", "escape=default", "escape=json", "escape=none"].choose(random).unwrap();
    let is_json = random.random_bool(0.1);
    let (is_quoted, separator) = (is_json || random.random_bool(0.1), *SEPARATORS.choose(random).unwrap());
    let spell = |name: &&str| match random.random_range(0..10) {
        _ if is_json => format!("\"{name}\":\"${name}\""),
        style if is_quoted || style < 2 => format!("\"${name}\""),
        2 => format!("[${name}]"),
        3 => format!("k=${{{name}}}"),
        _ => format!("${name}"),
    };
    let spelt: Vec<_> = variables.iter().map(spell).collect();
    let text = if is_json {
        format!("{{{}}}", spelt.join(","))
    } else {
        spelt.join(&format!("{separator}' # it's $next\n'"))
    };
    Layout {
        directive: format!("log_format f{nth} {escape} '{text}';"),
        variables,
        is_quoted: is_quoted && escape != "escape=none",
    }
}

/// The paths lead to no upstream, to one, to two, and to a second group that answers or whose name does not resolve.
fn request(is_hostile: bool, random: &mut StdRng) -> String {
    let paths = ["own", "one", "two", "again", "lost"];
    let path = *paths[..if is_hostile { paths.len() } else { 3 }].choose(random).unwrap();
    let is_malformed = is_hostile && random.random_bool(0.1);
    let mut text = |ordinary: &str| match is_hostile && random.random_bool(0.6) {
        true => (0..random.random_range(0..7)).map(|_| *PIECES.choose(random).unwrap()).collect(),
        false => ordinary.to_owned(),
    };
    let file = text("a.png");
    let file = if is_malformed { file } else { file.bytes().map(|byte| format!("%{byte:02X}")).collect() };
    format!(
        "GET /{path}/{file} HTTP/1.1\r\nConnection: close\r\nHost: shop{}\r\nUser-Agent: {}\r\nReferer: {}\r\n\
         X-Forwarded-For: {}\r\nX-Tenant: t{}\r\nCookie: a={}\r\n\r\n",
        text(".example").replace([' ', '\t', '/'], ""),
        text("Mozilla/5.0 (X11; Linux x86_64) Firefox/140.0"),
        text("https://shop.example/"),
        text("192.0.2.7, 198.51.100.9"),
        text("enant"),
        text("b"),
    )
}

struct Nginx(Child);

impl Drop for Nginx {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

fn start(dir: &Path, layouts: &[Layout]) -> Nginx {
    let (mut formats, mut logs, at) = (String::new(), String::new(), dir.display());
    for (nth, layout) in layouts.iter().enumerate() {
        writeln!(formats, "{}", layout.directive).unwrap();
        writeln!(logs, "access_log f{nth}.log f{nth};").unwrap();
    }
    for name in VARIABLES {
        writeln!(formats, "log_format {name} escape=none ${name};").unwrap();
        writeln!(logs, "access_log {name}.log {name};").unwrap();
    }
    let scratch = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
        .map(|it| format!("{it}_temp_path {it};"))
        .concat();
    let config = format!(
        "daemon off; master_process off; pid nginx.pid; events {{}}
        http {{
            {scratch} {formats} access_log off;
            map $http_x_tenant $tenant {{ default $http_x_tenant; }}
            upstream two {{ server unix:{at}/dead max_fails=0; server unix:{at}/origin backup; }}
            server {{ listen unix:{at}/origin; return 200 hello; }}
            server {{
                listen unix:{at}/front; {logs}
                location / {{ return 404; }}
                location /one {{ proxy_pass http://unix:{at}/origin; }}
                location /two {{ proxy_pass http://two; }}
                location /again {{ proxy_pass http://unix:{at}/dead; error_page 502 = @two; }}
                location /lost {{ proxy_pass http://unix:{at}/dead; error_page 502 = @unresolved; }}
                location @two {{ proxy_pass http://two; }}
                location @unresolved {{ set $name nowhere.invalid; proxy_pass http://$name; }}
                proxy_ignore_client_abort on;
            }}
        }}"
    );
    fs::write(dir.join("nginx.conf"), config).unwrap();
    let nginx = Command::new("nginx").args(["-e", "error.log", "-c", "nginx.conf", "-p"]).arg(dir).spawn();
    let (nginx, began) =
        (Nginx(nginx.expect("scripts/install-test-tools.sh installs nginx")), Instant::now());
    while !dir.join("nginx.pid").exists() {
        assert!(began.elapsed() < Duration::from_secs(30), "{:?}", fs::read_to_string(dir.join("error.log")));
        std::thread::sleep(Duration::from_millis(10));
    }
    nginx
}

#[derive(Debug, Default)]
struct Totals {
    refused_formats: usize,
    read_lines: usize,
    rejected_lines: usize,
}

fn check(seed: u64, totals: &mut Totals) {
    let (random, dir) = (&mut StdRng::seed_from_u64(seed), tempfile::tempdir().unwrap());
    let layouts: Vec<_> = (0..FORMATS).map(|nth| layout(nth, random)).collect();
    let (_nginx, is_hostile) = (start(dir.path(), &layouts), |request: usize| request >= REQUESTS / 4);
    for nth in 0..REQUESTS {
        let mut stream = UnixStream::connect(dir.path().join("front")).unwrap();
        stream.write_all(request(is_hostile(nth), random).as_bytes()).unwrap();
        stream.shutdown(Shutdown::Write).unwrap();
        stream.read_to_end(&mut Vec::new()).unwrap();
    }
    let lines_of = |name: &str| {
        let (path, began) = (dir.path().join(format!("{name}.log")), Instant::now());
        loop {
            let log = String::from_utf8_lossy(&fs::read(&path).unwrap()).into_owned();
            if log.matches('\n').count() == REQUESTS {
                return Vec::from_iter(log.split_inclusive('\n').map(String::from));
            }
            assert!(began.elapsed() < Duration::from_secs(30), "{name} lacks lines");
        }
    };
    let truths = VARIABLES.map(lines_of);
    let rules =
        RuleSet::parse(&VARIABLES.map(|name| format!("fields.{name}.type = 'string'\n")).concat()).unwrap();
    let decoder = Decoder::new(&rules, Limits::default());

    for (nth, Layout { directive, variables, is_quoted }) in layouts.iter().enumerate() {
        let format = match directive.parse::<LogFormat>() {
            Err(LogFormatError::Ambiguous(_) | LogFormatError::UnescapedJson) if !is_quoted => {
                totals.refused_formats += 1;
                continue;
            }
            format => format.expect(directive),
        };
        for (request, line) in lines_of(&format!("f{nth}")).iter().enumerate() {
            let story = format!("seed {seed}\n{directive}\n{line}");
            let Decoded { batch, flaws, .. } =
                decoder.decode_log(&format, Encoding::Identity, line.as_bytes()).unwrap();
            assert_eq!(batch.records + flaws.rejected, 1, "{story}");
            if flaws.rejected == 1 {
                assert!(is_hostile(request) && !is_quoted, "{story}{:?}", flaws.problems);
                totals.rejected_lines += 1;
                continue;
            }
            for (field, name) in VARIABLES.iter().enumerate().filter(|(_, name)| variables.contains(name)) {
                let is_value = |text: &&str| !["", "-"].contains(text);
                let read = batch.dictionary(field).get(batch.columns[field][0]).filter(is_value);
                assert_eq!(
                    read,
                    truths[field][request].strip_suffix('\n').filter(is_value),
                    "${name} of {story}"
                );
            }
            totals.read_lines += 1;
        }
    }
}

#[test]
fn every_line_that_nginx_writes_is_read_exactly_or_is_rejected() {
    let seeds = std::env::var("NGINX_SEEDS").unwrap_or("0..5".into());
    let ((first, end), mut totals) = (seeds.split_once("..").unwrap(), Totals::default());
    (first.parse().unwrap()..end.parse().unwrap()).for_each(|seed| check(seed, &mut totals));
    println!("{totals:?}");
    assert!(
        totals.read_lines > 3 * (totals.rejected_lines + totals.refused_formats * REQUESTS),
        "{totals:?}"
    );
}
