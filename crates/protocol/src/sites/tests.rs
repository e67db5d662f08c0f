use std::sync::Arc;

use safezone_rules::RuleSet;

use super::*;
use crate::message::{Predecessor, Process, Standing, Start};
use crate::store::{Fleet, HighWaterMark, Member, Rules, Stored};
use crate::timing::PATIENCE_MS;
use crate::{Caveat, CoordinatorId, Gaps, InputHealth, LogId, Reason, SiteId, Term, Tick};

const START_MS: u64 = 1_800_000_000_000;
const TERM: Term = Term(START_MS / 1000 - 500);
const SITE: SiteId = SiteId(0);

fn rules(lease: &str) -> Arc<RuleSet> {
    let rule = "rule = [{ name = 'mean', value = 'mean(x)', above = 1 }]";
    let source = format!("window = '10m'\nlease = '{lease}'\nfields.x = {{ type = 'number' }}\n{rule}");
    Arc::new(RuleSet::parse(&source).unwrap())
}

fn at(ms: u64) -> Now {
    Now { unix_ms: START_MS + ms, steady_ms: 5000 + ms }
}

/// A process that started at `ms`, with a log that reached `position`.
fn process(incarnation: u64, ms: u64, position: u64) -> Process {
    Process {
        tenure: Default::default(),
        incarnation,
        boot_tick: at(ms).tick(),
        boot_position: position,
        lost_through: Tick(0),
        unheard_start: None,
        later_starts: Default::default(),
        last_heard: None,
        is_heard: false,
    }
}

/// A coordinator of three sites, as far as this module goes.
struct Coordinator {
    stored: Stored,
    screen: Screen,
    tracker: SiteTracker,
    reports: u64,
    /// How many processes have a link in the site's name.
    links: usize,
    is_direct: bool,
}

impl Coordinator {
    fn new() -> Self {
        let fleet = Fleet::of((0..3).map(|site| format!("site-{site}")));
        let stored = Stored::new(Rules { version: 1, set: rules("10s") }, Arc::new(fleet));
        let tracker = SiteTracker::new(at(0), &stored, &[]);
        let mut coordinator =
            Self { stored, screen: Screen::default(), tracker, reports: 0, links: 1, is_direct: true };
        coordinator.take_over(0);
        coordinator
    }

    fn take_over(&mut self, ms: u64) {
        self.stored.marks = Arc::new(self.tracker.marks(at(ms)));
        self.tracker = SiteTracker::new(at(ms), &self.stored, &[]);
        self.tracker.set_claimed(at(ms), TERM);
        (0..3).for_each(|site| self.tracker.require(SiteId(site), 1, 0));
    }

    fn report(&mut self, ms: u64, process: Process, position: u64) -> Report {
        self.reports += 1;
        let (number, next_due) = (self.reports, at(ms + 9000).tick());
        Report {
            hashes: Vec::new(),
            uncounted: Default::default(),
            gaps: Vec::new(),
            process,
            term: TERM,
            rules_digest: self.stored.rules.set.digest(),
            edition: None,
            witnessed: Default::default(),
            through: at(ms).tick() - 1,
            log: LogId(7),
            position,
            input: InputHealth::default(),
            samples: Vec::new(),
            ledgers: Vec::new(),
            standing: Some(Standing {
                is_goodbye: false,
                number,
                complete: true,
                wants_ack: false,
                version: 1,
                next_due,
            }),
        }
    }

    /// Whether the report's sums may go into a cut.
    fn takes(&mut self, ms: u64, report: &Report) -> bool {
        Screen::is_well_formed(at(ms), report)
            && self
                .tracker
                .handle_report(at(ms), SITE, self.arrival(ms), report)
                .is_some_and(|taken| taken.samples)
    }

    fn arrival(&self, ms: u64) -> Arrival {
        let via = (!self.is_direct).then_some(CoordinatorId(1));
        Arrival {
            links: self.links,
            own_links: 0,
            uptime_ms: ms,
            misses_relays: false,
            via,
            sent: Some(at(ms).tick() - 1),
        }
    }

