//! Twenty minutes at the limit, in simulated time: the protocol's own changes, fed to the pages' own paging state.

use std::sync::Arc;

use safezone_notify::{News, PagingState};
use safezone_protocol::store::{Rules, Stored};
use safezone_protocol::{Change, Cut, Decision, Epoch, Incident, Phase, Status, Tick};
use safezone_rules::RuleSet;
use serde_json::Value;

use crate::harness::lab;

#[test]
fn twenty_minutes_of_hover_send_at_most_ten_pages_when_damped() {
    for scenario in ["hover", "hover-correlation"] {
        let fleet = ["--sites", "40", "--duration", "20m", "--seed", "1"];
        let config = lab(&[&["scenario", scenario, "--config"], &fleet[..]].concat());
        let pages = |options: &[&str]| {
            let report =
                lab(&[&["backtest", "--scenario", scenario, "--json"], &fleet[..], options].concat());
            let report: Value = serde_json::from_str(&report).unwrap();
            let mut live = None;
            pages(
                &config,
                &Vec::from_iter(report["changes"].as_array().unwrap().iter().map(|it| change(it, &mut live))),
            )
        };
        let (plain, damped) = (pages(&[]), pages(&["--keep-firing-for", "5m"]));
        eprintln!("{scenario}: {plain} pages, and {damped} with keep_firing_for");
        assert!(plain > 50, "the value does not hover");
        assert!((1..=10).contains(&damped));
    }
}

fn change(reported: &Value, live: &mut Option<Incident>) -> Arc<Change> {
    let tick = Tick(reported["cut_tick"].as_u64().unwrap());
    let across = reported["status"] == "FIRING";
    let cut = Arc::new(Cut { tick, fleet_version: 1, ..Cut::default() });
    let value = reported["value"].as_f64().unwrap();
    let decision = Decision { value: Some(value), across, cut, ..Decision::default() };
    let epoch = Epoch(reported["epoch"].as_u64().unwrap());
    let incident = if across {
        Some(*live.get_or_insert(Incident { id: epoch, ..Incident::opening_at(tick) }))
    } else {
        live.take().map(|it| it.in_phase(Phase::Ended))
    };
    Arc::new(Change {
        incident,
        holders: Vec::new(),
        epoch,
        scopes: Vec::new(),
        rule: reported["rule"].as_str().unwrap().into(),
        group: Default::default(),
        rules_version: 1,
        at_unix_ms: reported["at_ms"].as_u64().unwrap(),
        status: if across { Status::Firing(decision) } else { Status::Safe(decision) },
    })
}

fn pages(config: &str, changes: &[Arc<Change>]) -> usize {
    let rules = Rules { version: 1, set: Arc::new(RuleSet::parse(config).unwrap()) };
    let mut paging = PagingState::default();
    paging.set_receivers(["on-call"]);
    let news = News {
        stored: Stored::new(rules, Arc::default()),
        changes: changes.iter().map(|it| Change::clone(it).into()).collect(),
        has_gap: false,
    };
    paging.catch_up(0, news);
    paging.undelivered("on-call").unwrap().len()
}
