//! Reads the window in a checkpoint of format 3.
//!
//! That format dates every batch by its arrival. It has counts of late records, which are skipped. It ends with the part of
//! each sum that was too old for some rules, which is not read: a record that was accepted counts for every rule.

use std::collections::VecDeque;

use safezone_protocol::{Gap, Gaps, Tick};
use serde::Deserialize;

use super::fill::SavedFill;
use super::generation::{SavedGeneration, SavedReach};
use super::keyed::SavedTables;
use super::{Absences, SavedWindow, UnseenGaps};

/// A window in a checkpoint of format 3.
#[derive(Deserialize)]
pub struct Format3Window {
    tick: Tick,
    position: u64,
    gaps: UnseenGaps,
    generations: Vec<(SavedGeneration, SavedReach)>,
    fills: Vec<(SavedFill, SavedReach)>,
    tables: SavedTables,
    _lateness: (RecentRecords, Tick, Option<(Gap, Tick)>, Gaps),
    absences: Absences,
}

/// How many records of each tick were accepted, and how many late.
pub(super) type RecentRecords = VecDeque<(Tick, [u64; 2])>;

impl From<Format3Window> for SavedWindow {
    fn from(
        Format3Window { tick, position, gaps, generations, fills, tables, absences, .. }: Format3Window,
    ) -> Self {
        Self {
            tick,
            position,
            last_backdated: 0,
            gaps,
            generations,
            fills,
            tables,
            absences,
            distinct: Default::default(),
            misread: Default::default(),
        }
    }
}
