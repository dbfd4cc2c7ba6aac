//! How much memory this process may use, and the part of it that is its block cache.

use rustix::process::{Resource, getrlimit};
use sysinfo::{MemoryRefreshKind, ProcessRefreshKind, ProcessesToUpdate, System};
use zograph::{Error, ErrorCode, compute_default_memory_bytes};

use crate::allocator::{compute_arena_bytes, release_freed_memory};

/// The least `--memory-mib`.
pub(crate) const MIN_MEMORY_MIB: i64 = 512;

/// The least memory beside the block cache.
const MIN_REMAINING_BYTES: u64 = 128 << 20;

#[derive(Debug, PartialEq, Eq)]
pub(crate) struct MemoryPlan {
    pub(crate) memory_bytes: u64,
    pub(crate) cache_bytes: u64,
}

/// The most memory that this process can get.
#[derive(Clone, Copy)]
pub(crate) struct MemoryLimit {
    byte_count: u64,
    /// Whether a control group sets it, so that it was meant for this process.
    is_dedicated: bool,
}

/// Returns the lowest of the machine's memory, the limits of this process's control groups, and
/// its resource limits.
pub(crate) fn read_memory_limit() -> MemoryLimit {
    let (machine_bytes, cgroup_bytes) = read_system_limits().unzip();
    let resource_limits = [Resource::Data, Resource::As].map(|it| getrlimit(it).current);
    let limits = resource_limits.into_iter().chain([machine_bytes]);
    let other_bytes = limits.flatten().filter(|&limit| limit > 0).min().unwrap_or(u64::MAX);
    match cgroup_bytes.flatten().filter(|limit| (1..other_bytes).contains(limit)) {
        Some(byte_count) => MemoryLimit { byte_count, is_dedicated: true },
        None => MemoryLimit { byte_count: other_bytes, is_dedicated: false },
    }
}

/// Returns the machine's memory, and the limit of this process's control groups.
fn read_system_limits() -> Option<(u64, Option<u64>)> {
    let mut system = System::new().ok()?;
    system.refresh_memory_specifics(MemoryRefreshKind::nothing().with_ram());
    let own_cgroup = sysinfo::get_current_pid().ok().and_then(|pid| {
        let (processes, details) = (ProcessesToUpdate::Some(&[pid]), ProcessRefreshKind::nothing());
        system.refresh_processes_specifics(processes, false, details.without_tasks());
        system.process(pid)?.cgroup_limits()
    });
    let cgroup = own_cgroup.or_else(|| system.cgroup_limits());
    Some((system.total_memory(), cgroup.map(|it| it.total_memory)))
}

/// Returns how much more this process can allocate, with a margin for what is reserved but not yet
/// allocated. Without `/proc` there is no limit.
pub(crate) fn measure_headroom(memory_bytes: u64, cache_bytes: u64) -> usize {
    let headroom_bytes = read_headroom(memory_bytes, cache_bytes);
    // Freed blocks stay resident for seconds, and a large allocation does not reuse small ones.
    let is_short = (headroom_bytes as u64) < (memory_bytes - cache_bytes) / 3;
    match is_short && release_freed_memory() {
        true => read_headroom(memory_bytes, cache_bytes),
        false => headroom_bytes,
    }
}

fn read_headroom(memory_bytes: u64, cache_bytes: u64) -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let read_bytes = |name: &str| {
        let line = status.lines().find_map(|line| line.strip_prefix(name))?;
        Some(line.trim_end_matches("kB").trim().parse::<u64>().ok()? << 10)
    };
    let (Some(resident_bytes), Some(data_bytes)) = (read_bytes("RssAnon:"), read_bytes("VmData:"))
    else {
        return usize::MAX;
    };
    let data_limit = getrlimit(Resource::Data).current;
    MemoryPlan { memory_bytes, cache_bytes }.compute_headroom(
        resident_bytes,
        data_bytes,
        data_limit,
    )
}

impl MemoryPlan {
    fn compute_headroom(
        &self,
        resident_bytes: u64,
        data_bytes: u64,
        data_limit: Option<u64>,
    ) -> usize {
        let Self { memory_bytes, cache_bytes } = *self;
        // The data segment includes the free part of the arenas, so only the remainder says anything.
        let arena_bytes = compute_arena_bytes(memory_bytes, cache_bytes);
        let is_data_full = data_limit.is_some_and(|limit| {
            let remainder = if limit > arena_bytes { limit - arena_bytes } else { limit / 2 };
            data_bytes + remainder / 3 > limit
        });
        let max_resident_bytes = memory_bytes - (memory_bytes - cache_bytes) / 7;
        if is_data_full { 0 } else { max_resident_bytes.saturating_sub(resident_bytes) as usize }
    }
}

