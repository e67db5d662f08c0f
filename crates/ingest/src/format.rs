//! What a request's headers say about its body, or a file's start about the rest.

use std::path::Path;

use crate::json::{self, BYTE_ORDER_MARK, skip_space};
use crate::{DecodeError, arrow};

/// How a body lays out its records.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    /// One JSON object a line. Shippers mislabel freely, so a body that is one JSON array is taken too.
    Ndjson,
    /// A JSON array of objects, or objects one after another.
    Json,
    /// The lines of an access log, in text or JSON, which may be in a container's envelopes.
    Log,
    /// An Arrow IPC stream.
    Arrow,
    /// An OTLP logs request in protobuf.
    OtlpProtobuf,
    /// An OTLP logs request in JSON.
    OtlpJson,
}

impl Format {
    /// The `Content-Type` of [`Self::Log`].
    pub const LOG_TYPE: &str = "text/x-log";

    /// The format that a `Content-Type` names on the records endpoint.
    pub fn of_records(content_type: Option<&str>) -> Result<Self, DecodeError> {
        match media_type(content_type).as_str() {
            // The last is what `curl --data-binary` sends unless told otherwise.
            ""
            | "application/x-ndjson"
            | "application/ndjson"
            | "application/jsonl"
            | "text/plain"
            | "application/x-www-form-urlencoded" => Ok(Self::Ndjson),
            "application/json" => Ok(Self::Json),
            Self::LOG_TYPE => Ok(Self::Log),
            "application/vnd.apache.arrow.stream" => Ok(Self::Arrow),
            other => Err(DecodeError::Unsupported {
                what: format!("Content-Type `{other}`"),
                instead: "application/x-ndjson, application/json, text/x-log or application/vnd.apache.arrow.stream",
            }),
        }
    }

    /// The format of a file, by its name and how it starts.
    pub fn of_file(path: &Path, start: &[u8]) -> Self {
        if path.extension().is_some_and(|it| it == "pb" || it == "binpb" || it == "protobuf") {
            return Self::OtlpProtobuf;
        }
        if start.starts_with(&arrow::CONTINUATION) || start.starts_with(arrow::FILE_MAGIC) {
            return Self::Arrow;
        }
        let start = skip_space(start.strip_prefix(BYTE_ORDER_MARK).unwrap_or(start));
        let goes_on_with = |text: &str| skip_space(&start[1..]).starts_with(text.as_bytes());
        match start.first() {
            Some(b'[') if goes_on_with("{") || goes_on_with("]") => Self::Json,
            Some(b'{') if goes_on_with("\"resourceLogs\"") || goes_on_with("\"resource_logs\"") => {
                Self::OtlpJson
            }
            _ if json::is_indented(start) => Self::Json,
            _ => Self::Log,
        }
    }

    /// The format that a `Content-Type` names on the OTLP logs endpoint.
    pub fn of_otlp(content_type: Option<&str>) -> Result<Self, DecodeError> {
        match media_type(content_type).as_str() {
            "application/x-protobuf" => Ok(Self::OtlpProtobuf),
            "application/json" => Ok(Self::OtlpJson),
            other => Err(DecodeError::Unsupported {
                what: format!("Content-Type `{other}`"),
                instead: "application/x-protobuf or application/json",
            }),
        }
    }
}

/// How a body is compressed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Encoding {
    /// Not at all.
    Identity,
    /// With gzip.
    Gzip,
}

impl Encoding {
    /// The encoding that a `Content-Encoding` names.
    pub fn of(content_encoding: Option<&str>) -> Result<Self, DecodeError> {
        match media_type(content_encoding).as_str() {
            "" | "identity" => Ok(Self::Identity),
            "gzip" | "x-gzip" => Ok(Self::Gzip),
            other => Err(DecodeError::Unsupported {
                what: format!("Content-Encoding `{other}`"),
                instead: "gzip, or no compression",
            }),
        }
    }
}

/// A header's value without its parameters, in lower case.
fn media_type(header: Option<&str>) -> String {
    header.and_then(|value| value.split(';').next()).unwrap_or_default().trim().to_ascii_lowercase()
}
