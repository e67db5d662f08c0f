//! The setting `coordinators_apart`, held against the round trips that the coordinators measure.
//!
//! Only the setting decides the beat and the election's timers. What is measured warns, and lets a read of the store
//! take longer, so that a wrong setting does not take the API down.

use safezone_protocol::timing::Distance;

/// The setting, and the longest round trip that has been measured.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Apart {
    pub set_ms: u64,
    pub measured_ms: u64,
}

impl Apart {
    /// What to allow for each round trip of a read of the store, beyond a local one.
    pub fn extra_ms(self) -> u64 {
        Distance::of(self.set_ms.max(self.measured_ms)).extra_ms()
    }

    /// What to tell the operator, if the coordinators are further apart than the beat allows for.
    ///
    /// It names the class of the distance and not each measurement, since a ticket is sent again when its words change.
    pub fn warning(self) -> Option<String> {
        let (set_ms, measured) = (self.set_ms, Distance::of(self.measured_ms));
        let why = if measured > Distance::Overseas {
            let most_ms = Distance::Overseas.round_trip_ms();
            format!("over {most_ms} ms apart, which no beat allows for. Place them closer together")
        } else if measured > Distance::of(set_ms) {
            let ms = measured.round_trip_ms();
            format!(
                "up to {ms} ms apart, but `coordinators_apart` is {set_ms}ms. Set it to \"{ms}ms\" in the rule file"
            )
        } else {
            return None;
        };
        Some(format!("A failover may delay an alert past 3 s, as the coordinators are {why}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_distance_that_the_beat_does_not_allow_for_warns() {
        let warning = |set_ms, measured_ms| Apart { set_ms, measured_ms }.warning();
        for (set_ms, measured_ms) in [(10, 0), (10, 10), (70, 2), (70, 80), (200, 120)] {
            assert_eq!(warning(set_ms, measured_ms), None);
        }
        assert!(warning(10, 71).unwrap().contains("Set it to \"80ms\""));
        assert!(warning(200, 150).unwrap().contains("closer together"));
    }
}
