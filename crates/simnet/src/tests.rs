//! The model against what Linux is documented and measured to do, on a path with a round trip of 60 ms.

use std::collections::BTreeMap;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::*;

const SITE: Node = Node::Site(0);
const COORDINATOR: Node = Node::Coordinator(0);
/// With its frame, a message of this size fills a packet.
const FULL: usize = PACKET_PAYLOAD_BYTES - 2;

struct Clock {
    now_ms: u64,
    rng: SmallRng,
    events: BTreeMap<(u64, u64), NetworkEvent>,
    wakes: u64,
    /// When each message came out, and its size. The end of a connection has none.
    delivered: Vec<(u64, Option<usize>)>,
}

impl Agenda for Clock {
    fn now_ms(&self) -> u64 {
        self.now_ms
    }

    fn rng(&mut self) -> &mut SmallRng {
        &mut self.rng
    }

    fn wake(&mut self, ms: u64, event: NetworkEvent) {
        self.wakes += 1;
        self.events.insert((ms.max(self.now_ms), self.wakes), event);
    }

    fn deliver(&mut self, ms: u64, _: Node, _: Socket, segment: Segment) {
        self.delivered.push((ms, if let Segment::Data(bytes) = segment { Some(bytes.len()) } else { None }));
    }
}

struct Bench {
    network: Network,
    clock: Clock,
    socket: Socket,
}

impl Bench {
    fn new(links: Links) -> Self {
        let (site_round_trip_ms, peer_loss) = (60..=60, Loss::NONE);
        let mut network = Network::new(Paths {
            site_round_trip_ms,
            peer_round_trip_ms: 0,
            peer_loss,
            links,
            has_jitter: false,
        });
        let (now_ms, events, wakes, delivered) = Default::default();
        let clock = Clock { now_ms, rng: SmallRng::seed_from_u64(1), events, wakes, delivered };
        Self { socket: network.connect(SITE, COORDINATOR, 30), network, clock }
    }

    fn send(&mut self, bytes: usize) {
        self.network.send(&mut self.clock, self.socket, Segment::Data(vec![0; bytes]));
    }

    fn block(&mut self, from: Node, to: Node) {
        self.network.walls.insert(0, vec![Wall { from: [from].into(), to: [to].into() }]);
    }

    fn send_and_lose(&mut self, bytes: usize) {
        self.block(SITE, COORDINATOR);
        self.send(bytes);
        self.network.walls.clear();
    }

    fn run_until(&mut self, until_ms: u64) {
        while let Some(next) = self.clock.events.first_entry().filter(|next| next.key().0 <= until_ms) {
            self.clock.now_ms = next.key().0;
            let event = next.remove();
            self.network.handle(&mut self.clock, event);
        }
        self.clock.now_ms = until_ms;
    }

    /// When each message comes out, once nothing is left to happen.
    fn arrivals_ms(&mut self) -> Vec<u64> {
        self.run_until(self.clock.now_ms + 1_000_000);
        assert!(self.clock.events.is_empty(), "the network never came to rest");
        self.clock.delivered.drain(..).map(|(ms, bytes)| bytes.map_or(u64::MAX, |_| ms)).collect()
    }
}

#[test]
fn a_lone_packet_that_arrives_costs_one_event() {
    let mut bench = Bench::new(Links::default());
    bench.send(FULL);
    assert_eq!(bench.arrivals_ms(), [30]);
    assert_eq!((bench.clock.wakes, bench.network.site_traffic().packets), (1, 1));
}

/// Linux was measured at 313 and 135 ms.
#[test]
fn a_lone_lost_packet_waits_for_a_round_trip_and_the_least_timeout() {
    for (rto_min_ms, arrival_ms) in [(200, 290), (20, 110)] {
        let mut bench = Bench::new(Links { rto_min_ms, ..Links::default() });
        bench.send_and_lose(99);
        assert_eq!(bench.arrivals_ms(), [arrival_ms]);
        assert_eq!(bench.network.site_traffic(), SiteTraffic { packets: 2, bytes: 452, resent_bytes: 226 });
    }
}

/// Linux was measured at 113 ms.
#[test]
fn a_later_packet_reveals_a_loss_and_waits_behind_it() {
    let mut bench = Bench::new(Links::default());
    bench.send_and_lose(99);
    bench.send(0);
    assert_eq!(bench.arrivals_ms(), [105, 105]);
}

#[test]
fn a_lost_tail_is_probed_after_two_round_trips() {
    let mut bench = Bench::new(Links::default());
    bench.send_and_lose(FULL);
    bench.send_and_lose(FULL);
    // The probe is the second packet, and its acknowledgement reveals the loss of the first.
    assert_eq!(bench.arrivals_ms(), [122 + 60 + 30; 2]);
}

#[test]
fn timeouts_double_until_the_sender_gives_up() {
    for (heals_ms, expected) in [(300, (550, Some(9))), (600, (1070, Some(9))), (1100, (2000, None))] {
        let mut bench = Bench::new(Links::default());
        bench.block(SITE, COORDINATOR);
        bench.send(9);
        bench.run_until(heals_ms);
        bench.network.walls.clear();
        bench.run_until(10_000);
        assert_eq!(bench.clock.delivered, [expected]);
    }
}

