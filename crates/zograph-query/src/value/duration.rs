//! Durations. `jiff::Span` has one sign for all units, and openCypher's durations have one for each.

use std::cmp::Ordering;
use std::fmt;
use std::sync::Arc;

use super::Value;
use crate::error::{QueryError, Reason, Result};

// The lengths of the units, in nanoseconds.
pub(crate) const MICROSECOND: i128 = 1_000;
pub(crate) const MILLISECOND: i128 = 1_000_000;
pub(crate) const SECOND: i128 = 1_000_000_000;
pub(crate) const MINUTE: i128 = 60 * SECOND;
pub(crate) const HOUR: i128 = 60 * MINUTE;
pub(crate) const DAY: i128 = 24 * HOUR;
/// The mean month of the Gregorian calendar, which converts a fraction of a month to days.
const MONTH: i128 = 2_629_746 * SECOND;

/// Each unit's name, the index of its component in [`Totals`], and its length.
const UNITS: [(&str, usize, i128); 11] = [
    ("years", 0, 12 * MONTH),
    ("quarters", 0, 3 * MONTH),
    ("months", 0, MONTH),
    ("weeks", 1, 7 * DAY),
    ("days", 1, DAY),
    ("hours", 2, HOUR),
    ("minutes", 2, MINUTE),
    ("seconds", 2, SECOND),
    ("milliseconds", 2, MILLISECOND),
    ("microseconds", 2, MICROSECOND),
    ("nanoseconds", 2, 1),
];

/// The months, the days and the elapsed time, each in nanoseconds, so that they can have fractions.
type Totals = [i128; 3];

/// An amount of time. Its components are separate, because months and days vary in length.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Duration {
    pub(crate) months: i64,
    pub(crate) days: i64,
    /// The whole seconds fit in 64 bits.
    pub(crate) nanoseconds: i128,
}

fn create_overflow_error() -> QueryError {
    Reason::NumberOutOfRange.to_error("the months, days or seconds of the duration exceed 64 bits")
}

/// Multiplies by a number, and rounds to an integer.
fn multiply_total(total: i128, factor: &Value) -> Result<i128> {
    let (whole, fraction) = match factor {
        Value::Integer(integer) => (i128::from(*integer), 0.0),
        other => other.to_float().map(|float| (float as i128, float.fract()))?,
    };
    let remainder = (total as f64 * fraction).round_ties_even();
    let product = total.checked_mul(whole).filter(|_| remainder.is_finite());
    product.and_then(|it| it.checked_add(remainder as i128)).ok_or_else(create_overflow_error)
}

impl Duration {
    /// Moves the fraction of a month to the days, and that of a day to the elapsed time.
    fn from_totals([months, days, time]: Totals) -> Result<Self> {
        let days = days.saturating_add(months % MONTH);
        let nanoseconds = time.saturating_add(days % DAY);
        let narrow = |count: i128| i64::try_from(count).map_err(|_| create_overflow_error());
        narrow(nanoseconds.div_euclid(SECOND))?;
        Ok(Self { months: narrow(months / MONTH)?, days: narrow(days / DAY)?, nanoseconds })
    }

    fn to_totals(self) -> Totals {
        [i128::from(self.months) * MONTH, i128::from(self.days) * DAY, self.nanoseconds]
    }

    /// Sums amounts of units such as `days`.
    pub(crate) fn from_amounts<'a>(
        amounts: impl IntoIterator<Item = (&'a str, Value)>,
    ) -> Result<Self> {
        let mut totals = Totals::default();
        for (name, amount) in amounts {
            let Some(&(_, index, length)) = UNITS.iter().find(|it| it.0.eq_ignore_ascii_case(name))
            else {
                let names = UNITS.map(|unit| unit.0).join(", ");
                let message = format!("a duration has no unit `{name:.60}`; the units are {names}");
                return Reason::InvalidArgumentValue.fail(message);
            };
            let sum = totals[index].checked_add(multiply_total(length, &amount)?);
            totals[index] = sum.ok_or_else(create_overflow_error)?;
        }
        Self::from_totals(totals)
    }

    /// Parses ISO 8601, such as `P1DT2.5H` or `P0001-02-03T04:05:06`. Each amount can have a sign.
    pub(crate) fn parse(text: &str) -> Result<Self> {
        let unsigned = text.strip_prefix(['+', '-']).unwrap_or(text).to_ascii_uppercase();
        let Some(amounts) = unsigned.strip_prefix('P').and_then(parse_amounts) else {
            let text = format!("{text:.60}");
            let message = format!("the string {text:?} is not a duration, such as P1DT12H");
            return Reason::InvalidArgumentValue.fail(message);
        };
        Self::from_amounts(amounts)?.multiply(&Value::Integer(if text.starts_with('-') {
            -1
        } else {
            1
        }))
    }

    pub(crate) fn add_duration(self, other: Self) -> Result<Self> {
        let (left, right) = (self.to_totals(), other.to_totals());
        Self::from_totals([0, 1, 2].map(|index| left[index] + right[index]))
    }

    pub(crate) fn multiply(self, factor: &Value) -> Result<Self> {
        let [months, days, time] = self.to_totals().map(|total| multiply_total(total, factor));
        Self::from_totals([months?, days?, time?])
    }

    pub(crate) fn divide(self, divisor: &Value) -> Result<Self> {
        let float = divisor.to_float()?;
        match divisor {
            _ if float == 0.0 => Reason::DivisionByZero.fail("division of a duration by zero"),
            _ if float.is_nan() => Err(create_overflow_error()),
            Value::Integer(integer) => {
                Self::from_totals(self.to_totals().map(|it| it / i128::from(*integer)))
            }
            _ => Self::from_totals(self.to_totals().map(|it| (it as f64 / float).round() as i128)),
        }
    }

