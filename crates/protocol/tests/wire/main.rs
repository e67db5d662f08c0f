//! The codec remembers earlier messages, so it is tested on sequences.

#![allow(clippy::cast_possible_truncation, clippy::unwrap_used, reason = "a test makes its own data")]

mod examples;
mod keyed_examples;
mod lookup_examples;

use std::fmt::Debug;

use proptest::prelude::*;
use safezone_protocol::message::{Floor, FromSite, Goal, PeerMessage, Promise, Relayed, Report, ToSite};
use safezone_protocol::timing::Distance;
use safezone_protocol::wire::{Codec, Message, VERSION};
use safezone_protocol::{Reason, SiteId, Tick};
use safezone_zones::Side;

use self::examples::pushed;

/// The bytes of each message on a new link, which must give the message back. As text, a NaN equals itself.
fn send<M: Message + Debug>(messages: impl IntoIterator<Item = M>) -> Vec<Vec<u8>> {
    let (mut sender, mut receiver) = (Codec::default(), Codec::<M>::default());
    let send = |message| {
        let mut bytes = Vec::new();
        sender.encode(&message, &mut bytes);
        assert_eq!(format!("{:?}", receiver.decode(&bytes).unwrap()), format!("{message:?}"));
        bytes
    };
    messages.into_iter().map(send).collect()
}

fn conversations() -> Vec<(&'static str, Vec<Vec<u8>>)> {
    let relayed =
        PeerMessage::Up(SiteId(17), pushed(0, Vec::new()), Relayed { sent: Some(Tick(18_000_000_140)) });
    vec![
        ("from a site", send(examples::from_site())),
        ("to a site", send(examples::to_site())),
        ("between coordinators", send(examples::between_peers())),
        ("a keyed rule, from a site", send([keyed_examples::report()])),
        ("a keyed rule, to a site", send(keyed_examples::orders())),
        ("unwatched keys, between coordinators", send([1..4, 2..5].map(examples::flooded_view))),
        ("lookups, to a site", send(lookup_examples::to_site())),
        ("lookups, from a site", send(lookup_examples::from_site())),
        ("lookups, between coordinators", send(lookup_examples::between_peers())),
        ("what a site cannot count", send([examples::blind_report(), examples::blind_report()])),
        ("an earlier start", send([examples::report_after_two_starts()])),
        ("why a rule is blind", send(examples::BLIND_REASONS.map(examples::heartbeat_with))),
        ("a disk's last process", send([examples::report_after_a_restart()])),
        ("an edition, from a site", send([(); 2].map(|()| examples::report_with_an_edition()))),
        ("an edition, to a site", send([examples::order_with_an_edition()])),
        ("a store that is behind", send([examples::heartbeat_with(Reason::StoreBehind(SiteId(3)))])),
        ("a relayed sign of life", send([relayed])),
        ("a handover", send([examples::heartbeat_with_a_handover()])),
    ]
}

/// Once a version is released, other bytes would keep nodes of two releases from talking.
#[test]
fn the_bytes_of_a_version_never_change() {
    let mut text = String::new();
    for (title, frames) in conversations() {
        text += &format!("# {title}\n");
        for frame in frames {
            text.extend(frame.iter().map(|byte| format!("{byte:02x}")).chain(["\n".into()]));
        }
    }
    insta::assert_snapshot!(format!("version-{VERSION}"), text);
}

/// An earlier release skips the extra times, and so serves every rule only until the first lapses.
#[test]
fn the_time_for_which_a_rule_outlasts_its_view_is_appended() {
    let (plain, mut longer) = (examples::heartbeat_with_a_handover(), examples::heartbeat_with_a_handover());
    let PeerMessage::LeaderHeartbeat { view: Some(view), .. } = &mut longer else { panic!("it has a view") };
    std::sync::Arc::make_mut(view).rules[1].extra_ms = 450;
    assert!(send([longer])[0].starts_with(&send([plain])[0]));
}

