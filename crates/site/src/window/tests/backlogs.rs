//! Batches that are dated before their arrival.

use super::*;

const BY_KEY: &str = "by = ['key']";

/// The count of the only group, or of the whole, at each of some ticks that are 5 apart.
fn counts(site: &mut Site, seals: usize, mut each_tick: impl FnMut(&mut Site)) -> Vec<i128> {
    let mut counts = Vec::new();
    while counts.len() < seals {
        each_tick(site);
        let sealed = site.seal();
        let of_group = sealed.groups.first().map(|(_, table)| table.iter().map(|(.., sums)| sums[0]).sum());
        let count = if sealed.rules.rules()[0].is_keyed() { of_group } else { Some(sealed.sums[0]) };
        counts.extend(count);
    }
    counts
}

#[test]
fn a_backlog_fills_its_dip_and_is_no_surge_afterwards() {
    for by in ["", BY_KEY] {
        let mut site = Site::new(rules(&[("count()", 300, by)]));
        (0..300).for_each(|_| _ = (site.take("a", 1), site.seal()));
        (0..150).for_each(|_| _ = site.seal());
        (1..=150).rev().for_each(|age| site.take_aged("a", 1, age));
        let counts = counts(&mut site, if by.is_empty() { 400 } else { 30 }, |site| site.take("a", 1));
        assert!(counts.iter().all(|count| *count == 300), "{counts:?}");
    }
}

#[test]
fn a_backlog_leaves_the_window_when_its_own_time_does() {
    let mut site = Site::new(rules(&[("count()", 20, "")]));
    site.take_aged("a", 100, 15);
    assert_eq!(counts(&mut site, 7, |_| ()), [1, 1, 1, 1, 1, 0, 0]);
}

#[test]
fn a_rule_whose_window_is_shortened_counts_no_record_that_is_too_old_for_it() {
    let mut site = Site::new(rules(&[("mean(x)", 60, "")]));
    site.take_aged("a", 100, 30);
    (0..2).for_each(|_| site.take("a", 1));
    site.seal();
    site.window.install(rules(&[("mean(x)", 20, "")]), site.tick);
    assert_eq!(site.seal().sums[..], [2, 2]);
}

#[test]
fn a_window_that_is_lengthened_gets_a_batch_that_was_too_old_for_it_from_the_log() {
    for by in ["", BY_KEY] {
        let mut site = Site::new(rules(&[("count()", 20, by)]));
        site.take_aged("a", 1, 100);
        site.seal();
        site.window.install(rules(&[("count()", 600, by)]), site.tick);
        assert_eq!(site.seal().caveats(), [(0, Caveat::Filling)]);
        site.fill();
        assert_eq!(counts(&mut site, 1, |_| ()), [1]);
    }
}

#[test]
fn a_backlog_enters_a_window_with_an_offset_ahead_of_batches_that_came_before_it() {
    let mut site = Site::new(rules(&["", BY_KEY].map(|by| ("mean(x)[10s] offset 10s", 100, by))));
    site.take("a", 1);
    site.take_aged("a", 900, 150);
    let sealed = site.seal();
    assert_eq!(sealed.sums, [1, 900]);
    assert_eq!(sealed.spans, [Some(Span { first: 1, last: 2 }); 2]);
}

#[test]
fn a_silent_key_is_remembered_from_its_records_date() {
    let mut site = Site::new(rules(&[("count()", 50, "by = ['key']\nbelow = 1\nforget_after = '20s'")]));
    let start = site.tick;
    site.take_aged("silent", 1, 100);
    site.take_aged("forgotten", 1, 250);
    while site.tick < start + 300 {
        for (_, table) in site.seal().groups {
            assert_eq!(table.len(), usize::from(site.tick <= start + 150));
        }
    }
}

#[test]
fn a_source_that_always_trails_takes_about_the_room_of_one_that_does_not() {
    let saved_bytes = |age: u32| {
        let mut site = Site::new(rules(&[("mean(x)", 864_000, ""), ("mean(x)", 864_000, BY_KEY)]));
        for step in 0..6000 {
            site.take("fresh", 1);
            site.take_aged(&(step % 20).to_string(), 1, age);
            site.window.seal(site.tick, |_, _| true);
            site.tick = site.tick + 1;
        }
        postcard::to_allocvec(&site.window.save()).unwrap().len()
    };
    assert!(saved_bytes(1200) < 2 * saved_bytes(0), "{} and {}", saved_bytes(1200), saved_bytes(0));
}

#[test]
fn large_batches_of_one_earlier_date_add_up_and_leave_together() {
    let mut site = Site::new(rules(&[("mean(x)", 100, BY_KEY)]));
    site.take("fresh", 1);
    for position in 2..100 {
        let keys = Vec::from_iter((0..600).map(|nth| (nth * (1 + position % 3)).to_string()));
        let columns = vec![(0..600).collect(), vec![1_000; 600], vec![0; 600]];
        let batch =
            Batch { records: 600, columns, dictionaries: vec![keys.iter().collect()], ..Batch::default() };
        let pane = Pane::of(site.window.rules(), &batch).dated(Some(site.tick - 50));
        site.window.push_pane(site.tick, Span { first: position, last: position }, &pane);
        site.dates.push(site.tick - 50);
        site.log.push((site.tick, batch));
    }
    site.window.seal(site.tick, |_, _| true);
    site.tick = site.tick + 1;
    site.save_and_restore();
    let mut counts = counts(&mut site, 6, |_| ());
    counts.dedup();
    assert_eq!(counts, [1 + 98 * 600, 1]);
}
