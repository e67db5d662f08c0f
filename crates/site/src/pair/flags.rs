//! Whether a site is to be a member of a pair: by its command line, or by a file that may change while it runs.

use std::io::ErrorKind;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, anyhow};
use clap::Parser;
use safezone_protocol::pair::MemberId;
use tokio::sync::watch;

/// How often `--pair-file` is read.
pub const RELOAD: Duration = Duration::from_millis(500);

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
    /// A file for those three flags. The site is a lone one while there is none, and follows it without a restart
    #[arg(long, value_name = "FILE", conflicts_with = "member")]
    pub pair_file: Option<PathBuf>,
}

/// A member's flags.
#[derive(Clone, Debug, PartialEq, Eq, Parser)]
#[command(no_binary_name = true, disable_help_flag = true)]
pub struct Flags {
    #[arg(long)]
    pub member: MemberId,
    #[arg(long)]
    pub pair_listen: SocketAddr,
    #[arg(long)]
    pub partner: String,
}

/// The flags that are asked for now, or none for a lone site.
pub type Wanted = watch::Receiver<Option<Flags>>;

impl PairArgs {
    /// A mistake in the file stops a site from starting. One that runs goes on as it is.
    pub(crate) fn watch(&self) -> anyhow::Result<Wanted> {
        let Some(path) = self.pair_file.clone() else {
            let given = self.member.zip(self.pair_listen).zip(self.partner.clone());
            let flags = given.map(|((member, pair_listen), partner)| Flags { member, pair_listen, partner });
            return Ok(watch::channel(flags).1);
        };
        let ((flags, wanted), mut last_complaint) = (watch::channel(read(&path)?), None);
        std::thread::Builder::new().name("pair-file".into()).spawn(move || {
            while !flags.is_closed() {
                std::thread::sleep(RELOAD);
                let complaint =
                    read(&path).map(|new| flags.send_replace(new)).err().map(|it| format!("{it:#}"));
                if let Some(error) = complaint.as_ref().filter(|_| complaint != last_complaint) {
                    tracing::error!(error, "this site goes on as it is");
                }
                last_complaint = complaint;
            }
        })?;
        Ok(wanted)
    }
}

fn read(path: &Path) -> anyhow::Result<Option<Flags>> {
    let parse = || match std::fs::read_to_string(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        text => Flags::try_parse_from(text?.split_whitespace()).map(Some).map_err(|error| {
            anyhow!("{}; write --member a --pair-listen 0.0.0.0:9101 --partner HOST:9101", error.kind())
        }),
    };
    parse().with_context(|| format!("cannot use --pair-file {}", path.display()))
}
