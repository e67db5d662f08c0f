//! `safezone backtest`

pub use safezone_backtest::command::Replay as Args;

pub fn run(args: Args) -> anyhow::Result<()> {
    args.run()
}
