use super::*;
use crate::message::ledger::KeyId;

/// So many ids, each in a bucket of its own.
fn ids(count: u32) -> BTreeMap<Bucket, KeyId> {
    (0..count).map(|key| HASHING.id(&key.to_le_bytes())).map(|id| (HASHING.bucket(id), id)).collect()
}

fn named_debts(ids: &BTreeMap<Bucket, KeyId>, floor: i64) -> Frame {
    let changes =
        ids.iter().map(|(bucket, id)| (*bucket, Statement::Owes { key: Some(*id), floor })).collect();
    Frame::Update(Update { changes, ..Update::default() })
}

fn withholding_ends() -> (LeaderCodec, SiteCodec) {
    let (leader, site) = ends(HASHING, 2);
    let mut ends = (leader, site.withholding(false));
    carry(&mut ends, &debts([], 0), |_| None);
    ends
}

/// What the leader makes of a frame, and how often it had to ask.
fn carry(
    (leader, site): &mut (LeaderCodec, SiteCodec),
    frame: &Frame,
    guess: impl Fn(Bucket) -> Option<KeyId>,
) -> (Frame, u32) {
    let mut bytes = site.encode(frame);
    for asked in 0..3 {
        if let Some(frame) = leader.decode(&bytes).unwrap().or_else(|| leader.fill(&guess).unwrap()) {
            leader.rate_guesses(&guess);
            return (frame, asked);
        }
        let request = leader.ask_for_ids(&guess).unwrap();
        let Request::Spell(wanted) = site.decode(&leader.encode(&request)).unwrap() else {
            panic!("{request:?}")
        };
        bytes = site.spell(&wanted).unwrap();
    }
    panic!("two questions were not enough")
}

proptest! {
    #[test]
    fn ids_come_back_right_however_bad_the_guesses(fates in vec(0..100_u8, 1..600), unknown in 0..40_u8, wrong in 0..20_u8) {
        let (mut ends, ids) = (withholding_ends(), ids(fates.len().try_into().unwrap()));
        let guesses = ids.iter().zip(fates).filter(|(_, fate)| *fate >= unknown);
        let guesses = BTreeMap::from_iter(guesses.map(|((bucket, id), fate)| (*bucket, id ^ u64::from(fate < unknown + wrong))));
        let guess = |bucket| guesses.get(&bucket).copied();

        let rows = Vec::from_iter(ids.values().map(|id| Rows::one(*id, &[3, 1])));
        let answer = Answer { rows: rows.clone(), ..Answer::default() };
        let update = Update { changes: ids.keys().copied().zip(rows.into_iter().map(Statement::Pushes)).collect(), ..Update::default() };
        let direction = Direction { directives: ids.keys().map(|bucket| (*bucket, Mode::Push)).collect(), ..Direction::default() };
        for (request, frame) in [
            (Request::Query { tick: Tick(0), buckets: ids.keys().copied().collect() }, Frame::Answer(answer.clone())),
            (Request::Direct(direction), Frame::Reply(Reply { update, earlier: vec![answer], names: Vec::new() })),
            (Request::Reserve(Vec::new()), named_debts(&ids, -2)),
        ] {
            ends.1.decode(&ends.0.encode(&request)).unwrap();
            prop_assert_eq!(carry(&mut ends, &frame, guess).0, frame);
        }
    }
}

#[test]
fn ids_of_which_the_leader_knows_nearly_all_take_under_five_bits_and_no_question() {
    let (mut ends, ids) = (withholding_ends(), ids(2_000));
    let bytes = |frame: &Frame| ends.1.clone().encode(frame).len();
    assert!(bytes(&named_debts(&ids, -1)) < bytes(&debts(ids.keys().copied(), -1)) + 2_000 * 5 / 8);
    let guess = |bucket: Bucket| (!bucket.is_multiple_of(30)).then(|| ids[&bucket]);
    assert_eq!(carry(&mut ends, &named_debts(&ids, -1), guess), (named_debts(&ids, -1), 0));
}

#[test]
fn a_site_stops_withholding_ids_that_the_leader_never_knows() {
    let (mut ends, ids) = (withholding_ends(), ids(500));
    let round = |()| {
        carry(&mut ends, &debts(ids.keys().copied(), 0), |_| None);
        ends.1.decode(&ends.0.encode(&Request::Reserve(Vec::new()))).unwrap();
        carry(&mut ends, &named_debts(&ids, -1), |_| None).1
    };
    assert_eq!([(); 3].map(round), [1, 0, 0]);
}

#[test]
fn a_copy_of_the_codec_needs_no_guesses_if_it_is_given_the_spelling() {
    let ((mut leader, mut site), ids) = (withholding_ends(), ids(100));
    let (mut copy, bytes) = (leader.clone(), site.encode(&named_debts(&ids, -1)));
    assert_eq!([leader.decode(&bytes).unwrap(), copy.decode(&bytes).unwrap()], [None, None]);
    leader.fill(|bucket| ids.get(&bucket).copied()).unwrap();
    assert_eq!(copy.decode(&leader.last_spelling().unwrap()).unwrap(), Some(named_debts(&ids, -1)));
}

#[test]
fn ids_that_are_spelt_wrongly_are_refused() {
    let (mut leader, mut site) = withholding_ends();
    leader.decode(&site.encode(&named_debts(&ids(100), -1))).unwrap();
    let Some(Request::Spell(wanted)) = leader.ask_for_ids(|_| None) else { panic!("it lacks no ids") };
    let mut bytes = site.spell(&wanted).unwrap();
    bytes[9..].fill(1);
    assert!(leader.decode(&bytes).is_err());
}
