//! Dates, timestamps and durations.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::json;
use zograph_commit::ErrorCode;

use crate::harness::Session;

#[tokio::test]
async fn temporal_expressions_have_their_specified_values() {
    let mut session = Session::create("").await;
    let cases = [
        (
            "[date('2024-W05-3'), date('2024-060'), date('202403'), date('2024')]",
            json!(["2024-01-31", "2024-02-29", "2024-03-01", "2024-01-01"]),
        ),
        (
            "[date({year: 2021, week: 1}), date({year: 2024, quarter: 2, dayOfQuarter: 31})]",
            json!(["2021-01-04", "2024-05-01"]),
        ),
        ("date({date: date('2024-01-31'), month: 2})", json!("2024-02-29")),
        ("date(datetime('2024-01-01T23:00-05:00'))", json!("2024-01-01")),
        ("datetime('2024-01-01')", json!("2024-01-01T00:00:00Z")),
        (
            "datetime({year: 2024, month: 7, day: 1, timezone: 'Europe/Paris'})",
            json!("2024-07-01T00:00:00+02:00"),
        ),
        (
            "toString(datetime({epochMillis: 0, timezone: 'Asia/Tokyo'}))",
            json!("1970-01-01T09:00:00+09:00[Asia/Tokyo]"),
        ),
        ("datetime.fromEpoch(-1, 1)", json!("1969-12-31T23:59:59.000000001Z")),
        (
            "timestamp('9999-12-31T23:59:59.999999Z') - duration('PT1S')",
            json!("9999-12-31T23:59:58.999999Z"),
        ),
        (
            "[t IN [datetime('2021-01-03T04:05:06.007008-01:30')] | [t.year, t.weekYear, t.week, t.dayOfWeek, t.hour, t.microsecond, t.offset, t.epochMillis]][0]",
            json!([2021, 2020, 53, 7, 4, 7008, "-01:30", 1_609_652_106_007_i64]),
        ),
        (
            "[date('2024-01-31') + duration('P1M'), date('2024-03-01') - duration({hours: 47})]",
            json!(["2024-02-29", "2024-02-29"]),
        ),
        (
            "[d IN ['P1D', 'PT24H'] | datetime('2024-03-30T12:00[Europe/Paris]') + d]",
            json!(["2024-03-31T12:00:00+02:00", "2024-03-31T13:00:00+02:00"]),
        ),
        (
            "datetime('2024-10-27T02:30+01:00[Europe/Paris]') + duration('PT1S')",
            json!("2024-10-27T02:30:01+01:00"),
        ),
        (
            "[date('2024-03-01') - date('2024-02-01'), datetime('2024-01-03') - '2024-01-01T00:00:01Z']",
            json!(["P29D", "PT47H59M59S"]),
        ),
        (
            "[duration({months: 0.75}), duration('-P1DT1.5S'), duration('P1D') / 3, 1.5 * duration('P1D'), duration('PT0S')]",
            json!(["P22DT19H51M49.5S", "P-1DT-1.5S", "PT8H", "P1DT12H", "PT0S"]),
        ),
        (
            "[d IN [duration('P14M9DT25H1M1.5S')] | [d.years, d.monthsOfYear, d.days, d.hours, d.seconds, d.millisecondsOfSecond]][0]",
            json!([1, 2, 9, 25, 90_061, 500]),
        ),
        (
            "[duration.between('2023-01-31', '2024-03-01T06:00Z'), duration.between('2024-03-01', '2024-01-02')]",
            json!(["P1Y1M1DT6H", "P-1M-30D"]),
        ),
        (
            "[duration.inMonths('2024-01-15', '2024-03-14'), duration.inDays('2024-01-15', '2024-03-14'), duration.inSeconds('2024-01-15', '2024-01-16')]",
            json!(["P1M", "P59D", "PT24H"]),
        ),
        (
            "[duration('P1M') > 'P27D', duration('PT25H') > 'P1D', duration('PT24H') = 'P1D']",
            json!([true, true, false]),
        ),
        (
            "[date.truncate('week', '2024-03-01'), datetime.truncate('hour', '2024-03-01T10:59+05:30')]",
            json!(["2024-02-26", "2024-03-01T10:00:00+05:30"]),
        ),
        (
            "[datetime(null), datetime({epochMillis: null}), date('2024-01-01') + null]",
            json!([null, null, null]),
        ),
        (
            "COLLECT { UNWIND ['PT1H', 'P1D'] AS d RETURN [sum(duration(d)), avg(duration(d)), max(duration(d))] }[0]",
            json!(["P1DT1H", "PT12H30M", "P1D"]),
        ),
        (
            "COUNT { UNWIND ['2024-01-01T01:00+01:00', '2024-01-01'] AS t RETURN DISTINCT datetime(t) }",
            json!(1),
        ),
    ];
    for (expression, expected) in cases {
        let rows = session.get_rows(&format!("RETURN {expression}")).await;
        assert_eq!(rows, json!([[expected]]), "{expression}");
    }
}

