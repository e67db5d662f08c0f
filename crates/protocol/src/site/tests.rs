//! One site on its own, with a window that seals just the groups that the site wants.

use safezone_rules::GroupKey;

use super::*;
use crate::message::ledger::{Frame, Hashing, LedgerOrder, Request, StreamId, Terms};
use crate::message::source::Patch;
use crate::message::stream::Stream;
use crate::wire::ledger::LeaderCodec;
use crate::{GroupSums, Now};

const FIELDS: &str = "fields = { customer.type = 'string', status.type = 'number' }";
const PLAIN: &str = "value = 'mean(status >= 500)'\nabove = 0.1\nfor = '1m'\n";
const KEYED: &str = "value = 'mean(status >= 500)'\nabove = 0.1\nfor = '1m'\nby = ['customer']\n";
const HEARTBEAT_TICKS: u64 = 90;
const START: Tick = Tick(100 * HEARTBEAT_TICKS);

const HASHING: Hashing = Hashing { secret: 0, bits: 26 };

/// The leader's end of a stream in which it has asked for acme at a tick.
fn query(tick: Tick, dims: usize) -> (Stream, LeaderCodec) {
    let (mut stream, mut codec) = (Stream::default(), LeaderCodec::new(HASHING, dims));
    stream.write(&codec.encode(&Request::Query { tick, buckets: vec![HASHING.bucket(HASHING.id(b"acme"))] }));
    (stream, codec)
}

fn rules(rule: &str) -> Arc<RuleSet> {
    Arc::new(RuleSet::parse(&format!("{FIELDS}\n[[rule]]\nname = 'errors'\n{rule}")).unwrap())
}

/// An order of the coordinator that stands for the term with its own number.
pub(super) fn order(leader: u8) -> Order {
    Order {
        hashes: Vec::new(),
        leader: CoordinatorId(leader),
        term: Term(leader.into()),
        claimed: true,
        distance: Default::default(),
        rules_digest: 0,
        rules: None,
        edition: Default::default(),
        replaces_edition: false,
        misread_since: None,
        stored: Default::default(),
        version: 1,
        since: 0,
        directives: Vec::new(),
        asks: Vec::new(),
        ledgers: Vec::new(),
        probe: false,
        repair: None,
    }
}

/// At each tick, the window holds as many requests as the tick's number, all from one customer and none failed.
struct Rig {
    site: Site,
    rules: Arc<RuleSet>,
    sealed: Tick,
    tables_sealed: Vec<Tick>,
    caveat: Option<Caveat>,
    /// Whether the window is empty instead, and the customer only remembered.
    is_silent: bool,
    /// So many other customers have one request, which has failed.
    failing: usize,
}

impl Rig {
    fn new(rule: &str) -> Self {
        let rules = rules(rule);
        let (tick, term) = (START, Term(0));
        let boot = Boot {
            incarnation: 1,
            tick,
            position: 0,
            lost_through: None,
            unheard_start: None,
            later_starts: Default::default(),
            last_heard: None,
            edition: None,
            witnessed: Default::default(),
            term,
            rules: rules.clone(),
        };
        let mut rig = Self {
            site: Site::new(boot),
            rules,
            sealed: START - 1,
            tables_sealed: Vec::new(),
            caveat: None,
            is_silent: false,
            failing: 0,
        };
        rig.site.handle_link(rig.now(), CoordinatorId(1), true);
        rig
    }

    fn now(&self) -> Now {
        Now { unix_ms: self.sealed.end_ms(), steady_ms: self.sealed.end_ms() }
    }

    fn seal_through(&mut self, last: Tick) {
        while self.sealed < last {
            self.sealed = self.sealed + 1;
            let (tick, rule) = (self.sealed, &self.rules.rules()[0]);
            let mut sums = vec![if self.is_silent { 0 } else { tick.0.into() }, 0];
            sums.truncate(rule.windows.len());
            let mut groups = Vec::new();
            if rule.is_keyed() && self.site.wants_groups(rule, tick) {
                let failure = vec![1, 1];
                let others = (0..self.failing).map(|nth| (GroupKey::new([nth.to_string()]), &failure));
                let table = Arc::new(GroupSums::from_rows(
                    sums.len(),
                    others.chain([(GroupKey::new(["acme"]), &sums)]),
                ));
                groups.extend((0..self.rules.rules().len()).map(|index| (index, table.clone())));
                self.tables_sealed.push(tick);
            }
            let sealed = SealedTick {
                sets: Vec::new(),
                uncounted: Default::default(),
                tick,
                rules: self.rules.clone(),
                sums: sums[..rule.range.len()].to_vec(),
                groups,
                spans: vec![None; self.rules.rules().len()],
                gaps: Vec::from_iter(self.caveat.clone().map(|cause| (0, crate::Gaps::up_to(cause, tick)))),
                log: LogId(7),
                position: 0,
                input: Default::default(),
            };
            self.site.handle_sealed(self.now(), sealed);
        }
    }

