//! The stored form of what a decision has besides its cut, side, value and sums: its movers, and its key's own limit.

use safezone_protocol::{Decision, Mover, RegionMover, SiteId, Tick};
use safezone_rules::table::{Limit, OwnLimit};

use super::schema;

/// Those alone. Most keys of a storm have none, and this then takes no bytes.
pub fn of(decision: &Decision) -> anyhow::Result<schema::Decision> {
    let limit = decision.limit.map(|own| own.limit);
    Ok(schema::Decision {
        above: limit.filter(|it| matches!(it, Limit::Above(_))).map(Limit::threshold),
        below: limit.filter(|it| matches!(it, Limit::Below(_))).map(Limit::threshold),
        recover_at: decision.limit.and_then(|own| own.recover_at),
        compares_sites: decision.compares_sites,
        movers: decision.movers.iter().map(Into::into).collect(),
        regions: decision.regions.iter().map(Into::into).collect(),
        moved_since: decision.moved_since.map(|tick| tick.0),
        earlier_sums: decision.earlier_sums.as_ref().map(postcard::to_stdvec).transpose()?,
        ..schema::Decision::default()
    })
}

/// Gives a decision the stored ones in place of its own.
pub fn set(decision: &mut Decision, stored: schema::Decision) -> anyhow::Result<()> {
    let site = |schema::Mover { site, moved_by, own_value, rest_value, records, .. }| Mover {
        site: SiteId(site),
        moved_by,
        own_value,
        rest_value,
        records,
    };
    let region = |schema::Mover { region, moved_by, own_value, rest_value, records, .. }| RegionMover {
        region,
        moved_by,
        own_value,
        rest_value,
        records,
    };
    let limit = stored.above.map(Limit::Above).or(stored.below.map(Limit::Below));
    decision.limit = limit.map(|limit| OwnLimit { limit, recover_at: stored.recover_at });
    decision.compares_sites = stored.compares_sites;
    decision.movers = stored.movers.into_iter().map(site).collect();
    decision.regions = stored.regions.into_iter().map(region).collect();
    decision.moved_since = stored.moved_since.map(Tick);
    decision.earlier_sums = stored.earlier_sums.as_deref().map(postcard::from_bytes).transpose()?;
    Ok(())
}

impl From<&Mover> for schema::Mover {
    fn from(&Mover { site, moved_by, own_value, rest_value, records }: &Mover) -> Self {
        Self { site: site.0, region: String::new(), moved_by, own_value, rest_value, records }
    }
}

impl From<&RegionMover> for schema::Mover {
    fn from(mover: &RegionMover) -> Self {
        let RegionMover { region, moved_by, own_value, rest_value, records } = mover.clone();
        Self { site: 0, region, moved_by, own_value, rest_value, records }
    }
}
