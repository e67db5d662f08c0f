use std::collections::BTreeMap;

use proptest::collection::{btree_map, btree_set, vec};
use proptest::prelude::*;
use safezone_rules::GroupKey;

mod released;
mod withheld;

use super::*;
use crate::message::ledger::Window;
use crate::message::ledger::{Answer, Bucket, Mode, Reply, Rows, Statement};
use crate::{Caveat, Gap, Gaps, KeySet, Span, Tick};

const DIMS: usize = 3;

/// A request, and the frame that follows it.
type Exchange = (Option<Request>, Frame);

fn sum() -> impl Strategy<Value = i128> {
    prop_oneof![4 => -3..40_i128, 1 => any::<i128>(), 1 => prop::sample::select(&[i128::MIN, i128::MAX][..])]
}

fn floor() -> impl Strategy<Value = i64> {
    prop_oneof![4 => -20..40_i64, 1 => any::<i64>(), 1 => Just(i64::MIN), 1 => (0..63).prop_map(|bit| 1_i64 << bit)]
}

/// Ids come up again, as do buckets.
fn id(hashing: Hashing, bucket: Bucket) -> impl Strategy<Value = u64> {
    let ids = hashing.ids(bucket);
    prop_oneof![Just(*ids.start()), Just(*ids.end()), ids]
}

fn bucket(hashing: Hashing) -> impl Strategy<Value = Bucket> {
    prop_oneof![0..12_u64, any::<u64>(), Just(u64::MAX)].prop_map(move |id| hashing.bucket(id.reverse_bits()))
}

fn rows(hashing: Hashing, bucket: Bucket) -> impl Strategy<Value = Rows> {
    btree_map(id(hashing, bucket), vec(sum(), DIMS), 0..3).prop_map(Rows::from_iter)
}

fn statement(hashing: Hashing, bucket: Bucket) -> impl Strategy<Value = Statement> {
    let id = || id(hashing, bucket);
    prop_oneof![
        Just(Statement::NO_DEBT),
        (prop::option::of(id()), floor())
            .prop_map(|(key, floor)| Statement::Owes { key, floor: floor.min(0) }),
        (id(), floor()).prop_map(|(key, floor)| Statement::Lends { key, floor }),
        (id(), floor(), any::<u64>()).prop_map(|(key, floor, records)| Statement::Fires {
            key,
            floor,
            records
        }),
        rows(hashing, bucket).prop_map(Statement::Pushes),
    ]
}

fn window() -> impl Strategy<Value = Window> {
    let gap = (".{0,5}", any::<u64>()).prop_map(|(field, tick)| Gap {
        cause: Caveat::LacksField(field),
        from: Tick(tick / 2),
        through: Tick(tick),
        is_growing: false,
        part: crate::Part::of((tick % 3) as f64 / 2.0),
        is_nameless: tick % 5 == 0,
    });
    let unwatched =
        prop_oneof![Just(KeySet::ALL), vec(prop_oneof![0..6_u32, any::<u32>()], 0..6).prop_map(KeySet::of)];
    (any::<Option<(u64, u64)>>(), vec(gap, 0..2), any::<bool>(), unwatched).prop_map(
        |(span, gaps, crowded, unwatched)| Window {
            span: span.map(|(first, last)| Span { first, last }),
            gaps: Gaps(gaps),
            crowded,
            unwatched,
        },
    )
}

fn keys() -> impl Strategy<Value = Vec<GroupKey>> {
    vec(vec(".{0,9}", 1..3).prop_map(GroupKey::new), 0..3)
}

fn update(hashing: Hashing, directed: Vec<Bucket>) -> impl Strategy<Value = Update> {
    let changes = btree_set(bucket(hashing), 0..6).prop_flat_map(move |mut buckets| {
        buckets.extend(&directed);
        Vec::from_iter(buckets.into_iter().map(|bucket| (Just(bucket), statement(hashing, bucket))))
    });
    (any::<(u64, bool, u8)>(), window(), changes).prop_map(|((tick, again, size), window, changes)| Update {
        tick: Tick(tick),
        window,
        again,
        size,
        keys: size / 3,
        changes,
    })
}

