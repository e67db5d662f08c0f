//! Each rule's value over the last day.
//!
//! Every replica samples the leader's view, so a failover loses nothing. The leader also saves what it samples, for
//! replicas that restart or have been cut off.

mod line;
mod saved;

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use futures::{StreamExt, stream};
use safezone_net::now;
use safezone_protocol::{TICK_MS, Term, Tick};
use safezone_store::Leased;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use self::line::{DAY, Line, MINUTE};
use self::saved::{HOURS, MINUTES};
use crate::json::Series;
use crate::replica::Replica;
use crate::store::Store;

/// An exact value this recent is as good as a new one, and better than any estimate.
pub const FRESH_TICKS: u64 = 20;

const SAVE_EVERY: Duration = Duration::from_secs(5);

/// A replica that has had no view for this long reads all the charts from the store again.
const GAP_WORTH_LOADING: Duration = Duration::from_secs(10);

/// After this long it may have missed a cut, and reads the minutes around that.
const GAP_WORTH_MENDING: Duration = Duration::from_secs(1);

/// How long a request waits for the first load, before it is refused.
const LOAD_PATIENCE: Duration = Duration::from_secs(2);

/// A day has 85 notes, and each read takes a round trip among the members of etcd.
const READS_AT_ONCE: usize = 4;

/// With more rules than this, only each minute's extremes are saved, to keep the load on the store small.
const DETAILED_RULES_MAX: usize = 200;

#[derive(Clone, Default)]
pub struct Charts {
    /// By fingerprint, so that a rule that is redefined starts afresh.
    lines: watch::Sender<HashMap<u64, Line>>,
    /// Whether the lines hold all that the store does. Saving without that would overwrite it.
    is_loaded: watch::Sender<bool>,
    /// When the gaps began and ended that the store may have yet to fill.
    missed: watch::Sender<Option<(Instant, Instant)>>,
}

impl Charts {
    /// The points after `since` of the rule with this fingerprint.
    pub fn series(&self, fingerprint: u64, since: Tick) -> Series {
        self.lines
            .borrow()
            .get(&fingerprint)
            .map(|line| line.points(&((since + 1).0..u64::MAX)))
            .unwrap_or_default()
    }

    /// The same, or none if the saved points do not come soon. A client goes on from the newest point that it has, so it
    /// would never get older ones that were left out.
    pub async fn whole_series(&self, fingerprint: u64, since: Tick) -> Option<Series> {
        timeout(LOAD_PATIENCE, self.is_loaded.subscribe().wait_for(|is_loaded| *is_loaded))
            .await
            .ok()?
            .ok()?;
        Some(self.series(fingerprint, since))
    }

    /// Runs for ever.
    pub async fn run(self, replica: Replica) {
        // A time that is wrong would misdate new points, and drop the old ones for good.
        let changing = async {
            while replica.driver.call(|machine, _| machine.is_time_confirmed()).await != Some(true) {
                sleep(Duration::from_millis(TICK_MS)).await;
            }
            tokio::join!(self.keep_sampling(&replica), self.keep_ageing(), self.keep_saving(&replica))
        };
        tokio::join!(self.keep_loading(&replica.store), changing);
    }

    async fn keep_sampling(&self, replica: &Replica) {
        let mut sampled = None::<Instant>;
        loop {
            sleep(Duration::from_millis(TICK_MS)).await;
            let tick = now().tick();
            if replica.read_local(|leased| self.sample(leased, tick)).is_some()
                && let Some(last) = sampled.replace(Instant::now())
            {
                if last.elapsed() > GAP_WORTH_LOADING {
                    self.is_loaded.send_replace(false);
                }
                if last.elapsed() > GAP_WORTH_MENDING {
                    self.missed
                        .send_modify(|it| *it = Some((it.map_or(last, |(began, _)| began), Instant::now())));
                }
            }
        }
    }

    /// Thins and drops old points, once a minute and after each load.
    async fn keep_ageing(&self) {
        let mut loads = self.is_loaded.subscribe();
        loop {
            self.lines.send_modify(|lines| lines.values_mut().for_each(|line| line.age(now().tick())));
            let _ = timeout(Duration::from_millis(MINUTE * TICK_MS), loads.changed()).await;
        }
    }