    fn hears(&mut self, ms: u64, process: Process, position: u64) -> bool {
        let report = self.report(ms, process, position);
        self.takes(ms, &report)
    }

    /// Sends the site a probe, which must be due.
    fn probe(&mut self, ms: u64) {
        assert!(self.tracker.due_probes(at(ms), []).contains(&SITE));
        self.tracker.probe_sent(at(ms), SITE);
    }

    fn doubt(&mut self, ms: u64) -> Option<Reason> {
        self.tracker.expire_leases(at(ms), at(ms));
        self.tracker.doubts(at(ms), [SITE]).reason(0, 6000, at(ms).tick())
    }

    fn believes(&mut self, ms: u64, site: u32, term: Term) -> bool {
        self.screen.believes_term(at(ms), SiteId(site), term, Some(TERM), &self.stored)
    }
}

#[test]
fn a_clone_that_answers_a_new_leader_first_is_not_believed() {
    // The real site may have a link of its own to the new leader, or be heard only through a standby.
    for links in [2, 1] {
        let (mut coordinator, real, clone) = (Coordinator::new(), process(1, 0, 0), process(2, 19_000, 5));
        assert!(coordinator.hears(1000, real, 5));
        coordinator.take_over(20_000);
        coordinator.links = links;
        assert!(!coordinator.hears(20_100, clone, 5));
        coordinator.probe(20_100);
        assert!(coordinator.hears(20_400, real, 9));
        assert!(!coordinator.hears(21_400, clone, 5));
        assert_eq!(coordinator.doubt(21_400), Some(Reason::DuplicateSite(SITE)));
        // Once the clone has been gone for a lease, nothing is left of it.
        assert!(coordinator.hears(30_000, real, 9));
        assert_eq!(coordinator.doubt(31_400), None);
        assert_eq!(coordinator.tracker.addressee(SITE).repair, None);
    }
}

#[test]
fn a_restart_is_believed_once_the_old_link_has_closed_and_a_probe_has_gone_unanswered() {
    let (mut coordinator, new) = (Coordinator::new(), process(2, 2000, 5));
    assert!(coordinator.hears(1000, process(1, 0, 0), 5));
    assert!(!coordinator.hears(2100, new, 5));
    coordinator.probe(2100);
    assert!(!coordinator.hears(2300, new, 5));
    assert!(coordinator.hears(2100 + PATIENCE_MS, new, 5));
    assert_eq!(coordinator.doubt(4000), None);
}

impl Coordinator {
    fn hears_goodbye(&mut self, ms: u64, process: Process) {
        let mut report = self.report(ms, process, 5);
        report.standing.as_mut().unwrap().is_goodbye = true;
        self.takes(ms, &report);
    }

    fn has_goodbye(&mut self, ms: u64) -> bool {
        self.tracker.take_goodbyes(at(ms));
        !self.tracker.take_goodbyes(at(ms)).is_empty()
    }
}

#[test]
fn a_goodbye_counts_only_until_the_next_process_speaks_in_whichever_order_they_come() {
    let (mut coordinator, old, new) = (Coordinator::new(), process(1, 0, 0), process(2, 2000, 5));
    coordinator.hears(1000, old, 5);
    coordinator.hears_goodbye(1900, old);
    assert!(coordinator.has_goodbye(1900));
    coordinator.hears(2100, new, 5);
    coordinator.hears_goodbye(2100, old);
    assert!(!coordinator.has_goodbye(2100));
    coordinator.probe(2100);
    assert!(coordinator.hears(2100 + PATIENCE_MS, new, 5));
    let mut late = coordinator.report(1900, old, 5);
    late.standing.as_mut().unwrap().is_goodbye = true;
    coordinator.takes(2500, &late);
    assert!(!coordinator.has_goodbye(6000));
}

#[test]
fn the_goodbye_of_either_of_two_processes_with_one_name_counts_for_nothing() {
    for leaver in 0..2 {
        let (mut coordinator, both) = (Coordinator::new(), [process(1, 0, 0), process(2, 2000, 5)]);
        coordinator.links = 2;
        for (ms, process) in [1000, 3000, 4000].into_iter().zip([both[0], both[1], both[0]]) {
            coordinator.hears(ms, process, 5);
        }
        coordinator.hears_goodbye(4100, both[leaver]);
        assert!(!coordinator.has_goodbye(4100) && !coordinator.has_goodbye(8000));
    }
}

