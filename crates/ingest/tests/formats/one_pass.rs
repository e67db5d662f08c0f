//! Each fast reader gives what the general reader of JSON does, which gets every line that begins with a space.

use rand::prelude::*;
use safezone_ingest::{Decoded, Decoder, Encoding, Format, Limits};
use safezone_rules::RuleSet;
use serde_json::{Map, Value, json};

const KEYS: [&str; 8] =
    ["a", "b", "n", "a.b", "b.n", "x", "y \"é\"", "an undeclared key that is longer than one step"];
const TEXTS: [&str; 7] =
    ["", "east", "503", "-", "a\"b\\c/\n\u{1}", "é😀", "a text that is longer than one step of a search"];

/// Each field's path and type.
const FIELDS: [(&str, &str); 4] = [
    ("a.b", "type = 'string'"),
    ("a.b.n", "type = 'number', decimals = 1"),
    ("n", "type = 'category', values = ['east', '503', 'true']"),
    ("b.n", "type = 'string'"),
];

fn decoder() -> Decoder {
    decoder_of(&FIELDS)
}

fn decoder_of(fields: &[(&str, &str)]) -> Decoder {
    let declare = |((path, kind), name): (&(&str, &str), char)| {
        format!("fields.{name} = {{ path = '{path}', {kind} }}\n")
    };
    let fields = String::from_iter(fields.iter().zip('p'..).map(declare));
    Decoder::new(&RuleSet::parse(&fields).unwrap(), Limits::default())
}

/// Each column's values, and how many records were rejected and how many fields unreadable.
fn read(decoder: &Decoder, format: Format, body: &[u8]) -> Option<(Vec<Vec<String>>, [usize; 2])> {
    let Decoded { batch, flaws, .. } = decoder.decode(format, Encoding::Identity, body).ok()?;
    let value =
        |field: usize, cell: i64| batch.dictionary(field).get(cell).map_or(format!("#{cell}"), String::from);
    let column = |field: usize| batch.columns[field].iter().map(|&cell| value(field, cell)).collect();
    Some(((0..batch.columns.len()).map(column).collect(), [flaws.rejected, flaws.unreadable]))
}

fn object(depth: usize, random: &mut StdRng) -> Map<String, Value> {
    (0..random.random_range(0..5))
        .map(|_| (KEYS.choose(random).unwrap().to_string(), value(depth, random)))
        .collect()
}

fn value(depth: usize, random: &mut StdRng) -> Value {
    match random.random_range(0..if depth == 0 { 5 } else { 8 }) {
        0 | 1 => json!(TEXTS.choose(random)),
        2 => json!([0, 7, 503, -12, i64::MAX].choose(random)),
        3 => json!([0.25, -1.5, 503.0, 1e-7, 1e30].choose(random)),
        4 => json!([None, Some(true), Some(false)].choose(random)),
        5 => (0..random.random_range(0..3)).map(|_| value(depth - 1, random)).collect(),
        _ => object(depth - 1, random).into(),
    }
}

/// With its keys in any order, and with this after each colon and comma.
fn write(value: &Value, space: &str, random: &mut StdRng) -> String {
    match value {
        Value::Object(object) => {
            let member = |(key, value)| format!("{}:{space}{}", json!(key), write(value, space, random));
            let mut members = Vec::from_iter(object.iter().map(member));
            members.shuffle(random);
            format!("{{{}}}", members.join(&format!(",{space}")))
        }
        Value::Array(list) => format!(
            "[{}]",
            Vec::from_iter(list.iter().map(|it| write(it, space, random))).join(&format!(",{space}"))
        ),
        _ if random.random() => value.to_string().replace('é', r"\u00e9").replace('😀', r"\ud83d\ude00"),
        _ => value.to_string(),
    }
}

fn damage(bytes: &mut Vec<u8>, random: &mut StdRng) {
    let pieces = [
        "", "\"", "\\", ",", ":", "{", "}", "[", "]", "0", ".", "e", "-", " ", "\t", "\r", "\0", r"\xC3",
        r"\ud83d", "}{",
    ];
    let at = random.random_range(0..=bytes.len());
    bytes.splice(at..bytes.len().min(at + random.random_range(0..3)), pieces.choose(random).unwrap().bytes());
}