#[tokio::test]
async fn invalid_temporal_expressions_name_their_cause() {
    let mut session = Session::create("CREATE NODE TABLE T(time TIMESTAMP PRIMARY KEY);").await;
    for (text, cause) in [
        ("RETURN date('2024-02-30')", "is not a date"),
        ("RETURN date('2024é-é')", "is not a date"),
        ("RETURN datetime('20161231T235960Z')", "leap second"),
        ("RETURN date({year: 2024, day: 3})", "day needs month"),
        ("RETURN date({year: 2024, month: 257})", "month"),
        ("RETURN date({year: 2024, quarter: 1, dayOfQuarter: 92})", "dayOfQuarter is 92"),
        ("RETURN date({year: 2024, hour: 1})", "`hour` is unknown"),
        ("RETURN datetime({timezone: 'Mars/Olympus'})", "no time zone"),
        ("RETURN date('9999-12-31') + duration('P1D')", "0000 to 9999"),
        (
            "RETURN datetime({epochSeconds: -9223372036854775808, timezone: 'Asia/Tokyo'})",
            "0000 to 9999",
        ),
        ("RETURN date().hour", "no field `hour`"),
        ("RETURN date() + 1", "duration({days: 1})"),
        ("RETURN duration({day: 1})", "no unit `day`"),
        ("RETURN duration('P1D2Y')", "is not a duration"),
        ("RETURN duration('P1Y') * 9223372036854775807", "64 bits"),
        ("RETURN duration({days: 1 / 0.0})", "64 bits"),
        ("RETURN duration('P1M') > 'P30D'", "length of a month"),
        ("CREATE (:T {time: datetime.fromEpoch(0, 1)})", "below a microsecond"),
    ] {
        let error = session.get_error(text).await;
        assert!(
            error.code == ErrorCode::InvalidRequest && error.message.contains(cause),
            "{text}: {error}"
        );
    }
    let text = "MERGE (t:T {time: datetime('2024-01-01T01:00+01:00')}) RETURN t.time";
    for _ in 0..2 {
        assert_eq!(session.get_rows(text).await, json!([["2024-01-01T00:00:00Z"]]));
    }
}

#[tokio::test(start_paused = true)]
async fn the_current_time_is_that_of_the_runtime_at_the_start_of_each_run() {
    let mut session = Session::create("").await;
    let text = "UNWIND range(1, 20000) AS x
        RETURN DISTINCT datetime().epochMillis, timestamp(), date() = date(datetime.statement())";
    for _ in 0..2 {
        let now_ms = session.runtime.read_wall_clock_ms();
        assert_eq!(session.get_rows(text).await, json!([[now_ms, now_ms, true]]));
        tokio::time::advance(std::time::Duration::from_secs(5)).await;
    }
}

#[tokio::test]
async fn differences_and_texts_of_random_instants_invert() {
    let (mut session, mut random) = (Session::create("").await, StdRng::seed_from_u64(1));
    let zones = ["Z", "-09:30", "Europe/London", "Australia/Lord_Howe", "America/Sao_Paulo"];
    let text = "WITH datetime($start) AS start, datetime($end) AS end
        WITH start, end, duration.between(start, end) AS span
        RETURN start + span = end, start + (end - start) = end, duration(toString(span)) = span,
            datetime(toString(end)) = end, date({year: end.weekYear, week: end.week, dayOfWeek: end.dayOfWeek}) = date(end)";
    for _ in 0..2_000 {
        let [start, end] = [(); 2].map(|()| {
            json!({
                "epochSeconds": random.random_range(-1_000_000_000..4_000_000_000_i64),
                "nanosecond": random.random_range(0..1_000_000_000),
                "timezone": zones[random.random_range(0..zones.len())],
            })
        });
        let rows = session.run_statement(text, json!({"start": start, "end": end})).await.unwrap();
        assert_eq!(rows, [[true; 5]], "{start} {end}");
    }
}

#[tokio::test]
async fn truncation_and_differences_respect_changes_of_the_offset() {
    let mut session = Session::create("").await;
    for (expression, expected) in [
        ("datetime.truncate('day', '2024-10-27T12:00[Atlantic/Azores]')", "2024-10-27T00:00:00Z"),
        (
            "datetime.truncate('month', '2020-11-15T12:00[America/Havana]')",
            "2020-11-01T00:00:00-04:00",
        ),
        (
            "datetime.truncate('hour', '2025-10-26T02:10+01:00[Europe/Rome]')",
            "2025-10-26T02:00:00+01:00",
        ),
        (
            "datetime.truncate('hour', '2024-09-29T03:50[Pacific/Chatham]')",
            "2024-09-29T03:45:00+13:45",
        ),
        ("duration.inDays('2025-06-01', datetime('2025-06-03T08:00[Asia/Tokyo]'))", "P2D"),
    ] {
        let rows = session.get_rows(&format!("RETURN {expression}")).await;
        assert_eq!(rows, serde_json::json!([[expected]]), "{expression}");
    }
}
