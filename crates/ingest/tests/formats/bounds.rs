//! What one body may cost.

use std::io::Write;

use flate2::Compression;
use flate2::write::GzEncoder;
use safezone_ingest::{Decoded, Encoding, Format, Limits};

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
    assert_eq!((decoded.rejected, decoded.rejections.len()), (1000, Decoded::MAX_REJECTIONS));
}
