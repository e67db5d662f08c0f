//! The command line of `safezone-lab`. Each subcommand parses its arguments and calls into the library.

mod commands;

use std::process::ExitCode;

use clap::Parser;
use safezone_cli::{exit, files, print, runtime};

/// The simulator spends a fifth of its time in the system's allocator. What the benchmarks measure runs in the
/// product's own processes, so this does not flatter it.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Tests and measures safezone: the simulator, benchmarks, test bed, scenarios and load.
#[derive(Parser)]
#[command(name = "safezone-lab", version, after_help = exit::HELP)]
struct Cli {
    #[command(subcommand)]
    command: commands::Command,
}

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
}
