//! What a request's headers say about its body.

use crate::DecodeError;

/// How a body lays out its records.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    /// One JSON object a line. Shippers mislabel freely, so a body that is one JSON array is taken too.
    Ndjson,
    /// A JSON array of objects, or objects one after another.
    Json,
    /// An Arrow IPC stream.
    Arrow,
    /// An OTLP logs request in protobuf.
    OtlpProtobuf,
    /// An OTLP logs request in JSON.
    OtlpJson,
}

impl Format {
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
            "application/vnd.apache.arrow.stream" => Ok(Self::Arrow),
            other => Err(DecodeError::Unsupported {
                what: format!("Content-Type `{other}`"),
                instead: "application/x-ndjson, application/json or application/vnd.apache.arrow.stream",
            }),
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
