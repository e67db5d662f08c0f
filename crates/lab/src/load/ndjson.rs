//! Batches as lines of an access log, about 250 bytes each.

use std::io::Write;

use safezone_rules::{Batch, Dictionary, Field, FieldKind};

/// What a real line has besides the declared fields. A site must read past all of it.
///
/// Bodies are made once and sent for as long as a run lasts, so their time is one that never makes them late.
const FILLER: [(&str, [&str; SHAPES]); 6] = [
    ("time", ["2127-01-04T10:15:32.481Z", "2127-01-04T10:15:32.507Z", "2127-01-04T10:15:32.519Z"]),
    ("client", ["203.0.113.87", "198.51.100.4", "2001:db8::9e1"]),
    ("method", ["GET", "GET", "POST"]),
    (
        "path",
        [
            "/assets/img/2026/11/harbour-640w.webp",
            "/video/7f3a9c/seg-1080p-00412.m4s?cdn=1",
            "/api/v2/cart/items",
        ],
    ),
    ("cache", ["HIT", "MISS", "PASS"]),
    (
        "agent",
        [
            "Mozilla/5.0 (X11; Linux x86_64) Firefox/140.0",
            "Player/4.18.2 (Android 15; Pixel 9) okhttp/5.1",
            "Mozilla/5.0 (iPhone; CPU iPhone OS 19_1 like Mac OS X) Safari/605",
        ],
    ),
];
const SHAPES: usize = 3;
const LINE_BYTES: usize = 260;

/// Writes a batch with the text of every key and category prepared.
pub struct Writer {
    openings: [String; SHAPES],
    columns: Vec<Column>,
}

enum Column {
    Number { key: String, decimals: u8 },
    Category { members: Vec<String> },
    String { key: String },
}

impl Writer {
    pub fn new(fields: &[Field]) -> Self {
        let quoted = |text: &str| serde_json::Value::from(text).to_string();
        let columns = fields.iter().map(|field| {
            let key = format!(",{}:", quoted(&field.path));
            match &field.kind {
                &FieldKind::Number { decimals } => Column::Number { key, decimals },
                FieldKind::String => Column::String { key },
                FieldKind::Category { values } => Column::Category {
                    members: super::with_other(values)
                        .map(|value| format!("{key}{}", quoted(value)))
                        .collect(),
                },
            }
        });
        let opening = |shape: usize| {
            let undeclared = FILLER.iter().filter(|(key, _)| fields.iter().all(|field| field.path != *key));
            let members = undeclared.map(|(key, values)| format!(r#","{key}":"{}""#, values[shape]));
            format!(r#"{{"@v":1{}"#, members.collect::<String>())
        };
        Self { openings: std::array::from_fn(opening), columns: columns.collect() }
    }

    pub fn write(&self, batch: &Batch) -> Vec<u8> {
        let mut body = Vec::with_capacity(batch.records * LINE_BYTES);
        for record in 0..batch.records {
            body.extend_from_slice(self.openings[record % SHAPES].as_bytes());
            for (field, (column, values)) in self.columns.iter().zip(&batch.columns).enumerate() {
                if values[record] != Batch::ABSENT {
                    column.write(values[record], batch.dictionary(field), &mut body);
                }
            }
            body.extend_from_slice(b"}\n");
        }
        body
    }
}

impl Column {
    fn write(&self, value: i64, texts: &Dictionary, body: &mut Vec<u8>) {
        match self {
            Self::Category { members } => body.extend_from_slice(members[value as usize].as_bytes()),
            Self::String { key } => {
                body.extend_from_slice(key.as_bytes());
                serde_json::to_writer(body, &texts.get(value)).expect("a vector takes any write");
            }
            Self::Number { key, decimals: 0 } => {
                body.extend_from_slice(key.as_bytes());
                body.extend_from_slice(itoa::Buffer::new().format(value).as_bytes());
            }
            Self::Number { key, decimals } => {
                let (unit, width) = (10_u64.pow((*decimals).into()), usize::from(*decimals));
                let (sign, size) = (if value < 0 { "-" } else { "" }, value.unsigned_abs());
                let _ = write!(body, "{key}{sign}{}.{:0width$}", size / unit, size % unit);
            }
        }
    }
}
