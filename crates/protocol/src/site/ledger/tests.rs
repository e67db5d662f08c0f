//! A site's streams, read by a leader that holds each statement against the site's own table.

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::select;

use super::*;
use crate::message::Share;
use crate::message::ledger::{
    Bucket, Direction, Frame, LedgerOrder, Mode, PACKET_BYTES, Request, Statement, StreamId, Terms, Update,
    Window,
};
use crate::message::stream::Stream;
use crate::timing::Schedule;
use crate::wire::ledger::LeaderCodec;
use crate::{Caveat, Gaps, GroupSums, KeyBits, KeyFilter, KeySet, LogId, PagedIntegers};

const ERRORS: &str = "value = 'mean(status >= 500)'\nabove = 0.05\nmin_records = 1000";
const BUSY: &str = "value = 'count()'\nabove = 500";
const SILENT: &str = "value = 'count()'\nbelow = 1";
const INTERVAL: u64 = 15;
const START: Tick = Tick(900);

type Table = BTreeMap<String, Vec<i128>>;

struct Rig {
    rules: Arc<RuleSet>,
    ledgers: Ledgers,
    history: History,
    tick: Tick,
    tables: BTreeMap<Tick, Table>,
    /// Each key's slot, and when it came.
    arrivals: Vec<(String, Tick)>,
    order: LedgerOrder,
    stream: Stream,
    codec: LeaderCodec,
    held: BTreeMap<Bucket, Statement>,
    last: Option<Update>,
    frames: Vec<Frame>,
    /// The keys that the table has turned away, in a flood that is too large to list.
    lacks: Vec<&'static str>,
}

impl Rig {
    fn new(rule: &str, bits: u8) -> Self {
        let fields = "fields = { customer.type = 'string', status.type = 'number' }";
        let rules =
            RuleSet::parse(&format!("{fields}\n[[rule]]\nname = 'r'\nby = ['customer']\n{rule}")).unwrap();
        let hashing = Hashing { secret: 7, bits };
        let terms = Terms {
            hashing,
            share: Share(1 << 24),
            interval: INTERVAL,
            from: START,
            pushes_all: false,
            recover_at: None,
        };
        let order = LedgerOrder {
            stream: StreamId::default(),
            terms,
            mirrored: None,
            every_round: false,
            takes_parts: false,
            credit: u64::MAX,
            window: 1 << 30,
            chunk: Default::default(),
        };
        Self {
            codec: LeaderCodec::new(hashing, rules.rules()[0].condition.dims()),
            rules: Arc::new(rules),
            ledgers: Ledgers::default(),
            history: History::default(),
            tick: START - INTERVAL,
            tables: BTreeMap::new(),
            arrivals: Vec::new(),
            order,
            stream: Stream::default(),
            held: BTreeMap::new(),
            last: None,
            frames: Vec::new(),
            lacks: Vec::new(),
        }
    }

    fn rule(&self) -> &Rule {
        &self.rules.rules()[0]
    }

    fn bucket(&self, key: &str) -> Bucket {
        self.order.terms.hashing.bucket(self.id(key))
    }

    fn id(&self, key: &str) -> u64 {
        self.order.terms.hashing.id(key.as_bytes())
    }

    /// Seals the next judged tick. Keys move to other slots whenever an earlier one leaves.
    fn seal(&mut self, table: Option<Table>) {
        self.tick = self.tick + INTERVAL;
        let groups = table.as_ref().map(|table| {
            self.arrivals.retain(|(key, _)| table.contains_key(key));
            let known = std::collections::BTreeSet::from_iter(self.arrivals.iter().map(|it| it.0.clone()));
            self.arrivals
                .extend(table.keys().filter(|it| !known.contains(*it)).map(|it| (it.clone(), self.tick)));
            let rows = self.arrivals.iter().map(|(key, _)| (GroupKey::new([key]), &table[key]));
            let mut arrivals = PagedIntegers::default();
            self.arrivals.iter().enumerate().for_each(|(slot, (_, tick))| arrivals.set(slot, tick.0));
            let mut unlisted = KeyFilter::default();
            self.lacks.iter().for_each(|key| _ = unlisted.insert(KeyBits::of(key.as_bytes())));
            let table = GroupSums::from_rows(self.rule().condition.dims(), rows).with_arrivals(arrivals);
            (0, Arc::new(table.with_turned_away(KeySet::empty()).with_unlisted(vec![unlisted])))
        });
        self.tables.extend(table.map(|table| (self.tick, table)));
        let sealed = SealedTick {
            sets: Vec::new(),
            tick: self.tick,
            rules: self.rules.clone(),
            sums: Vec::new(),
            groups: groups.into_iter().collect(),
            spans: vec![None],
            log: LogId(7),
            position: 0,
            input: Default::default(),
            uncounted: Default::default(),
            gaps: Vec::from_iter(
                self.lacks.first().map(|_| (0, Gaps::up_to(Caveat::TooManyGroups, self.tick))),
            ),
        };
        self.history.push(sealed, Schedule::set_by(&self.rules));
        self.ledgers.handle_sealed(self.tick, &self.history);
    }

