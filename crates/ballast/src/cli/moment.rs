//! A moment in the past, as an operator names it. Times are in UTC, as Ballast prints them.

use std::fmt;
use std::str::FromStr;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use ballast_cast::Cast;

const DAY_MS: u64 = 24 * 3600 * 1000;

#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub struct Moment {
    pub unix_ms: u64,
}

impl Moment {
    pub fn now() -> Self {
        Self { unix_ms: UNIX_EPOCH.elapsed().unwrap_or_default().as_millis().clamped() }
    }

    /// A time of day alone means the last time that the clock showed it.
    fn parse(text: &str, now: Self) -> Option<Self> {
        if let Ok(ago) = humantime::parse_duration(text.trim_end_matches(" ago")) {
            return Some(Self { unix_ms: now.unix_ms.saturating_sub(ago.as_millis().clamped()) });
        }
        let text = text.trim_end_matches('Z');
        let (date, time) = match text.split_once(['T', ' ']) {
            Some((date, time)) => (Some(date), time),
            None if text.contains(':') => (None, text),
            None => (Some(text), "00:00"),
        };
        let seconds = if time.matches(':').count() == 1 { ":00" } else { "" };
        let whole = format!("{}T{:0>8}Z", date.unwrap_or("1970-01-01"), format!("{time}{seconds}"));
        let since_1970 = humantime::parse_rfc3339(&whole).ok()?.duration_since(UNIX_EPOCH).ok()?;
        let ms = since_1970.as_millis().clamped();
        let unix_ms =
            if date.is_some() { ms } else { now.unix_ms - now.unix_ms.checked_sub(ms)? % DAY_MS };
        Some(Self { unix_ms })
    }
}

impl FromStr for Moment {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Self::parse(text, Self::now()).ok_or(
            "write a time in UTC, such as 14:02 or 2027-01-08T14:02, or how long ago, such as 90min",
        )
    }
}

impl From<Moment> for SystemTime {
    fn from(moment: Moment) -> Self {
        // The library writes no year after 9999.
        UNIX_EPOCH + Duration::from_millis(moment.unix_ms.min(253_402_300_799_000))
    }
}

impl fmt::Display for Moment {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        humantime::format_rfc3339_seconds((*self).into()).fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at_noon(text: &str) -> Option<String> {
        Moment::parse(text, "2027-01-08T12:00:00Z".parse().unwrap()).map(|it| it.to_string())
    }

    #[test]
    fn a_time_may_be_a_date_a_time_of_day_or_an_age() {
        for (text, meant) in [
            ("9:30", "2027-01-08T09:30:00Z"),
            ("14:02:07", "2027-01-07T14:02:07Z"),
            ("2027-01-03", "2027-01-03T00:00:00Z"),
            ("2027-01-03 14:02", "2027-01-03T14:02:00Z"),
            ("2027-01-03T14:02:07.250Z", "2027-01-03T14:02:07Z"),
            ("90min ago", "2027-01-08T10:30:00Z"),
        ] {
            assert_eq!(at_noon(text).as_deref(), Some(meant), "{text}");
        }
    }

    #[test]
    fn a_time_in_another_zone_or_no_time_at_all_is_refused() {
        for text in ["", "14", "25:00", "noon", "2027-13-01", "2027-01-03T14:02:00+01:00", "é:é"]
        {
            assert_eq!(at_noon(text), None, "{text}");
        }
    }
}