#[test]
fn lines_of_any_shape_are_read_alike_whatever_has_been_learnt_from_others() {
    let (decoder, random) = (decoder(), &mut StdRng::seed_from_u64(1));
    for _ in 0..3000 {
        let space = *["", " "].choose(random).unwrap();
        let shapes = [(); 3].map(|()| write(&object(3, random).into(), space, random).into_bytes());
        let mut lines = vec![b"{}".to_vec(); 2];
        for _ in 0..12 {
            let mut line = shapes.choose(random).unwrap().clone();
            (0..random.random_range(0..3)).for_each(|_| damage(&mut line, random));
            lines.push(line);
        }
        let (body, spaced) = (lines.join(&b"\n"[..]), lines.join(&b"\n "[..]));
        assert_eq!(
            read(&decoder, Format::Ndjson, &body),
            read(&decoder, Format::Ndjson, &spaced),
            "{}",
            body.escape_ascii()
        );

        let sound = read(&decoder, Format::Ndjson, &[b" ", &*shapes.join(&b"\n "[..])].concat());
        assert_eq!(sound.as_ref().unwrap().1[0], 0);
        assert_eq!(read(&decoder, Format::Json, &[b"[", &*shapes.join(&b","[..]), b"]"].concat()), sound);
        assert_eq!(read(&decoder, Format::Json, &shapes.concat()), sound);
        assert_eq!(read(&decoder, Format::Log, &shapes.join(&b"\n"[..])), sound);
    }
}

