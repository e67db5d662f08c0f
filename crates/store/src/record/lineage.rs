//! A store's lineage and its generation, to and from their messages.

use prost::Message;
use safezone_protocol::{Edition, Epoch, FleetId, Generation, Lineage, Origin, Review, SiteId, Tick};

use super::{judged_without, schema};

#[derive(Clone, PartialEq, Message)]
pub struct StoredGeneration {
    #[prost(fixed64, tag = "1")]
    fleet_id: u64,
    #[prost(uint64, tag = "2")]
    began_epoch: u64,
    #[prost(bool, tag = "3")]
    is_restore: bool,
    #[prost(bool, tag = "4")]
    is_fork: bool,
    #[prost(bool, tag = "5")]
    is_under_review: bool,
    #[prost(fixed64, repeated, tag = "6")]
    judged: Vec<u64>,
}

#[derive(Clone, PartialEq, Message)]
pub struct FieldNames {
    #[prost(string, repeated, tag = "1")]
    names: Vec<String>,
}

impl From<&Generation> for StoredGeneration {
    fn from(generation @ Generation { fleet, began, review, .. }: &Generation) -> Self {
        let judged = match review {
            Review::Done => None,
            Review::Pending(judged) => Some(judged),
        };
        Self {
            fleet_id: fleet.0,
            began_epoch: began.0,
            is_restore: generation.is_restore(),
            is_fork: generation.is_of_a_fork(),
            is_under_review: judged.is_some(),
            judged: judged.into_iter().flatten().copied().collect(),
        }
    }
}

impl From<StoredGeneration> for Generation {
    fn from(stored: StoredGeneration) -> Self {
        let origin = match (stored.is_restore, stored.is_fork) {
            (true, true) => Origin::RestoredFork,
            (true, false) => Origin::Restore,
            (false, true) => Origin::Fork,
            (false, false) => Origin::Seed,
        };
        let review = if stored.is_under_review {
            Review::Pending(stored.judged.into_iter().collect())
        } else {
            Review::Done
        };
        Self { fleet: FleetId(stored.fleet_id), began: Epoch(stored.began_epoch), origin, review }
    }
}

impl From<&Lineage> for schema::Lineage {
    fn from(
        Lineage {
            generation,
            editions,
            reading_edits,
            known_before,
            lost,
            maintenance,
            skipped,
            watermarks,
            waits_through,
            judged_without,
            pairs,
        }: &Lineage,
    ) -> Self {
        let epochs = skipped.iter().map(|it| schema::Epochs { from: it.start.0, until: it.end.0 });
        let edition = |it: &Edition| schema::Edition {
            since_tick: it.since.0,
            digest: it.digest,
            members: it.members,
            labels: it.labels,
        };
        Self {
            generation: Some(generation.into()),
            editions: editions.iter().map(edition).collect(),
            reading_edit_ticks: reading_edits.iter().map(|(tick, _)| tick.0).collect(),
            reading_edit_fields: reading_edits
                .iter()
                .map(|(_, it)| FieldNames { names: it.clone() })
                .collect(),
            known_before_tick: known_before.0,
            lost: lost.map(|(_, lost)| edition(&lost)),
            lost_site: lost.map_or(0, |(site, _)| site.0),
            has_unknown_past: false,
            maintenance_from_tick: maintenance.start.0,
            maintenance_until_tick: maintenance.end.0,
            skipped_epochs: epochs.collect(),
            recalled: Vec::new(),
            judged_without: judged_without::to_lists(judged_without),
            pairs: pairs.iter().map(Into::into).collect(),
            watermarks: watermarks.iter().map(|(scope, tick)| (*scope, tick.0)).collect(),
            waits_through: waits_through.iter().map(|(scope, tick)| (*scope, tick.0)).collect(),
        }
    }
}

impl From<schema::Lineage> for Lineage {
    fn from(stored: schema::Lineage) -> Self {
        let is_under_review = stored.has_unknown_past || !stored.recalled.is_empty();
        let review = if is_under_review { Review::Pending([].into()) } else { Review::Done };
        let edition = |it: schema::Edition| Edition {
            since: Tick(it.since_tick),
            digest: it.digest,
            members: it.members,
            labels: it.labels,
        };
        let fields =
            stored.reading_edit_fields.into_iter().map(|it| it.names).chain(std::iter::repeat(Vec::new()));
        Self {
            generation: stored.generation.map_or(Generation { review, ..Generation::default() }, Into::into),
            editions: stored.editions.into_iter().map(edition).collect(),
            reading_edits: stored.reading_edit_ticks.into_iter().map(Tick).zip(fields).collect(),
            pairs: std::sync::Arc::new(stored.pairs.into_iter().map(Into::into).collect()),
            judged_without: judged_without::from_lists(stored.judged_without),
            known_before: Tick(stored.known_before_tick),
            lost: stored.lost.map(|lost| (SiteId(stored.lost_site), edition(lost))),
            maintenance: Tick(stored.maintenance_from_tick)..Tick(stored.maintenance_until_tick),
            watermarks: stored.watermarks.into_iter().map(|(scope, tick)| (scope, Tick(tick))).collect(),
            waits_through: stored
                .waits_through
                .into_iter()
                .map(|(scope, tick)| (scope, Tick(tick)))
                .collect(),
            skipped: stored.skipped_epochs.iter().map(|it| Epoch(it.from)..Epoch(it.until)).collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lineage_comes_back_as_it_was_stored() {
        let reviews = [Review::Done, Review::Pending([].into()), Review::Pending([3, 5].into())];
        let origins = [Origin::Seed, Origin::Restore, Origin::Fork, Origin::RestoredFork];
        for (origin, review) in origins.into_iter().zip(reviews.into_iter().cycle()) {
            let generation = Generation { fleet: FleetId(7), began: Epoch(20), origin, review };
            let skipped = vec![Epoch(3)..Epoch(7), Epoch(9)..Epoch(20)];
            let lineage = Lineage { generation, skipped, ..Lineage::default() };
            assert_eq!(Lineage::from(schema::Lineage::from(&lineage)), lineage);
        }
    }
}
