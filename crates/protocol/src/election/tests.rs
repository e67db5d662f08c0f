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
