//! Messages in a few words each. A tick is given as the time at which it ends.

use safezone_protocol::message::{Directive, Report, ToSite};
use safezone_protocol::{Change, Status, Tick};

use crate::stage::START_MS;

fn time(tick: Tick) -> String {
    format!("{:.1}", (tick.end_ms() - START_MS) as f64 / 1e3)
}

fn sentence(words: impl IntoIterator<Item = String>, otherwise: &str) -> String {
    let words: Vec<String> = words.into_iter().collect();
    if words.is_empty() { otherwise.to_owned() } else { words.join(", ") }
}

pub fn report(report: &Report) -> String {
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
    sentence(samples.chain(ack), "heartbeat")
}

pub fn to_site(message: &ToSite) -> String {
    let order = match message {
        ToSite::Order(order) => order,
        ToSite::ProbeLink(coordinator) => return format!("test your link to c{coordinator}"),
        _ => return "confirmed".to_owned(),
    };
    let directives = order.directives.iter().map(|(_, directive)| match directive {
        Directive::Push => "push".to_owned(),
        Directive::Watch(..) => "new reference".to_owned(),
    });
    let asks = order.asks.iter().map(|ask| format!("send sums at {}", time(ask.tick)));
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
        format!(": {:.3} over {} sites at {}", decision.value.unwrap(), cut.inputs.len(), time(cut.tick))
    });
    format!("epoch {} {name}{}", change.epoch, evidence.unwrap_or_default())
}
