//! Cutting a file that is one body into several, so that it need not be in memory at once.

use crate::json::{BYTE_ORDER_MARK, skip_space, value_length};
use crate::{Format, arrow, otlp};

/// Takes a body of whole records off the start of a file, of which `start` is as much as has been read. What it leaves there
/// is again the start of a file in that format. `None` if more must be read first, or the format has lines.
pub fn take_body(format: Format, start: &mut Vec<u8>) -> Option<Vec<u8>> {
    let (end, head, tail) = match format {
        Format::Json => cut_json(start)?,
        Format::Arrow => arrow::cut(start).map(|(end, head)| (end, head, ""))?,
        Format::OtlpProtobuf => (otlp::whole_members_len(start), Vec::new(), ""),
        Format::Ndjson | Format::Log | Format::OtlpJson => return None,
    };
    (end > 0).then(|| {
        let rest = [&head[..], &start[end + tail.len()..]].concat();
        start.truncate(end);
        start.extend_from_slice(tail.as_bytes());
        std::mem::replace(start, rest)
    })
}

/// Where the last record ends that another follows. An array is closed in place of the comma there, and opened again.
fn cut_json(text: &[u8]) -> Option<(usize, Vec<u8>, &'static str)> {
    let start = skip_space(text.strip_prefix(BYTE_ORDER_MARK).unwrap_or(text));
    let (is_array, mut end) = (start.starts_with(b"["), None);
    let mut rest = skip_space(&start[usize::from(is_array)..]);
    while let Ok(length) = value_length(rest) {
        let after = skip_space(&rest[length..]);
        let Some(next) = (if is_array { after.strip_prefix(b",") } else { Some(after) }) else { break };
        rest = skip_space(next);
        if length == 0 || rest.is_empty() {
            break;
        }
        end = Some(text.len() - after.len());
    }
    Some(if is_array { (end?, b"[".into(), "]") } else { (end?, Vec::new(), "") })
}
