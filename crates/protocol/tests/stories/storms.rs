//! Many customers fail together. Among hundreds of sites every round trip waits for some lost packet, so these count them.

use crate::floods::ERRORS;
use crate::stage::Stage;

const CUSTOMERS: usize = 2_000;

/// How long after the next beat all customers fire, if they fail at so many sites. A message takes 50 ms.
fn delay_ms(sites: usize) -> u64 {
    let mut stage = Stage::keyed(1, ERRORS);
    let set_all = |stage: &mut Stage, sites: usize, errors: i128| {
        for (site, nth) in (0..sites).flat_map(|site| (0..CUSTOMERS).map(move |nth| (site, nth))) {
            stage.set(site, &format!("customer-{nth}"), [200, errors]);
        }
    };
    set_all(&mut stage, 3, 0);
    stage.run_to(16.7);
    set_all(&mut stage, sites, 100);
    stage.run_to(18.1);
    let is_waiting = |_: &u64| {
        stage.run(10);
        stage.changes.iter().filter(|change| change.status.decision().is_some_and(|it| it.across)).count()
            < CUSTOMERS
    };
    (0..3_000).step_by(10).take_while(is_waiting).last().unwrap_or(0)
}

#[test]
fn a_storm_at_every_site_fires_with_no_round_trip() {
    assert!(delay_ms(3) < 100, "{} ms", delay_ms(3));
}

/// The leader allows the third site 200 ms for its news.
#[test]
fn a_storm_at_most_sites_fires_after_one_round_trip() {
    assert!(delay_ms(2) < 350, "{} ms", delay_ms(2));
}
