//! The sections of a keyed rule. The tests of `wire::ledger` cover the bytes inside their chunks.

use safezone_protocol::Tick;
use safezone_protocol::message::ledger::*;
use safezone_protocol::message::{FromSite, Order, Report, Share, ToSite};
use safezone_protocol::timing::Distance;

use crate::examples::{ask, pushed};

const STREAM: StreamId = StreamId { session: 18_000_000_123, attempt: 2 };

fn chunk(nth: u64) -> Chunk {
    Chunk {
        offset: 3 * nth,
        bytes: vec![1, 2, 3],
        backlog: 50_000 * (nth % 2),
        received: 70,
        resend: nth == 1,
    }
}

pub fn report() -> FromSite {
    let ledgers =
        vec![(2, LedgerReport { stream: STREAM, start: 4, has_recover_at: false, chunk: chunk(1) })];
    FromSite::Report(Report { ledgers, ..pushed(0, vec![1]) })
}

pub fn orders() -> [ToSite; 3] {
    [0, 1, 2].map(|nth| {
        let section = LedgerOrder {
            stream: STREAM,
            terms: Terms {
                hashing: Hashing { secret: 0x0123_4567_89ab_cdef, bits: 26 },
                share: Share(5_368_709),
                interval: 15,
                from: Tick(18_000_000_135),
                pushes_all: false,
                recover_at: None,
            },
            mirrored: None,
            every_round: nth == 2,
            takes_parts: false,
            credit: 1 << 20,
            window: 4_096,
            chunk: chunk(nth),
        };
        ToSite::Order(Order { ledgers: vec![(2, section)], ..ask(0, Distance::Local) })
    })
}
