//! A record's time, in the forms that logs have it.

use jiff::civil::{self, Date};
use jiff::fmt::{rfc2822, strtime};
use jiff::tz::{Offset, TimeZone};
use jiff::{SignedDuration, Timestamp};
use safezone_rules::Decimal;

/// September 2001. A smaller number is more likely a duration that happens to be called `time`.
const EARLIEST_UNIX_S: i64 = 1_000_000_000;

/// How logs write a date and a time of day. A zone may follow.
const PATTERNS: [&str; 5] = [
    "%d/%b/%Y:%H:%M:%S%.f",
    "%Y-%m-%dT%H:%M:%S%.f",
    "%Y-%m-%d %H:%M:%S%.f",
    "%Y/%m/%d %H:%M:%S%.f",
    "%a %b %e %H:%M:%S%.f %Y",
];

/// What a time field holds. Each number is in milliseconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Time {
    /// An instant, since 1970.
    Unix(i64),
    /// A date and a time with no zone, since 1970 on the same clock.
    Local(i64),
    /// A time of day alone, since midnight.
    OfDay(i64),
    /// A length of time. A bare number is taken for seconds.
    Duration(i64),
}

impl Time {
    pub fn parse(text: &[u8]) -> Option<Self> {
        let append = |whole: i64, byte: &u8| {
            whole.checked_mul(10)?.checked_add(char::from(*byte).to_digit(10)?.into())
        };
        if let Some(whole) = text.iter().try_fold(0, append).filter(|_| !text.is_empty()) {
            return Self::of_number(whole);
        }
        if let Ok(thousandths) = Decimal::round(text, 3) {
            return match thousandths.units / 1000 / EARLIEST_UNIX_S {
                ..=0 => Some(Self::Duration(thousandths.units)),
                1..10 => Some(Self::Unix(thousandths.units)),
                _ => Self::of_number(thousandths.units / 1000),
            };
        }
        if let Ok(whole) = Decimal::round(text, 0) {
            return Self::of_number(whole.units);
        }
        // Apache's `%t` has its brackets.
        let text = if let [b'[', inside @ .., b']'] = text { inside } else { text };
        if text.get(2) == Some(&b'/') {
            return Self::by_pattern(PATTERNS[0], text);
        }
        let (text, unix) = (str::from_utf8(text).ok()?, |time: Timestamp| Self::Unix(time.as_millisecond()));
        text.parse().ok().map(unix).or_else(|| {
            let pointed = text.replacen(',', ".", 1);
            (PATTERNS.iter().find_map(|pattern| Self::by_pattern(pattern, pointed.as_bytes())))
                .or_else(|| rfc2822::DateTimeParser::new().parse_timestamp(text).ok().map(unix))
                .or_else(|| Self::without_date(text))
        })
    }

    /// The size of a number tells its unit, since only one unit makes it a date between 2001 and 2286.
    pub fn of_number(number: i64) -> Option<Self> {
        match number / EARLIEST_UNIX_S {
            ..=0 => number.checked_mul(1000).map(Self::Duration),
            1..10 => Some(Self::Unix(number * 1000)),
            1_000..10_000 => Some(Self::Unix(number)),
            1_000_000..10_000_000 => Some(Self::Unix(number / 1000)),
            1_000_000_000.. => Some(Self::Unix(number / 1_000_000)),
            _ => None,
        }
    }

    fn by_pattern(pattern: &str, text: &[u8]) -> Option<Self> {
        let (parts, length) = strtime::BrokenDownTime::parse_prefix(pattern, text).ok()?;
        let at = |offset: Offset| Some(offset.to_timestamp(parts.to_datetime().ok()?).ok()?.as_millisecond());
        // Go writes a zone's name after its offset.
        match text[length..].trim_ascii().split(|&byte| byte == b' ').next()? {
            b"" => at(Offset::UTC).map(Self::Local),
            b"Z" | b"UTC" | b"GMT" => at(Offset::UTC).map(Self::Unix),
            zone => at(["%z", "%:z"].iter().find_map(|it| strtime::parse(it, zone).ok()?.offset())?)
                .map(Self::Unix),
        }
    }