#[test]
fn every_escape_gives_the_text_that_another_parser_finds() {
    let (decoder, escapes) = (decoder(), r#"\" \\ \/ \b \f \n \r \t \u0000 \u00E9 \u20ac \ud83d\ude00 é"#);
    for (first, second) in
        escapes.split(' ').flat_map(|first| escapes.split(' ').map(move |second| (first, second)))
    {
        let line = format!(r#"{{"a.b":"{first}{second}"}}"#);
        assert_eq!(
            read(&decoder, Format::Ndjson, line.as_bytes()).unwrap().0[0][0],
            line.parse::<Value>().unwrap()["a.b"]
        );
    }
}

#[test]
fn records_in_which_every_key_is_new_are_all_read() {
    let lines =
        String::from_iter((0..3000).map(|nth| format!("{{\"k{nth}\":{{\"j{nth}\":1}},\"n\":\"east\"}}\n")));
    assert_eq!(read(&decoder(), Format::Ndjson, lines.as_bytes()).unwrap().0[2], ["#0"; 3000]);
}

/// A message in both of OTLP's syntaxes.
#[derive(Default)]
struct Message(Map<String, Value>, Vec<Vec<u8>>);

fn varint(value: u64) -> Vec<u8> {
    let rests = (0..=value.max(1).ilog2() / 7).map(|byte| value >> (7 * byte));
    rests.map(|rest| rest.to_le_bytes()[0] & 0x7f | u8::from(rest > 0x7f) << 7).collect()
}

fn delimited(number: u8, bytes: &[u8]) -> Vec<u8> {
    [&[number << 3 | 2], &*varint(bytes.len() as u64), bytes].concat()
}

impl Message {
    fn with(mut self, name: &str, json: Value, protobuf: Vec<u8>) -> Self {
        self.0.insert(name.into(), json);
        // The members of protobuf may come in any order too.
        self.1.insert(protobuf.len() % (self.1.len() + 1), protobuf);
        self
    }

    fn with_one(self, number: u8, name: &str, inner: Self) -> Self {
        self.with(name, inner.0.into(), delimited(number, &inner.1.concat()))
    }

    fn with_all(self, number: u8, name: &str, inner: impl IntoIterator<Item = Self>) -> Self {
        let (json, protobuf): (Vec<_>, Vec<_>) =
            inner.into_iter().map(|it| (it.0, delimited(number, &it.1.concat()))).unzip();
        self.with(name, json.into(), protobuf.concat())
    }

    fn of_entries(number: u8, name: &str, object: &Map<String, Value>) -> Self {
        let entry = |(key, value): (&String, _)| {
            Self::default().with("key", json!(key), delimited(1, key.as_bytes())).with_one(
                2,
                "value",
                Self::of_value(value),
            )
        };
        Self::default().with_all(number, name, object.iter().map(entry))
    }

    /// OTLP has no null, and an empty text is as absent.
    fn of_value(value: &Value) -> Self {
        let (empty, text) = (Self::default(), value.as_str().unwrap_or_default());
        match (value, value.as_i64(), value.as_f64()) {
            (Value::Bool(flag), ..) => empty.with("boolValue", value.clone(), vec![2 << 3, (*flag).into()]),
            (_, Some(whole), _) => empty.with(
                "intValue",
                json!(whole.to_string()),
                [vec![3 << 3], varint(whole.cast_unsigned())].concat(),
            ),
            (.., Some(float)) => {
                empty.with("doubleValue", value.clone(), [&[4 << 3 | 1], &float.to_le_bytes()[..]].concat())
            }
            (Value::Array(list), ..) => empty.with_one(
                5,
                "arrayValue",
                Self::default().with_all(1, "values", list.iter().map(Self::of_value)),
            ),
            (Value::Object(object), ..) => {
                empty.with_one(6, "kvlistValue", Self::of_entries(1, "values", object))
            }
            _ => empty.with("stringValue", json!(text), delimited(1, text.as_bytes())),
        }
    }
}

/// Whether an object's members settle the decoder's only field, whatever the record had there before.
fn sets_field(decoder: &Decoder, path: &str, object: &Map<String, Value>) -> bool {
    let members = String::from_iter(object.iter().map(|(key, value)| format!(",{}:{value}", json!(key))));
    let after = |before: &str| {
        read(decoder, Format::Ndjson, format!(r#" {{"{path}":"{before}"{members}}}"#).as_bytes())
    };
    after("503") == after("east")
}

#[test]
fn otlp_in_any_order_gives_each_field_as_a_line_of_the_last_source_that_has_it_does() {
    let alone = FIELDS.map(|field| decoder_of(&[field]));
    let (decoder, random) = (decoder(), &mut StdRng::seed_from_u64(2));
    for _ in 0..1000 {
        let (resource, mut lines, mut scopes) =
            (object(2, random), FIELDS.map(|_| String::new()), Vec::new());
        for scope in [(); 2].map(|()| object(2, random)) {
            let logs = [(); 3].map(|()| {
                let (body, attributes) = (object(3, random), object(3, random));
                for (((path, _), decoder), lines) in FIELDS.iter().zip(&alone).zip(&mut lines) {
                    let mut sources = [&attributes, &body, &scope, &resource].into_iter();
                    let last = sources.find(|source| sets_field(decoder, path, source));
                    *lines += &format!(" {}\n", json!(last.unwrap_or(&Map::new())));
                }
                let body = if random.random() { json!(body) } else { json!(body).to_string().into() };
                Message::of_entries(6, "attributes", &attributes).with_one(
                    5,
                    "body",
                    Message::of_value(&body),
                )
            });
            let scope = Message::of_entries(3, "attributes", &scope);
            scopes.push(Message::default().with_one(1, "scope", scope).with_all(2, "logRecords", logs));
        }
        let resource =
            Message::default().with_one(1, "resource", Message::of_entries(1, "attributes", &resource));
        let request =
            Message::default().with_all(1, "resourceLogs", [resource.with_all(2, "scopeLogs", scopes)]);
        let json = write(&request.0.into(), ["", " ", "\n"].choose(random).unwrap(), random);

        let (mut columns, mut unreadable) = (Vec::new(), 0);
        for (decoder, lines) in alone.iter().zip(&lines) {
            let (column, [_, flaws]) = read(decoder, Format::Ndjson, lines.as_bytes()).unwrap();
            columns.extend(column);
            unreadable += flaws;
        }
        let expected = Some((columns, [0, unreadable]));
        for (format, mut body) in
            [(Format::OtlpJson, json.into_bytes()), (Format::OtlpProtobuf, request.1.concat())]
        {
            assert_eq!(read(&decoder, format, &body), expected, "{format:?}\n{lines:?}");
            damage(&mut body, random);
            let columns = read(&decoder, format, &body).unwrap_or_default().0;
            assert!(columns.iter().all(|column| column.len() == columns[0].len()));
        }
    }
}
