//! Thousands of groups, and the states of their alerts.

use std::time::Instant;

use safezone_protocol::store::{AlertState, Maintenance, Recovery, Wait};
use safezone_protocol::timing::{CUT_DEADLINE_MS, READ_LEASE_MS};
use safezone_protocol::{
    AlertId, BlindSpot, Caveat, Group, Mode, Mover, Reason, RegionMover, RuleView, View,
};
use safezone_protocol::{Incident, Phase};
use safezone_store::Leased;

use super::embedded::open;
use super::*;

pub fn customer(number: u64) -> AlertId {
    AlertId { rule: "a".into(), group: Group([("customer".into(), format!("customer-{number}"))].into()) }
}

/// These customers start or stop firing, on one cut of 800 sites. `after` counts the term's earlier changes.
pub fn turn(term: u64, after: u64, customers: impl IntoIterator<Item = u64>, firing: bool) -> Commit {
    let (mut commit, cut) = (commit(term, &[]), cut(800, 0));
    for (count, number) in (after + 1..).zip(customers) {
        let real = |salt| noise((number, count, salt)) as f64 / u64::MAX as f64;
        let mover = |nth| Mover {
            site: SiteId(nth),
            moved_by: real(2 * nth),
            own_value: Some(real(2 * nth + 1)),
            sums: [10_000, 1_000].map(|most| (noise((number, nth)) % most).into()).into(),
        };
        let decision = Decision {
            value: Some(real(99)),
            across: firing,
            cut: cut.clone(),
            movers: (0..5).map(mover).collect(),
            sums: vec![(noise(number) % 1_000_000).into(), (noise(count) % 50_000).into()],
            ..Decision::default()
        };
        let status = if firing { Status::Firing(decision) } else { Status::Safe(decision) };
        let id = customer(number);
        commit.changes.push(Change {
            group: id.group.clone(),
            status,
            ..change("a", epoch(term, count), cut.clone())
        });
        let state =
            AlertState { incident: firing.then(|| Incident::opening_at(Tick(1))), ..AlertState::default() };
        commit.alerts.push((id, firing.then_some(state)));
    }
    commit
}

/// The groups that have a status, and the alerts that have a state.
fn in_force(author: &Author) -> (Vec<AlertId>, Vec<AlertId>) {
    let copy = author.store.copy();
    (
        copy.statuses.of_groups("a").map(|last| last.change().alert()).collect(),
        copy.stored.alerts.keys().collect(),
    )
}

/// A read lease that covers these rules.
pub fn view_of(stored: &Stored, rules: &[&str]) -> View {
    let live = |name: &&str| RuleView {
        reasons: Vec::new(),
        name: (*name).into(),
        checked_through: Tick(0),
        reason: None,
        missing: Vec::new(),
        excluded: Vec::new(),
        doubted: Vec::new(),
        unwatched: None,
        unwatched_by_region: Vec::new(),
        exact: None,
        estimate: None,
        mode: Mode::Zone,
        unconfirmed: false,
        unseen: Vec::new(),
        handover: None,
        extra_ms: 0,
    };
    View {
        leader: CoordinatorId(0),
        term: stored.term,
        epoch: stored.epoch,
        until_unix_ms: u64::MAX,
        missing: Vec::new(),
        lately_excluded: Vec::new(),
        rules: rules.iter().map(live).collect(),
    }
}

#[test]
fn a_thousand_groups_store_their_cut_once() {
    let bytes_for_the_cut = |groups| {
        let [with, without] = [800, 0].map(|sites| {
            let (mut commit, cut) = (turn(5, 0, 0..groups, true), cut(sites, 0));
            commit.changes.iter_mut().for_each(|it| it.status.decision_mut().unwrap().cut = cut.clone());
            record(Stamp::default(), &commit).unpack().unwrap().bytes
        });
        with - without
    };
    assert_eq!(bytes_for_the_cut(1000), bytes_for_the_cut(1));
    let [all, one] = [1000, 1].map(|groups| record(Stamp::default(), &turn(5, 0, 0..groups, true)).0.len());
    assert!(all < one + 1000 * 132, "{all} bytes, where one group takes {one}");
}

