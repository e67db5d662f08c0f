//! One spell as the active member: an engine, from its recovery to its end.

use std::sync::{Arc, OnceLock};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::Context;
use axum::Router;
use safezone_protocol::pair::{Health, InSyncSet};
use tokio::runtime::Handle;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use super::directory;
use super::driver::{Event, Events};
use super::follower::Progress;
use super::front::Own;
use super::head_start::HeadStart;
use super::mending::Mender;
use crate::engine::{Engine, Setting};
use crate::mirror::Mirror;
use crate::shared::Shared;
use crate::writer::Pairing;
use crate::{lock, watchdog};

/// At a handover, input waits this long at most for the requests that are under way, and as long again for the last files.
const DRAIN: Duration = Duration::from_millis(150);

/// What a member brings to a spell that begins with a recovery.
pub struct Start {
    pub set: InSyncSet,
    pub was_alone_unawares: bool,
    pub url: String,
    pub progress: Progress,
    pub head_start: Option<HeadStart>,
    pub mender: Arc<Mender>,
}

impl Start {
    pub fn recover(self, site: &Arc<Setting>, mirror: Arc<Mirror>) -> anyhow::Result<Engine> {
        let Self { set, was_alone_unawares, url, progress, head_start, mender } = self;
        directory::restore_state(&site.args.data, &progress).with_context(|| site.args.cannot_open())?;
        site.runtime.block_on(mender.prepare_to_serve());
        directory::prepare_to_serve(&site.args.data, set, progress.promised, was_alone_unawares)
            .with_context(|| site.args.cannot_open())?;
        let pairing = Pairing { mirror, head_start: head_start.and_then(HeadStart::take) };
        site.open(pairing)?.start(&url)
    }
}

pub struct Service {
    pub mirror: Arc<Mirror>,
    engine: Arc<OnceLock<(Arc<Shared>, Router)>>,
    requests: TaskTracker,
    abandoned: CancellationToken,
    /// Has the engine finish its requests, and then stop.
    finishing: CancellationToken,
    /// Has the thread give the engine up, as it is.
    released: CancellationToken,
    ended: CancellationToken,
    thread: JoinHandle<anyhow::Result<Option<Engine>>>,
}

impl Service {
    /// Runs the engine that `open` gives, which has that `mirror`. Sends [`Event::Changed`] once it takes requests, and again
    /// once it has ended.
    pub fn start(
        runtime: Handle,
        mirror: Arc<Mirror>,
        open: impl FnOnce() -> anyhow::Result<Engine> + Send + 'static,
        events: Events,
    ) -> std::io::Result<Self> {
        let (opened, requests) = (Arc::new(OnceLock::new()), TaskTracker::new());
        let (finishing, released) = (CancellationToken::new(), CancellationToken::new());
        let own = (mirror.clone(), opened.clone(), requests.clone(), finishing.clone(), released.clone());
        let serve = move |events: &Events| {
            let (mirror, opened, requests, finishing, released) = own;
            let engine = open()?;
            opened.get_or_init(|| (engine.shared.clone(), engine.router.clone()));
            let _ = events.send(Event::Changed);
            let finished = engine.stopped.run_until_cancelled(async {
                finishing.cancelled().await;
                requests.close();
                let _ = tokio::time::timeout(DRAIN, requests.wait()).await;
            });
            if runtime.block_on(released.run_until_cancelled(finished)).is_none() {
                return Ok(Some(engine));
            }
            engine.stop()?;
            mirror.drain(DRAIN);
            Ok(None)
        };
        let ended = CancellationToken::new();
        let on_return = ended.clone().drop_guard();
        let thread = thread::Builder::new().name("service".into()).spawn(move || {
            let outcome = serve(&events);
            drop(on_return);
            let _ = events.send(Event::Changed);
            outcome
        })?;
        Ok(Self {
            mirror,
            engine: opened,
            requests,
            abandoned: CancellationToken::new(),
            finishing,
            released,
            ended,
            thread,
        })
    }

    pub fn shared(&self) -> Option<Arc<Shared>> {
        Some(self.engine.get()?.0.clone())
    }

    /// The way in, from when the log has been recovered until the engine is told to finish.
    pub fn way_in(&self) -> Option<Own> {
        let (shared, router) = self.engine.get().filter(|_| !self.finishing.is_cancelled())?;
        Some(Own {
            router: router.clone(),
            shared: shared.clone(),
            requests: self.requests.clone(),
            abandoned: self.abandoned.clone(),
        })
    }

    /// Closes the connections of the requests that are under way.
    pub fn abandon_requests(&mut self) {
        std::mem::take(&mut self.abandoned).cancel();
    }

    pub fn health(&self) -> Health {
        let has_fault = self.engine.get().is_some_and(|(shared, _)| lock(&shared.fault).is_some());
        match (has_fault || self.mirror.is_failing() || watchdog::has_hung(), self.mirror.is_unheard()) {
            (true, _) => Health::DiskFailing,
            (false, true) => Health::Unheard,
            (false, false) => Health::Sound,
        }
    }

    /// Has the engine answer its requests, save all, and stop.
    pub fn finish(&self) {
        self.finishing.cancel();
    }

    pub fn has_ended(&self) -> bool {
        self.ended.is_cancelled()
    }

    /// Acknowledges nothing more, and waits until the engine has let go of the directory.
    pub fn stop(mut self) -> anyhow::Result<()> {
        self.mirror.end();
        self.abandon_requests();
        self.finish();
        self.thread.join().expect("an engine does not panic").map(drop)
    }

    /// Ends the spell, and gives the engine if that still runs.
    pub fn release(self) -> anyhow::Result<Option<Engine>> {
        self.released.cancel();
        self.thread.join().expect("an engine does not panic")
    }
}
