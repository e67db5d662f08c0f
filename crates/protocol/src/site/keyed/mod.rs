//! A site's side of keyed rules: the streams that it owes.

mod draft;
mod entry;
mod statements;
mod stream;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use safezone_rules::{GroupKey, Rule, RuleSet};

use self::stream::Stream;
use super::history::{self, History};
use super::ledger::Urgency;
use crate::message::keyed::{Fetch, KeyedReport, PACKED_BYTES};
use crate::message::{Order, RuleIndex};
use crate::{Bounds, CoordinatorId, SealedTick, Tick};

/// All keyed rules together take no more of one report than this. A coordinator closes the link at a message of over
/// 16 MiB, or one whose lists take more memory than [`PACKED_BYTES`], and a part counts for an eighth of its memory or more.
const REPORT_BYTES: usize = PACKED_BYTES / 8;

/// Who a stream is for: a candidate, or with `None` the leader.
type Asker = Option<CoordinatorId>;

#[derive(Clone, Debug, Default)]
pub(super) struct KeyedRules {
    pub bounds: Bounds,
    /// The last tick that was sealed.
    sealed: Tick,
    /// The highest number of any update. A new stream goes on from it, so that it cannot be taken for an old one.
    number: u64,
    /// By the rule's fingerprint, so that a rule that stays keeps them when others change.
    streams: BTreeMap<(Asker, u64), Stream>,
    /// The link on which each candidate last asked. It has one stream however many links it asks on.
    links: BTreeMap<CoordinatorId, CoordinatorId>,
}

impl KeyedRules {
    /// Checks every statement that is due, now that `tick` is in the history.
    pub fn handle_sealed(&mut self, tick: Tick, history: &History, rules: &RuleSet) {
        self.sealed = tick;
        self.streams.retain(|(asker, _), stream| asker.is_none() || !stream.is_abandoned(tick));
        self.advance(history, rules);
    }

    /// A new leader has spoken, or brought new rules. What the site has told it as a candidate stands.
    ///
    /// The other streams pause. They only pass their directives on to the streams that the leader will ask for.
    pub fn follow(&mut self, leader: CoordinatorId) {
        self.streams.values_mut().for_each(Stream::pause);
        let offered: Vec<_> = self.streams.extract_if(.., |(asker, _), _| asker.is_some()).collect();
        let its_own = offered.into_iter().filter(|((asker, _), _)| *asker == Some(leader));
        self.streams.extend(its_own.map(|((_, fingerprint), stream)| ((None, fingerprint), stream)));
    }

    /// Takes on the keyed sections of a candidate's order, which has come on `link`.
    pub fn handle_candidate(&mut self, link: CoordinatorId, rules: &RuleSet, order: &Order) {
        self.links.insert(order.leader, link);
        self.handle_order(Some(order.leader), rules, order);
    }

    /// Takes on the keyed sections of an order whose rules are `rules`. A probe has lost updates sent again.
    ///
    /// Call [`Self::advance`] next.
    pub fn handle_order(&mut self, asker: Asker, rules: &RuleSet, order: &Order) {
        let probe = order.probe;
        let orders =
            order.keyed.iter().filter_map(|(index, order)| Some((*index, rules.rules().get(*index)?, order)));
        let mut ordered = BTreeMap::new();
        for (index, rule, order) in orders.filter(|(_, rule, order)| rule.is_keyed() && order.interval > 0) {
            let mut stream = (self.streams.remove(&(asker, rule.fingerprint)))
                .or_else(|| self.streams.get(&(None, rule.fingerprint)).map(|old| old.successor(self.number)))
                .unwrap_or_else(|| Stream::new(rule, self.bounds, self.number));
            stream.handle_order(index, order, probe, (self.sealed, self.number));
            ordered.insert((asker, rule.fingerprint), stream);
        }
        self.streams.retain(|(other, _), _| *other != asker);
        self.streams.append(&mut ordered);
    }

