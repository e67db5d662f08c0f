//! Fields whose values are not declared.

use std::sync::Arc;

use arrow_array::builder::StringViewBuilder;
use arrow_array::{ArrayRef, Decimal128Array, RecordBatch};
use arrow_ipc::writer::StreamWriter;
use safezone_ingest::{DecodeError, Decoded, Decoder, Encoding, Format, Limits};
use safezone_rules::RuleSet;

use crate::clients::{SAMPLES, sample};

fn decode(format: Format, body: &[u8]) -> Result<Decoded, DecodeError> {
    let config = "[fields]\norigin = { type = 'string' }\n\
                  [[rule]]\nname = 'r'\nvalue = 'mean(origin == \"east\")'\nabove = 0.5\n";
    Decoder::new(&RuleSet::parse(config).unwrap(), Limits::default()).decode(format, Encoding::Identity, body)
}

fn origins(Decoded { batch, .. }: &Decoded) -> Vec<Option<&str>> {
    batch.columns[0].iter().map(|&index| batch.dictionary(0).get(index)).collect()
}

#[test]
fn the_same_records_give_the_same_strings_in_every_format() {
    let first = decode(Format::Ndjson, &sample("records.ndjson")).unwrap();
    assert_eq!(origins(&first)[..2], [Some("east"), Some("a value that is long")]);
    for (name, format) in SAMPLES {
        assert_eq!(origins(&decode(format, &sample(name)).unwrap()), origins(&first), "{name}");
    }
}

#[test]
fn a_string_is_any_single_value_as_text_and_each_is_listed_once() {
    let values: [&[u8]; 9] =
        [b"\"a\"", b"\"\\u0061\"", b"17", b"true", b"\"\"", b"null", b"[[1]]", b"\"\xff\"", b"\"\xfe\""];
    let body = values.map(|value| [b"{\"origin\":", value, b"}\n"].concat()).concat();
    let decoded = decode(Format::Ndjson, &body).unwrap();
    let (a, mended) = (Some("a"), Some("\u{fffd}"));
    assert_eq!(origins(&decoded), [a, a, Some("17"), Some("true"), None, None, None, mended, mended]);
    assert_eq!((decoded.batch.dictionary(0).len(), decoded.flaws.unreadable), (4, 1));
}

#[test]
fn the_escapes_of_nginx_and_apache_are_decoded_inside_json() {
    let decoded =
        decode(Format::Ndjson, br#"{"uri": "\xFF", "origin": "caf\xC3\xa9\x22\x5C\x0A\v\\x41"}"#).unwrap();
    assert_eq!(origins(&decoded), [Some("café\"\\\n\u{b}\\x41")]);
}

#[test]
fn a_small_arrow_body_of_many_long_overlapping_strings_is_refused() {
    let mut views = StringViewBuilder::new();
    let block = views.append_block(vec![b'x'; 1 << 20].into());
    (0..1000).for_each(|skip| views.try_append_view(block, skip, (1 << 20) - skip).unwrap());
    let batch = RecordBatch::try_from_iter([("origin", Arc::new(views.finish()) as ArrayRef)]).unwrap();
    let mut writer = StreamWriter::try_new(Vec::new(), &batch.schema()).unwrap();
    writer.write(&batch).unwrap();
    let error = decode(Format::Arrow, &writer.into_inner().unwrap()).unwrap_err();
    assert!(error.to_string().contains("bytes of text in one field"), "{error}");
}

#[test]
fn an_arrow_decimal_is_the_same_text_as_the_number_in_json() {
    let fields = "fields.status = { type = 'category', values = ['503', '1.5', '-0.05', '0'] }
        fields.customer = { type = 'string' }
        rule = [{ name = 'r', value = 'mean(status == \"503\")', above = 1, by = ['customer'] }]";
    let decoder = Decoder::new(&RuleSet::parse(fields).unwrap(), Limits::default());
    for (units, scale, text) in [
        (503, 0, "503"),
        (503_000_000_000, 9, "503"),
        (150, 2, "1.5"),
        (-5, 2, "-0.05"),
        (0, 2, "0"),
        (0, -2, "0"),
        (47, -2, "4700"),
        (10i128.pow(37), 0, "10000000000000000000000000000000000000"),
    ] {
        let column = Decimal128Array::from(vec![units]).with_precision_and_scale(38, scale);
        let column: ArrayRef = Arc::new(column.unwrap());
        let columns = [("status", column.clone()), ("customer", column)];
        let batch = RecordBatch::try_from_iter(columns).unwrap();
        let mut stream = StreamWriter::try_new(Vec::new(), &batch.schema()).unwrap();
        stream.write(&batch).unwrap();
        let decode = |format, body: &[u8]| decoder.decode(format, Encoding::Identity, body).unwrap().batch;
        let json = format!(r#"{{"status": {text}, "customer": {text}}}"#);
        assert_eq!(
            decode(Format::Arrow, &stream.into_inner().unwrap()),
            decode(Format::Ndjson, json.as_bytes())
        );
    }
}
