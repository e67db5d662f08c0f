//! How much of a keyed rule a leader holds, and how much a site may send at once.

/// Keys come from outside, so everything that holds them is bounded. Each bound is for one keyed rule, unless it says otherwise.
///
/// The daemons use the defaults. The simulator makes them tiny, so that small runs reach them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(default)]
pub struct Bounds {
    /// The statements that all sites together may make unasked. Each takes about 70 bytes at the leader.
    pub statements: usize,
    /// The statements that one site may have the leader decode in a second, under all rules together, after a burst of twice
    /// as many. Beyond that it loses the bytes that it sends, and they are asked for again.
    pub statements_per_second: usize,
    /// Under a rule that fires on silence, a site with no more keys than this pushes them all, until it has twice as many.
    /// That is cheap, and its sums can then stand in for it while it is missing. Any other site only gives witnesses.
    pub few_keys: usize,
    /// The bytes that the rule may take in one report. Sites keep to it, and send the rest in the next.
    pub report_bytes: usize,
    /// The memory for reports that wait to be decoded. Beyond it, a site that has more than its part loses the bytes that
    /// it sends. They show as a gap, and are asked for again.
    pub inbox_bytes: usize,
    /// About the bytes of changes and states in one commit, which all rules share, if each were stored whole. That is some
    /// 18,000 keys, which one record holds in columns.
    pub commit_bytes: usize,
    /// About how many keys the leader judges or publishes in one step, which takes it some 20 ms. The rules of a lane share them.
    pub slice: usize,
    /// About how many statements one step of the leader enters in its book, and how many directives it writes.
    pub changes_per_step: usize,
    /// The rules of a family share the sums of their open keys once having those pushed would take each this many directives.
    pub shared_from: usize,
    /// How many keyed rules are stepped side by side, each with a slice of its own. The daemon has one for each worker.
    pub lanes: usize,
    /// The bits of a key's id that make its bucket. With few, many keys share one.
    pub bucket_bits: u8,
}

impl Bounds {
    /// The records that a key needs to be let into a site's table that has just filled.
    pub const BUSY_RECORDS: u64 = 16;
}

impl Default for Bounds {
    fn default() -> Self {
        Self {
            statements: 32_000_000,
            statements_per_second: 12_000_000,
            few_keys: 1_000,
            report_bytes: 4 << 20,
            inbox_bytes: 64 << 20,
            commit_bytes: 3 << 20,
            slice: 4_096,
            changes_per_step: 50_000,
            shared_from: 50_000,
            lanes: 1,
            bucket_bits: 26,
        }
    }
}