#[tokio::test]
async fn a_fresh_stream_does_not_begin_with_the_old_safe_of_a_rule_whose_groups_are_still_being_stored() {
    let beginning = |author: &Author, served: &[&str]| {
        let copy = author.store.copy();
        let view = view_of(&copy.stored, served);
        Leased { view: &view, copy: &copy }.in_force().map(|it| it.changes.len())
    };
    let directory = tempfile::tempdir().unwrap();
    let mut author = open(directory.path(), AMPLE).await;
    assert!(author.claims(0, 5).await && author.commits(commit(5, &[("a", 1), ("b", 2)])).await);
    assert!(author.commits(turn(5, 2, 0..3, true)).await);
    assert_eq!(beginning(&author, &["b"]), None);
    assert_eq!(beginning(&author, &["a"]), Some(5));
    // A rule that has no status in this term yet holds up no stream.
    assert!(author.claims(5, 6).await && author.commits(turn(6, 0, 0..3, true)).await);
    assert_eq!(beginning(&author, &["b"]), Some(3));
}

/// How many statuses a fresh stream begins with, so long after the term's first change.
fn beginning_after(author: &Author, ms: u64) -> Option<usize> {
    let copy = author.store.copy();
    let view = View { until_unix_ms: ms + READ_LEASE_MS, ..view_of(&copy.stored, &["a", "b"]) };
    Leased { view: &view, copy: &copy }.in_force().map(|it| it.changes.len())
}

/// Three groups of the rule `a` fire, and a new leader has claimed its term.
async fn after_a_takeover(directory: &std::path::Path) -> Author {
    let mut author = open(directory, AMPLE).await;
    assert!(author.claims(0, 5).await && author.commits(turn(5, 0, 0..3, true)).await);
    assert!(author.commits(commit(5, &[("a", 4), ("b", 5)])).await);
    author.store.note_lease(view_of(&author.store.stored(), &[]).into());
    assert!(author.claims(5, 6).await);
    author
}

#[tokio::test]
async fn a_fresh_stream_waits_for_a_new_leaders_first_cuts_and_no_longer() {
    let directory = tempfile::tempdir().unwrap();
    let mut author = after_a_takeover(directory.path()).await;
    assert_eq!(beginning_after(&author, 0), None);
    assert!(author.commits(commit(6, &[("b", 1)])).await);
    assert_eq!(beginning_after(&author, CUT_DEADLINE_MS), None);
    assert!(beginning_after(&author, 2_000).is_some(), "one rule holds up the other's events");
    assert!(author.commits(turn(6, 1, 0..3, true)).await);
    assert_eq!(beginning_after(&author, 100), None);
    assert!(author.commits(commit(6, &[("a", 5)])).await);
    assert_eq!(beginning_after(&author, 100), Some(5));
}

#[tokio::test]
async fn a_fresh_stream_waits_for_the_status_of_a_rule_that_has_just_been_edited_and_no_longer() {
    let directory = tempfile::tempdir().unwrap();
    let mut author = open(directory.path(), AMPLE).await;
    assert!(author.claims(0, 5).await && author.commits(turn(5, 0, 0..3, true)).await);
    assert!(author.commits(commit(5, &[("a", 4), ("b", 5)])).await);
    author.store.announce(crate::json::Edit {
        subject: crate::json::Subject::Rules,
        version: 2,
        at_unix_ms: 60_000,
        author: crate::json::Author { token: None, user: None },
        summary: String::new(),
        sites: Vec::new(),
        call: Default::default(),
        changed_nothing: false,
        keeps_version: false,
        answer: "{}".into(),
    });
    assert!(author.commits(Commit { rules: Some(rules(2)), ..commit(5, &[]) }).await);
    assert_eq!(beginning_after(&author, 60_100), None);
    assert_eq!(beginning_after(&author, 62_000), Some(1), "one rule holds up the other's events");
    let mut next = commit(5, &[("a", 6)]);
    next.changes[0].rules_version = 2;
    assert!(author.commits(next).await);
    assert_eq!(beginning_after(&author, 60_200), Some(2));
}

