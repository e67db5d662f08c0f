//! The time by which a node judges certificates.

use std::ops::RangeInclusive;
use std::time::Duration;

use rustls::pki_types::UnixTime;
use rustls::time_provider::TimeProvider;

use crate::process::kept_time;

/// The later of the wall clock and the fleet's time. It therefore takes no certificate that has ended by either,
/// unless this node's own has ended by that one alone.
#[derive(Debug)]
pub(super) struct CertificateClock {
    /// When this node's own certificate is good. A time outside that is wrong if the other is within it.
    pub own_unix_s: RangeInclusive<i64>,
}

impl CertificateClock {
    pub fn now(&self) -> UnixTime {
        let unix_s = self.choose(UnixTime::now().as_secs(), kept_time().map(|it| it.unix_ms / 1000));
        UnixTime::since_unix_epoch(Duration::from_secs(unix_s))
    }

    fn choose(&self, wall_s: u64, kept_s: Option<u64>) -> u64 {
        let times = kept_s.into_iter().chain([wall_s]);
        times.filter(|s| self.own_unix_s.contains(&s.cast_signed())).max().unwrap_or(wall_s)
    }
}

impl TimeProvider for CertificateClock {
    fn current_time(&self) -> Option<UnixTime> {
        Some(self.now())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_clock_that_is_outside_the_nodes_own_certificate_gives_way_to_one_that_is_within() {
        let clock = CertificateClock { own_unix_s: 100..=200 };
        let cases = [(900, Some(150)), (5, Some(150)), (150, Some(900)), (150, Some(120)), (120, Some(150))];
        assert_eq!(cases.map(|(wall_s, kept_s)| clock.choose(wall_s, kept_s)), [150; 5]);
        assert_eq!([clock.choose(900, None), clock.choose(900, Some(901))], [900; 2]);
    }
}
