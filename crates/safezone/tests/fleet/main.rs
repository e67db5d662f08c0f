//! Tests on real processes. Most put a small fleet under load, do something to it, and then have the
//! promise checker judge all that its clients sent and saw.

#![allow(clippy::cast_sign_loss, clippy::unwrap_used, reason = "a test makes its own data")]

mod api;
mod backtest_logs;
mod basics;
mod blind;
mod changes;
mod clocks;
mod commands;
mod dashboard;
mod demo;
mod dry_runs;
mod explain;
mod failover;
mod gaps;
mod harness;
mod history;
mod incidents;
mod joining;
mod labels;
mod lost_input;
mod lost_store;
mod mirror;
mod namespaces;
mod old_states;
mod operations;
mod own_limits;
mod package;
mod pages;
mod prometheus;
mod query;
mod readers;
mod regions;
mod releases;
mod repeated_edits;
mod restores;
mod rule_changes;
mod rule_files;
mod rule_language;
mod scrape;
mod security;
mod shadow;
mod shippers;
mod shown;
mod site;
mod small_fleet;
mod source_lists;
mod sources;
mod stores;
mod stragglers;
mod testbed;
mod torn_reference;
mod viewers;
mod without_the_store;
mod wrong_sites;