#[test]
fn a_second_copy_of_a_goodbye_does_not_bring_its_site_back() {
    let (mut coordinator, old) = (Coordinator::new(), process(1, 0, 0));
    coordinator.hears(1000, old, 5);
    coordinator.hears_goodbye(1900, old);
    coordinator.tracker.lose(at(1950), SITE);
    coordinator.hears_goodbye(2000, old);
    assert!(!coordinator.tracker.is_attending(SITE));
}

#[test]
fn a_restarted_site_whose_confirmation_came_late_is_probed_before_its_lease_ends() {
    let (mut coordinator, restarted) = (Coordinator::new(), process(2, 4000, 0));
    coordinator.hears(100, process(1, 0, 0), 0);
    coordinator.hears(4000, restarted, 0);
    coordinator.probe(4000);
    let mut unplanned = coordinator.report(4400, restarted, 0);
    unplanned.standing.as_mut().unwrap().version = 0;
    assert!(coordinator.takes(4400, &unplanned));
    let confirmation = coordinator.report(4500, restarted, 0);
    assert!(coordinator.takes(5600, &confirmation));
    assert!(coordinator.tracker.due_probes(at(9600), []).contains(&SITE), "its lease ends unasked");
    coordinator.hears(9800, restarted, 0);
    assert!(!coordinator.tracker.due_probes(at(10_500), []).contains(&SITE));
    assert_eq!(coordinator.doubt(10_500), None);
}

#[test]
fn a_process_that_is_silent_keeps_its_name_for_as_long_as_its_link_is_open() {
    let (mut coordinator, new) = (Coordinator::new(), process(2, 2000, 5));
    assert!(coordinator.hears(1000, process(1, 0, 0), 5));
    coordinator.links = 2;
    assert!(!coordinator.hears(2100, new, 5));
    coordinator.probe(2100);
    assert!(!coordinator.hears(60_000, new, 5));
    coordinator.links = 1;
    assert!(coordinator.hears(60_100, new, 5));
}

#[test]
fn a_clone_that_has_stopped_is_not_believed_for_a_last_report_through_a_standby() {
    let (mut coordinator, clone) = (Coordinator::new(), process(2, 2000, 5));
    assert!(coordinator.hears(1000, process(1, 0, 0), 5));
    coordinator.links = 2;
    assert!(!coordinator.hears(2100, clone, 5));
    coordinator.probe(2100);
    (coordinator.links, coordinator.is_direct) = (1, false);
    assert!(!coordinator.hears(4000, clone, 5));
}

#[test]
fn a_restart_that_has_had_the_only_link_is_believed_through_a_standby() {
    let (mut coordinator, new) = (Coordinator::new(), process(2, 2000, 5));
    assert!(coordinator.hears(1000, process(1, 0, 0), 5));
    assert!(!coordinator.hears(2100, new, 5));
    coordinator.probe(2100);
    coordinator.is_direct = false;
    assert!(coordinator.hears(2100 + PATIENCE_MS, new, 5));
}

#[test]
fn a_process_whose_disk_hangs_is_a_duplicate_all_the_same() {
    let mut coordinator = Coordinator::new();
    let stuck = coordinator.report(1000, process(1, 0, 0), 5);
    assert!(coordinator.takes(1000, &stuck));
    assert!(!coordinator.hears(5100, process(2, 5000, 5), 5));
    coordinator.takes(5600, &stuck);
    assert_eq!(coordinator.doubt(5600), Some(Reason::DuplicateSite(SITE)));
}

#[test]
fn a_new_leader_knows_of_a_duplicate_before_it_hears_it() {
    let (mut coordinator, real) = (Coordinator::new(), process(1, 0, 0));
    assert!(coordinator.hears(3000, real, 5));
    assert!(!coordinator.hears(3000, process(2, 2000, 5), 5));
    assert!(coordinator.tracker.take_urgent_marks());
    coordinator.take_over(4000);
    assert!(coordinator.hears(4100, real, 5));
    assert_eq!(coordinator.doubt(12_900), Some(Reason::DuplicateSite(SITE)));
    assert_eq!(coordinator.doubt(13_900), None);
}