fn answer(hashing: Hashing, buckets: &[Bucket]) -> impl Strategy<Value = Answer> + use<> {
    (any::<u64>(), window(), Vec::from_iter(buckets.iter().map(|&bucket| rows(hashing, bucket))))
        .prop_map(|(tick, window, rows)| Answer { tick: Tick(tick), window, rows })
}

fn exchange(hashing: Hashing) -> impl Strategy<Value = Exchange> {
    let mode = prop::sample::select(&Mode::ALL[..]);
    let buckets = move || btree_set(bucket(hashing), 0..5).prop_map(Vec::from_iter);
    let direct = (btree_map(bucket(hashing), mode, 0..5), buckets(), any::<u64>()).prop_flat_map(
        move |(directives, names, tick): (BTreeMap<_, _>, _, _)| {
            let directed = Vec::from_iter(directives.keys().copied());
            let direction = Direction {
                tick: Tick(tick),
                directives: directives.into_iter().collect(),
                names,
                may_wait: tick % 2 == 0,
            };
            let reply = (vec(answer(hashing, &directed), 0..3), update(hashing, directed), keys())
                .prop_map(|(earlier, update, names)| Frame::Reply(Reply { update, earlier, names }));
            (Just(Some(Request::Direct(direction))), reply)
        },
    );
    let query = (buckets(), any::<u64>()).prop_flat_map(move |(buckets, tick)| {
        let answer = answer(hashing, &buckets).prop_map(Frame::Answer);
        (Just(Some(Request::Query { tick: Tick(tick), buckets })), answer)
    });
    let unasked = (
        prop::option::of(keys().prop_map(Request::Reserve)),
        update(hashing, Vec::new()).prop_map(Frame::Update),
    );
    prop_oneof![direct, query, unasked]
}

fn conversation() -> impl Strategy<Value = (Hashing, Vec<Exchange>)> {
    prop_oneof![Just(26), Just(32), 4..=32_u8].prop_flat_map(|bits| {
        let hashing = Hashing { secret: 1, bits };
        (Just(hashing), vec(exchange(hashing), 1..8))
    })
}

fn ends(hashing: Hashing, dims: usize) -> (LeaderCodec, SiteCodec) {
    (LeaderCodec::new(hashing, dims), SiteCodec::new(hashing, dims))
}

proptest! {
    #[test]
    fn requests_and_frames_come_back_unchanged((hashing, exchanges) in conversation(), is_ahead: bool) {
        let (mut leader, mut site) = ends(hashing, DIMS);
        let requests = exchanges.iter().filter_map(|(request, _)| request.as_ref());
        // A leader that is ahead has written all of its requests before it reads a frame.
        let mut written = Vec::from_iter(requests.filter(|_| is_ahead).map(|it| leader.encode(it))).into_iter();
        for (request, frame) in &exchanges {
            if let Some(request) = request {
                let bytes = written.next().unwrap_or_else(|| leader.encode(request));
                prop_assert_eq!(&site.decode(&bytes).unwrap(), request);
            }
            prop_assert_eq!(&leader.decode(&site.encode(frame)).unwrap().unwrap(), frame);
        }
    }

    #[test]
    fn what_is_read_from_damaged_bytes_keeps_the_rules_of_its_type(
        (hashing, exchanges) in conversation(),
        (at, flips) in (any::<prop::sample::Index>(), 1..=u8::MAX),
    ) {
        let (mut leader, mut site) = ends(hashing, DIMS);
        let damaged = |mut bytes: Vec<u8>| {
            *at.get_mut(&mut bytes) ^= flips;
            bytes
        };
        for (request, frame) in &exchanges {
            if let Some(request) = request {
                let (mut other, bytes) = (leader.clone(), leader.encode(request));
                if let Ok(read) = site.clone().decode(&damaged(bytes.clone())) {
                    prop_assert_eq!(site.clone().decode(&other.encode(&read)).unwrap(), read);
                }
                site.decode(&bytes).unwrap();
            }
            let (mut other, bytes) = (site.clone(), site.encode(frame));
            if let Ok(Some(read)) = leader.clone().decode(&damaged(bytes.clone())) {
                prop_assert_eq!(leader.clone().decode(&other.encode(&read)).unwrap(), Some(read));
            }
            leader.decode(&bytes).unwrap();
        }
    }
}

