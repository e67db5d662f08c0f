//! All that a lone coordinator was told in a replay, on file. Playing that again times the leader with no sites.
//!
//! The sites' frames answer the leader's orders, so a tape fits only a leader that gives the same ones.

use std::fs::File;
use std::hash::BuildHasher;
use std::io::BufWriter;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use safezone_protocol::{CoordinatorId, Now, SiteId, Workers};
use safezone_rules::RuleSet;
use serde::{Deserialize, Serialize};

use super::machine::{self, Hub, HubOutput, at};
use super::options::Options;
use super::product::ProductHub;
use super::report::Work;

#[derive(Serialize, Deserialize)]
struct Label<'a> {
    rules: &'a str,
    sites: usize,
    start_ms: u64,
}

#[derive(Serialize, Deserialize)]
enum Input<'a> {
    Link(u32, bool),
    Bytes(u32, &'a [u8]),
    /// A millisecond ends.
    Advance,
    /// An output with this hash is taken.
    Poll(u64),
}

fn hash(output: &HubOutput) -> u64 {
    let HubOutput::Send(_, site, bytes) = output else { return 0 };
    foldhash::quality::FixedState::default().hash_one((site.0, bytes))
}

/// Writes down what it passes on.
pub(super) struct Taping {
    hub: ProductHub,
    file: BufWriter<File>,
}

impl Taping {
    pub fn new(hub: ProductHub, path: &Path, start: Now, rules: &RuleSet, sites: usize) -> Result<Self> {
        ensure!(hub.coordinators() == 1, "only a lone coordinator can be taped");
        let file = File::create(path).with_context(|| format!("cannot write {}", path.display()))?;
        let label = Label { rules: rules.source(), sites, start_ms: start.steady_ms };
        Ok(Self { hub, file: postcard::to_io(&label, BufWriter::new(file))? })
    }

    fn write(&mut self, input: &Input<'_>) {
        postcard::to_io(input, &mut self.file).expect("the disk has room for the tape");
    }
}

impl Hub for Taping {
    fn coordinators(&self) -> u8 {
        1
    }

    fn handle_link(&mut self, now: Now, coordinator: CoordinatorId, site: SiteId, up: bool) {
        self.write(&Input::Link(site.0, up));
        self.hub.handle_link(now, coordinator, site, up);
    }

    fn handle_bytes(&mut self, now: Now, to: CoordinatorId, from: SiteId, bytes: &[u8]) {
        self.write(&Input::Bytes(from.0, bytes));
        self.hub.handle_bytes(now, to, from, bytes);
    }

    fn advance(&mut self, now: Now) {
        self.write(&Input::Advance);
        self.hub.advance(now);
    }

    fn go_on(&mut self, now: Now) -> bool {
        self.hub.go_on(now)
    }

    fn poll_output(&mut self) -> Option<HubOutput> {
        self.hub.poll_output().inspect(|output| self.write(&Input::Poll(hash(output))))
    }
}

/// Plays a tape to a new coordinator. After each `period_ms` of it, `tell` gets the time that this took.
pub fn play(
    tape: &[u8],
    workers: Workers,
    period_ms: u64,
    mut tell: impl FnMut(Work) -> Result<()>,
) -> Result<()> {
    let (Label { rules, sites, start_ms }, mut rest) =
        postcard::take_from_bytes(tape).context("it is no tape")?;
    let mut hub = ProductHub::new(at(start_ms), Arc::new(RuleSet::parse(rules)?), sites, &Options::default());
    hub.set_workers(workers);
    let (mut now_ms, mut work) = (start_ms, Work::default());
    while !rest.is_empty() {
        let (input, now);
        ((input, rest), now) =
            (postcard::take_from_bytes(rest).context("the tape is cut short")?, at(now_ms));
        match input {
            Input::Link(site, up) => hub.handle_link(now, CoordinatorId(0), SiteId(site), up),
            Input::Bytes(site, bytes) => {
                work.time(|| hub.handle_bytes(now, CoordinatorId(0), SiteId(site), bytes));
            }
            Input::Advance => {
                machine::advance(&mut hub, now, &mut work);
                now_ms += 1;
                if (now_ms - start_ms).is_multiple_of(period_ms) {
                    tell(std::mem::take(&mut work))?;
                }
            }
            Input::Poll(taped) => ensure!(
                hub.poll_output().as_ref().map(hash) == Some(taped),
                "after {} ms this leader gives other orders than the taped one. Make a new tape",
                now_ms - start_ms
            ),
        }
    }
    Ok(())
}
