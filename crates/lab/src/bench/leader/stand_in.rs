//! A site without its process: the product's window, state machine and links, fed sums instead of records.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use safezone_net::link::{Dialer, Hello};
use safezone_net::{Security, now};
use safezone_protocol::clock::{Clock, SiteClock};
use safezone_protocol::message::lookup::{self, Found, Lookup, Opaque};
use safezone_protocol::message::{FromSite, ToSite};
use safezone_protocol::site::{Boot, Output, Site};
use safezone_protocol::{CoordinatorId, LogId, Span, Term, Tick};
use safezone_query::{Answer, Plan, Question, Table, Witness};
use safezone_rules::RuleSet;
use safezone_site::window::Window;
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use crate::cluster::launch::site_name;
use crate::scenario::Traffic;

const QUEUE_MESSAGES: usize = 64;

/// The customers' records come in one batch for so many ticks, at each site in turn.
const KEYED_TICKS: usize = 10;

#[expect(clippy::large_enum_variant, reason = "nearly every event is a message")]
enum Event {
    Link(Option<mpsc::Sender<FromSite>>),
    Message(ToSite),
}

/// Plays one site's traffic, with the scenario's first tick at `start`, until it is dropped.
///
/// `late_ms` is raised to the longest that it has been in sealing a tick.
pub async fn run(
    index: usize,
    traffic: Arc<Traffic>,
    start: Tick,
    coordinators: Vec<String>,
    late_ms: Arc<AtomicU64>,
) {
    let mut source = traffic.site(index);
    let mut pane = vec![0; traffic.rules().pane_keys().len()];
    let keyed = Vec::from_iter(
        traffic.rules().rules().iter().enumerate().filter_map(|(nth, it)| it.is_keyed().then_some(nth)),
    );
    let fill = |played: u64, ms, window: &mut Window| {
        if played >= traffic.fill_ticks() && ms > late_ms.load(Ordering::Relaxed) {
            late_ms.fetch_max(ms, Ordering::Relaxed);
        }
        source.pane(played, &mut pane);
        window.push(start + played, batch(played), &pane);
        if (played as usize + index).is_multiple_of(KEYED_TICKS) {
            for (rule, rows) in keyed.iter().zip(source.rows_like(played, KEYED_TICKS)) {
                window
                    .push_groups(*rule, rows.iter().map(|(key, sums)| (&traffic.keys()[key as usize], sums)));
            }
        }
    };
    play(index, traffic.rules().clone(), start, coordinators, fill, Site::look_up).await;
}

/// Plays a site that never has a record, until it is dropped. That is enough to give a test a fleet of full size.
pub async fn idle(index: usize, rules: Arc<RuleSet>, coordinators: Vec<String>) {
    let (start, pane) = (now().tick(), vec![0; rules.pane_keys().len()]);
    let fill = |played, _, window: &mut Window| window.push(start + played, batch(played), &pane);
    play(index, rules, start, coordinators, fill, look_up_no_records).await;
}

/// Each tick's input counts as one batch.
fn batch(played: u64) -> Span {
    Span { first: played + 1, last: played + 1 }
}

/// It also answers a query, with no rows.
fn look_up_no_records(site: &Site, lookup: &Lookup) -> Found {
    let no_rows = || {
        let lookup::Question::Explain(question) = &lookup.question else { return None };
        let (_, Question::Begin(scope, request)) = Question::decode(&question.0)? else { return None };
        let condition = Plan::new(*scope).ok()?.condition;
        let (mut witness, summary) =
            Witness::new(Box::new(Table::new(condition.dims(), 0)), condition, false);
        let answer = Answer::Begun(summary, witness.answer(&request)?);
        Some(Found { id: lookup.id, answer: lookup::Answer::Explain(Opaque(answer.encode())) })
    };
    no_rows().unwrap_or_else(|| site.look_up(lookup))
}

/// `fill` adds a tick's input, given how many ticks came before it and how many milliseconds ago it ended.
async fn play(
    index: usize,
    rules: Arc<RuleSet>,
    start: Tick,
    coordinators: Vec<String>,
    mut fill: impl FnMut(u64, u64, &mut Window),
    look_up: fn(&Site, &Lookup) -> Found,
) {
    let (events, mut inbox) = mpsc::channel(QUEUE_MESSAGES);
    let hello = Hello::site(site_name(index), "");
    let dialer = |address| Dialer::new(&Security::default(), address, hello.clone(), &Default::default());
    let links = (0..).map(CoordinatorId).zip(&coordinators);
    let _links: JoinSet<()> =
        links.map(|(id, address)| keep_link(id, dialer(address), events.clone())).collect();
    let mut outboxes: Vec<Option<mpsc::Sender<FromSite>>> = vec![None; coordinators.len()];

    let mut window = Window::new(rules.clone(), LogId(rand::random()));
    let mut site = Site::new(Boot {
        incarnation: rand::random(),
        tick: start,
        position: 0,
        lost_through: None,
        unheard_start: None,
        later_starts: Default::default(),
        last_heard: None,
        edition: None,
        witnessed: Default::default(),
        term: Term(0),
        rules,
    });
    let mut clock = SiteClock::set(Clock::from_wall(now().on_a_right_clock()));
    let (mut played, mut event) = (0, None);
    loop {
        while let Some(ms) = now().unix_ms.checked_sub((start + played).end_ms()) {
            fill(played, ms, &mut window);
            let sealed = window.seal(start + played, |rule, tick| site.wants_groups(rule, tick));
            site.handle_sealed(now(), sealed);
            played += 1;
        }
        match event.take() {
            Some((CoordinatorId(from), Event::Message(ToSite::Lookup(lookup)))) => {
                let found = FromSite::Found(look_up(&site, &lookup));
                outboxes[usize::from(from)].take_if(|link| link.try_send(found).is_err());
            }
            Some((from, Event::Message(message))) => site.handle_message(now(), from, message),
            Some((from, Event::Link(outbox))) => {
                clock.handle_link(from);
                site.handle_link(now(), from, outbox.is_some());
                outboxes[usize::from(from.0)] = outbox;
            }
            None => site.handle_timeout(now()),
        }
        while let Some(output) = site.poll_output() {
            if let Output::Send(to, report) = output {
                outboxes[usize::from(to.0)]
                    .take_if(|link| link.try_send(clock.wrap(now().on_a_right_clock(), to, report)).is_err());
            }
        }
        let seal_in_ms = (start + played).end_ms().saturating_sub(now().unix_ms);
        let timeout_in_ms = site.poll_timeout().map_or(u64::MAX, |due| due.saturating_sub(now().steady_ms));
        let pause = Duration::from_millis(seal_in_ms.min(timeout_in_ms));
        event = tokio::time::timeout(pause, inbox.recv()).await.ok().flatten();
    }
}

async fn keep_link(id: CoordinatorId, mut dialer: Dialer, events: mpsc::Sender<(CoordinatorId, Event)>) {
    loop {
        let link = dialer.connect().await;
        let (outbox, mut queued) = mpsc::channel(QUEUE_MESSAGES);
        let _ = events.send((id, Event::Link(Some(outbox)))).await;
        link.run(&mut queued, &events, |message| (id, Event::Message(message))).await;
        let _ = events.send((id, Event::Link(None))).await;
    }
}
