//! What the driver's time goes on, step by step. `SAFEZONE_LOG=info,steps=trace` turns it on, for about 50 kB of log a
//! second under load. scripts/where-the-time-goes.py reads it.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::time::Duration;

use safezone_protocol::coordinator::Coordinator;
use safezone_protocol::message::{FromSite, Report, Standing, ToSite};
use safezone_protocol::store::Request;
use safezone_protocol::{Glance, View};
use tokio::sync::mpsc;
use tracing::Level;

/// Lines that wait to be logged. Any more are dropped, so that a blocked log cannot stop the driver.
const LINES_MAX: usize = 4_096;

pub struct StepLog {
    lines: mpsc::Sender<String>,
    /// The inputs since the last step, and how long they took.
    inputs: (u64, Duration),
    /// The messages from and to sites since the last step, by kind.
    messages: BTreeMap<&'static str, u64>,
    /// The rounds by rule and region, and the rules of the read lease, as they were last logged.
    glances: BTreeMap<(String, usize), Glance>,
    served: String,
}

impl StepLog {
    /// None unless its level is on.
    pub fn start() -> Option<Self> {
        tracing::enabled!(target: "steps", Level::TRACE).then(|| {
            let (lines, mut unlogged) = mpsc::channel::<String>(LINES_MAX);
            std::thread::spawn(move || {
                while let Some(line) = unlogged.blocking_recv() {
                    tracing::trace!(target: "steps", "{line}");
                }
            });
            let (inputs, messages, glances, served) = Default::default();
            Self { lines, inputs, messages, glances, served }
        })
    }

    pub fn note_input(&mut self, took: Duration) {
        self.inputs = (self.inputs.0 + 1, self.inputs.1 + took);
    }

    pub fn note_received(&mut self, message: &FromSite) {
        let kind = match message {
            FromSite::Report(Report { standing, .. }) | FromSite::Clock(_, Some(Report { standing, .. })) => {
                match standing {
                    None => "got_aside",
                    Some(Standing { complete: true, .. }) => "got_complete",
                    Some(Standing { wants_ack: true, .. }) => "got_news",
                    Some(_) => "got_report",
                }
            }
            FromSite::Clock(_, None) | FromSite::Found(_) => "got_other",
        };
        *self.messages.entry(kind).or_default() += 1;
    }

    pub fn note_sent(&mut self, message: &ToSite) {
        let kind = match message {
            ToSite::Order(order) if order.probe => "sent_probe",
            ToSite::Order(_) => "sent_order",
            ToSite::Ack { .. } => "sent_ack",
            ToSite::ProbeLink(_) | ToSite::Clock(_) | ToSite::Lookup(_) | ToSite::Witness(_) => "sent_other",
        };
        *self.messages.entry(kind).or_default() += 1;
    }

    /// Logs a step that has just ended, with each round that has moved.
    pub fn note_step(&mut self, took: Duration, machine: &Coordinator, view: Option<&View>) {
        let ((inputs, inputs_took), glances) = (std::mem::take(&mut self.inputs), machine.glances());
        let mut line = format!(
            "step at={} us={} inputs={inputs} inputs_us={}",
            safezone_net::now().unix_ms,
            took.as_micros(),
            inputs_took.as_micros(),
        );
        for (kind, count) in std::mem::take(&mut self.messages) {
            let _ = write!(line, " {kind}={count}");
        }
        let served =
            Vec::from_iter(view.iter().flat_map(|view| &view.rules).map(|it| it.name.as_str())).join(",");
        if served != self.served {
            let _ = write!(line, " served={served}");
            self.served = served;
        }
        let mut regions = BTreeMap::<&str, usize>::new();
        for (rule, glance) in &glances {
            let nth = *regions.entry(rule).and_modify(|nth| *nth += 1).or_default();
            let Glance { tick, steps, wait, awaited_sites, unread_sites, silent_site, open_keys } = glance;
            if self.glances.insert((rule.to_string(), nth), *glance).as_ref() != Some(glance) {
                let steps = steps.map_or(-1, i64::from);
                let silent = silent_site.map_or(-1, |site| i64::from(site.0));
                let (tick, wait) = (tick.0, wait.name());
                let _ = write!(
                    line,
                    " {rule}:{tick},{steps},{wait},{awaited_sites},{unread_sites},{silent},{open_keys}"
                );
            }
        }
        let _ = self.lines.try_send(line);
    }
}

/// Logs a request that the store has just answered.
pub fn note_write(request: &Request, took: Duration) {
    if let Request::Commit(commit) = request {
        let (at, us) = (safezone_net::now().unix_ms, took.as_micros());
        tracing::trace!(target: "steps", "commit at={at} us={us} changes={} states={}", commit.changes.len(), commit.alerts.len());
    }
}