#[test]
fn what_a_duplicate_has_acknowledged_is_lost_input() {
    let (mut coordinator, real) = (Coordinator::new(), process(1, 0, 0));
    assert!(coordinator.hears(3000, real, 5));
    assert!(!coordinator.hears(3000, process(2, 2000, 5), 6));
    coordinator.take_over(20_000);
    assert!(coordinator.hears(20_100, real, 5));
    assert_eq!(coordinator.doubt(22_000), Some(Reason::Incomplete(SITE, Caveat::LostInput)));
}

#[test]
fn only_the_process_with_the_short_log_is_told_to_repair_it() {
    let (mut coordinator, new) = (Coordinator::new(), process(2, 2000, 4));
    assert!(coordinator.hears(1000, process(1, 0, 0), 5));
    coordinator.tracker.probe_sent(at(1500), SITE);
    assert!(coordinator.hears(2100, new, 4));
    assert_eq!(coordinator.doubt(2100), Some(Reason::Incomplete(SITE, Caveat::LostInput)));
    let repair = coordinator.tracker.addressee(SITE).repair.unwrap();
    assert_eq!((repair.incarnation, repair.renew), (2, Some(LogId(7))));
}

#[test]
fn a_member_that_renames_its_log_for_damage_is_left_to_report_that_loss_unless_the_log_is_short_too() {
    for (tenure, position, heard, is_noted) in
        [(2, 5, 1, false), (2, 4, 1, true), (2, 5, 9, true), (0, 5, 1, true)]
    {
        let (mut coordinator, tenure) = (Coordinator::new(), crate::Epoch(tenure));
        assert!(coordinator.hears(1000, Process { tenure, ..process(1, 0, 0) }, 5));
        coordinator.tracker.probe_sent(at(1500), SITE);
        let last_heard = Some(crate::message::Predecessor { incarnation: heard, boot_tick: at(0).tick() });
        let new = Process { tenure, last_heard, lost_through: at(500).tick(), ..process(2, 2000, position) };
        let report = Report { log: LogId(8), ..coordinator.report(2100, new, position) };
        assert!(coordinator.takes(2100, &report));
        assert_eq!(coordinator.tracker.marks(at(2100))[&SITE].lost_through.is_some(), is_noted);
    }
}

/// The log had reached 5 at 1 s, and stood at 4 when it was started at 2 s.
#[test]
fn a_log_that_was_put_back_is_noticed_after_it_has_grown_and_been_started_again() {
    for (start_ms, doubt) in [(2000, Some(Reason::Incomplete(SITE, Caveat::LostInput))), (0, None)] {
        let mut coordinator = Coordinator::new();
        assert!(coordinator.hears(1000, process(1, 0, 0), 5));
        coordinator.tracker.probe_sent(at(1500), SITE);
        let unheard_start = Some(Start { tick: at(start_ms).tick(), position: 4 });
        assert!(coordinator.hears(5100, Process { unheard_start, ..process(3, 5000, 9) }, 9));
        assert_eq!(coordinator.doubt(5100), doubt);
    }
}

/// The mark names process 2, which had reached 5 at 1 s. Process 3 starts with a longer log.
#[test]
fn a_restart_after_a_clone_was_believed_is_a_loss_however_long_the_log_is() {
    let lost = Some(Reason::Incomplete(SITE, Caveat::LostInput));
    let start = |ms| Some(Start { tick: at(ms).tick(), position: 5 });
    for (incarnation, boot_ms, unheard_start, doubt) in [
        (1, 0, None, lost.clone()),
        (1, 0, start(4500), lost),
        // An ordinary restart, one after a process that never noted being heard, and one that an old mark is behind.
        (2, 0, None, None),
        (1, 0, start(1000), None),
        (7, 2000, None, None),
    ] {
        let mut coordinator = Coordinator::new();
        assert!(coordinator.hears(1000, process(2, 0, 0), 5));
        coordinator.tracker.probe_sent(at(1500), SITE);
        let last_heard = Some(Predecessor { incarnation, boot_tick: at(boot_ms).tick() });
        assert!(coordinator.hears(5100, Process { last_heard, unheard_start, ..process(3, 5000, 9) }, 9));
        assert_eq!(coordinator.doubt(5100), doubt, "after process {incarnation}");
    }
}

