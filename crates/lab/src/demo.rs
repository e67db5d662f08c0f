//! A minute in the life of a small fleet: a crossing, a recovery and a lost site, on real processes.

use std::collections::HashMap;
use std::path::Path;
use std::time::Duration;

use console::{StyledObject, style};
use safezone_coordinator::json::{RuleStatus, State};
use safezone_rules::Rule;
use safezone_zones::Limit;

use crate::bench::{Blow, Harm, Report, Stretch, Trial};
use crate::clock;
use crate::cluster::{Node, Spec, launch};
use crate::load::Format;
use crate::scenario::{Options, Scenario};

const FILL: Duration = Duration::from_secs(1);
/// Longer than any scene.
const PATIENCE_MS: u64 = 60_000;
const LOST_SITE: usize = 5;
/// Every site sends its sums every 1.5 s: the slowest pace that can keep the same 3 s.
const PUSH_MESSAGES_PER_SITE_S: f64 = 1.0 / 1.5;
const PUSH_COLUMNS: f64 = 30.0;
const MOST_COLUMNS: usize = 40;

/// Plays the demo, and tells its story on standard output.
pub async fn run(binary: &Path) -> anyhow::Result<Report> {
    let traffic = Scenario::load("demo")?.plan(&Options { fill: Some(FILL), ..Options::default() })?;
    println!("Starting {} sites and a coordinator, each a process of its own.", traffic.sites());
    let spec = Spec::new(binary, traffic.rules().source(), traffic.sites());
    let mut trial = Trial::start(spec, traffic.clone(), Format::Ndjson).await?;
    println!(
        "The dashboard is at {}\n",
        style(format!("{}/", trial.cluster.url(Node::Coordinator(0)))).bold()
    );
    for rule in traffic.rules().rules() {
        println!("  {:<22} {} {}", rule.name, rule.value, limit(rule));
    }
    println!();

    let mut narrator = Narrator { start_ms: trial.time_of(0), unread: 0, told: HashMap::new() };
    let at = |phase: f64| trial.time_of(traffic.tick_at(phase));
    let scenes = [
        (at(0.57), "Requests flow in. Each site checks its own safe zone, and keeps quiet."),
        (at(0.77), "Traffic begins to collapse onto one origin."),
        (at(0.92), "Traffic spreads out again."),
    ];
    for (until_ms, words) in scenes {
        narrator.say(words);
        narrator.follow(&mut trial, |_| clock::unix_ms() >= until_ms).await?;
    }
    narrator.say(&format!(
        "{} is killed. Its silence can no longer prove anything.",
        launch::site_name(LOST_SITE)
    ));
    let wound = trial.hurt(Harm::Site(Blow::Kill, LOST_SITE)).await?;
    narrator.follow(&mut trial, |told| told.values().all(|(_, state)| *state == State::Uncertain)).await?;
    narrator.say("It is started again, and recovers its window from its log.");
    trial.mend(wound).await?;
    narrator.follow(&mut trial, |told| told.values().all(|(_, state)| *state != State::Uncertain)).await?;

    let report = trial.finish().await?.0.judge();
    summarize(&report);
    Ok(report)
}

fn limit(rule: &Rule) -> String {
    match rule.condition.limit {
        Limit::Above(limit) => format!("above {limit}"),
        Limit::Below(limit) => format!("below {limit}"),
    }
}

/// Each rule's last epoch and status.
type Told = HashMap<String, (u64, State)>;

struct Narrator {
    start_ms: u64,
    unread: usize,
    told: Told,
}

impl Narrator {
    fn say(&self, words: &str) {
        println!("{:>5.1} s  {words}", clock::unix_ms().saturating_sub(self.start_ms) as f64 / 1000.0);
    }

    /// Tells of each change of status, until `done`.
    async fn follow(&mut self, trial: &mut Trial, done: impl Fn(&Told) -> bool) -> anyhow::Result<()> {
        let deadline_ms = clock::unix_ms() + PATIENCE_MS;
        while !done(&self.told) {
            anyhow::ensure!(clock::unix_ms() < deadline_ms, "the status that the story leads to never came");
            trial.run_until(clock::unix_ms() + 20).await?;
            trial.sightings(&mut self.unread).iter().for_each(|sighting| self.tell(&sighting.status));
        }
        Ok(())
    }

    fn tell(&mut self, seen: &RuleStatus) {
        let last = self.told.get(&seen.rule).copied();
        if last.is_some_and(|(epoch, _)| epoch >= seen.epoch) {
            return;
        }
        self.told.insert(seen.rule.clone(), (seen.epoch, seen.status));
        let detail = match seen.value {
            Some(value) => format!("{value:.4}"),
            None if seen.missing_sites.is_empty() => return,
            None => format!("{} is missing", seen.missing_sites.join(", ")),
        };
        if last.is_none_or(|(_, state)| state != seen.status) {
            self.say(&format!("  {:<9} {:<22} {detail}", coloured(seen.status), seen.rule));
        }
    }
}

fn coloured(state: State) -> StyledObject<&'static str> {
    match state {
        State::Safe => style("SAFE").green(),
        State::Firing => style("FIRING").red().bold(),
        State::Uncertain => style("UNCERTAIN").yellow(),
    }
}

fn compare(when: &str, stretch: &Stretch, sites: usize) {
    let (seconds, push) = (stretch.cost.seconds, PUSH_MESSAGES_PER_SITE_S * sites as f64);
    println!("\nMessages {when} ({seconds:.0} s, heartbeats included)");
    for (way, per_s) in [
        ("shipping every record", stretch.acked_records_per_s),
        ("pushing sums every 1.5 s", push),
        ("safezone", stretch.cost.messages_per_site_s * sites as f64),
    ] {
        let columns = (PUSH_COLUMNS * per_s / push).round() as usize;
        let bar = "█".repeat(columns.min(MOST_COLUMNS)) + if columns > MOST_COLUMNS { "…" } else { "" };
        println!("  {way:<25} {:>8.0}  {bar}", per_s * seconds);
    }
}

fn summarize(report: &Report) {
    compare("while it was calm", &report.stretches["calm"], report.sites);
    compare("over all of this eventful minute", &report.whole, report.sites);
    println!("\nAn oracle that knows only the acknowledged records has checked every answer.");
    if let Some(delay_ms) = report.alert_delay_worst_ms {
        println!("  The alert came {delay_ms} ms after the true value crossed.");
    }
    println!("  Broken promises: {}", report.broken_promises);
    report.verdict.broken.iter().for_each(|broken| println!("  {broken}"));
}
