//! The load scenarios and their controls. Each expected failure is a known issue of the README.

use zograph_sim::load::ScenarioName::{self, *};

fn check_limits(name: ScenarioName, is_control: bool, seed: u64) {
    let report = name.create_scenario(is_control, None).run_seed(seed);
    println!("{}", report.timeline);
    assert_eq!(report.report.violations, [""; 0]);
    assert_eq!(report.missed_limits, [""; 0]);
    assert_ne!(report.met_limits, [""; 0]);
}

fn check_scenario(name: ScenarioName) {
    check_limits(name, false, 0);
}

/// For a scenario that misses a limit with only some seeds.
fn check_eight_seeds(name: ScenarioName) {
    (0..8).for_each(|seed| check_limits(name, false, seed));
}

fn check_control(name: ScenarioName) {
    check_limits(name, true, 0);
}

#[test]
fn four_hundred_servers_carry_a_steady_load() {
    check_scenario(SteadyLoad);
}

#[test]
fn exit_of_the_committer_delays_requests_briefly() {
    check_scenario(CommitterExit);
}

#[test]
#[should_panic(expected = "of Lookup in")]
fn graceful_exit_delays_no_read_for_long() {
    check_eight_seeds(CommitterExit);
}

#[test]
fn kill_of_the_committer_delays_requests_briefly() {
    check_scenario(CommitterKill);
}

#[test]
fn pause_of_the_committer_delays_requests_briefly() {
    check_scenario(CommitterPause);
}

#[test]
fn isolation_of_the_committer_delays_requests_briefly() {
    check_scenario(CommitterIsolation);
}

#[test]
fn requests_continue_while_a_zone_is_killed_and_replaced() {
    check_scenario(ZoneKill);
}

#[test]
fn requests_continue_while_a_zone_is_paused_and_resumes() {
    check_scenario(ZonePause);
}

#[test]
fn requests_continue_while_a_zone_is_isolated_and_returns() {
    check_scenario(ZoneIsolation);
}

#[test]
fn requests_continue_during_a_rolling_deployment() {
    check_scenario(RollingDeployment);
}

#[test]
fn requests_continue_while_the_servers_double_and_halve() {
    check_scenario(Scaling);
}

#[test]
fn latency_is_normal_soon_after_a_brownout() {
    check_scenario(Brownout);
}

#[test]
#[should_panic(expected = "of Lookup in")]
fn latency_is_normal_soon_after_a_restart_under_reads() {
    check_scenario(RestartUnderReads);
}

#[test]
#[should_panic(expected = "of Lookup in")]
fn latency_is_normal_if_reads_rise_gradually_after_a_restart() {
    (0..8).for_each(|seed| check_limits(RestartUnderReads, true, seed));
}

#[test]
fn failover_does_not_delay_heavy_reads() {
    check_eight_seeds(FailoverUnderReads);
}

#[test]
fn heavy_reads_are_fast_without_a_failover() {
    check_control(FailoverUnderReads);
}

#[test]
#[should_panic(expected = "of Commit in")]
fn failover_is_fast_after_the_loss_of_the_three_busiest_servers() {
    check_scenario(BusiestServersKill);
}

#[test]
fn failover_is_fast_on_shared_cores() {
    check_control(BusiestServersKill);
}

#[test]
#[should_panic(expected = "of Commit in")]
fn branch_recovers_from_a_failover_under_early_resends() {
    check_eight_seeds(RetryStorm);
}

#[test]
fn branch_recovers_from_a_failover_under_late_resends() {
    check_control(RetryStorm);
}

#[test]
fn high_commit_rate_is_served_from_small_cold_caches() {
    check_scenario(ColdCaches);
}

#[test]
fn low_commit_rate_is_served_from_small_cold_caches() {
    check_control(ColdCaches);
}

#[test]
fn concurrent_large_commits_do_not_block_a_slow_link() {
    check_scenario(SlowLink);
}

#[test]
fn consecutive_large_commits_do_not_block_a_slow_link() {
    check_control(SlowLink);
}

#[test]
#[should_panic(expected = "the limit is")]
fn large_answers_delay_neither_commits_nor_lookups() {
    check_eight_seeds(LargeAnswers);
}

#[test]
fn small_answers_delay_neither_commits_nor_lookups() {
    check_control(LargeAnswers);
}

#[test]
fn simultaneous_forks_finish_soon_and_do_not_delay_commits() {
    check_scenario(SimultaneousForks);
}

#[test]
fn consecutive_forks_finish_soon_and_do_not_delay_commits() {
    check_control(SimultaneousForks);
}

#[test]
fn commit_rate_survives_a_failover_at_twice_the_ceiling() {
    check_scenario(TwofoldOverload);
}

#[test]
#[should_panic(expected = "of Commit in")]
fn commit_rate_survives_a_failover_at_ten_times_the_ceiling() {
    check_scenario(TenfoldOverload);
}

#[test]
fn commit_rate_survives_a_failover_below_the_ceiling() {
    check_control(TwofoldOverload);
}

#[test]
fn a_seed_reproduces_its_load_on_another_thread() {
    let run_seed = || {
        let mut scenario = ZoneIsolation.create_scenario(false, Some(30));
        scenario.streams.iter_mut().for_each(|stream| stream.requests_per_s = 30.0);
        scenario.run_seed(7)
    };
    let other_thread = std::thread::spawn(run_seed);
    assert_eq!(run_seed(), other_thread.join().unwrap());
}
