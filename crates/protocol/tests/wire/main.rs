//! The codec remembers earlier messages, so it is tested on sequences.

#![allow(clippy::cast_possible_truncation, clippy::unwrap_used, reason = "a test makes its own data")]

mod examples;
mod keyed_examples;
mod lookup_examples;

use std::fmt::Debug;

use proptest::prelude::*;
use safezone_protocol::message::{
    Bookmark, Floor, FromSite, Goal, PeerMessage, Promise, Relayed, Report, ToSite,
};
use safezone_protocol::timing::Distance;
use safezone_protocol::wire::{Codec, Message, Version};
use safezone_protocol::{Reason, SiteId, Tick};
use safezone_zones::Side;

use self::examples::pushed;

/// The bytes of each message on a new link, which must give the message back. As text, a NaN equals itself.
fn send<M: Message + Debug>(version: Version, messages: impl IntoIterator<Item = M>) -> Vec<Vec<u8>> {
    let (mut sender, mut receiver) = (Codec::new(version), Codec::<M>::new(version));
    let send = |message| {
        let mut bytes = Vec::new();
        sender.encode(&message, &mut bytes);
        assert_eq!(format!("{:?}", receiver.decode(&bytes).unwrap()), format!("{message:?}"));
        bytes
    };
    messages.into_iter().map(send).collect()
}

fn conversations(version: Version) -> Vec<(&'static str, Vec<Vec<u8>>)> {
    let mut conversations = vec![
        ("from a site", send(version, examples::from_site())),
        ("to a site", send(version, examples::to_site())),
        ("between coordinators", send(version, examples::between_peers())),
        ("a keyed rule, from a site", send(version, [keyed_examples::report()])),
        (
            "a keyed rule, to a site",
            send(version, keyed_examples::orders((version >= Version::V5).then_some(4_200))),
        ),
    ];
    if version >= Version::V5 {
        conversations.extend([
            ("unwatched keys, from a site", send(version, [keyed_examples::flooded_report()])),
            ("unwatched keys, between coordinators", send(version, [1..4, 2..5].map(examples::flooded_view))),
            ("pieces, from a site", send(version, keyed_examples::pieces())),
            ("pieces, to a site", send(version, [keyed_examples::fetch()])),
            ("lookups, to a site", send(version, lookup_examples::to_site())),
            ("lookups, from a site", send(version, lookup_examples::from_site())),
            ("lookups, between coordinators", send(version, lookup_examples::between_peers())),
            ("what a site cannot count", send(version, [examples::blind_report(), examples::blind_report()])),
            ("an earlier start", send(version, [examples::report_after_two_starts()])),
            ("why a rule is blind", send(version, examples::BLIND_REASONS.map(examples::heartbeat_with))),
        ]);
    }
    if version >= Version::V6 {
        conversations.push(("a disk's last process", send(version, [examples::report_after_a_restart()])));
        let bookmarks = [
            None,
            Some(Bookmark { term: safezone_protocol::Term(1_800_000_000), at_unix_ms: 1_800_000_014_000 }),
        ];
        let behind = examples::heartbeat_with(Reason::StoreBehind(safezone_protocol::SiteId(3)));
        conversations.extend([
            ("an edition, from a site", send(version, [(); 2].map(|()| examples::report_with_an_edition()))),
            ("an edition, to a site", send(version, [examples::order_with_an_edition()])),
            ("a reminder, to a site", send(version, [ToSite::Remind(examples::reminder())])),
            (
                "a reminder, from a site",
                send(version, [Report { reminder: Some(examples::reminder()), ..pushed(0, Vec::new()) }]),
            ),
            ("a bookmark, to a site", send(version, bookmarks.map(ToSite::Bookmark))),
            ("a bookmark, from a site", send(version, bookmarks.map(FromSite::Bookmark))),
            ("a store that is behind", send(version, [behind])),
        ]);
        let relayed =
            PeerMessage::Up(SiteId(17), pushed(0, Vec::new()), Relayed { sent: Some(Tick(18_000_000_140)) });
        conversations.extend([
            ("a relayed sign of life", send(version, [relayed])),
            ("a leader that is short of room", send(version, [keyed_examples::order_when_short_of_room()])),
            ("the ages of keys", send(version, [keyed_examples::report_with_ages()])),
        ]);
    }
    conversations
}

