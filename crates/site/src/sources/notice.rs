//! What a request says of its source, and what the site makes of that.

use safezone_protocol::source_lists::MAX_NAME_BYTES;
use safezone_protocol::{Now, TICK_MS, Tick};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::transit::Sample;

/// Further metrics of one source are ignored.
const MAX_METRICS: usize = 128;

/// The parameters of a named source.
#[derive(Clone, Debug, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Notice {
    /// Names a shipper that says which time it has covered. The name must stay the same when it restarts.
    #[param(required = false)]
    source: String,
    /// With `source`: how often it speaks, idle or not. It lags once it is behind by that and as much again, or by 2 s more.
    #[param(required = false)]
    every_ms: u32,
    /// With `source`: how much of `every_ms` is only the time by which its intervals trail. It speaks that much more often.
    trail_ms: Option<u32>,
    /// With `source`: how it is.
    #[param(inline, required = false)]
    #[serde(default)]
    state: State,
    /// With `source`: how long ago the interval began that this request covers.
    from_age_ms: Option<u64>,
    /// With `source`: how long ago that interval ended. Its batch is dated then.
    to_age_ms: Option<u64>,
    /// The same as `from_age_ms`.
    age_ms: Option<u64>,
    /// In place of `from_age_ms`: the Unix time at which the interval began. The shipper's clock must then be right.
    since_ms: Option<u64>,
    /// With `source`: the steady clock from which the ages were taken. The site can then tell a request that was held up.
    clock_ms: Option<u64>,
    /// With `source`: what tells this process from others of that name.
    shipper: Option<String>,
    /// With `shipper`: that of the process whose saved state this one began with. It takes that one's place, and no other's.
    follows: Option<String>,
    /// With `source`: its earlier name.
    replaces: Option<String>,
    /// With `state=stopping`: it may not come back, so it is retired after `unseen_for`.
    leaving: Option<bool>,
    /// With `source`: the `Safezone-Receipt` header of its last answer. A site that has started on an old copy of its disk can then tell.
    pub receipt: Option<String>,
    /// With `source`: a value of `__name__` that it reads. Give it once for each.
    #[serde(skip)]
    #[param(rename = "metric", required = false)]
    metrics: Vec<String>,
}

/// How a source says that it is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum State {
    /// The request covers its interval.
    #[default]
    Up,
    /// It cannot get its input, so the request covers nothing.
    Down,
    /// The same as `up`, and this process ends.
    Stopping,
}

/// One request of a named source, in the fleet's time.
#[derive(Clone, Debug)]
pub struct Claim {
    pub(super) name: String,
    pub(super) shipper: Option<String>,
    pub(super) follows: Option<String>,
    pub(super) replaces: Option<String>,
    /// Its `Batch-Number`, if it has one.
    pub batch_number: Option<u32>,
    pub(super) metrics: Vec<String>,
    pub(super) every_ticks: u64,
    pub(super) trail_ticks: u64,
    pub(super) state: State,
    pub(super) is_leaving: bool,
    /// The interval is the ticks after this one. With none, it goes on from all that the source has covered.
    pub(super) from: Option<Tick>,
    /// When the interval ends.
    pub(super) to_unix_ms: u64,
    pub(super) sent: Tick,
    pub(super) clock: Option<Sample>,
}

impl Claim {
    /// The end of its interval, by which its batch is dated.
    pub fn end_unix_ms(&self) -> u64 {
        self.to_unix_ms
    }

    pub(super) fn to(&self) -> Tick {
        Tick::at(self.to_unix_ms)
    }
}

impl Notice {
    /// That of a URL's query, if it names a source.
    pub fn parse(query: &str) -> Result<Option<Self>, String> {
        let values =
            |wanted| form_urlencoded::parse(query.as_bytes()).filter(move |(name, _)| name == wanted);
        if values("source").next().is_none() {
            return Ok(None);
        }
        let mut notice: Self = serde_urlencoded::from_str(query).map_err(|error| {
            format!("the parameters of this source cannot be read: {error}; /openapi.json describes them")
        })?;
        notice.metrics = values("metric").take(MAX_METRICS).map(|(_, metric)| metric.into()).collect();
        notice.from_age_ms = notice.from_age_ms.or(notice.age_ms);
        let texts = [&notice.source].into_iter().chain(&notice.shipper).chain(&notice.metrics);
        if notice.source.is_empty() || texts.into_iter().any(|text| text.len() > MAX_NAME_BYTES) {
            return Err(format!("source, shipper and metric each have 1 to {MAX_NAME_BYTES} bytes"));
        }
        if notice.from_age_ms.is_some_and(|from| Some(from) < notice.to_age_ms) {
            return Err(
                "the interval ends before it begins; from_age_ms is the greater of the two ages".into()
            );
        }
        Ok(Some(notice))
    }

    pub(super) fn holder(&self) -> (&str, Option<&str>) {
        (&self.source, self.shipper.as_deref())
    }

    /// How its clock compares with the site's, for a request that arrives now.
    pub(super) fn sample(&self, now: Now) -> Option<Sample> {
        let began_ms = self.from_age_ms.or(self.to_age_ms).unwrap_or(0);
        self.clock_ms
            .map(|clock_ms| Sample::new(now.steady_ms, clock_ms, began_ms, self.to_age_ms.unwrap_or(0)))
    }

    /// For a request that arrives now, after `delay_ms` on its way. A shipper that gives a Unix time has `shippers_unix_ms` now.
    pub(super) fn into_claim(self, now: Now, delay_ms: u64, shippers_unix_ms: u64, has_batch: bool) -> Claim {
        let sent_ms = now.unix_ms.saturating_sub(delay_ms);
        let to_age_ms = self.to_age_ms.unwrap_or(0);
        let from_age_ms = self.from_age_ms.or(self.since_ms.map(|ms| shippers_unix_ms.saturating_sub(ms)));
        let from_age_ms = from_age_ms.or(has_batch.then_some(0)).map(|age_ms| age_ms.max(to_age_ms));
        Claim {
            clock: self.sample(now),
            every_ticks: u64::from(self.every_ms).div_ceil(TICK_MS),
            trail_ticks: u64::from(self.trail_ms.unwrap_or(0).min(self.every_ms)) / TICK_MS,
            is_leaving: self.state == State::Stopping && self.leaving == Some(true),
            from: from_age_ms.map(|age_ms| Tick::at(sent_ms.saturating_sub(age_ms))),
            to_unix_ms: sent_ms.saturating_sub(to_age_ms),
            sent: Tick::at(sent_ms),
            name: self.source,
            shipper: self.shipper,
            follows: self.follows,
            replaces: self.replaces,
            batch_number: None,
            metrics: self.metrics,
            state: self.state,
        }
    }
}
