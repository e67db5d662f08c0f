//! The options of every command that asks a coordinator and prints its answer.

use safezone_net::ClientArgs;

#[derive(clap::Args)]
pub struct Common {
    /// Print JSON
    #[arg(long)]
    pub json: bool,
    #[command(flatten)]
    pub client: ClientArgs,
}
