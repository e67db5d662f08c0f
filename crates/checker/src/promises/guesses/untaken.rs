//! The spells in which a site took none of some records, by the record of the run and not by the site's own word.

use std::collections::BTreeSet;
use std::ops::Range;

use safezone_protocol::{TICK_MS, Tick};

use super::super::{Case, blind};

/// A site misses a field once its records have lacked it for this long.
const KEYLESS_TICKS: u64 = 1000 / TICK_MS;

/// A spell in which a site turned records away, had only records without their keys, or was restarting.
#[derive(Clone, Debug)]
pub struct Untaken {
    pub ticks: Range<u64>,
    /// By when a leader must have known of it.
    pub noticed_at: u64,
    /// The tick from which no page may wait for those records.
    pub lapses_at: u64,
}

impl Untaken {
    /// The spells of each site. One that is only cut off, paused or slow has none.
    pub fn by_site(case: &Case) -> Vec<Vec<Self>> {
        let (span_ticks, news_ticks) = (case.oracle.rule.span_ticks(), case.news_ticks());
        let ticks = |ms: &Range<u64>| Tick::at(ms.start).0..Tick::at(ms.end).0 + 1;
        let refused = |ticks: Range<u64>| Self {
            noticed_at: ticks.start + news_ticks,
            lapses_at: ticks.end + span_ticks + news_ticks,
            ticks,
        };
        let has_keyless = !case.oracle.keyless_ticks(&BTreeSet::new()).is_empty();
        // While no record has a key, those without one may be what any site had a window earlier.
        let blind = Vec::from_iter(
            blind::may_have_no_key(case)
                .into_iter()
                .map(|it| Self { ticks: it.start.saturating_sub(span_ticks)..it.end, ..refused(it) }),
        );
        let of_site = |site: usize| {
            let refusals =
                case.record.refusals.iter().filter(|it| it.site == site).map(|it| ticks(&it.when_ms));
            let restarts = case.record.restarts.iter().filter(|it| it.site == site).map(|it| {
                let ticks = ticks(&it.when_ms);
                Self { lapses_at: heard_from(case, site, ticks.end) + news_ticks, ..refused(ticks) }
            });
            let keyless = if has_keyless { keyless(case, site) } else { Vec::new() };
            Vec::from_iter(refusals.chain(keyless).map(refused).chain(restarts).chain(blind.clone()))
        };
        let own = |site| if case.scope.others.contains(&site) { Vec::new() } else { of_site(site) };
        (0..case.record.sites).map(own).collect()
    }
}

/// The first tick, from this one on, at which nothing kept a site from being heard.
fn heard_from(case: &Case, site: usize, tick: u64) -> u64 {
    let silences = case.faults.iter().filter(|it| it.kind.muffles(site));
    silences.fold(tick, |tick, it| match it.touches(tick * TICK_MS, Tick(tick).end_ms()) {
        true => Tick::at(it.until_ms.min(case.record.until_ms)).0.max(tick),
        false => tick,
    })
}

/// A spell runs from a record without a key until the next with one, or until a window has passed with no record.
fn keyless(case: &Case, site: usize) -> Vec<Range<u64>> {
    let (rule, mut keyed) = (case.oracle.rule, BTreeSet::new());
    case.oracle.arrivals(Some(site), |tick, _| _ = keyed.insert(tick));
    let ticks = case.oracle.keyless_ticks_at(site);
    let runs = ticks.chunk_by(|a, b| b - a < rule.span_ticks() && keyed.range(a + 1..=*b).next().is_none());
    let shortest = rule.windows.iter().map(|window| window.ticks).min().unwrap_or(0);
    let spell = |run: &[u64]| {
        let (first, last) = (run[0], run[run.len() - 1]);
        let end = keyed.range(last + 1..).next().map_or(u64::MAX, |it| *it).min(last + rule.span_ticks());
        let has_emptied = keyed.range(end.saturating_sub(shortest)..end).next().is_none();
        (last - first + 1 >= KEYLESS_TICKS || has_emptied).then_some(first..end)
    };
    runs.filter_map(spell).collect()
}
