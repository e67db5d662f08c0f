use std::collections::VecDeque;

use safezone_zones::Finding;

use super::*;

/// For each rule, whether it is across at each tick of the story.
fn sides(traffic: &Arc<Traffic>, from_records: bool) -> Vec<Vec<bool>> {
    let rules = traffic.rules();
    let mut sites: Vec<SiteTraffic> = (0..traffic.sites()).map(|site| traffic.site(site)).collect();
    let (mut panes, mut window) = (VecDeque::new(), vec![0; rules.pane_keys().len()]);
    let mut sides = vec![Vec::new(); rules.rules().len()];
    for tick in 0..traffic.ticks() {
        let (mut total, mut pane) = (vec![0; window.len()], vec![0; window.len()]);
        for site in &mut sites {
            if from_records {
                rules.accumulate(&site.batch(tick), &mut total);
            } else {
                site.pane(tick, &mut pane);
                total.iter_mut().zip(&pane).for_each(|(total, sum)| *total += sum);
            }
        }
        window.iter_mut().zip(&total).for_each(|(sum, new)| *sum += new);
        panes.push_back(total);
        if let Some(old) = panes.pop_front_if(|_| tick >= rules.rules()[0].window_ticks) {
            window.iter_mut().zip(&old).for_each(|(sum, old)| *sum -= old);
        }
        for (rule, sides) in rules.rules().iter().zip(&mut sides).filter(|_| tick >= traffic.fill_ticks()) {
            let sums: Vec<i128> = rule.pane_indexes.iter().map(|index| window[*index]).collect();
            sides.push(matches!(rule.condition.judge(&sums), Finding::Across(_)));
        }
    }
    sides
}

/// The sides that last for 3 s, in order and without repeats.
fn story(sides: &[bool]) -> Vec<bool> {
    let mut story: Vec<bool> =
        sides.chunk_by(|a, b| a == b).filter(|run| run.len() >= 30).map(|run| run[0]).collect();
    story.dedup();
    story
}

fn plan(name: &str, options: &Options) -> Arc<Traffic> {
    Scenario::load(name).unwrap().plan(options).unwrap()
}

#[test]
fn every_seed_tells_the_scenarios_story() {
    let (calm, crossing) = (&[false][..], &[false, true, false][..]);
    let stories = [("calm", calm), ("drain", calm), ("opposing", calm)];
    let stories = stories.into_iter().chain(["slow", "surge", "step"].map(|name| (name, crossing)));
    for (name, expected) in stories {
        for (statistic, seed) in ["entropy", "correlation"].into_iter().flat_map(|s| [(s, 1), (s, 2)]) {
            let options = Options { seed, sites: Some(20), ..Options::default() };
            let traffic = plan(&format!("{name}-{statistic}"), &options);
            assert_eq!(story(&sides(&traffic, false)[0]), expected, "{name}-{statistic}, seed {seed}");
        }
    }
}

#[test]
fn steered_values_cross_again_and_again() {
    for name in ["hover-entropy", "hover-correlation", "square-wave-entropy", "square-wave-correlation"] {
        let traffic = plan(name, &Options { sites: Some(20), ..Options::default() });
        assert!(story(&sides(&traffic, false)[0]).len() > 40, "{name}");
    }
}

#[test]
fn kestrel_crosses_and_recovers_at_any_size() {
    let sizes = [(1, 200.0, 20), (3, 50.0, 20), (8, 500.0, 45), (40, 5.0, 30), (5, 100.0, 1200)];
    for (seed, (sites, rate, seconds)) in (0..).zip(sizes) {
        for fill in [None, Some(Duration::ZERO)] {
            let (sites, rate, duration) = (Some(sites), Some(rate), Some(Duration::from_secs(seconds)));
            let options = Options { seed, sites, rate, duration, fill, ..Options::default() };
            let sides = sides(&plan("kestrel", &options), true);
            assert_eq!(story(&sides[0]), [false, true, false], "{options:?}");
            assert_eq!(story(&sides[1]), [false], "{options:?}");
        }
    }
}

#[test]
fn the_busiest_site_has_twenty_times_the_mean_rate() {
    let traffic = plan("calm", &Options { duration: Some(Duration::from_secs(1)), ..Options::default() });
    let rates: Vec<f64> = (0..800).map(|site| traffic.rate_of(site) / 150_000.0).collect();
    assert!((rates.iter().sum::<f64>() - 800.0).abs() < 1e-6);
    assert!((rates.into_iter().fold(0.0, f64::max) - 20.0).abs() < 1e-6);
}

