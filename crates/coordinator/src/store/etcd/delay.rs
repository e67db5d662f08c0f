//! How slow the store has lately been, so that those who wait for it can tell a slow one from a lost one.

use std::time::Duration;

use tokio::time::Instant;

/// An answer that comes sooner than this is not slow.
const QUICK: Duration = Duration::from_millis(100);

/// How long a slow answer counts for.
const MEMORY: Duration = Duration::from_secs(5);

/// A store that is slower still is treated as lost, since no promise could be kept by waiting for it.
const DELAY_MAX: Duration = Duration::from_millis(700);

/// The recent spells in which some answer was slow: when each ended, and its slowest answer.
#[derive(Default)]
pub struct Delay(Vec<(Instant, Duration)>);

impl Delay {
    /// A request that `began` then has just been answered.
    pub fn note(&mut self, began: Instant) {
        let (now, took) = (Instant::now(), began.elapsed());
        if took < QUICK {
            return;
        }
        self.0.retain(|(ended, _)| now < *ended + MEMORY);
        match self.0.last_mut() {
            // It may have waited for the same thing, such as an election.
            Some((ended, slowest)) if began < *ended => *slowest = took.max(*slowest),
            _ => self.0.push((now, took)),
        }
    }

    /// That request was a write. Reads between two slow syncs are quick, so only a quick write shows that the store is well.
    pub fn note_write(&mut self, began: Instant) {
        if began.elapsed() < QUICK {
            self.0.clear();
        }
    }

    /// The store cannot be reached, so its slowness explains nothing.
    pub fn forget(&mut self) {
        self.0.clear();
    }

    /// The second slowest spell. One alone says nothing of the next answer, and must not put off a takeover.
    pub fn get(&self) -> Duration {
        let recent = self.0.iter().filter(|(ended, _)| ended.elapsed() < MEMORY);
        let mut spells: Vec<_> = recent.map(|(_, slowest)| *slowest).collect();
        spells.sort_unstable();
        spells.into_iter().nth_back(1).unwrap_or_default().min(DELAY_MAX)
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    async fn answer(delay: &mut Delay, ms: u64) -> Instant {
        let began = Instant::now();
        advance(Duration::from_millis(ms)).await;
        delay.note(began);
        began
    }

    #[tokio::test(start_paused = true)]
    async fn one_election_is_no_delay_however_many_requests_waited_for_it() {
        let mut delay = Delay::default();
        let began = answer(&mut delay, 600).await;
        delay.note(began + Duration::from_millis(100));
        assert_eq!(delay.get(), Duration::ZERO);
    }

    #[tokio::test(start_paused = true)]
    async fn a_store_is_slow_from_its_second_slow_answer_until_a_quick_write_or_a_lull() {
        for is_ended_by_write in [true, false] {
            let mut delay = Delay::default();
            for ms in [600, 500, 1] {
                answer(&mut delay, ms).await;
            }
            assert_eq!(delay.get(), Duration::from_millis(500));
            if is_ended_by_write {
                delay.note_write(Instant::now())
            } else {
                advance(MEMORY).await
            }
            assert_eq!(delay.get(), Duration::ZERO);
        }
    }
}
