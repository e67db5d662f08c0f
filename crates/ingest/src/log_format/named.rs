//! The formats that servers write by default, in nginx's words. A variable that nginx does not have is a single word here.

use std::sync::LazyLock;

use regex::bytes::Regex;

const COMMON: &str =
    r#"$remote_addr $remote_logname $remote_user [$time_local] "$request" $status $body_bytes_sent"#;
const COMBINED_END: &str = r#" "$http_referer" "$http_user_agent""#;
/// `option httplog`. Captured headers, if there are any, follow the lengths of the queues.
const HAPROXY: &str = "$remote_addr:$remote_port [$time_local] $frontend $backend/$server \
    $request_ms/$queue_ms/$connect_ms/$response_ms/$duration_ms $status $bytes_sent $request_cookie $response_cookie \
    $termination_state $connections $queues$captures \"$request\"";
const ENVOY: &str = "[$time_iso8601] \"$request\" $status $response_flags $bytes_received $body_bytes_sent $duration_ms \
    $upstream_ms \"$http_x_forwarded_for\" \"$http_user_agent\" \"$http_x_request_id\" \"$http_host\" \"$upstream_host\"";
/// The standard log, as far as `time-taken`.
const CLOUDFRONT: &str = "$date\t$time\t$edge_location\t$bytes_sent\t$remote_addr\t$request_method\t$distribution\t$uri\t\
    $status\t$http_referer\t$http_user_agent\t$args\t$http_cookie\t$result_type\t$request_id\t$host\t$scheme\t\
    $request_length\t$request_time";

/// HAProxy ends a line at 1,024 bytes by default.
pub(super) fn cuts_requests(format: &str) -> bool {
    format.ends_with(HAPROXY)
}

/// A line that HAProxy has cut short in its captured headers or its request, with dashes for what it lacks.
pub(super) fn closed(line: &[u8]) -> Option<Vec<u8>> {
    let end: &[u8] = match memchr::memchr_iter(b'"', line).count() {
        0 if line.contains(&b'{') => br#" "- - -""#,
        1 => br#" -""#,
        _ => return None,
    };
    Some([line, end].concat())
}

pub(super) fn format(name: &str) -> Option<String> {
    Some(match name {
        "common" => COMMON.into(),
        "combined" => [COMMON, COMBINED_END].concat(),
        "vhost_combined" => ["$host:$server_port ", COMMON, COMBINED_END].concat(),
        "haproxy" => ["$syslog$tag: ", HAPROXY].concat(),
        "haproxy_raw" => HAPROXY.into(),
        "envoy" => ENVOY.into(),
        "cloudfront" => CLOUDFRONT.into(),
        _ => return None,
    })
}

/// Whether a line is one of the messages that these servers write beside their requests: HAProxy in the same log, and
/// the others to a container's. Any other line that is no request is rejected, since the format may have changed.
pub(super) fn is_message(line: &[u8]) -> bool {
    static MESSAGE: LazyLock<Regex> = LazyLock::new(|| {
        let messages = [
            // HAProxy, of a connection that ended before its first request, as in a failed handshake.
            r"\S+:\d+ \[[^\]]+\] [^ /]+/\S+: ",
            // HAProxy, of its servers and itself.
            r"(Server|Backup Server|Proxy|Stopping|Pausing|Health check|Agent check|backend|proxy|listener) \S+ ",
            r"\[(NOTICE|WARNING|ALERT)\] ",
            // The error logs of nginx, Apache and Envoy.
            r"\d{4}/\d\d/\d\d \d\d:\d\d:\d\d \[[a-z]+\] ",
            r"\[\w{3} \w{3} \d\d [\d:.]+ \d{4}\] \[\w*:\w+\] ",
            r"\[[\d-]+ [\d:.]+\]\[\d+\]\[[a-z]+\]",
        ];
        Regex::new(&format!("(?-u)^({})", messages.join("|"))).expect("it is valid")
    });
    MESSAGE.is_match(line)
}