    /// Takes what is still news in an order of the leader's that a later one has overtaken.
    pub fn handle_overtaken(&mut self, rules: &RuleSet, order: &Order) {
        for (index, order) in &order.keyed {
            let rule = rules.rules().get(*index);
            if let Some(stream) = rule.and_then(|rule| self.streams.get_mut(&(None, rule.fingerprint))) {
                stream.handle_overtaken(order, self.sealed);
            }
        }
    }

    /// Has each stream state and answer all that the history allows.
    pub fn advance(&mut self, history: &History, rules: &RuleSet) {
        for stream in self.streams.values_mut() {
            stream.advance(history, rules, self.sealed);
            self.number = self.number.max(stream.number());
        }
    }

    /// Whether the leader or a candidate is waiting for a rule's groups at this tick.
    pub fn is_asked_for(&self, rule: &Rule, tick: Tick) -> bool {
        let mut streams = self.streams.iter();
        streams.any(|((_, fingerprint), stream)| {
            *fingerprint == rule.fingerprint && stream.asked_tick() == Some(tick)
        })
    }

    /// The keys that the leader has named, for each rule that a tick was sealed with and that serves one of `rules`.
    pub fn named_keys<'a>(
        &'a self,
        sealed: &'a SealedTick,
        rules: &'a RuleSet,
    ) -> impl Iterator<Item = (&'a Rule, Arc<[GroupKey]>)> {
        let streams = self.streams.iter().filter(|((asker, _), _)| asker.is_none());
        streams.filter_map(|(_, stream)| {
            let (index, keys) = stream.named_keys()?;
            Some((&sealed.rules.rules()[history::find(sealed, index, &rules.rules()[index])?], keys))
        })
    }

    /// Whether the leader is owed a report.
    pub fn urgency(&self) -> Urgency {
        let streams = self.streams.iter().filter(|((asker, _), _)| asker.is_none());
        streams.map(|(_, stream)| stream.urgency()).max().unwrap_or(Urgency::Silent)
    }

    /// The links on which a candidate is owed a report.
    pub fn candidates(&self) -> impl Iterator<Item = CoordinatorId> {
        let owing = self.streams.iter().filter(|(_, stream)| stream.urgency() > Urgency::Silent);
        owing.filter_map(|((asker, _), _)| self.links.get(&(*asker)?).copied())
    }

    /// The sections for a report to the leader, or to the candidates on a link. See [`Stream::take_report`].
    pub fn take_reports(
        &mut self,
        link: Option<CoordinatorId>,
        repeat: bool,
        copies: usize,
    ) -> Vec<(RuleIndex, KeyedReport)> {
        let link_of = |asker: Asker| self.links.get(&asker?).copied();
        let rules = BTreeSet::from_iter(self.streams.keys().map(|(_, fingerprint)| fingerprint)).len();
        let mut left = self.bounds.report_bytes.saturating_mul(rules).min(REPORT_BYTES);
        let streams = self.streams.iter_mut().filter(|((asker, _), _)| link_of(*asker) == link);
        let mut sections: Vec<_> =
            streams.filter_map(|(_, it)| it.take_report(repeat, copies, &mut left)).collect();
        sections.sort_by_key(|(index, _)| *index);
        sections
    }

    /// A section for each piece that is asked for.
    pub fn fetch(&self, fetch: Fetch) -> Vec<KeyedReport> {
        let pieces = self.streams.values().flat_map(|stream| stream.pieces(fetch));
        let section =
            |piece| KeyedReport { session: fetch.session, pieces: vec![piece], ..KeyedReport::default() };
        pieces.map(section).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::message::keyed::{Directives, KeyedOrder, Mode, Query};
    use crate::site::tests::order;
    use crate::timing::Schedule;
    use crate::{GroupSums, LogId};

    const RULES: &str = "fields.customer = { type = 'string' }
        rule = [{ name = 'busy', value = 'rate()', above = 1, by = ['customer'] }]";

    /// Seed 3014062. A start with a number that the leader holds is taken for a repeat, and later differences go astray.
    #[test]
    fn a_stream_that_starts_again_after_another_leader_came_between_has_new_numbers() {
        let (rules, mut keyed) = (RuleSet::parse(RULES).unwrap(), KeyedRules::default());
        let (first, second) = (CoordinatorId(1), CoordinatorId(2));
        keyed.handle_order(None, &rules, &order(0, 0));
        keyed.advance(&History::default(), &rules);
        keyed.handle_candidate(second, &rules, &order(2, 0));
        keyed.advance(&History::default(), &rules);
        let held = keyed.take_reports(Some(second), false, 1)[0].1.updates[0].number;
        keyed.follow(first);
        keyed.follow(second);
        keyed.handle_order(None, &rules, &order(2, held));
        keyed.advance(&History::default(), &rules);
        let reports = keyed.take_reports(None, false, 1);
        let update = &reports[0].1.updates[0];
        assert!(update.start.is_some() && update.number > held);
    }

    #[test]
    fn a_query_that_overtakes_its_names_is_answered_once_they_have_come() {
        let (rules, mut keyed) = (RuleSet::parse(RULES).unwrap(), KeyedRules::default());
        let naming = |known: u32, name: &str, query: Option<Query>| {
            let mut order = order(0, 0);
            let (serials, modes, names) = (vec![1 + known], vec![Mode::Push], vec![GroupKey::new([name])]);
            let since = u64::from(known);
            order.keyed[0].1.directives =
                Arc::new(Directives { since, version: since + 1, serials, modes, names });
            order.keyed[0].1.query = query.map(Arc::new);
            order
        };
        let query = Query { id: 1, tick: Tick(0), delay: 0, serials: vec![1, 2], depths: vec![1, 1] };
        keyed.handle_order(None, &rules, &naming(1, "bolt", Some(query)));
        keyed.advance(&History::default(), &rules);
        keyed.handle_overtaken(&rules, &naming(0, "acme", None));
        keyed.advance(&History::default(), &rules);
        assert!(keyed.take_reports(None, false, 1)[0].1.answer.is_some());
    }

    /// Each of five rules has 3.5 MB to state, which is within its own bound.
    #[test]
    fn the_rules_of_one_report_fit_into_a_message_together() {
        let rule =
            |nth| format!("{{ name = 'r{nth}', value = 'count()', above = 0.{nth}, by = ['customer'] }},");
        let all = String::from_iter((1..=5).map(rule));
        let rules = RuleSet::parse(&format!("fields.customer.type = 'string'\nrule = [{all}]")).unwrap();
        let rows = (0..14_000).map(|nth| (GroupKey::new([format!("{nth}-{}", "x".repeat(240))]), [9]));
        let (rules, table) = (Arc::new(rules), Arc::new(GroupSums::from_rows(1, rows)));
        let mut history = History::default();
        let sealed = SealedTick {
            tick: Tick(0),
            rules: rules.clone(),
            sums: Vec::new(),
            groups: (0..5).map(|rule| (rule, table.clone())).collect(),
            spans: vec![None; 5],
            log: LogId(7),
            position: 0,
            input: Default::default(),
            uncounted: Default::default(),
            gaps: Vec::new(),
        };
        history.push(sealed, Schedule::set_by(&rules));
        // A leader that cannot fetch gives no allowance. It gets one rule with each report.
        for (allowance, updates) in [(Some(4 << 20), [1, 0]), (None, [1, 1])] {
            let (mut keyed, mut order) = (KeyedRules::default(), order(0, 0));
            order.keyed =
                (0..5).map(|rule| (rule, KeyedOrder { allowance, ..order.keyed[0].1.clone() })).collect();
            keyed.handle_order(None, &rules, &order);
            keyed.advance(&history, &rules);
            let mut report =
                || keyed.take_reports(None, false, 1).iter().map(|it| it.1.updates.len()).sum::<usize>();
            assert_eq!([report(), report()], updates);
        }
    }
}
