//! Short conversations that use every field and every variant. The golden files pin their bytes.

use std::sync::Arc;

use safezone_protocol::clock::{Purpose, Reading};
use safezone_protocol::message::source::{Hunk, Patch};
use safezone_protocol::message::*;
use safezone_protocol::timing::Distance;
use safezone_protocol::*;
use safezone_zones::{Side, Undefined};

const START: Tick = Tick(18_000_000_000);
const TERM: Term = Term(1_800_000_000);
const DIGEST: u64 = 0xfedc_ba98_7654_3210;
const INCARNATION: u64 = 0x0123_4567_89ab_cdef;

/// The `nth` report of a site that pushes these sums at every beat.
pub fn pushed(nth: u64, sums: Vec<i128>) -> Report {
    let (tick, position) = (START + 15 * nth, 70_000 + 15 * nth);
    let span = Some(Span { first: position - 6_000, last: position });
    Report {
        process: Process {
            tenure: Default::default(),
            incarnation: INCARNATION,
            boot_tick: START - 9_000,
            boot_position: 61_000,
            lost_through: Tick(5),
            unheard_start: None,
            later_starts: Default::default(),
            last_heard: None,
            is_heard: false,
        },
        term: TERM,
        rules_digest: DIGEST,
        edition: None,
        witnessed: Default::default(),
        through: tick,
        log: LogId(0x9f2c_55aa_1234),
        position,
        uncounted: Default::default(),
        gaps: Vec::new(),
        input: InputHealth { rejected: 11, late: 22, unreadable: 33, ..InputHealth::default() },
        samples: vec![Sample { rule: 0, tick, span, sums, gaps: Default::default(), promise: None }],
        ledgers: Vec::new(),
        hashes: Vec::new(),
        standing: Some(Standing {
            is_goodbye: false,
            number: nth + 1,
            complete: false,
            wants_ack: false,
            version: 3,
            next_due: tick + 90,
        }),
    }
}

fn reading(steady_ms: u64, purpose: Purpose) -> Reading {
    let echo_ms = (purpose == Purpose::Answer).then_some(777);
    Reading {
        steady_ms,
        offset_ms: 1_799_999_000_000,
        wall_lead_ms: -4,
        echo_ms,
        is_set: purpose != Purpose::Ask,
        purpose,
    }
}

fn goals() -> [Goal; 3] {
    [Side::Safe, Side::Across, Side::TooFewRecords].map(|side| Goal { recovery: side == Side::Across, side })
}

pub fn caveats() -> [Caveat; 6] {
    [
        Caveat::Filling,
        Caveat::LacksField("status".into()),
        Caveat::ShortLog,
        Caveat::LostInput,
        Caveat::InputBlocked,
        Caveat::TooManyGroups,
    ]
}

pub fn from_site() -> Vec<FromSite> {
    let sums = |nth: i128| vec![90_000_000 + 700 * nth * nth, -(1 << 80) - (nth << 30), 0];
    let mut troubled = pushed(6, sums(6));
    let refused = [Caveat::LateRecords, Caveat::AbsentField("status".into())];
    let growing = |cause| Gap { cause, from: START - 40, through: START, is_growing: true, ..Gap::WHOLE };
    troubled.gaps = vec![(1, refused.map(growing).into_iter().collect())];
    troubled.gaps.extend((2..).zip(caveats().map(|cause| Gaps::up_to(cause, START))));
    troubled.input.idle_ticks = 44;
    troubled.input.recent = RecentInput { accepted: 9_000, rejected: 5, late: 6, unreadable: 7 };
    troubled.standing = troubled.standing.map(|standing| Standing { wants_ack: true, ..standing });
    let floors =
        goals().into_iter().zip([0.0, -0.5, 1e-3]).map(|(goal, slope)| Floor { goal, level: 123.456, slope });
    troubled.samples[0].promise =
        Some(Promise { reference: 2, floors: floors.collect(), trend: 0.25, broke: true });
    troubled.samples.push(Sample {
        rule: 1,
        tick: START,
        span: None,
        sums: vec![i128::MIN, i128::MAX],
        gaps: Gaps::up_to(Caveat::Filling, START),
        promise: None,
    });

    let mut messages = vec![
        FromSite::Clock(reading(1_000, Purpose::Ask), None),
        FromSite::Clock(reading(1_250, Purpose::Tell), Some(pushed(0, sums(0)))),
    ];
    messages.extend((1..6).map(|nth| FromSite::Report(pushed(nth, sums(nth.into())))));
    messages.push(FromSite::Report(troubled));
    messages.push(FromSite::Report(Report { samples: Vec::new(), standing: None, ..pushed(7, Vec::new()) }));
    messages
}

