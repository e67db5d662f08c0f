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
