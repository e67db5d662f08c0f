//! The subcommands. Each is a module with an `Args`, whose documentation is its help, and a `run`.

mod backtest;
mod bench;
mod bench_failovers;
mod bench_leader;
mod bench_pages;
mod bench_site;
mod bench_tape;
mod calibrate;
mod load;
mod long_tail;
mod scenario;
mod sim;
mod testbed;

use std::path::PathBuf;

// In the order of `--help`.
safezone_cli::commands! {
    Sim => sim,
    Backtest => backtest,
    Calibrate => calibrate,
    Scenario => scenario,
    LongTail => long_tail,
    Load => load,
    Bench => bench,
    BenchFailovers => bench_failovers,
    BenchLeader => bench_leader,
    BenchPages => bench_pages,
    BenchSite => bench_site,
    BenchTape => bench_tape,
    Testbed => testbed,
}

/// The `safezone` program whose nodes are tested: the one beside this program, unless `SAFEZONE` names another.
fn product() -> anyhow::Result<PathBuf> {
    let path = match std::env::var_os("SAFEZONE") {
        Some(path) => path.into(),
        None => std::env::current_exe()?.with_file_name("safezone"),
    };
    anyhow::ensure!(
        path.is_file(),
        "{} is missing. Build it with `cargo build --release`, or name it in SAFEZONE",
        path.display()
    );
    Ok(path)
}
