//! The port for records. It stays open while a site becomes a pair, or stops being one.

use std::cell::OnceCell;

use axum::Router;
use axum::extract::Request;
use safezone_net::http::Server;
use safezone_protocol::LogId;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::watch;
use tokio::task::JoinHandle;
use tokio_util::sync::CancellationToken;
use tower::ServiceExt;

use crate::engine::Setting;

pub struct Port {
    /// What to advertise.
    pub url: String,
    threads: usize,
    routes: watch::Sender<Option<Router>>,
    parsers: OnceCell<Runtime>,
    closed: CancellationToken,
    serving: JoinHandle<()>,
}

impl Port {
    /// Requests wait for the first [`Self::lead_to`].
    pub fn open(site: &Setting, threads: usize) -> anyhow::Result<Self> {
        let server = Server::bind(site.args.listen, &site.security)?.with_threads(threads);
        let url = site.args.advertise_url.clone().unwrap_or_else(|| default_url(&server));
        anyhow::ensure!(
            site.args.hello(&url, Some(u64::MAX), Some(LogId(u64::MAX))).fits(),
            "--name, --advertise-url and --label are too long together"
        );
        let ((routes, mut current), closed) = (watch::channel(None::<Router>), CancellationToken::new());
        let router = Router::new().fallback(move |request: Request| async move {
            let router = current.wait_for(Option::is_some).await.ok().and_then(|it| it.clone());
            match router {
                Some(router) => router.oneshot(request).await,
                // The site has failed to start, and is about to end.
                None => std::future::pending().await,
            }
        });
        let serving = site.runtime.spawn(server.serve(router, closed.clone()));
        Ok(Self { url, threads, routes, parsers: OnceCell::new(), closed, serving })
    }

    /// Gives it every later request.
    pub fn lead_to(&self, router: Router) {
        self.routes.send_replace(Some(router));
    }

    /// The threads for batches that a partner forwards, which so hold up no beat.
    pub fn parsers(&self) -> std::io::Result<Handle> {
        if self.parsers.get().is_none() {
            let runtime = Builder::new_multi_thread().worker_threads(self.threads).enable_all().build()?;
            self.parsers.get_or_init(|| runtime);
        }
        Ok(self.parsers.get().expect("it has just been made").handle().clone())
    }

    /// Waits for the requests that are under way.
    pub fn close(self, runtime: &Handle) -> anyhow::Result<()> {
        self.closed.cancel();
        runtime.block_on(self.serving)?;
        self.parsers.into_inner().into_iter().for_each(Runtime::shutdown_background);
        Ok(())
    }
}

/// Nobody else can reach this machine at 0.0.0.0, so its host name stands in for that.
fn default_url(server: &Server) -> String {
    let address = server.local_addr();
    if !address.ip().is_unspecified() {
        return server.url();
    }
    let host = rustix::system::uname().nodename().to_string_lossy().into_owned();
    server.url().replace(&address.to_string(), &format!("{host}:{}", address.port()))
}