#[test]
fn an_older_link_leaves_out_what_a_site_cannot_count_and_the_reasons_that_it_does_not_know() {
    fn through<M: Message>(message: &M) -> M {
        let mut bytes = Vec::new();
        Codec::new(Version::V4).encode(message, &mut bytes);
        Codec::new(Version::V4).decode(&bytes).unwrap()
    }
    assert_eq!(through(&examples::blind_report()), pushed(0, Vec::new()));
    for reason in examples::BLIND_REASONS {
        assert_eq!(
            through(&examples::heartbeat_with(reason)),
            examples::heartbeat_with(Reason::Unrecognized)
        );
    }
}

#[test]
fn an_older_link_carries_everything_but_lookups_and_pieces() {
    fn carried<M: Message>(messages: &[M]) -> usize {
        messages.iter().filter(|message| Codec::new(Version::V4).carries(*message)).count()
    }
    assert_eq!(carried(&keyed_examples::pieces()) + carried(&[keyed_examples::fetch()]), 0);
    assert_eq!(carried(&lookup_examples::to_site()), 0);
    assert_eq!(carried(&lookup_examples::from_site()), 0);
    assert_eq!(carried(&lookup_examples::between_peers()), 0);
    assert_eq!(carried(&examples::to_site()), examples::to_site().len());
    assert_eq!(carried(&examples::from_site()), examples::from_site().len());
    assert_eq!(carried(&examples::between_peers()), examples::between_peers().len());
}

/// If this fails, nodes of this release cannot talk with those of the last. Do not accept the new bytes: add a version.
#[test]
fn the_bytes_of_a_version_never_change() {
    for version in Version::ALL {
        let mut text = String::new();
        for (title, frames) in conversations(version) {
            text += &format!("# {title}\n");
            for frame in frames {
                text.extend(frame.iter().map(|byte| format!("{byte:02x}")).chain(["\n".into()]));
            }
        }
        insta::assert_snapshot!(format!("version-{version}"), text);
    }
}

#[test]
fn a_routine_report_takes_four_bytes_besides_its_sums() {
    let frames =
        send(Version::V3, (0..20).map(|nth| FromSite::Report(pushed(nth, vec![i128::from(nth); 30]))));
    assert_eq!(frames[19].len(), 30 + 4);
}

#[test]
fn sums_that_move_by_ten_bits_take_twelve_and_not_two_bytes() {
    let reports = || (0..20).map(|nth| pushed(nth, vec![(1 << 80) + i128::from(nth % 2) * 300; 80]));
    let [old, new] = [Version::V3, Version::V4].map(|version| send(version, reports())[19].len());
    assert!(old > 80 * 2 && new <= 80 * 12 / 8, "{old} and {new} bytes");
}

#[test]
fn an_ask_takes_four_bytes_and_an_acknowledgement_one() {
    let asks = send(Version::V4, (0..20).map(|nth| ToSite::Order(examples::ask(nth, Distance::Local))));
    let acks = send(Version::V4, (0..20).map(|number| ToSite::Ack { incarnation: u64::MAX, number }));
    assert_eq!((asks[19].len(), acks[19].len()), (4, 1));
}

#[test]
fn a_view_lists_the_unwatched_keys_of_several_sites_and_an_older_link_lists_them_again_once_they_are_few() {
    let views = [0..30_000, 0..200_000, 100_000..300_000, 0..30_000, 1..30_001].map(examples::flooded_view);
    send(Version::V6, views.clone());

    let (mut sender, mut receiver) = (Codec::new(Version::V5), Codec::<PeerMessage>::new(Version::V5));
    let any_key = examples::flooded_view(0..300_000);
    for (nth, view) in views.iter().enumerate() {
        let mut bytes = Vec::new();
        sender.encode(view, &mut bytes);
        let expected = if matches!(nth, 1 | 2) { &any_key } else { view };
        assert!(receiver.decode(&bytes).unwrap() == *expected && bytes.len() < 130_000, "view {nth}");
    }
}

