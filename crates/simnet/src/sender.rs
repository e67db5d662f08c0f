//! The sending half of TCP: which packet goes when, and when it goes again.
//!
//! Losses are found as in RFC 8985, which Linux follows: by a later packet that arrives, by a probe when the last
//! packets go unanswered, or else by a timeout.
//!
//! Most packets are alone and arrive, and should cost the simulation one event. So acknowledgements wait here with
//! the time at which they come, and are read when the sender next has something to do. It asks to be woken only
//! while data waits for the window, or after [`Sender::note_loss`].

use std::collections::VecDeque;

use crate::PACKET_PAYLOAD_BYTES;
use crate::congestion::{Congestion, Delivery, Window};

/// The daemons end a link once a write has gone unacknowledged for this long.
const USER_TIMEOUT_MS: u64 = 2000;
/// Linux backs off no further than this.
pub(crate) const RTO_MAX_MS: u64 = 120_000;
/// What Linux adds to two round trips before it probes, if several packets are out.
const PROBE_SLACK_MS: u64 = 2;
/// Once this many later packets have arrived, a hole is not taken for reordering.
const DUPLICATE_ACKS: u64 = 3;
const NEVER: u64 = u64::MAX;

/// One transmission of some bytes of the stream.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Packet {
    /// The place in the stream of its first byte.
    pub start: u64,
    pub bytes: usize,
    pub is_resent: bool,
    /// Counts transmissions.
    serial: u64,
    sent_ms: u64,
    /// How many packets had been acknowledged when it was sent.
    delivered: u64,
}

