//! A segment of a site's log.

#![no_main]

use safezone_fuzz::RULES;
use safezone_rules::Batch;
use safezone_site::format::{Contents, Header};
use safezone_site::window::Pane;
use safezone_site::{columns, frame};

libfuzzer_sys::fuzz_target!(|parts: (Vec<&[u8]>, &[u8])| {
    // A fuzzer cannot forge a checksum, so its payloads are framed for it. Raw bytes follow them.
    let (payloads, tail) = parts;
    let mut file = Vec::new();
    Header::of(&RULES).put(&mut file);
    for payload in payloads {
        frame::put(&mut file, |out| out.extend_from_slice(payload));
    }
    file.extend_from_slice(tail);
    read(&file);
    read(tail);
});

fn read(file: &[u8]) {
    let contents = Contents::parse(file);
    assert!(contents.intact_bytes <= file.len());
    for group in &contents.groups {
        assert!(group.span().first <= group.span().last);
        for logged in &group.batches {
            let mut batch = Batch::default();
            if columns::unpack(logged.columns, logged.accepted as usize, RULES.fields(), &mut batch)
                .is_some()
            {
                Pane::of(&RULES, &batch);
            }
        }
    }
}
