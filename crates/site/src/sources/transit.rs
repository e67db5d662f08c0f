//! How long a request was on its way.
//!
//! A request gives ages as of when it was sent. If it then lies for 30 s in the socket of a paused site, they are 30 s too low.
//! The site's clock less the source's is the same for every request that is not held up, so any excess is such a delay.

/// The least difference is taken over this long and as long again, so that the clocks may drift, or the source's stand still.
const SPAN_MS: u64 = 2_000;

/// One request, by its source's steady clock.
#[derive(Clone, Copy, Debug)]
pub(super) struct Sample {
    arrived_ms: u64,
    /// The site's clock at its arrival, less the source's as it was sent.
    difference_ms: i128,
    from_ms: i128,
    to_ms: i128,
}

impl Sample {
    pub fn new(arrived_ms: u64, clock_ms: u64, from_age_ms: u64, to_age_ms: u64) -> Self {
        let ago = |age_ms: u64| i128::from(clock_ms) - i128::from(age_ms);
        let difference_ms = i128::from(arrived_ms) - ago(0);
        Self { arrived_ms, difference_ms, from_ms: ago(from_age_ms), to_ms: ago(to_age_ms) }
    }
}

/// What is known of one process's clock.
#[derive(Clone, Copy, Debug)]
pub(super) struct Transit {
    since_ms: u64,
    /// The least difference since then, and that of the span before.
    least_ms: [i128; 2],
    /// How far it has covered, by its own clock.
    covered_ms: i128,
}

impl Transit {
    pub fn new(first: Sample) -> Self {
        Self { since_ms: first.arrived_ms, least_ms: [first.difference_ms; 2], covered_ms: i128::MIN }
    }

    pub fn delay_ms(&self, sample: Sample) -> u64 {
        (sample.difference_ms - self.least_ms[0].min(self.least_ms[1])).try_into().unwrap_or(0)
    }

    pub fn note(&mut self, sample: Sample) {
        if sample.arrived_ms >= self.since_ms + SPAN_MS {
            (self.since_ms, self.least_ms) = (sample.arrived_ms, [sample.difference_ms, self.least_ms[0]]);
        }
        self.least_ms[0] = self.least_ms[0].min(sample.difference_ms);
    }

    /// Notes an interval, and says whether it begins where an earlier one ended. That holds however the delays vary.
    pub fn goes_on(&mut self, sample: Sample, slack_ms: u64) -> bool {
        let goes_on = sample.from_ms - i128::from(slack_ms) <= self.covered_ms;
        self.covered_ms = self.covered_ms.max(sample.to_ms);
        goes_on
    }
}
