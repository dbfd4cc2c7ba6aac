//! Dates and instants: their text, time zones and calendar arithmetic.

use std::fmt;
use std::sync::{Arc, LazyLock};

use jiff::fmt::temporal::Pieces;
use jiff::tz::{AmbiguousOffset, Offset, TimeZone, TimeZoneDatabase};
use jiff::{SignedDuration, Span, Timestamp, civil};

use super::Value;
use super::duration::{DAY, Duration, MICROSECOND, SECOND};
use crate::error::{QueryError, Reason, Result};

const EPOCH: civil::DateTime = civil::datetime(1970, 1, 1, 0, 0, 0, 0);

/// Part of the binary, so that all servers of one release agree and none reads a file.
static TIME_ZONES: LazyLock<TimeZoneDatabase> = LazyLock::new(TimeZoneDatabase::bundled);

/// A time zone: a name of the IANA database, or a fixed offset.
#[derive(Clone, Debug)]
pub(crate) enum Zone {
    Fixed(Offset),
    Named(TimeZone),
}

/// An instant with a time zone, in nanoseconds and in the years 0000 to 9999. `jiff::Zoned` would
/// not hold the last day, which a timestamp column does.
#[derive(Clone, Debug)]
pub struct DateTime {
    pub(crate) local: civil::DateTime,
    pub(crate) offset: Offset,
    pub(crate) zone: Zone,
}

pub(crate) fn create_range_error() -> QueryError {
    Reason::NumberOutOfRange.to_error("the result is outside the years 0000 to 9999")
}

impl Zone {
    pub(crate) const UTC: Self = Self::Fixed(Offset::UTC);

    /// Parses `Z`, `+01:00` or `Europe/Paris`.
    pub(crate) fn parse(text: &str) -> Result<Self> {
        let zone = if text == "Z" || text.starts_with(['+', '-']) {
            let text = format!("1970-01-01T00:00{text}");
            Pieces::parse(&text).ok().and_then(|it| it.to_numeric_offset()).map(Self::Fixed)
        } else {
            TIME_ZONES.get(text).ok().map(Self::Named)
        };
        let message = || format!("there is no time zone `{text:.60}`");
        zone.ok_or_else(|| Reason::InvalidArgumentValue.to_error(message()))
    }
}

impl DateTime {
    /// Creates the instant `nanoseconds` after 1970-01-01T00:00:00Z.
    pub(crate) fn from_instant(nanoseconds: i128, zone: Zone) -> Result<Self> {
        let offset = match &zone {
            Zone::Fixed(offset) => *offset,
            Zone::Named(zone) => {
                zone.to_offset(Timestamp::from_nanosecond(nanoseconds).unwrap_or(Timestamp::MAX))
            }
        };
        let elapsed = SignedDuration::try_from_nanos_i128(nanoseconds)
            .and_then(|elapsed| elapsed.checked_add(offset.duration_since(Offset::UTC)));
        let local = elapsed.and_then(|elapsed| EPOCH.checked_add(elapsed).ok());
        let local = local.filter(|local| local.year() >= 0).ok_or_else(create_range_error)?;
        Ok(Self { local, offset, zone })
    }

    /// A time that `zone` skips moves forward. One that it repeats takes the earlier offset, unless
    /// `preferred_offset` is the later one.
    pub(crate) fn from_local(
        local: civil::DateTime,
        zone: Zone,
        preferred_offset: Option<Offset>,
    ) -> Result<Self> {
        let offset = match &zone {
            Zone::Fixed(offset) => *offset,
            Zone::Named(zone) => match zone.to_ambiguous_timestamp(local).offset() {
                AmbiguousOffset::Unambiguous { offset } => offset,
                AmbiguousOffset::Fold { after, .. } if Some(after) == preferred_offset => after,
                AmbiguousOffset::Fold { before, .. } | AmbiguousOffset::Gap { before, .. } => {
                    before
                }
            },
        };
        Self::from_instant(compute_instant(local, offset), zone)
    }

    /// Like [`Self::from_local`], but a skipped time becomes the first instant after its gap.
    pub(crate) fn from_period_start(
        local: civil::DateTime,
        zone: Zone,
        preferred_offset: Option<Offset>,
    ) -> Result<Self> {
        let time = Self::from_local(local, zone, preferred_offset)?;
        let transition = match (&time.zone, Timestamp::from_nanosecond(time.get_instant() + SECOND))
        {
            (Zone::Named(zone), Ok(later)) if time.local != local => {
                zone.preceding(later).next().map(|it| it.timestamp().as_nanosecond())
            }
            _ => None,
        };
        Self::from_instant(transition.unwrap_or(time.get_instant()), time.zone)
    }

    /// Converts a date to its midnight in UTC, and parses a string.
    pub(crate) fn from_value(value: &Value) -> Result<Self> {
        match (value, value.get_instant()) {
            (Value::DateTime(time), _) => Ok((**time).clone()),
            (Value::String(text), _) => Self::from_value(&parse_instant(text)?),
            (_, Some(instant)) => Self::from_instant(instant, Zone::UTC),
            _ => Err(value.reject_type("a date or a timestamp")),
        }
    }

