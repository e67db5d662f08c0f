//! Taking the policy's advice, and telling sites what follows from it. No argument here can cause a wrong status.

use super::cut::PendingQuery;
use super::{KeyedMonitor, Slot};
use crate::message::keyed::{KeyedOrder, Mode, Query, Stance};
use crate::monitor::Scope;
use crate::{Now, SiteId, Tick};

impl KeyedMonitor {
    /// Advice: has every site follow a directive about a key. It is ignored if they would push too many.
    pub fn direct(&mut self, slot: Slot, mode: Mode) {
        if mode != Mode::Push || self.directory.pushed() < self.room {
            self.directory.direct(slot, mode, self.tick);
        }
    }

    /// Advice: leaves this round uncovered, and goes on to the next. False unless that tick has ended, and is a beat.
    ///
    /// A crossing that lasts for 3 s is found no later there than a query would find it here.
    pub fn skip_round(&mut self, now: Now) -> bool {
        let next = self.tick + self.rounds.interval;
        let skips = self.is_idle() && self.rounds.backlog == 0 && next < now.tick();
        if skips {
            std::mem::take(&mut self.open).into_keys().for_each(|slot| _ = self.table.change(slot));
            self.open_round(now, next);
        }
        skips
    }

    /// Advice: asks all sites for the open keys, and has them push those from now on. They answer `delay` ticks late.
    #[expect(clippy::cast_possible_truncation, reason = "a backlog is a few rounds")]
    pub fn ask(&mut self, now: Now, delay: u64, scope: &Scope) {
        if !self.is_idle() {
            return;
        }
        // The groups that have an alert go first, and then those that the leader has known longest.
        let mut open: Vec<_> = self.open.keys().copied().collect();
        open.sort_by_cached_key(|slot| (!self.has_alert(*slot), self.directory.mode(*slot).is_none()));
        let (mut keys, mut rows) = (Vec::new(), 0);
        for slot in open {
            let depth =
                (self.tick.since(self.open[&slot]) / self.rounds.interval).min(self.rounds.backlog) as u8 + 1;
            rows += usize::from(depth);
            self.direct(slot, Mode::Push);
            if rows <= self.room && self.directory.mode(slot) == Some(Mode::Push) {
                keys.push((self.directory.direct(slot, Mode::Push, self.tick), depth, slot));
            } else if !self.has_alert(slot) {
                self.open.remove(&slot);
                self.gave_up = true;
            }
        }
        self.start_query(now, (self.tick, delay), keys, scope);
    }

    /// Advice: asks all sites for the groups whose waits end by `tick`, which lies between this round and the next.
    pub fn ask_between(&mut self, now: Now, tick: Tick, scope: &Scope) {
        if self.is_idle()
            && self.open.is_empty()
            && (self.tick + 1..self.tick + self.rounds.interval).contains(&tick)
        {
            let slots: Vec<_> =
                self.alerts.wait_ends().filter(|(_, end)| *end <= tick).map(|(slot, _)| slot).collect();
            self.open.extend(slots.iter().map(|slot| (*slot, tick)));
            let keys = slots
                .into_iter()
                .map(|slot| (self.directory.direct(slot, Mode::Push, tick), 1, slot))
                .collect();
            self.start_query(now, (tick, 0), keys, scope);
        }
    }

    fn start_query(
        &mut self,
        now: Now,
        (tick, delay): (Tick, u64),
        mut keys: Vec<(u32, u8, Slot)>,
        scope: &Scope,
    ) {
        keys.sort_unstable();
        self.queries += 1;
        let (serials, depths, slots) = keys.into_iter().collect();
        let query = Query { id: self.queries, tick, delay, serials, depths };
        let since_ms = now.steady_ms + (tick + delay).end_ms().saturating_sub(now.unix_ms);
        self.query = Some(PendingQuery::new(query, slots, self.table.dims(), &scope.present, since_ms));
    }

    /// What a site is to be told. It is state, so it may be repeated.
    pub fn order_for(&self, site: SiteId, stance: Option<Stance>) -> KeyedOrder {
        let stream = self.streams.get(site);
        let last = stream.and_then(|stream| stream.last());

        // A process that has just replaced another need not speak of a tick that the other has been judged for.
        let is_judged =
            self.waiting_since_ms.is_none() && stream.is_some_and(|stream| stream.has_statements());
        let query = self.query.as_ref().filter(|query| query.awaited.binary_search(&site).is_ok());
        KeyedOrder {
            session: self.session,
            share: self.share,
            room: self.room.try_into().unwrap_or(u32::MAX),
            interval: self.rounds.interval,
            every_round: self.rounds.backlog > 0,
            stance,
            have: last.map_or(0, |last| last.number),
            resend: stream.is_none_or(|stream| stream.lacks_updates()),
            from: if is_judged { self.tick + self.rounds.interval } else { self.tick },
            directives: self.directory.since(last.map_or(0, |last| last.version), &self.table),
            query: query.map(|query| query.query.clone()),
        }
    }

    /// The sites that owe an update or an answer, and since when on the steady clock.
    pub fn awaited(&self) -> impl Iterator<Item = (SiteId, u64)> {
        let updates = self
            .waiting_since_ms
            .into_iter()
            .flat_map(|ms| self.streams.awaited(self.tick).map(move |site| (site, ms)));
        updates.chain(
            self.query.iter().flat_map(|query| query.awaited.iter().map(|site| (*site, query.since_ms))),
        )
    }

    /// The sites that must be told at once what their streams lack.
    pub fn take_sites_to_order(&mut self) -> Vec<SiteId> {
        std::mem::take(&mut self.streams.to_order)
    }

    /// The keys that have been judged since the last call.
    pub fn take_judged(&mut self) -> Vec<Slot> {
        std::mem::take(&mut self.judged)
    }
}
