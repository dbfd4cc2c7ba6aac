//! The simulator's own model of cores and connections.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use tokio::time::Instant;
use zograph_commit::{Lane, TransportError};
use zograph_emulator::Profile;
use zograph_sim::environment::{Cluster, ClusterOptions, Hardware, Work, simulate};

use crate::scenario::create_options;

fn run_on_hardware<F>(hardware: Hardware, test: impl FnOnce(Arc<Cluster>) -> F + Send + 'static)
where
    F: Future<Output = ()> + Send,
{
    let options =
        ClusterOptions { hardware: Some(hardware), profile: Profile::None, ..create_options(4) };
    let report =
        simulate(0, |simulator| async move { test(Cluster::start(simulator, options)).await });
    assert_eq!(report.violations, [""; 0]);
}

/// Gives each of the first `server_count` servers many tasks, and returns the cores that they use.
async fn measure_used_cores(cluster: &Cluster, server_count: usize) -> f64 {
    let (servers, start) =
        ((0..server_count).map(|index| cluster.get_server(index)), Instant::now());
    let tasks = servers.clone().cycle().take(12_000).map(|server| {
        let simulator = cluster.simulator.clone();
        server.call(|_| async move { simulator.charge_work(Work::StoreRequest, 0) })
    });
    join_all(Vec::from_iter(tasks)).await;
    let cpu_time: Duration =
        servers.map(|server| cluster.simulator.get_cpu_time(server.process)).sum();
    assert!(cpu_time >= Duration::from_micros(145) * 12_000, "{cpu_time:?}");
    cpu_time.div_duration_f64(start.elapsed())
}

#[test]
fn work_is_limited_by_the_threads_of_a_server_and_the_cores_of_its_machine() {
    // The machines, their cores, the threads of a server, the busy servers, and the used cores.
    let cases = [
        (4, 8, 2, 1, 2.0),
        (4, 2, 8, 1, 2.0),
        (1, 3, 1, 4, 3.0),
        (2, 1, 2, 4, 2.0),
        (4, 2, 2, 4, 8.0),
    ];
    for (machine_count, core_count, thread_count, server_count, expected) in cases {
        let machine_count = Some(machine_count);
        let hardware = Hardware { machine_count, core_count, thread_count, ..Hardware::default() };
        run_on_hardware(hardware, move |cluster| async move {
            let actual = measure_used_cores(&cluster, server_count).await;
            assert!((actual / expected - 1.0).abs() < 0.01, "{hardware:?} gives {actual} cores");
        });
    }
}

/// Returns the error and the duration in milliseconds of a call from server 0 to `receiver`.
async fn time_call(cluster: &Cluster, receiver: usize) -> (Option<TransportError>, u128) {
    let call = cluster.get_server(0).call(|database| async move {
        let (transport, start) =
            (database.node().options().transport.clone().unwrap(), Instant::now());
        let response =
            transport.call_in_lane(&receiver.to_string(), Lane::Heartbeats, Bytes::new()).await;
        (response.err(), start.elapsed().as_millis())
    });
    call.await.unwrap()
}

#[test]
fn a_connection_is_opened_once_and_fails_with_its_peer() {
    use TransportError::{Failed, Refused};
    run_on_hardware(Hardware::default(), |cluster| async move {
        // Server 3 is in the zone of server 0, and server 1 is not.
        for (receiver, expected_ms) in [(3, 3), (3, 1), (1, 6), (1, 2), (2, 6)] {
            assert_eq!(time_call(&cluster, receiver).await, (None, expected_ms));
        }
        cluster.simulator.set_paused(cluster.get_server(1).process, true);
        cluster.network.isolate_servers([2]);
        cluster.simulator.crash_process(cluster.get_server(3).process);
        for receiver in [1, 2] {
            assert_eq!(time_call(&cluster, receiver).await, (Some(Failed), 6000));
            assert_eq!(time_call(&cluster, receiver).await, (Some(Refused), 3000));
        }
        assert_eq!(time_call(&cluster, 3).await, (Some(Refused), 1));
        cluster.network.heal();
        assert_eq!(time_call(&cluster, 2).await, (None, 6));
    });
}