#[tokio::test]
async fn a_fresh_stream_has_the_groups_of_a_rule_that_a_new_leader_is_slow_to_judge() {
    let directory = tempfile::tempdir().unwrap();
    let mut author = after_a_takeover(directory.path()).await;
    assert!(author.commits(commit(6, &[("b", 1)])).await);
    assert_eq!(beginning_after(&author, 2_000), Some(4), "it has the groups that fire, and no old SAFE");
    let copy = author.store.copy();
    assert_eq!(
        Leased { view: &view_of(&copy.stored, &["b"]), copy: &copy }.in_force().unwrap().unjudged,
        ["a"]
    );
}

#[tokio::test]
async fn a_group_that_recovered_does_not_fire_again_in_a_replica_that_starts_after_a_sweep() {
    let directory = tempfile::tempdir().unwrap();
    let mut author = open(directory.path(), Retention { changes: 10, ..AMPLE }).await;
    assert!(author.claims(0, 5).await);
    // Customer 0 goes on firing, and so keeps the record alive in which all the others fired too.
    assert!(author.commits(turn(5, 0, 0..600, true)).await);
    assert!(author.commits(turn(5, 600, 1..600, false)).await);
    assert!(author.commits(turn(5, 1200, 7000..7020, true)).await);
    assert!(author.commits(turn(5, 1300, 7000..7020, false)).await);
    assert!(author.commits(commit(5, &[("a", 1400)])).await);
    assert_eq!(author.store.sweep().await, 1, "the record of the first recovery");
    drop(author);

    let author = open(directory.path(), AMPLE).await;
    assert_eq!(in_force(&author), (vec![customer(0)], vec![customer(0)]));
}

#[tokio::test]
async fn a_new_leader_gets_every_state_whenever_the_last_one_stopped() {
    let directory = tempfile::tempdir().unwrap();
    let retention = Retention { changes: 10, ..AMPLE };
    let mut author = open(directory.path(), retention).await;
    assert!(author.claims(0, 1).await && author.commits(turn(1, 0, 0..10_000, true)).await);
    // These states take six parts of a checkpoint, so the first few leaders stop in the middle of one.
    for term in 2..10 {
        assert!(author.claims(term - 1, term).await);
        for count in 2..term {
            assert!(author.commits(turn(term, count, [term * 1000 + count], false)).await);
        }
        let states = author.store.stored().alerts;
        author.store.sweep().await;
        drop(author);
        author = open(directory.path(), retention).await;
        assert!(author.store.stored().alerts == states, "term {term}");
    }
    assert_eq!(author.store.stored().alerts.len(), 10_000 - 28);
}

#[tokio::test]
async fn pages_hear_of_every_firing_group_even_if_more_fire_than_the_history_holds() {
    let directory = tempfile::tempdir().unwrap();
    let mut author = open(directory.path(), Retention { changes: 10, ..AMPLE }).await;
    assert!(author.claims(0, 5).await && author.commits(turn(5, 0, 0..20, true)).await);
    assert!(author.commits(turn(5, 20, 20..25, true)).await);
    let heard: Vec<_> = author.store.copy().retained_after(epoch(5, 2)).map(|it| it.epoch()).collect();
    assert_eq!(heard, (3..=25).map(|count| epoch(5, count)).collect::<Vec<_>>());
}

#[tokio::test]
async fn the_groups_of_a_redefined_rule_lose_their_statuses() {
    let directory = tempfile::tempdir().unwrap();
    let mut author = open(directory.path(), AMPLE).await;
    assert!(author.claims(0, 5).await && author.commits(turn(5, 0, 0..3, true)).await);
    assert!(author.commits(Commit { rules: Some(rules(2)), ..turn(5, 3, 3..4, true) }).await);
    assert_eq!(in_force(&author).0, []);
}

