//! Both directions of one ledger's stream, in order, since each frame is decoded against all before it.

#![no_main]

use safezone_protocol::message::ledger::Hashing;
use safezone_protocol::wire::ledger::{LeaderCodec, SiteCodec};

// After the bits of a bucket and the number of sums, each frame follows a byte with its length and its direction.
libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let [bits, dims, ref frames @ ..] = *input else { return };
    let (hashing, dims) = (Hashing { secret: 0, bits }, usize::from(dims % 8));
    let (mut leader, mut site) = (LeaderCodec::new(hashing, dims), SiteCodec::new(hashing, dims));
    let mut rest = frames;
    while let Some((&head, after)) = rest.split_first() {
        let bytes;
        (bytes, rest) = after.split_at(after.len().min(usize::from(head / 2)));
        // Whatever is decoded must come through unchanged when an honest end writes it.
        if head % 2 == 0 {
            let Ok(request) = site.clone().decode(bytes) else { continue };
            assert_eq!(site.decode(&leader.encode(&request)).unwrap(), request);
        } else {
            let Ok(Some(frame)) = leader.clone().decode(bytes) else { continue };
            assert_eq!(leader.decode(&site.encode(&frame)).unwrap(), Some(frame));
        }
    }
});
