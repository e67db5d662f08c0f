//! Every number that sets the cost of watching a plain rule, and nothing else. No promise rests on any of them.
//!
//! journal/near-the-limit.md has the measurements behind them. A site's **slack** is its part of the fleet's
//! distance to the limit, and its **error** is how wrong its forecasts of its own margin's slope have been.

// Floors.

/// A floor is flat if the margin is unlikely to move by more than this part of the slack before the next heartbeat.
pub const FLAT_REACH: f64 = 0.28;

/// A flat floor lies this part of the slack below the margin.
pub const FLAT_DEPTH: f64 = 0.4;

/// It is kept while the margin is above it by between these parts of the slack.
pub const FLAT_ROOM: std::ops::RangeInclusive<f64> = 0.24..=1.2;

/// A sloping floor starts this part of the slack below the margin…
pub const SLOPING_DEPTH: f64 = 0.1;

/// …and falls away from the trend by this many errors…
pub const SLOPING_ERRORS: f64 = 3.0;

/// …or by this part of the slack in a heartbeat, if that is more.
pub const SLOPING_FALL: f64 = 0.8;

/// A site whose own movement has used up its slack still counts on this part of what it was told.
pub const LEAST_SLACK: f64 = 0.5;

// Alarms.

/// An alarm needs a fall through the floor of this part of the slack…
pub const ALARM_DEPTH: f64 = 0.2;

/// …and of this many errors over a heartbeat, so that noise raises none.
pub const ALARM_ERRORS: f64 = 10.0;

/// A site earns one alarm in this many ticks…
pub const ALARM_TICKS: u64 = 150;

/// …and can save up this many.
pub const ALARM_BURST: u64 = 3;

// Shares.

/// The part of a reference that is shared out among the sites. The leader needs the rest to hold their bases.
pub const SITES_PART: f64 = 0.5;

/// Of that, the part that is shared equally, so that an empty site has room too. The rest goes by its count of records.
pub const EQUAL_PART: f64 = 0.1;

// Polls.

/// Before a beat, nobody is polled if the floors leave less than this part of the expected margin open.
pub const POLL_ABOVE: f64 = 0.9;

/// Otherwise the widest are, until this part is open…
pub const POLL_DOWN_TO: f64 = 0.8;

/// …or this part, for a second poll after the beat.
pub const POLL_AGAIN_DOWN_TO: f64 = 0.7;

/// A reference is out of date once its zone gives less than this part of the true slack.
pub const STALE_ZONE: f64 = 0.5;

/// Floors are handed out afresh once they have cost this many messages for each site, if they are for both sides
/// or the slack has grown by `WIDEN_GROWTH`. If every site gets an order anyway, `SHARED_WASTE` is enough.
pub const WIDEN_WASTE: f64 = 3.0;
pub const WIDEN_GROWTH: f64 = 3.0;
pub const SHARED_WASTE: f64 = 0.5;

// Pushing.

/// A rule is pushed rather than let floors cost this many messages for each site more than pushing would have.
pub const MOST_EXCESS: f64 = 4.0;

/// Floors cost as much as pushing when the slack is this many times the sites' noise in a beat, added up.
pub const BREAK_EVEN: f64 = 1.5;

/// The slack that counts for that is the least over this many beats ahead.
pub const BEATS_AHEAD: u64 = 3;

/// Pushing ends once floors would have saved this many messages for each site.
pub const RELEASE_SAVINGS: f64 = 1.0;

/// With this many, the rule has long been calm, and may be granted the order that ends it.
pub const CALM_SAVINGS: f64 = 8.0;

/// What one pushed sum costs, as a part of a message, and discounted because messages matter more than bytes.
pub const COST_OF_A_SUM: f64 = 0.005;

/// Slow rules with no more sums than this in all are always pushed. They cost less than the heartbeat's own packet.
pub const FEW_SUMS: usize = 64;

// Cuts between beats.

/// At most two are taken in this many ticks.
pub const EXTRA_CUT_TICKS: u64 = 300;

/// A site leads a move if it makes up this part of the fleet's trend.
pub const LEADING_PART: f64 = 0.2;

/// Leading sites are polled at every tick if they are at most one in this many, and a crossing is near.
pub const FOLLOW_ONE_IN: usize = 50;

/// Near is within this many beats.
pub const FOLLOW_BEATS: u64 = 4;
