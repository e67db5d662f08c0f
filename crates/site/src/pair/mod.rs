//! One member of a pair. [`safezone_protocol::pair`] decides its role, and this carries that out.
//!
//! The active member runs an engine, as a lone site does, and its `feed` copies the data directory to the standby's `follower`.
//! That copy is always one which a crash could have left, so taking over is an ordinary recovery. The standby's `head_start`
//! has done most of that beforehand. Either member's `front` takes requests, and `mending` takes from the other's log what
//! is damaged in its own. What the active member has lost for good comes back to it as `strays`.
//!
//! A lone site is a member that is alone in its set, in all but its tenure. So one engine can go from being either to the other.

mod directory;
mod driver;
mod feed;
mod files;
mod flags;
mod follower;
mod forward;
mod front;
mod gauges;
mod head_start;
mod links;
mod mending;
mod message;
mod service;
mod standby_api;
mod strays;
mod whole;

use std::sync::Arc;

use anyhow::Context;
use futures::FutureExt;
use safezone_net::link::Listener;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

pub use self::directory::check_alone;
use self::driver::{Driver, Event};
use self::flags::Flags;
pub use self::flags::{PairArgs, Wanted};
use self::front::Front;
pub use self::gauges::Gauges;
#[cfg(test)]
pub use self::{
    directory::prepare_to_serve,
    feed::Copier,
    files::{COPIED, Receiver},
    follower::Follower,
    mending::{apply, holes, patch},
    message::Receipt,
    strays::{count_again, owed},
    whole::read as made_good,
};
use crate::engine::{Engine, Setting};
use crate::port::Port;

/// All that can be refused to a process that is to be a member.
pub struct Seat {
    flags: Flags,
    opened: directory::Opened,
    listener: Listener,
}

impl Seat {
    /// `is_serving` says that this process is running the directory as a lone site.
    pub fn take(site: &Setting, flags: Flags, is_serving: bool) -> anyhow::Result<Self> {
        let opened = directory::open(&site.args, flags.member, is_serving);
        let opened = opened.with_context(|| site.args.cannot_open())?;
        let listener = Listener::bind(flags.pair_listen, &site.security, &links::uncounted())?;
        Ok(Self { flags, opened, listener })
    }

    /// Takes one for a lone site, once that is wanted and can be done.
    pub async fn wait(site: &Setting, wanted: &mut Wanted) -> Self {
        let mut last_complaint = String::new();
        loop {
            let flags = wanted.wait_for(Option::is_some).await.ok().and_then(|flags| flags.clone());
            let Some(flags) = flags else { return std::future::pending().await };
            match Self::take(site, flags, true).map_err(|error| format!("{error:#}")) {
                Ok(seat) => return seat,
                Err(error) if error != last_complaint => {
                    tracing::error!(error, "cannot become a member of a pair; will keep trying");
                    last_complaint = error;
                }
                Err(_) => {}
            }
            tokio::time::sleep(flags::RELOAD).await;
        }
    }

    /// Runs a member, with the engine that it had as a lone site, if any. At `shutdown` it hands over and gives nothing. Once
    /// other flags are `wanted` and it is alone in its set, it gives its engine, which is a lone site's again.
    pub fn run(
        self,
        site: &Arc<Setting>,
        port: &Port,
        engine: Option<Engine>,
        wanted: &Wanted,
        shutdown: &CancellationToken,
    ) -> anyhow::Result<Option<Engine>> {
        let Self { flags, opened, listener } = self;
        let ((events, inbox), mut tasks) = (std::sync::mpsc::channel(), JoinSet::new());
        let connections = links::Connections::new(site, &flags, &port.url);
        let front = Arc::new(Front::new(site, connections.partner.clone()));
        let asks = connections.start(listener, &events, &front, port.parsers()?, &mut tasks);
        let (member, url) = (flags.member, port.url.clone());
        tracing::info!(site = site.args.name, %member, url, position = opened.position, "listening");

        let (signal, stop) = (shutdown.clone().cancelled_owned(), events.clone());
        tasks.spawn(signal.map(move |()| _ = stop.send(Event::Stop)));
        port.lead_to(front.router());
        let driver = Driver::new(site.clone(), url, opened, front, asks, events);
        tasks.spawn(driver.mender.clone().watch(driver.kept.clone()));
        let engine = driver.run(&inbox, engine, || wanted.borrow().as_ref() == Some(&flags))?;
        if engine.is_some() {
            site.runtime.block_on(tasks.shutdown());
            site.pair_gauges.show(None);
            tracing::info!("this is a lone site again");
            if let Err(error) = check_alone(&site.args.data) {
                tracing::warn!(error = format!("{error:#}"), "cannot note that its directory may be moved");
            }
        }
        Ok(engine)
    }
}
