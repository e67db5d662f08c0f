//! What one body may cost.

use std::io::Write;
use std::sync::Arc;

use arrow_array::types::Int32Type;
use arrow_array::{ArrayRef, DictionaryArray, NullArray, RecordBatch, StringArray};
use arrow_ipc::writer::StreamWriter;
use flate2::Compression;
use flate2::write::GzEncoder;
use safezone_ingest::{Budget, Decoder, Encoding, Flaws, Format, Limits};
use safezone_rules::RuleSet;

use crate::clients::{SAMPLES, sample};
use crate::decoder;

fn gzip(bytes: &[u8]) -> Vec<u8> {
    let mut encoder = GzEncoder::new(Vec::new(), Compression::best());
    encoder.write_all(bytes).unwrap();
    encoder.finish().unwrap()
}

#[test]
fn every_member_of_a_gzip_body_is_read_and_a_cut_one_is_refused() {
    let (decoder, body) = (decoder(Limits::default()), gzip(b"{\"size\": 1}\n").repeat(2));
    assert_eq!(decoder.decode(Format::Ndjson, Encoding::Gzip, &body).unwrap().batch.records, 2);
    let cut = decoder.decode(Format::Ndjson, Encoding::Gzip, &body[..body.len() - 1]);
    assert_eq!(cut.unwrap_err().http_status(), 400);
}

#[test]
fn a_gzip_bomb_is_refused_without_being_inflated() {
    let ten_gibibytes = gzip(&vec![b'\n'; 1 << 20]).repeat(10 << 10);
    let error =
        decoder(Limits::default()).decode(Format::Ndjson, Encoding::Gzip, &ten_gibibytes).unwrap_err();
    assert_eq!(error.http_status(), 413);
}

#[test]
fn too_many_records_are_refused_in_every_format() {
    for (name, format) in SAMPLES {
        let decode = |max_records| {
            decoder(Limits { max_records, ..Limits::default() }).decode(
                format,
                Encoding::Identity,
                &sample(name),
            )
        };
        assert!(decode(5).is_ok(), "{name}");
        assert_eq!(decode(4).unwrap_err().http_status(), 413, "{name}");
    }
}

#[test]
fn a_body_of_rubbish_gets_a_short_answer() {
    let decoded =
        decoder(Limits::default()).decode(Format::Ndjson, Encoding::Identity, &b"x\n".repeat(1000)).unwrap();
    assert_eq!((decoded.flaws.rejected, decoded.flaws.problems.len()), (1000, Flaws::MAX_PROBLEMS));
}

#[test]
fn a_dictionary_that_is_replaced_again_and_again_counts_every_time() {
    let batch = |round: usize| {
        let entries = StringArray::from_iter_values((0..100).map(|entry| format!("{round}-{entry}")));
        let column = DictionaryArray::<Int32Type>::new(vec![0].into(), Arc::new(entries));
        RecordBatch::try_from_iter([("origin", Arc::new(column) as ArrayRef)]).unwrap()
    };
    let decode = |rounds| {
        let mut stream = StreamWriter::try_new(Vec::new(), &batch(0).schema()).unwrap();
        (0..rounds).for_each(|round| stream.write(&batch(round)).unwrap());
        let decoder = decoder(Limits { max_records: 1000, ..Limits::default() });
        decoder.decode(Format::Arrow, Encoding::Identity, &stream.into_inner().unwrap())
    };
    assert_eq!(decode(10).unwrap().batch.records, 10);
    assert_eq!(decode(11).unwrap_err().http_status(), 413);
}

fn decoder_of_numbers(fields: usize, limits: Limits) -> Decoder {
    let fields = String::from_iter((0..fields).map(|nth| format!("f{nth} = {{ type = 'number' }}\n")));
    let rules = format!("[fields]\n{fields}[[rule]]\nname = 'r'\nvalue = 'mean(f0)'\nabove = 1\n");
    Decoder::new(&RuleSet::parse(&rules).unwrap(), limits)
}

/// A body of empty records that names so many fields: in Arrow's schema, or in the one record at `full_at` that has them.
fn sparse(format: Format, records: usize, fields: usize, full_at: usize) -> Vec<u8> {
    if format == Format::Ndjson {
        let full = Vec::from_iter((0..fields).map(|nth| format!("\"f{nth}\":1"))).join(",");
        let [before, after] = [full_at, records - 1 - full_at].map(|lines| "{}\n".repeat(lines));
        return format!("{before}{{{full}}}\n{after}").into();
    }
    let nulls = (0..fields).map(|nth| (format!("f{nth}"), Arc::new(NullArray::new(records)) as ArrayRef));
    let batch = RecordBatch::try_from_iter(nulls).unwrap();
    let mut stream = StreamWriter::try_new(Vec::new(), &batch.schema()).unwrap();
    stream.write(&batch).unwrap();
    stream.into_inner().unwrap()
}

#[test]
fn empty_records_are_charged_for_every_field_of_their_body_and_summed_over_bodies() {
    let decoder = decoder_of_numbers(100, Limits { max_bytes: 4 << 20, ..Limits::default() });
    for (format, full_at) in [(Format::Ndjson, 0), (Format::Ndjson, 14_999), (Format::Arrow, 0)] {
        let budget = Budget::default();
        let decode = |records| {
            decoder.decode_within(
                &budget,
                format,
                None,
                Encoding::Identity,
                &sparse(format, records, 100, full_at),
            )
        };
        assert_eq!(decode(30_000).unwrap_err().http_status(), 413);
        let first = decode(15_000).unwrap();
        assert_eq!(decode(15_000).unwrap_err().http_status(), 429);
        drop(first);
        assert_eq!(decode(15_000).unwrap().0.batch.records, 15_000);
    }
}

#[test]
fn a_body_within_its_limits_is_taken_however_many_fields_its_records_lack() {
    let decoder = decoder_of_numbers(30, Limits::default());
    let bodies = [
        (Format::Ndjson, b"{\"f0\":1}\n".repeat(600_000)),
        (Format::Arrow, sparse(Format::Arrow, 600_000, 1, 0)),
    ];
    for (format, body) in bodies {
        let decoded = decoder.decode_within(&Budget::default(), format, None, Encoding::Identity, &body);
        let batch = decoded.unwrap().0.batch;
        assert_eq!((batch.records, batch.columns.iter().map(Vec::len).sum()), (600_000, 600_000));
    }
}

/// See journal/bugs/large-body-of-the-last-release-gets-413.md.
#[test]
#[should_panic(expected = "absent fields have made it too large")]
fn a_body_within_its_limits_is_taken_although_one_of_its_records_has_every_field() {
    let body = sparse(Format::Ndjson, 600_000, 30, 0);
    let decoded = decoder_of_numbers(30, Limits::default()).decode(Format::Ndjson, Encoding::Identity, &body);
    assert_ne!(decoded.err().map(|it| it.http_status()), Some(413), "absent fields have made it too large");
}
