//! What it costs a coordinator when a whole fleet dials at once, and then says nothing.
//!
//!     cargo run --release -p safezone-net --example fleet_dials -- --sites 10000 [--tls]

use std::time::{Duration, Instant};

use anyhow::Context;
use clap::Parser;
use rustix::time::{ClockId, clock_gettime};
use safezone_net::SecurityArgs;
use safezone_net::authority::{Authority, Kind};
use safezone_net::link::{Dialer, Hello, Listener, Traffic};

#[derive(Parser)]
struct Args {
    #[arg(long)]
    sites: usize,
    // Off by default, which gives the figure to compare with: 0.7 s of CPU for 10,000 sites, against 4.2 to 4.3 s
    // with it. It gains nothing else. Turn it on to measure a change to certificates or handshakes. See
    // journal/credentials.md.
    #[arg(long)]
    tls: bool,
    /// Makes this process the sites, so that their memory is not counted.
    #[arg(long, hide = true)]
    dial: Option<String>,
    #[command(flatten)]
    security: SecurityArgs,
}

type Any = safezone_protocol::message::ToSite;

/// As many as a coordinator has for its links.
const LISTENER_THREADS: usize = 2;

fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    match &args.dial {
        Some(address) => runtime.enable_all().build()?.block_on(dial(&args, address)),
        None => runtime.worker_threads(LISTENER_THREADS).enable_all().build()?.block_on(listen(&args)),
    }
}

async fn listen(args: &Args) -> anyhow::Result<()> {
    let dir = tempfile::TempDir::new()?;
    let mut authority = Authority::init(dir.path())?;
    authority.issue(Kind::Coordinator, &["hub".into()], &[], 1)?;
    authority.issue(Kind::Site, &["site".into()], &[], 1)?;
    let credentials = args.tls.then(|| authority.node_dir("hub"));
    let security = SecurityArgs { credentials, insecure: false }.load()?;
    let mut listener = Listener::bind(([127, 0, 0, 1], 0).into(), &security, &Traffic::default())?;

    let mut sites = tokio::process::Command::new(std::env::current_exe()?);
    sites.args(["--sites", &args.sites.to_string(), "--dial", &listener.local_addr().to_string()]);
    if args.tls {
        sites.arg("--credentials").arg(authority.node_dir("site"));
    }
    let (before_kib, start, _sites) = (resident_kib()?, Instant::now(), sites.kill_on_drop(true).spawn()?);
    for _ in 0..args.sites {
        let (sender, mut receiver) = listener.accept().await.admit::<Any, Any>().await?.split();
        tokio::spawn(async move { (receiver.recv().await.is_ok(), sender) });
    }
    let each_kib = (resident_kib()? - before_kib) / args.sites as f64;
    let cpu = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime))?;
    println!(
        "{} links up after {:.2?} and {cpu:.2?} of CPU, at {each_kib:.1} KiB each",
        args.sites,
        start.elapsed()
    );
    Ok(())
}

async fn dial(args: &Args, address: &str) -> anyhow::Result<()> {
    let security = args.security.load()?;
    let link = |_| {
        let mut dialer = Dialer::new(&security, address, Hello::site("site", ""), &Traffic::default());
        tokio::spawn(async move { dialer.connect::<Any, Any>().await })
    };
    let _links = futures::future::join_all((0..args.sites).map(link)).await;
    std::future::pending().await
}

fn resident_kib() -> anyhow::Result<f64> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    let resident = status.lines().find_map(|line| line.strip_prefix("VmRSS:")?.strip_suffix("kB"));
    Ok(resident.context("no VmRSS")?.trim().parse()?)
}
