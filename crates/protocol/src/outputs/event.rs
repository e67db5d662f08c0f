//! The reasons behind a coordinator's decisions, for the log.

use std::fmt;

use crate::advice::Why;
use crate::{AlertId, CoordinatorId, LateSite, Progress, Term, Tick};

/// Something that an operator may want explained. It displays as one sentence.
#[derive(Clone, Debug, PartialEq)]
pub enum Event {
    /// This coordinator's idea of the time was not that of most nodes.
    ClockCorrected {
        /// How far it moved its clock forward.
        by_ms: i64,
    },
    /// This coordinator has asked the store for a new term.
    Claiming {
        /// The term that it asks for.
        term: Term,
        /// Why it does.
        cause: Cause,
    },
    /// This coordinator has given up its candidacy or its term.
    SteppedDown(Departure),
    /// All of an alert's sites were asked for their sums, and given a new reference.
    Resync(AlertId, Why),
    /// All of an alert's sites were told to send their sums at every judged tick.
    Pushing(AlertId, Why),
    /// A cut has changed an alert's status.
    Decided(AlertId, CutTimes),
    /// A new leader has offered the sites its mirror of the keyed rules' streams.
    Resumed(Resumptions),
    /// A keyed rule has no status to serve.
    Unserved(Box<Progress>),
    /// A site that holds a lease is called missing, since a rule has waited for it too long.
    GivenUp(Box<LateSite>),
    /// This coordinator's claim is durable.
    Leading {
        /// The term that it leads.
        term: Term,
    },
}

/// How long a cut took, counted from the end of its tick.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CutTimes {
    pub(crate) tick: Tick,
    /// Until the sites were asked. It is negative if they were asked in advance, or push their sums.
    pub(crate) asked_ms: i64,
    /// Until so many of them had answered.
    pub(crate) half_ms: u64,
    pub(crate) nine_tenths_ms: u64,
    pub(crate) all_ms: u64,
}

/// Why a coordinator claims a term.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each displays as its own description")]
pub enum Cause {
    #[error("no other coordinator can be leading")]
    Vacant,
    #[error("a majority of the coordinators has stopped hearing the leader")]
    MajorityAgrees,
    #[error("a site follows a later term, which the store may have forgotten")]
    SiteKnowsLaterTerm,
    #[error(
        "the store refused a commit: it has been restored or wiped, or is full, or the commit was too large"
    )]
    CommitRefused,
    #[error("a claim that this coordinator had withdrawn took effect, and has ended the last term")]
    WithdrawnClaimLanded,
    #[error("the last term has used up its epochs")]
    OutOfEpochs,
    #[error(
        "the store is new, and this coordinator has only now learnt how far the epochs of an earlier one can have come"
    )]
    EpochsKnown,
    #[error("this coordinator chose its last term before it knew the fleet's time")]
    ClockSet,
    #[error("sites remember changes or edits that the store lacks, so it has been restored or lost")]
    Restored,
}

/// Why a candidate or a leader returns to standby.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each displays as its own description")]
pub enum Departure {
    #[error("another coordinator has claimed term {0}")]
    LaterTerm(Term),
    #[error("the leader, coordinator {0}, has been heard")]
    LeaderHeard(CoordinatorId),
    #[error("the store refused the claim, as another coordinator wrote first")]
    ClaimRefused,
    #[error("this coordinator is out of touch with a majority of the coordinators")]
    NoMajority,
    #[error("a standby can reach receivers of pages that this coordinator cannot")]
    CannotPage,
    #[error("this coordinator gets too little processor time to serve every rule")]
    Starved,
}

/// What has come of a new leader's streams, counted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Resumptions {
    /// The site went on from the copy.
    pub resumed: usize,
    /// It could not, or restating was shorter.
    pub declined: usize,
    /// It has yet to say.
    pub unanswered: usize,
    /// There was no copy, or the stream has begun again since.
    pub unmirrored: usize,
}

impl fmt::Display for Event {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Claiming { term, cause } => write!(f, "claiming term {term} because {cause}"),
            Self::SteppedDown(why) => write!(f, "returning to standby because {why}"),
            Self::ClockCorrected { by_ms } => {
                write!(f, "this coordinator's time was not the fleet's, and has been moved by {by_ms} ms")
            }
            Self::Resync(alert, why) => write!(f, "resyncing the sites of {alert}, because {why}"),
            Self::Pushing(alert, why) => write!(f, "the sites of {alert} now push their sums, because {why}"),
            Self::Decided(alert, CutTimes { tick, asked_ms, half_ms, nine_tenths_ms, all_ms }) => write!(
                f,
                "the cut at tick {} changes {alert}: it was asked for at {asked_ms:+} ms, half of the sites had \
                 answered at +{half_ms} ms, nine tenths at +{nine_tenths_ms} ms, and all at +{all_ms} ms",
                tick.0
            ),
            Self::Resumed(Resumptions { resumed, declined, unanswered, unmirrored }) => write!(
                f,
                "{resumed} of {} streams went on from this coordinator's mirror; sites found {declined} copies too old, \
                 {unanswered} have yet to be answered, and it had no copy of {unmirrored}",
                resumed + declined + unanswered + unmirrored
            ),
            Self::Unserved(progress) => write!(f, "a rule has no status: {progress}"),
            Self::GivenUp(site) => write!(f, "{site}"),
            Self::Leading { term } => write!(f, "this coordinator now leads term {term}"),
        }
    }
}