    fn request(&mut self, request: &Request) {
        self.stream.write(&self.codec.encode(request));
    }

    fn direct(&mut self, key: &str, mode: Mode) {
        let directives = vec![(self.bucket(key), mode)];
        self.request(&Request::Direct(Direction { tick: self.tick, directives, ..Direction::default() }));
    }

    fn restart(&mut self, pushes_all: bool) {
        self.order.stream.attempt += 1;
        self.order.terms = Terms { from: self.tick.max(START), pushes_all, ..self.order.terms };
        self.codec = LeaderCodec::new(self.order.terms.hashing, self.rule().condition.dims());
        (self.stream, self.held, self.last) = Default::default();
    }

    fn send_order(&mut self) {
        let chunk = self.stream.chunk(u64::MAX, usize::MAX, true);
        let ledgers = vec![(0, LedgerOrder { chunk, ..self.order.clone() })];
        self.ledgers.handle_order(None, &self.rules, &Order { ledgers, ..crate::site::tests::order(0) });
        self.ledgers.advance(&self.history);
    }

    /// An order and a report. Returns the bytes of the report's chunk.
    fn exchange(&mut self) -> usize {
        self.send_order();
        let (_, report) = self.ledgers.take_reports(None, true).remove(0);
        self.stream.take(&report.chunk).unwrap();
        while let Some(bytes) = self.stream.read().unwrap() {
            let keys = self.tables.values().flat_map(BTreeMap::keys);
            let ids = BTreeMap::from_iter(keys.map(|key| (self.bucket(key), self.id(key))));
            let frame = self.codec.decode(&bytes).unwrap();
            let frame =
                frame.or_else(|| self.codec.fill(|bucket| ids.get(&bucket).copied()).unwrap()).unwrap();
            if let Frame::Update(update) | Frame::Reply(crate::message::ledger::Reply { update, .. }) = &frame
            {
                let vouched =
                    self.last.as_ref().filter(|last| !last.again).map_or(update.tick, |last| last.tick);
                (vouched.0..update.tick.0)
                    .step_by(INTERVAL.try_into().unwrap())
                    .for_each(|it| self.assert_true(Tick(it)));
                self.held.extend(update.changes.iter().cloned());
                self.last = Some(update.clone());
                self.assert_true(update.tick);
            }
            self.frames.push(frame);
        }
        if !self.stream.lacks_bytes() && self.last.as_ref().is_some_and(|last| !last.again) {
            self.assert_true(self.tick);
        }
        report.chunk.bytes.len()
    }

    fn window(&self) -> &Window {
        &self.last.as_ref().unwrap().window
    }

    fn said(&self, key: &str) -> Statement {
        let default = if self.order.terms.pushes_all {
            Statement::Pushes(Default::default())
        } else {
            Statement::NO_DEBT
        };
        self.held.get(&self.bucket(key)).cloned().unwrap_or(default)
    }

    fn is_unwatched(&self, key: &str) -> bool {
        self.window().may_lack(&GroupKey::new([key]), self.rule().key_limits)
    }

    fn assert_true(&self, tick: Tick) {
        if self.window().gaps.has(&Caveat::Filling) {
            return assert!(!self.tables.contains_key(&tick), "it has a table at {tick:?}");
        }
        let (table, condition) = (&self.tables[&tick], &self.rule().condition);
        let (zones, zeros) = (condition.key_zones().unwrap(), vec![0; condition.dims()]);
        let share = if zones.needs_witness() { 0.0 } else { self.order.terms.share.fraction() };
        let every_key = self.tables.values().flat_map(BTreeMap::keys);
        for name in
            std::collections::BTreeSet::from_iter(every_key).into_iter().filter(|it| !self.is_unwatched(it))
        {
            let (id, row) = (self.id(name), table.get(name));
            let sums = row.unwrap_or(&zeros);
            let is_plain =
                || zones.tilted(share, sums) >= 0.0 && row.is_none_or(|_| zones.calm(1.0, sums) >= 0.0);
            let holds = match self.said(name) {
                Statement::Owes { key, floor } if floor < 0 && key.is_none_or(|key| key == id) => {
                    zones.tilted(share, sums) >= floor as f64 && !zones.needs_witness()
                }
                Statement::Lends { key, floor } if key == id => zones.calm(share, sums) >= floor as f64,
                Statement::Owes { .. } | Statement::Lends { .. } => is_plain(),
                Statement::Fires { key, floor, records } if key == id => {
                    zones.firing(0.0, sums) >= floor as f64 && condition.count(sums) >= records.into()
                }
                Statement::Fires { .. } => row.is_none(),
                Statement::Pushes(rows) => match rows.get(id, zeros.len()) {
                    Some(pushed) => pushed[..] == sums[..] && (row.is_some() || !zones.needs_witness()),
                    None => row.is_none(),
                },
            };
            assert!(holds, "{:?} is false of {name} with {row:?} at {tick:?}", self.said(name));
        }
    }
}

