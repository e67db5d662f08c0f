//! While the data stand still, no page opens or ends.

use super::wrong_or_late::{find, sound};
use super::*;
use crate::promises::{Page, Promise};

fn draw(seed: u64) -> Plan {
    Generator { is_still: true, ..Generator::default() }.draw(seed)
}

#[test]
fn the_first_8_fleets_whose_data_stand_still_break_no_promise() {
    (0..8).into_par_iter().for_each(|seed| {
        let (name, arguments) = (format!("{seed}-still"), format!("--seed {seed} --still"));
        let verdict = assert_keeps_the_promises_or_is_known(&draw(seed), &name, &arguments);
        assert!(verdict.counts.still_alerts > 0, "the data of seed {seed} did not stand still");
    });
}

#[test]
fn a_page_that_ends_and_opens_again_is_wrong() {
    let mut record = sound(&Plan { episodes: Vec::new(), ..draw(0) });
    let (at_ms, pages) = (record.until_ms - 5000, record.pages.as_mut().unwrap());
    let stays = |page: &&Page| pages.iter().all(|it| it.is_firing || it.labels != page.labels);
    let mut open = pages.iter().filter(stays).cloned().collect::<Vec<_>>();
    pages.extend(open.iter().map(|page| Page { at_ms, is_firing: false, ..page.clone() }));
    open.iter_mut().for_each(|page| drop(page.labels.insert("incident".into(), "new".into())));
    pages.extend(open.into_iter().map(|page| Page { at_ms, ..page }));
    pages.sort_by_key(|page| (page.at_ms, page.epoch));
    let verdict = promises::check(&record);
    find(&verdict, Promise::NoneEndsWhileStill, Severity::Wrong);
    find(&verdict, Promise::NoneOpensWhileStill, Severity::Wrong);
}
