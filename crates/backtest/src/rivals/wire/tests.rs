use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::*;

/// A plain rule of two sums, and a keyed one that is pushed `window_ms / 1500` times in its window.
struct Link {
    sending: Codec,
    receiving: Codec,
    tick: u64,
    columns: [Vec<i128>; 2],
}

impl Link {
    fn new(window_ms: u64) -> Self {
        let rules = format!(
            "window = '{window_ms}ms'
            fields = {{ x = {{ type = 'number' }}, key = {{ type = 'string' }} }}
            rule = [{{ name = 'plain', value = 'mean(x)', above = 1 }},
                    {{ name = 'keyed', value = 'mean(x)', above = 1, by = ['key'] }}]"
        );
        let layout = Arc::new(Layout::of(&RuleSet::parse(&rules).unwrap()));
        Self {
            sending: Codec::new(&layout),
            receiving: Codec::new(&layout),
            tick: 0,
            columns: Default::default(),
        }
    }

    /// Checks that one push arrives as it was sent, and returns its size in bytes.
    fn push(&mut self, sums: [i128; 2], columns: [Vec<i128>; 2]) -> usize {
        let new_keys = (self.columns[0].len()..columns[0].len()).map(|key| format!("key-{key}").into_bytes());
        let changes = |(new, old): (&Vec<i128>, &Vec<i128>)| {
            let changes = new.iter().zip(old.iter().chain(std::iter::repeat(&0))).map(|(new, old)| new - old);
            (0..).zip(changes).filter(|(_, change)| *change != 0).collect()
        };
        let changes = columns.iter().zip(&self.columns).map(changes).collect();
        let update = Update { rule: 1, new_keys: new_keys.collect(), columns: changes };
        (self.tick, self.columns) = (self.tick + 15, columns);
        let body = Up::Tables(sums.into(), vec![update.clone()]);
        let bytes = self.sending.encode(Message { tick: Tick(self.tick), stamp: 3, body });
        let Message { tick, stamp: 3, body: Up::Tables(read, updates) } = self.receiving.decode(&bytes)
        else {
            panic!("another kind of message arrived");
        };
        assert_eq!((tick, read, updates), (Tick(self.tick), sums.into(), vec![update]));
        bytes.len()
    }
}

#[test]
fn sums_of_any_size_and_sign_arrive_exactly_while_keys_come() {
    let mut rng = SmallRng::seed_from_u64(1);
    for window_ms in [500, 1_500, 6_000, 10_000] {
        let mut link = Link::new(window_ms);
        for push in 0..200 {
            let most_digits = [0, 2, 10, 70, 120][push / 10 % 5];
            let mut sum = || rng.random::<i128>() >> (127 - rng.random_range(0..=most_digits));
            link.push([sum(), sum()], [0, 1].map(|_| (0..push / 2).map(|_| sum()).collect()));
        }
    }
}

#[test]
fn a_table_that_does_not_change_costs_next_to_nothing() {
    let mut link = Link::new(600_000);
    let sizes: Vec<_> = (0..20).map(|_| link.push([7, 9], [vec![5; 1_000], vec![0; 1_000]])).collect();
    assert!(sizes[19] <= 4, "{sizes:?}");
}

/// Each of 2,000 keys gets a record in one push of 50. That is 0.14 bits a key, or 35 bytes, and sending what leaves the
/// window as well would double it.
#[test]
fn rare_records_are_paid_for_as_they_enter_the_window_and_not_again_as_they_leave() {
    let (mut rng, mut link) = (SmallRng::seed_from_u64(1), Link::new(15_000));
    let steps: Vec<Vec<i128>> =
        (0..110).map(|_| (0..2_000).map(|_| rng.random_bool(0.02).into()).collect()).collect();
    let counts =
        |window: &[Vec<i128>]| (0..2_000).map(|key| window.iter().map(|step| step[key]).sum()).collect();
    let sizes: Vec<_> =
        steps.windows(10).map(|window| link.push([0; 2], [counts(window), vec![0; 2_000]])).collect();
    assert!(sizes[50..100].iter().sum::<usize>() / 50 < 44, "{sizes:?}");
}
