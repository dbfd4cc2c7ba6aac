//! Reserves cores for servers, so that the harness on the same machine does not take their time.

use anyhow::{Context, Result};

use super::Cluster;

impl Cluster {
    /// Gives each of `server_indexes` `core_count` of the allowed cores. The other servers, the
    /// emulator and this process share the rest.
    pub(crate) fn isolate_servers(
        &self,
        server_indexes: &[usize],
        core_count: usize,
    ) -> Result<()> {
        let mut shared_cores = list_allowed_cores()?;
        let mut shared_process_ids = vec![std::process::id()];
        shared_process_ids.extend(self.store.read_usage().map(|usage| usage.process_id));
        for (index, server) in self.list_servers().iter().enumerate() {
            let usage = server.read().process.as_ref().and_then(|process| process.read_usage());
            let process_id =
                usage.context("only a running local server can be isolated")?.process_id;
            if !server_indexes.contains(&index) {
                shared_process_ids.push(process_id);
                continue;
            }
            let shared_count = shared_cores.len().saturating_sub(core_count);
            anyhow::ensure!(shared_count > 0, "the isolated servers leave no core for the rest");
            pin_process(process_id, &shared_cores.split_off(shared_count))?;
        }
        shared_process_ids.into_iter().try_for_each(|id| pin_process(id, &shared_cores))
    }
}

#[cfg(target_os = "linux")]
fn list_allowed_cores() -> Result<Vec<usize>> {
    use rustix::thread::{CpuSet, sched_getaffinity};

    let allowed = sched_getaffinity(None)?;
    Ok((0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect())
}

#[cfg(target_os = "linux")]
fn pin_process(process_id: u32, cores: &[usize]) -> Result<()> {
    use rustix::thread::{CpuSet, Pid, sched_setaffinity};

    let mut set = CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    for thread in std::fs::read_dir(format!("/proc/{process_id}/task"))? {
        let thread_id = Pid::from_raw(thread?.file_name().to_string_lossy().parse()?);
        match sched_setaffinity(thread_id, &set) {
            // The thread has exited since the listing.
            Err(rustix::io::Errno::SRCH) => {}
            result => result?,
        }
    }
    Ok(())
}

#[cfg(not(target_os = "linux"))]
fn list_allowed_cores() -> Result<Vec<usize>> {
    anyhow::bail!("isolating a server requires Linux")
}

#[cfg(not(target_os = "linux"))]
fn pin_process(_: u32, _: &[usize]) -> Result<()> {
    list_allowed_cores().map(drop)
}
