//! How long the keyed rules' rounds took, and for how long each rule had no status.

use std::collections::BTreeMap;
use std::fmt;
use std::io::{self, Write};

use safezone_protocol::{Progress, TICK_MS, Wait};

/// It looks at the leader once a tick.
#[derive(Clone, Debug, Default)]
pub struct Rounds {
    /// By the rules' names.
    pub rules: BTreeMap<String, Service>,
    is_traced: bool,
}

/// One keyed rule over a whole replay.
#[derive(Clone, Debug, Default)]
pub struct Service {
    /// The time until it first had a status.
    pub start_ms: u64,
    /// The time since then in which it had none.
    pub unserved_ms: u64,
    /// For each round that closed, the time from its tick until then.
    pub closing_ms: Vec<u64>,
    /// As it was last seen.
    pub last: Progress,
    has_started: bool,
}

impl Rounds {
    pub(crate) fn new(is_traced: bool) -> Self {
        Self { is_traced, ..Self::default() }
    }

    pub(crate) fn note(&mut self, now_ms: u64, rules: Vec<Progress>) {
        for progress in rules {
            if self.is_traced && (progress.wait != Wait::Nothing || !progress.is_served) {
                let served = if progress.is_served { "served" } else { "unserved" };
                _ = writeln!(io::stderr(), "{now_ms} {served}: {progress}");
            }
            let service = self.rules.entry(progress.rule.clone()).or_default();
            service.has_started |= progress.is_served;
            let time = if service.has_started { &mut service.unserved_ms } else { &mut service.start_ms };
            *time += if progress.is_served { 0 } else { TICK_MS };
            service
                .closing_ms
                .extend((progress.rounds.0 > service.last.rounds.0).then_some(progress.closed_age_ms));
            service.last = progress;
        }
    }
}

impl fmt::Display for Service {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut closing_ms = self.closing_ms.clone();
        closing_ms.sort_unstable();
        let [median, longest] =
            [closing_ms.get(closing_ms.len() / 2), closing_ms.last()].map(|ms| ms.map_or(0, |ms| *ms));
        let Progress { rounds: (closed, passed), queries, .. } = self.last;
        write!(
            f,
            "had a status after {} ms, and none for {} ms since. {closed} rounds closed, half within {median} ms and all \
             within {longest} ms, {passed} were given up, and there were {queries} queries",
            self.start_ms, self.unserved_ms
        )
    }
}
