//! A site that is sent records which it cannot read.

use safezone_protocol::SealedTick;

use super::{MEAN_OF_X, MINUTE_MS, Site};
use crate::lock;

/// Runs for some seconds, in each of which so many records are accepted and rejected.
fn run(site: &mut Site, seconds: u64, accepted: u64, rejected: u64) -> SealedTick {
    let second = |_| {
        site.pass(900);
        let (mut sealed, shared) = (site.try_seal().unwrap(), &site.writer.shared);
        shared.metrics.records_accepted.inc_by(accepted);
        shared.metrics.records_rejected.inc_by(rejected);
        let now = lock(&shared.core).now();
        lock(&shared.intake).mark(now, &shared.metrics, &mut sealed);
        sealed
    };
    (0..seconds).map(second).reduce(|_, later| later).unwrap()
}

#[test]
fn rejected_records_stay_recent_for_five_minutes_however_often_the_site_restarts() {
    let mut site = Site::new(MEAN_OF_X);
    run(&mut site, 1, 100, 7);
    for rejected in [7, 7, 0] {
        run(&mut site, 1, 0, 0);
        site.pass(2 * MINUTE_MS);
        site.restart();
        assert_eq!(run(&mut site, 1, 0, 0).input.recent.rejected, rejected);
    }
}
