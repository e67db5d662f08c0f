//! A runtime for the commands that want one. The daemons size their own.

use anyhow::Context;

/// Runs `work` to its end on this thread.
pub fn block_on<T>(work: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    runtime.context("cannot start the async runtime")?.block_on(work)
}

/// The same, unless Ctrl-C or SIGTERM comes first. Then `work` is dropped, and so cleans up after itself.
pub fn block_on_until_signal<T>(work: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<Option<T>> {
    block_on(async { safezone_net::shutdown_signal().run_until_cancelled(work).await.transpose() })
}