const HASHING: Hashing = Hashing { secret: 7, bits: 26 };

fn spread_buckets(count: u32) -> Vec<Bucket> {
    let buckets = (0..count).map(|key| HASHING.bucket(HASHING.id(&key.to_le_bytes())));
    std::collections::BTreeSet::from_iter(buckets).into_iter().collect()
}

fn debts(buckets: impl IntoIterator<Item = Bucket>, floor: i64) -> Frame {
    let changes = buckets.into_iter().map(|bucket| (bucket, Statement::Owes { key: None, floor })).collect();
    Frame::Update(Update { changes, ..Update::default() })
}

#[test]
fn a_bucket_takes_little_more_than_its_entropy_and_much_less_once_it_is_held() {
    let (mut site, buckets) = (SiteCodec::new(HASHING, 2), spread_buckets(4_096));
    // One number in 2^14 takes 14 + 1.44 bits, and one in 8 takes 4.35.
    let first = site.encode(&debts(buckets.iter().copied(), -1)).len() * 8;
    assert!(first < 4_096 * 156 / 10, "{first}");
    let second = site.encode(&debts(buckets.iter().copied().step_by(8), 0)).len() * 8;
    assert!(second < 512 * 48 / 10, "{second}");
    let third = site.encode(&debts(buckets.iter().copied().step_by(16), -1)).len() * 8;
    assert!(third < 256 * 3, "withdrawn debts come back in {third} bits");
}

#[test]
fn a_reply_does_not_name_the_buckets_that_were_asked_for() {
    let ((mut leader, mut site), buckets) = (ends(HASHING, 2), spread_buckets(4_096));
    let directives = buckets.iter().map(|&bucket| (bucket, Mode::Push)).collect();
    site.decode(&leader.encode(&Request::Direct(Direction { directives, ..Direction::default() }))).unwrap();
    let changes = buckets.iter().map(|&bucket| (bucket, Statement::Pushes(Rows::default()))).collect();
    let reply = Reply { update: Update { changes, ..Update::default() }, ..Reply::default() };
    assert!(site.encode(&Frame::Reply(reply)).len() < 12);
}

#[test]
fn a_query_names_pushed_buckets_by_their_places() {
    let ((mut leader, _), buckets) = (ends(HASHING, 2), spread_buckets(4_096));
    let directives = buckets.iter().map(|&bucket| (bucket, Mode::Push)).collect();
    leader.encode(&Request::Direct(Direction { directives, ..Direction::default() }));
    let query = Request::Query { tick: Tick(0), buckets: buckets.into_iter().step_by(8).collect() };
    assert!(leader.encode(&query).len() * 8 < 512 * 5);
}

#[test]
fn a_query_for_the_next_tick_names_only_its_further_buckets() {
    let ((mut leader, mut site), buckets) = (ends(HASHING, 2), spread_buckets(4_096));
    let sizes = [&buckets[2..], &buckets[1..], &buckets[..2_000]].map(|buckets| {
        let query = Request::Query { tick: Tick(0), buckets: buckets.to_vec() };
        let bytes = leader.encode(&query);
        assert_eq!(site.decode(&bytes).unwrap(), query);
        bytes.len()
    });
    assert!(sizes[1] < 10, "{sizes:?}");
}

