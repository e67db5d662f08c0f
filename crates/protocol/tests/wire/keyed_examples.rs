//! The sections of a keyed rule. Their types derive their bytes, so only the golden files notice a change in those.

use std::sync::Arc;

use safezone_protocol::message::keyed::*;
use safezone_protocol::message::{FromSite, Order, Report, ToSite};
use safezone_protocol::timing::Distance;
use safezone_protocol::{KeySet, Span, Tick};
use safezone_rules::GroupKey;

use crate::examples::{ask, caveats, pushed};

const SESSION: u64 = 18_000_000_123;

fn names() -> Vec<GroupKey> {
    vec![GroupKey::new(["customer-17", "eu"]), GroupKey::new(["customer-204", "eu"])]
}

fn floor(value: f64) -> KeyFloor {
    KeyFloor::under(value).unwrap()
}

pub fn report() -> FromSite {
    let window = Window { span: Some(Span { first: 40, last: 6_040 }), crowded: true, ..Window::default() };
    let update = Update {
        number: 2,
        start: Some(5_368_709),
        ticks: 15,
        window,
        amends_unwatched: false,
        again: false,
        version: 4,
        stance: Stance::Lend,
        size: 81,
        dropped: vec![1],
        named: vec![2, 5],
        names: names(),
        listed: vec![6],
        serials: vec![300],
        floored: vec![2, 6],
        floors: vec![floor(-3.5), floor(900.0)],
        pushed: vec![5],
        moved: vec![0],
        differences: vec![70, -1],
        aged: Vec::new(),
        ages: Vec::new(),
    };
    let windows = caveats()
        .map(|cause| Window { gaps: safezone_protocol::Gaps::up_to(cause, Tick(9)), ..Window::default() })
        .into();
    let answer = Some(Arc::new(Answer { id: 9, windows, sums: vec![1 << 40, 0, -3] }));
    let keyed = vec![(
        2,
        KeyedReport { session: SESSION, updates: vec![Arc::new(update)], answer, pieces: Vec::new() },
    )];
    FromSite::Report(Report { keyed, ..pushed(0, vec![1]) })
}

pub fn flooded_report() -> FromSite {
    let unwatched = KeySet::of([KeySet::hash(b"junk-1"), KeySet::hash(b"junk-2")]);
    let window = Window { crowded: true, unwatched, ..Window::default() };
    let update = Update { number: 3, window: window.clone(), amends_unwatched: true, ..Update::default() };
    let answer = Some(Arc::new(Answer { id: 9, windows: vec![Window::default(), window], sums: vec![0; 2] }));
    let keyed = vec![(
        2,
        KeyedReport { session: SESSION, updates: vec![Arc::new(update)], answer, pieces: Vec::new() },
    )];
    FromSite::Report(Report { keyed, ..pushed(0, vec![1]) })
}

pub fn pieces() -> [FromSite; 2] {
    [(0, Vec::new()), (4_200, vec![1, 2, 3])].map(|(offset, bytes)| {
        let pieces = vec![Piece { part: Part::Update(3), length: 50_000, offset, bytes }];
        let keyed = vec![(2, KeyedReport { session: SESSION, pieces, ..KeyedReport::default() })];
        FromSite::Report(Report { keyed, ..pushed(0, Vec::new()) })
    })
}

pub fn fetch() -> ToSite {
    ToSite::Fetch(Fetch { session: SESSION, rule: 2, part: Part::Answer(9), start: 4_200, end: 8_400 })
}

pub fn orders(allowance: Option<usize>) -> [ToSite; 3] {
    let modes = vec![Mode::Push, Mode::Floor(floor(2.0), floor(0.01)), Mode::Default];
    let directives =
        Arc::new(Directives { since: 3, version: 4, serials: vec![7, 300, 301], modes, names: names() });
    let query =
        Arc::new(Query { id: 9, tick: Tick(18_000_000_150), delay: 90, serials: vec![7], depths: vec![6] });
    [Stance::Exceptions, Stance::Lend, Stance::Push].map(|stance| {
        let keyed = KeyedOrder {
            session: SESSION,
            share: 5_368_709,
            room: 2_000,
            interval: 15,
            every_round: true,
            stance: Some(stance),
            have: 1,
            resend: false,
            from: Tick(18_000_000_135),
            directives: if stance == Stance::Lend { directives.clone() } else { Arc::default() },
            query: (stance == Stance::Push).then(|| query.clone()),
            allowance,
            space: None,
        };
        ToSite::Order(Order { keyed: vec![(2, keyed)], ..ask(0, Distance::Local) })
    })
}

pub fn order_when_short_of_room() -> ToSite {
    let [ToSite::Order(mut order), ..] = orders(Some(4_200)) else { unreachable!("they are orders") };
    order.keyed[0].1.space = Some(Space::Short);
    ToSite::Order(order)
}

pub fn report_with_ages() -> FromSite {
    let update = Update { aged: vec![2, 5], ages: vec![Age::of(36_000), Age::of(7)], ..Update::default() };
    let section = KeyedReport { session: SESSION, updates: vec![Arc::new(update)], ..KeyedReport::default() };
    FromSite::Report(Report { keyed: vec![(2, section)], ..pushed(0, vec![1]) })
}
