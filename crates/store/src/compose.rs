//! What goes into the record of a claim, and into those of a commit.

use foldhash::{HashMap, HashSet};
use safezone_protocol::store::{AlertState, Commit, Member, StateRow, Stored};
use safezone_protocol::{AlertId, Epoch, Phase, Recall, SiteId, Term};
use safezone_rules::RuleSet;

use crate::ended::Ended;
use crate::json::{Edit, Subject};
use crate::record::{CheckpointPart, Draft, Epochs, Packed, Stamp};

/// A record takes no further change once it is this large before compression. etcd's default limit is 1.5 MiB.
const FULL_BYTES: usize = 768 << 10;

/// What a claim or an edit's record may hold beside the rules and the fleet: the lineage, a part of a checkpoint with
/// the epochs in force, and for each member its mark and its place in one cut.
const SPARE_BYTES: usize = 512 << 10;
const SPARE_BYTES_PER_MEMBER: usize = 48;

/// A retired site keeps its mark, and is in no cut.
const SPARE_BYTES_PER_RETIRED: usize = 40;

/// A claim that begins a generation lists the incidents that end with the last, until they take as much as a part of a checkpoint.
const ENDED_BYTES: usize = 128 << 10;

type StateUpdate = (AlertId, Option<AlertState>);

/// Puts each alert's last state in a commit beside that alert's last change. It is worked out once for all its records.
#[derive(Debug, Default)]
pub struct CommitPlan {
    /// For each change, the index of its state among the commit's.
    with_changes: Vec<Option<usize>>,
    /// The same for alerts that have no change, such as those that begin to wait.
    alone: Vec<usize>,
    /// The incidents that its changes end.
    ended: HashSet<Epoch>,
}

impl CommitPlan {
    /// The plan for a commit.
    pub fn new(commit: &Commit) -> Self {
        let mut last = HashMap::default();
        last.extend(commit.alerts.iter().enumerate().map(|(index, (id, _))| ((&id.rule, &id.group), index)));
        let mut with_changes: Vec<_> =
            commit.changes.iter().rev().map(|change| last.remove(&(&change.rule, &change.group))).collect();
        with_changes.reverse();
        let mut alone: Vec<_> = last.into_values().collect();
        alone.sort_unstable();
        let incidents = commit.changes.iter().filter_map(|change| change.incident);
        Self { with_changes, alone, ended: incidents.filter(|it| !it.is_live()).map(|it| it.id).collect() }
    }
}

/// What the next record follows.
pub struct Base {
    /// The last record.
    pub head: Stamp,
    /// The store as of that record.
    pub stored: Stored,
    /// The last term that was claimed from a store that lacked a record or a term.
    pub mended_in: Term,
    /// The last term that restates every key.
    pub restated_in: Term,
    /// The part of a checkpoint that is due.
    pub checkpoint: Option<CheckpointPart>,
}

impl Base {
    /// A claim restates all that is in force. That seeds an empty store, mends one that went backward, and brings
    /// every copy to agree with the new leader's.
    ///
    /// One that begins a generation holds a whole checkpoint with nothing in it, which takes every alert out of every copy.
    pub fn claim(mut self, stamp: Stamp, mended_in: Term, recall: &Recall) -> anyhow::Result<Packed> {
        let alerts = self.stored.alerts.clone();
        let begins_generation = self.stored.prepare_claim(stamp.term, recall);
        if begins_generation {
            self.restated_in = stamp.term;
            self.checkpoint = Some(CheckpointPart {
                is_first: true,
                states: Vec::new(),
                in_force: Some(Epochs::default()),
            });
        }
        let mut draft = self.draft(stamp);
        if begins_generation {
            draft.set_last_sums(&self.stored.last_sums);
            let incidents =
                alerts.rows().filter_map(|row| Some((row, row.incident().filter(|it| it.is_numbered())?)));
            for (row, incident) in incidents {
                if draft.bytes() >= ENDED_BYTES {
                    break;
                }
                let at_unix_ms = (stamp.term.0 * 1_000).max(incident.started_at_unix_ms);
                draft.push_ended(Ended {
                    alert: row.id(),
                    incident: incident.in_phase(Phase::Ended),
                    at_unix_ms,
                });
            }
        }
        draft.set_rules(&self.stored.rules, Vec::new());
        draft.set_fleet(&self.stored.fleet);
        draft.set_tables(&self.stored.tables);
        draft.set_lineage(&self.stored.lineage);
        draft.set_marks(&self.stored.marks);
        draft.set_mended_in(mended_in);
        draft.set_follows(self.head);
        draft.pack()
    }

    /// A record of what the store still lacks of a commit, and whether it has all of that.
    ///
    /// When thousands of groups change at once, one record cannot hold them. Each is then a commit that the leader
    /// could have made by itself: the oldest changes, each together with its alert's new state.
    pub fn commit(
        &self,
        stamp: Stamp,
        commit: &Commit,
        plan: &CommitPlan,
        edit: Option<Edit>,
    ) -> anyhow::Result<(Packed, bool)> {
        let mut draft = self.draft(stamp);
        self.add_settings(&mut draft, commit, edit);

        let stored = commit.changes.partition_point(|change| change.epoch <= self.stored.epoch);
        let changes = commit.changes.iter().map(Some).zip(plan.with_changes.iter().copied()).skip(stored);
        let entries = changes.chain(plan.alone.iter().map(|index| (None, Some(*index))));
        let entries = entries.map(|(change, index)| (change, index.map(|index| &commit.alerts[index])));
        let mut olds =
            self.stored.alerts.rows_for(entries.clone().filter_map(|(_, update)| Some(&update?.0)));
        let news = entries.filter_map(|(change, update)| {
            let update = update.map(|update| (update, olds.next().flatten().and_then(StateRow::state)));
            let update = update.filter(|((_, state), old)| old != state);
            (change.is_some() || update.is_some()).then_some((change, update))
        });
        for (taken, (change, update)) in news.enumerate() {
            if taken > 0 && draft.bytes() >= FULL_BYTES {
                return Ok((draft.pack()?, false));
            }
            if let Some(change) = change {
                draft.push_change(change)?;
            }
            if let Some((update @ (id, state), old)) = update {
                draft.push_alert(id, state.as_ref());
                let displaced = old.and_then(|old| Self::displaced(&old, update, commit.at_unix_ms));
                if let Some(ended) = displaced.filter(|it| !plan.ended.contains(&it.incident.id)) {
                    draft.push_ended(ended);
                }
            }
        }
        Ok((draft.pack()?, true))
    }

