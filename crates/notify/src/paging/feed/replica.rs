//! What to send one replica of Alertmanager next. The work is in proportion to a request, however many alerts fire.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::duty::Duty;
use super::queue::{Queue, Stage};
use crate::paging::REMEMBER_RESOLVED_MS;
use crate::{Alert, Labels};

/// Up to one request's worth of alerts, what a stale leader said or a restart made Alertmanager forget is wrong for
/// no longer than this. More alerts than that take turns.
pub(crate) const REPEAT_MS: u64 = 1000;

/// However many there are, none goes longer than this without a repeat.
pub(crate) const OVERDUE_MS: u64 = 5 * 60 * 1000;

const ALERTS_PER_REQUEST: usize = 500;

/// While news fills the requests, one in this many places is kept for updates, and as many for the repeats that are due.
const REPEAT_ONE_IN: usize = 5;

/// A request with no more alerts than this does not time out for its size.
const SMALL_REQUEST: usize = 50;

/// After a page that was set aside has been refused again, the next is tried this much later.
const REFUSED_PAUSE_MS: u64 = 250;

#[derive(Clone, Debug, Default)]
pub(crate) struct Replica {
    pub duty: Duty,
    /// By rule. The alerts about sites count as one rule with no name.
    queues: BTreeMap<String, Queue>,
    repeats_due_ms: u64,
    refused_due_ms: u64,
    /// It has restarted, and has forgotten what it took before this.
    restarted_ms: u64,
    /// How many alerts a request may have, if a larger one has timed out.
    room: Option<usize>,
}

impl Replica {
    pub(super) fn push(&mut self, alert: &Arc<Alert>, is_old: bool) {
        self.queues.entry(alert.rule().to_owned()).or_default().push(alert, is_old);
    }

    /// Takes in a resolution that has waited as long as its page did, and that no pace may hold back again.
    pub(super) fn push_overdue(&mut self, resolved: &Arc<Alert>) {
        self.push(resolved, false);
        self.with_queue(&resolved.labels, Queue::overrule_pace);
    }

    /// The news, the updates, and once a second what has gone longest without a repeat. In each, the rules take turns.
    /// If none of those is due, each rule's next page that was [set aside](Self::set_aside).
    pub(super) fn next(&mut self, now_ms: u64) -> Option<Vec<Arc<Alert>>> {
        self.queues.retain(|_, queue| {
            queue.keep_pace(now_ms);
            let lapsed = queue
                .at(Stage::Closed)
                .take_while(|(at_ms, _)| at_ms + REMEMBER_RESOLVED_MS < now_ms && self.duty.is_intact());
            Vec::from_iter(lapsed.map(|(_, it)| it.clone())).iter().for_each(|alert| queue.forget(alert));
            !queue.is_empty()
        });
        let (room, lost_ms) = (self.room(), self.restarted_ms.max(now_ms.saturating_sub(OVERDUE_MS)));
        let mut news = in_turns(room, self.queues.values().map(|queue| queue.news(lost_ms)));
        let updates = in_turns(room, self.queues.values().map(Queue::updates));
        news.truncate(room - updates.len().min(room / REPEAT_ONE_IN));
        news.extend(updates);
        news.truncate(room);
        if now_ms < self.repeats_due_ms {
            if news.is_empty() && now_ms >= self.refused_due_ms {
                news = in_turns(room, self.queues.values().map(|queue| queue.at(Stage::Refused).take(1)));
            }
            news.sort_by_key(|alert| !alert.is_firing());
            return (!news.is_empty()).then_some(news);
        }
        self.repeats_due_ms = now_ms + REPEAT_MS;
        let mut repeats = in_turns(room, self.queues.values().map(|queue| queue.at(Stage::Open)));
        news.truncate(room - repeats.len().min(room / REPEAT_ONE_IN));
        repeats.retain(|repeat| !news.iter().any(|alert| Arc::ptr_eq(alert, repeat)));
        news.extend(repeats);
        news.truncate(room);
        // What fires goes first, in case the replica has restarted.
        news.sort_by_key(|alert| !alert.is_firing());
        Some(news)
    }

    pub(super) fn note_answer(&mut self, now_ms: u64, alerts: &[Arc<Alert>], was_quick: bool) {
        self.duty.note_answer(now_ms);
        let grown = self.room.map(|room| if was_quick { 2 * room } else { room + 1 });
        self.room = grown.filter(|room| *room < ALERTS_PER_REQUEST);
        self.note_sent(now_ms, alerts);
    }

    /// These are no longer news.
    pub(super) fn note_sent(&mut self, now_ms: u64, alerts: &[Arc<Alert>]) {
        alerts.iter().for_each(|alert| self.with_queue(&alert.labels, |it| it.note_taken(now_ms, alert)));
    }

    /// Keeps out of all other requests the page of an incident that is over, and that was last refused at this time.
    pub(super) fn set_aside(&mut self, refused_ms: u64, page: &Arc<Alert>) {
        self.refused_due_ms = self.refused_due_ms.max(refused_ms + REFUSED_PAUSE_MS);
        self.with_queue(&page.labels, |queue| {
            if queue.stage_of_this(page).is_some() {
                queue.put(page, Stage::Refused, refused_ms);
            }
        });
    }

