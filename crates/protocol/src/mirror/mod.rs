//! The standbys' mirror of the ledgers, from which a new leader goes on. docs/internals/mirror.md explains it.
//!
//! It is only a cache. Nothing waits for it, and a copy that is behind, missing or wrong costs its site some bytes.
//!
//! The leader has up to 16 connections to each standby for it, beside the one for heartbeats. A stream that is too
//! large for a snapshot is not mirrored, so its site restates that rule at a takeover. A backtest runs no mirror.

mod feeder;
mod pace;
mod standby;

pub(crate) use self::feeder::{Feeder, SnapshotBytes};
pub(crate) use self::standby::Mirror;
use crate::SiteId;
use crate::message::mirror::LedgerId;

/// A session's bytes are a row of these, in postcard's format. The last part is a [`Piece`](crate::monitor::ledger::Piece).
type Record<'a> = (LedgerId, SiteId, &'a [u8]);
