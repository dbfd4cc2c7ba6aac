//! Functions on dates, timestamps and durations, and the fields of the first two.

use jiff::{Span, civil};

use super::calendar::{build_time, expand_date_text, find_quarter_start};
use super::{Function, Implementation, Returns};
use crate::error::{Reason, Result};
use crate::types::Kinds;
use crate::value::duration::{DAY, HOUR, MICROSECOND, MILLISECOND, MINUTE, SECOND};
use crate::value::{DateTime, Duration, Value, Zone, create_range_error, parse_instant};

const ONE: &[Kinds] = &[Kinds::ANY];
const TWO: &[Kinds] = &[Kinds::ANY; 2];
const TRUNCATION: &[Kinds] = &[Kinds::STRING, Kinds::ANY, Kinds::MAP];

const fn define_constructor(
    name: &'static str,
    call: fn(&[Value], i128) -> Result<Value>,
) -> Function {
    Function::new(name, ONE, Returns::Any, Implementation::Clock(call)).with_required_count(0)
}

const fn define_pure(
    name: &'static str,
    parameters: &'static [Kinds],
    call: fn(&[Value]) -> Result<Value>,
) -> Function {
    Function::new_pure(name, parameters, Returns::Any, call)
}

pub(super) const FUNCTIONS: &[Function] = &[
    define_constructor("date", |arguments, now| {
        Ok(create_time(arguments, now, false)?.map_or(Value::Null, |time| time.to_date()))
    }),
    define_constructor("datetime", create_datetime),
    define_constructor("timestamp", |arguments, now| match arguments {
        [] => Ok(Value::Integer((now / MILLISECOND) as i64)),
        _ => create_time(arguments, now, true)?
            .map_or(Ok(Value::Null), |time| Ok(time.with_zone(Zone::UTC)?.into_value())),
    }),
    define_constructor(
        "date.statement",
        |arguments, now| Ok(read_clock(arguments, now)?.to_date()),
    ),
    define_constructor("date.transaction", |arguments, now| {
        Ok(read_clock(arguments, now)?.to_date())
    }),
    define_constructor("datetime.statement", |arguments, now| {
        Ok(read_clock(arguments, now)?.into_value())
    }),
    define_constructor("datetime.transaction", |arguments, now| {
        Ok(read_clock(arguments, now)?.into_value())
    }),
    define_pure("datetime.fromEpoch", TWO, |arguments| {
        convert_epoch(&arguments[0], SECOND, arguments[1].to_integer()?)
    }),
    define_pure("datetime.fromEpochMillis", ONE, |arguments| {
        convert_epoch(&arguments[0], MILLISECOND, 0)
    }),
    define_pure("date.truncate", TRUNCATION, |arguments| Ok(truncate_time(arguments)?.to_date()))
        .with_required_count(2),
    define_pure("datetime.truncate", TRUNCATION, |arguments| {
        Ok(truncate_time(arguments)?.into_value())
    })
    .with_required_count(2),
    define_pure("duration", ONE, |arguments| match &arguments[0] {
        Value::Duration(_) => Ok(arguments[0].clone()),
        Value::String(text) => Duration::parse(text).map(Value::from),
        Value::Map(map) if map.values().any(Value::is_null) => Ok(Value::Null),
        Value::Map(map) => {
            Duration::from_amounts(map.iter().map(|(unit, it)| (&**unit, it.clone())))
                .map(Value::from)
        }
        other => Err(other.reject_type("a string or a map")),
    }),
    define_pure("duration.between", TWO, |arguments| measure_duration(arguments, [true; 3])),
    define_pure("duration.inMonths", TWO, |arguments| {
        measure_duration(arguments, [true, false, false])
    }),
    define_pure("duration.inDays", TWO, |arguments| {
        measure_duration(arguments, [false, true, false])
    }),
    define_pure("duration.inSeconds", TWO, |arguments| {
        measure_duration(arguments, [false, false, true])
    }),
];

/// The optional argument is a time zone.
fn read_clock(arguments: &[Value], now: i128) -> Result<DateTime> {
    DateTime::from_instant(
        now,
        arguments.first().map_or(Ok(Zone::UTC), |it| Zone::parse(it.to_str()?))?,
    )
}

/// Evaluates the argument of `date()` or, with `has_time`, of `datetime()`. `None` is null.
fn create_time(arguments: &[Value], now: i128, has_time: bool) -> Result<Option<DateTime>> {
    match arguments.first() {
        None => read_clock(&[], now),
        Some(Value::Map(map)) if map.values().any(Value::is_null) => return Ok(None),
        Some(Value::Map(map)) => build_time(map, now, has_time),
        Some(Value::String(text)) => {
            DateTime::from_value(&expand_date_text(text).as_deref().unwrap_or(text).into())
        }
        Some(other) => DateTime::from_value(other),
    }
    .map(Some)
}

fn create_datetime(arguments: &[Value], now: i128) -> Result<Value> {
    Ok(create_time(arguments, now, true)?.map_or(Value::Null, DateTime::into_value))
}

fn convert_epoch(count: &Value, unit_length: i128, nanoseconds: i64) -> Result<Value> {
    let instant = i128::from(count.to_integer()?) * unit_length + i128::from(nanoseconds);
    Ok(DateTime::from_instant(instant, Zone::UTC)?.into_value())
}