#[test]
fn an_old_report_that_names_an_earlier_log_shows_no_loss() {
    let mut coordinator = Coordinator::new();
    let old = Report { log: LogId(6), ..coordinator.report(1000, process(1, 0, 0), 5) };
    assert!(coordinator.hears(5000, process(1, 0, 0), 9));
    coordinator.takes(6000, &old);
    assert_eq!(coordinator.doubt(6000), None);
}

#[test]
fn shortening_the_lease_loses_no_healthy_site() {
    let mut coordinator = Coordinator::new();
    assert!(coordinator.hears(1000, process(1, 0, 0), 5));
    coordinator.tracker.set_rules(at(8000), &rules("2s"));
    assert_eq!(coordinator.doubt(9000), None);
    assert_eq!(coordinator.doubt(9400), Some(Reason::MissingSites), "it did not answer");
}

#[test]
fn a_report_that_no_honest_site_sends_renews_no_lease() {
    let lies: [fn(&mut Report); 6] = [
        |report| report.process.boot_tick = Tick(1 << 50),
        |report| report.through = Tick(u64::MAX),
        |report| report.gaps = vec![(0, Gaps::up_to(Caveat::LacksField("x".repeat(2 << 20)), Tick(0)))],
        |report| report.gaps = vec![(0, Gaps::up_to(Caveat::ShortLog, Tick(0))); 2],
        |report| report.gaps = vec![(1, Gaps::up_to(Caveat::ShortLog, Tick(0)))],
        |report| report.standing.as_mut().unwrap().version = u64::MAX,
    ];
    for lie in lies {
        let mut coordinator = Coordinator::new();
        let mut report = coordinator.report(1000, process(1, 0, 0), 5);
        lie(&mut report);
        assert!(!coordinator.takes(1000, &report));
        assert_eq!(coordinator.doubt(2000), Some(Reason::MissingSites));
        assert!(coordinator.tracker.marks(at(2000)).is_empty());
    }
}

#[test]
fn one_site_ends_a_term_once_and_only_most_sites_can_take_it_past_the_clock() {
    let mut coordinator = Coordinator::new();
    assert!(coordinator.believes(0, 0, Term(TERM.0 + 1)));
    assert!(!coordinator.believes(1000, 0, Term(TERM.0 + 2)));
    let future = Term(START_MS / 1000 + 3600);
    assert!(!coordinator.believes(1000, 1, future));
    assert!(coordinator.believes(1000, 2, future));
}

#[test]
fn a_deposed_leader_does_not_confirm_a_report_that_is_meant_for_its_successor() {
    for (term, is_confirmed) in [(Term(TERM.0 - 1), true), (TERM, true), (Term(TERM.0 + 1), false)] {
        let mut coordinator = Coordinator::new();
        let mut report = Report { term, ..coordinator.report(1000, process(1, 0, 0), 5) };
        report.standing.iter_mut().for_each(|standing| standing.wants_ack = true);
        let taken =
            coordinator.tracker.handle_report(at(1000), SITE, coordinator.arrival(1000), &report).unwrap();
        assert_eq!(taken.ack.is_some(), is_confirmed, "{term:?}");
    }
}

#[test]
fn two_processes_are_duplicates_even_if_neither_is_the_one_that_was_believed() {
    let (mut coordinator, first, second) = (Coordinator::new(), process(2, 20_000, 0), process(3, 20_100, 0));
    assert!(coordinator.hears(1000, process(1, 0, 0), 5));
    coordinator.links = 2;
    assert!(!coordinator.hears(21_000, first, 0));
    assert!(!coordinator.hears(21_100, second, 0));
    assert_eq!(coordinator.doubt(21_100), Some(Reason::DuplicateSite(SITE)));
}

