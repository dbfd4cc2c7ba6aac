//! Dates and times from their fields, as in `datetime({year: 2024, week: 5, hour: 12})`.

use std::collections::BTreeMap;

use jiff::Span;
use jiff::civil::{Date, ISOWeekDate, Time, Weekday};

use crate::error::{QueryError, Reason, Result};
use crate::value::duration::{MILLISECOND, SECOND};
use crate::value::{DateTime, Entries, Value, Zone};

fn create_field_error(cause: impl std::fmt::Display) -> QueryError {
    Reason::InvalidArgumentValue.to_error(format!("invalid fields of a date or time: {cause}"))
}

/// The fields that are not used yet, by their names in lower case.
struct Fields<'a>(BTreeMap<String, &'a Value>);

impl Fields<'_> {
    fn contains(&self, name: &str) -> bool {
        self.0.contains_key(name)
    }

    fn take_integer<T: TryFrom<i64>>(&mut self, name: &str) -> Result<Option<T>> {
        let integer = self.0.remove(name).map(Value::to_integer).transpose()?;
        let narrow =
            |it| T::try_from(it).map_err(|_| create_field_error(format!("{name} is {it}")));
        integer.map(narrow).transpose()
    }

    /// Takes the fields `names`, from the largest unit. Without `has_base`, none can be skipped.
    fn take_integers<const N: usize>(
        &mut self,
        names: [&str; N],
        has_base: bool,
    ) -> Result<[Option<i16>; N]> {
        let mut integers = [None; N];
        for (index, name) in names.iter().enumerate() {
            integers[index] = self.take_integer(name)?;
            if !has_base && index > 0 && integers[index].is_some() && integers[index - 1].is_none()
            {
                return Err(create_field_error(format!("{name} needs {}", names[index - 1])));
            }
        }
        Ok(integers)
    }

    fn take_date(&mut self, base: Option<Date>) -> Result<Date> {
        if base.is_none() && !self.contains("year") {
            return Err(create_field_error("year is missing"));
        }
        let (has_base, default) = (base.is_some(), base.unwrap_or(Date::constant(2001, 1, 1)));
        let date = if self.contains("week") || self.contains("dayofweek") {
            let [year, week, day] = self.take_integers(["year", "week", "dayofweek"], has_base)?;
            let default = default.iso_week_date();
            let weekday = day
                .map_or(Ok(default.weekday()), |it| Weekday::from_monday_one_offset(saturate(it)));
            let (year, week) =
                (year.unwrap_or(default.year()), week.map_or(default.week(), saturate));
            weekday.and_then(|weekday| ISOWeekDate::new(year, week, weekday)).map(Date::from)
        } else if self.contains("quarter") || self.contains("dayofquarter") {
            let [year, quarter, day] =
                self.take_integers(["year", "quarter", "dayofquarter"], has_base)?;
            let start = find_quarter_start(default);
            let month = quarter
                .map_or(start.month(), |it| saturate(it).saturating_mul(3).saturating_sub(2));
            let start =
                Date::new(year.unwrap_or(default.year()), month, 1).map_err(create_field_error)?;
            let day = day
                .unwrap_or(default.day_of_year() - find_quarter_start(default).day_of_year() + 1);
            let date = start.checked_add(Span::new().days(i32::from(day) - 1));
            if date.as_ref().is_ok_and(|date| find_quarter_start(*date) != start) {
                return Err(create_field_error(format!("dayOfQuarter is {day}")));
            }
            date
        } else if self.contains("ordinalday") {
            let [year, day] = self.take_integers(["year", "ordinalday"], has_base)?;
            default
                .with()
                .year(year.unwrap_or(default.year()))
                .day_of_year(day.unwrap_or(1))
                .build()
        } else {
            let [year, month, day] = self.take_integers(["year", "month", "day"], has_base)?;
            let start = Date::new(
                year.unwrap_or(default.year()),
                month.map_or(default.month(), saturate),
                1,
            );
            start.and_then(|start| {
                start
                    .with()
                    .day(day.map_or(default.day().min(start.days_in_month()), saturate))
                    .build()
            })
        };
        date.map_err(create_field_error)
    }

    fn take_time(&mut self, base: Option<Time>) -> Result<Time> {
        let [hour, minute, second] =
            self.take_integers(["hour", "minute", "second"], base.is_some())?;
        let (default, mut fraction) = (base.unwrap_or_default(), None);
        for (name, length) in
            [("millisecond", 1_000_000), ("microsecond", 1_000), ("nanosecond", 1)]
        {
            if let Some(count) = self.take_integer::<u32>(name)? {
                *fraction.get_or_insert(0) += i64::from(count) * length;
            }
        }
        Time::new(
            hour.map_or(default.hour(), saturate),
            minute.map_or(default.minute(), saturate),
            second.map_or(default.second(), saturate),
            fraction.map_or(default.subsec_nanosecond(), |it| it.try_into().unwrap_or(i32::MAX)),
        )
        .map_err(create_field_error)
    }

    fn take_base(&mut self, name: &str) -> Result<Option<DateTime>> {
        self.0.remove(name).map(DateTime::from_value).transpose()
    }
}

