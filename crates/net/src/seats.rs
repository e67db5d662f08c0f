//! A port's room for connections. Callers that show no credentials cannot keep out those that do.
//!
//! When the port is full, the address that has the most unproven connections loses its oldest.

use std::collections::{BTreeMap, HashMap};
use std::net::IpAddr;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_util::sync::CancellationToken;

/// Unproven connections may keep one seat in so many. On a port that is full of proven ones, newcomers wait their turn.
const SEATS_PER_UNPROVEN: usize = 16;

#[derive(Debug)]
pub(crate) struct Seats {
    free: Arc<Semaphore>,
    unproven: Unproven,
    unproven_kept: usize,
}

/// For each address, what closes each of its unproven connections, by their numbers. With that, the last number.
#[derive(Clone, Debug, Default)]
struct Unproven(Arc<Mutex<(ByAddress, u64)>>);

type ByAddress = HashMap<IpAddr, BTreeMap<u64, CancellationToken>>;

/// One connection's room, until it is dropped.
#[derive(Debug)]
pub(crate) struct Seat {
    /// The connection must close once this is cancelled.
    pub lost: CancellationToken,
    place: (IpAddr, u64),
    unproven: Unproven,
    _permit: OwnedSemaphorePermit,
}

impl Unproven {
    fn lock(&self) -> MutexGuard<'_, (ByAddress, u64)> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Seats {
    pub fn new(count: usize) -> Self {
        Self {
            free: Arc::new(Semaphore::new(count)),
            unproven: Unproven::default(),
            unproven_kept: count / SEATS_PER_UNPROVEN,
        }
    }

    /// Waits for room for one more connection.
    pub async fn make_room(&self) -> OwnedSemaphorePermit {
        if self.free.available_permits() == 0 {
            let all = &mut self.unproven.lock().0;
            let are_many = all.values().map(BTreeMap::len).sum::<usize>() > self.unproven_kept;
            let age = |own: &BTreeMap<u64, _>| std::cmp::Reverse(own.keys().next().copied());
            let most = all.values_mut().filter(|_| are_many).max_by_key(|own| (own.len(), age(own)));
            most.and_then(BTreeMap::pop_first).inspect(|(_, lost)| lost.cancel());
        }
        self.free.clone().acquire_owned().await.expect("the semaphore is never closed")
    }

    /// Gives that room to a connection from this address.
    pub fn seat(&self, permit: OwnedSemaphorePermit, address: IpAddr) -> Seat {
        let ((all, number), lost) = (&mut *self.unproven.lock(), CancellationToken::new());
        *number += 1;
        all.entry(address).or_default().insert(*number, lost.clone());
        Seat { lost, place: (address, *number), unproven: self.unproven.clone(), _permit: permit }
    }
}

impl Seat {
    /// Its caller has shown a good token or certificate, or the node asks for none.
    pub fn prove(&self) {
        let ((address, number), all) = (&self.place, &mut self.unproven.lock().0);
        all.get_mut(address).and_then(|own| own.remove(number));
        if all.get(address).is_some_and(BTreeMap::is_empty) {
            all.remove(address);
        }
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.prove();
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_full_port_closes_the_oldest_unproven_connection_of_the_address_with_the_most() {
        let seats = Seats::new(4);
        let seat = |host: u8| seats.seat(seats.make_room().now_or_never().unwrap(), [192, 0, 2, host].into());
        let held = [1, 2, 2, 2].map(seat);
        held[1].prove();
        assert!(seats.make_room().now_or_never().is_none());
        assert_eq!(held.each_ref().map(|seat| seat.lost.is_cancelled()), [false, false, true, false]);
        drop(held);
        assert!(seats.unproven.lock().0.is_empty());
    }
}
