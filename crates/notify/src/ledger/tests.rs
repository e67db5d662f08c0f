use std::sync::Arc;

use proptest::prelude::*;
use safezone_protocol::store::Fleet;
use safezone_protocol::{Cut, Decision, Reason, SiteId, Status, Term, Tick};

use super::*;

const RECEIVER: &str = "pager";

fn rules(rule_tail: &str) -> Arc<RuleSet> {
    let fields = "[fields]\norigin = { type = \"category\", values = [\"east\", \"west\"] }";
    let rule = "[[rule]]\nname = \"narrow\"\nvalue = \"entropy(origin)\"\nbelow = 0.5";
    Arc::new(RuleSet::parse(&format!("{fields}\n{rule}\n{rule_tail}")).unwrap())
}

fn decision(across: bool) -> Decision {
    let cut = Arc::new(Cut { tick: Tick(7), fleet_version: 1, ..Cut::default() });
    Decision { value: Some(if across { 0.25 } else { 1.0 }), across, cut, ..Decision::default() }
}

fn status(word: &str) -> Status {
    let uncertain =
        |partial| Status::Uncertain { reason: Reason::MissingSites, missing: vec![SiteId(0)], partial };
    match word {
        "safe" => Status::Safe(decision(false)),
        "firing" => Status::Firing(decision(true)),
        "uncertain" => uncertain(None),
        "filling" => Status::Uncertain {
            reason: Reason::Incomplete(SiteId(0), Caveat::Filling),
            missing: Vec::new(),
            partial: None,
        },
        "partly-safe" => uncertain(Some(decision(false))),
        "partly-across" => uncertain(Some(decision(true))),
        _ => panic!("no such status: {word}"),
    }
}

/// A leader and its store, in seconds.
#[derive(Clone)]
struct Story {
    ledger: Ledger,
    news: News,
}

impl Story {
    fn new(rule_tail: &str) -> Self {
        let mut ledger = Ledger::default();
        ledger.set_receivers([RECEIVER]);
        let fleet = Arc::new(Fleet::of(["oslo".to_owned()]));
        Self { ledger, news: News { rules: rules(rule_tail), fleet, changes: Vec::new() } }
    }

    fn store(&mut self, at_s: u64, word: &str) {
        let epoch = Epoch(self.news.changes.len() as u64 + 1);
        let (rule, at_unix_ms) = ("narrow".into(), at_s * 1000);
        self.news.changes.push(Arc::new(Change {
            epoch,
            rule,
            group: Default::default(),
            rules_version: 1,
            at_unix_ms,
            status: status(word),
        }));
    }

    fn catch_up(&mut self, now_s: u64) {
        self.ledger.catch_up(now_s * 1000, &self.news, |_| None);
    }

    /// The pages that leave at this second, after the change if there is one.
    fn at(&mut self, now_s: u64, word: Option<&str>) -> Vec<String> {
        if let Some(word) = word {
            self.store(now_s, word);
        }
        self.catch_up(now_s);
        let pages = self.ledger.undelivered(RECEIVER).to_vec();
        pages.iter().for_each(|page| self.ledger.delivered(RECEIVER, page));
        pages.iter().map(describe).collect()
    }

    #[track_caller]
    fn expect(&mut self, now_s: u64, word: &str, pages: &[&str]) {
        assert_eq!(self.at(now_s, Some(word).filter(|word| !word.is_empty())), pages);
    }
}

fn describe(page: &Page) -> String {
    format!(
        "{}{}",
        if page.alert.ends_at_unix_ms.is_some() { '-' } else { '+' },
        page.alert.labels["alertname"]
    )
}

#[test]
fn an_undamped_crossing_pages_at_once_and_names_its_cut() {
    let mut story = Story::new("");
    story.expect(0, "safe", &[]);
    story.expect(1, "firing", &["+narrow"]);
    let evidence = &story.ledger.alerts()[0].evidence;
    assert_eq!((evidence.epoch, evidence.cut_tick), (Epoch(2), Some(Tick(7))));
    assert_eq!(evidence.summary, "narrow is FIRING: entropy(origin) = 0.25, below 0.5");
    story.expect(2, "firing", &[]);
    story.expect(3, "safe", &["-narrow"]);
}

#[test]
fn neither_uncertainty_nor_a_partial_finding_resolves_a_firing_alert() {
    let mut story = Story::new("uncertain_for = \"0s\"");
    story.expect(0, "firing", &["+narrow"]);
    story.expect(1, "partly-safe", &["+SafezoneUncertain"]);
    story.expect(2, "partly-across", &["+SafezonePartialFinding"]);
    story.expect(3, "uncertain", &[]);
    story.expect(9000, "", &[]);
    story.expect(9001, "safe", &["-narrow", "-SafezoneUncertain", "-SafezonePartialFinding"]);
}

#[test]
fn applying_a_rule_pages_only_if_its_window_is_slow_to_fill() {
    let mut story = Story::new("");
    story.expect(0, "filling", &[]);
    story.expect(2, "safe", &[]);
    story.expect(20, "filling", &[]);
    story.expect(29, "", &[]);
    story.expect(30, "", &["+SafezoneUncertain"]);
    story.expect(31, "safe", &["-SafezoneUncertain"]);
    story.expect(40, "filling", &[]);
    story.expect(41, "uncertain", &["+SafezoneUncertain"]);
}

