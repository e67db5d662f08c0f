//! A picture of a replay: one rule's value and limit, each protocol's status, and its traffic.

use std::ops::Range;

use safezone_protocol::{TICK_MS, Tick};
use safezone_rules::Rule;

use super::{Outcome, Protocol, Report, State};

const WIDTH: f64 = 960.0;
const ACROSS: Range<f64> = 76.0..850.0;
const VALUE_PANEL: Range<f64> = 56.0..226.0;
const STATUS_TOP: f64 = 272.0;
const STATUS_ROW: f64 = 18.0;
const TRAFFIC_HEIGHT: f64 = 190.0;
/// A line has about this many points.
const POINTS: usize = 1_200;
const TRAFFIC_SPAN_TICKS: usize = 90;
const LEAST_RATE: f64 = 0.03;
const INK: &str = "#24292f";
const FAINT: &str = "#6e7781";
const STATES: [(State, &str, &str); 3] = [
    (State::Safe, "SAFE", "#b7dfc1"),
    (State::Firing, "FIRING", "#cf222e"),
    (State::Uncertain, "UNCERTAIN", "#e3b341"),
];

/// An SVG document. Of several rules it shows the one that changed most often.
pub fn svg(outcome: &Outcome) -> String {
    let changes =
        |rule: &&Rule| outcome.reports[0].changes.iter().filter(|change| change.rule == rule.name).count();
    let mut plot = Plot { outcome, elements: Vec::new() };
    if let Some((index, rule)) =
        outcome.rules.rules().iter().enumerate().rev().max_by_key(|(_, rule)| changes(rule))
    {
        plot.value(index, rule);
        plot.statuses(rule);
    }
    let top = STATUS_TOP + STATUS_ROW * outcome.reports.len() as f64 + 44.0;
    plot.traffic(top..top + TRAFFIC_HEIGHT);
    plot.minutes(top + TRAFFIC_HEIGHT + 18.0);
    let height = top + TRAFFIC_HEIGHT + 32.0;
    format!(
        "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 {WIDTH} {height}' font-family='sans-serif' font-size='12'>\n\
         <rect width='100%' height='100%' fill='white'/>\n{}\n</svg>\n",
        plot.elements.join("\n")
    )
}

struct Plot<'a> {
    outcome: &'a Outcome,
    elements: Vec<String>,
}

