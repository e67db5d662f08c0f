//! What a store that begins anew, empty or as a fork, takes over from an earlier one.

use safezone_protocol::{Epoch, FleetId, Recall, Recollection, Term};

use crate::stage::{START_MS, Stage};

#[test]
fn epochs_rise_when_the_store_is_lost_beside_a_term_that_is_ahead_and_no_site_can_be_reached() {
    for away_ms in [5_000, 70_000] {
        let mut stage = Stage::new(3);
        let empty = stage.back_up();
        stage.run(5_000);
        let mut ahead = stage.back_up();
        ahead.term = Term(START_MS / 1_000 + 40);
        stage.restore(ahead);
        stage.run(5_000);

        stage.cut_off = (0..3).flat_map(|site| (0..3).map(move |id| (site, id))).collect();
        stage.restore(empty);
        let before = stage.changes.len();
        stage.run(away_ms);
        assert_eq!(stage.changes.len() > before, away_ms > 60_000);
        stage.cut_off.clear();
        (0..3).for_each(|site| stage.redial(site));
        stage.run(3_000);
        assert!(stage.changes.len() > before && stage.read(|_| Some(())).is_some());
        assert!(stage.changes.is_sorted_by(|a, b| a.epoch < b.epoch), "after {away_ms} ms");
    }
}

#[test]
fn a_fork_keeps_its_own_id_although_its_sites_remember_later_epochs_of_the_original() {
    let mut store = Stage::settled(1).back_up();
    let (original, term) = (store.generation().fleet, store.term);
    store.prepare_claim(
        Term(term.0 + 1),
        &Recall { unused_id: FleetId(77), is_fork: true, ..Recall::default() },
    );
    let later = Recollection { fleet: original, epoch: Epoch::start_of(Term(term.0 + 5)), edition: None };
    assert!(
        store.prepare_claim(Term(term.0 + 9), &Recall { recollections: vec![later], ..Recall::default() })
    );
    assert_eq!(store.generation().fleet, FleetId(77));
}
