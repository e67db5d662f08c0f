//! The bytes of a stream never change, and nor do those of the codec that a standby is sent. Those here are of 0.4.0.

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::*;

/// The same number for the same arguments. It has up to `bits` digits, and is most often short.
fn number(round: u64, nth: u32, bits: u64) -> i64 {
    let hash = xxh3_64_with_seed(&nth.to_le_bytes(), round);
    let most = if hash.is_multiple_of(16) { bits } else { 5 };
    ((hash >> 8) % (1 << ((hash >> 4) % most))).cast_signed()
}

/// A direction, and a reply that also has news of every kind.
fn exchange(dims: usize, keys: u32, round: u64) -> (Request, Frame) {
    let (mut directives, mut changes) = (Vec::new(), Vec::new());
    for (nth, bucket) in (0..).zip(spread_buckets(keys)) {
        let draw = |what: u64, bits| number(64 * round + what, nth, bits);
        let key = HASHING.ids(bucket).start() + u64::from(nth) + u64::from(draw(0, 9) > 40);
        let sums = |from: u64| {
            Vec::from_iter((from..).take(dims).map(|it| i128::from(draw(it, 50) + 9 - draw(9, 4))))
        };
        let statement = match nth.max(draw(1, 5).try_into().unwrap()) % 12 {
            0 => Statement::Owes { key: None, floor: -draw(2, 50) },
            1 | 2 => Statement::Owes { key: Some(key), floor: -draw(2, 50) },
            3 => Statement::Lends { key, floor: draw(2, 50) - 3 },
            4 => Statement::Fires { key, floor: draw(2, 50) - 1, records: draw(3, 50).cast_unsigned() },
            5 => Statement::Pushes(Rows::NONE),
            6 => Statement::Pushes([(key, sums(10)), (key + 1, sums(20))].into_iter().collect()),
            _ => Statement::Pushes(Rows::one(key, &sums(10))),
        };
        let is_directed = draw(4, 5) > 0;
        directives.extend(is_directed.then(|| (bucket, statement.mode())));
        changes.extend((is_directed || draw(5, 5) > 0).then_some((bucket, statement)));
    }
    let update = Update { tick: Tick(round), changes, ..Update::default() };
    let direction = Direction { tick: Tick(round), directives, ..Direction::default() };
    (Request::Direct(direction), Frame::Reply(Reply { update, ..Reply::default() }))
}

/// Plays some rounds, and gives a hash of their bytes.
fn play(
    (leader, site): &mut (LeaderCodec, SiteCodec),
    dims: usize,
    keys: u32,
    rounds: std::ops::Range<u64>,
) -> u64 {
    rounds.map(|round| exchange(dims, keys, round)).fold(0, |hash, (request, frame)| {
        let asked = leader.encode(&request);
        assert!(site.decode(&asked).unwrap() == request);
        let answered = site.encode(&frame);
        assert!(leader.decode(&answered).unwrap() == Some(frame));
        xxh3_64_with_seed(&[asked, answered].concat(), hash)
    })
}

#[test]
fn a_stream_has_the_bytes_that_it_had() {
    let hashes = [1, 2, 4].map(|dims| play(&mut ends(HASHING, dims), dims, 1_500, 0..12));
    assert_eq!(hashes, [0x47ab180a0a9c2374, 0x25bc82eef3032ea4, 0xc37e0794824a5bf1,]);
}

#[test]
fn a_standby_goes_on_from_a_snapshot_of_this_release_or_of_the_last() {
    let mut both = ends(HASHING, 2);
    play(&mut both, 2, 30, 0..3);
    let own = postcard::to_allocvec(&Abridged::new(Box::new(both.0.clone()), Vec::new())).unwrap();
    let wanted = play(&mut both.clone(), 2, 300, 3..9);
    for snapshot in [&own[..], include_bytes!("released.snapshot")] {
        let (codec, _) = postcard::from_bytes::<Abridged>(snapshot).unwrap().restore();
        assert_eq!(play(&mut (*codec, both.1.clone()), 2, 300, 3..9), wanted);
    }
}
