//! `safezone-lab sim`

mod saved;
mod score;
mod shrink;
mod summary;
mod sweep;
mod workers;

use std::io;
use std::ops::Range;
use std::path::PathBuf;

use anyhow::Context;
use safezone_lab::sim::{self, Detail, Feature, Plan, Policy, Saved};
use serde::{Deserialize, Serialize};

use self::summary::{Summary, describe};
use self::workers::Run;

/// Run the protocol through seeded faults in simulated time, and check every promise
#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("one").args(["seed", "plan"])))]
#[command(group(clap::ArgGroup::new("which").args(["seeds", "seed", "plan", "saved"])))]
pub struct Args {
    /// The seeds to run, on all cores. The end is not included
    #[arg(long, default_value = "0..200", value_name = "A..B", value_parser = parse_range)]
    seeds: Range<u64>,
    /// Replay one seed, and tell its story
    #[arg(long)]
    seed: Option<u64>,
    /// Replay a saved plan, and tell its story
    #[arg(long, value_name = "FILE", conflicts_with = "Generator")]
    plan: Option<PathBuf>,
    /// With --seed or --plan, use other dice for the delay of each message and write
    #[arg(long, default_value_t = 0, value_name = "N", requires = "one")]
    timing: u64,
    /// With --seed or --plan, show every link and message too
    #[arg(long, requires = "one")]
    messages: bool,
    // Off by default, since it takes up to a minute. It cut one run from 23 faults to 3 in 6 s, and another from 800
    // sites to 2 in 35 s. Turn it on for a seed that fails, before you trace or save it. See "The shrinker" in
    // journal/saved-plans.md.
    /// With --seed or --plan, cut a failing run down to the least that fails in the same way. It takes up to a minute
    #[arg(long, requires = "one")]
    shrink: bool,
    /// Save the plan of one run in this file, or that of each failing seed of a sweep in this folder
    #[arg(long, value_name = "PATH", conflicts_with = "saved")]
    save: Option<PathBuf>,
    /// Replay saved plans under all their timings, and compare them with what is expected of them
    #[arg(long, value_name = "PATH", num_args = 1.., conflicts_with = "Generator")]
    saved: Vec<PathBuf>,
    /// Mark the plans that fail, and that are saved, as known failures with this cause
    #[arg(long, value_name = "REASON")]
    mark: Option<String>,
    /// With --saved, take the mark off known failures that now pass
    #[arg(long, requires = "saved")]
    unmark: bool,
    /// With --seeds or --saved, judge no promise, and count the pages that are false, missed, late, repeated, early or stuck by
    /// all that shippers offered. --save then keeps the plan of every seed, for another build to score
    #[arg(long, conflicts_with_all = ["one", "mark", "unmark"])]
    score: bool,
    #[command(flatten)]
    generator: Generator,
    /// Run what standard input asks for. A sweep starts one such process for each core
    #[arg(long, hide = true)]
    worker: bool,
}

