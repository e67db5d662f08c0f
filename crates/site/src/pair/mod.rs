//! One member of a pair. [`safezone_protocol::pair`] decides its role, and this carries that out.
//!
//! The active member runs an engine, as a lone site does, and its `feed` copies the data directory to the standby's `follower`.
//! That copy is always one which a crash could have left, so taking over is an ordinary recovery. The standby's `head_start`
//! has done most of that beforehand. Either member's `front` takes requests, and `mending` takes from the other's log what
//! is damaged in its own.

mod directory;
mod driver;
mod feed;
mod files;
mod follower;
mod forward;
mod front;
mod head_start;
mod links;
mod mending;
mod message;
mod service;
mod standby_api;

use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::Context;
use futures::FutureExt;
use safezone_protocol::pair::MemberId;
use tokio_util::sync::CancellationToken;

pub use self::directory::check_alone;
use self::driver::{Driver, Event};
use self::front::Front;
#[cfg(test)]
pub use self::{
    directory::prepare_to_serve,
    feed::Copier,
    files::{COPIED, Receiver},
    follower::Follower,
    mending::{apply, holes, patch},
    message::Receipt,
};
use crate::engine::Setting;

/// The flags that make a site one member of a pair.
#[derive(Clone, Debug, Default, clap::Args)]
#[command(next_help_heading = "Pair")]
pub struct PairArgs {
    /// Makes this one of two processes with the same --name and one log: a or b
    #[arg(long, value_name = "a|b", requires_all = ["pair_listen", "partner"])]
    pub member: Option<MemberId>,
    /// Where the other member reaches this one
    #[arg(long, value_name = "ADDR", requires = "member")]
    pub pair_listen: Option<SocketAddr>,
    /// The other member's --pair-listen
    #[arg(long, value_name = "HOST:PORT", requires = "member")]
    pub partner: Option<String>,
}

/// Runs a member until `shutdown`, and then hands over.
pub fn run(
    site: &Arc<Setting>,
    member: MemberId,
    threads: usize,
    shutdown: &CancellationToken,
) -> anyhow::Result<()> {
    let opened = directory::open(&site.args, member).with_context(|| site.args.cannot_open())?;
    let (server, url) = site.bind(threads)?;
    let (events, inbox) = std::sync::mpsc::channel();
    let connections = links::Connections::new(site, member, &url)?;
    let front = Arc::new(Front::new(site, connections.partner.clone()));
    // Forwarded batches are parsed here, so that they hold up no beat.
    let parsers = tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build()?;
    let asks = connections.start(&events, &front, parsers.handle().clone())?;
    tracing::info!(site = site.args.name, %member, url, position = opened.position, "listening");

    let closed = CancellationToken::new();
    let serving = site.runtime.spawn(server.serve(front.router(), closed.clone()));
    let (signal, stop) = (shutdown.clone().cancelled_owned(), events.clone());
    site.runtime.spawn(signal.map(move |()| _ = stop.send(Event::Stop)));
    let outcome = Driver::new(site.clone(), url, opened, front, asks, events).run(&inbox);
    closed.cancel();
    site.runtime.block_on(serving)?;
    parsers.shutdown_background();
    outcome
}
