//! The time by which a node judges certificates.

use std::ops::RangeInclusive;
use std::time::Duration;

use rustls::pki_types::UnixTime;
use rustls::time_provider::TimeProvider;

use crate::process::kept_time;

/// The later of the wall clock and the fleet's time. It therefore takes no certificate that has ended by either.
#[derive(Debug)]
pub(super) struct CertificateClock {
    /// When this node's own certificate is good. A fleet's time outside that is a wrong guess, which only a link can correct.
    pub own_unix_s: RangeInclusive<i64>,
}

impl CertificateClock {
    pub fn now(&self) -> UnixTime {
        let kept_s =
            kept_time().map(|it| it.unix_ms / 1000).filter(|s| self.own_unix_s.contains(&s.cast_signed()));
        UnixTime::now().max(UnixTime::since_unix_epoch(Duration::from_secs(kept_s.unwrap_or(0))))
    }
}

impl TimeProvider for CertificateClock {
    fn current_time(&self) -> Option<UnixTime> {
        Some(self.now())
    }
}
