//! Which fields a record must have to count.
//!
//! It needs every field that the rule names, unless the rule has **alternatives**: the two sides of an `or`, or the totals
//! of a formula. Then it needs those of any one, and adds nothing to the others.

use std::collections::BTreeSet;

use super::Compiler;
use crate::error::Mistake;
use crate::sums::Test;

/// What becomes of a record that lacks some of a rule's fields.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Dialect {
    /// It counts for the alternatives whose fields it has.
    Current,
    /// It never counts. The sums in a checkpoint of format 2 are laid out by this.
    CheckpointFormat2,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Need {
    Field(usize),
    /// Passes the records that have the fields of at least one of some alternatives.
    AnyOf(Test),
}

pub(super) type Needs = BTreeSet<Need>;

impl Compiler<'_> {
    /// Compiles a part, and gives what it needs in place of adding that to what the rule needs.
    pub(super) fn apart<T>(
        &mut self,
        compile: impl FnOnce(&mut Self) -> Result<T, Mistake>,
    ) -> Result<(T, Needs), Mistake> {
        if self.dialect == Dialect::CheckpointFormat2 {
            return Ok((compile(self)?, Needs::new()));
        }
        let outer = std::mem::take(&mut self.needs);
        let part = compile(self)?;
        Ok((part, std::mem::replace(&mut self.needs, outer)))
    }

    /// Makes a record need what any one of these alternatives does.
    pub(super) fn need_any(&mut self, alternatives: &[&Needs]) {
        let common = alternatives.iter().map(|needs| (*needs).clone()).reduce(|a, b| &a & &b);
        self.needs.extend(common.unwrap_or_default());
        if alternatives.iter().all(|needs| !needs.is_subset(&self.needs)) {
            let each: Vec<Test> = alternatives.iter().map(|needs| self.has_the_rest(needs)).collect();
            let any = each.into_iter().reduce(|a, b| self.graph.or(a, b));
            self.needs.extend(any.map(Need::AnyOf));
        }
    }

    /// Among the records that count, passes those that have what one alternative needs.
    pub(super) fn has_the_rest(&mut self, needs: &Needs) -> Test {
        self.has(&(needs - &self.needs))
    }

    pub(super) fn has(&mut self, needs: &Needs) -> Test {
        needs.iter().fold(self.graph.always(), |all, need| {
            let one = match *need {
                Need::Field(index) => self.graph.present(index, &self.fields[index]),
                Need::AnyOf(test) => test,
            };
            self.graph.and(all, one)
        })
    }
}