#[tokio::test(flavor = "multi_thread")]
async fn ten_thousand_groups_fire_at_once_on_etcd_and_a_stream_misses_none() {
    let mut cluster = etcd::lay_out();
    etcd::start(&mut cluster).await;
    let (mut leader, standby) =
        (etcd::replica(&cluster, 0, seed(4)).await, etcd::replica(&cluster, 1, seed(4)).await);
    assert!(leader.claims(0, 5).await);
    let mut after = 0;
    for groups in [1000, 10_000] {
        let (commit, began) = (turn(5, after, after..after + groups, true), Instant::now());
        assert!(leader.commits(commit).await);
        etcd::learns(&standby, epoch(5, after + groups)).await;
        println!("{groups} groups were committed and copied in {:.0?}", began.elapsed());
        let expected = (after + 1..=after + groups).map(|count| epoch(5, count)).collect();
        assert!(standby.changes_after(if after == 0 { Epoch(0) } else { epoch(5, after) }) == Ok(expected));
        after += groups;
    }
    let (statuses, states) = in_force(&standby);
    assert!(statuses.len() == 11_000 && statuses == states);
}

/// A commit with something in every field that the first release of the format had.
fn specimen() -> Commit {
    let mut commit = turn(5, 0, 0..1, true);
    let cut = Arc::new(Cut { excluded: vec![SiteId(2)], ..Cut::clone(&cut(0, 0)) });
    let partial = Decision {
        value: Some(0.25),
        across: true,
        cut,
        movers: vec![Mover { site: SiteId(1), moved_by: -0.5, own_value: Some(2.0), ..Mover::default() }],
        regions: vec![RegionMover { region: "eu".into(), moved_by: 0.125, ..RegionMover::default() }],
        moved_since: Some(Tick(9)),
        sums: vec![i128::MAX, -1],
        earlier_sums: Some(vec![0, 7]),
        ..Decision::default()
    };
    let reason = Reason::Incomplete(SiteId(3), Caveat::LacksField("x".into()));
    commit.changes[0].status = Status::Uncertain { reason, missing: vec![SiteId(0)], partial: Some(partial) };
    let state = AlertState {
        incident: Some(Incident::opening_at(Tick(0)).in_phase(Phase::Held)),
        opening: Some(Wait { since: Tick(5), seen: Tick(8) }),
        seen: Recovery::Done,
        fingerprint: 77,
        ..AlertState::default()
    };
    commit.alerts[0].1 = Some(state);
    let mut fleet = Fleet::of(["oslo".to_owned()]);
    fleet.sites[0].labels.insert("region".into(), "eu".into());
    fleet.sites[0].maintenance = Some(Maintenance { until_unix_ms: 12, reason: "disks".into() });
    Commit { fleet: Some(Arc::new(fleet)), ..commit }
}

/// The bytes were written by the first release of this format. Do not replace them: every later one must read them.
#[test]
fn a_record_of_an_earlier_release_still_reads_the_same() {
    let commit = specimen();
    for packed in [record(Stamp::default(), &commit), Packed(include_bytes!("format-2.bin")[..].into())] {
        let read = packed.unpack().unwrap();
        assert_eq!(
            (&*read.changes[0].change(), states_in(&read)),
            (&commit.changes[0], commit.alerts.clone())
        );
        assert_eq!(read.fleet, commit.fleet);
    }
}

