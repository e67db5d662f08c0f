//! Sites are restarted one after another, so that some leave and some return during every cut.

use std::ops::Range;

use safezone_rules::RuleSet;

use super::*;

const SITES: usize = 48;
const LEASE_MS: u64 = 5_000;
const FAILURE_MS: Range<u64> = 55_000..85_000;

fn requests(prefix: &str, customers: u32, status: i64, when_ms: Range<u64>, every_ms: u64) -> Flow {
    Flow {
        seed: 0,
        prefix: prefix.into(),
        name_bytes: 0,
        has_random_names: false,
        customers: 0..customers,
        sites: (0..SITES).collect(),
        when_ms: when_ms.start.cast_signed()..when_ms.end.cast_signed(),
        every_ms,
        is_random: true,
        records: 10,
        status,
        ..Flow::default()
    }
}

/// One customer fails at every site. The others have a few errors, which the floors of a few sites make up for.
/// Gives how long the page took to fire, and to resolve once the failure had left the window.
fn page_delays_ms(options: &str, absence: fn(usize, u64) -> Vec<Episode>) -> Option<[u64; 2]> {
    let rules = format!(
        "window = '10s'
         lease = '5s'
         fields.origin = {{ type = 'category', values = ['east', 'west', 'images'] }}
         fields.customer = {{ type = 'string', required = false }}
         fields.status = {{ type = 'number', required = false }}
         rule = [{{ name = 'errors', where = 'status > 0', value = 'mean(status >= 500)', above = 0.3 {options} }}]"
    );
    let flows = vec![
        requests("calm", 300, 200, 0..140_000, 700),
        Flow { seed: 1, records: 1, ..requests("calm", 300, 502, 20_000..130_000, 3_000) },
        requests("acme", 1, 200, 0..140_000, 20),
        Flow { seed: 1, records: 2_000, ..requests("acme", 1, 502, FAILURE_MS, 50) },
    ];
    let starts_ms = (40_000..125_000).step_by(370).enumerate();
    let episodes = starts_ms.flat_map(|(turn, at_ms)| absence(turn % SITES, at_ms)).collect();
    let rules = RuleSet::parse(&rules).unwrap().into();
    let plan = Plan { rules, flows, episodes, ..plan(1, SITES, FLOOD).0 };
    let outcome = run(&plan);
    assert_eq!(outcome.verdict.broken, [], "{options}");
    let mut pages = outcome.record.pages?;
    // A calm customer's errors may be all that the sites at hand have of it. The checker has judged those pages.
    pages.retain(|page| page.group.values().all(|name| name == "acme0"));
    let [fired, resolved] = &pages[..] else { return None };
    let since = |page: &promises::Page, ms| (page.at_ms - outcome.start_ms).saturating_sub(ms);
    Some([since(fired, FAILURE_MS.start), since(resolved, FAILURE_MS.end + 10_000)])
}

/// A silent site may make a page late, but never by a lease.
fn assert_pages_and_resolves(absence: fn(usize, u64) -> Vec<Episode>) {
    let waits = [
        ("", [3_000, 3_000]),
        (", for = '4s', keep_firing_for = '4s'", [7_000, 7_000]),
        (", for = '10s'", [10_000 + 2 * LEASE_MS, 2 * LEASE_MS]),
    ];
    let cases = ["", ", by = ['customer']"].map(|by| waits.map(|waits| (by, waits))).concat();
    let late = cases.into_par_iter().filter_map(|(by, (waits, deadlines_ms))| {
        let delays_ms = page_delays_ms(&format!("{by}{waits}"), absence);
        let is_in_time = delays_ms.is_some_and(|ms| (0..2).all(|nth| ms[nth] < deadlines_ms[nth] + LEASE_MS));
        (!is_in_time).then_some((by, waits, delays_ms))
    });
    assert_eq!(late.collect::<Vec<_>>(), []);
}

fn restart(site: usize, at_ms: u64, for_ms: u64) -> Episode {
    episode(at_ms, for_ms, Fault::Kill(Target::Site(site), Disk::Intact))
}

#[test]
fn a_failure_pages_and_resolves_during_a_rolling_restart() {
    assert_pages_and_resolves(|site, at_ms| vec![restart(site, at_ms, 4_000)]);
}

#[test]
fn so_it_does_if_each_restart_is_too_quick_for_the_site_to_be_missed() {
    assert_pages_and_resolves(|site, at_ms| vec![restart(site, at_ms, 500)]);
}

#[test]
fn so_it_does_if_the_sites_are_paused_in_turn() {
    assert_pages_and_resolves(|site, at_ms| vec![episode(at_ms, 4_000, Fault::Pause(Target::Site(site)))]);
}

#[test]
fn so_it_does_if_each_site_is_excused_for_its_restart() {
    assert_pages_and_resolves(|site, at_ms| {
        vec![episode(at_ms - 2_000, 12_000, Fault::Maintenance(site)), restart(site, at_ms, 4_000)]
    });
}

#[test]
fn the_first_20_fleets_whose_restarts_overlap_without_end_break_no_promise() {
    let generator = Generator { is_rolling: true, ..Generator::default() };
    (0..20).into_par_iter().for_each(|seed| {
        let (name, arguments) = (format!("{seed}-rolling"), format!("--seed {seed} --rolling"));
        assert_keeps_the_promises_or_is_known(&generator.draw(seed), &name, &arguments);
    });
}