fn table<const DIMS: usize>(rows: impl IntoIterator<Item = (impl ToString, [i128; DIMS])>) -> Option<Table> {
    Some(rows.into_iter().map(|(key, sums)| (key.to_string(), sums.to_vec())).collect())
}

#[derive(Clone, Debug)]
enum Step {
    /// Changes some keys: whether each stays, its good records and its bad ones.
    Seal(Vec<(u8, bool, i128, i128)>),
    SealNoTable,
    Direct(u8, Mode),
    Exchange,
    LoseReport,
    Restart(bool),
    Limit {
        credit: u64,
        window: u64,
    },
}

fn step() -> impl Strategy<Value = Step> {
    let count = || prop_oneof![0..3_i128, 0..300_i128];
    prop_oneof![
        8 => vec((0..12_u8, prop::bool::weighted(0.8), count(), count()), 0..5).prop_map(Step::Seal),
        1 => Just(Step::SealNoTable),
        5 => (0..12_u8, select(vec![Mode::Owe, Mode::Lend, Mode::Fire, Mode::Push])).prop_map(|(k, m)| Step::Direct(k, m)),
        8 => Just(Step::Exchange),
        1 => Just(Step::LoseReport),
        1 => prop::bool::weighted(0.3).prop_map(Step::Restart),
        1 => (select(vec![0, 1, 3, 100]), select(vec![5, 40, 1 << 20])).prop_map(|(credit, window)| Step::Limit { credit, window }),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(1000))]

    #[test]
    fn every_statement_is_true_at_every_tick_that_it_is_for(
        (rule, bits) in (select(vec![ERRORS, BUSY, SILENT]), select(vec![2, 4, 26])),
        steps in vec(step(), 1..80),
    ) {
        let (mut rig, mut keys) = (Rig::new(rule, bits), Table::new());
        rig.seal(Some(Table::new()));
        for step in steps {
            match step {
                Step::Seal(changes) => {
                    for (key, stays, good, bad) in changes {
                        let sums = [good + bad, bad][..rig.rule().condition.dims()].to_vec();
                        if stays { keys.insert(key.to_string(), sums) } else { keys.remove(&key.to_string()) };
                    }
                    rig.seal(Some(keys.clone()));
                }
                Step::SealNoTable => rig.seal(None),
                Step::Direct(key, mode) => rig.direct(&key.to_string(), mode),
                Step::Exchange => _ = rig.exchange(),
                Step::LoseReport => {
                    rig.send_order();
                    rig.ledgers.take_reports(None, false);
                }
                Step::Restart(pushes_all) => rig.restart(pushes_all),
                Step::Limit { credit, window } => (rig.order.credit, rig.order.window) = (credit, window),
            }
            // Older tables are dropped, and a stream that starts among those would rightly say that it has none.
            if rig.last.is_none() || rig.stream.unacked() > 0 && rig.tick.0.is_multiple_of(2 * INTERVAL) {
                rig.send_order();
            }
        }
        (rig.order.credit, rig.order.window) = (u64::MAX, 1 << 20);
        (0..10).for_each(|_| _ = rig.exchange());
        rig.seal(Some(keys));
        rig.exchange();
        prop_assert!(!rig.stream.lacks_bytes() && !rig.window().crowded);
        prop_assert!(rig.last.as_ref().is_some_and(|last| !last.again || last.tick == rig.tick));
    }
}

