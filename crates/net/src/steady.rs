//! The steady clock: the time since boot, less what NTP has added to it by slewing the wall clock.
//!
//! Linux slews all its clocks but the raw one, by up to a tenth. The raw one alone would not do, since it has the crystal's
//! drift and stops while the machine sleeps.

use std::sync::Mutex;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

/// The clock that runs on while the machine sleeps, as a lease must, and the one that NTP leaves alone.
#[cfg(target_os = "linux")]
const CLOCKS: (ClockId, ClockId) = (ClockId::Boottime, ClockId::MonotonicRaw);
#[cfg(not(target_os = "linux"))]
const CLOCKS: (ClockId, ClockId) = (ClockId::Monotonic, ClockId::Monotonic);

/// NTP corrects a sound crystal by no more than this many parts per million. That correction is kept.
const CRYSTAL_PPM: i64 = 500;
/// No slew is as fast as this, so the machine has slept.
const SLEEP_PPM: i64 = 125_000;
/// A correction has lasted since boot if its mean is within this part of it.
const LASTING_PARTS: i64 = 10;
/// Two clocks count as read together within this time.
const CLOSE_US: i64 = 50;
/// The rate is measured over stretches of this length.
const STRETCH_US: i64 = 1_000_000;

static SLEW: Mutex<Option<Slew>> = Mutex::new(None);
static LEFT_OUT_US: AtomicI64 = AtomicI64::new(0);
/// 1 if the fleet last found this clock to be ahead, and -1 if behind.
static LAST_ERROR: AtomicI64 = AtomicI64::new(0);
static LATEST_US: AtomicI64 = AtomicI64::new(0);

/// How much the steady clock had left out at some instant of this boot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slew {
    boot_us: i64,
    raw_us: i64,
    left_out_us: i64,
    /// NTP's mean correction since boot, if it has kept to that. A slew ends and a bad crystal does not, so that much is kept too.
    usual_ppm: i64,
}

impl Slew {
    /// This process's, for a later one to [resume](Self::resume).
    pub fn so_far() -> Option<Self> {
        *SLEW.lock().ok()?
    }

    /// Makes the steady clock go on from that of an earlier process. Call it before the clock is read.
    pub fn resume(self) {
        SLEW.lock().into_iter().for_each(|mut slew| *slew = Some(self));
        LEFT_OUT_US.store(self.left_out_us, Ordering::Relaxed);
        LATEST_US.store(0, Ordering::Relaxed);
    }

    /// The fleet has found this clock to be ahead or behind. A slew that has lasted since boot looks like the correction of a
    /// bad crystal, but only a slew takes the clock away from the fleet's. So a correction in that direction is left out.
    pub fn note_error(error: std::cmp::Ordering) {
        LAST_ERROR.store(error as i64, Ordering::Relaxed);
    }

    /// Takes a later reading, and gives how much is left out by then.
    fn advance(&mut self, boot_us: i64, raw_us: i64, error: i64, usual_ppm: impl FnOnce() -> i64) -> i64 {
        let crystal_ppm = if self.usual_ppm.signum() == error { 0 } else { self.usual_ppm };
        let passed_us = raw_us - self.raw_us;
        let part_us = |ppm: i64| (passed_us / 1000).saturating_mul(ppm) / 1000;
        let gain_us = boot_us - self.boot_us - passed_us;
        let has_slept = gain_us.abs() > part_us(SLEEP_PPM) + 1000;
        let most_us = part_us(crystal_ppm.max(0) + CRYSTAL_PPM) + CLOSE_US;
        let least_us = part_us(crystal_ppm.min(0) - CRYSTAL_PPM) - CLOSE_US;
        let kept_us = if has_slept { gain_us } else { gain_us.min(most_us).max(least_us) };
        let left_out_us = self.left_out_us + gain_us - kept_us;
        if has_slept || passed_us >= STRETCH_US {
            let mean_ppm = usual_ppm();
            let has_lasted =
                (gain_us - part_us(mean_ppm)).abs() <= gain_us.abs() / LASTING_PARTS + part_us(CRYSTAL_PPM);
            let usual_ppm = if has_lasted { mean_ppm } else { self.usual_ppm };
            *self = Self { boot_us, raw_us, left_out_us, usual_ppm };
        }
        left_out_us
    }
}

