//! What share of a rule's input a source stands for.
//!
//! It is the greatest of its shares: of the records that count for the rule and of all records, in the rule's window and in the
//! last seconds. A server that has been well has none of a rule's errors, and may have all of them once its shipper is dead.

use std::collections::BTreeMap;

use safezone_rules::{Rule, RuleSet};

use super::weights::Rates;

/// Even an idle source may get traffic, so a tolerance of 0 waits for it.
const LEAST_SHARE: f64 = 1e-8;

/// A source's share of each rule's records, by the fingerprint of its sums.
pub(super) type Shares = BTreeMap<u64, f64>;

/// Whether a source brings records now. Each is weighed against those of its own standing and of the earlier ones.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Standing {
    Live,
    Lagging,
    /// Its traffic has gone to the others, so it makes none of their shares smaller.
    Leaving,
}

/// One source, as one rule sees it.
#[derive(Clone, Copy)]
pub(super) struct Feeder<'a> {
    pub rates: Rates,
    pub metrics: &'a [String],
    pub standing: Standing,
    /// Whether it is a scraper, and the rule is only for the site's log.
    pub is_ignored: bool,
}

/// The sources that are weighed among themselves.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Kind<'a> {
    /// Those that read no metric.
    Logs,
    /// Those that read any.
    Scrapers,
    Metric(&'a str),
}

impl<'a> Feeder<'a> {
    fn kinds(&self) -> impl Iterator<Item = Kind<'a>> + use<'a> {
        let broad = if self.metrics.is_empty() { Kind::Logs } else { Kind::Scrapers };
        self.metrics.iter().map(|it| Kind::Metric(it)).chain([broad])
    }
}

/// By [`Standing`].
type Totals = [Rates; 3];

/// The totals that one rule's shares are of.
///
/// A rule such as `errors_total / requests_total` needs each of its metrics, however few records one has. So the sources of
/// each kind that the rule reads are also weighed among themselves.
pub(super) struct Scale<'a> {
    of_all: Totals,
    by_kind: BTreeMap<Kind<'a>, Totals>,
    /// Whether the rule names the kinds that it reads, so that the others' records say nothing of it.
    names_kinds: bool,
}

impl<'a> Scale<'a> {
    pub fn new(rules: &RuleSet, rule: &Rule, feeders: impl Iterator<Item = Feeder<'a>>) -> Self {
        let (mut of_all, mut by_kind) = (Totals::default(), BTreeMap::<_, Totals>::new());
        for feeder in feeders.filter(|it| !it.is_ignored) {
            let place = feeder.standing as usize;
            let add = |totals: &mut Totals| totals[place] = totals[place] + feeder.rates;
            add(&mut of_all);
            feeder.kinds().for_each(|kind| add(by_kind.entry(kind).or_default()));
        }
        let is_named = |kind: &Kind| match *kind {
            Kind::Logs => rules.names_metric(rule, None),
            Kind::Scrapers => false,
            Kind::Metric(metric) => rules.names_metric(rule, Some(metric)),
        };
        let names_kinds = by_kind.keys().any(is_named);
        by_kind.retain(|kind, totals| match kind {
            _ if names_kinds => is_named(kind),
            Kind::Logs => true,
            Kind::Scrapers => totals.iter().any(|it| it.of_rule[0] > 0.0),
            Kind::Metric(_) => false,
        });
        Self { of_all, by_kind, names_kinds }
    }

    /// The totals that a source is a part of: its own rates, and those of the sources up to a standing.
    fn totals(&self, feeder: Feeder<'a>, among: Standing) -> (Rates, impl Iterator<Item = Rates>) {
        let own = if feeder.standing as usize > among as usize { feeder.rates } else { Rates::default() };
        let sum = move |totals: &Totals| totals[..=among as usize].iter().fold(own, |sum, it| sum + *it);
        let of_kinds = feeder.kinds().filter_map(|kind| self.by_kind.get(&kind));
        (sum(&self.of_all), of_kinds.chain((!self.names_kinds).then_some(&self.of_all)).map(sum))
    }

    /// Its share among the sources up to a standing. If those have had no records, each has an equal part.
    pub fn share(&self, feeder: Feeder<'a>, among: Standing) -> f64 {
        if feeder.is_ignored {
            return 0.0;
        }
        // A share of no records is NaN, which `max` passes over.
        let greater = |own: [f64; 2], total: [f64; 2]| (own[0] / total[0]).max(own[1] / total[1]);
        let (own, (of_all, of_kinds)) = (feeder.rates, self.totals(feeder, among));
        let of_kind = |total: Rates| {
            let shares = [
                greater(own.of_rule, total.of_rule).max(greater(own.all, total.all)),
                own.usual / total.usual,
            ];
            shares.into_iter().find(|it| !it.is_nan()).unwrap_or(1.0 / total.sources).max(LEAST_SHARE)
        };
        of_kinds.map(of_kind).fold(0.0, f64::max).max(greater(own.of_rule, of_all.of_rule))
    }

    /// Its share beside what the sources that stay usually bring, which an outage changes only slowly.
    pub fn share_of_those_that_stay(&self, feeder: Feeder<'a>) -> f64 {
        if feeder.is_ignored {
            return 0.0;
        }
        let (own, (_, of_kinds)) = (feeder.rates, self.totals(feeder, Standing::Lagging));
        let of_kind = |total: Rates| match total.usual > 0.0 {
            true => own.all[0] / ((total.usual - own.usual).max(0.0) + own.all[0]),
            false => 1.0 / total.sources,
        };
        of_kinds.map(|total| of_kind(total).max(LEAST_SHARE)).fold(0.0, f64::max)
    }
}