impl Packet {
    pub fn end(&self) -> u64 {
        self.start + self.bytes as u64
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Fate {
    Out,
    Lost,
    Acknowledged,
}

/// A packet that is not yet acknowledged together with all before it.
struct Kept {
    latest: Packet,
    first_sent_ms: u64,
    fate: Fate,
}

pub(crate) struct Sender {
    /// Places in the stream: the end of what has been written, and of what has been sent.
    written: u64,
    sent: u64,
    kept: VecDeque<Kept>,
    /// How many of those are [`Fate::Out`], and how many [`Fate::Lost`].
    out: u64,
    lost: u64,
    /// Packets that have arrived, each with when the sender will know.
    acks: VecDeque<(Packet, u64)>,
    /// The serial and the round trip of the latest transmission that is known to have arrived.
    newest: (u64, u64),
    transmissions: u64,
    delivered: u64,
    window: Window,
    /// Whether the window was full when the latest packet was sent.
    is_window_full: bool,
    /// Places in the stream: until these are acknowledged, it is repairing a loss, and it keeps its timers.
    recovery_end: u64,
    watch_end: u64,
    /// Whether the next packet may go although the window is full.
    is_urgent: bool,
    has_probed: bool,
    timeouts: u32,
    /// When the retransmission timer was started, the oldest packet last acknowledged, and a packet last sent.
    timer_from_ms: u64,
    progress_ms: u64,
    last_sent_ms: u64,
    path_round_trip_ms: u64,
    /// Eight times the smoothed round trip.
    smoothed_8_ms: u64,
    rto_min_ms: u64,
}

impl Sender {
    pub fn new(round_trip_ms: u64, congestion: Congestion, rto_min_ms: u64) -> Self {
        Self {
            written: 0,
            sent: 0,
            kept: VecDeque::new(),
            out: 0,
            lost: 0,
            acks: VecDeque::new(),
            newest: (0, 0),
            transmissions: 0,
            delivered: 0,
            window: Window::new(congestion),
            is_window_full: false,
            recovery_end: 0,
            watch_end: 0,
            is_urgent: false,
            has_probed: false,
            timeouts: 0,
            timer_from_ms: 0,
            progress_ms: 0,
            last_sent_ms: 0,
            path_round_trip_ms: round_trip_ms.max(1),
            smoothed_8_ms: 8 * round_trip_ms,
            rto_min_ms,
        }
    }

    /// Adds bytes to the stream, and gives the place where they end.
    pub fn write(&mut self, bytes: usize) -> u64 {
        self.written += bytes as u64;
        self.written
    }

    /// A packet has arrived. If its acknowledgement is lost, the next one stands for both.
    pub fn note_arrival(&mut self, packet: Packet, heard_ms: Option<u64>) {
        match heard_ms {
            Some(heard_ms) => {
                self.acks.iter_mut().rev().take_while(|ack| ack.1 == NEVER).for_each(|ack| ack.1 = heard_ms);
            }
            None => self.note_loss(),
        }
        self.acks.push_back((packet, heard_ms.unwrap_or(NEVER)));
    }

    /// The network has lost a packet or an acknowledgement. The sender must still find that out for itself.
    pub fn note_loss(&mut self) {
        self.watch_end = self.sent;
    }

    /// Takes the acknowledgements that have come, and acts on its timers. False if it gives the connection up.
    pub fn advance(&mut self, now_ms: u64) -> bool {
        while let Some((packet, at_ms)) = self.acks.pop_front_if(|(_, at_ms)| *at_ms <= now_ms) {
            self.acknowledge(packet, at_ms);
        }
        if !self.is_watching() {
            return true;
        }
        self.find_losses(now_ms);
        if self.timer_ms() <= now_ms {
            self.time_out(now_ms);
        }
        now_ms < self.give_up_ms()
    }

    /// The next packet that the window allows: what was lost, and then what is new.
    pub fn poll_packet(&mut self, now_ms: u64) -> Option<Packet> {
        if !std::mem::take(&mut self.is_urgent) && self.out >= self.window.packets() {
            return None;
        }
        let waiting = usize::try_from(self.written - self.sent).unwrap_or(usize::MAX);
        let mut packet = Packet {
            start: self.sent,
            bytes: waiting.min(PACKET_PAYLOAD_BYTES),
            is_resent: self.lost > 0,
            serial: self.transmissions + 1,
            sent_ms: now_ms,
            delivered: self.delivered,
        };
        if packet.is_resent {
            let kept = self.kept.iter_mut().find(|kept| kept.fate == Fate::Lost).expect("they are counted");
            (packet.start, packet.bytes) = (kept.latest.start, kept.latest.bytes);
            (kept.latest, kept.fate, self.lost) = (packet, Fate::Out, self.lost - 1);
        } else if waiting > 0 {
            if self.kept.is_empty() {
                self.window.handle_idle((now_ms - self.last_sent_ms) / self.timeout_ms());
                self.timer_from_ms = now_ms;
            }
            self.kept.push_back(Kept { latest: packet, first_sent_ms: now_ms, fate: Fate::Out });
            self.sent = packet.end();
        } else {
            return None;
        }
        (self.out, self.transmissions, self.last_sent_ms) = (self.out + 1, packet.serial, now_ms);
        self.is_window_full = self.out >= self.window.packets();
        Some(packet)
    }

    /// When it must next be advanced, if ever.
    pub fn poll_wake(&self) -> Option<u64> {
        let ack_ms = self.acks.front().map_or(NEVER, |ack| ack.1);
        let wake_ms = if self.is_watching() {
            let suspect_ms = self.kept.iter().filter_map(|kept| self.lost_at_ms(kept)).min();
            ack_ms.min(suspect_ms.unwrap_or(NEVER)).min(self.timer_ms()).min(self.give_up_ms())
        } else if self.sent < self.written {
            ack_ms
        } else {
            NEVER
        };
        (wake_ms != NEVER).then_some(wake_ms)
    }

    fn acknowledge(&mut self, packet: Packet, at_ms: u64) {
        let Ok(index) = self.kept.binary_search_by_key(&packet.start, |kept| kept.latest.start) else {
            return;
        };
        match std::mem::replace(&mut self.kept[index].fate, Fate::Acknowledged) {
            Fate::Out => self.out -= 1,
            Fate::Lost => self.lost -= 1,
            Fate::Acknowledged => return,
        }
        let round_trip_ms = at_ms - packet.sent_ms;
        // A packet that was sent twice says nothing of the round trip (Karn's rule).
        if !self.kept[index].latest.is_resent {
            self.smoothed_8_ms = self.smoothed_8_ms - self.smoothed_8_ms / 8 + round_trip_ms;
        }
        self.newest = self.newest.max((packet.serial, round_trip_ms));
        self.delivered += 1;
        self.window.handle_delivery(&Delivery {
            at_ms,
            packets_per_round: (self.delivered - packet.delivered) * self.path_round_trip_ms
                / round_trip_ms.max(self.path_round_trip_ms),
            round_trip_ms: self.path_round_trip_ms,
            is_window_full: self.is_window_full,
            is_recovering: self.is_recovering(),
        });
        while self.kept.pop_front_if(|kept| kept.fate == Fate::Acknowledged).is_some() {
            (self.timer_from_ms, self.progress_ms, self.timeouts, self.has_probed) = (at_ms, at_ms, 0, false);
        }
    }

    fn find_losses(&mut self, now_ms: u64) {
        for index in 0..self.kept.len() {
            if self.lost_at_ms(&self.kept[index]).is_some_and(|lost_ms| lost_ms <= now_ms) {
                self.give_for_lost(index);
                self.is_urgent |= index == 0;
                self.timer_from_ms = if index == 0 { now_ms } else { self.timer_from_ms };
                self.begin_recovery();
            }
        }
    }

    /// When a packet counts as lost, if a later one has arrived. It may only have been overtaken.
    fn lost_at_ms(&self, kept: &Kept) -> Option<u64> {
        let ((serial, round_trip_ms), arrived) = (self.newest, self.kept.len() as u64 - self.out - self.lost);
        let is_sure = self.is_recovering() || arrived >= DUPLICATE_ACKS;
        let reordering_ms = if is_sure { 0 } else { self.path_round_trip_ms / 4 };
        (kept.fate == Fate::Out && kept.latest.serial < serial)
            .then(|| kept.latest.sent_ms + round_trip_ms + reordering_ms)
    }

    /// The first silence sends the last packet again, as a probe. The next takes all of them for lost.
    fn time_out(&mut self, now_ms: u64) {
        if self.may_probe() {
            self.give_for_lost(self.kept.len() - 1);
            self.has_probed = true;
        } else {
            (0..self.kept.len()).for_each(|index| self.give_for_lost(index));
            self.begin_recovery();
            self.window.handle_timeout();
            self.timeouts += 1;
        }
        (self.timer_from_ms, self.is_urgent) = (now_ms, self.lost > 0);
    }

    fn give_for_lost(&mut self, index: usize) {
        if self.kept[index].fate == Fate::Out {
            (self.kept[index].fate, self.out, self.lost) = (Fate::Lost, self.out - 1, self.lost + 1);
        }
    }

    fn begin_recovery(&mut self) {
        if !self.is_recovering() {
            self.recovery_end = self.sent;
            self.window.handle_loss();
        }
    }

    fn timer_ms(&self) -> u64 {
        let timeout_ms = self.timer_from_ms + (self.timeout_ms() << self.timeouts.min(16)).min(RTO_MAX_MS);
        // The receiver may be delaying its acknowledgement of a lone packet, so no early probe is sent for one.
        if self.may_probe() && self.kept.len() > 1 {
            let probe_from_ms = self.last_sent_ms.max(self.timer_from_ms);
            timeout_ms.min(probe_from_ms + self.smoothed_8_ms / 4 + PROBE_SLACK_MS)
        } else {
            timeout_ms
        }
    }

    fn timeout_ms(&self) -> u64 {
        (self.smoothed_8_ms / 8 + self.rto_min_ms).max(1)
    }

    fn give_up_ms(&self) -> u64 {
        self.kept.front().map_or(NEVER, |oldest| oldest.first_sent_ms.max(self.progress_ms) + USER_TIMEOUT_MS)
    }

    fn may_probe(&self) -> bool {
        !self.has_probed && !self.is_recovering() && self.out == self.kept.len() as u64
    }

    fn is_recovering(&self) -> bool {
        self.kept.front().is_some_and(|oldest| oldest.latest.start < self.recovery_end)
    }

    fn is_watching(&self) -> bool {
        self.kept.front().is_some_and(|oldest| oldest.latest.start < self.watch_end.max(self.recovery_end))
    }
}