/// How a seed becomes a plan.
#[derive(Clone, Debug, clap::Args, Serialize, Deserialize)]
struct Generator {
    // The other two policies are off by default, since they do not ship and are not held to deadlines. They show that
    // no advice can make a status wrong. What they find beyond the shipped one was not measured. Run them after a
    // change to the kernel. journal/sweeps-after-the-fixes.md counts such runs.
    /// Who advises the kernel. Under any but the shipped policy, a status may be late but never wrong
    #[arg(long, value_enum, default_value_t)]
    policy: Policy,
    // Off by default, since a sweep should meet every feature. Leaving some out narrows down which one a failure
    // needs, which is a gain that was not measured. Use it while you trace a failure. No journal entry covers it.
    /// What not to draw
    #[arg(long, value_enum, value_name = "FEATURE,...", value_delimiter = ',')]
    without: Vec<Feature>,
    // Off by default, since such a seed has 800 sites to simulate where others have at most 24. It runs the protocol
    // at the size that it is meant for. What it finds beyond small fleets was not measured. Turn it on after a change
    // whose effect grows with the fleet. journal/sweeps-after-the-fixes.md counts such runs.
    /// Draw fleets of 800 sites
    #[arg(long)]
    large: bool,
    // Off by default, when one seed in 50 has such a crowd and the rest are left for other cases. Sweeps with it
    // found two runs in which a key fired up to 14 s late; its rate of finds was not measured. Turn it on after a
    // change to keys, waits or takeovers. See journal/bugs/hand-over-restarts-a-wait.md.
    /// Give every seed over 500 keys under a long `for`, with edits, restarts and takeovers
    #[arg(long, conflicts_with = "large")]
    crowded: bool,
    // Off by default, when one seed in 16 is of this kind and the rest are left for other cases. Turn it on after a
    // change to incidents. journal/judging-pages-by-incident.md says what it found.
    /// Give every seed five minutes in which some site is always missing, and one failure follows another
    #[arg(long, conflicts_with_all = ["large", "crowded"])]
    never_whole: bool,
    /// Give every seed a rolling restart that never ends, and one failure after another
    #[arg(long, conflicts_with_all = ["large", "crowded", "never_whole", "tables", "successions", "dense", "like"])]
    rolling: bool,
    /// Give every seed customers with limits of their own, and edits of their rows
    #[arg(long, conflicts_with = "never_whole")]
    tables: bool,
    // Off by default, since it takes the place of most other faults. It gives a seed two to five more takeovers. Turn it
    // on after a change to the mirror, the ledger's codec or the election. See journal/mirror.md.
    /// Give every seed customers, and standbys that lag, restart empty and take over in a row
    #[arg(long, conflicts_with = "never_whole")]
    successions: bool,
    // Off by default, since it takes the place of most other faults. Turn it on after a change to incidents or stand-ins.
    // journal/wrong-seeds.md has its rate of finds.
    /// Give every seed keys that turn often, and few sites that are often absent or lack records
    #[arg(long, conflicts_with_all = ["large", "never_whole"])]
    dense: bool,
    /// Give every seed data that stand still under rules of every shape, while sites come and go, leaders change and rules are edited
    #[arg(long, conflicts_with_all = ["without", "large", "crowded", "never_whole", "rolling", "tables", "successions", "dense", "like"])]
    still: bool,
    /// Give every seed short absences with a takeover, an edit or maintenance in each, while one failure follows another
    #[arg(long, conflicts_with_all = ["large", "crowded", "never_whole", "rolling", "tables", "successions", "dense", "still", "like"])]
    gaps: bool,
    /// Have nodes start on wrong clocks in every seed, beside maintenance and edits
    #[arg(long, conflicts_with_all = ["never_whole", "rolling", "still", "gaps", "like"])]
    clocks: bool,
    /// Have every coordinator stop in every seed, and start again on an earlier state of the store
    #[arg(long, conflicts_with_all = ["never_whole", "rolling", "still", "gaps", "like"])]
    restores: bool,
    /// Have shippers hold batches back in every seed, and send them later with their own time
    #[arg(long, conflicts_with_all = ["never_whole", "rolling", "still", "gaps", "like"])]
    backlogs: bool,
    /// Give sites the holes that their real sources find: with no name in even seeds, and with ten names in odd ones
    #[arg(long, conflicts_with = "like")]
    sources: bool,
    // Off by default; why was not recorded. It brings a site's checkpoints into the simulation. What it finds was not
    // measured. Turn it on after a change to checkpoints, or to how an edit keeps old sums. No journal entry covers
    // it.
    /// Have sites restart from checkpoints, and fill new rules from only ten minutes of their logs where that is enough
    #[arg(long)]
    checkpoints: bool,
    // Off by default, as pairs are in the product. journal/pairs.md has what it found.
    /// Make every site a pair, and fail single members too. In a third of the seeds nothing else fails, and no site has an excuse
    #[arg(long, conflicts_with = "like")]
    pairs: bool,
    // Off by default, so that each seed stays the plan that it was. journal/distinct-counts.md has what it found.
    /// Give every seed customers, and rules that count their distinct clients
    #[arg(long, conflicts_with_all = ["still", "like"])]
    distinct: bool,
    // Off by default, so that each seed stays the plan that it was. journal/families.md has what it found.
    /// Give every seed customers, and several slow rules that share the sums of even a single key
    #[arg(long, conflicts_with_all = ["still", "like"])]
    families: bool,
    // Off by default, so that each seed stays the plan that it was. journal/query-faults.md has what it found.
    /// Ask for queries and previews throughout every seed, and judge their answers
    #[arg(long, conflicts_with = "like")]
    queries: bool,
    /// Have slow keyed rules judged beside the leader's steps, as the daemon does, and have that work come back up to 0.3 s late.
    #[arg(long, conflicts_with = "like")]
    errands: bool,
    // Off by default, since it says nothing of how often fresh seeds fail. Give it the plans that failed, after you have
    // mended them. journal/wrong-seeds.md has its rate of finds.
    /// Make each seed a variation of one of these saved plans, with its faults moved and up to three more
    #[arg(long, value_name = "FILE", num_args = 1..)]
    #[arg(conflicts_with_all = ["policy", "without", "large", "crowded", "never_whole", "tables", "successions", "dense", "checkpoints"])]
    like: Vec<PathBuf>,
}

