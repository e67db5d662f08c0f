//! The command line. Each subcommand parses its arguments and calls into a library crate.

fn main() {}