    pub(crate) fn get_instant(&self) -> i128 {
        compute_instant(self.local, self.offset)
    }

    pub(crate) fn with_zone(&self, zone: Zone) -> Result<Self> {
        Self::from_instant(self.get_instant(), zone)
    }

    pub(crate) fn with_local(&self, local: civil::DateTime) -> Result<Self> {
        Self::from_local(local, self.zone.clone(), Some(self.offset))
    }

    /// Adds the months, then the days, both in the calendar of the zone, then the elapsed time.
    pub(crate) fn add_duration(&self, duration: &Duration) -> Result<Self> {
        let spans = [Span::new().try_months(duration.months), Span::new().try_days(duration.days)];
        let local = spans.into_iter().try_fold(self.local, |local, span| local.checked_add(span?));
        let moved = self.with_local(local.map_err(|_| create_range_error())?)?;
        Self::from_instant(moved.get_instant() + duration.nanoseconds, moved.zone)
    }

    /// Returns the local date.
    pub(crate) fn to_date(&self) -> Value {
        Value::Date(compute_instant(self.local, Offset::UTC).div_euclid(DAY) as i32)
    }

    /// Returns a [`Value::Timestamp`] if that loses nothing.
    pub(crate) fn into_value(self) -> Value {
        let instant = self.get_instant();
        match self.zone {
            Zone::Fixed(Offset::UTC) if instant % MICROSECOND == 0 => {
                Value::Timestamp((instant / MICROSECOND) as i64)
            }
            _ => Value::DateTime(Arc::new(self)),
        }
    }

    pub(crate) fn format_offset(&self) -> String {
        let (sign, seconds) =
            (if self.offset.is_negative() { '-' } else { '+' }, self.offset.seconds().abs());
        match (seconds / 3_600, seconds / 60 % 60, seconds % 60) {
            (0, 0, 0) => "Z".to_owned(),
            (hours, minutes, 0) => format!("{sign}{hours:02}:{minutes:02}"),
            (hours, minutes, seconds) => format!("{sign}{hours:02}:{minutes:02}:{seconds:02}"),
        }
    }

    pub(crate) fn get_zone_name(&self) -> Option<&str> {
        if let Zone::Named(zone) = &self.zone { zone.iana_name() } else { None }
    }

    /// Formats the value in RFC 3339, which has no name of a time zone.
    pub(crate) fn format_rfc3339(&self) -> String {
        format!("{}{}", self.local, self.format_offset())
    }
}

/// RFC 3339, then the name of the time zone in brackets if it has one.
impl fmt::Display for DateTime {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.format_rfc3339())?;
        self.get_zone_name().map_or(Ok(()), |name| write!(formatter, "[{name}]"))
    }
}

fn compute_instant(local: civil::DateTime, offset: Offset) -> i128 {
    (local.duration_since(EPOCH) - offset.duration_since(Offset::UTC)).as_nanos()
}

impl Value {
    /// Returns the nanoseconds from 1970-01-01T00:00:00Z to an instant, or to a date's midnight in UTC.
    pub(crate) fn get_instant(&self) -> Option<i128> {
        match self {
            Self::Date(days) => Some(i128::from(*days) * DAY),
            Self::Timestamp(microseconds) => Some(i128::from(*microseconds) * MICROSECOND),
            Self::DateTime(time) => Some(time.get_instant()),
            _ => None,
        }
    }
}

/// Parses an ISO 8601 calendar date, with an optional time. Without an offset or zone, it is in UTC.
pub(crate) fn parse_instant(text: &str) -> Result<Value> {
    let reject = |cause: &str| {
        let message = format!("the string {:?} {cause}", format!("{text:.60}"));
        Reason::InvalidArgumentValue.to_error(message)
    };
    let pieces = Pieces::parse(text).map_err(|_| {
        reject("is not a date or a timestamp (YYYY-MM-DD, or YYYY-MM-DDThh:mm:ssZ)")
    })?;
    let time = pieces.time().unwrap_or_default();
    // The parser reads a leap second as second 59.
    let time_digits =
        text.bytes().skip_while(|byte| !b"Tt ".contains(byte)).filter(u8::is_ascii_digit);
    if time.second() == 59 && time_digits.skip(4).take(2).eq(*b"60") {
        return Err(reject("has a leap second"));
    }
    let (local, offset) = (pieces.date().to_datetime(time), pieces.to_numeric_offset());
    let named_zone =
        pieces.to_time_zone_with(&TIME_ZONES).map_err(|_| reject("has an unknown time zone"))?;
    let has_time = pieces.time().is_some() || named_zone.is_some();
    let zone = named_zone.map_or(Zone::Fixed(offset.unwrap_or(Offset::UTC)), Zone::Named);
    let parsed = match offset {
        Some(offset) => DateTime::from_instant(compute_instant(local, offset), zone)?,
        None => DateTime::from_local(local, zone, None)?,
    };
    Ok(if has_time { parsed.into_value() } else { parsed.to_date() })
}
