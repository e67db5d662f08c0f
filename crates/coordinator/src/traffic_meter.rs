//! The traffic on this coordinator's links over the last minute.

use std::collections::VecDeque;
use std::time::Duration;

use safezone_net::link::Traffic;
use safezone_net::now;
use tokio::sync::watch;

use crate::json::LinkTraffic;

/// One reading each second.
const READINGS_MAX: usize = 61;

#[derive(Clone, Default)]
pub struct TrafficMeter(watch::Sender<VecDeque<LinkTraffic>>);

impl TrafficMeter {
    /// Runs for ever.
    pub async fn keep_reading(self, traffic: Traffic) {
        loop {
            self.0.send_modify(|readings| {
                readings.push_back(LinkTraffic {
                    ms: now().steady_ms,
                    messages: traffic.messages(),
                    bytes: traffic.bytes(),
                });
                readings.drain(..readings.len().saturating_sub(READINGS_MAX));
            });
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    }

    pub fn spent_lately(&self) -> LinkTraffic {
        let readings = self.0.borrow();
        let (Some(first), Some(last)) = (readings.front(), readings.back()) else {
            return LinkTraffic::default();
        };
        LinkTraffic {
            ms: last.ms - first.ms,
            messages: last.messages - first.messages,
            bytes: last.bytes - first.bytes,
        }
    }
}
