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
    disagrees_since_ms: Option<u64>,
}

impl Damper {
    pub fn handle_input(&mut self, at_ms: u64, input: Option<bool>) {
        self.input = input;
        match input {
            Some(input) if input == self.on => self.disagrees_since_ms = None,
            Some(_) => self.disagrees_since_ms = self.disagrees_since_ms.or(Some(at_ms)),
            None => {}
        }
    }

    /// Turns the switch if that is due, and gives its new position.
    pub fn poll_turn(&mut self, now_ms: u64, delays: Delays) -> Option<bool> {
        let waited_ms = now_ms.saturating_sub(self.disagrees_since_ms?);
        if self.input.is_none() || waited_ms < if self.on { delays.off_ms } else { delays.on_ms } {
            return None;
        }
        self.on = !self.on;
        self.disagrees_since_ms = None;
        Some(self.on)
    }
}
