//! One rule's alerts, by what one replica of Alertmanager has been told of each.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use itertools::interleave;

use super::pace::Pace;
use crate::labels::FLEET;
use crate::{Alert, Kind, Labels};

/// Where an alert stands. Openings are sent before closings, but for the recoveries, which take turns with them.
/// So a replacement goes before the old page's resolution, and a notification is `resolved` only if nothing in it fires.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Stage {
    /// It fires, and has not been taken. The moments take turns, the newest first, so a new incident does not wait for a storm.
    Opening,
    /// It has been taken, and has changed since.
    Changed,
    /// It has resolved, and that has not been taken.
    Closing,
    /// It has been taken, and the words about its storm have changed since.
    Reworded,
    /// It fires, and was last taken at its rank.
    Open,
    /// Its resolution was taken at its rank.
    Closed,
    /// Its [`Pace`] holds back its opening or closing.
    Paced,
    /// Its incident is over, and no replica has taken its page. That was last refused at its rank.
    Refused,
    /// It may have ended long ago, and is sent only if the replica lists it. Its rank is 0 unless its incident says so.
    Withheld,
}

/// Openings and recoveries are ranked below this, and by this plus the time once they have gone unanswered.
const MIDDLE_RANK: u64 = u64::MAX / 2;

/// Each moment has so many of them in a turn. A turn's ranks begin so far above the last one's, which is more than any moment.
const IN_A_TURN: u64 = 100;
const TURN_RANKS: u64 = 1 << 43;

/// A rank, and a number that keeps those of one rank in the order in which they came.
type Place = (u64, u64);

#[derive(Clone, Debug)]
struct Entry {
    alert: Arc<Alert>,
    stage: Stage,
    place: Place,
    /// When it was first taken as firing, or last listed if that is later.
    held_ms: Option<u64>,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Queue {
    entries: HashMap<Labels, Entry>,
    stages: [BTreeMap<Place, Arc<Alert>>; Stage::Withheld as usize + 1],
    moves: u64,
    /// How many openings and recoveries each moment has had, since none was waiting.
    moments: HashMap<u64, u64>,
    pace: Pace,
}

impl Queue {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Those of a stage in order, with their ranks.
    pub fn at(&self, stage: Stage) -> impl Iterator<Item = (u64, &Arc<Alert>)> {
        self.stages[stage as usize].iter().map(|((rank, _), alert)| (*rank, alert))
    }

    /// What the replica lacks, in order. It has lost what it took before `lost_ms`.
    pub fn news(&self, lost_ms: u64) -> impl Iterator<Item = (u64, &Arc<Alert>)> {
        let lost = self.at(Stage::Open).take_while(move |(at_ms, _)| *at_ms < lost_ms);
        let firing = self.at(Stage::Opening).chain(lost);
        let is_recovery = |(rank, _): &(u64, _)| *rank < MIDDLE_RANK;
        interleave(firing, self.at(Stage::Closing).take_while(is_recovery))
            .chain(self.at(Stage::Closing).skip_while(is_recovery))
    }

    /// What it has in other words.
    pub fn updates(&self) -> impl Iterator<Item = (u64, &Arc<Alert>)> {
        self.at(Stage::Changed).chain(self.at(Stage::Reworded))
    }

    pub fn count(&self, stages: &[Stage]) -> usize {
        stages.iter().map(|stage| self.stages[*stage as usize].len()).sum()
    }

    /// None if the alert has changed since.
    pub fn stage_of_this(&self, alert: &Arc<Alert>) -> Option<Stage> {
        let entry = self.entries.get(&alert.labels)?;
        Arc::ptr_eq(&entry.alert, alert).then_some(entry.stage)
    }

