//! Messages in a few words each. A tick is given as the time at which it ends.

use std::ops::RangeInclusive;

use safezone_protocol::message::{Directive, Report, ToSite};
use safezone_protocol::{Change, Status, Tick};

use crate::stage::START_MS;

pub fn time(tick: Tick) -> String {
    format!("{:.1}", (tick.end_ms() as f64 - START_MS as f64) / 1e3)
}

fn sentence(words: impl IntoIterator<Item = String>, otherwise: &str) -> String {
    let words: Vec<String> = words.into_iter().collect();
    if words.is_empty() { otherwise.to_owned() } else { words.join(", ") }
}

pub fn report(report: &Report, of_streams: Vec<String>) -> String {
    let samples = report.samples.iter().map(|sample| {
        let floors = match sample.promise.as_ref().map(|promise| &promise.floors[..]) {
            None => "",
            Some([floor]) if floor.slope == 0.0 => " with a flat floor",
            Some([_]) => " with a sloping floor",
            Some(_) => " with a floor for each side",
        };
        format!("sums at {}{floors}", time(sample.tick))
    });
    let ack =
        report.standing.as_ref().filter(|standing| standing.wants_ack).map(|_| "please confirm".to_owned());
    sentence(samples.chain(of_streams).chain(ack), "heartbeat")
}

pub fn to_site(message: &ToSite, of_streams: Vec<String>) -> String {
    let order = match message {
        ToSite::Order(order) => order,
        ToSite::ProbeLink(coordinator) => return format!("test your link to c{coordinator}"),
        ToSite::Witness(_) => return "save the epoch".to_owned(),
        ToSite::Lookup(_) => return "look up".to_owned(),
        _ => return "confirmed".to_owned(),
    };
    let directives = order.directives.iter().map(|(_, directive)| match directive {
        Directive::Push => "push".to_owned(),
        Directive::Floors(..) => "new reference".to_owned(),
    });
    let asks = order.asks.iter().map(|ask| format!("send sums at {}", time(ask.tick)));
    let asks = asks.chain(of_streams);
    sentence(order.probe.then(|| "probe".to_owned()).into_iter().chain(directives).chain(asks), "order")
}

pub fn change(change: &Change) -> String {
    let name = match &change.status {
        Status::Safe(_) => "SAFE".to_owned(),
        Status::Firing(_) => "FIRING".to_owned(),
        Status::Uncertain { reason, .. } => format!("UNCERTAIN ({reason:?})"),
    };
    let evidence = change.status.decision().map(|decision| {
        let cut = &decision.cut;
        let value = decision.value.map(|value| format!(" {value:.3}")).unwrap_or_default();
        format!(":{value} over {} sites at {}", cut.inputs.len(), time(cut.tick))
    });
    let group = if change.group.is_empty() { String::new() } else { format!("{} ", change.group) };
    format!("epoch {} {group}{name}{}", change.epoch, evidence.unwrap_or_default())
}

/// The changes of status in a transcript, without their times, epochs and evidence.
pub fn changes(transcript: &str) -> Vec<String> {
    let changes = transcript.lines().filter_map(|line| line.split_once("*** epoch ")?.1.split_once(' '));
    changes.map(|(_, change)| change.split(':').next().unwrap().to_owned()).collect()
}

/// Asserts that the first change to `status` in a transcript comes within these seconds from the start.
#[track_caller]
pub fn assert_first(transcript: &str, status: &str, seconds: RangeInclusive<f64>) {
    let changes = Vec::from_iter(transcript.lines().filter(|line| line.contains("***")));
    let first = changes.iter().find(|line| line.contains(status));
    let at = first.map(|line| line.split_whitespace().next().unwrap().parse::<f64>().unwrap());
    assert!(at.is_some_and(|at| seconds.contains(&at)), "{status} is not within {seconds:?}: {changes:#?}");
}
