//! How much memory this process may use before the kernel ends it.

use std::fs::read_to_string;
use std::path::Path;

/// The machine's, or the least limit of the control groups that the process is in. With neither known, there is no limit.
pub fn usable_bytes() -> u64 {
    let groups = read_to_string("/proc/self/cgroup").unwrap_or_default();
    let own = Path::new(groups.lines().find_map(|line| line.strip_prefix("0::/")).unwrap_or_default());
    let files =
        own.ancestors().map(|group| group.join("memory.max")).chain(["memory/memory.limit_in_bytes".into()]);
    let limits = files
        .filter_map(|file| read_to_string(Path::new("/sys/fs/cgroup").join(file)).ok()?.trim().parse().ok());
    limits.chain(machine_bytes()).min().unwrap_or(u64::MAX)
}

fn machine_bytes() -> Option<u64> {
    let table = read_to_string("/proc/meminfo").ok()?;
    let total = table.lines().find_map(|line| line.strip_prefix("MemTotal:"))?;
    Some(total.strip_suffix("kB")?.trim().parse::<u64>().ok()? << 10)
}
