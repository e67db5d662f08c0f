//! The stretches in which a site read a field from another path than the fleet did.
//!
//! The rules that read such a field count none of the stretch's batches, and have a gap for just those ticks. They keep
//! their sums from before and after it, and the other rules count everything. A stretch has a generation to itself, so that
//! a rule can leave it out although it shares sums with others.

use std::ops::Range;
use std::sync::Arc;

use safezone_protocol::{Caveat, Gap, Tick};
use safezone_rules::{Rule, RuleSet};
use serde::{Deserialize, Serialize};

use super::Window;

/// Stands among the misread fields for the `weight_field`. Every sum has the weights in it, so every rule reads it.
pub const WEIGHT: &str = RuleSet::WEIGHT;

/// Oldest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct MisreadStretches(Vec<Stretch>);

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Stretch {
    fields: Vec<String>,
    /// The ticks at which its first and last batches came.
    from: Tick,
    through: Tick,
}

/// Whether a rule of `set` reads one of the fields with these names.
pub(super) fn reads_any(set: &RuleSet, rule: &Rule, fields: &[String]) -> bool {
    fields.iter().any(|name| name == WEIGHT || rule.fields.iter().any(|&it| set.fields()[it].name == *name))
}

impl MisreadStretches {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether a rule of `set` leaves out the generation that has these ticks.
    pub(super) fn leave_out(&self, set: &RuleSet, rule: &Rule, ticks: &Range<Tick>) -> bool {
        self.0.iter().any(|it| ticks.contains(&it.from) && reads_any(set, rule, &it.fields))
    }

    /// The gaps of a rule of `set`. Misweighed batches are lost input, which has a gap of its own.
    pub(super) fn gaps(&self, set: &RuleSet, rule: &Rule) -> impl Iterator<Item = Gap> {
        self.0.iter().flat_map(move |&Stretch { ref fields, from, through }| {
            let read = fields.chunks(1).filter(move |it| *it != [WEIGHT] && reads_any(set, rule, it));
            read.map(move |it| Gap { from, ..Gap::up_to(Caveat::LacksField(it[0].clone()), through) })
        })
    }
}

impl Window {
    /// The fields that are misread in the batches of the running generation.
    pub fn misread_fields(&self) -> &[String] {
        self.misread.0.last().filter(|it| it.through >= self.running().from).map_or(&[], |it| &it.fields)
    }

    /// Gets ready for the batches of the ticks `from` and `through` and of those between, which have misread these fields.
    pub(super) fn follow_misreading(&mut self, fields: &[String], from: Tick, through: Tick) {
        if self.misread_fields() != fields {
            self.install(Arc::clone(self.rules()), from);
            self.misread.0.extend((!fields.is_empty()).then(|| Stretch {
                fields: fields.into(),
                from,
                through,
            }));
            self.find_sources();
        }
        if let Some(stretch) = self.misread.0.last_mut().filter(|_| !fields.is_empty()) {
            stretch.through = through;
            self.tables.stop_sharing();
        }
    }
}