/// An order that only asks for sums.
pub fn ask(nth: u64, distance: Distance) -> Order {
    Order {
        leader: CoordinatorId(2),
        term: TERM,
        claimed: true,
        distance,
        rules_digest: DIGEST,
        rules: None,
        edition: Default::default(),
        replaces_edition: false,
        misread_since: None,
        stored: Default::default(),
        version: 3 + nth,
        since: 2 + nth,
        directives: Vec::new(),
        asks: vec![Ask { tick: START + 15 * nth, rule: 1, aim: None }],
        ledgers: Vec::new(),
        hashes: Vec::new(),
        probe: false,
        repair: None,
    }
}

pub fn to_site() -> Vec<ToSite> {
    let aims = goals().map(|goal| Aim { goal, slack: 0.037 });
    let watch = |version: u64| {
        let sums = vec![7_000_000_000 + 9_000 * i128::from(version), -5];
        Directive::Floors(
            Arc::new(Reference::new(version, START + version, sums, aims.into())),
            Share(5_368_709),
        )
    };
    let mut messages = vec![
        ToSite::Clock(reading(9_000, Purpose::Answer)),
        ToSite::Order(Order {
            rules: Some(Arc::new(Patch {
                base: Some(7),
                hunks: vec![Hunk::New("lease = \"10s\"".into()), Hunk::Kept(13, 90)],
            })),
            since: 0,
            directives: vec![(0, Directive::Push), (1, watch(3))],
            asks: vec![Ask { tick: START, rule: 1, aim: Some(aims[1]) }],
            probe: true,
            repair: Some(LogRepair {
                accepted_through: Some(Tick(3)),
                incarnation: INCARNATION,
                renew: Some(LogId(9)),
                lost_through: Some(START - 7),
            }),
            ..ask(0, Distance::Local)
        }),
        ToSite::Order(Order { directives: vec![(1, watch(4))], claimed: false, ..ask(1, Distance::Nearby) }),
        ToSite::Ack { incarnation: INCARNATION, number: 7 },
        ToSite::ProbeLink(CoordinatorId(1)),
    ];
    let distances = [Distance::Regional, Distance::Continental, Distance::Overseas, Distance::Global];
    messages.extend((2..).zip(distances).map(|(nth, distance)| ToSite::Order(ask(nth, distance))));
    messages
}

pub fn between_peers() -> Vec<PeerMessage> {
    let reasons = [
        Reason::MissingSites,
        Reason::DuplicateSite(SiteId(3)),
        Reason::Incomplete(SiteId(4), Caveat::ShortLog),
        Reason::Undefined(Undefined::TooFewRecords),
        Reason::Undefined(Undefined::NoVariance),
        Reason::Undefined(Undefined::OutOfDomain),
        Reason::Unrecognized,
    ];
    let certain = RuleView {
        reasons: Vec::new(),
        name: "errors".into(),
        checked_through: START,
        reason: None,
        missing: vec![SiteId(3)],
        excluded: vec![SiteId(5), SiteId(799)],
        unwatched: None,
        unwatched_by_region: Vec::new(),
        doubted: vec![SiteId(2)],
        exact: Some(Point { tick: START - 15, value: 0.125, is_partial: false }),
        estimate: Some(-2.5),
        mode: Mode::Zone,
        unconfirmed: false,
        unseen: Vec::new(),
        handover: None,
        extra_ms: 0,
    };
    let uncertain = |reason| RuleView {
        reasons: vec![Reason::MissingSites],
        reason: Some(reason),
        exact: None,
        estimate: None,
        mode: Mode::Pushing,
        ..certain.clone()
    };
    let view = View {
        lately_excluded: Vec::new(),
        leader: CoordinatorId(2),
        term: TERM,
        epoch: Epoch::start_of(TERM),
        until_unix_ms: START.end_ms() + 900,
        missing: vec![SiteId(3), SiteId(4)],
        rules: reasons.map(uncertain).into_iter().chain([certain.clone()]).collect(),
    };
    let echo = Some(Echo { sent_ms: 4_000, held_ms: 30 });
    let leader = Some(CoordinatorId(2));
    vec![
        PeerMessage::Ping(Ping::default()),
        PeerMessage::Ping(Ping {
            recollection: None,
            term: TERM,
            leader,
            leader_silent_ms: Some(80),
            sent_ms: 5_000,
            echo,
            round_trip_ms: 12,
            epoch: Epoch(0),
            mirrored: 70_000,
        }),
        PeerMessage::Clock(reading(5_100, Purpose::Tell)),
        PeerMessage::LeaderHeartbeat { term: TERM, sent_unix_ms: START.end_ms(), view: None },
        PeerMessage::LeaderHeartbeat {
            term: TERM,
            sent_unix_ms: START.end_ms() + 100,
            view: Some(Arc::new(view)),
        },
        PeerMessage::Up(SiteId(17), pushed(0, vec![1_000, 2_000]), Default::default()),
        PeerMessage::Down(SiteId(17), ToSite::Order(ask(0, Distance::Local))),
    ]
}

