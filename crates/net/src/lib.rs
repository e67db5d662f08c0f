//! Links, HTTP serving and credentials, shared by sites and coordinators.
//!
//! This crate carries messages and never looks inside them.

pub mod authority;
mod client;
pub mod files;
pub mod http;
pub mod link;
mod outgoing;
mod process;
mod seats;
mod security;
mod socket;
mod steady;

pub use client::{Client, ClientArgs, ClientError, read_within};
pub use process::{
    boot_id, daemon_shutdown_signal, init_logging, keep_time, machine_now, now, or_restart_signal,
    parse_label, share_fleet_time, shutdown_signal,
};
pub use security::{
    Hashes, NodeClient, Permit, Scope, Security, SecurityArgs, Token, trusting, trusting_also,
    trusting_the_usual,
};
pub use socket::raise_descriptor_limit;
pub use steady::{Slew, processor_time};
