//! What the demo cost on its real links, beside what push costs when the backtest replays the same requests.

use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, ensure};
use safezone_backtest::trace::{Rows, Shape, Trace};
use safezone_backtest::{
    Options, PACKET_OVERHEAD_BYTES, PACKET_PAYLOAD_BYTES, Protocol, Report, RoundTrips, replay,
};
use safezone_protocol::{TICK_MS, Tick};
use safezone_rules::{Batch, GroupKey, RuleSet};

use super::numbers::thousands;
use super::requests::{CUSTOMERS, Recording, Request, customer_name};
use super::{CONFIG, SITES};
use crate::cluster::{Cluster, Node};

const BAR_COLUMNS: u64 = 30;

/// The coordinator's counts of its traffic with all sites, both ways, at one moment.
#[derive(Clone, Copy)]
pub struct Reading {
    tick: Tick,
    pub messages: u64,
    framed_bytes: u64,
}

impl Reading {
    pub async fn take(cluster: &Cluster) -> anyhow::Result<Self> {
        let url = format!("{}/metrics", cluster.url(Node::Coordinator(0)));
        let metrics = cluster.http().get(url).send().await?.text().await?;
        let total = |name: &str| {
            let series = metrics.lines().filter(|line| line.starts_with(name));
            let counts = series.filter_map(|line| line.rsplit(' ').next()?.parse::<u64>().ok());
            counts.reduce(|a, b| a + b).with_context(|| format!("the coordinator has no {name}"))
        };
        Ok(Self {
            tick: safezone_net::now().tick(),
            messages: total("safezone_link_messages_total")?,
            framed_bytes: total("safezone_link_bytes_total")?,
        })
    }
}

/// A part of the story.
pub struct Stretch {
    pub name: &'static str,
    pub from: Reading,
    pub to: Reading,
}

#[derive(Default)]
struct Cost {
    messages: u64,
    bytes: u64,
}

impl Stretch {
    /// The backtest charges push for each packet. The counters do not show packets, so this charges for the most
    /// that the messages can have taken.
    fn real_cost(&self) -> Cost {
        let messages = self.to.messages - self.from.messages;
        let framed_bytes = self.to.framed_bytes - self.from.framed_bytes;
        let packets = messages + framed_bytes / PACKET_PAYLOAD_BYTES as u64;
        Cost { messages, bytes: framed_bytes + packets * PACKET_OVERHEAD_BYTES as u64 }
    }
}

/// Prints the two costs of each stretch.
pub fn print(recording: &Recording, stretches: &[Stretch]) -> anyhow::Result<()> {
    let start = stretches.iter().map(|stretch| stretch.from.tick).min().context("there is no stretch")?;
    for stretch in stretches {
        // A replay pays for its own start, so a stretch is the difference of two that start together.
        let before = push_cost(recording, start..stretch.from.tick)?;
        let after = push_cost(recording, start..stretch.to.tick)?;
        let (real, seconds) =
            (stretch.real_cost(), (stretch.to.tick.0 - stretch.from.tick.0) * TICK_MS / 1000);
        println!("\n{} ({seconds} s, heartbeats included)", stretch.name);
        print_pair("messages", real.messages, after.messages - before.messages);
        print_pair("bytes", real.bytes, after.bytes - before.bytes);
    }
    Ok(())
}

fn print_pair(unit: &str, real: u64, push: u64) {
    #[expect(clippy::cast_possible_truncation, reason = "a bar is at most BAR_COLUMNS long")]
    let bar = |count: u64| "█".repeat((BAR_COLUMNS * count).div_ceil(real.max(push).max(1)) as usize);
    let share = 100.0 * real as f64 / push as f64;
    println!("  {unit:<9} push     {:>10}  {}", thousands(push), bar(push));
    println!("  {:<9} safezone {:>10}  {} {share:.0}%", "", thousands(real), bar(real));
}

fn push_cost(recording: &Recording, ticks: Range<Tick>) -> anyhow::Result<Cost> {
    if ticks.is_empty() {
        return Ok(Cost::default());
    }
    let report = replay_push(recording, ticks)?;
    Ok(Cost { messages: report.messages, bytes: report.wire_bytes })
}

