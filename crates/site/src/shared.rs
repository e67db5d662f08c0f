//! What the site's threads share. No lock here is held across I/O, or while records are parsed.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use safezone_protocol::clock::SiteClock;
use safezone_protocol::site::Boot;
use safezone_protocol::{Caveat, GroupSums, MachineTime, Now, SealedTick, Tick};
use safezone_rules::{Rule, RuleSet};
use tokio::sync::Notify;

use crate::clock::{Guess, PILES_UP_TICKS};
use crate::inbox::Inbox;
use crate::intake::Intake;
use crate::lock;
use crate::log::Catalog;
use crate::metrics::Metrics;
use crate::sequencer::Sequencer;
use crate::silent_keys::SilentKeys;
use crate::window::FRESH_TICKS;

pub struct Shared {
    pub core: Mutex<Core>,
    pub catalog: Arc<Mutex<Catalog>>,
    /// Work for the writer.
    pub inbox: Inbox,
    /// Wakes the uplink when a tick that was waiting for the disk can be sealed.
    pub sealable: Notify,
    /// The window at the last seal.
    pub sealed: Mutex<Option<Arc<SealedTick>>>,
    /// For each keyed rule by name, the groups that were last sealed.
    pub sealed_groups: Mutex<BTreeMap<String, SealedGroups>>,
    pub silent_keys: Mutex<SilentKeys>,
    /// Why the disk takes no batches, while that is so.
    pub fault: Mutex<Option<String>>,
    pub intake: Mutex<Intake>,
    pub metrics: Metrics,
}

/// One keyed rule's part of a sealed tick.
#[derive(Clone)]
pub struct SealedGroups {
    pub tick: Tick,
    pub caveat: Option<Caveat>,
    pub sum_names: Vec<String>,
    pub table: Arc<GroupSums>,
}

/// Reads the clocks of the machine, or of a test.
pub type Machine = Arc<dyn Fn() -> MachineTime + Send + Sync>;

pub struct Core {
    pub machine: Machine,
    pub sequencer: Sequencer,
    pub clock: SiteClock,
    pub guess: Option<Guess>,
    pub start: Start,
    /// Set whenever the sequencer is a new one. The uplink takes it, and starts the protocol afresh.
    pub boot: Option<Boot>,
}

/// Where the sequencer stood when it was recovered.
#[derive(Clone, Copy, Debug)]
pub struct Start {
    /// The last tick that an earlier process can have sealed.
    pub sealed: Tick,
    pub position: u64,
    /// How far ahead of the steady clock the earlier process's time was at least, if it stamped batches by a guess.
    pub guessed_offset_ms: Option<i64>,
    /// How long the earlier process had gone without a record.
    pub idle_ticks: u64,
    /// For how long it had been refusing every batch, if it was.
    pub refused_ms: Option<u64>,
}

impl Core {
    /// The fleet's time.
    pub fn now(&self) -> Now {
        self.guess.map_or(self.clock.clock(), |guess| guess.clock).read((self.machine)())
    }
}

impl Shared {
    pub fn new(core: Core, catalog: Arc<Mutex<Catalog>>, metrics: Metrics) -> Self {
        let intake = Mutex::new(Intake::after(core.start.idle_ticks, core.start.refused_ms));
        let (inbox, sealable, sealed, fault) = Default::default();
        Self {
            core: Mutex::new(core),
            catalog,
            inbox,
            sealable,
            sealed,
            sealed_groups: Mutex::default(),
            silent_keys: Mutex::default(),
            fault,
            intake,
            metrics,
        }
    }

    /// The rules that a batch must be summed for, as of now.
    pub fn rules(&self) -> Arc<RuleSet> {
        let mut core = lock(&self.core);
        let now = core.now();
        Arc::clone(core.sequencer.rules(now))
    }

    /// Whether new records would count for nothing, or for a time that has its records already. A clock that was ahead has
    /// stamped those.
    pub fn is_too_far_ahead(&self) -> bool {
        let mut core = lock(&self.core);
        let (now, open) = (core.now(), core.sequencer.open_tick());
        let ahead_ticks = if core.clock.is_set() { open.since(now.tick()) } else { 0 };
        let reach = core.sequencer.rules(now).longest_window_ticks();
        drop(core);
        let is_taken = || lock(&self.catalog).segments_of(&(now.tick()..now.tick() + 1)).next().is_some();
        ahead_ticks > reach.max(PILES_UP_TICKS) || (ahead_ticks >= FRESH_TICKS && is_taken())
    }

    /// Shows a sealed tick to the HTTP API.
    pub fn publish(&self, sealed: &SealedTick) {
        let removed = lock(&self.catalog).removed.unwrap_or_default();
        lock(&self.silent_keys).note(sealed, removed.tick);
        *lock(&self.sealed) = Some(Arc::new(sealed.clone()));
        let (rules, mut known) = (sealed.rules.rules(), lock(&self.sealed_groups));
        known.retain(|name, _| rules.iter().any(|rule| rule.is_keyed() && rule.name == *name));
        for (index, table) in sealed.groups.iter().filter(|(index, _)| !rules[*index].is_incoming) {
            let Rule { name, sum_names, .. } = &rules[*index];
            let caveat =
                sealed.caveats().into_iter().find(|(rule, _)| rule == index).map(|(_, caveat)| caveat);
            let (tick, sum_names, table) = (sealed.tick, sum_names.clone(), Arc::clone(table));
            known.insert(name.clone(), SealedGroups { tick, caveat, sum_names, table });
        }
        if !sealed.groups.is_empty() || known.is_empty() {
            let groups = known.values().map(|sealed| sealed.table.len()).max().unwrap_or(0);
            self.metrics.most_groups.set(groups.try_into().unwrap_or(i64::MAX));
        }
    }

    /// Logs a fault when it begins and when it ends.
    pub fn set_fault(&self, fault: Option<String>) {
        match (std::mem::replace(&mut *lock(&self.fault), fault.clone()), fault) {
            (None, Some(fault)) => tracing::error!(fault, "refusing batches"),
            (Some(_), None) => tracing::info!("taking batches again"),
            _ => {}
        }
    }
}
