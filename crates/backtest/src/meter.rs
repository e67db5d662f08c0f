//! Messages and bytes, as the network would carry them.

use safezone_protocol::TICK_MS;
use safezone_simnet::{PACKET_OVERHEAD_BYTES, PACKET_PAYLOAD_BYTES, SiteTraffic, frame_bytes};

const WORST_SPAN_TICKS: usize = 100;

#[derive(Debug)]
pub(super) struct Meter {
    start_ms: u64,
    pub messages_per_tick: Vec<u64>,
    pub packets_per_tick: Vec<u64>,
    pub wire_bytes: u64,
    /// Those by the end of each tick.
    pub wire_bytes_by_tick: Vec<u64>,
    counted: SiteTraffic,
}

impl Meter {
    pub fn new(start_ms: u64) -> Self {
        let (messages_per_tick, packets_per_tick, wire_bytes, counted) = Default::default();
        Self {
            start_ms,
            messages_per_tick,
            packets_per_tick,
            wire_bytes,
            wire_bytes_by_tick: Vec::new(),
            counted,
        }
    }

    /// Counts one message at the instant it is sent.
    pub fn count(&mut self, now_ms: u64, payload_bytes: usize) {
        let tick = ((now_ms - self.start_ms) / TICK_MS) as usize;
        self.messages_per_tick.resize(self.messages_per_tick.len().max(tick + 1), 0);
        self.messages_per_tick[tick] += 1;
        self.wire_bytes += wire_bytes(payload_bytes) as u64;
    }

    /// Counts a tick's packets, and the bytes that TCP sent again in it, from the network's totals at its end.
    pub fn end_tick(&mut self, total: SiteTraffic) {
        let before = std::mem::replace(&mut self.counted, total);
        self.packets_per_tick.push(total.packets - before.packets);
        self.wire_bytes += total.resent_bytes - before.resent_bytes;
        self.wire_bytes_by_tick.push(self.wire_bytes);
    }

    pub fn worst_10s_messages(&self) -> u64 {
        let span = WORST_SPAN_TICKS.min(self.messages_per_tick.len()).max(1);
        self.messages_per_tick.windows(span).map(|ticks| ticks.iter().sum()).max().unwrap_or(0)
    }
}

pub(super) fn wire_bytes(payload_bytes: usize) -> usize {
    let frame_bytes = frame_bytes(payload_bytes);
    frame_bytes + frame_bytes.div_ceil(PACKET_PAYLOAD_BYTES) * PACKET_OVERHEAD_BYTES
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_message_pays_for_its_length_and_for_each_packet() {
        assert_eq!(wire_bytes(127), 1 + 127 + 126);
        assert_eq!(wire_bytes(1_398), 1_400 + 126);
        assert_eq!(wire_bytes(1_399), 1_401 + 2 * 126);
    }

    #[test]
    fn the_worst_ten_seconds_may_start_at_any_tick() {
        let mut meter = Meter::new(0);
        [0, 9_000, 11_000, 18_900, 19_000].into_iter().for_each(|now_ms| meter.count(now_ms, 1));
        assert_eq!(meter.worst_10s_messages(), 3);
    }
}
