//! What the rounds of a query need of the process that they run in. That is the daemon, or the simulator.

use std::time::Duration;

use safezone_protocol::MachineTime;
use safezone_protocol::coordinator::Coordinator;
use tokio::time::Instant;

use crate::driver::Handle;

/// A coordinator's state machine and its steady clock.
pub trait Host: Sync {
    /// The present.
    fn now(&self) -> Instant;

    /// Waits for so long.
    fn sleep(&self, span: Duration) -> impl Future<Output = ()> + Send;

    /// Runs `work` on the state machine, unless that has stopped.
    fn call<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Coordinator, MachineTime) -> T + Send + 'static,
    ) -> impl Future<Output = Option<T>> + Send;
}

impl Host for Handle {
    fn now(&self) -> Instant {
        Instant::now()
    }

    fn sleep(&self, span: Duration) -> impl Future<Output = ()> + Send {
        tokio::time::sleep(span)
    }

    fn call<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Coordinator, MachineTime) -> T + Send + 'static,
    ) -> impl Future<Output = Option<T>> + Send {
        Self::call(self, work)
    }
}
