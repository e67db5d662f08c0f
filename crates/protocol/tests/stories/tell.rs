//! Messages in a few words each. A tick is given as the time at which it ends.

use std::ops::RangeInclusive;

use safezone_protocol::message::keyed::{KeyedOrder, KeyedReport, Mode, Stance};
use safezone_protocol::message::{Directive, Report, ToSite};
use safezone_protocol::{Change, Status, Tick};

use safezone_rules::GroupKey;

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
    sentence(
        samples
            .chain(report.keyed.iter().flat_map(|(_, keyed)| keyed_report(keyed)))
            .chain(of_streams)
            .chain(ack),
        "heartbeat",
    )
}

pub fn to_site(message: &ToSite, of_streams: Vec<String>) -> String {
    let order = match message {
        ToSite::Order(order) => order,
        ToSite::ProbeLink(coordinator) => return format!("test your link to c{coordinator}"),
        ToSite::Witness(_) => return "save the epoch".to_owned(),
        ToSite::Lookup(_) => return "look up".to_owned(),
        ToSite::Fetch(fetch) => return format!("fetch {} bytes", fetch.end - fetch.start),
        _ => return "confirmed".to_owned(),
    };
    let directives = order.directives.iter().map(|(_, directive)| match directive {
        Directive::Push => "push".to_owned(),
        Directive::Floors(..) => "new reference".to_owned(),
    });
    let asks = order.asks.iter().map(|ask| format!("send sums at {}", time(ask.tick)));
    let asks = asks.chain(order.keyed.iter().flat_map(|(_, keyed)| keyed_order(keyed))).chain(of_streams);
    sentence(order.probe.then(|| "probe".to_owned()).into_iter().chain(directives).chain(asks), "order")
}

fn names(keys: &[GroupKey]) -> String {
    keys.iter().flat_map(GroupKey::values).collect::<Vec<_>>().join(" and ")
}

fn keyed_report(report: &KeyedReport) -> Vec<String> {
    let mut words = Vec::new();
    for update in &report.updates {
        words.extend(update.start.map(|_| format!("new stream at {}", time(Tick(update.ticks)))));
        words.extend((!update.names.is_empty()).then(|| format!("names {}", names(&update.names))));
        words.extend((!update.floors.is_empty()).then(|| format!("floors {:?}", update.floors)));
        words.extend((!update.moved.is_empty()).then(|| format!("sums move by {:?}", update.differences)));
        words.extend((!update.has_news()).then(|| "no change".to_owned()));
    }
    words.extend(report.answer.iter().map(|answer| format!("answers {:?}", answer.sums)));
    words.extend(report.pieces.iter().map(|piece| match piece.bytes.len() {
        0 => format!("announces {} bytes", piece.length),
        bytes => format!("a piece of {bytes} bytes"),
    }));
    words
}

fn keyed_order(order: &KeyedOrder) -> Vec<String> {
    let directives = &order.directives;
    let mut words =
        Vec::from_iter((order.have == 0).then(|| format!("start a stream at {}", time(order.from))));
    words.extend((order.stance == Some(Stance::Lend)).then(|| "lend".to_owned()));
    words.extend((!directives.names.is_empty()).then(|| format!("names {}", names(&directives.names))));
    let mode = |mode: &Mode| match mode {
        Mode::Push => "push",
        Mode::Floor(..) => "keep a floor for",
        Mode::Default => "stop pushing",
    };
    words.extend(
        directives
            .modes
            .iter()
            .zip(&directives.serials)
            .map(|(it, serial)| format!("{} #{serial}", mode(it))),
    );
    words.extend(order.query.iter().map(|query| format!("send {:?} at {}", query.serials, time(query.tick))));
    words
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
