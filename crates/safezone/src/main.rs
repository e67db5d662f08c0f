//! The command line. Each subcommand parses its arguments and calls into a library crate.

mod commands;

use std::process::ExitCode;

use clap::Parser;
use safezone_cli::{exit, files, print, runtime};

/// Threshold alerts on non-linear statistics over many near-silent sites.
#[derive(Parser)]
#[command(name = "safezone", version, after_help = exit::HELP)]
struct Cli {
    #[command(subcommand)]
    command: commands::Command,
}

/// A storm makes and frees millions of small blocks, on different threads. See journal/storms.md.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> ExitCode {
    exit::report(Cli::parse().command.run())
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    #[test]
    fn no_two_arguments_clash() {
        super::Cli::command().debug_assert();
    }

    #[test]
    fn memory_that_another_thread_has_freed_is_used_again() {
        let resident_mib = || {
            let status = std::fs::read_to_string("/proc/self/status").unwrap();
            let kib = status.lines().find_map(|line| line.strip_prefix("VmRSS:")?.strip_suffix("kB"));
            kib.unwrap().trim().parse::<u64>().unwrap() >> 10
        };
        // Each wave takes 64 MiB on a thread of its own, which lives on, and the last of its blocks stays in use.
        let (before, mut kept) = (resident_mib(), Vec::new());
        for _ in 0..8 {
            let (waves, wave) = std::sync::mpsc::channel();
            std::thread::spawn(move || {
                waves.send(Vec::from_iter((0..1 << 16).map(|_| vec![1_u8; 1 << 10]))).unwrap();
                std::thread::park();
            });
            kept.extend(wave.recv().unwrap().pop());
        }
        assert!(resident_mib() < before + 3 * 64, "{before} MiB, and then {}", resident_mib());
    }
}