/// An earlier release skips it, and waits for the site as for one that has died.
#[test]
fn a_goodbye_is_appended() {
    let (plain, mut goodbye) = (pushed(0, vec![7]), pushed(0, vec![7]));
    goodbye.standing.as_mut().unwrap().is_goodbye = true;
    let frame = send([goodbye.clone()]).remove(0);
    assert!(frame.starts_with(&send([plain])[0]));
    assert_eq!(Codec::<Report>::default().decode(&frame).unwrap(), goodbye);
}

#[test]
fn fields_that_a_later_release_appends_are_skipped_and_spoil_no_later_message() {
    fn check<M: Message + Debug + PartialEq>(messages: Vec<M>) {
        let mut receiver = Codec::<M>::default();
        for (frame, message) in send(messages.clone()).into_iter().zip(messages) {
            assert_eq!(receiver.decode(&[frame, vec![0xff, 0, 7]].concat()).unwrap(), message);
        }
    }
    check([examples::from_site(), vec![keyed_examples::report()], examples::from_site()].concat());
    check([examples::to_site(), keyed_examples::orders().into()].concat());
    check(examples::between_peers());
}

#[test]
fn a_standby_learns_which_cuts_are_partial() {
    let mut messages = examples::between_peers();
    for message in &mut messages {
        if let PeerMessage::LeaderHeartbeat { view: Some(view), .. } = message {
            std::sync::Arc::make_mut(view).rules.last_mut().unwrap().exact.as_mut().unwrap().is_partial =
                true;
        }
    }
    assert_ne!(send(messages), send(examples::between_peers()));
}

#[test]
fn a_sites_later_starts_follow_the_released_bytes_and_pass_a_standby() {
    fn check<M: Message + Debug>(wrap: fn(Report) -> M) {
        let mut report = pushed(0, vec![7]);
        let released = send([wrap(report.clone())]).remove(0);
        report.process.later_starts.push(safezone_protocol::message::Start { tick: Tick(5), position: 3 });
        assert!(send([wrap(report), wrap(pushed(1, vec![7]))])[0].starts_with(&released));
    }
    check(FromSite::Report);
    check(|report| PeerMessage::Up(SiteId(0), report, Relayed::default()));
}

#[test]
fn what_restores_and_missed_edits_add_follows_the_released_bytes_and_passes_a_standby() {
    let ([ToSite::Order(mut order), ..], FromSite::Report(mut report)) =
        (keyed_examples::orders(), keyed_examples::report())
    else {
        panic!("those are an order and a report");
    };
    let released = [send([ToSite::Order(order.clone())]), send([FromSite::Report(report.clone())])].concat();
    let misread =
        safezone_protocol::MisreadSince { first: Tick(7), by_field: [("y".into(), Tick(9))].into() };
    (order.misread_since, order.ledgers[0].1.terms.recover_at) = (Some(misread.into()), Some(0.05));
    report.ledgers[0].1.has_recover_at = true;
    assert!(send([ToSite::Order(order.clone())])[0].starts_with(&released[0]));
    assert!(send([FromSite::Report(report.clone())])[0].starts_with(&released[1]));
    send([
        PeerMessage::Down(SiteId(0), ToSite::Order(order)),
        PeerMessage::Up(SiteId(0), report, Relayed::default()),
    ]);
}

#[test]
fn a_link_names_the_fleet_only_when_that_changes() {
    let report = |fleet| {
        let mut report = examples::report_with_an_edition();
        report.witnessed.fleet = safezone_protocol::FleetId(fleet);
        report
    };
    let (released, named) = (send([0; 3].map(report)), send([u64::MAX, u64::MAX, 7].map(report)));
    assert!(named[0].starts_with(&released[0]) && named[0] != released[0]);
    assert!(named[1] == released[1] && named[2] != released[2]);
}

#[test]
fn the_sizes_of_gaps_follow_the_released_bytes() {
    use safezone_protocol::{Gap, Gaps, Part};
    let with = |gap: Gap| {
        let mut report = examples::pushed(1, vec![1]);
        report.gaps = vec![(0, Gaps::from_iter([Gap::WHOLE])), (2, Gaps::from_iter([gap.clone()]))];
        report.samples[0].gaps = Gaps::from_iter([gap]);
        send([report]).remove(0)
    };
    let (whole, sized) =
        (with(Gap::WHOLE), with(Gap { part: Part::of(0.3), is_nameless: true, ..Gap::WHOLE }));
    assert!(sized.starts_with(&whole) && sized != whole);
}

