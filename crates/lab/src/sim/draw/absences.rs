//! One short absence after another, each with a takeover, an edit or maintenance in the middle of it.

use std::ops::Range;

use safezone_protocol::TICK_MS;

use super::config::{Config, duration};
use super::{Dice, Plan, edits};
use crate::sim::{Disk, Episode, Fault, Target, Way};

/// What may happen during an absence.
#[derive(Clone, Copy)]
enum Event {
    Nothing,
    Takeover,
    ColdStart,
    Maintenance,
    Label,
    Annotation,
    Limit,
    Lease,
    Window,
}

impl Event {
    const ALL: [Self; 11] = {
        use Event::*;
        [
            Nothing,
            Nothing,
            Takeover,
            Takeover,
            ColdStart,
            Maintenance,
            Label,
            Annotation,
            Limit,
            Lease,
            Window,
        ]
    };
}

/// Gives a plan, which has these rules and no edits yet, absences that begin during some time.
pub fn add(dice: &mut Dice, plan: Plan, config: Config, when_ms: Range<u64>) -> Plan {
    // A seed has at most two kinds of event, so that a failure points to its cause.
    let events = Vec::from_iter((0..dice.pick(&[1, 2])).map(|_| dice.pick(&Event::ALL)));
    let (mut story, mut at_ms) = (Story { dice: dice.fork(), plan, config }, when_ms.start);
    while at_ms < when_ms.end {
        at_ms = story.add_absence(at_ms, dice.pick(&events)) + dice.span(500, 15_000);
    }
    story.plan.episodes.sort_by_key(|episode| episode.at_ms);
    story.plan
}

/// A plan while its episodes are drawn, and its rules after the edits so far.
struct Story {
    dice: Dice,
    plan: Plan,
    config: Config,
}

impl Story {
    /// Some sites stop, the event happens, and they return one by one. Gives when the last is back.
    fn add_absence(&mut self, at_ms: u64, event: Event) -> u64 {
        let (members, lease_ms) = (self.plan.members, self.plan.rules.lease_ms());
        let (first, count) = (self.dice.within(0..members), self.dice.pick(&[1, 1, 2, members / 2]));
        let event_ms = at_ms + self.dice.pick(&[0, 1, 1, 1]) * self.dice.within(0..lease_ms + 5000);
        let mut last_ms = event_ms;
        for site in (first..first + count.min(members - 1)).map(|site| site % members) {
            let (target, back_ms) = (Target::Site(site), event_ms + self.dice.span(1000, 25_000));
            let fault = self.dice.pick(&[
                Fault::Kill(target, Disk::Intact),
                Fault::PowerLoss(target, Disk::Intact),
                Fault::Pause(target),
                Fault::Isolate(target, Way::Both),
            ]);
            self.add(at_ms, back_ms - at_ms, fault);
            if matches!(event, Event::Maintenance) {
                self.add(at_ms - 400, back_ms - at_ms + 400, Fault::Maintenance(site));
            }
            last_ms = last_ms.max(back_ms);
        }
        self.add_event(event_ms, event);
        last_ms
    }

    fn add_event(&mut self, at_ms: u64, event: Event) {
        let (dice, rules) = (&mut self.dice, self.config.rules.iter_mut());
        let (for_ms, site) = (dice.span(500, 5000), dice.within(0..self.plan.members));
        match event {
            Event::Nothing | Event::Maintenance => return,
            Event::Takeover => {
                let fault =
                    dice.pick(&[Fault::Kill(Target::Leader, Disk::Intact), Fault::Pause(Target::Leader)]);
                return self.add(at_ms, for_ms, fault);
            }
            Event::ColdStart => {
                let kills =
                    (0..self.plan.coordinators).map(|it| Fault::Kill(Target::Standby(it), Disk::Intact));
                return kills.for_each(|fault| self.add(at_ms, for_ms, fault));
            }
            Event::Label => {
                let mut labels = self.plan.labels[site].clone();
                labels.insert("rack".into(), at_ms.to_string());
                return self.add(at_ms, 0, Fault::Relabel(site, labels));
            }
            Event::Annotation => rules.for_each(|rule| edits::annotate(dice, rule)),
            Event::Limit => rules.for_each(|rule| edits::scale_limits(rule, 1.0 + 1e-6)),
            Event::Lease => {
                let lease_ms =
                    self.plan.rules.lease_ms() - 1000 * (1 - self.plan.next_configs.len() as u64 % 2);
                self.config.settings.insert("lease".into(), duration(lease_ms.max(3000)));
            }
            Event::Window => {
                let ticks = self.plan.rules.rules()[0].window_ticks - 1 - self.plan.next_configs.len() as u64;
                let window = duration(ticks * TICK_MS);
                rules.for_each(|rule| drop(rule.insert("window".into(), window.clone())));
            }
        }
        let rules = self.config.parse().expect("these edits leave rules valid");
        if self.plan.next_configs.last().map_or(self.plan.rules.source(), String::as_str) != rules.source() {
            self.add(at_ms, 0, Fault::ApplyRules(self.plan.next_configs.len()));
            self.plan.next_configs.push(rules.source().into());
        }
    }

    fn add(&mut self, at_ms: u64, for_ms: u64, fault: Fault) {
        self.plan.episodes.push(Episode { at_ms, cue: None, for_ms, fault });
    }
}
