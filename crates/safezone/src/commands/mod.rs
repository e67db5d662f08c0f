//! The subcommands. Each is a module with an `Args`, whose documentation is its help, and a `run`.

/// Makes the enum of subcommands and its dispatch from one list.
macro_rules! commands {
    ($($variant:ident => $module:ident,)*) => {
        #[derive(clap::Subcommand)]
        #[allow(clippy::large_enum_variant, reason = "one value exists, for an instant")]
        pub enum Command {
            $($variant($module::Args),)*
        }

        impl Command {
            pub fn run(self) -> anyhow::Result<()> {
                match self {
                    $(Self::$variant(args) => $module::run(args),)*
                }
            }
        }
    };
}

mod audit;
mod backtest;
mod bench;
mod bench_leader;
mod bench_site;
mod certs;
mod completions;
mod coordinator;
mod demo;
mod load;
mod local;
mod rules;
mod scenario;
mod sim;
mod site;
mod sites;
mod status;
mod tail;
mod testbed;
mod watch;

// In the order of `--help`.
commands! {
    // Run a fleet.
    Site => site,
    Local => local,
    Tail => tail,
    Coordinator => coordinator,

    // Operate it.
    Status => status,
    Watch => watch,
    Rules => rules,
    Sites => sites,
    Audit => audit,
    Certs => certs,

    // Try it and measure it.
    Demo => demo,
    Load => load,
    Bench => bench,
    BenchLeader => bench_leader,
    BenchSite => bench_site,
    Backtest => backtest,
    Testbed => testbed,
    Scenario => scenario,
    Sim => sim,

    // The shell.
    Completions => completions,
}