    /// The leader asks for the sums of a rule, which may be an edited one, at a tick.
    fn ask(&mut self, rule: &str, tick: Tick) {
        let (rules, mut order) = (rules(rule), order(1));
        (order.rules_digest, order.rules) = (rules.digest(), Some(Patch::whole(&rules).into()));
        if rules.rules()[0].is_keyed() {
            let (share, interval) = (Default::default(), HEARTBEAT_TICKS);
            let section = LedgerOrder {
                stream: StreamId { session: 1, attempt: tick.0 },
                terms: Terms {
                    hashing: HASHING,
                    share,
                    interval,
                    from: START,
                    pushes_all: false,
                    recover_at: None,
                },
                mirrored: None,
                takes_parts: false,
                every_round: false,
                credit: 10 + self.failing as u64,
                window: 1 << 20,
                chunk: query(tick, rules.rules()[0].condition.dims()).0.chunk(1_000, 1_000, false),
            };
            order.ledgers.extend((0..rules.rules().len()).map(|index| (index, section.clone())));
        } else {
            order.asks.push(Ask { tick, rule: 0, aim: None });
        }
        self.site.outputs.clear();
        self.site.handle_message(self.now(), CoordinatorId(1), ToSite::Order(order));
    }

    /// The requests at the tick that was asked for, or why the answer is no use. `None` if there is no answer yet.
    fn answer(&self, tick: Tick) -> Option<Result<i128, Caveat>> {
        let dims = self.site.plan.rules.rules()[0].condition.dims();
        let (mut stream, mut codec) = query(tick, dims);
        let ids = (0..self.failing).map(|nth| HASHING.id(nth.to_string().as_bytes()));
        let ids = BTreeMap::from_iter(ids.map(|id| (HASHING.bucket(id), id)));
        self.site.outputs.iter().find_map(|output| {
            let Output::Send(_, report) = output else { return None };
            if let Some(sample) = report.samples.iter().find(|sample| sample.tick == tick) {
                return Some(sample.gaps.flaw().cloned().map_or_else(|| Ok(sample.sums[0]), Err));
            }
            stream.take(&report.ledgers.first()?.1.chunk).unwrap();
            let mut frames = std::iter::from_fn(|| {
                let frame = codec.decode(&stream.read().unwrap()?).unwrap();
                frame.or_else(|| codec.fill(|bucket| ids.get(&bucket).copied()).unwrap())
            });
            let answer =
                frames.find_map(|frame| if let Frame::Answer(it) = frame { Some(it) } else { None })?;
            let requests = answer.rows[0].iter(dims).map(|(_, sums)| sums[0]).sum();
            Some(answer.window.gaps.flaw().cloned().map_or(Ok(requests), Err))
        })
    }
}

/// What a site says of a heartbeat 20 s back, once a rule has been edited.
fn answer_after_edit(rule: &str, from: &str, to: &str) -> Option<Result<i128, Caveat>> {
    let mut rig = Rig::new(rule);
    rig.seal_through(START + 200);
    rig.ask(&rule.replace(from, to), START);
    rig.answer(START)
}

#[test]
fn an_edit_that_leaves_the_sums_alone_keeps_the_past_ticks() {
    let options = ["recover_at = 0.05", "keep_firing_for = '1m'", "sites = \"a == 'b'\"", "min_records = 9"];
    for rule in [PLAIN, KEYED] {
        let kept = Some(Ok(START.0.into()));
        assert_eq!(answer_after_edit(rule, "0.1", "0.2"), kept);
        assert_eq!(answer_after_edit(rule, "'1m'", "'2m'"), kept);
        for option in options {
            assert_eq!(answer_after_edit(rule, "above", &format!("{option}\nabove")), kept, "{option}");
        }
    }
    for bound in ["max_groups = 200000\nabove", "max_groups = 5\nabove"] {
        assert_eq!(answer_after_edit(KEYED, "above", bound), Some(Ok(START.0.into())));
    }
}

#[test]
fn past_ticks_are_no_use_to_a_rule_whose_sums_have_changed() {
    let no_use = Some(Err(Caveat::Filling));
    for rule in [PLAIN, KEYED] {
        assert_eq!(answer_after_edit(rule, "500", "400"), no_use);
        for option in ["window = '1m'", "where = 'status > 0'"] {
            assert_eq!(answer_after_edit(rule, "above", &format!("{option}\nabove")), no_use, "{option}");
        }
    }
    assert_eq!(answer_after_edit(KEYED, "['customer']", "['status']"), no_use);
    assert_eq!(answer_after_edit(KEYED, "above", "max_key_bytes = 2\nabove"), no_use);
    // A table that was kept for `above` lacks the silent keys, which are the ones that fire `below`.
    assert_eq!(answer_after_edit(&KEYED.replace("mean", "sum"), "above", "below"), no_use);
}

