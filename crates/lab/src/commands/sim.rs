//! `safezone-lab sim`

mod saved;

use std::cell::Cell;
use std::io;
use std::ops::Range;
use std::path::PathBuf;

use anyhow::Context;
use indicatif::{ProgressBar, ProgressStyle};
use rayon::prelude::*;
use safezone_lab::promises::{Broken, Verdict};
use safezone_lab::sim::{self, Detail, Plan, Policy, Saved};

/// Run the protocol through seeded faults in simulated time, and check every promise
#[derive(clap::Args)]
pub struct Args {
    /// The seeds to run, on all cores. The end is not included
    #[arg(long, default_value = "0..200", value_name = "A..B", value_parser = parse_range)]
    seeds: Range<u64>,
    /// Replay one seed, and tell its story
    #[arg(long, conflicts_with = "seeds")]
    seed: Option<u64>,
    /// Replay a saved plan, and tell its story
    #[arg(long, value_name = "FILE", conflicts_with_all = ["seeds", "seed", "policy", "without_options"])]
    plan: Option<PathBuf>,
    /// With --plan, which of its timings to replay
    #[arg(long, default_value_t = 0, value_name = "N", requires = "plan")]
    timing: u64,
    /// With --seed, save its plan in this file instead of running it
    #[arg(long, value_name = "FILE", requires = "seed")]
    save: Option<PathBuf>,
    /// Replay saved plans under all their timings, and compare them with what is expected of them
    #[arg(long, value_name = "FILE_OR_FOLDER", num_args = 1.., conflicts_with_all = ["seeds", "seed", "plan"])]
    saved: Vec<PathBuf>,
    /// With --saved, mark what the plans break as known failures, for this reason
    #[arg(long, value_name = "REASON", requires = "saved")]
    mark: Option<String>,
    /// With --saved, take the mark off known failures that now pass
    #[arg(long, requires = "saved")]
    unmark: bool,
    /// When telling a story, show every link and message too
    #[arg(long)]
    messages: bool,
    /// Who advises the kernel. Under any but the shipped policy, a status may be late but never wrong
    #[arg(long, value_enum, default_value_t)]
    policy: Policy,
    /// Draw only rules that watch the whole fleet and keep the 3 s, and no maintenance
    #[arg(long)]
    without_options: bool,
}

thread_local!(static RUNNING_SEED: Cell<Option<u64>> = const { Cell::new(None) });

pub fn run(args: Args) -> anyhow::Result<()> {
    let draw = if args.without_options { Plan::draw_without_options } else { Plan::draw };
    let draw = |seed| Plan { policy: args.policy, ..draw(seed) };
    if !args.saved.is_empty() {
        return saved::review(&args.saved, args.mark.as_deref(), args.unmark);
    }
    let detail = if args.messages { Detail::Messages } else { Detail::Story };
    let verdicts = match (args.seed, &args.plan, &args.save) {
        (Some(seed), _, Some(path)) => return Saved::new(format!("Seed {seed}."), draw(seed)).save(path),
        (Some(seed), ..) => vec![(seed, replay(draw(seed), seed, detail))],
        (_, Some(path), _) => {
            let plan = Saved::load(path)?.plan.with_timing(args.timing);
            vec![(plan.seed, replay(plan.clone(), plan.seed, detail))]
        }
        _ => sweep(args.seeds, draw)?,
    };
    summarize(&verdicts);
    let failed = verdicts.iter().filter(|(_, verdict)| !verdict.broken.is_empty()).count();
    anyhow::ensure!(
        failed == 0,
        "{failed} of {} seeds broke a promise. Replay one with --seed",
        verdicts.len()
    );
    Ok(())
}

fn parse_range(text: &str) -> anyhow::Result<Range<u64>> {
    let (first, end) = text.split_once("..").context("write it like 0..1000")?;
    Ok(first.parse()?..end.parse()?)
}

fn replay(plan: Plan, seed: u64, detail: Detail) -> Verdict {
    println!(
        "seed {seed}: {} sites, {} coordinators, round trips of {:?} ms, a lease of {} ms",
        plan.traffic.sites(),
        plan.coordinators,
        plan.round_trip_ms,
        plan.traffic.rules().lease_ms()
    );
    if !plan.labels.is_empty() {
        let regions: Vec<_> =
            plan.labels.iter().map(|labels| labels.get("region").map_or("-", String::as_str)).collect();
        println!("regions: {}\n{}", regions.join(" "), plan.rules.source());
    }
    let outcome = sim::replay(&plan, detail, Box::new(io::stdout()));
    println!("0.000 is Unix millisecond {}", outcome.start_ms);
    outcome.verdict.broken.iter().for_each(|broken| println!("{}", describe(broken, outcome.start_ms)));
    outcome.verdict
}

fn sweep(seeds: Range<u64>, draw: impl Fn(u64) -> Plan + Sync) -> anyhow::Result<Vec<(u64, Verdict)>> {
    let report_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        RUNNING_SEED.get().inspect(|seed| eprintln!("seed {seed} panicked"));
        report_panic(panic);
    }));
    let style = ProgressStyle::with_template("{bar:40} {pos}/{len} seeds, {eta} left")?;
    let progress = ProgressBar::new(seeds.end.saturating_sub(seeds.start)).with_style(style);
    let judge = |seed| {
        let plan = draw(seed);
        RUNNING_SEED.set(Some(seed));
        let outcome = sim::run(&plan);
        if let Some(broken) = outcome.verdict.broken.first() {
            progress.suspend(|| println!("seed {seed}: {}", describe(broken, outcome.start_ms)));
        }
        progress.inc(1);
        (seed, outcome.verdict)
    };
    let verdicts = seeds.par_bridge().map(judge).collect();
    progress.finish_and_clear();
    Ok(verdicts)
}

fn describe(broken: &Broken, start_ms: u64) -> String {
    let seconds = (broken.at_ms - start_ms) as f64 / 1000.0;
    format!("broke {:?} at {seconds:.3}: {}", broken.promise, broken.evidence)
}

fn summarize(verdicts: &[(u64, Verdict)]) {
    let total = |count: fn(&Verdict) -> u64| verdicts.iter().map(|(_, verdict)| count(verdict)).sum::<u64>();
    println!(
        "{} seeds, {} broken promises, {} cuts recomputed, {} ticks at which only one status was right",
        verdicts.len(),
        total(|verdict| verdict.broken.len() as u64),
        total(|verdict| verdict.cuts_checked),
        total(|verdict| verdict.ticks_checked)
    );
    let print_delays = |what: &str, of: fn(&Verdict) -> &Vec<u64>| {
        let mut delays_ms: Vec<(u64, u64)> =
            verdicts.iter().flat_map(|(seed, verdict)| of(verdict).iter().map(|ms| (*ms, *seed))).collect();
        delays_ms.sort_unstable();
        if let Some((worst, seed)) = delays_ms.last() {
            let (count, [median, p99]) =
                (delays_ms.len(), [50, 99].map(|part| delays_ms[delays_ms.len() * part / 100].0));
            println!("{count} {what}: median {median} ms, p99 {p99} ms, worst {worst} ms (seed {seed})");
        }
    };
    print_delays("alerts", |verdict| &verdict.alert_delays_ms);
    print_delays("alerts after a `for`", |verdict| &verdict.waited_delays_ms);
    print_delays("recoveries", |verdict| &verdict.recovery_delays_ms);
    print_delays("partial findings", |verdict| &verdict.partial_delays_ms);
}
