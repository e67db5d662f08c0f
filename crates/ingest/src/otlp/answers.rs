//! What an OTLP client is told.

use super::{json, protobuf};
use crate::{Flaws, Format, Problem};

/// The `Content-Type` and body of an answer with an HTTP status of 400 or more: a `google.rpc.Status`.
pub fn otlp_refusal(format: Format, http_status: u16, message: &str) -> (&'static str, Vec<u8>) {
    let code = match http_status {
        401 => RpcCode::Unauthenticated,
        403 => RpcCode::PermissionDenied,
        429 => RpcCode::ResourceExhausted,
        500.. => RpcCode::Unavailable,
        _ => RpcCode::InvalidArgument,
    };
    match format {
        Format::OtlpProtobuf => ("application/x-protobuf", protobuf::status(code as u64, message)),
        _ => ("application/json", json::status(code as u64, message)),
    }
}

/// Some of `google.rpc.Code`.
enum RpcCode {
    InvalidArgument = 3,
    PermissionDenied = 7,
    ResourceExhausted = 8,
    Unavailable = 14,
    Unauthenticated = 16,
}

/// The `Content-Type` and body that answer an OTLP request. OTLP has one count for all that was turned away,
/// and takes a message with a count of zero as a warning.
pub fn otlp_response(format: Format, flaws: &Flaws) -> (&'static str, Vec<u8>) {
    let late = (flaws.late > 0).then(|| format!("{} records were too old to count", flaws.late));
    let first = flaws.problems.first().map(|Problem { line, reason }| format!("record {line}: {reason}"));
    let (rejected, message) = (flaws.rejected + flaws.late, first.or(late).unwrap_or_default());
    match format {
        Format::OtlpProtobuf => ("application/x-protobuf", protobuf::response(rejected, &message)),
        _ => ("application/json", json::response(rejected, &message)),
    }
}
