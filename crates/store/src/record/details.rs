//! The stored form of what a decision has besides its cut, side, value and sums: its movers, and its key's own limit.

use safezone_protocol::{Decision, Mover, OtherMovers, RegionMover, SiteId, Tick};
use safezone_rules::table::{Limit, OwnLimit};

use super::schema;

/// Those alone. Most keys of a storm have none, and this then takes no bytes.
pub fn of(decision: &Decision) -> anyhow::Result<schema::Decision> {
    let limit = decision.limit.map(|own| own.limit);
    let site = |&Mover { site, moved_by, own_value, .. }| schema::Mover {
        site: site.0,
        region: String::new(),
        moved_by,
        own_value,
    };
    let region = |&RegionMover { ref region, moved_by, own_value, .. }| schema::Mover {
        site: 0,
        region: region.clone(),
        moved_by,
        own_value,
    };
    let sums = decision.movers.iter().map(|it| &it.sums).chain(decision.regions.iter().map(|it| &it.sums));
    let sums = Vec::from_iter(sums.flatten());
    Ok(schema::Decision {
        above: limit.filter(|it| matches!(it, Limit::Above(_))).map(Limit::threshold),
        below: limit.filter(|it| matches!(it, Limit::Below(_))).map(Limit::threshold),
        recover_at: decision.limit.and_then(|own| own.recover_at),
        compares_sites: decision.compares_sites,
        movers: decision.movers.iter().map(site).collect(),
        mover_sums: (!sums.is_empty()).then(|| postcard::to_stdvec(&sums)).transpose()?,
        other_movers: decision.other_movers.sites,
        other_movers_across: decision.other_movers.across,
        regions: decision.regions.iter().map(region).collect(),
        moved_since: decision.moved_since.map(|tick| tick.0),
        earlier_sums: decision.earlier_sums.as_ref().map(postcard::to_stdvec).transpose()?,
        ..schema::Decision::default()
    })
}

/// Gives a decision the stored ones in place of its own.
pub fn set(decision: &mut Decision, stored: schema::Decision) -> anyhow::Result<()> {
    let sums: Vec<i128> =
        stored.mover_sums.as_deref().map(postcard::from_bytes).transpose()?.unwrap_or_default();
    let dims = sums.len() / (stored.movers.len() + stored.regions.len()).max(1);
    let sums_of = |nth: usize| sums[nth * dims..][..dims].to_vec();
    let site = |(schema::Mover { site, moved_by, own_value, .. }, nth)| Mover {
        site: SiteId(site),
        moved_by,
        own_value,
        sums: sums_of(nth),
    };
    let region = |(schema::Mover { region, moved_by, own_value, .. }, nth)| RegionMover {
        region,
        moved_by,
        own_value,
        sums: sums_of(nth),
    };
    let limit = stored.above.map(Limit::Above).or(stored.below.map(Limit::Below));
    decision.limit = limit.map(|limit| OwnLimit { limit, recover_at: stored.recover_at });
    decision.compares_sites = stored.compares_sites;
    decision.movers = stored.movers.into_iter().zip(0..).map(site).collect();
    decision.other_movers = OtherMovers { sites: stored.other_movers, across: stored.other_movers_across };
    decision.regions = stored.regions.into_iter().zip(decision.movers.len()..).map(region).collect();
    decision.moved_since = stored.moved_since.map(Tick);
    decision.earlier_sums = stored.earlier_sums.as_deref().map(postcard::from_bytes).transpose()?;
    Ok(())
}