    /// A request has failed, so the next has the repeats that this one may have had.
    pub fn note_failure(&mut self) {
        self.duty.note_failure();
        self.repeats_due_ms = 0;
    }

    /// A request with these has timed out. The line may be too narrow, so the next is smaller. Once that has proved no help,
    /// it is of full size again.
    pub fn note_timeout(&mut self, now_ms: u64, alerts: &[Arc<Alert>]) {
        self.room = (alerts.len() > SMALL_REQUEST).then_some(alerts.len() / 2);
        alerts
            .iter()
            .for_each(|alert| self.with_queue(&alert.labels, |it| it.note_unanswered(now_ms, alert)));
    }

    /// How many alerts a request may have.
    pub fn room(&self) -> usize {
        self.room.unwrap_or(ALERTS_PER_REQUEST)
    }

    /// All that fires is news again.
    pub fn note_restart(&mut self, now_ms: u64) {
        self.restarted_ms = now_ms;
    }

    /// Whether it has taken all that fires since it last restarted.
    pub fn has_all_that_fires(&self) -> bool {
        let is_fresh =
            |it: &Queue| it.at(Stage::Open).next().is_none_or(|(at_ms, _)| at_ms >= self.restarted_ms);
        self.queues
            .values()
            .all(|it| it.count(&[Stage::Opening, Stage::Changed, Stage::Reworded]) == 0 && is_fresh(it))
    }

    /// Makes news again of the resolutions up to a Unix time that it has taken since `since_ms`. True if there are any.
    pub fn repeat_resolutions(&mut self, since_ms: u64, through_unix_ms: u64) -> bool {
        let mut has_any = false;
        for queue in self.queues.values_mut() {
            let taken =
                queue.at(Stage::Closed).filter(|(at_ms, _)| *at_ms >= since_ms).map(|(_, alert)| alert);
            let lost =
                Vec::from_iter(taken.filter(|it| it.ends_at_unix_ms <= Some(through_unix_ms)).cloned());
            lost.iter().for_each(|alert| queue.make_news(alert));
            has_any |= !lost.is_empty();
        }
        // They go behind a repeat of what fires.
        if has_any {
            self.repeats_due_ms = 0;
        }
        has_any
    }

    pub fn has_all_resolutions(&self) -> bool {
        self.queues.values().all(|queue| queue.count(&[Stage::Closing]) == 0)
    }

    /// It listed an alert as firing when it was asked at this time. False if the paging state does not have that alert.
    pub fn note_listed(&mut self, asked_ms: u64, labels: &Labels, started_unix_ms: u64) -> bool {
        self.with_queue(labels, |queue| queue.note_listed(asked_ms, labels, started_unix_ms))
    }

    /// How many alerts that fire it had taken by then, and did not list.
    pub fn unlisted(&self, asked_ms: u64) -> usize {
        self.queues.values().map(|queue| queue.unlisted(asked_ms)).sum()
    }

    /// Nothing has shown that the notes are a backup. Each call lets some more of their open pages go.
    pub fn trust_notes(&mut self) {
        self.queues.values_mut().for_each(|queue| queue.trust_notes(ALERTS_PER_REQUEST));
    }

    /// Whether more of a rule's new pages wait than fit in a request.
    pub(in crate::paging) fn lacks_many_of(&self, rule: &str) -> bool {
        self.queues.get(rule).is_some_and(|queue| queue.count(&[Stage::Opening]) > ALERTS_PER_REQUEST)
    }

    /// Has an open page sent again, with new words about its storm.
    pub(in crate::paging) fn reword(&mut self, alert: &Arc<Alert>) {
        self.with_queue(&alert.labels, |queue| {
            if queue.stage_of_this(alert) == Some(Stage::Open) {
                queue.put(alert, Stage::Reworded, 0);
            }
        });
    }

    pub(super) fn note_inherited(&mut self, is_doubted: impl Fn(&Alert) -> bool) {
        self.queues.values_mut().for_each(|queue| queue.note_inherited(&is_doubted));
    }

    pub(super) fn forget(&mut self, resolved: &Arc<Alert>) {
        self.with_queue(&resolved.labels, |queue| queue.forget(resolved));
    }

    /// Takes in the queues of other groups.
    pub(super) fn absorb(&mut self, other: Self) {
        for (rule, mut queue) in other.queues {
            queue.absorb(self.queues.remove(&rule).unwrap_or_default());
            self.queues.insert(rule, queue);
        }
    }

    fn with_queue<T: Default>(&mut self, labels: &Labels, work: impl FnOnce(&mut Queue) -> T) -> T {
        self.queues.get_mut(labels.get("rule").unwrap_or_default()).map(work).unwrap_or_default()
    }
}

/// The first of each rule's alerts, then the second of each, and so on. Within a turn the lowest rank goes first.
fn in_turns<'a>(
    room: usize,
    rules: impl Iterator<Item = impl Iterator<Item = (u64, &'a Arc<Alert>)>>,
) -> Vec<Arc<Alert>> {
    let mut all = Vec::from_iter(rules.flat_map(|alerts| alerts.take(room).enumerate()));
    all.sort_by_key(|(turn, (rank, _))| (*turn, *rank));
    all.into_iter().take(room).map(|(_, (_, alert))| alert.clone()).collect()
}