impl Plot<'_> {
    /// A keyed rule has no value of its own, so only its limit is drawn.
    fn value(&mut self, index: usize, rule: &Rule) {
        let ticks = self.outcome.shape.fill_ticks - 1..self.outcome.shape.ticks;
        let stride = usize::try_from((ticks.end - ticks.start).div_ceil(POINTS as u64)).unwrap_or(usize::MAX);
        let oracle = self.outcome.truth.oracle(index).filter(|_| !rule.is_keyed());
        let truths = oracle.and_then(|oracle| oracle.truths(0, Tick(ticks.start)..=Tick(ticks.end - 1), &[]));
        let truths = ticks.zip(truths.unwrap_or_default()).step_by(stride);
        let values: Vec<_> =
            truths.filter_map(|(tick, truth)| Some((Tick(tick).end_ms(), truth.value?))).collect();
        let limit = rule.condition.limit.threshold();
        let (low, high) =
            values.iter().fold((limit, limit), |(low, high), &(_, it)| (it.min(low), it.max(high)));
        let pad = (high - low).max(f64::EPSILON) * 0.08;
        let y = |value| scale(value, low - pad..high + pad, VALUE_PANEL.end..VALUE_PANEL.start);

        let sites = self.outcome.shape.sites;
        self.heading(VALUE_PANEL.start - 20.0, &format!("{}: {} over {sites} sites", rule.name, rule.value));
        #[expect(clippy::cast_possible_truncation, clippy::cast_sign_loss, reason = "it is clamped")]
        let decimals = (1.0 - pad.log10()).clamp(0.0, 9.0) as usize;
        for value in [low, (low + high) / 2.0, high] {
            self.grid(y(value), &format!("{value:.decimals$}"));
        }
        self.line(
            [(ACROSS.start, y(limit)), (ACROSS.end, y(limit))],
            "stroke='#cf222e' stroke-dasharray='5 4'",
        );
        self.text(ACROSS.end + 8.0, y(limit) + 4.0, "fill='#cf222e'", &format!("limit {limit:.decimals$}"));
        let points: Vec<_> = values.iter().map(|&(ms, value)| (self.x(ms), y(value))).collect();
        self.line(points, &format!("stroke='{INK}' stroke-width='1.5'"));
    }

    fn statuses(&mut self, rule: &Rule) {
        self.heading(STATUS_TOP - 10.0, "Status");
        for (index, (_, name, colour)) in STATES.into_iter().enumerate() {
            let x = ACROSS.end - 240.0 + 72.0 * index as f64;
            self.bar(x..x + 12.0, STATUS_TOP - 20.0, colour);
            self.text(x + 16.0, STATUS_TOP - 10.0, &format!("fill='{FAINT}'"), name);
        }
        for (row, report) in self.outcome.reports.iter().enumerate() {
            let y = STATUS_TOP + STATUS_ROW * row as f64;
            let style = format!("text-anchor='end' fill='{}'", colour(report.protocol));
            self.text(ACROSS.start - 8.0, y + 10.0, &style, &report.protocol.to_string());
            let changes: Vec<_> = report
                .changes
                .iter()
                .filter(|change| change.rule == rule.name && change.group.is_empty())
                .collect();
            for (index, change) in changes.iter().enumerate() {
                let end = changes.get(index + 1).map_or(ACROSS.end, |next| self.x(next.at_ms));
                let (.., colour) =
                    STATES.iter().find(|(state, ..)| *state == change.status).expect("all are listed");
                self.bar(self.x(change.at_ms)..end, y, colour);
            }
        }
    }

    fn traffic(&mut self, panel: Range<f64>) {
        self.heading(
            panel.start - 14.0,
            "Messages per site per second, over the last 9 s (log scale; the mean is on the right)",
        );
        let series: Vec<_> = self.outcome.reports.iter().map(|report| self.rates(report)).collect();
        let most = series.iter().flatten().fold(1.0, |most, &(_, rate)| rate.max(most)) * 1.2;
        let y =
            |rate: f64| scale(rate.max(LEAST_RATE).ln(), LEAST_RATE.ln()..most.ln(), panel.end..panel.start);
        for rate in [LEAST_RATE, 0.1, 0.3, 1.0, 3.0, 10.0, 30.0].into_iter().filter(|&rate| rate <= most) {
            self.grid(y(rate), &rate.to_string());
        }
        // The first protocol is drawn last, on top of its rivals.
        for (report, rates) in self.outcome.reports.iter().zip(series).rev() {
            let points: Vec<_> = rates.iter().map(|&(ms, rate)| (self.x(ms), y(rate))).collect();
            self.line(points, &format!("stroke='{}' stroke-width='1.4'", colour(report.protocol)));
        }
        let mut reports: Vec<_> = self.outcome.reports.iter().collect();
        reports.sort_by_key(|report| report.messages);
        let mut free_y = f64::INFINITY;
        for report in reports {
            free_y = y(report.message_rate()).min(free_y - 14.0);
            let label = format!("{} {:.2}", report.protocol, report.message_rate());
            self.text(ACROSS.end + 8.0, free_y + 4.0, &format!("fill='{}'", colour(report.protocol)), &label);
        }
    }

    /// The span is a whole number of heartbeats and of pushes, so that neither shows as a ripple.
    fn rates(&self, report: &Report) -> Vec<(u64, f64)> {
        let span_s = (TRAFFIC_SPAN_TICKS as u64 * TICK_MS) as f64 / 1e3;
        let spans = report.messages_per_tick.windows(TRAFFIC_SPAN_TICKS).zip(TRAFFIC_SPAN_TICKS as u64..);
        let rate = |(span, end): (&[u64], u64)| {
            let end_ms = (self.outcome.shape.fill_ticks + end) * TICK_MS;
            (end_ms, span.iter().sum::<u64>() as f64 / report.sites as f64 / span_s)
        };
        spans.step_by(report.messages_per_tick.len() / POINTS + 1).map(rate).collect()
    }

    fn minutes(&mut self, y: f64) {
        let span_ms = self.span_ms();
        let minutes = (span_ms.end - span_ms.start) / 60_000;
        for minute in (0..=minutes).step_by(minutes.div_ceil(10).max(1) as usize) {
            let x = self.x(span_ms.start + minute * 60_000);
            self.text(x, y, &format!("text-anchor='middle' fill='{FAINT}'"), &format!("{minute} min"));
        }
    }

    fn span_ms(&self) -> Range<u64> {
        self.outcome.shape.fill_ticks * TICK_MS..self.outcome.shape.ticks * TICK_MS
    }

    fn x(&self, ms: u64) -> f64 {
        scale(ms as f64, self.span_ms().start as f64..self.span_ms().end as f64, ACROSS)
    }

    fn heading(&mut self, y: f64, text: &str) {
        self.text(ACROSS.start, y, &format!("fill='{INK}' font-size='13' font-weight='bold'"), text);
    }

    fn grid(&mut self, y: f64, label: &str) {
        self.line([(ACROSS.start, y), (ACROSS.end, y)], "stroke='#e4e8ec'");
        self.text(ACROSS.start - 8.0, y + 4.0, &format!("text-anchor='end' fill='{FAINT}'"), label);
    }

    fn text(&mut self, x: f64, y: f64, style: &str, text: &str) {
        let text = text.replace('&', "&amp;").replace('<', "&lt;");
        self.elements.push(format!("<text x='{x:.1}' y='{y:.1}' {style}>{text}</text>"));
    }

    fn line(&mut self, points: impl IntoIterator<Item = (f64, f64)>, style: &str) {
        let points: Vec<_> = points.into_iter().map(|(x, y)| format!("{x:.1},{y:.1}")).collect();
        self.elements.push(format!(
            "<polyline fill='none' stroke-linejoin='round' {style} points='{}'/>",
            points.join(" ")
        ));
    }

    fn bar(&mut self, across: Range<f64>, y: f64, colour: &str) {
        let (x, width) = (across.start, across.end - across.start);
        self.elements
            .push(format!("<rect x='{x:.1}' y='{y}' width='{width:.1}' height='12' fill='{colour}'/>"));
    }
}

fn colour(protocol: Protocol) -> &'static str {
    match protocol {
        Protocol::Floors => "#0969da",
        Protocol::Classic => "#e16f24",
        Protocol::Fgm => "#a475f9",
        Protocol::Push => FAINT,
    }
}

fn scale(value: f64, from: Range<f64>, to: Range<f64>) -> f64 {
    to.start + (value - from.start) / (from.end - from.start) * (to.end - to.start)
}
