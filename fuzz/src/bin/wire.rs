//! The messages of one link, in order, since each is decoded against the last, and the parts that a leader fetches.

#![no_main]

use safezone_protocol::message::keyed::KeyedReport;
use safezone_protocol::message::{FromSite, PeerMessage, ToSite};
use safezone_protocol::wire::{Codec, Message, Version};

libfuzzer_sys::fuzz_target!(|frames: Vec<&[u8]>| {
    for version in Version::ALL {
        link::<ToSite>(version, &frames);
        link::<FromSite>(version, &frames);
        link::<PeerMessage>(version, &frames);
    }
    for frame in &frames {
        KeyedReport::from_bytes(frame, 4 << 20);
    }
});

/// Whatever is decoded must also come unchanged through a second link, as it would when relayed.
fn link<M: Message + std::fmt::Debug>(version: Version, frames: &[&[u8]]) {
    let [mut first, mut sender, mut receiver] = [version, Version::default(), Version::default()].map(Codec::<M>::new);
    for message in frames.iter().map_while(|frame| first.decode(frame).ok()) {
        let mut bytes = Vec::new();
        sender.encode(&message, &mut bytes);
        // Compared as text, in which a NaN equals itself.
        assert_eq!(format!("{:?}", receiver.decode(&bytes).unwrap()), format!("{message:?}"));
    }
}
