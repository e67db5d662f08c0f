use super::market::Market;
use super::*;
use crate::trace::Shape;
use crate::{Change, Options, Outcome, State, replay};

const SITES: usize = 400;

/// The window of 10 s is full after 100 ticks.
fn replayed(limit: u32, make: impl FnMut(u64) -> Vec<Visit> + Send + Sync) -> Outcome {
    let shape = Shape { sites: SITES, fill_ticks: 100, ticks: 260 };
    let mut trace = Visits::new(&format!("window = '10s'\nabove = {limit}"), shape, make).unwrap();
    let outcome = replay(&mut trace, &Options::default(), drop).unwrap();
    assert_eq!(outcome.reports[0].broken_promises, [""; 0]);
    outcome
}

/// So many new clients in a tick, each at so many sites.
fn visits(customer: u32, tick: u64, clients: usize, sites: usize) -> impl Iterator<Item = Visit> {
    (usize::try_from(tick).unwrap() * clients..).take(clients).flat_map(move |client| {
        (0..sites).map(move |nth| Visit {
            site: (client + 133 * nth) % SITES,
            customer,
            client: client.try_into().unwrap(),
        })
    })
}

fn of_groups(outcome: &Outcome) -> Vec<Change> {
    outcome.reports[0].changes.iter().filter(|it| !it.group.is_empty()).cloned().collect()
}

#[test]
fn a_botnet_of_which_no_site_sees_50_addresses_fires_in_3_s_and_a_larger_sum_of_a_crowd_never_does() {
    // The crowd has 9,900 clients in a window, and its sites' counts add up to 29,700. A site has 30 of the botnet's.
    let make =
        |tick| visits(0, tick, 99, 3).chain(visits(1, tick, if tick < 120 { 0 } else { 120 }, 1)).collect();
    let mut outcome = replayed(10_000, make);
    let [fired] = &of_groups(&outcome)[..] else { panic!("{:?}", of_groups(&outcome)) };
    assert_eq!((&*fired.group["customer"], fired.status), ("customer-1", State::Firing));
    assert_eq!(fired.value, Some(120.0 * (fired.cut_tick.unwrap() - 119) as f64));
    assert!(matches!(outcome.reports[0].alert_delays_ms[..], [..3000]));

    // The truth notices a value that is off by one, and an alert that never comes.
    let wrong = Change { value: fired.value.map(|it| it + 1.0), ..fired.clone() };
    assert_eq!([&[wrong][..], &[]].map(|changes| outcome.broken_promises(changes).len()), [1, 1]);
}

#[test]
fn a_large_count_is_right_although_its_clients_use_more_sites_than_the_first_bound_allows_for() {
    let outcome = replayed(27_000, |tick| visits(0, tick, if tick < 120 { 200 } else { 320 }, 12).collect());
    assert!(matches!(&of_groups(&outcome)[..], [Change { status: State::Firing, .. }]));
}

#[test]
fn a_market_costs_less_than_pushing_its_hashes() {
    let market = Market {
        sites: 20,
        customers: 2000,
        rate: 30_000,
        window: 10,
        seconds: 15,
        limit: 1000.0,
        storm: 0,
        storm_ticks: 1,
        seed: 1,
    };
    let (report, rival) = market.replay(2).unwrap();
    assert!(
        report.broken_promises.is_empty() && !report.alert_delays_ms.is_empty(),
        "{:?}",
        report.broken_promises
    );
    assert!(4.0 * report.byte_rate() < rival.running, "{} against {rival:?}", report.byte_rate());
}
