//! The messages of one link, in order, since each is decoded against the last.

#![no_main]

use safezone_protocol::message::{PeerMessage, Report, ToSite};
use safezone_protocol::wire::{Codec, Message};

libfuzzer_sys::fuzz_target!(|frames: Vec<&[u8]>| {
    link::<ToSite>(&frames);
    link::<Report>(&frames);
    link::<PeerMessage>(&frames);
});

/// Whatever is decoded must also come unchanged through a second link, as it would when relayed.
fn link<M: Message + std::fmt::Debug>(frames: &[&[u8]]) {
    let [mut first, mut sender, mut receiver] = [(); 3].map(|()| Codec::<M>::default());
    for message in frames.iter().map_while(|frame| first.decode(frame).ok()) {
        let mut bytes = Vec::new();
        sender.encode(&message, &mut bytes);
        // Compared as text, in which a NaN equals itself.
        assert_eq!(format!("{:?}", receiver.decode(&bytes).unwrap()), format!("{message:?}"));
    }
}