#[test]
fn any_number_of_calm_sources_add_six_bytes_to_a_report_and_none_of_them_add_none() {
    let with = |digest| {
        let mut report = pushed(1, vec![1]);
        report.input.sources.digest = digest;
        send([report]).remove(0).len()
    };
    assert_eq!([with([0; 4]), with([255; 4])].map(|it| it - send([pushed(1, vec![1])])[0].len()), [0, 6]);
}

#[test]
fn a_routine_report_takes_four_bytes_besides_its_sums() {
    // A sum that has not moved takes one bit.
    let frames = send((0..20).map(|nth| FromSite::Report(pushed(nth, vec![7; 32]))));
    assert_eq!(frames[19].len(), 32 / 8 + 4);
}

#[test]
fn sums_that_move_by_ten_bits_take_twelve_and_not_two_bytes() {
    let reports = || (0..20).map(|nth| pushed(nth, vec![(1 << 80) + i128::from(nth % 2) * 300; 80]));
    let bytes = send(reports())[19].len();
    assert!(bytes <= 80 * 12 / 8, "{bytes} bytes");
}

#[test]
fn an_ask_takes_five_bytes_and_an_acknowledgement_one() {
    let asks = send((0..20).map(|nth| ToSite::Order(examples::ask(nth, Distance::Local))));
    let acks = send((0..20).map(|number| ToSite::Ack { incarnation: u64::MAX, number }));
    assert_eq!((asks[19].len(), acks[19].len()), (5, 1));
}

#[test]
fn a_view_lists_the_unwatched_keys_of_several_sites() {
    send([0..30_000, 0..200_000, 100_000..300_000, 0..30_000, 1..30_001].map(examples::flooded_view));
}

#[test]
fn a_view_repeats_no_unwatched_key() {
    let views = [0..1_000, 0..1_000, 1..1_001].map(examples::flooded_view);
    let bytes = Vec::from_iter(send(views.clone()).iter().map(Vec::len));
    assert!(bytes[0] > 4_000 && bytes[1].max(bytes[2]) < 60, "{bytes:?}");
}

#[test]
fn a_view_has_a_filter_for_more_keys_than_it_can_list_and_repeats_none_of_that() {
    let views = [0..9, 0..300_000, 0..300_000, 9..300_009, 0..9].map(examples::flooded_view);
    let bytes = Vec::from_iter(send(views).iter().map(Vec::len));
    assert!(bytes[1] > 1 << 20 && bytes[2].max(bytes[3]) < 300, "{bytes:?}");
}

#[test]
fn a_short_message_cannot_claim_much_memory() {
    let mut bytes = Vec::new();
    Codec::default().encode(&pushed(0, vec![0; 1 << 20]), &mut bytes);
    assert!(bytes.len() < 140_000);
    let error = Codec::<Report>::default().decode(&bytes).unwrap_err();
    assert_eq!(error.to_string(), "malformed message: a list is too long");
}

#[test]
fn what_a_standby_has_decoded_the_leader_can_decode() {
    // The first sums cost their site 17 bytes each, which allows the message more memory. The link to the leader has
    // just carried the same numbers, so there they cost almost nothing.
    let dear = || Vec::from_iter((1..2_000).map(|nth| i128::MAX / nth));
    let report = pushed(0, [dear(), vec![0; 610_000]].concat());
    send([FromSite::Report(report.clone())]);
    let mut reports = vec![pushed(0, dear()); 200];
    reports.push(report);
    send(reports.into_iter().map(|report| PeerMessage::Up(SiteId(0), report, Default::default())));
}

