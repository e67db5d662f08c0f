use super::*;

fn at(ms: u64) -> Now {
    Now { steady_ms: ms, unix_ms: ms }
}

/// Two of three coordinators, whose leader has gone.
struct Survivors {
    elections: [Election; 2],
    now_ms: u64,
}

impl Survivors {
    fn new() -> Self {
        let start = |id| Election::new(at(0), CoordinatorId(id), 3, (Term(1), Some(CoordinatorId(2))));
        Self { elections: [0, 1].map(start), now_ms: 0 }
    }

    /// Steps the first until it does something that `stops`, which it gives, for at most so long.
    fn run(&mut self, for_ms: u64, stops: impl Fn(&Action) -> bool) -> Option<Action> {
        for _ in 0..for_ms / 10 {
            self.now_ms += 10;
            for (me, peer) in [(0, 1), (1, 0)] {
                self.elections[me].handle(at(self.now_ms), Input::Step { is_ready: me == 0 });
                while let Some(action) = self.elections[me].poll_action() {
                    match action {
                        Action::Ping(to, ping) if usize::from(to.0) == peer => {
                            let from = self.elections[me].me;
                            self.elections[peer].handle(at(self.now_ms), Input::Ping(from, ping));
                        }
                        action if me == 0 && stops(&action) => return Some(action),
                        _ => {}
                    }
                }
            }
        }
        None
    }

    fn first_claim(&mut self) -> Term {
        match self.run(2_000, |action| matches!(action, Action::Stand { .. })) {
            Some(Action::Stand { term, .. }) => term,
            _ => panic!("nobody stands"),
        }
    }
}

#[test]
fn a_candidate_that_is_slow_to_take_over_its_alerts_is_not_replaced() {
    let steps_down_after = |pause_ms| {
        let mut survivors = Survivors::new();
        survivors.first_claim();
        survivors.now_ms += pause_ms;
        survivors.run(1_000, |action| matches!(action, Action::StepDown)).is_some()
    };
    assert_eq!([1_000, 2_000].map(steps_down_after), [false, true]);
}

#[test]
fn a_term_begins_above_the_epochs_that_the_last_one_ran_on_into() {
    for remembering in 0..2 {
        let mut survivors = Survivors::new();
        survivors.elections[remembering].epoch = Epoch(Epoch::start_of(Term(9)).0 + 1);
        assert!(survivors.first_claim() > Term(9));
    }
}

#[test]
fn a_busy_leader_keeps_its_term_only_if_its_understudy_has_kept_in_touch() {
    let still_leads = |cut_ms: std::ops::Range<u64>| {
        let mut survivors = Survivors::new();
        survivors.first_claim();
        survivors.elections[0].handle(at(survivors.now_ms), Input::Claimed);
        survivors.elections[0].knows_time = true;
        survivors.run(500, |_| false);
        let (start_ms, [leader, standby]) = (survivors.now_ms, &mut survivors.elections);
        let (mut understudy, mut unread) =
            (Understudy::of(leader, crate::clock::Clock::new(0)).unwrap(), Vec::new());
        for ms in (0..4_000).step_by(50) {
            let (now, is_cut) = (at(start_ms + ms), cut_ms.contains(&ms));
            for (peer, message) in
                understudy.step(now.on_a_right_clock()).into_iter().flatten().filter(|_| !is_cut)
            {
                if let (CoordinatorId(1), crate::message::PeerMessage::Ping(ping)) = (peer, message) {
                    standby.handle(now, Input::Ping(CoordinatorId(0), ping));
                }
            }
            standby.handle(now, Input::Step { is_ready: false });
            while let Some(action) = standby.poll_action() {
                if let (Action::Ping(CoordinatorId(0), ping), false) = (action, is_cut) {
                    understudy.handle_ping(now.on_a_right_clock(), CoordinatorId(1), ping);
                    unread.push(Input::Ping(CoordinatorId(1), ping));
                }
            }
        }
        unread.push(Input::Step { is_ready: true });
        unread.into_iter().for_each(|input| leader.handle(at(start_ms + 4_000), input));
        leader.is_confirmed(at(start_ms + 4_000))
    };
    assert_eq!([0..0, 500..1_000, 500..2_500].map(still_leads), [true, true, false]);
}
