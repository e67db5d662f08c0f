//! The times in which no coordinator could vouch for any status.
//!
//! The history cannot show them: nobody was there to write a change, and the next leader may restate the same status.
//! So each replica notes when it holds a read lease, and the leader keeps what they all know in the store.

use safezone_protocol::timing::PROMISE_MS;
use tokio::sync::watch;

use crate::json::Outage;

const OUTAGES_MAX: usize = 100;

/// The spans of Unix time with a read lease, oldest first. They are over 3 s apart, as a shorter gap can hide no alert.
#[derive(Clone, Default)]
pub struct Outages(watch::Sender<Vec<(u64, u64)>>);

impl Outages {
    /// The latest ones, oldest first, for a caller that holds a read lease at `now_ms`.
    pub fn until(&self, now_ms: u64) -> Vec<Outage> {
        self.add([(now_ms, now_ms)]);
        let between = |pair: &[(u64, u64)]| Outage { from_unix_ms: pair[0].1, to_unix_ms: pair[1].0 };
        // A leader whose clock was ahead has noted a time that is yet to come.
        self.0.borrow().windows(2).map(between).filter(|outage| outage.to_unix_ms <= now_ms).collect()
    }

    pub fn spans(&self) -> Vec<(u64, u64)> {
        self.0.borrow().clone()
    }

    pub fn add(&self, more: impl IntoIterator<Item = (u64, u64)>) {
        self.0.send_modify(|spans| {
            spans.extend(more);
            spans.sort_unstable();
            spans.dedup_by(|later, earlier| {
                let joins = later.0 <= earlier.1.saturating_add(PROMISE_MS);
                if joins {
                    earlier.1 = earlier.1.max(later.1);
                }
                joins
            });
            spans.drain(..spans.len().saturating_sub(OUTAGES_MAX + 1));
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_failover_is_no_outage_and_nor_is_a_time_that_another_replica_saw() {
        let outages = Outages::default();
        outages.add([(0, 10_000), (11_000, 20_000), (40_000, 50_000)]);
        let gap = |from_unix_ms, to_unix_ms| Outage { from_unix_ms, to_unix_ms };
        assert_eq!(outages.until(60_000), [gap(20_000, 40_000), gap(50_000, 60_000)]);
        outages.add([(15_000, 45_000)]);
        assert_eq!(outages.until(61_000), [gap(50_000, 60_000)]);
    }

    #[test]
    fn a_clock_that_was_ahead_leaves_no_outage_in_the_future() {
        let outages = Outages::default();
        outages.add([(0, 10_000), (900_000, 910_000)]);
        assert_eq!(outages.until(11_000), []);
    }
}