impl Generator {
    fn draw(&self, seed: u64) -> anyhow::Result<Plan> {
        Ok(match self.original(seed) {
            Some(path) => Saved::load(path)?.plan.varied(seed),
            None => Plan { policy: self.policy, ..self.plans().draw(seed) },
        })
    }

    /// The saved plan that a seed is a variation of.
    fn original(&self, seed: u64) -> Option<&PathBuf> {
        self.like.get(usize::try_from(seed).ok()?.checked_rem(self.like.len())?)
    }

    fn plans(&self) -> sim::Generator {
        sim::Generator {
            is_large: self.large,
            is_crowded: self.crowded,
            is_never_whole: self.never_whole,
            is_rolling: self.rolling,
            has_tables: self.tables,
            has_successions: self.successions,
            is_dense: self.dense,
            is_still: self.still,
            has_gaps: self.gaps,
            has_wrong_clocks: self.clocks,
            has_restores: self.restores,
            has_backlogs: self.backlogs,
            has_sources: self.sources,
            has_checkpoints: self.checkpoints,
            has_pairs: self.pairs,
            has_distinct: self.distinct,
            has_families: self.families,
            has_queries: self.queries,
            has_errands: self.errands,
            without: self.without.clone(),
        }
    }

    /// A name for a seed's file, which differs from that of the same seed under other arguments.
    fn name(&self, seed: u64) -> String {
        if let Some(original) = self.original(seed).and_then(|path| path.file_stem()) {
            return format!("{seed}-like-{}", original.display());
        }
        let policy = match self.policy {
            Policy::Shipped => "",
            Policy::None => "-no-advice",
            Policy::Random => "-random-advice",
        };
        let features: String =
            self.without.iter().map(|feature| format!("-{feature:?}").to_lowercase()).collect();
        let without = if features.is_empty() { "" } else { "-without" };
        let kinds: String = self.plans().kinds().map(|kind| format!("-{kind}")).collect();
        format!("{seed}{kinds}{policy}{without}{features}")
    }
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let mark = args.mark.as_deref();
    if args.worker {
        return workers::serve();
    } else if args.score {
        return score::run(&args);
    } else if !args.saved.is_empty() {
        return saved::review(&args.saved, mark, args.unmark);
    }
    let (mut saved, name) = match (args.seed, &args.plan) {
        (Some(seed), _) => {
            (Saved::new(format!("Seed {seed}."), args.generator.draw(seed)?), args.generator.name(seed))
        }
        (_, Some(path)) => (Saved::load(path)?, path.file_stem().unwrap_or_default().display().to_string()),
        _ => return sweep::run(args.seeds, &args.generator, args.save.as_deref(), mark),
    };
    saved.plan = saved.plan.with_timing(args.timing);
    if args.shrink {
        shrink::run(saved, &args.save.unwrap_or_else(|| format!("{name}-shrunk.toml").into()), mark)
    } else if let Some(path) = args.save {
        if let Some(reason) = mark {
            saved.mark(saved.failures(saved.timings).iter().map(|failure| &failure.broken), reason);
        }
        saved.save(&path)
    } else {
        replay(&saved, args.seed, if args.messages { Detail::Messages } else { Detail::Story })
    }
}

fn parse_range(text: &str) -> anyhow::Result<Range<u64>> {
    let (first, end) = text.split_once("..").context("write it like 0..1000")?;
    Ok(first.parse()?..end.parse()?)
}

fn replay(saved: &Saved, seed: Option<u64>, detail: Detail) -> anyhow::Result<()> {
    println!("{}", saved.text()?);
    let outcome = sim::replay(&saved.plan, detail, Box::new(io::stdout()));
    for page in outcome.record.pages.iter().flatten() {
        let seconds = (page.at_ms - outcome.start_ms) as f64 / 1000.0;
        let news = if page.is_firing { "pages" } else { "resolves" };
        println!(
            "{seconds:8.3}  on-call        {} {}{:?} {news}",
            page.labels["incident"], page.rule, page.group
        );
    }
    let run = Run::from(outcome);
    println!("0.000 is Unix millisecond {}", run.start_ms);
    run.verdict.broken.iter().for_each(|broken| println!("{}", describe(broken, run.start_ms)));
    for late in &run.verdict.late_under_loss {
        println!("under loss, {}", describe(late, run.start_ms));
    }
    let is_kept = run.verdict.broken.is_empty();
    let mut summary = Summary::default();
    summary.add(seed.unwrap_or(saved.plan.seed), Ok(run));
    println!("{summary}");
    anyhow::ensure!(is_kept, "it broke a promise. Cut it down with --shrink");
    Ok(())
}