#[test]
fn a_sender_that_hears_nothing_back_gives_up_although_its_data_arrived() {
    let mut bench = Bench::new(Links::default());
    bench.block(COORDINATOR, SITE);
    bench.send(9);
    bench.run_until(10_000);
    assert_eq!(bench.clock.delivered, [(30, Some(9)), (2000, None)]);
    assert!(bench.network.is_half_open(bench.socket.other()));
}

/// RFC 5681, section 3.1.
#[test]
fn after_a_timeout_the_window_doubles_from_one_packet_even_if_all_that_is_sent_was_lost() {
    let mut bench = Bench::new(Links::default());
    bench.block(SITE, COORDINATOR);
    bench.send(7 * PACKET_PAYLOAD_BYTES - 2);
    bench.run_until(200);
    bench.network.walls.clear();
    // The probe is lost too, and the timeout follows it. Then come windows of 1, 2 and 4 packets.
    assert_eq!(bench.arrivals_ms(), [122 + 260 + 2 * 60 + 30]);
}

#[test]
fn bulk_starts_slowly_and_under_cubic_does_so_again_after_an_idle_spell() {
    for (congestion, again_ms) in [(Congestion::Cubic, 150), (Congestion::Bbr, 30)] {
        let mut bench = Bench::new(Links { congestion, ..Links::default() });
        // These are windows of 10, 20 and 40 packets.
        bench.send(69 * PACKET_PAYLOAD_BYTES);
        assert_eq!(bench.arrivals_ms(), [150]);
        let sent_ms = bench.clock.now_ms;
        bench.send(69 * PACKET_PAYLOAD_BYTES);
        assert_eq!(bench.arrivals_ms(), [sent_ms + again_ms]);
    }
}

#[test]
fn random_loss_holds_cubic_to_the_rate_of_the_mathis_formula_but_not_bbr() {
    let packets_per_round = |congestion| {
        let mut bench = Bench::new(Links { site_loss: Loss::percent(1), congestion, ..Links::default() });
        bench.send(10_000 * PACKET_PAYLOAD_BYTES);
        10_000 * 60 / bench.arrivals_ms()[0]
    };
    // A window that falls by 30% and regains a packet a round trip averages 1.68 / sqrt(loss) packets.
    assert!((12..=20).contains(&packets_per_round(Congestion::Cubic)));
    assert!(packets_per_round(Congestion::Bbr) > 200);
}

#[test]
fn a_coordinator_takes_in_no_more_than_its_line_carries() {
    for congestion in [Congestion::Cubic, Congestion::Bbr] {
        let mut bench = Bench::new(Links { intake_kbit_s: Some(50_000), congestion, ..Links::default() });
        for site in 0..100 {
            bench.socket = bench.network.connect(Node::Site(site), COORDINATOR, 10 + site as u64);
            bench.send(50_000);
        }
        // With what packets add, those 5 MB take 0.87 s of the line.
        let arrivals_ms = bench.arrivals_ms();
        assert!(arrivals_ms.len() == 100 && (870..2000).contains(&arrivals_ms[99]), "{arrivals_ms:?}");
        assert!(bench.network.site_traffic().resent_bytes > 0);
        assert_eq!(bench.network.full_spells().len(), 1);
    }
}

#[test]
fn a_small_message_waits_until_the_coordinator_has_read_the_bulk_of_another_site() {
    let mut bench = Bench::new(Links { reading_kbit_s: Some(80), ..Links::default() });
    bench.send(998);
    bench.socket = bench.network.connect(Node::Site(1), COORDINATOR, 40);
    bench.send(9);
    assert_eq!(bench.arrivals_ms(), [130, 131]);
    assert_eq!(bench.network.full_spells().len(), 1);
}

#[test]
fn a_machine_sends_no_faster_than_its_line() {
    let mut bench = Bench::new(Links { line_kbit_s: Some(1526 * 8 / 2), ..Links::default() });
    (0..3).for_each(|_| bench.send(FULL));
    assert_eq!(bench.arrivals_ms(), [32, 34, 36]);
}

#[test]
fn every_message_comes_out_once_and_in_order_under_heavy_loss() {
    for congestion in [Congestion::Cubic, Congestion::Bbr] {
        let mut bench = Bench::new(Links { site_loss: Loss::percent(5), congestion, ..Links::default() });
        let mut sizes = Vec::new();
        for _ in 0..2000 {
            let (scale, pause_ms) =
                (bench.clock.rng.random_range(0..15), bench.clock.rng.random_range(0..300));
            sizes.push(Some(1 << scale));
            bench.send(1 << scale);
            bench.run_until(bench.clock.now_ms + pause_ms);
        }
        bench.run_until(bench.clock.now_ms + 100_000);
        assert_eq!(bench.clock.delivered.iter().map(|(_, bytes)| *bytes).collect::<Vec<_>>(), sizes);
    }
}

#[test]
fn a_loss_is_read_and_written_as_a_percentage() {
    for text in ["0%", "0.5%", "1%"] {
        assert_eq!(text.parse::<Loss>().unwrap().to_string(), text);
    }
    assert!(["1", "-1%", "100%", "NaN%"].iter().all(|text| text.parse::<Loss>().is_err()));
}