#[test]
fn a_view_repeats_no_unwatched_key_and_an_older_link_leaves_them_all_out() {
    let views = [0..1_000, 0..1_000, 1..1_001].map(examples::flooded_view);
    let bytes = Vec::from_iter(send(Version::V5, views.clone()).iter().map(Vec::len));
    assert!(bytes[0] > 4_000 && bytes[1].max(bytes[2]) < 60, "{bytes:?}");

    let mut older = Vec::new();
    Codec::new(Version::V4).encode(&views[0], &mut older);
    let received = format!("{:?}", Codec::<PeerMessage>::new(Version::V4).decode(&older).unwrap());
    assert!(received.contains("unwatched: None"), "{received}");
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
    send(Version::default(), [FromSite::Report(report.clone())]);
    let mut reports = vec![pushed(0, dear()); 200];
    reports.push(report);
    send(
        Version::default(),
        reports.into_iter().map(|report| PeerMessage::Up(SiteId(0), report, Default::default())),
    );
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
fn the_keyed_lists_of_one_report_cannot_claim_much_memory_together() {
    use safezone_protocol::message::keyed::{KeyedReport, Update};

    // Each list takes 16 MiB, and 128 KiB on the wire.
    let update = std::sync::Arc::new(Update { differences: vec![0; 1 << 20], ..Update::default() });
    let decode = |sections: usize, updates: usize| {
        let section = KeyedReport { updates: vec![update.clone(); updates], ..KeyedReport::default() };
        let mut bytes = Vec::new();
        Codec::default()
            .encode(&Report { keyed: vec![(0, section); sections], ..pushed(0, vec![]) }, &mut bytes);
        Codec::<Report>::default().decode(&bytes).is_ok()
    };
    assert_eq!([decode(1, 2), decode(1, 4), decode(4, 1)], [true, false, false]);
}

#[test]
fn more_sums_and_rules_than_a_link_remembers_still_arrive() {
    let report = |nth: u64| {
        let mut report = pushed(nth, (0..70_000).map(|sum| sum * i128::from(nth)).collect());
        report.samples[0].rule = [0, 1, usize::MAX][nth as usize % 3];
        report
    };
    send(Version::V4, (0..5).map(report));
}

/// Reads a conversation with one byte changed, as far as it can be read. Nothing may panic.
fn read_damaged<M: Message + Debug>(version: Version, messages: Vec<M>, at: prop::sample::Index, flip: u8) {
    let mut frames = send(version, messages);
    let mut bytes: Vec<_> = frames.iter_mut().flatten().collect();
    **at.get_mut(&mut bytes) ^= flip;
    let mut receiver = Codec::<M>::new(version);
    send(Version::default(), frames.iter().map_while(|frame| receiver.decode(frame).ok()));
}

proptest! {
    #[test]
    fn any_sequence_of_reports_arrives_unchanged(
        version in prop::sample::select(&Version::ALL),
        parts in prop::collection::vec(
            (any::<(u64, u32, u8)>(), 0..3usize, prop::collection::vec(any::<i128>(), 0..4)),
            1..20,
        ),
    ) {
        send(version, parts.into_iter().map(|((number, float, shift), rule, sums)| {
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
        version in prop::sample::select(&Version::ALL), at: prop::sample::Index, flip in 1..=255_u8,
    ) {
        read_damaged::<FromSite>(version, examples::from_site(), at, flip);
        read_damaged::<ToSite>(version, examples::to_site(), at, flip);
        read_damaged::<FromSite>(version, vec![keyed_examples::report()], at, flip);
        read_damaged::<ToSite>(version, keyed_examples::orders((version >= Version::V5).then_some(4_200)).into(), at, flip);
        read_damaged::<PeerMessage>(version, examples::between_peers(), at, flip);
        read_damaged::<PeerMessage>(Version::V5, lookup_examples::between_peers(), at, flip);
    }
}

#[test]
fn a_ping_carries_its_epoch() {
    let epoch = safezone_protocol::Epoch(1_800_000_000_000_007);
    send(Version::V5, [PeerMessage::Ping(safezone_protocol::message::Ping { epoch, ..Default::default() })]);
}
