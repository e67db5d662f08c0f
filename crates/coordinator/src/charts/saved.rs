//! How charts are kept in the store: in a ring of 60 notes for the minutes, and one of 24 for the hours.
//!
//! Only the current note of each ring is ever written, so a save is small however long the history, and nothing needs
//! deleting.

use std::ops::Range;

use prost::Message;
use safezone_protocol::Tick;

use super::line::{DAY, HOUR, MINUTE};
use crate::json::{Point, Series};

#[derive(Clone, Copy)]
pub struct Ring {
    name: &'static str,
    note_ticks: u64,
    notes: u64,
}

pub const MINUTES: Ring = Ring { name: "minute", note_ticks: MINUTE, notes: HOUR / MINUTE };

/// It has one more note than a day has hours, as the current one is only begun.
pub const HOURS: Ring = Ring { name: "hour", note_ticks: HOUR, notes: DAY / HOUR + 1 };

impl Ring {
    /// The name and the ticks of each note that covers some tick from `first` to `last`.
    pub fn notes_between(self, first: Tick, last: Tick) -> impl Iterator<Item = (String, Range<u64>)> {
        let numbers = (first.0 / self.note_ticks..=last.0 / self.note_ticks).rev().zip(0..self.notes);
        numbers.map(move |(number, _)| {
            let name = format!("chart/{}/{}", self.name, number % self.notes);
            (name, number * self.note_ticks..(number + 1) * self.note_ticks)
        })
    }
}

#[derive(Clone, PartialEq, Message)]
struct Note {
    #[prost(message, repeated, tag = "1")]
    lines: Vec<NotedLine>,
}

#[derive(Clone, PartialEq, Message)]
struct NotedLine {
    #[prost(fixed64, tag = "1")]
    fingerprint: u64,
    #[prost(message, required, tag = "2")]
    exact: Points,
    #[prost(message, required, tag = "3")]
    estimates: Points,
    #[prost(uint64, repeated, tag = "4")]
    partial_ticks: Vec<u64>,
}

#[derive(Clone, PartialEq, Message)]
struct Points {
    #[prost(uint64, repeated, tag = "1")]
    ticks: Vec<u64>,
    #[prost(double, repeated, tag = "2")]
    values: Vec<f64>,
}

/// A note of these rules' points. Each rule goes by its fingerprint.
pub fn encode(lines: impl Iterator<Item = (u64, Series)>) -> Vec<u8> {
    let columns = |points: Vec<Point>| {
        let (ticks, values) = points.iter().map(|point| (point.tick, point.value)).unzip();
        Points { ticks, values }
    };
    let line = |(fingerprint, series): (u64, Series)| NotedLine {
        fingerprint,
        exact: columns(series.exact),
        estimates: columns(series.estimates),
        partial_ticks: series.partial_ticks,
    };
    Note { lines: lines.map(line).collect() }.encode_to_vec()
}

/// A note that cannot be read has no lines: a gap in a chart is no reason to stop.
pub fn decode(note: &[u8]) -> impl Iterator<Item = (u64, Series)> + use<> {
    let rows = |Points { ticks, values }| {
        ticks.into_iter().zip(values).map(|(tick, value)| Point { tick, value }).collect()
    };
    let lines = Note::decode(note).unwrap_or_default().lines.into_iter();
    lines.map(move |line| {
        (
            line.fingerprint,
            Series {
                exact: rows(line.exact),
                estimates: rows(line.estimates),
                partial_ticks: line.partial_ticks,
            },
        )
    })
}