#[test]
fn a_site_is_silent_while_its_floors_hold() {
    let mut rig = Rig::new(ERRORS, 26);
    rig.seal(table([("acme", [10_000, 10]), ("bolt", [100, 40]), ("cork", [3, 1])]));
    rig.exchange();
    assert_eq!(rig.said("acme"), Statement::NO_DEBT);
    assert_eq!(rig.said("bolt"), Statement::Owes { key: Some(rig.id("bolt")), floor: -44 });
    assert_eq!(rig.said("cork"), Statement::Owes { key: Some(rig.id("cork")), floor: -1 });
    rig.seal(table([("acme", [11_000, 90]), ("bolt", [110, 44]), ("cork", [4, 1]), ("dune", [1, 0])]));
    assert_eq!(rig.ledgers.urgency(), Urgency::Silent);
    rig.seal(table([("acme", [11_000, 90]), ("bolt", [110, 60])]));
    assert_eq!(rig.ledgers.urgency(), Urgency::News);
}

#[test]
fn a_close_floor_follows_its_margin_and_not_the_records() {
    let mut rig = Rig::new(ERRORS, 26);
    rig.seal(table([("acme", [270, 1])]));
    rig.exchange();
    rig.direct("acme", Mode::LendClosely);
    rig.exchange();
    assert_eq!(rig.said("acme"), Statement::Lends { key: rig.id("acme"), floor: 12 });
    rig.seal(table([("acme", [275, 1])]));
    assert_eq!(rig.ledgers.urgency(), Urgency::Silent);
    rig.seal(table([("acme", [275, 0])]));
    rig.exchange();
    assert_eq!(rig.said("acme"), Statement::Lends { key: rig.id("acme"), floor: 13 });
}

#[test]
fn a_debt_under_a_total_has_an_id_only_once_it_has_been_large() {
    let mut rig = Rig::new(BUSY, 26);
    let id = Some(rig.id("acme"));
    for (records, key, floor) in [(3, None, -2), (11, id, -12), (3, id, -2)] {
        rig.seal(table([("acme", [records])]));
        rig.exchange();
        assert_eq!(rig.said("acme"), Statement::Owes { key, floor });
    }
}

#[test]
fn a_key_with_records_is_its_own_witness_and_a_silent_one_is_named() {
    let mut rig = Rig::new(SILENT, 26);
    rig.seal(table([("acme", [1]), ("bolt", [0])]));
    rig.exchange();
    assert_eq!(rig.said("acme"), Statement::NO_DEBT);
    assert_eq!(rig.said("bolt"), Statement::Lends { key: rig.id("bolt"), floor: 0 });
    rig.direct("acme", Mode::Lend);
    rig.exchange();
    assert_eq!(rig.said("acme"), Statement::Lends { key: rig.id("acme"), floor: 1 });
}

#[test]
fn a_flood_hides_neither_an_old_key_nor_a_heavy_one() {
    let (mut rig, old) = (Rig::new(ERRORS, 26), ("old".to_string(), [1, 1]));
    rig.order.credit = 100;
    rig.seal(table([("old", [1, 0])]));
    rig.exchange();
    let flood = || (0..2_000).map(|nth| (format!("made-up-{nth}"), [2, 2]));
    rig.seal(table(flood().chain([("old".into(), [1, 0])])));
    rig.seal(table(flood().chain([old, ("heavy".into(), [900, 900])])));
    rig.exchange();
    assert!(!rig.is_unwatched("old") && !rig.is_unwatched("heavy") && rig.window().crowded);
    assert_eq!(rig.held.values().filter(|it| **it != Statement::NO_DEBT).count(), 100);
    rig.seal(table([("old", [1, 1])]));
    rig.exchange();
    assert!(!rig.window().crowded);
}

#[test]
fn a_site_in_any_flood_pushes_zeros_only_for_a_named_key_that_it_is_sure_of() {
    let mut rig = Rig::new(ERRORS, 26);
    let keys = ["absent", "turned away", "unnamed"];
    let rows = |rig: &Rig| keys.map(|key| rig.said(key) != Statement::Pushes(Default::default()));
    rig.seal(table(keys.map(|key| (key, [5, 0]))));
    keys.iter().for_each(|key| rig.direct(key, Mode::Push));
    rig.request(&Request::Reserve(keys[..2].iter().map(|key| GroupKey::new([key])).collect()));
    rig.exchange();
    rig.seal(Some(Table::new()));
    rig.exchange();
    assert_eq!(rows(&rig), [true; 3]);
    rig.lacks = vec!["turned away"];
    rig.seal(Some(Table::new()));
    rig.request(&Request::Query { tick: rig.tick, buckets: vec![rig.bucket("absent")] });
    rig.exchange();
    assert_eq!((rows(&rig), rig.is_unwatched("absent")), ([true, false, false], true));
    assert!(
        matches!(rig.frames.last(), Some(Frame::Answer(it)) if it.rows[0].get(rig.id("absent"), 2).as_deref() == Some(&[0, 0]))
    );
    rig.lacks.push("absent");
    rig.seal(Some(Table::new()));
    rig.exchange();
    assert_eq!(rows(&rig), [false; 3]);
}