#[test]
fn ten_thousand_late_sites_are_probed_a_thousand_at_a_time_and_in_turn() {
    let fleet = Fleet::of((0..10_000).map(|site| format!("site-{site}")));
    let stored = Stored::new(Rules { version: 1, set: rules("10s") }, Arc::new(fleet));
    let mut tracker = SiteTracker::new(at(0), &stored, &[]);
    let mut probed = std::collections::BTreeSet::new();
    for ms in (0..3_500).step_by(50) {
        let due = tracker.due_probes(at(ms), (0..10_000).map(SiteId));
        assert_eq!(due.len(), if ms % 350 == 0 { 1_000 } else { 0 });
        due.iter().for_each(|site| tracker.probe_sent(at(ms), *site));
        probed.extend(due);
    }
    assert_eq!(probed.len(), 10_000);
}

/// The first process went on taking input long after the second had started.
#[test]
fn input_is_lost_up_to_the_moment_that_a_duplicate_is_left_alone() {
    let (mut coordinator, real, clone) = (Coordinator::new(), process(1, 0, 0), process(2, 2000, 5));
    assert!(coordinator.hears(5000, real, 5));
    assert!(!coordinator.hears(6000, clone, 5));
    coordinator.probe(6000);
    assert!(!coordinator.hears(7000, clone, 5), "one answer of the first may have been lost");
    assert!(coordinator.hears(7400, clone, 5));
    assert_eq!(coordinator.tracker.marks(at(7400))[&SITE].lost_through, Some(at(6300).tick()));
}

/// The clone stops at 8 s, as the leader is lost. See journal/bugs/doubt-after-a-duplicate-lasts-too-long.md.
#[test]
#[should_panic(expected = "the loss is dated from the takeover")]
fn input_is_lost_only_until_a_clone_stops_although_no_leader_runs_then() {
    let (mut coordinator, real, clone) = (Coordinator::new(), process(1, 0, 0), process(2, 2000, 5));
    assert!(coordinator.hears(8000, clone, 5));
    coordinator.take_over(9400);
    coordinator.tracker.probe_sent(at(9400), SITE);
    assert!(coordinator.hears(11_000, real, 5));
    let lost_through = coordinator.tracker.marks(at(11_000))[&SITE].lost_through.unwrap();
    assert!(lost_through <= at(9000).tick(), "the loss is dated from the takeover");
}

#[test]
fn a_start_in_the_future_does_not_lock_out_the_next_process() {
    let (mut coordinator, mended) = (Coordinator::new(), process(2, 5000, 5));
    assert!(coordinator.hears(1000, process(1, 0, 0), 5));
    let far = 1 << 40;
    let lie = coordinator.report(far, process(1, far, 0), 5);
    assert!(!coordinator.takes(2000, &lie));
    assert!(!coordinator.hears(5100, mended, 5));
    coordinator.tracker.probe_sent(at(5100), SITE);
    assert!(coordinator.hears(5100 + PATIENCE_MS, mended, 5));
}

#[test]
fn the_return_of_a_site_is_stored_at_once() {
    let (mut coordinator, site) = (Coordinator::new(), process(1, 0, 0));
    assert!(coordinator.hears(1000, site, 5));
    assert_eq!(coordinator.doubt(20_000), Some(Reason::MissingSites));
    coordinator.tracker.take_urgent_marks();
    assert!(coordinator.hears(21_000, site, 5));
    assert!(coordinator.tracker.is_present(SITE) && coordinator.tracker.take_urgent_marks());
}

#[test]
fn a_new_leader_gives_a_restarted_site_the_time_to_be_believed() {
    let (mut coordinator, new) = (Coordinator::new(), process(2, 25_000, 5));
    assert!(coordinator.hears(1000, process(1, 0, 0), 5));
    assert_eq!(coordinator.doubt(20_000), Some(Reason::MissingSites));
    coordinator.take_over(30_000);
    assert!(!coordinator.hears(30_020, new, 5));
    coordinator.probe(30_100);
    assert_eq!(coordinator.doubt(30_100 + PATIENCE_MS), None);
    assert!(coordinator.hears(30_110 + PATIENCE_MS, new, 5));
}

