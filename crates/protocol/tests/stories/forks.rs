//! A copy of the store that has been made another fleet's.

use std::sync::Arc;

use safezone_protocol::store::Stored;
use safezone_protocol::{Epoch, FleetId, Recall, Recollection, Term};

use crate::stage::Stage;

fn claim(stored: &mut Stored, recall: &Recall) -> bool {
    stored.term.0 += 10;
    stored.prepare_claim(stored.term, recall)
}

#[test]
fn sites_that_are_copies_of_the_originals_never_give_a_fork_its_id_and_do_give_it_to_a_lost_store() {
    let original = Stage::settled(1).back_up();
    let (first, second) = (original.generation().fleet, FleetId(77));
    let (mut fork, mut lost) = (original.clone(), original);
    claim(&mut fork, &Recall { unused_id: second, is_fork: true, ..Recall::default() });
    Arc::make_mut(&mut lost.lineage).generation.fleet = second;
    for _ in 0..2 {
        let epoch = Epoch::start_of(Term(fork.term.0 + 1));
        let recollections = vec![Recollection { fleet: first, epoch, edition: None }];
        let recall = Recall { recollections, ..Recall::default() };
        assert!(claim(&mut fork, &recall) && claim(&mut lost, &recall));
        assert_eq!([&fork, &lost].map(|it| it.generation().fleet), [second, first]);
    }
}
