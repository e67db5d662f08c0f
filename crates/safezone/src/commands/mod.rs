//! The subcommands. Each is a module with an `Args`, whose documentation is its help, and a `run`.

mod audit;
mod backtest;
mod certs;
mod common;
mod completions;
mod consent;
mod coordinator;
mod demo;
mod explain;
mod local;
mod query;
mod rules;
mod scrape;
mod site;
mod sites;
mod sources;
mod status;
mod store;
mod tables;
mod tail;
mod watch;

// In the order of `--help`.
safezone_cli::commands! {
    // Run a fleet.
    Site => site,
    Local => local,
    Tail => tail,
    Scrape => scrape,
    Coordinator => coordinator,

    // Operate it.
    Status => status,
    Query => query,
    Explain => explain,
    Watch => watch,
    Rules => rules,
    Tables => tables,
    Sites => sites,
    Sources => sources,
    Store => store,
    Audit => audit,
    Certs => certs,

    // Try it.
    Demo => demo,
    Backtest => backtest,

    // The shell.
    Completions => completions,
}
