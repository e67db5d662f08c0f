//! Threads for work whose timing must not depend on what its owner is doing.

use std::io;

use tokio::runtime::{Builder, Handle, Runtime};

/// A runtime that, unlike a bare one, may be dropped inside another.
pub struct Background {
    handle: Handle,
    runtime: Option<Runtime>,
}

impl Background {
    /// Starts `threads` threads with this name.
    pub fn new(name: &str, threads: usize) -> io::Result<Self> {
        let runtime =
            Builder::new_multi_thread().thread_name(name).worker_threads(threads).enable_all().build()?;
        Ok(Self { handle: runtime.handle().clone(), runtime: Some(runtime) })
    }

    /// Spawns work onto those threads.
    pub fn handle(&self) -> &Handle {
        &self.handle
    }
}

impl Drop for Background {
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}