#[test]
fn a_relay_that_is_too_long_for_its_link_is_left_out_and_spoils_no_later_message() {
    let up = |sums| PeerMessage::Up(SiteId(0), pushed(0, sums), Default::default());
    let (mut sender, mut receiver) = (Codec::default(), Codec::<PeerMessage>::default());
    assert_eq!(sender.encode_if_it_fits(&up(vec![i128::MAX; 1 << 20])), None);
    let next = sender.encode_if_it_fits(&up(vec![7])).unwrap();
    assert_eq!(receiver.decode(&next).unwrap(), up(vec![7]));
}

#[test]
fn more_sums_and_rules_than_a_link_remembers_still_arrive() {
    let report = |nth: u64| {
        let mut report = pushed(nth, (0..70_000).map(|sum| sum * i128::from(nth)).collect());
        report.samples[0].rule = [0, 1, usize::MAX][nth as usize % 3];
        report
    };
    send((0..5).map(report));
}

/// Reads a conversation with one byte changed, as far as it can be read. Nothing may panic.
fn read_damaged<M: Message + Debug>(messages: Vec<M>, at: prop::sample::Index, flip: u8) {
    let mut frames = send(messages);
    let mut bytes: Vec<_> = frames.iter_mut().flatten().collect();
    **at.get_mut(&mut bytes) ^= flip;
    let mut receiver = Codec::<M>::default();
    send(frames.iter().map_while(|frame| receiver.decode(frame).ok()));
}

proptest! {
    #[test]
    fn any_sequence_of_reports_arrives_unchanged(
        parts in prop::collection::vec(
            (any::<(u64, u32, u8)>(), 0..3usize, prop::collection::vec(any::<i128>(), 0..4)),
            1..20,
        ),
    ) {
        send(parts.into_iter().map(|((number, float, shift), rule, sums)| {
            let sums = sums.iter().map(|sum| sum >> (shift / 2)).collect();
            let mut report = Report { through: Tick(number), position: !number, ..pushed(0, sums) };
            let goal = Goal { recovery: false, side: Side::Safe };
            let floors = vec![Floor { goal, level: f32::from_bits(float), slope: f32::from_bits(float << 16) }];
            report.samples[0].rule = rule;
            report.samples[0].promise = Some(Promise { reference: number, floors, trend: -0.0, broke: false });
            report
        }));
    }

    #[test]
    fn damaged_bytes_are_an_error_or_a_message_that_can_be_relayed(
        at: prop::sample::Index, flip in 1..=255_u8,
    ) {
        read_damaged::<FromSite>(examples::from_site(), at, flip);
        read_damaged::<ToSite>(examples::to_site(), at, flip);
        read_damaged::<FromSite>(vec![keyed_examples::report()], at, flip);
        read_damaged::<ToSite>(keyed_examples::orders().into(), at, flip);
        read_damaged::<PeerMessage>(examples::between_peers(), at, flip);
        read_damaged::<PeerMessage>(lookup_examples::between_peers(), at, flip);
    }
}

#[test]
fn a_ping_carries_its_epoch() {
    let epoch = safezone_protocol::Epoch(1_800_000_000_000_007);
    send([PeerMessage::Ping(safezone_protocol::message::Ping { epoch, ..Default::default() })]);
}

#[test]
fn hashes_follow_the_released_bytes_and_pass_a_standby() {
    use safezone_protocol::message::distinct::{HashOrder, HashReport};
    use safezone_protocol::message::ledger::Chunk;
    let (mut order, mut report) = (examples::ask(0, Distance::Local), pushed(0, vec![7]));
    let released = [send([ToSite::Order(order.clone())]), send([FromSite::Report(report.clone())])].concat();
    let chunk = Chunk { offset: 9, bytes: vec![1, 2], backlog: 3, received: 4, resend: true };
    order.hashes.push((1, HashOrder { stream: 5, window: 1400, chunk: chunk.clone() }));
    report.hashes.push((1, HashReport { stream: 5, start: 2, chunk }));
    assert!(send([ToSite::Order(order.clone())])[0].starts_with(&released[0]));
    assert!(send([FromSite::Report(report.clone())])[0].starts_with(&released[1]));
    send([
        PeerMessage::Down(SiteId(0), ToSite::Order(order)),
        PeerMessage::Up(SiteId(0), report, Relayed::default()),
    ]);
}