#[test]
fn a_drained_site_gets_no_records() {
    let traffic = plan("drain", &Options { sites: Some(20), ..Options::default() });
    let empty_ticks = |site| {
        let mut site = traffic.site(site);
        (0..traffic.ticks()).step_by(100).filter(|tick| site.batch(*tick).records == 0).count()
    };
    assert_eq!((0..20).filter(|site| empty_ticks(*site) >= 60).count(), 2);
}

#[test]
fn a_pane_is_the_sums_of_its_batch_whichever_ticks_came_before() {
    let traffic = plan("kestrel", &Options { sites: Some(3), rate: Some(5000.0), ..Options::default() });
    let (mut every_tick, mut some_ticks) = (traffic.site(1), traffic.site(1));
    for tick in 0..500 {
        let mut sums = vec![0; traffic.rules().pane_keys().len()];
        let mut pane = sums.clone();
        traffic.rules().accumulate(&every_tick.batch(tick), &mut sums);
        if tick % 97 == 96 {
            some_ticks.pane(tick, &mut pane);
            assert_eq!(pane, sums);
        }
    }
}

#[test]
fn with_exact_counts_a_hover_crosses_its_placed_limit_at_a_low_rate_from_an_empty_window() {
    let (hover, duration) = (Scenario::load("hover").unwrap(), Some(Duration::from_secs(300)));
    let options = Options { sites: Some(8), rate: Some(1000.0), duration, ..Options::default() };
    let config = Some(hover.plan(&options).unwrap().rules().source().into());
    let options = Options { config, fill: Some(Duration::ZERO), exact_counts: true, ..options };
    assert!(crate::bench::crossings(&hover.plan(&options).unwrap()).len() >= 40);
}

#[test]
fn the_rows_of_a_tick_are_the_sums_of_its_customers_records() {
    let options = Options { sites: Some(3), rate: Some(20_000.0), customers: Some(50), ..Options::default() };
    let traffic = Scenario::load("customers-bad-day").unwrap().plan(&options).unwrap();
    let (mut site, tick) = (traffic.site(1), traffic.tick_at(0.6));
    let summarizer = crate::oracle::Summarizer::new(&[traffic.rules().source()]).unwrap();
    let mut from_records = summarizer.summarize(&site.batch(tick)).groups.remove(0);
    let named = |(key, sums): (u32, &[i128])| (vec![format!("customer-{key}")], sums.to_vec());
    let mut from_rows: Vec<_> = site.rows(tick)[0].iter().map(named).collect();
    from_records.sort();
    from_rows.sort();
    assert!(from_rows == from_records && from_rows.iter().any(|(_, sums)| sums[1] > 0));
}

#[test]
fn bystanders_get_most_records_and_the_judged_customers_rows_are_those_of_the_whole_batch() {
    let options = Options { sites: Some(4), customers: Some(4000), ..Options::default() };
    let traffic = Scenario::load("target").unwrap().plan(&options).unwrap();
    let summarizer = crate::oracle::Summarizer::new(&[traffic.rules().source()]).unwrap();
    let mut site = traffic.site(1);
    let (whole, rows) = (site.batch(7), site.rows(7));
    let groups = summarizer.summarize(&whole).groups.swap_remove(0);
    let (mut judged, others): (Vec<_>, Vec<_>) =
        groups.into_iter().partition(|(key, _)| key[0].starts_with("customer-"));
    let named = |(key, sums): (u32, &[i128])| (vec![format!("customer-{key}")], sums.to_vec());
    let mut expected: Vec<_> = rows[0].iter().map(named).collect();
    judged.sort();
    expected.sort();
    assert_eq!(judged, expected);
    assert!((1..others.len() / 20).contains(&judged.len()));
    assert_eq!(
        summarizer.summarize(&site.judged_batch(7)),
        summarizer.summarize(&traffic.judged_part(whole))
    );
}

#[test]
fn sites_that_rotate_are_away_in_turn() {
    let options = Options { sites: Some(20), customers: Some(200), ..Options::default() };
    let traffic = Scenario::load("target").unwrap().plan(&options).unwrap();
    let away = |phase| Vec::from_iter((0..20).filter(|&site| traffic.is_down(site, traffic.tick_at(phase))));
    assert_eq!([0.05, 0.35].map(away), [12..20, 9..17].map(Vec::from_iter));
}