#[test]
fn a_storm_of_which_a_site_lacks_most_keys_comes_back_the_same() {
    let ((mut leader, mut site), buckets) = (ends(HASHING, 2), spread_buckets(4_096));
    for (one_in, lent) in [(5, 0), (3, 100)] {
        let mode = |nth: usize| if nth < lent { Mode::Lend } else { Mode::Push };
        let directives = buckets.iter().enumerate().map(|(nth, bucket)| (*bucket, mode(nth))).collect();
        let direction = Request::Direct(Direction { directives, ..Direction::default() });
        for request in [Request::Hold(Some(Tick(90))), direction, Request::Hold(None)] {
            assert_eq!(site.decode(&leader.encode(&request)).unwrap(), request);
        }
        let change = |(nth, &bucket): (usize, &Bucket)| {
            let rows = (nth % one_in == 0).then(|| Rows::one(*HASHING.ids(bucket).end(), &[3, 1]));
            (bucket, Statement::Pushes(rows.unwrap_or_default()))
        };
        let update =
            Update { changes: buckets.iter().enumerate().map(change).collect(), ..Update::default() };
        let reply = Frame::Reply(Reply { update, ..Reply::default() });
        assert_eq!(leader.decode(&site.encode(&reply)).unwrap(), Some(reply));
    }
}

#[test]
fn a_frame_that_is_empty_or_longer_than_it_was_written_is_refused() {
    let (leader, mut site) = ends(HASHING, 2);
    let bytes = site.encode(&debts([5], -1));
    assert!(leader.clone().decode(&bytes).is_ok());
    assert!(leader.clone().decode(&[]).is_err());
    assert!(leader.clone().decode(&[&bytes[..], &[0]].concat()).is_err());
}

const TOO_LARGE: &str = "malformed message: a frame is too large";

#[test]
fn a_short_frame_cannot_claim_much_memory_whatever_the_credit() {
    // These statements take 16 MiB.
    let (mut leader, mut site) = ends(Hashing { secret: 7, bits: 19 }, 2);
    let bytes = site.encode(&debts(0..1 << 19, -1));
    assert!(bytes.len() < 1_000, "{}", bytes.len());
    leader.begin_report(usize::MAX);
    assert_eq!(leader.decode(&bytes).unwrap_err().to_string(), TOO_LARGE);
}

#[test]
fn a_frame_cannot_claim_much_more_memory_than_its_site_has_credit_for() {
    let (mut leader, mut site) = ends(HASHING, 2);
    leader.decode(&site.encode(&debts([], -1))).unwrap();
    let bytes = site.encode(&debts(spread_buckets(1 << 19), -1));
    let decode = |credit: usize| {
        let mut leader = leader.clone();
        leader.begin_report(credit);
        leader.decode(&bytes).map(drop).map_err(|error| error.to_string())
    };
    assert_eq!([decode(1 << 19), decode(1 << 14)], [Ok(()), Err(TOO_LARGE.into())]);
}

#[test]
fn the_frames_of_one_report_cannot_claim_much_memory_together() {
    // Each list takes 1 MiB, and all but the first a few bytes on the wire.
    let (leader, mut site) = ends(HASHING, 2);
    let mut frames = vec![site.encode(&debts([], -1))];
    frames.extend((0..48).map(|nth| {
        let window = Window { unwatched: KeySet::of(nth..nth + (1 << 18)), ..Window::default() };
        site.encode(&Frame::Update(Update { window, ..Update::default() }))
    }));
    let decode = |in_a_report: usize| {
        let mut leader = leader.clone();
        frames.rchunks(in_a_report).rev().all(|report| {
            leader.begin_report(1 << 14);
            report.iter().all(|frame| leader.decode(frame).is_ok())
        })
    };
    assert_eq!([decode(24), decode(48)], [true, false]);
}
