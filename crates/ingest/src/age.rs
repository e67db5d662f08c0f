//! When each of a body's records was written, and which of them are older than a written limit.

use jiff::tz::TimeZone;
use safezone_rules::Batch;

use crate::Decoded;
use crate::time::{self, Time};

/// What the column of times holds for one that could not be read. No [`Time`] is packed as this.
pub(crate) const UNREADABLE: i64 = Batch::ABSENT + 1;
/// Zones are at least 15 minutes apart, so a time without one that is further ahead than this was written in another.
const MAX_AHEAD_MS: i64 = 10 * 60 * 1000;

/// What records say of their times, by record. All are empty unless the decoder reads times.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Times {
    /// A packed [`Time`], [`Batch::ABSENT`] or [`UNREADABLE`].
    pub times: Vec<i64>,
    /// The start of the day in the field `date`, or [`Batch::ABSENT`].
    pub dates_unix_ms: Vec<i64>,
    /// How long after its time the request ended. Empty unless the decoder reads durations.
    pub durations_ms: Vec<i64>,
    /// Each record's line. Empty where that is its place among the records.
    pub lines: Vec<usize>,
}

impl Times {
    pub fn line(&self, record: usize) -> usize {
        self.lines.get(record).copied().unwrap_or(record + 1)
    }

    pub fn retain(&mut self, is_kept: &[bool]) {
        self.lines = (0..is_kept.len()).filter(|&it| is_kept[it]).map(|it| self.line(it)).collect();
        for column in [&mut self.times, &mut self.dates_unix_ms, &mut self.durations_ms] {
            Batch::retain_in(column, is_kept);
        }
    }

    fn time(&self, record: usize) -> Option<Time> {
        Some(self.times[record]).filter(|cell| ![Batch::ABSENT, UNREADABLE].contains(cell)).map(Time::unpack)
    }

    #[inline]
    fn unix_ms(&self, record: usize, zone: &TimeZone, near_unix_ms: i64) -> Option<i64> {
        let start_unix_ms = match self.time(record)? {
            Time::Unix(ms) | Time::Duration(ms) => ms,
            Time::Local(ms) => time::in_zone(ms, zone, near_unix_ms)?,
            Time::OfDay(ms) => Some(self.dates_unix_ms[record]).filter(|&date| date != Batch::ABSENT)? + ms,
        };
        // One that is absent is negative too.
        Some(start_unix_ms.saturating_add(self.durations_ms.get(record).map_or(0, |&ms| ms.max(0))))
    }
}

impl Decoded {
    /// Each record's time, if it has one that can be read. The first is taken to be near `near_unix_ms`, and each of the
    /// others near the one before it.
    pub fn times_unix_ms(&self, mut near_unix_ms: i64) -> impl Iterator<Item = Option<i64>> {
        let zone = TimeZone::system();
        (0..self.times.times.len()).map(move |record| {
            self.times.unix_ms(record, &zone, near_unix_ms).inspect(|&ms| near_unix_ms = ms)
        })
    }

    /// Takes every record out of the batch, and counts it as late.
    pub fn drop_all_as_late(&mut self) {
        self.flaws.late += self.batch.records;
        self.times = Times::default();
        self.batch.retain(&vec![false; self.batch.records]);
    }

    /// How old the newest record is, if any has a time. Its writer may share either of two clocks, so the lesser age counts.
    pub fn least_age_ms(&self, clocks_unix_ms: [i64; 2]) -> Option<u64> {
        let now_unix_ms = clocks_unix_ms[0].min(clocks_unix_ms[1]);
        let newest_unix_ms = self.times_unix_ms(now_unix_ms).flatten().max()?;
        Some(now_unix_ms.saturating_sub(newest_unix_ms).try_into().unwrap_or(0))
    }

    /// Takes the records that are older than `max_age_ms` out of the batch, and counts them as late. A record whose time
    /// cannot be read may be of any age, and so is late too. One that has no time stays.
    ///
    /// Its writer may share either of two clocks, so a record is late only if it is late by both.
    pub fn drop_late(&mut self, clocks_unix_ms: [i64; 2], max_age_ms: u64) {
        let (times, zone) = (&self.times, TimeZone::system());
        // The error of a late record says what is wrong with its time, unless that is only old or is already noted.
        let check = |record: usize, now_unix_ms: i64| match (
            times.time(record),
            times.unix_ms(record, &zone, now_unix_ms),
        ) {
            (None, _) if times.times[record] == UNREADABLE => Err(None),
            (Some(_), None) => Err(Some("the time has no date, and there is none in `date`")),
            (Some(Time::Local(_) | Time::OfDay(_)), Some(ms)) if ms > now_unix_ms + MAX_AHEAD_MS => {
                Err(Some(
                    "the time has no zone and lies in the future; log its zone, or start the site with the log's TZ",
                ))
            }
            (_, Some(ms)) if ms < now_unix_ms.saturating_sub_unsigned(max_age_ms) => Err(None),
            _ => Ok(()),
        };
        let [one, other] = clocks_unix_ms;
        let is_late = |record: usize| {
            let found = check(record, one.min(other)).or_else(|_| check(record, one.max(other)));
            if let Err(Some(reason)) = found {
                self.flaws.note_unreadable(times.line(record), || reason.into());
            }
            found.is_err()
        };
        let is_kept: Vec<bool> = (0..times.times.len()).map(is_late).map(|is_late| !is_late).collect();
        let late = is_kept.iter().filter(|&&is_kept| !is_kept).count();
        if late > 0 {
            self.batch.retain(&is_kept);
            self.times.retain(&is_kept);
            self.flaws.late += late;
        }
    }
}