    /// Takes in an alert's new state. An earlier leader may have told of its incident, which then `is_old`.
    pub fn push(&mut self, alert: &Arc<Alert>, is_old: bool) {
        let known = self.entries.get(&alert.labels).filter(|known| known.alert.is_firing());
        let has_new_finding = known.is_none_or(|known| known.alert.evidence.epoch != alert.evidence.epoch);
        match known.map(|known| known.stage).filter(|_| alert.is_firing()) {
            Some(Stage::Changed | Stage::Reworded | Stage::Open) => self.put(alert, Stage::Changed, 0),
            _ if alert.may_have_ended() => self.put(alert, Stage::Withheld, u64::MAX),
            Some(Stage::Withheld) if !has_new_finding => self.put(alert, Stage::Withheld, 0),
            Some(Stage::Withheld) => self.make_news(alert),
            Some(Stage::Opening) => self.put(alert, Stage::Opening, self.entries[&alert.labels].place.0),
            Some(Stage::Paced) => self.put(alert, Stage::Paced, 0),
            _ if is_old && alert.is_firing() => self.put(alert, Stage::Changed, 0),
            _ if self.pace.holds(alert) => self.put(alert, Stage::Paced, 0),
            _ => self.make_news(alert),
        }
    }

    pub fn overrule_pace(&mut self) {
        self.pace.is_overruled = true;
    }

    /// Lets go of what its pace no longer holds back.
    pub fn keep_pace(&mut self, now_ms: u64) {
        let open = self.count(&[Stage::Changed, Stage::Reworded, Stage::Open]);
        if self.pace.is_due(now_ms, open, self.count(&[Stage::Opening, Stage::Closing, Stage::Paced])) {
            self.all_at(Stage::Paced, |_| true).iter().for_each(|alert| self.make_news(alert));
        }
    }

    pub fn note_taken(&mut self, now_ms: u64, sent: &Arc<Alert>) {
        let Some(Entry { alert: latest, .. }) = self.entries.get(&sent.labels) else { return };
        match (Arc::ptr_eq(latest, sent), sent.is_firing()) {
            (true, true) => self.put(sent, Stage::Open, now_ms),
            (true, false) => self.put(sent, Stage::Closed, now_ms),
            (false, true) if latest.is_firing() => self.put(&latest.clone(), Stage::Changed, 0),
            (false, _) => {}
        }
        if let Some(entry) = self.entries.get_mut(&sent.labels) {
            entry.held_ms = entry.held_ms.or(Some(now_ms)).filter(|_| sent.is_firing());
        }
    }

    /// Its request has timed out. The replica may have taken it, so the others of its stage go first.
    pub fn note_unanswered(&mut self, now_ms: u64, sent: &Arc<Alert>) {
        match self.stage_of_this(sent) {
            Some(stage @ (Stage::Opening | Stage::Closing)) => self.put(sent, stage, MIDDLE_RANK + now_ms),
            Some(stage) if stage <= Stage::Open => self.put(sent, stage, now_ms),
            Some(_) | None => {}
        }
    }

    /// The replica listed an alert as firing when it was asked at this time. False if the alert is not known here.
    pub fn note_listed(&mut self, asked_ms: u64, listed: &Labels, started_unix_ms: u64) -> bool {
        let named = self
            .entries
            .get(&listed.without(FLEET))
            .filter(|it| it.alert.fleet.as_deref() == listed.get(FLEET));
        let unnamed = || self.entries.get(listed).filter(|it| it.alert.fleet.is_none());
        let Some(&Entry { ref alert, stage, place, .. }) = named.or_else(unnamed) else { return false };
        // A store that came back old may have only an earlier ticket with these labels, whose end says nothing of this one.
        if alert.ends_at_unix_ms.is_some_and(|end_ms| end_ms < started_unix_ms) {
            return false;
        }
        let alert = alert.clone();
        match stage {
            Stage::Closed if place.0 <= asked_ms => self.make_news(&alert),
            Stage::Refused | Stage::Withheld => self.put(&alert, Stage::Changed, 0),
            _ => {}
        }
        self.entries
            .get_mut(&alert.labels)
            .into_iter()
            .for_each(|it| it.held_ms = it.held_ms.max(Some(asked_ms)));
        true
    }

