//! Which incidents on-call is told of together.

use safezone_protocol::Storm;

use crate::groups::{ERRORS, FAILING, HEALTHY, settled};
use crate::stage::Stage;

/// Gives these customers these sums, and then the storms of the incidents that are open.
fn turn(stage: &mut Stage, customers: std::ops::Range<usize>, sums: [i128; 2]) -> Vec<Option<Storm>> {
    customers.for_each(|nth| stage.set(0, &format!("shop-{nth}"), sums));
    stage.run(4_000);
    stage.back_up().alerts.rows().filter_map(|it| Some(it.incident()?.storm)).collect()
}

#[test]
fn a_storm_takes_in_new_incidents_until_its_last_has_ended() {
    let mut stage = settled(1, ERRORS);
    assert_eq!(turn(&mut stage, 0..4, FAILING), [None; 4]);
    let storm = turn(&mut stage, 4..8, FAILING).into_iter().flatten().next();
    assert!(storm.is_some());
    assert_eq!(turn(&mut stage, 0..7, HEALTHY), [storm]);
    assert_eq!(turn(&mut stage, 0..1, FAILING), [storm; 2]);
    assert_eq!(turn(&mut stage, 0..8, HEALTHY), []);

    // The next pages at once, and is one incident however many follow. A lone customer cannot keep that going.
    let mut last = storm;
    for customers in [8, 1] {
        let next = turn(&mut stage, 0..customers, FAILING);
        assert!(next[0].is_some() && next[0] != last && next == vec![next[0]; customers], "{next:?}");
        last = next[0];
        assert_eq!(turn(&mut stage, 0..customers, HEALTHY), []);
    }
    assert_eq!(turn(&mut stage, 0..1, FAILING), [None]);
}