fn replay_push(recording: &Recording, ticks: Range<Tick>) -> anyhow::Result<Report> {
    let rules = Arc::new(RuleSet::parse(CONFIG)?);
    let keys = (0..CUSTOMERS).map(|rank| GroupKey::new([customer_name(rank)])).collect();
    let mut trace = Replay { recording, fill_ticks: rules.longest_window_ticks(), rules, keys, ticks };
    let threads = safezone_backtest::command::cores();
    let options = Options {
        protocols: vec![Protocol::Push],
        round_trips: RoundTrips::Between(1..=1),
        threads,
        ..Options::default()
    };
    let report = replay(&mut trace, &options, drop)?.reports.pop().context("the replay gave no report")?;
    ensure!(report.broken_promises.is_empty(), "push is no fair rival: {:?}", report.broken_promises);
    Ok(report)
}

/// Some ticks of a recording. Before them comes an empty window, as it did for the real sites.
struct Replay<'a> {
    recording: &'a Recording,
    rules: Arc<RuleSet>,
    keys: Vec<GroupKey>,
    fill_ticks: u64,
    ticks: Range<Tick>,
}

impl Replay<'_> {
    fn real_tick(&self, tick: u64) -> Tick {
        self.ticks.start + tick - self.fill_ticks
    }

    fn requests(&self, tick: u64, site: usize) -> impl Iterator<Item = &Request> {
        let (batches, tick) = (&self.recording.batches[site], self.real_tick(tick));
        let from_tick = &batches[batches.partition_point(|(sent, _)| *sent < tick)..];
        from_tick.iter().take_while(move |(sent, _)| *sent == tick).flat_map(|(_, batch)| batch)
    }
}

impl Trace for Replay<'_> {
    fn rules(&self) -> &Arc<RuleSet> {
        &self.rules
    }

    fn shape(&self) -> Shape {
        let ticks = self.fill_ticks + (self.ticks.end.0 - self.ticks.start.0);
        Shape { sites: SITES, fill_ticks: self.fill_ticks, ticks }
    }

    fn read(&mut self, ticks: Range<u64>, panes: &mut [i128]) -> anyhow::Result<()> {
        panes.fill(0);
        let order = (0..SITES).flat_map(|site| ticks.clone().map(move |tick| (site, tick)));
        for ((site, tick), pane) in order.zip(panes.chunks_mut(self.rules.pane_keys().len())) {
            let (origins, statuses): (Vec<_>, Vec<_>) =
                self.requests(tick, site).map(|it| (i64::from(it.origin), i64::from(it.status))).unzip();
            // Columns are in the order of their names. Only the grouped rule reads the first, `customer`.
            let records = origins.len();
            let columns = vec![vec![Batch::ABSENT; records], origins, statuses];
            self.rules.accumulate(&Batch { records, columns, ..Batch::default() }, pane);
        }
        Ok(())
    }

    fn keys(&self, _rule: usize) -> &[GroupKey] {
        &self.keys
    }

    /// A customer's row holds its requests and its errors.
    fn read_groups(&self, tick: u64, site: usize, _rule: usize) -> anyhow::Result<Rows> {
        let mut rows = Rows::default();
        for request in self.requests(tick, site) {
            rows.push(request.customer.try_into()?, &[1, i128::from(request.status >= 500)]);
        }
        Ok(rows)
    }

    fn down(&self, tick: u64) -> Vec<u32> {
        let latest = self.recording.losses.iter().rfind(|(since, _)| *since <= self.real_tick(tick));
        latest.and_then(|(_, site)| u32::try_from((*site)?).ok()).into_iter().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn push_is_given_the_recorded_requests_and_finds_the_same_values() {
        let ticks = Tick(1_000_000)..Tick(1_000_400);
        let request = |customer, origin, status| Request { customer, origin, status };
        let batch =
            [request(0, 0, 200), request(1, 1, 200), request(1, 2, 502), request(0, 3, 200)].repeat(10);
        let mut recording = Recording::default();
        recording.batches[3] = (ticks.start.0..ticks.end.0).map(|tick| (Tick(tick), batch.clone())).collect();

        let changes = replay_push(&recording, ticks).unwrap().changes;
        let values: Vec<_> = changes
            .iter()
            .filter_map(|it| Some((it.group.get("customer").unwrap_or(&it.rule).as_str(), it.value?)))
            .collect();
        assert_eq!(values, [("fleet-errors", 0.25), ("origin-concentration", 2.0), ("customer-1", 0.5)]);
    }
}
