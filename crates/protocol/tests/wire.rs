//! The codec remembers earlier messages, so it is tested on sequences.

use proptest::prelude::*;
use safezone_protocol::clock::{Clock, SiteClock};
use safezone_protocol::message::{FromSite, Process, Report, Sample};
use safezone_protocol::wire::Codec;
use safezone_protocol::{CoordinatorId, InputHealth, LogId, Now, Span, Term, Tick};

fn report(number: u64, rule: usize, sums: Vec<i128>) -> Report {
    let span = Some(Span { first: number / 2, last: number });
    Report {
        process: Process { incarnation: 99, boot_tick: Tick(7), boot_position: 0, lost_through: Tick(0) },
        term: Term(1_800_000_000),
        rules_digest: u64::MAX,
        through: Tick(number),
        log: LogId(0x9f2c),
        position: number,
        input: InputHealth { rejected: number, late: number / 3, unreadable: !number, idle_ticks: 4 },
        caveats: Vec::new(),
        samples: vec![Sample { rule, tick: Tick(number), span, sums, caveat: None, promise: None }],
        keyed: Vec::new(),
        standing: None,
    }
}

proptest! {
    #[test]
    fn any_sequence_of_reports_arrives_unchanged(
        parts in prop::collection::vec((any::<u64>(), 0..3usize, prop::collection::vec(any::<i128>(), 0..4)), 1..20)
    ) {
        let (mut sender, mut receiver) = (Codec::default(), Codec::<Report>::default());
        for (number, rule, sums) in parts {
            let (report, mut bytes) = (report(number, rule, sums), Vec::new());
            sender.encode(&report, &mut bytes);
            prop_assert_eq!(receiver.decode(&bytes).unwrap(), report);
        }
    }
}

#[test]
fn sums_that_barely_moved_take_a_byte_each() {
    let (mut codec, mut bytes) = (Codec::default(), Vec::new());
    codec.encode(&report(18_000_000_000, 0, vec![1 << 80; 30]), &mut bytes);
    bytes.clear();
    codec.encode(&report(18_000_000_015, 0, vec![(1 << 80) + 50; 30]), &mut bytes);
    assert!(bytes.len() < 30 + 26, "{} bytes", bytes.len());
}

#[test]
fn keeping_time_costs_a_heartbeat_two_bytes() {
    let (mut clock, heartbeats) = (SiteClock::set(Clock::new(1_800_000_000_000)), 70);
    let (mut bare_codec, mut codec, mut bare, mut wrapped) =
        (Codec::default(), Codec::default(), vec![], vec![]);
    for steady_ms in (0..heartbeats).map(|nth| 5_000_000 + 9000 * nth) {
        let machine = Now { unix_ms: 1_800_000_000_000 + steady_ms, steady_ms };
        let heartbeat = Report { samples: Vec::new(), ..report(machine.tick().0, 0, Vec::new()) };
        bare_codec.encode(&heartbeat, &mut bare);
        let message: FromSite = clock.wrap(machine, CoordinatorId(0), heartbeat);
        codec.encode(&message, &mut wrapped);
    }
    let extra = (wrapped.len() - bare.len()) as f64 / heartbeats as f64;
    assert!(extra < 2.5, "{extra} bytes");
}