/// No field accepts the bounds, so the constructor refuses a saturated value.
fn saturate(integer: i16) -> i8 {
    integer.clamp(i8::MIN.into(), i8::MAX.into()) as i8
}

pub(super) fn find_quarter_start(date: Date) -> Date {
    jiff::civil::date(date.year(), (date.month() - 1) / 3 * 3 + 1, 1)
}

/// Builds an instant from the fields in `map`. Without `has_time`, those of a time are refused.
pub(super) fn build_time(map: &Entries, now: i128, has_time: bool) -> Result<DateTime> {
    let mut fields =
        Fields(map.iter().map(|(key, value)| (key.to_ascii_lowercase(), value)).collect());
    let zone = fields.0.remove("timezone").map(|it| Zone::parse(it.to_str()?)).transpose()?;
    let instant = if fields.0.is_empty() && zone.is_some() {
        Some(now)
    } else if let Some(count) = fields.take_integer::<i128>("epochmillis")? {
        Some(count * MILLISECOND)
    } else if let Some(count) = fields.take_integer::<i128>("epochseconds")? {
        Some(count * SECOND + fields.take_integer::<i128>("nanosecond")?.unwrap_or(0))
    } else {
        None
    };
    let time = if let Some(instant) = instant {
        DateTime::from_instant(instant, zone.unwrap_or(Zone::UTC))?
    } else {
        let base = fields.take_base("datetime")?;
        let date_base = fields.take_base("date")?.or(base.clone());
        let time_base = fields.take_base("time")?.or(base);
        let date = fields.take_date(date_base.map(|base| base.local.date()))?;
        let clock =
            has_time.then(|| fields.take_time(time_base.as_ref().map(|it| it.local.time())));
        let local = date.to_datetime(clock.transpose()?.unwrap_or_default());
        match (time_base, zone) {
            (Some(base), None) => base.with_local(local)?,
            (Some(base), Some(zone)) if has_time => base.with_local(local)?.with_zone(zone)?,
            (Some(base), Some(zone)) => {
                base.with_local(date.to_datetime(base.local.time()))?.with_zone(zone)?
            }
            (None, zone) => DateTime::from_local(local, zone.unwrap_or(Zone::UTC), None)?,
        }
    };
    match fields.0.into_keys().next() {
        Some(name) => {
            Err(create_field_error(format!("`{name:.60}` is unknown, or conflicts with another")))
        }
        None => Ok(time),
    }
}

/// Replaces a year, a month, a week date or an ordinal date at the start of `text` by a calendar date.
pub(super) fn expand_date_text(text: &str) -> Option<String> {
    let (date, time) = text.split_at(text.find('T').unwrap_or(text.len()));
    let mask_digit = |character: char| if character.is_ascii_digit() { '0' } else { character };
    let shape: String = date.chars().take(11).map(mask_digit).collect();
    let digits: String = date.chars().take(11).filter(char::is_ascii_digit).collect();
    let (year, remainder) = digits.split_at_checked(4)?;
    let (year, shape) = (year.parse().ok()?, shape.strip_prefix("0000")?);
    let date = match shape.strip_prefix('-').unwrap_or(shape) {
        "W00" | "W000" | "W00-0" => {
            let (week, day) = remainder.split_at(2);
            let day = if day.is_empty() { 1 } else { day.parse().ok()? };
            ISOWeekDate::new(year, week.parse().ok()?, Weekday::from_monday_one_offset(day).ok()?)
                .map(Date::from)
        }
        "" if shape.is_empty() => Date::new(year, 1, 1),
        "00" => Date::new(year, remainder.parse().ok()?, 1),
        "000" => Date::new(year, 1, 1).ok()?.with().day_of_year(remainder.parse().ok()?).build(),
        _ => return None,
    };
    Some(format!("{}{time}", date.ok()?))
}
