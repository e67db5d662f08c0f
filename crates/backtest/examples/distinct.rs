//! Compares the bytes of a distinct count with those of pushing every new hash. journal/distinct-counts.md has results.

use clap::Parser;
use safezone_backtest::distinct::market::Market;
use safezone_backtest::percentile;

fn main() -> anyhow::Result<()> {
    let (report, rival) = Market::parse().replay(std::thread::available_parallelism()?.get())?;
    let later = report.last_byte_rate(report.messages_per_tick.len().saturating_sub(100)).unwrap_or(f64::NAN);
    for (when, ours, rival) in [
        ("once both run", later, rival.running),
        ("with the start of both", report.byte_rate(), rival.with_start),
        ("with only our start", report.byte_rate(), rival.running),
    ] {
        println!(
            "bytes per site and second, {when}: {ours:.0}, and {rival:.0} or {:.1} times that for the rival",
            rival / ours
        );
    }
    let delays_ms = &report.alert_delays_ms;
    println!("messages per site and second: {:.2}", report.message_rate());
    println!(
        "{} changes; {} alerts were owed, and the slowest took {:?} ms",
        report.changes.len(),
        delays_ms.len(),
        percentile(delays_ms, 100)
    );
    println!("the leader worked for {:.1?}, and {:.1?} at a time", report.work.total, report.work.longest);
    anyhow::ensure!(report.broken_promises.is_empty(), "{}", report.broken_promises.join("\n"));
    Ok(())
}
