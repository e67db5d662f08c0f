//! A switch that follows its input only once the input has held for long enough.

use serde::{Deserialize, Serialize};

/// How long the input must disagree before the switch turns.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Delays {
    pub on_ms: u64,
    pub off_ms: u64,
}

/// An unknown input neither turns the switch nor starts a wait afresh. So a lost site cannot resolve an alert, and
/// one that keeps dropping out cannot keep an alert from firing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Damper {
    on: bool,
    input: Option<bool>,
    known_since_ms: u64,
    disagrees_since_ms: Option<u64>,
}

impl Damper {
    pub fn handle_input(&mut self, at_ms: u64, input: Option<bool>) {
        if self.input.is_none() {
            self.known_since_ms = at_ms;
        }
        self.input = input;
        match input {
            Some(input) if input == self.on => self.disagrees_since_ms = None,
            Some(_) => self.disagrees_since_ms = self.disagrees_since_ms.or(Some(at_ms)),
            None => {}
        }
    }

    /// Whether the switch is off, and known to be right.
    pub fn is_at_rest(&self) -> bool {
        !self.on && self.input == Some(false)
    }

    /// When the switch is to turn, unless the input changes first.
    pub fn due_ms(&self, delays: Delays) -> Option<u64> {
        self.input?;
        let delay_ms = if self.on { delays.off_ms } else { delays.on_ms };
        Some(self.disagrees_since_ms?.saturating_add(delay_ms).max(self.known_since_ms))
    }

    /// Turns the switch, and gives its new position.
    pub fn turn(&mut self) -> bool {
        self.on = !self.on;
        self.disagrees_since_ms = None;
        self.on
    }
}