#[test]
fn a_retired_sites_mark_outlasts_takeovers_until_it_is_added_again() {
    // The leader that adds it again may be lost before it has stored any marks.
    for is_added_under_this_leader in [true, false] {
        let mut coordinator = Coordinator::new();
        assert!(coordinator.hears(1000, process(1, 0, 0), 5));
        let mark = coordinator.tracker.marks(at(1000))[&SITE];
        Arc::make_mut(&mut coordinator.stored.fleet).sites[SITE.index()].retired = true;
        coordinator.tracker.set_fleet(at(2000), &coordinator.stored.fleet);
        coordinator.take_over(3000);
        Arc::make_mut(&mut coordinator.stored.fleet).sites.push(Member::new("site-0".into()));
        if is_added_under_this_leader {
            coordinator.tracker.set_fleet(at(4000), &coordinator.stored.fleet);
        } else {
            coordinator.take_over(4000);
        }
        let marks = coordinator.tracker.marks(at(4000));
        assert_eq!(Vec::from_iter(marks), [(SiteId(3), HighWaterMark { is_silent: true, ..mark })]);
    }
}

#[test]
fn the_input_of_a_process_that_is_not_believed_again_is_lost_although_it_knows_of_an_earlier_loss() {
    let (mut coordinator, clone) = (Coordinator::new(), process(2, 2000, 5));
    assert!(coordinator.hears(5000, clone, 5));
    coordinator.take_over(20_000);
    // The store has forgotten that a leader went back to the real site. That speaks once more, and stops.
    let real = Process { lost_through: at(10_000).tick(), is_heard: true, ..process(1, 0, 0) };
    coordinator.links = 2;
    assert!(!coordinator.hears(20_100, real, 9));
    for ms in [20_200, 29_000, 38_000] {
        assert!(coordinator.hears(ms, clone, 5));
    }
    assert_eq!(coordinator.doubt(38_000), Some(Reason::Incomplete(SITE, Caveat::LostInput)));
}

#[test]
fn the_gaps_in_a_late_report_count_and_those_in_an_overtaken_one_do_not() {
    let (mut coordinator, site) = (Coordinator::new(), process(1, 0, 0));
    assert!(coordinator.hears(1000, site, 0));
    let is_filling = |it: &Coordinator, ms| it.tracker.doubts(at(ms), [SITE]).is_filling(0);
    let gaps = vec![(0, Gaps::up_to(Caveat::Filling, at(2000).tick()))];
    let late = Report { gaps: gaps.clone(), ..coordinator.report(2000, site, 0) };
    coordinator.takes(3500, &late);
    assert!(is_filling(&coordinator, 3500));
    let overtaken = Report { gaps, ..coordinator.report(3500, site, 0) };
    assert!(coordinator.hears(3600, site, 0));
    coordinator.takes(3650, &overtaken);
    assert!(!is_filling(&coordinator, 3650));
}

/// All messages share one queue, which carries 3,000 a second, and stands still for the first 15 s. A probe on every route and
/// its answers are six messages.
fn after_a_full_queue(sites: u32, until_ms: u64) -> SiteTracker {
    let mut coordinator = Coordinator::new();
    coordinator.stored.fleet = Arc::new(Fleet::of((0..sites).map(|site| format!("site-{site}"))));
    coordinator.take_over(0);
    let (mut queue, mut free_ms) =
        (std::collections::VecDeque::from_iter((0..sites).map(|site| (0, 0, SiteId(site)))), 15_000);
    for ms in (0..until_ms).step_by(10) {
        while let Some((_, sent_ms, site)) = queue.pop_front_if(|(due_ms, ..)| *due_ms <= ms) {
            let (report, arrival) =
                (coordinator.report(sent_ms, process(1, 0, 0), 0), coordinator.arrival(sent_ms));
            coordinator.tracker.handle_report(at(ms), site, arrival, &report);
        }
        let tracker = &mut coordinator.tracker;
        tracker.expire_leases(at(ms), at(ms));
        tracker.pace_probes(at(ms));
        let probed = tracker.due_probes(at(ms), []);
        probed.iter().for_each(|site| tracker.probe_sent(at(ms), *site));
        let heartbeats = (0..sites).filter(|site| u64::from(*site) * 10 == ms % 9_000).map(SiteId);
        for (site, cost_ms) in
            probed.into_iter().map(|site| (site, 2)).chain(heartbeats.map(|site| (site, 0)))
        {
            free_ms = free_ms.max(ms) + cost_ms;
            queue.push_back((free_ms, ms, site));
        }
    }
    coordinator.tracker
}