    fn without_date(text: &str) -> Option<Self> {
        let millis = |duration: SignedDuration| i64::try_from(duration.as_millis()).ok();
        if !text.contains(':') {
            return millis(text.parse().ok()?).map(Self::Duration);
        }
        let time = strtime::parse("%H:%M:%S%.f", text).ok()?.to_time().ok()?;
        millis(time.duration_since(civil::Time::midnight())).map(Self::OfDay)
    }

    /// `None` for a duration, and before 1970, where a fraction of a millisecond is rounded the other way.
    #[inline]
    fn later_by(self, more_ms: i64) -> Option<Self> {
        match self {
            Self::Unix(ms @ 1..) => Some(Self::Unix(ms + more_ms)),
            Self::Local(ms @ 1..) => Some(Self::Local(ms + more_ms)),
            _ => None,
        }
    }

    /// The time as a column holds it: its form in the two lowest bits, and its number in the rest.
    pub fn pack(self) -> Option<i64> {
        let (ms, form) = match self {
            Self::Unix(ms) => (ms, 0),
            Self::Local(ms) => (ms, 1),
            Self::OfDay(ms) => (ms, 2),
            Self::Duration(ms) => (ms, 3),
        };
        (ms.unsigned_abs() < 1 << 60).then_some(ms << 2 | form)
    }

    pub fn unpack(cell: i64) -> Self {
        match (cell >> 2, cell & 3) {
            (ms, 0) => Self::Unix(ms),
            (ms, 1) => Self::Local(ms),
            (ms, 2) => Self::OfDay(ms),
            (ms, _) => Self::Duration(ms),
        }
    }
}

/// Reads the times of one field, most of which are in the same second as the one before.
#[derive(Default)]
pub(crate) struct LastSecond {
    /// How it was written, less its fraction.
    text: Vec<u8>,
    /// Where that fraction goes.
    point: usize,
    start: Option<Time>,
}

impl LastSecond {
    #[inline]
    pub fn parse(&mut self, text: &[u8]) -> Option<Time> {
        self.within(text).or_else(|| self.parse_anew(text))
    }

    #[inline]
    fn within(&self, text: &[u8]) -> Option<Time> {
        let (start, (before, after)) = (self.start?, self.text.split_at(self.point));
        start.later_by(fraction_ms(text.strip_prefix(before)?.strip_suffix(after)?)?)
    }

    fn parse_anew(&mut self, text: &[u8]) -> Option<Time> {
        let time = Time::parse(text)?;
        let is_clock =
            |end: &[u8]| matches!(end, [b':', _, _, b':', b'0'..=b'5', _, b'.' | b'Z' | b' ' | b'+' | b'-']);
        if let Some(point) = text.windows(":00:00Z".len()).position(is_clock).map(|at| at + ":00:00".len()) {
            let end =
                point + text[point..].iter().take_while(|byte| matches!(byte, b'.' | b'0'..=b'9')).count();
            self.text.clear();
            self.text.extend(text[..point].iter().chain(&text[end..]));
            (self.point, self.start) =
                (point, fraction_ms(&text[point..end]).and_then(|ms| time.later_by(-ms)));
        }
        Some(time)
    }
}

/// The whole milliseconds in nothing, or in a point and up to nine digits.
#[inline]
fn fraction_ms(fraction: &[u8]) -> Option<i64> {
    match fraction {
        [] => Some(0),
        [b'.', digits @ ..] if (1..=9).contains(&digits.len()) && digits.iter().all(u8::is_ascii_digit) => {
            Some(digits.iter().zip([100, 10, 1]).map(|(digit, ms)| i64::from(digit - b'0') * ms).sum())
        }
        _ => None,
    }
}

/// The start in UTC of a day such as `2027-01-04`.
pub(crate) fn midnight_unix_ms(text: &[u8]) -> Option<i64> {
    let date: Date =
        str::from_utf8(text).ok().filter(|text| text.len() == "2027-01-04".len())?.parse().ok()?;
    Some(Offset::UTC.to_timestamp(date.into()).ok()?.as_millisecond())
}