/// Reads the steady clock. It never goes back, and never waits for another thread.
pub(crate) fn now() -> Duration {
    let (boot, raw) = CLOCKS;
    if let Ok(mut slew) = SLEW.try_lock() {
        let (before_us, raw_us, boot_us) = (read_us(boot), read_us(raw), read_us(boot));
        let usual_ppm = || (read_us(ClockId::Monotonic) - raw_us) / (raw_us / 1_000_000).max(1);
        if boot_us - before_us <= CLOSE_US {
            let slew = slew.get_or_insert_with(|| Slew { boot_us, raw_us, left_out_us: 0, usual_ppm: 0 });
            let error = LAST_ERROR.load(Ordering::Relaxed);
            LEFT_OUT_US.store(slew.advance(boot_us, raw_us, error, usual_ppm), Ordering::Relaxed);
        }
    }
    let steady_us = read_us(boot) - LEFT_OUT_US.load(Ordering::Relaxed);
    Duration::from_micros(LATEST_US.fetch_max(steady_us, Ordering::Relaxed).max(steady_us).unsigned_abs())
}

/// For how long this process's threads have run, added up.
pub fn processor_time() -> Duration {
    Duration::from_micros(read_us(ClockId::ProcessCPUTime).unsigned_abs())
}

fn read_us(clock: ClockId) -> i64 {
    let time = clock_gettime(clock);
    time.tv_sec * 1_000_000 + time.tv_nsec / 1000
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What the steady clock gains on the raw one in a minute in which NTP adds `ppm`, and the machine sleeps once.
    fn gain_ms(ppm: i64, usual_ppm: i64, sleep_ms: i64, read_every_ms: usize) -> i64 {
        let mut slew = Slew { boot_us: 0, raw_us: 0, left_out_us: 0, usual_ppm };
        (0..=60_000).step_by(read_every_ms).fold(0, |_, ms: i64| {
            let boot_us = ms * 1000 + ms * ppm / 1000 + if ms > 30_000 { sleep_ms * 1000 } else { 0 };
            (boot_us - slew.advance(boot_us, ms * 1000, 0, || usual_ppm)) / 1000 - ms
        })
    }

    #[test]
    fn a_clock_that_ntp_slews_as_fast_as_it_can_keeps_the_fleets_time() {
        for ppm in [83_333, -83_333, 100_000, 5_000] {
            for read_every_ms in [1, 100, 60_000] {
                assert!(gain_ms(ppm, 0, 0, read_every_ms).abs() <= 40, "the slew has moved a clock");
            }
        }
    }

    #[test]
    fn the_correction_of_a_crystal_is_kept_even_if_that_is_a_bad_one() {
        assert_eq!([gain_ms(100, 0, 0, 10), gain_ms(-20_000, -20_000, 0, 10)], [6, -1200]);
    }

    /// The same for a process that starts this long after boot, if NTP has added `ppm` since the 30th second.
    fn gain_after_boot_ms(ppm: i64, start_ms: i64) -> i64 {
        gain_after_error_ms(ppm, start_ms, 0)
    }

    /// The same, once the fleet has found the clock to be ahead or behind.
    fn gain_after_error_ms(ppm: i64, start_ms: i64, error: i64) -> i64 {
        let added_us = |ms: i64| (ms - 30_000).max(0) * ppm / 1000;
        let boot_us = |ms: i64| ms * 1000 + added_us(ms);
        let mut slew =
            Slew { boot_us: boot_us(start_ms), raw_us: start_ms * 1000, left_out_us: 0, usual_ppm: 0 };
        (start_ms..=start_ms + 60_000).step_by(100).fold(0, |_, ms| {
            let left_out_us = slew.advance(boot_us(ms), ms * 1000, error, || added_us(ms) * 1000 / ms);
            (added_us(ms) - added_us(start_ms) - left_out_us) / 1000
        })
    }

    #[test]
    fn a_slew_soon_after_boot_does_not_pass_for_a_bad_crystal() {
        for (ppm, start_ms) in [(83_333, 20_000), (83_333, 60_000), (-83_333, 60_000)] {
            assert!(gain_after_boot_ms(ppm, start_ms).abs() <= 40, "the slew has moved a clock");
        }
        assert!(gain_after_boot_ms(20_000, 600_000) >= 1_150);
    }

    #[test]
    fn a_lasting_correction_is_left_out_only_while_the_clock_was_last_found_to_err_in_its_direction() {
        for sign in [1, -1] {
            assert!(
                gain_after_error_ms(sign * 83_333, 600_000, sign).abs() <= 40,
                "the slew has moved a clock"
            );
            assert!(sign * gain_after_error_ms(sign * 20_000, 600_000, -sign) >= 1_150);
        }
    }

    /// See journal/bugs/slewing-clock-makes-a-healthy-site-missing.md.
    #[test]
    #[should_panic(expected = "the slew has moved a clock")]
    fn a_slew_that_has_lasted_for_most_of_the_uptime_does_not_pass_for_a_bad_crystal() {
        assert!(gain_after_boot_ms(83_333, 600_000).abs() <= 40, "the slew has moved a clock");
    }

    #[test]
    fn the_steady_clock_runs_on_while_the_machine_sleeps() {
        assert_eq!([gain_ms(0, 0, 200, 10), gain_ms(0, 0, 40_000, 10)], [200, 40_000]);
    }
}