#[test]
fn a_site_that_is_late_in_a_crowd_is_probed_on_one_route_once_and_only_while_its_lease_has_time_for_more() {
    let mut coordinator = Coordinator::new();
    let mut speak = |ms| {
        let (report, arrival) = (coordinator.report(ms, process(1, 0, 0), 0), coordinator.arrival(ms));
        coordinator.tracker.handle_report(at(ms), SITE, arrival, &report);
        coordinator.tracker.clone()
    };
    let mut tracker = speak(100);
    assert_eq!([32, 33].map(|late| tracker.are_many_late(at(1_000), late)), [false, true]);
    assert_eq!(
        [true, false].map(|can_wait| tracker.needs_every_route(at(1_000), SITE, can_wait)),
        [false, true]
    );
    assert!(tracker.needs_every_route(at(1_000), SiteId(1), true), "a site that has yet to be heard");
    assert!(tracker.needs_every_route(at(9_100 + PATIENCE_MS), SITE, true), "a late heartbeat");
    tracker.probe_sent(at(1_000), SITE);
    assert!(tracker.are_many_late(at(1_100), 32), "probes that are under way do not count");
    assert!(tracker.needs_every_route(at(1_000 + PATIENCE_MS), SITE, true), "a probe with no answer");
}

#[test]
fn probes_do_not_keep_a_queue_full_that_has_made_every_site_missing() {
    let tracker = after_a_full_queue(500, 45_000);
    assert_eq!(tracker.members().filter(|site| !tracker.is_present(*site)).count(), 0);
}

/// See journal/bugs/overload-feeds-itself.md.
#[test]
#[should_panic(expected = "probes are still slowed")]
fn probes_take_every_route_within_a_lease_of_a_full_queue_moving_again() {
    let tracker = after_a_full_queue(500, 25_000);
    assert!(
        tracker.members().all(|site| tracker.needs_every_route(at(25_000), site, false)),
        "probes are still slowed"
    );
}

/// See journal/bugs/overload-feeds-itself.md.
#[test]
#[should_panic(expected = "healthy sites are still missing")]
fn every_site_is_back_within_a_lease_of_a_full_queue_moving_again() {
    let missing = |until_ms| {
        let tracker = after_a_full_queue(800, until_ms);
        tracker.members().filter(|site| !tracker.is_present(*site)).count()
    };
    assert_eq!(missing(45_000), 0);
    assert_eq!(missing(25_000), 0, "healthy sites are still missing");
}

/// The disk was copied after a start at 0 s that no leader had heard. Process 2 then took the log to 5. The copy was put back,
/// grew to 9 while it was cut off, and was started again.
#[test]
fn a_rollback_to_a_copy_that_was_made_while_the_site_was_unheard_is_noticed() {
    let mut coordinator = Coordinator::new();
    assert!(coordinator.hears(1000, process(2, 500, 1), 5));
    coordinator.tracker.probe_sent(at(1500), SITE);
    let copied = Start { tick: at(0).tick(), position: 0 };
    let mut restarted = Process { unheard_start: Some(copied), ..process(4, 5000, 9) };
    // It started on the copy at 2 s, and then more often than a report has room for.
    for (ms, position) in [(2000, 1), (2500, 5), (3000, 6), (3500, 7), (4000, 8)] {
        restarted.later_starts.push(Start { tick: at(ms).tick(), position });
    }
    assert!(coordinator.hears(5100, restarted, 9));
    let lost = Reason::Incomplete(SITE, Caveat::LostInput);
    assert_eq!(coordinator.doubt(5100).expect("the rollback goes unnoticed"), lost);
}