pub fn heartbeat_with_a_handover() -> PeerMessage {
    let epoch = Epoch::start_of(TERM);
    let handover = safezone_protocol::Handover {
        until_unix_ms: START.end_ms() + 20_000,
        circumstances: 0xfeed_f00d,
        epoch,
        is_inherited: true,
    };
    let rule = RuleView {
        name: "errors".into(),
        checked_through: START,
        handover: Some(handover),
        ..RuleView::default()
    };
    let view = View {
        leader: CoordinatorId(2),
        term: TERM,
        epoch,
        until_unix_ms: START.end_ms() + 900,
        missing: Vec::new(),
        lately_excluded: Vec::new(),
        rules: vec![RuleView { name: "plain".into(), handover: None, ..rule.clone() }, rule],
    };
    PeerMessage::LeaderHeartbeat { term: TERM, sent_unix_ms: START.end_ms(), view: Some(Arc::new(view)) }
}

pub const BLIND_REASONS: [Reason; 5] = [
    Reason::NoSites,
    Reason::Maintenance,
    Reason::LateRecords(SiteId(3)),
    Reason::NoKeys(SiteId(4)),
    Reason::KeyTooLong,
];

/// A leader's heartbeat, in which one rule is uncertain.
pub fn heartbeat_with(reason: Reason) -> PeerMessage {
    let with_reason = |mut message: PeerMessage| {
        let PeerMessage::LeaderHeartbeat { view: Some(view), .. } = &mut message else { return None };
        let rules = &mut Arc::make_mut(view).rules;
        rules.truncate(1);
        rules[0].reason = Some(reason.clone());
        Some(message)
    };
    between_peers().into_iter().find_map(with_reason).unwrap()
}

pub fn blind_report() -> Report {
    let no_keys = vec![
        (1, NoKeys { since: START - 50, keyless_since: None }),
        (2, NoKeys { since: Tick(0), keyless_since: Some(START - 7) }),
    ];
    Report { uncounted: Uncounted { no_keys }, ..pushed(0, Vec::new()) }
}

/// A report of a process that follows one which no leader has heard.
pub fn report_after_two_starts() -> Report {
    let mut report = pushed(0, Vec::new());
    report.process.unheard_start =
        Some(safezone_protocol::message::Start { tick: START - 90, position: 60_000 });
    report
}

/// A report of a process whose disk names the last one that a leader heard.
pub fn report_after_a_restart() -> Report {
    let mut report = pushed(0, Vec::new());
    report.process.last_heard =
        Some(safezone_protocol::message::Predecessor { incarnation: 77, boot_tick: START - 900 });
    report
}

/// A heartbeat whose view says that the keys with these hashes are not watched.
pub fn flooded_view(hashes: std::ops::Range<u32>) -> PeerMessage {
    let has_view =
        |message: &PeerMessage| matches!(message, PeerMessage::LeaderHeartbeat { view: Some(_), .. });
    let mut message = between_peers().into_iter().find(has_view).unwrap();
    if let PeerMessage::LeaderHeartbeat { view: Some(view), .. } = &mut message {
        let rules = &mut Arc::make_mut(view).rules;
        rules.truncate(1);
        let keys = KeySet::union(&[0, 1].map(|first| KeySet::of(hashes.clone().skip(first).step_by(2))));
        rules[0].unwatched = Some(Unwatched { rule: 77, regions: vec![SiteId(3)], keys });
    }
    message
}

const WITNESSED: Witnessed = Witnessed { epoch: Epoch(TERM.0 * Epoch::PER_TERM), fleet: FleetId(0) };
const EDITION: Edition =
    Edition { since: Tick(17_989_000_000), digest: !DIGEST, members: 0x1234_5678, labels: 0x9abc_def0 };

/// From a site that has followed an edit.
pub fn report_with_an_edition() -> Report {
    Report { edition: Some(EDITION), witnessed: WITNESSED, ..pushed(0, Vec::new()) }
}

pub fn order_with_an_edition() -> ToSite {
    ToSite::Order(Order {
        edition: EDITION,
        replaces_edition: true,
        misread_since: None,
        stored: WITNESSED,
        ..ask(0, Distance::Local)
    })
}
