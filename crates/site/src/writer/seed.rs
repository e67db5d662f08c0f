//! Going over to the fleet's rules from ones that were out of date: those of `--config`, or from before an edit that the site missed.
//!
//! An edit of a field's `path` keeps its sums, since the old path was right at the time. It was not for
//! the batches that came after the edit, so those alone are misread.

use std::collections::BTreeSet;
use std::io;
use std::path::Path;
use std::sync::Arc;

use safezone_protocol::{MisreadSince, Term, Tick};
use safezone_rules::RuleSet;

use super::Writer;
use super::room::LOG_DIR;
use crate::log::format::Contents;
use crate::log::{Misread, Place, Segment};
use crate::{known_rules, lock};

impl Writer {
    /// Goes on as if it had been started with these rules, unless a coordinator has admitted the site meanwhile.
    pub(super) fn reseed(&mut self, rules: Arc<RuleSet>) -> anyhow::Result<()> {
        let is_admitted = self.shared.metrics.links.get() > 0 || self.state.get().term > Term::default();
        // A disk that fails now would fail the recovery too. The rules are offered again.
        if is_admitted || self.repair().and_then(|()| self.save_position()).is_err() {
            return Ok(());
        }
        self.replace_seed(rules)
    }

    /// The same with the rules of a leader. The site's own have been out of date `since` some edits.
    pub(super) fn correct_seed(&mut self, rules: Arc<RuleSet>, since: &MisreadSince) -> anyhow::Result<()> {
        self.repair().and_then(|()| self.save_position())?;
        self.replace_rules(rules, since)?;
        self.rules_are_saved = false;
        self.save_rules();
        Ok(())
    }

    /// Reads the log again for the fleet's rules, without the fields that were read otherwise than by those.
    pub fn replace_seed(&mut self, rules: Arc<RuleSet>) -> anyhow::Result<()> {
        self.replace_rules(rules, &MisreadSince::all(Tick(0)))
    }

    /// The same for the batches `since` each field's edit. The earlier ones were read rightly.
    fn replace_rules(&mut self, rules: Arc<RuleSet>, since: &MisreadSince) -> anyhow::Result<()> {
        // One that has yet to be written may have misread batches in its sums.
        self.checkpoints.finish();
        for edit in BTreeSet::from_iter(since.by_field.values().copied().chain([since.first])) {
            self.note_misread(&rules, edit, |field| since.of(field) == edit)?;
        }
        self.log_failure("note the rules for audits", known_rules::note(&self.data, &rules));
        self.rules = rules;
        self.recover_again()
    }

    /// Notes which of the fields that were edited at a tick have been misread `since`.
    fn note_misread(
        &mut self,
        rules: &RuleSet,
        since: Tick,
        was_edited: impl Fn(&str) -> bool,
    ) -> io::Result<()> {
        let (seeds, last_right) = logged_rule_sets(&self.data, since)?;
        let removed = self.state.get().removed.filter(|it| it.tick < since).unwrap_or_default();
        let positions = last_right.max(removed.position) + 1..=self.durable_position();
        if was_edited(Misread::WEIGHT)
            && seeds.last().is_some_and(|seed| seed.weight_field() != rules.weight_field())
        {
            tracing::warn!(
                "the fleet has another weight_field, so the true counts of the records so far are lost"
            );
            let tick = {
                let core = lock(&self.shared.core);
                core.now().tick().max(core.sequencer.open_tick())
            };
            self.state.save(|state| state.note_loss(Place { tick, position: 0 }))?;
        }
        for seed in seeds {
            let mut fields = seed.fields_read_otherwise_by(rules);
            fields.retain(|field| was_edited(field));
            if !fields.is_empty() {
                tracing::warn!(
                    ?fields,
                    %since,
                    "the fleet reads these fields from other paths, so the records since then lack them"
                );
                Misread::save_more(&self.data, seed.digest(), positions.clone(), fields)?;
            }
        }
        Ok(())
    }
}

/// Those that have read a batch `since` a tick, each once and in the order in which they were last used; and the position of
/// the last batch before that tick, or 0.
fn logged_rule_sets(data: &Path, since: Tick) -> io::Result<(Vec<RuleSet>, u64)> {
    let (mut buffer, mut sets, mut last_before) = (Vec::new(), Vec::<RuleSet>::new(), 0);
    for segment in Segment::list(&data.join(LOG_DIR))? {
        segment.read(&mut buffer)?;
        let Contents { header, groups, .. } = Contents::parse(&buffer);
        let (before, later) = groups.split_at(groups.partition_point(|group| group.tick < since));
        last_before = before.last().map_or(last_before, |group| group.span().last);
        let Some(header) = header.filter(|_| !later.is_empty()) else { continue };
        let known = sets.iter().position(|set| set.source() == header.source).map(|nth| sets.remove(nth));
        sets.extend(known.or_else(|| RuleSet::parse(header.source).ok()));
    }
    Ok((sets, last_before))
}
