//! The flag that every command which can take a rule's last site has.

#[derive(Clone, Copy, clap::Args)]
pub struct Consent {
    /// Go ahead even if that leaves a rule with no site while it has open incidents. Their pages resolve
    #[arg(long)]
    pub end_incidents: bool,
}
