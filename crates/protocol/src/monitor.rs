//! One rule, watched over one set of sites. Each folder uses only those above it.
//!
//! | | Knows |
//! |---|---|
//! | [`scope`] | which of the rule's sites are here |
//! | [`parts`] | what single sites add to a value |
//! | [`pages`] | when an incident opens, is held and ends while some sites cannot be seen |
//! | [`statuses`] | the kernel, which alone decides a status and how long it holds, and what it asks of a [`Prover`] |
//! | [`provers`] | how to find out from the sites on which side of its limit each key is |

mod pages;
mod parts;
mod provers;
mod scope;
mod statuses;

pub use self::parts::may_fire_on_silence;
pub(crate) use self::provers::{distinct, ledger, plain};
pub(crate) use self::scope::Scope;
pub(crate) use self::statuses::prover::KeyedProver;
pub(crate) use self::statuses::{
    Calm, Changes, LastSums, Monitor, Names, Prover, Regrouping, Subject, Summary,
};