#[test]
fn why_an_alert_is_not_safe_and_how_the_fleet_last_changed_are_stored() {
    for unknown in [BlindSpot::Unwatched(SiteId(1)), BlindSpot::UnknownPast] {
        let mut commit = specimen();
        let state = commit.alerts[0].1.as_mut().unwrap();
        (state.unknown, state.changed, state.gap) = (Some(unknown), Tick(4), 50);
        state.ending = Recovery::Waiting(Wait { since: Tick(6), seen: Tick(7) });
        (state.verdicts.awaited, state.verdicts.takers) = (vec![SiteId(2)], vec![SiteId(3)]);
        (state.verdicts.back_since, state.verdicts.first_opened) = (Some(Tick(5)), Some(Tick(2)));
        let mut status = safezone_protocol::store::Track::default();
        (status.verdicts.explainers, status.verdicts.unconfirmed_since) =
            (vec![(SiteId(4), Tick(3))], Some(Tick(4)));
        state.status = Some(Box::new(status));
        let fleet = Arc::make_mut(commit.fleet.as_mut().unwrap());
        (fleet.regrouped_before, fleet.sites[0].excused_since) = (Tick(3), Tick(4));
        fleet.former.insert(SiteId(0), fleet.sites[0].clone());
        let read = record(Stamp::default(), &commit).unpack().unwrap();
        assert_eq!((states_in(&read), read.fleet), (commit.alerts, commit.fleet));
    }
}

#[test]
fn the_comparison_of_sites_is_stored() {
    let mut commit = turn(5, 0, 0..1, true);
    let Status::Firing(decision) = &mut commit.changes[0].status else { unreachable!() };
    (decision.cut, decision.compares_sites) = (cut(0, 0), true);
    decision.regions = vec![RegionMover { sums: vec![7, -1], ..RegionMover::default() }];
    decision.other_movers = safezone_protocol::OtherMovers { sites: 9, across: 6 };
    assert_eq!(*record(Stamp::default(), &commit).unpack().unwrap().changes[0].change(), commit.changes[0]);
}

#[test]
fn a_field_that_a_newer_release_added_is_skipped() {
    use safezone_store::record::{compress, decompress};

    let packed = record(Stamp::default(), &specimen());
    let field_99 = [0x98, 0x06, 0x01];
    let newer = [decompress(&packed.0[1..]).unwrap(), field_99.into()].concat();
    let newer = Packed([&packed.0[..1], &compress(&newer).unwrap()].concat().into());
    assert_eq!(*newer.unpack().unwrap().changes[0].change(), specimen().changes[0]);
}

#[tokio::test]
async fn a_group_that_nothing_watches_any_more_does_not_stay_safe() {
    let folder = tempfile::tempdir().unwrap();
    let mut author = open(folder.path(), AMPLE).await;
    assert!(author.claims(0, 5).await);
    let region = |name: &str| Group([("site.region".into(), name.into())].into());
    // Neither has a value, but that of `eu` is a finding over sites.
    let safe = |count, name, sites| Change {
        group: region(name),
        status: Status::Safe(Decision { cut: cut(sites, 0), ..Decision::default() }),
        ..change("a", epoch(5, count), cut(3, 0))
    };
    let changes = vec![safe(1, "eu", 3), safe(2, "us", 3), safe(3, "us", 0)];
    assert!(author.commits(Commit { changes, ..commit(5, &[]) }).await);
    assert_eq!(in_force(&author).0, [AlertId { rule: "a".into(), group: region("eu") }]);
}

#[tokio::test]
async fn a_storm_stays_in_the_history_until_a_client_has_had_time_to_read_it() {
    let directory = tempfile::tempdir().unwrap();
    let mut author = open(directory.path(), Retention { changes: 10, recent_ms: 1_000, ..AMPLE }).await;
    assert!(author.claims(0, 1).await);
    for (nth, at_unix_ms, expected) in [(0, 0, Ok(99)), (1, 999, Ok(199)), (2, 1_000, Err(Gone))] {
        let mut commit = turn(1, 100 * nth, 100 * nth..100 * (nth + 1), true);
        commit.changes.iter_mut().for_each(|change| change.at_unix_ms = at_unix_ms);
        assert!(author.commits(commit).await);
        assert_eq!(author.changes_after(epoch(1, 1)).map(|changes| changes.len()), expected);
    }
}
