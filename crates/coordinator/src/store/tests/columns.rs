//! Runs of changes and states that are stored in columns.

use safezone_protocol::store::{AlertState, Verdicts};
use safezone_protocol::{AlertId, Group, Incident, Phase, Reason};
use safezone_store::record::decompress;

use super::*;

/// A thousand keys change. With `variety`, about one in that many differs from the last in each way that ends a run.
fn storm(variety: Option<u64>) -> Commit {
    let (mut commit, cut) = (commit(5, &[]), cut(0, 0));
    for count in 1..=1000 {
        let dice = |what: &str| noise((count, what));
        let differs =
            |what: &str| variety.is_some_and(|spell| noise((count / spell, what)).is_multiple_of(4));
        let key = if differs("key") { format!("é{count}") } else { format!("{:016x}", dice("key")) };
        let labels = [("customer".into(), key)]
            .into_iter()
            .chain(differs("region").then(|| ("site.region".into(), String::new())));
        let (group, value) = (Group(labels.collect()), (!differs("value")).then(|| dice("value") as f64));
        let incident = (!differs("incident")).then(|| Incident {
            is_shadow: differs("shadow"),
            awaits_storm: false,
            storm: differs("storm").then(|| safezone_protocol::Storm {
                since_unix_s: 9,
                site: differs("site").then_some(SiteId(0)),
            }),
            id: epoch(5, if differs("id") { dice("id") % count } else { count }),
            started_at_unix_ms: if differs("start") { dice("start") } else { 7 },
            phase: if differs("phase") { Phase::Held } else { Phase::Open },
            value: if differs("opening") { Some(-1.5) } else { value },
        });
        let sums = vec![(dice("sum") % 10_000).into(), if differs("sums") { i128::MIN } else { 3 }];
        let mover = safezone_protocol::Mover {
            site: SiteId(2),
            sums: vec![dice("records").into()],
            ..Default::default()
        };
        let (movers, compares_sites) =
            (Vec::from_iter(differs("moved").then_some(mover)), differs("compared"));
        let found = Decision {
            movers,
            compares_sites,
            value,
            across: true,
            cut: cut.clone(),
            sums,
            ..Decision::default()
        };
        let status = if differs("status") {
            let missing = vec![SiteId(differs("missing").into())];
            Status::Uncertain {
                reason: Reason::MissingSites,
                missing,
                partial: (!differs("partial")).then_some(found),
            }
        } else {
            Status::Firing(found)
        };
        let takers = Vec::from_iter(differs("takers").then_some(SiteId(799)));
        let state = AlertState {
            incident,
            verdicts: Verdicts { takers, ..Verdicts::default() },
            changed: Tick(dice("tick") % 50),
            gap: differs("gap").into(),
            ..AlertState::default()
        };
        if !differs("state") {
            commit.alerts.push((AlertId { rule: "a".into(), group: group.clone() }, Some(state)));
        }
        if !differs("change") {
            commit.changes.push(Change {
                group,
                status,
                incident,
                ..change("a", epoch(5, count), cut.clone())
            });
        }
    }
    commit
}

#[test]
fn changes_and_states_are_read_as_they_were_written_wherever_their_runs_end() {
    for variety in [None, Some(1), Some(3), Some(17)] {
        let commit = storm(variety);
        let read = record(Stamp::default(), &commit).unpack().unwrap();
        assert!(read.changes.iter().map(|it| it.change().into_owned()).eq(commit.changes), "{variety:?}");
        assert!(BTreeMap::from_iter(states_in(&read)) == BTreeMap::from_iter(commit.alerts), "{variety:?}");
    }
}

#[test]
fn a_key_of_a_storm_takes_little_more_than_its_name_value_and_sums() {
    let bytes = decompress(&record(Stamp::default(), &storm(None)).0[1..]).unwrap().len();
    assert!(bytes < 1000 * 40, "{bytes} bytes");
}