    /// How many that fire had been taken by the time of that listing, and were not in it.
    pub fn unlisted(&self, asked_ms: u64) -> usize {
        let is_open = |it: &&Entry| matches!(it.stage, Stage::Changed | Stage::Reworded | Stage::Open);
        self.entries.values().filter(is_open).filter(|it| it.held_ms.is_some_and(|ms| ms < asked_ms)).count()
    }

    /// The last leader has probably sent the resolutions, and a listing shows those that it has not.
    pub fn note_inherited(&mut self, is_doubted: impl Fn(&Alert) -> bool) {
        for stage in [Stage::Opening, Stage::Changed, Stage::Closing, Stage::Paced] {
            let is_moved = |it: &Alert| !it.is_firing() || (it.kind == Kind::Crossing && is_doubted(it));
            for alert in self.all_at(stage, is_moved) {
                self.put(&alert, if alert.is_firing() { Stage::Withheld } else { Stage::Closed }, 0);
            }
        }
    }

    /// Makes news of at `most` so many that were withheld only because the notes might have been a backup.
    pub fn trust_notes(&mut self, most: usize) {
        let doubted = self.at(Stage::Withheld).take_while(|(rank, _)| *rank == 0).take(most);
        Vec::from_iter(doubted.map(|(_, it)| it.clone())).iter().for_each(|alert| self.make_news(alert));
    }

    pub fn forget(&mut self, alert: &Arc<Alert>) {
        if self.stage_of_this(alert).is_some() {
            self.take_out(&alert.labels);
        }
    }

    /// Those of a stage that pass a test.
    pub fn all_at(&self, stage: Stage, test: impl Fn(&Alert) -> bool) -> Vec<Arc<Alert>> {
        self.at(stage).filter(|(_, alert)| test(alert)).map(|(_, alert)| alert.clone()).collect()
    }

    pub fn make_news(&mut self, alert: &Arc<Alert>) {
        if self.count(&[Stage::Opening, Stage::Closing]) == 0 {
            self.moments.clear();
        }
        let (stage, moment_ms) = match alert.ends_at_unix_ms {
            None => (Stage::Opening, alert.starts_at_unix_ms),
            // A page that was replaced ends with no status.
            Some(_) if alert.evidence.status.is_none() => {
                return self.put(alert, Stage::Closing, MIDDLE_RANK);
            }
            Some(end_ms) => (Stage::Closing, end_ms),
        };
        let count = self.moments.entry(moment_ms).and_modify(|count| *count += 1).or_insert(1);
        let rank = (count.div_ceil(IN_A_TURN) * TURN_RANKS).saturating_sub(moment_ms);
        self.put(alert, stage, rank);
    }

    pub fn put(&mut self, alert: &Arc<Alert>, stage: Stage, rank: u64) {
        self.moves += 1;
        let (place, held_ms) = ((rank, self.moves), self.take_out(&alert.labels).and_then(|it| it.held_ms));
        self.entries.insert(alert.labels.clone(), Entry { alert: alert.clone(), stage, place, held_ms });
        self.stages[stage as usize].insert(place, alert.clone());
    }

    /// Takes in a few alerts of other groups.
    pub fn absorb(&mut self, other: Self) {
        for alert in other.stages.iter().flat_map(BTreeMap::values) {
            let Entry { stage, place, held_ms, .. } = other.entries[&alert.labels];
            self.put(alert, stage, place.0);
            self.entries.entry(alert.labels.clone()).and_modify(|it| it.held_ms = held_ms);
        }
    }

    fn take_out(&mut self, labels: &Labels) -> Option<Entry> {
        self.entries
            .remove(labels)
            .inspect(|entry| _ = self.stages[entry.stage as usize].remove(&entry.place))
    }
}