#[test]
fn a_table_with_a_silent_key_is_no_use_once_forget_after_is_shorter() {
    let rule = "value = 'count()'\nbelow = 1\nfor = '1m'\nby = ['customer']\nforget_after = '1h'";
    for (is_silent, forget_after, answer) in
        [(true, "1s", Err(Caveat::Filling)), (true, "2h", Ok(0)), (false, "1s", Ok(START.0.into()))]
    {
        let mut rig = Rig { is_silent, ..Rig::new(rule) };
        rig.seal_through(START + 200);
        rig.ask(&rule.replace("1h", forget_after), START);
        assert_eq!(rig.answer(START), Some(answer), "{forget_after}");
    }
}

#[test]
fn a_table_that_overflowed_is_no_use_once_its_bounds_are_wider() {
    for (option, answer) in
        [("min_records = 9", Ok(START.0.into())), ("max_key_bytes = 999", Err(Caveat::Filling))]
    {
        let mut rig = Rig { caveat: Some(Caveat::TooManyGroups), ..Rig::new(KEYED) };
        rig.seal_through(START + 200);
        rig.ask(&format!("{KEYED}{option}"), START);
        assert_eq!(rig.answer(START), Some(answer), "{option}");
    }
}

#[test]
fn a_slow_rule_is_answered_between_heartbeats_at_the_tick_that_a_query_names() {
    let (mut rig, asked) = (Rig::new(KEYED), START + 25);
    rig.seal_through(asked - 3);
    rig.ask(KEYED, asked);
    rig.seal_through(asked - 1);
    assert_eq!(rig.answer(asked), None);
    rig.seal_through(asked);
    assert_eq!(rig.answer(asked), Some(Ok(asked.0.into())));
    rig.seal_through(START + HEARTBEAT_TICKS);
    assert_eq!(rig.tables_sealed, [START, asked, START + HEARTBEAT_TICKS]);
}

#[test]
fn the_window_serves_an_edited_rule_before_it_has_switched_to_it() {
    let (mut rig, asked) = (Rig::new(KEYED), START + 25);
    rig.seal_through(asked - 3);
    rig.ask(&KEYED.replace("0.1", "0.2"), asked);
    rig.seal_through(asked);
    assert_eq!(rig.answer(asked), Some(Ok(asked.0.into())));
}

#[test]
fn tables_of_groups_are_kept_as_far_back_as_a_wait_can_be_dated_and_no_further() {
    let (mut rig, last) = (Rig::new(KEYED), START + 20 * HEARTBEAT_TICKS);
    rig.seal_through(last);
    let rule = &rig.rules.rules()[0];
    let has_table = |tick: &&Tick| rig.site.history.groups_at(**tick, 0, rule).window.gaps.is_empty();
    assert_eq!(rig.tables_sealed.iter().find(has_table), Some(&(last - 8 * HEARTBEAT_TICKS)));
}

#[test]
fn large_rules_are_checked_side_by_side_and_find_a_key_that_has_moved_since() {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
    static JOBS: AtomicUsize = AtomicUsize::new(0);
    let both = format!("{KEYED}[[rule]]\nname = 'more'\n{}", KEYED.replace("0.1", "0.2"));
    let mut rig = Rig { failing: 40_000, ..Rig::new(&both) };
    rig.site = rig.site.with_workers(crate::Workers(|jobs| {
        JOBS.fetch_max(jobs.len(), Relaxed);
        jobs.into_iter().rev().for_each(|job| job());
    }));
    rig.seal_through(START);
    rig.ask(&both, START - 1);
    rig.failing += 1;
    rig.seal_through(START + HEARTBEAT_TICKS);
    assert_eq!(JOBS.load(Relaxed), 2);
    for tick in [START, START + HEARTBEAT_TICKS] {
        rig.ask(&both, tick);
        rig.site.handle_timeout(Now { steady_ms: rig.now().steady_ms + 10, ..rig.now() });
        assert_eq!(rig.answer(tick), Some(Ok(tick.0.into())));
    }
}

#[test]
fn an_order_is_answered_before_many_keys_are_restated() {
    let mut rig = Rig { failing: 51_000, ..Rig::new(KEYED) };
    rig.seal_through(START);
    rig.ask(KEYED, START - 1);
    rig.ask(KEYED, START);
    assert_eq!(rig.answer(START), None);
    let steady_ms = rig.site.poll_timeout().unwrap();
    assert!(steady_ms <= rig.now().steady_ms + 10);
    rig.site.handle_timeout(Now { steady_ms, ..rig.now() });
    assert_eq!(rig.answer(START), Some(Ok(START.0.into())));
}
