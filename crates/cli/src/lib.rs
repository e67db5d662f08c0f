//! What the programs `safezone` and `safezone-lab` share.

pub mod exit;
pub mod files;
pub mod print;
pub mod runtime;

/// Makes the enum of subcommands and its dispatch from one list.
#[macro_export]
macro_rules! commands {
    ($($variant:ident => $module:ident,)*) => {
        #[derive(clap::Subcommand)]
        #[allow(clippy::large_enum_variant, reason = "one value exists, for an instant")]
        pub enum Command {
            $($variant($module::Args),)*
        }

        impl Command {
            pub fn run(self) -> anyhow::Result<()> {
                match self {
                    $(Self::$variant(args) => $module::run(args),)*
                }
            }
        }
    };
}
