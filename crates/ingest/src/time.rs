//! A record's time, in the forms that logs have it.

use jiff::Timestamp;
use jiff::fmt::strtime;
use safezone_rules::Decimal;

/// September 2001. A smaller number is more likely a duration that happens to be called `time`.
const EARLIEST_UNIX_S: i64 = 1_000_000_000;

/// The Unix time in milliseconds of `2027-01-04T18:50:08Z`, `04/Jan/2027:18:50:08 +0000`, or a number of
/// seconds, milliseconds, microseconds or nanoseconds since 1970.
pub fn parse_unix_ms(text: &[u8]) -> Option<i64> {
    if let Ok(thousandths) = Decimal::round(text, 3) {
        return match thousandths.units / 1000 {
            whole if whole >= EARLIEST_UNIX_S * 1000 => from_number(whole),
            whole => (whole >= EARLIEST_UNIX_S).then_some(thousandths.units),
        };
    }
    if let Ok(whole) = Decimal::round(text, 0) {
        return from_number(whole.units);
    }
    let time: Timestamp = match text.get(2) {
        Some(b'/') => strtime::parse("%d/%b/%Y:%H:%M:%S %z", text).ok()?.to_timestamp().ok()?,
        _ => str::from_utf8(text).ok()?.parse().ok()?,
    };
    Some(time.as_millisecond())
}

/// The size of the number tells its unit, since no two units give dates within a thousand years of each other.
pub(crate) fn from_number(number: i64) -> Option<i64> {
    match number / EARLIEST_UNIX_S {
        ..=0 => None,
        1..1_000 => Some(number * 1000),
        1_000..1_000_000 => Some(number),
        1_000_000..1_000_000_000 => Some(number / 1000),
        1_000_000_000.. => Some(number / 1_000_000),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
            "04/Jan/2027:13:50:08 -0500",
        ] {
            assert_eq!(parse_unix_ms(text.as_bytes()), Some(1_799_088_608_000), "{text}");
        }
        assert_eq!(parse_unix_ms(b"1799088608.25"), Some(1_799_088_608_250));
    }

    #[test]
    fn a_duration_or_a_time_without_a_zone_is_no_time() {
        for text in ["0.012", "-1799088608", "1e30", "2027-01-04T18:50:08", "04/Jan/2027", "noon"] {
            assert_eq!(parse_unix_ms(text.as_bytes()), None, "{text}");
        }
    }
}