/// The instant of a [`Time::Local`] in a zone. In the hour that comes twice a year, it is the one nearer to `near_unix_ms`.
pub(crate) fn in_zone(local_ms: i64, zone: &TimeZone, near_unix_ms: i64) -> Option<i64> {
    let both =
        zone.to_ambiguous_timestamp(Offset::UTC.to_datetime(Timestamp::from_millisecond(local_ms).ok()?));
    let both = [both.earlier().ok()?, both.later().ok()?].map(Timestamp::as_millisecond);
    both.into_iter().min_by_key(|unix_ms| unix_ms.abs_diff(near_unix_ms))
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: i64 = 1_799_088_608_000;

    fn parse(text: &str) -> Option<Time> {
        Time::parse(text.as_bytes()).and_then(Time::pack).map(Time::unpack)
    }

    #[test]
    fn every_form_of_one_instant_gives_the_same_time() {
        for text in [
            "1799088608",
            "1799088608.000",
            "1.799088608e9",
            "1799088608000",
            "1799088608000000",
            "1799088608000000000",
            "2027-01-04T18:50:08Z",
            "2027-01-04 19:50:08.0001+01:00",
            "2027-01-04 19:50:08 +0100",
            "2027-01-04 19:50:08,000 +01:00",
            "2027-01-04 18:50:08 UTC",
            "2027-01-04 19:50:08.000000001 +0100 CET",
            "04/Jan/2027:13:50:08 -0500",
            "[04/Jan/2027:18:50:08 +0000]",
            "[04/Jan/2027:18:50:08.000 +0000]",
            "Mon, 04 Jan 2027 18:50:08 GMT",
        ] {
            assert_eq!(parse(text), Some(Time::Unix(MS)), "{text}");
        }
        assert_eq!(parse("1799088608.25"), Some(Time::Unix(MS + 250)));
    }

    #[test]
    fn a_time_without_a_zone_is_local() {
        for text in [
            "04/Jan/2027:18:50:08.123",
            "2027-01-04T18:50:08.123",
            "2027-01-04 18:50:08,123",
            "2027/01/04 18:50:08.123",
            "Mon Jan 04 18:50:08.123000 2027",
        ] {
            assert_eq!(parse(text), Some(Time::Local(MS + 123)), "{text}");
        }
    }

    #[test]
    fn a_duration_a_date_alone_or_a_date_in_an_unknown_order_is_no_instant() {
        assert_eq!([parse("0.012"), parse("12ms")], [Some(Time::Duration(12)); 2]);
        assert_eq!(parse("00:01:02"), Some(Time::OfDay(62_000)));
        for text in [
            "1e30",
            "20270104185008",
            "04/Jan/2027",
            "2027-01-04",
            "01/04/2027 18:50:08",
            "2027-01-04 18:50:08 CST",
            "noon",
        ] {
            assert_eq!(parse(text), None, "{text}");
        }
    }

    proptest::proptest! {
        #[test]
        fn the_last_second_changes_no_time(
            texts in proptest::collection::vec(
                r"(2027-01-04T|04/Jan/2027:|1969-12-31 )?23:59:(59|60)([.,][019]{0,11})?(Z| \+0100|\+01:00:30|\.Z|)", 1..40,
            ),
        ) {
            let mut last = LastSecond::default();
            for text in texts.iter().map(String::as_bytes) {
                proptest::prop_assert_eq!(last.parse(text), Time::parse(text));
            }
        }
    }

    #[test]
    fn the_hour_that_comes_twice_is_read_rightly_both_times() {
        let zone = TimeZone::posix("CET-1CEST,M3.5.0,M10.5.0/3").unwrap();
        let Some(Time::Local(local_ms)) = parse("31/Oct/2027:02:30:00.000") else { panic!() };
        for instant in ["2027-10-31T00:30:00Z", "2027-10-31T01:30:00Z"] {
            let unix_ms = instant.parse::<Timestamp>().unwrap().as_millisecond();
            assert_eq!(in_zone(local_ms, &zone, unix_ms + 5000), Some(unix_ms));
        }
    }
}