/// Resolves `--memory-mib` and `--cache-mib` for a process with `limit`.
pub(crate) fn plan_memory(
    memory_mib: Option<u32>,
    cache_mib: Option<u32>,
    limit: MemoryLimit,
) -> Result<MemoryPlan, Error> {
    let [chosen_memory, chosen_cache] =
        [memory_mib, cache_mib].map(|mib| mib.map(|mib| u64::from(mib) << 20));
    let (work_bytes, limit_bytes) =
        (compute_default_memory_bytes(chosen_cache.unwrap_or(0)), limit.byte_count);
    let uses_whole_limit = limit.is_dedicated && chosen_cache.is_none();
    let default_bytes = if uses_whole_limit { limit_bytes } else { work_bytes.min(limit_bytes) };
    let memory_bytes = chosen_memory.unwrap_or(default_bytes);
    // An eighth of the memory that the threads need, and half of any more.
    let default_cache_bytes =
        memory_bytes.min(work_bytes) / 8 + memory_bytes.saturating_sub(work_bytes) / 2;
    let cache_bytes = chosen_cache.unwrap_or(default_cache_bytes);
    let min_bytes = cache_bytes + MIN_REMAINING_BYTES;
    if let Some(memory_mib) = memory_mib.filter(|_| memory_bytes < min_bytes) {
        let (cache_mib, min_mib) = (cache_bytes >> 20, min_bytes >> 20);
        let message = format!(
            "--memory-mib is {memory_mib}, but includes --cache-mib {cache_mib} and must be at least {min_mib}"
        );
        return Err(Error::new(ErrorCode::InvalidRequest, message));
    }
    let memory_bytes = memory_bytes.max(min_bytes);
    if memory_bytes > limit_bytes {
        let (memory_mib, limit_mib) = (memory_bytes >> 20, limit_bytes >> 20);
        tracing::warn!(
            memory_mib,
            limit_mib,
            "--memory-mib or --cache-mib exceeds the memory limit"
        );
    }
    Ok(MemoryPlan { memory_bytes, cache_bytes })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn full_arenas_leave_headroom_beside_any_cache() {
        for (cache_mib, resident_mib, data_mib, expected_mib) in [
            (256, 1024, 1200, 768),
            (256, 1900, 1200, 0),
            (256, 1024, 1750, 0),
            (1600, 1792, 1900, 192),
        ] {
            let plan = MemoryPlan { memory_bytes: 2 << 30, cache_bytes: cache_mib << 20 };
            let headroom = plan.compute_headroom(resident_mib << 20, data_mib << 20, Some(2 << 30));
            assert_eq!(headroom >> 20, expected_mib);
        }
    }

    #[test]
    fn the_memory_follows_the_limit_and_the_cache_unless_it_is_chosen() {
        for (memory_mib, cache_mib, limit_mib, expected_mib) in [
            (None, None, 65_536, (2048, 256)),
            (None, None, 1024, (1024, 128)),
            (None, Some(16), 65_536, (2048, 16)),
            (None, Some(4096), 65_536, (5888, 4096)),
            (None, Some(3072), 4096, (4096, 3072)),
            (None, Some(4096), 1024, (4224, 4096)),
            (Some(512), None, 65_536, (512, 64)),
            (Some(8192), None, 65_536, (8192, 3328)),
            (Some(8192), Some(1024), 4096, (8192, 1024)),
        ] {
            let plan = plan_memory(
                memory_mib,
                cache_mib,
                MemoryLimit { byte_count: limit_mib << 20, is_dedicated: false },
            )
            .unwrap();
            assert_eq!((plan.memory_bytes >> 20, plan.cache_bytes >> 20), expected_mib);
        }
        let container = MemoryLimit { byte_count: 8 << 30, is_dedicated: true };
        let plan = plan_memory(None, None, container).unwrap();
        assert_eq!((plan.memory_bytes >> 20, plan.cache_bytes >> 20), (8192, 3328));
        let error = plan_memory(Some(512), Some(512), container).unwrap_err();
        assert!(error.message.contains("at least 640"), "{error}");
    }
}
