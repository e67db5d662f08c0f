//! Hands memory that has been freed back to the system.
//!
//! glibc keeps what each thread frees in a heap of that thread's, and gives back only the top of each. The work of a storm
//! moves from thread to thread, so under wave after wave of made-up keys every heap grew to the size of a whole wave.

use std::time::Duration;

/// Giving back holds up other threads' allocations, for about 0.4 µs for each free block in their heap. So it is left alone
/// until the process has half of what its machine should have, which no calm fleet reaches.
const AMPLE_MIB: u64 = 1024;

/// It costs as much when there is nothing to give back, so it is not done again until the process has grown by this much.
const GROWTH_MIB: u64 = 256;

const LOOK_EVERY: Duration = Duration::from_secs(10);

/// Runs for ever.
pub async fn keep_releasing() {
    let mut least_mib = 0;
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        let releasing = tokio::task::spawn_blocking(move || release_if_grown(least_mib, AMPLE_MIB));
        least_mib = releasing.await.unwrap_or(least_mib);
    }
}

/// Takes and gives the least that the process has had since memory was last given back.
fn release_if_grown(least_mib: u64, ample_mib: u64) -> u64 {
    let mib = resident_mib().unwrap_or_default();
    if mib <= ample_mib.max(least_mib + GROWTH_MIB) {
        return least_mib.min(mib);
    }
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    malloc_trim(0);
    resident_mib().unwrap_or_default()
}

#[cfg(all(target_os = "linux", target_env = "gnu"))]
#[expect(unsafe_code, reason = "it takes no pointer, and any thread may call it at any time")]
unsafe extern "C" {
    safe fn malloc_trim(pad: usize) -> std::ffi::c_int;
}

fn resident_mib() -> Option<u64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let kib = status.lines().find_map(|line| line.strip_prefix("VmRSS:")?.strip_suffix("kB"))?;
    Some(kib.trim().parse::<u64>().ok()? >> 10)
}

#[cfg(all(test, target_os = "linux", target_env = "gnu"))]
mod tests {
    use super::*;

    #[test]
    fn memory_that_was_freed_between_what_is_still_used_goes_back_to_the_system() {
        let blocks = Vec::from_iter((0..12_288).map(|_| vec![1_u8; 32 << 10]));
        let kept = Vec::from_iter(std::hint::black_box(blocks).into_iter().step_by(64));
        let before = resident_mib().unwrap();
        release_if_grown(before, 128);
        assert!(
            resident_mib().unwrap() + 128 > before,
            "the heaps were locked although the process had not grown"
        );
        release_if_grown(0, 128);
        assert!(resident_mib().unwrap() + 128 < before, "{before} MiB, and then {:?}", resident_mib());
        drop(std::hint::black_box(kept));
    }
}
