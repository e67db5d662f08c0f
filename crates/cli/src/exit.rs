//! How a command's result becomes a message and an exit code.

use std::io;
use std::process::ExitCode;

/// The exit codes, as `--help` lists them.
pub const HELP: &str = "Exit codes: 0 success, 1 the command or one of its checks failed, 2 wrong usage, \
                        3 a check could not be made.";

/// An error, or the context of one, that says neither yes nor no.
#[derive(Debug, thiserror::Error)]
#[error("it cannot be checked")]
pub struct Undecided;

/// Prints the error, if any, with its causes from the outermost in.
pub fn report(result: anyhow::Result<()>) -> ExitCode {
    match result {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) if reader_left(&error) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            if error.is::<Undecided>() { ExitCode::from(3) } else { ExitCode::FAILURE }
        }
    }
}

/// `safezone watch | head` is no failure. A pipe that broke deeper down has a context, and is one.
fn reader_left(error: &anyhow::Error) -> bool {
    error.chain().len() == 1
        && error.downcast_ref::<io::Error>().is_some_and(|error| error.kind() == io::ErrorKind::BrokenPipe)
}