    fn sample(&self, leased: &Leased, tick: Tick) {
        let running: HashSet<_> =
            leased.copy.stored.rules.set.rules().iter().map(|rule| rule.fingerprint).collect();
        self.lines.send_modify(|lines| {
            lines.retain(|fingerprint, _| running.contains(fingerprint));
            for served in leased.rules() {
                lines.entry(served.rule.fingerprint).or_default().sample(served.live, tick);
            }
        });
    }

    async fn keep_loading(&self, store: &Store) {
        while self.is_loaded.subscribe().wait_for(|is_loaded| !is_loaded).await.is_ok() {
            self.load(store, Tick(0)).await;
            self.is_loaded.send_replace(true);
        }
    }

    async fn load(&self, store: &Store, since: Tick) {
        let (tick, mut found) = (now().tick(), HashMap::<u64, Series>::new());
        let notes = MINUTES.notes_between(since, tick).chain(HOURS.notes_between(since, tick));
        let mut notes = stream::iter(notes)
            .map(|(name, _)| async move { store.note(&name).await })
            .buffered(READS_AT_ONCE);
        while let Some(note) = notes.next().await {
            for (fingerprint, series) in saved::decode(&note.unwrap_or_default()) {
                let all = found.entry(fingerprint).or_default();
                all.exact.extend(series.exact);
                all.estimates.extend(series.estimates);
            }
        }
        self.lines.send_modify(|lines| {
            for (fingerprint, series) in found {
                lines.entry(fingerprint).or_default().merge(series);
            }
        });
    }

    /// Reads what it has missed, until the leader has had time to save the end of that.
    async fn mend(&self, store: &Store) {
        let Some(gap @ (began, ended)) = *self.missed.borrow() else { return };
        let (is_saved, ticks) =
            (ended.elapsed() > 2 * SAVE_EVERY, (began.elapsed().as_secs() + 1) * 1000 / TICK_MS);
        self.load(store, now().tick() - ticks - FRESH_TICKS).await;
        self.missed.send_if_modified(|missed| missed.take_if(|it| is_saved && *it == gap).is_some());
    }

    async fn keep_saving(&self, replica: &Replica) {
        // A coordinator that has just begun to lead saves the minute before too, which the last leader may not have.
        let (mut minutes_saved, mut hours_saved) = (None, None);
        loop {
            sleep(SAVE_EVERY).await;
            self.mend(&replica.store).await;
            let leading =
                replica.read_local(|leased| (leased.view.leader == replica.id).then_some(leased.view.term));
            let Some(term) = leading.flatten().filter(|_| *self.is_loaded.borrow()) else {
                (minutes_saved, hours_saved) = (None, None);
                continue;
            };
            let tick = now().tick();
            // A cut reaches the view a moment after its tick, and so may belong to a note that has been saved.
            let since = |saved: Option<Tick>| saved.unwrap_or(tick - MINUTE).max(tick - DAY) - FRESH_TICKS;
            let is_detailed = self.lines.borrow().len() <= DETAILED_RULES_MAX;
            self.save(&replica.store, term, MINUTES.notes_between(since(minutes_saved), tick), is_detailed)
                .await;
            minutes_saved = Some(tick);
            if hours_saved.is_none_or(|saved| tick.since(saved) >= MINUTE) {
                self.save(&replica.store, term, HOURS.notes_between(since(hours_saved), tick), false).await;
                hours_saved = Some(tick);
            }
        }
    }

    async fn save(
        &self,
        store: &Store,
        term: Term,
        notes: impl Iterator<Item = (String, std::ops::Range<u64>)>,
        is_detailed: bool,
    ) {
        let select = if is_detailed { Line::points } else { Line::thinned_points };
        for (name, ticks) in notes {
            let note = saved::encode(
                self.lines.borrow().iter().map(|(fingerprint, line)| (*fingerprint, select(line, &ticks))),
            );
            store.set_note(term, &name, note).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn there_is_no_chart_until_the_saved_one_has_been_read() {
        let charts = Charts::default();
        assert!(charts.whole_series(1, Tick(0)).await.is_none());
        charts.is_loaded.send_replace(true);
        assert!(charts.whole_series(1, Tick(0)).await.is_some());
    }
}
