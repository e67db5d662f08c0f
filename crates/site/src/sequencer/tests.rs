use super::*;

const RULES: &str = "[fields]\nx = { type = 'number' }\n[[rule]]\nname = 'r'\nvalue = 'mean(x)'\nabove = 1\n";

fn at(unix_ms: u64) -> Now {
    Now { unix_ms, steady_ms: unix_ms }
}

/// A sequencer that has sealed tick 99.
fn sequencer() -> Sequencer {
    let mut sequencer = Sequencer::new(Window::new(Arc::new(RuleSet::parse(RULES).unwrap()), LogId(1)));
    sequencer.handle_horizon(Horizon::NONE);
    assert_eq!(seal(&mut sequencer, at(10_000)).last(), Some(&(99, 0)));
    sequencer
}

/// Each tick that is due, with the records in its window.
fn seal(sequencer: &mut Sequencer, now: Now) -> Vec<(u64, i128)> {
    std::iter::from_fn(|| sequencer.poll_sealed(now, |_, _| true))
        .map(|sealed| (sealed.tick.0, sealed.sums[0]))
        .collect()
}

fn sync(sequencer: &mut Sequencer, group: Unsynced) -> Ack {
    sequencer.handle_synced(group.sync(|_| Ok::<_, ()>(())).unwrap());
    sequencer.poll_ack().unwrap()
}

#[test]
fn a_stalled_disk_holds_back_the_acknowledgement_and_the_seal() {
    let mut sequencer = sequencer();
    let group = sequencer.stamp(at(10_150), vec![vec![1, 1].into()]);
    assert_eq!(seal(&mut sequencer, at(10_300)), [(100, 0)]);
    assert_eq!(sequencer.poll_ack(), None);
    assert_eq!(sync(&mut sequencer, group).tick, Tick(101));
    assert_eq!(seal(&mut sequencer, at(10_300)), [(101, 1), (102, 1)]);
}

#[test]
fn a_batch_from_before_the_log_got_a_new_id_is_in_no_whole_window() {
    let mut sequencer = sequencer();
    let group = sequencer.stamp(at(11_500), vec![vec![1, 1].into()]);
    sync(&mut sequencer, group);
    sequencer.renew_log(LogId(2));
    let sealed: Vec<_> = std::iter::from_fn(|| sequencer.poll_sealed(at(612_000), |_, _| true)).collect();
    let mut with_the_batch = sealed.iter().filter(|sealed| sealed.sums[0] == 1).peekable();
    assert!(with_the_batch.peek().is_some() && with_the_batch.all(|sealed| !sealed.caveats().is_empty()));
    assert!(sealed.last().unwrap().caveats().is_empty());
}

#[test]
fn a_discarded_group_is_not_counted_and_gives_its_positions_back() {
    let mut sequencer = sequencer();
    assert!(sequencer.stamp(at(10_000), vec![vec![1, 1].into(); 3]).sync(|_| Err(())).is_err());
    sequencer.handle_discarded();
    assert_eq!(seal(&mut sequencer, at(10_100)), [(100, 0)]);
    assert_eq!(sequencer.stamp(at(10_100), vec![vec![1, 1].into()]).span().first, 1);
}

#[test]
fn a_clock_that_steps_back_stamps_no_sealed_tick_and_seals_none_twice() {
    let mut sequencer = sequencer();
    let group = sequencer.stamp(at(7_000), vec![vec![1, 1].into()]);
    assert_eq!(sync(&mut sequencer, group).tick, Tick(100));
    assert_eq!(seal(&mut sequencer, at(9_000)), []);
    assert_eq!(seal(&mut sequencer, at(10_100)), [(100, 1)]);
}

#[test]
fn nothing_is_sealed_beyond_the_horizon_by_either_clock() {
    let mut sequencer = sequencer();
    sequencer.handle_horizon(Horizon { through: Tick(102), offset_ms: 0 });
    assert_eq!(seal(&mut sequencer, Now { unix_ms: 11_000, steady_ms: 10_100 }), [(100, 0)]);
    assert_eq!(seal(&mut sequencer, at(11_000)), [(101, 0), (102, 0)]);
}

#[test]
fn new_rules_wait_for_a_tick_without_batches() {
    let (mut sequencer, new) = (sequencer(), Arc::new(RuleSet::parse(RULES).unwrap()));
    let group = sequencer.stamp(at(10_000), vec![vec![1, 1].into()]);
    sync(&mut sequencer, group);
    sequencer.install(Arc::clone(&new));
    assert!(!Arc::ptr_eq(sequencer.rules(at(10_099)), &new));
    let sealed = [(); 2].map(|()| sequencer.poll_sealed(at(10_200), |_, _| true));
    assert!(Arc::ptr_eq(sequencer.rules(at(10_200)), &new));
    assert!(sealed.iter().flatten().all(|sealed| sealed.sums[0] == 1));
    assert!(Arc::ptr_eq(&sequencer.poll_sealed(at(10_300), |_, _| true).unwrap().rules, &new));
}

#[test]
fn a_batch_is_acknowledged_in_the_middle_of_a_seal() {
    let rules = Arc::new(RuleSet::parse(&format!("{RULES}by = ['x']\n")).unwrap());
    let shared = Mutex::new(Sequencer::new(Window::new(rules, LogId(1))));
    lock(&shared).handle_horizon(Horizon::NONE);
    let acknowledged = std::cell::Cell::new(None);
    let take_a_batch = |_: &Rule, _| {
        let mut sequencer = shared.try_lock().unwrap();
        assert!(sequencer.is_sealing());
        let group = sequencer.stamp(at(10_000), vec![Pane::default()]);
        acknowledged.set(Some(sync(&mut sequencer, group).tick));
        true
    };
    let sealed = seal_aside(lock(&shared), |sequencer| sequencer, at(10_000), take_a_batch).unwrap();
    assert_eq!((acknowledged.get(), sealed.position), (Some(Tick(100)), 0));
}
