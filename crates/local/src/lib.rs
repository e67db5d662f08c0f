//! A cluster of real processes on one machine, and the demo that runs on one.

pub mod background;
pub mod cluster;
pub mod demo;