    /// The order of `ORDER BY`: by mean length, then by components.
    pub(crate) fn order(&self, other: &Self) -> Ordering {
        let compute_length = |duration: &Self| duration.to_totals().into_iter().sum::<i128>();
        compute_length(self).cmp(&compute_length(other)).then_with(|| self.cmp(other))
    }

    /// Compares lengths, with 24 hours in a day. Fails if the length of a month decides.
    pub(crate) fn compare(&self, other: &Self) -> Result<Ordering> {
        let [shortest, longest] = [28, 31].map(|month_days| {
            let [left, right] = [self, other].map(|it| {
                (i128::from(it.months) * month_days + i128::from(it.days)) * DAY + it.nanoseconds
            });
            left.cmp(&right)
        });
        if shortest != longest {
            return Reason::InvalidArgumentValue.fail(format!(
                "the order of {self} and {other} depends on the length of a month; add each to a date, or use duration.inDays()"
            ));
        }
        Ok(shortest)
    }

    /// Returns a component in whole units, such as `hours`, or a remainder, such as `minutesOfHour`.
    pub(crate) fn get_field(&self, name: &str) -> Result<Value> {
        let seconds = self.nanoseconds.div_euclid(SECOND);
        let (months, days) = (i128::from(self.months), i128::from(self.days));
        let fraction = self.nanoseconds.rem_euclid(SECOND);
        let count = match name.to_ascii_lowercase().as_str() {
            "years" => months / 12,
            "quarters" => months / 3,
            "months" => months,
            "weeks" => days / 7,
            "days" => days,
            "hours" => seconds / 3_600,
            "minutes" => seconds / 60,
            "seconds" => seconds,
            "milliseconds" => self.nanoseconds.div_euclid(MILLISECOND),
            "microseconds" => self.nanoseconds.div_euclid(MICROSECOND),
            "nanoseconds" => self.nanoseconds,
            "quartersofyear" => months / 3 % 4,
            "monthsofquarter" => months % 3,
            "monthsofyear" => months % 12,
            "daysofweek" => days % 7,
            "minutesofhour" => seconds / 60 % 60,
            "secondsofminute" => seconds % 60,
            "millisecondsofsecond" => fraction / MILLISECOND,
            "microsecondsofsecond" => fraction / MICROSECOND,
            "nanosecondsofsecond" => fraction,
            _ => {
                return Reason::InvalidArgumentValue
                    .fail(format!("a duration has no field `{name}`"));
            }
        };
        count.try_into().map(Value::Integer).map_err(|_| super::operators::create_overflow_error())
    }
}

/// Parses the text after `P`.
fn parse_amounts(text: &str) -> Option<Vec<(&'static str, Value)>> {
    const DATE_UNITS: &[(char, &str)] =
        &[('Y', "years"), ('M', "months"), ('W', "weeks"), ('D', "days")];
    const TIME_UNITS: &[(char, &str)] = &[('H', "hours"), ('M', "minutes"), ('S', "seconds")];
    let (date, time) = text.split_once('T').unwrap_or((text, ""));
    let mut numbers = Vec::new();
    if let ([years, months, days], [hours, minutes, seconds]) =
        (&date.splitn(4, '-').collect::<Vec<_>>()[..], &time.splitn(4, ':').collect::<Vec<_>>()[..])
    {
        numbers.extend([("years", *years), ("months", months), ("days", days)]);
        numbers.extend([("hours", *hours), ("minutes", minutes), ("seconds", seconds)]);
    } else {
        for (mut remainder, units) in [(date, DATE_UNITS), (time, TIME_UNITS)] {
            for &(designator, unit) in units {
                if let Some((number, after)) = remainder.split_once(designator) {
                    numbers.push((unit, number));
                    remainder = after;
                }
            }
            remainder.is_empty().then_some(())?;
        }
    }
    // The fraction is a separate amount, so that it does not round the whole part.
    let mut amounts = Vec::new();
    for (unit, number) in numbers {
        let (whole, digits) = number.split_once(['.', ',']).unwrap_or((number, "0"));
        digits.bytes().all(|byte| byte.is_ascii_digit()).then_some(())?;
        let sign = if whole.starts_with('-') { "-" } else { "" };
        amounts.push((unit, Value::Integer(whole.parse().ok()?)));
        amounts.push((unit, Value::Float(format!("{sign}0.{digits}").parse().ok()?)));
    }
    (!amounts.is_empty()).then_some(amounts)
}

/// ISO 8601, with a sign on each negative amount.
impl fmt::Display for Duration {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let format_amount = |(count, designator): (i128, char)| match count {
            0 => String::new(),
            _ => format!("{count}{designator}"),
        };
        let (months, time) = (i128::from(self.months), self.nanoseconds);
        let date = [(months / 12, 'Y'), (months % 12, 'M'), (self.days.into(), 'D')];
        let date = date.map(format_amount).concat();
        let mut clock =
            [(time / HOUR, 'H'), (time % HOUR / MINUTE, 'M')].map(format_amount).concat();
        if time % MINUTE != 0 || *self == Self::default() {
            let (sign, remainder) = (if time < 0 { "-" } else { "" }, (time % MINUTE).abs());
            let fraction = format!(".{:09}", remainder % SECOND);
            clock +=
                &format!("{sign}{}{}S", remainder / SECOND, fraction.trim_end_matches(['0', '.']));
        }
        write!(formatter, "P{date}{}{clock}", if clock.is_empty() { "" } else { "T" })
    }
}

impl From<Duration> for Value {
    fn from(duration: Duration) -> Self {
        Self::Duration(Arc::new(duration))
    }
}
