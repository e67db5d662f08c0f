//! The sites that are pairs. Each loses a member once, by the hand of that member's own host, and that excuses nothing.

use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, bail};
use safezone_net::Client;
use safezone_protocol::pair::MemberId;
use safezone_protocol::{TICK_MS, Tick};
use serde::{Deserialize, Serialize};

use super::tape::{Entry, Sent};
use crate::bench::MemberLoss;
use crate::clock;
use crate::cluster::{Node, Process};

/// As long as a killed member stays down.
const PAUSE_MS: u64 = 5000;
const READY_PATIENCE: Duration = Duration::from_millis(500);

/// A site of two members on two hosts, and what befalls one of them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pair {
    /// Those of the members `a`, which is active at first, and `b`. The first also sends the site's records.
    pub hosts: [String; 2],
    /// The member that is lost.
    pub member: MemberId,
    /// Whether it is only paused. Otherwise it is killed, and returns with an empty disk.
    pub is_paused: bool,
    /// When, in seconds after the start.
    pub at_s: u64,
}

impl FromStr for Pair {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let [a, b, fault, at_s] = Vec::from_iter(text.split(','))[..] else {
            bail!("write two hosts, a fault and its second, such as edge1,edge2,wipe-a,470")
        };
        let Some((how @ ("wipe" | "pause"), member)) = fault.split_once('-') else {
            bail!("the fault is wipe-a, wipe-b, pause-a or pause-b")
        };
        Ok(Self {
            hosts: [a.into(), b.into()],
            member: member.parse().map_err(anyhow::Error::msg)?,
            is_paused: how == "pause",
            at_s: at_s.parse().context("the time is in whole seconds after the start")?,
        })
    }
}

impl Pair {
    /// The process that is lost.
    pub(super) fn victim(&self, site: usize) -> Node {
        if self.member == MemberId::A { Node::Site(site) } else { Node::Partner(site) }
    }

    pub(super) fn describe(&self, site: usize) -> String {
        let how = if self.is_paused { "is paused" } else { "is killed, and loses its disk" };
        format!("site-{site}'s member {} {how}", self.member)
    }

    /// What became of it. The load sends a batch in every tick, so input has stopped wherever the stamps skip some.
    pub(super) fn outcome(&self, site: usize, spell: Spell, sent: &[Sent]) -> MemberLoss {
        let longest_stop = |lost_ms| {
            let (from, until) = (Tick::at(lost_ms), Tick::at(spell.back_ms.unwrap_or(u64::MAX)));
            let stamps = sent.windows(2).map(|two| (two[0].ack.tick, two[1].ack.tick));
            let within = stamps.filter(|(earlier, later)| from <= *later && *earlier <= until);
            within.map(|(earlier, later)| later.0.saturating_sub(earlier.0) * TICK_MS).max()
        };
        MemberLoss {
            what: self.describe(site),
            at_unix_ms: spell.lost_ms,
            input_stopped_ms: spell.lost_ms.and_then(longest_stop),
            allowed_ms: if self.is_paused { 3000 } else { 2000 },
            in_sync_after_ms: spell.lost_ms.zip(spell.back_ms).map(|(lost, back)| back.saturating_sub(lost)),
        }
    }
}

/// When a member was lost, and when both were ready again, as far as the records say.
#[derive(Clone, Copy, Default)]
pub struct Spell {
    pub lost_ms: Option<u64>,
    pub back_ms: Option<u64>,
}

/// The loss of a member on this host.
pub struct Loss {
    pub site: usize,
    pub pair: Pair,
    pub members: [Client; 2],
    pub stage: Stage,
}

#[derive(Clone, Copy)]
pub enum Stage {
    DueAt(u64),
    AwayUntil(u64),
    Over,
}

impl Loss {
    /// Does what is due to the member, and gives what to record. It is lost only while both are in sync.
    pub async fn step(&mut self, process: &mut Process) -> anyhow::Result<Option<Entry>> {
        let (site, now_ms) = (self.site, clock::unix_ms());
        match self.stage {
            Stage::DueAt(due_ms) if due_ms <= now_ms && self.is_whole().await => {
                let at_ms = clock::unix_ms();
                if self.pair.is_paused {
                    process.pause();
                } else {
                    process.kill();
                    tokio::fs::remove_dir_all(&process.entry.data).await?;
                }
                self.stage = Stage::AwayUntil(at_ms + PAUSE_MS);
                Ok(Some(Entry::MemberLost { site, at_ms }))
            }
            Stage::AwayUntil(until_ms) if until_ms <= now_ms => {
                process.resume();
                // A member that has just woken may not know yet that it was dropped.
                if now_ms < until_ms + 2000 || !self.is_whole().await {
                    return Ok(None);
                }
                self.stage = Stage::Over;
                Ok(Some(Entry::MemberBack { site, at_ms: clock::unix_ms() }))
            }
            _ => Ok(None),
        }
    }

    async fn is_whole(&self) -> bool {
        let asks = self.members.iter().map(|it| it.send(it.get("/readyz").timeout(READY_PATIENCE)));
        futures::future::try_join_all(asks).await.is_ok()
    }
}