#[test]
fn after_an_outage_an_alert_is_paged_once_more_when_it_is_found_to_hold() {
    let mut story = Story::new("uncertain_for = \"1m\"");
    story.expect(0, "firing", &["+narrow"]);
    story.ledger.doubt_before(Epoch(2));
    story.expect(10, "uncertain", &[]);
    story.expect(11, "firing", &["+narrow"]);
    story.expect(12, "firing", &[]);
}

#[test]
fn a_crossing_shorter_than_for_does_not_page() {
    let mut story = Story::new("for = \"10s\"");
    story.expect(0, "firing", &[]);
    story.expect(9, "safe", &[]);
    story.expect(10, "firing", &[]);
    story.expect(19, "", &[]);
    story.expect(20, "", &["+narrow"]);
}

#[test]
fn a_site_that_keeps_dropping_out_cannot_keep_a_crossing_from_paging() {
    let mut story = Story::new("for = \"10s\"\nuncertain_for = \"1m\"");
    story.expect(0, "firing", &[]);
    story.expect(6, "uncertain", &[]);
    story.expect(11, "", &[]);
    story.expect(12, "firing", &["+narrow"]);
}

#[test]
fn a_recovery_shorter_than_keep_firing_for_does_not_resolve() {
    let mut story = Story::new("keep_firing_for = \"1m\"");
    story.expect(0, "firing", &["+narrow"]);
    story.expect(1, "safe", &[]);
    story.expect(60, "firing", &[]);
    story.expect(61, "safe", &[]);
    story.expect(120, "", &[]);
    story.expect(121, "", &["-narrow"]);
}

#[test]
fn a_removed_rule_resolves_and_new_labels_make_a_new_alert() {
    let mut story = Story::new("");
    story.expect(0, "firing", &["+narrow"]);
    story.news.rules = rules("labels = { team = \"edge\" }");
    story.expect(1, "", &["+narrow", "-narrow"]);
    story.news.rules = Arc::new(RuleSet::parse(&rules("").source().replace("narrow", "other")).unwrap());
    story.expect(2, "", &["-narrow"]);
    assert!(story.ledger.watches.is_empty());
}

#[test]
fn a_new_receiver_is_told_what_fires_and_not_the_history() {
    let mut story = Story::new("");
    for (at_s, word) in (0..).zip(["firing", "safe", "firing"]) {
        story.at(at_s, Some(word));
    }
    story.ledger.set_receivers([RECEIVER, "new"]);
    assert_eq!(story.ledger.undelivered("new").iter().map(describe).collect::<Vec<_>>(), ["+narrow"]);
    story.expect(3, "", &[]);
}

#[test]
fn a_page_from_an_old_disk_does_not_take_the_epoch_back() {
    let mut story = Story::new("");
    story.store(0, "firing");
    story.catch_up(0);
    let mut old_disk = story.clone();
    story.expect(1, "safe", &["+narrow", "-narrow"]);

    old_disk.store(2, "safe");
    let restated = Epoch(Epoch::start_of(Term(1)).0 + 1);
    Arc::make_mut(&mut old_disk.news.changes[1]).epoch = restated;
    old_disk.catch_up(2);
    let epochs: Vec<_> = old_disk.ledger.undelivered(RECEIVER).iter().map(|page| page.epoch).collect();
    assert_eq!(epochs, [restated; 2]);
}

#[test]
fn a_dead_receivers_pages_are_bounded_and_still_end_right() {
    let mut story = Story::new("uncertain_for = \"0s\"");
    story.store(0, "firing");
    (1..1000).for_each(|at_s| story.store(at_s, ["firing", "uncertain"][at_s as usize % 2]));
    let pages = story.at(1000, None);
    assert_eq!(pages.len(), outbox::MAX_PAGES);
    assert_eq!([&pages[0], &pages[pages.len() - 1]], ["+narrow", "+SafezoneUncertain"]);
}

proptest! {
    #[test]
    fn a_new_leader_that_replays_from_any_saved_ledger_pages_as_the_old_one_would_have(
        steps in prop::collection::vec(
            (0..20u64, prop::sample::select(&["safe", "firing", "uncertain", "partly-safe", "partly-across"][..])),
            1..40,
        ),
        saved_after in any::<prop::sample::Index>(),
    ) {
        let mut old = Story::new("for = \"5s\"\nkeep_firing_for = \"12s\"\nuncertain_for = \"8s\"");
        let (mut now_s, mut saved) = (0, String::new());
        for (index, (gap_s, word)) in steps.iter().enumerate() {
            old.store(now_s, word);
            (now_s..=now_s + gap_s).for_each(|second| old.catch_up(second));
            now_s += gap_s;
            if index == saved_after.index(steps.len()) {
                saved = serde_json::to_string(&old.ledger).unwrap();
            }
        }
        let mut new = Story { ledger: serde_json::from_str(&saved).unwrap(), ..old.clone() };
        new.catch_up(now_s);
        prop_assert_eq!(new.ledger, old.ledger);
    }
}
