//! Notices a disk that hangs, whichever thread is waiting for it.
//!
//! Each read or write of the data directory holds a [`Watched`] while it runs. A process has one data directory, and so one watchdog.

use std::io::{self, Read, Write};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use crate::lock;

/// A read or write that takes longer has hung.
const PATIENCE: Duration = Duration::from_secs(1);

/// When each call that is under way began.
static UNDER_WAY: Mutex<Vec<Instant>> = Mutex::new(Vec::new());

/// Stands for a call that waits for the disk.
#[must_use]
pub struct Watched(Instant);

pub fn watch() -> Watched {
    let began = Instant::now();
    lock(&UNDER_WAY).push(began);
    Watched(began)
}

pub fn watched<T>(call: impl FnOnce() -> T) -> T {
    let _watched = watch();
    call()
}

impl Drop for Watched {
    fn drop(&mut self) {
        let mut under_way = lock(&UNDER_WAY);
        let own = under_way.iter().position(|began| *began == self.0).expect("only its end takes a call off");
        under_way.swap_remove(own);
    }
}

/// Answers without touching the disk.
pub fn has_hung() -> bool {
    lock(&UNDER_WAY).iter().any(|began| began.elapsed() > PATIENCE)
}

/// A file that may be too large for one [`Watched`], so that each piece has its own.
pub struct Piecewise<T>(pub T);

impl<T: Read> Read for Piecewise<T> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        watched(|| self.0.read(buffer))
    }
}

impl<T: Write> Write for Piecewise<T> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        watched(|| self.0.write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}