    /// The incident that an alert loses with its new state: another has replaced it, or its rule has been removed.
    fn displaced(old: &AlertState, (id, state): &StateUpdate, at_unix_ms: u64) -> Option<Ended> {
        let old = old.incident.filter(|it| it.is_numbered())?;
        let new = state.as_ref().and_then(|state| state.incident);
        new.is_none_or(|new| new.id != old.id).then(|| Ended {
            alert: id.clone(),
            incident: old.in_phase(Phase::Ended),
            at_unix_ms: new.map_or(at_unix_ms, |new| new.started_at_unix_ms),
        })
    }

    fn draft<'a>(&self, stamp: Stamp) -> Draft<'a> {
        let mut draft = Draft::new(stamp, self.stored.epoch);
        if self.restated_in < stamp.term {
            draft.set_restated_in(self.restated_in);
        }
        if let Some(part) = &self.checkpoint {
            draft.set_checkpoint(part);
        }
        draft
    }

    fn add_settings(&self, draft: &mut Draft, commit: &Commit, mut edit: Option<Edit>) {
        if let Some(edit) = edit.take_if(|edit| edit.changed_nothing || edit.keeps_version) {
            draft.set_edit(edit);
        }
        let mut credit = |draft: &mut Draft, subject, version| {
            if let Some(edit) = edit.take_if(|edit| (edit.subject, edit.version) == (subject, version)) {
                draft.set_edit(edit);
            }
        };
        if let Some(rules) = commit.rules.as_ref().filter(|rules| rules.version != self.stored.rules.version)
        {
            draft.set_rules(rules, ended_rules(&self.stored.rules.set, &rules.set));
            credit(draft, Subject::Rules, rules.version);
        }
        if let Some(fleet) = commit.fleet.as_ref().filter(|fleet| **fleet != self.stored.fleet) {
            draft.set_fleet(fleet);
            credit(draft, Subject::Fleet, fleet.version);
        }
        // A commit's later records follow the one that has its first change.
        if commit.changes.first().is_none_or(|first| first.epoch > self.stored.epoch) {
            commit.shards.iter().for_each(|shard| draft.push_shard(shard));
            if let Some(tables) = &commit.tables {
                draft.set_tables(tables);
                credit(draft, Subject::Tables, tables.version);
            }
        }
        if let Some(lineage) = commit.lineage.as_ref().filter(|lineage| **lineage != self.stored.lineage) {
            draft.set_lineage(lineage);
        }
        if let Some(marks) = commit.marks.as_ref().filter(|marks| **marks != self.stored.marks) {
            draft.set_marks(marks);
        }
        if let Some(sums) = commit.last_sums.as_ref().filter(|sums| **sums != self.stored.last_sums)
            && draft.bytes() < FULL_BYTES
        {
            draft.set_last_sums(sums);
        }
    }
}

/// Refuses an edit after which a claim might be larger than `bytes_max`. Nobody could lead then, or undo the edit.
pub fn check_room(before: &Stored, after: &Stored, bytes_max: usize) -> anyhow::Result<()> {
    let claim_bytes = |stored: &Stored| {
        let mut draft = Draft::new(Stamp::default(), stored.epoch);
        draft.set_rules(&stored.rules, Vec::new());
        draft.set_fleet(&stored.fleet);
        let spare = |(site, member): (SiteId, &Member)| {
            let was_member = before.fleet.sites.get(site.index()).is_some_and(|it| !it.retired);
            match member.retired {
                false => SPARE_BYTES_PER_MEMBER,
                true if was_member || before.marks.contains_key(&site) => SPARE_BYTES_PER_RETIRED,
                true => 0,
            }
        };
        let spare_bytes: usize = (0..).map(SiteId).zip(&stored.fleet.sites).map(spare).sum();
        anyhow::Ok(draft.pack()?.0.len() + spare_bytes)
    };
    let (bytes, room) = (claim_bytes(after)?, bytes_max - SPARE_BYTES);
    // An earlier release may have stored more, and it must be possible to make that less.
    anyhow::ensure!(
        bytes <= room || bytes <= claim_bytes(before)?,
        "the rules and the fleet would take {} KiB together, and the store has room for {} KiB; shorten the rule file \
         or the sites' labels, change fewer sites at once, or give new sites the names of retired ones",
        bytes.div_ceil(1024),
        room / 1024
    );
    Ok(())
}

/// The rules that an edit removes or gives another meaning.
pub fn ended_rules(before: &RuleSet, after: &RuleSet) -> Vec<String> {
    let continuing: HashSet<_> = after.rules().iter().map(|rule| rule.fingerprint).collect();
    let ended = before.rules().iter().filter(|rule| !continuing.contains(&rule.fingerprint));
    ended.map(|rule| rule.name.clone()).collect()
}
