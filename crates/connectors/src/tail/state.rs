//! What `--state` keeps across restarts.

use std::io;
use std::path::Path;
use std::time::SystemTime;

use anyhow::Context;
use safezone_ingest::TimeFields;
use safezone_net::files;
use serde::{Deserialize, Serialize};

use super::chain::Place;
use super::growing::Watch;
use super::pattern::Logs;
use super::source::Fingerprint;
use super::timeline::{Loss, Timeline};
use crate::clock::Clock;

#[derive(Default, Serialize, Deserialize)]
pub struct State {
    /// Random, and drawn afresh for each run's first new batch, so that no two shippers share it.
    pub stream: u64,
    /// The number of the last batch that was chosen, when that was, and its date.
    pub number: u32,
    pub chosen_ms: u64,
    pub dated_ms: u64,
    /// Of that batch's lines, until they are acknowledged.
    pub in_flight: Option<Fingerprint>,
    pub clock: Clock,
    pub timeline: Timeline,
    /// The source's name, unless it may be that of a machine from which this one was cloned.
    pub name: Option<String>,
    /// The id of the process that saved it.
    pub process: Option<u64>,
    /// The [`Logs::description`].
    pub logs: String,
    /// Of each log.
    pub places: Vec<(String, Place)>,
    /// Where the site last said that records have their times.
    pub times: Option<TimeFields>,
    /// Of the matches that are named as rotations, once those have been looked at.
    #[serde(default)]
    pub watches: Option<Vec<Watch>>,
}

/// As 0.2.0 and earlier saved it, for one log.
#[derive(Deserialize)]
struct OfOneLog {
    stream: u64,
    number: u32,
    chosen: SystemTime,
    in_flight: Option<Fingerprint>,
    lost_since: Option<SystemTime>,
    #[serde(flatten)]
    place: Place,
}

impl State {
    pub fn load(path: &Path, logs: &Logs) -> anyhow::Result<Option<Self>> {
        let Some(json) = files::read_if_present(path)? else { return Ok(None) };
        let state = serde_json::from_slice::<Self>(&json);
        let state = state
            .or_else(|error| serde_json::from_slice(&json).map(|old| Self::of(old, logs)).or(Err(error)));
        let state = state.context("it is damaged; remove it to start afresh")?;
        let name = state.name.filter(|_| state.clock.is_of_this_boot());
        Ok(Some(Self { name, clock: state.clock.renewed(), ..state }))
    }

    fn of(OfOneLog { stream, number, chosen, in_flight, lost_since, place }: OfOneLog, logs: &Logs) -> Self {
        let clock = Clock::default();
        let (chosen_ms, mut timeline) = (clock.of(chosen), Timeline::at(clock.of(place.looked)));
        if lost_since.is_some() {
            timeline.lose_until(clock.now_ms(), Loss::Lines);
        }
        let log =
            place.target.clone().filter(|_| !logs.names_a_log).unwrap_or(logs.path.display().to_string());
        let places = vec![(log, place)];
        Self {
            stream,
            number,
            chosen_ms,
            dated_ms: chosen_ms,
            in_flight,
            clock,
            timeline,
            places,
            ..Self::default()
        }
    }

    pub fn save(&mut self, path: &Path) -> io::Result<()> {
        self.clock = self.clock.renewed();
        files::replace(path, &serde_json::to_vec(self)?)
    }
}