/// Each key is asked for, and has a record here for one beat.
#[test]
fn rows_of_zeros_for_keys_that_have_left_stay_within_the_credit() {
    let mut rig = Rig::new(ERRORS, 26);
    rig.order.credit = 100;
    for wave in 0..30 {
        let keys = Vec::from_iter((0..20).map(|nth| format!("{wave}-{nth}")));
        rig.seal(table(keys.iter().map(|key| (key, [1, 0]))));
        keys.iter().for_each(|key| rig.direct(key, Mode::Push));
        rig.exchange();
    }
    rig.seal(Some(Table::new()));
    rig.exchange();
    let rows = rig.held.values().filter(|it| **it != Statement::Pushes(Default::default())).count();
    assert!((1..=100).contains(&rows), "{rows} rows");
    assert!(!rig.window().crowded);
}

#[test]
fn a_site_that_is_out_of_window_skips_ticks_and_keeps_its_progress() {
    let mut rig = Rig::new(ERRORS, 26);
    let debts = |errors| table((0..500).map(|key| (key, [errors, errors])));
    rig.order.window = PACKET_BYTES as u64 + 1;
    rig.seal(debts(10));
    let mut bytes = rig.exchange();
    (1..20).for_each(|beat| rig.seal(debts(10 << beat)));
    bytes += (0..20).map(|_| rig.exchange()).sum::<usize>();
    assert_eq!(rig.last.as_ref().map(|last| last.tick), Some(rig.tick));
    assert_eq!((rig.frames.len(), bytes as u64), (3, rig.stream.received()));
}

#[test]
fn a_tick_with_no_table_does_not_have_everything_stated_again() {
    let mut rig = Rig::new(ERRORS, 26);
    let debts = || table((0..500).map(|key| (key, [10, 10])));
    rig.seal(debts());
    rig.exchange();
    rig.seal(None);
    rig.seal(debts());
    assert!(rig.exchange() < 50);
}

#[test]
fn a_site_that_is_ahead_of_the_round_gives_the_ticks_between_and_the_names() {
    let mut rig = Rig::new(ERRORS, 26);
    rig.send_order();
    rig.seal(table([("acme", [5, 1])]));
    rig.seal(table([("bolt", [7, 0])]));
    rig.seal(table([("acme", [9, 0])]));
    let (bucket, id) = (rig.bucket("acme"), rig.id("acme"));
    let directives = vec![(bucket, Mode::Push)];
    rig.request(&Request::Direct(Direction {
        tick: START,
        directives,
        names: vec![bucket],
        may_wait: false,
    }));
    rig.request(&Request::Query { tick: START, buckets: vec![bucket] });
    rig.exchange();
    let [.., Frame::Reply(reply), Frame::Answer(answer)] = &rig.frames[..] else {
        panic!("{:?}", rig.frames)
    };
    let sums = Vec::from_iter(reply.earlier.iter().map(|it| it.rows[0].get(id, 2)));
    assert_eq!(sums, [Some([5, 1][..].into()), None]);
    assert_eq!((&reply.names[..], answer), (&[GroupKey::new(["acme"])][..], &reply.earlier[0]));
}

#[test]
fn a_new_stream_keeps_the_modes_and_one_with_no_key_is_retired() {
    let mut rig = Rig::new(ERRORS, 26);
    rig.seal(table([("acme", [1000, 10])]));
    rig.direct("acme", Mode::Lend);
    rig.direct("gone", Mode::Push);
    rig.exchange();
    rig.restart(false);
    rig.exchange();
    assert_eq!([rig.said("acme").mode(), rig.said("gone").mode()], [Mode::Lend, Mode::Push]);
    rig.order.every_round = true;
    rig.direct("acme", Mode::Lend);
    rig.exchange();
    rig.tick = rig.tick + 72_000;
    rig.seal(table([("acme", [1000, 10])]));
    rig.exchange();
    assert_eq!([rig.said("acme").mode(), rig.said("gone").mode()], [Mode::Lend, Mode::Owe]);
}

#[test]
fn a_stream_that_cannot_go_on_makes_the_leader_give_it_up() {
    let mut rig = Rig::new(ERRORS, 26);
    rig.seal(table([("acme", [1, 1])]));
    rig.exchange();
    rig.ledgers = Ledgers::default();
    rig.send_order();
    assert_eq!(rig.ledgers.urgency(), Urgency::Due);
    assert!(rig.stream.take(&rig.ledgers.take_reports(None, false)[0].1.chunk).is_err());
}
