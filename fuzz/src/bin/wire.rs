//! The messages of one link, in order, since each is decoded against the last, and the frames of a stream.

#![no_main]

use safezone_protocol::message::ledger::Hashing;
use safezone_protocol::message::{FromSite, PeerMessage, Report, ToSite};
use safezone_protocol::wire::ledger::{LeaderCodec, SiteCodec};
use safezone_protocol::wire::{Codec, Message};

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
    link::<FromSite>(&frames);
    link::<Report>(&frames);
    let hashing = Hashing { secret: 0, bits: 26 };
    let (mut leader, mut site) = (LeaderCodec::new(hashing, 2), SiteCodec::new(hashing, 2));
    for request in frames.iter().map_while(|frame| site.decode(frame).ok()) {
        leader.encode(&request);
    }
    frames.iter().map_while(|frame| leader.decode(frame).ok()).for_each(drop);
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
