//! The messages of one link, in order, since each is decoded against the last, and the parts that a leader fetches.

#![no_main]

use miniz_oxide::deflate::compress_to_vec;
use safezone_protocol::message::keyed::KeyedReport;
use safezone_protocol::message::{FromSite, PeerMessage, Report, ToSite};
use safezone_protocol::wire::{Codec, Message};

const MAX_PART_BYTES: usize = 4 << 20;

// Each frame follows its length, in two bytes. `run.sh` writes the examples of `tests/wire` in that form.
libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let (mut frames, mut rest) = (Vec::new(), input);
    while let Some((length, after)) = rest.split_first_chunk() {
        let frame;
        (frame, rest) = after.split_at(after.len().min(u16::from_le_bytes(*length).into()));
        frames.push(frame);
    }
    link::<ToSite>(&frames);
    link::<PeerMessage>(&frames);
    let reports = link::<FromSite>(&frames).into_iter().filter_map(|message| match message {
        FromSite::Report(report) | FromSite::Clock(_, Some(report)) => Some(report),
        _ => None,
    });
    for report in reports.chain(link::<Report>(&frames)) {
        report.keyed.iter().for_each(|(_, section)| part(section, frames[frames.len() - 1]));
    }
    for frame in &frames {
        KeyedReport::from_bytes(frame, MAX_PART_BYTES);
    }
});

/// Whatever is decoded must also come unchanged through a second link, as it would when relayed.
fn link<M: Message + std::fmt::Debug>(frames: &[&[u8]]) -> Vec<M> {
    let [mut first, mut sender, mut receiver] = [(); 3].map(|()| Codec::<M>::default());
    let messages = Vec::from_iter(frames.iter().map_while(|frame| first.decode(frame).ok()));
    for message in &messages {
        let mut bytes = Vec::new();
        sender.encode(message, &mut bytes);
        // Compared as text, in which a NaN equals itself.
        assert_eq!(format!("{:?}", receiver.decode(&bytes).unwrap()), format!("{message:?}"));
    }
    messages
}

/// A section must come back from a compressed part. Random bytes would seldom inflate, so that part is then damaged.
fn part(section: &KeyedReport, damage: &[u8]) {
    let mut plain = Vec::new();
    Codec::default().encode(section, &mut plain);
    let mut compressed = [&[0], &compress_to_vec(&plain, 1)[..]].concat();
    compressed.resize(compressed.len().max(plain.len().div_ceil(16)), 0);
    assert_eq!(KeyedReport::from_bytes(&compressed, MAX_PART_BYTES).map(|(it, _)| it).as_ref(), Some(section));
    let [at, damage @ ..] = damage else { return };
    compressed.iter_mut().skip(1 + usize::from(*at)).zip(damage).for_each(|(byte, flips)| *byte ^= flips);
    KeyedReport::from_bytes(&compressed, MAX_PART_BYTES);
}
