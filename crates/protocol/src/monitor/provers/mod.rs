//! The provers, which talk to the sites and say what is known of each key. None of them decides a status.
//!
//! | | Is for |
//! |---|---|
//! | [`plain`] | a rule with no keys: one floor for each site |
//! | [`ledger`] | a keyed rule: statements of floors, for only those keys that need them |
//! | [`distinct`] | a count of distinct values: it turns the totals of either of the others into the size of a union |

mod cut;
pub(crate) mod distinct;
pub(crate) mod ledger;
pub(crate) mod plain;