fn truncate_time(arguments: &[Value]) -> Result<DateTime> {
    if arguments.get(2).is_some_and(|fields| fields.list_children().next().is_some()) {
        return Reason::Unsupported.fail("truncate() with a map of fields is not supported");
    }
    let (unit, time) = (arguments[0].to_str()?, DateTime::from_value(&arguments[1])?);
    let date = time.local.date();
    let find_year_start = |length: i16| civil::Date::new(date.year() / length * length, 1, 1);
    let (start, length) = match unit.to_ascii_lowercase().as_str() {
        "millennium" => (find_year_start(1_000), DAY),
        "century" => (find_year_start(100), DAY),
        "decade" => (find_year_start(10), DAY),
        "year" => (find_year_start(1), DAY),
        "weekyear" => (date.iso_week_date().first_of_year().map(|it| it.date()), DAY),
        "quarter" => (Ok(find_quarter_start(date)), DAY),
        "month" => (Ok(date.first_of_month()), DAY),
        "week" => (date.iso_week_date().first_of_week().map(|it| it.date()), DAY),
        "day" => (Ok(date), DAY),
        "hour" => (Ok(date), HOUR),
        "minute" => (Ok(date), MINUTE),
        "second" => (Ok(date), SECOND),
        "millisecond" => (Ok(date), MILLISECOND),
        "microsecond" => (Ok(date), MICROSECOND),
        _ => {
            return Reason::InvalidArgumentValue
                .fail(format!("truncate() has no unit `{unit:.60}`"));
        }
    };
    let elapsed = time.local.time().duration_since(civil::Time::MIN).as_nanos();
    let clock =
        civil::Time::MIN.wrapping_add(Span::new().nanoseconds((elapsed / length * length) as i64));
    let start = start.map_err(|_| create_range_error())?.to_datetime(clock);
    // A repeated hour is two hours, but a day with a repeated midnight is one day.
    DateTime::from_period_start(start, time.zone, (length < DAY).then_some(time.offset))
}

/// Returns the time from the first argument to the second. The flags say whether the result has
/// whole months, whole days and the remaining time.
fn measure_duration(
    arguments: &[Value],
    [has_months, has_days, has_time]: [bool; 3],
) -> Result<Value> {
    let parse_text = |value: &Value| match value {
        Value::String(text) => parse_instant(text),
        other => Ok(other.clone()),
    };
    let arguments = [parse_text(&arguments[0])?, parse_text(&arguments[1])?];
    let (mut start, mut end) =
        (DateTime::from_value(&arguments[0])?, DateTime::from_value(&arguments[1])?);
    // A date has no time zone, so it takes that of the other argument.
    match arguments {
        [Value::Date(_), _] => {
            start = DateTime::from_period_start(start.local, end.zone.clone(), None)?
        }
        [_, Value::Date(_)] => {
            end = DateTime::from_period_start(end.local, start.zone.clone(), None)?
        }
        _ => end = end.with_zone(start.zone.clone())?,
    }
    let mut duration = Duration::default();
    if has_months {
        let count_months = |it: civil::DateTime| i64::from(it.year()) * 12 + i64::from(it.month());
        let months = count_months(end.local) - count_months(start.local);
        let ordering =
            (end.local.day(), end.local.time()).cmp(&(start.local.day(), start.local.time()));
        let is_last_month_partial = months.signum() == -(ordering as i64);
        duration.months = months - if is_last_month_partial { months.signum() } else { 0 };
    }
    if has_days {
        let elapsed = end.local.duration_since(start.add_duration(&duration)?.local);
        duration.days = (elapsed.as_nanos() / DAY) as i64;
    }
    if has_time {
        duration.nanoseconds = end.get_instant() - start.add_duration(&duration)?.get_instant();
    }
    Ok(duration.into())
}

/// Returns a field of a date, or of a timestamp in its time zone.
pub(crate) fn get_time_field(value: &Value, field: &str) -> Result<Value> {
    let time = DateTime::from_value(value)?;
    let (local, date) = (time.local, time.local.date());
    let reject = || {
        Reason::InvalidArgumentValue
            .fail(format!("{} has no field `{field}`", value.get_type_name()))
    };
    Ok(Value::Integer(match field.to_ascii_lowercase().as_str() {
        "year" => date.year().into(),
        "quarter" => ((date.month() + 2) / 3).into(),
        "month" => date.month().into(),
        "week" => date.iso_week_date().week().into(),
        "weekyear" => date.iso_week_date().year().into(),
        "day" => date.day().into(),
        "ordinalday" => date.day_of_year().into(),
        "dayofquarter" | "quarterday" => {
            (date.day_of_year() - find_quarter_start(date).day_of_year() + 1).into()
        }
        "dayofweek" | "weekday" => date.weekday().to_monday_one_offset().into(),
        _ if matches!(value, Value::Date(_)) => return reject(),
        "hour" => local.hour().into(),
        "minute" => local.minute().into(),
        "second" => local.second().into(),
        "millisecond" => local.millisecond().into(),
        "microsecond" => (local.subsec_nanosecond() / 1_000).into(),
        "nanosecond" => local.subsec_nanosecond().into(),
        "epochseconds" => time.get_instant().div_euclid(SECOND) as i64,
        "epochmillis" => time.get_instant().div_euclid(MILLISECOND) as i64,
        "offsetminutes" => (time.offset.seconds() / 60).into(),
        "offsetseconds" => time.offset.seconds().into(),
        "offset" => return Ok(time.format_offset().as_str().into()),
        "timezone" => return Ok(time.get_zone_name().unwrap_or(&time.format_offset()).into()),
        _ => return reject(),
    }))
}
