//! What the statements about one bucket prove, over the sites of a round. docs/internals/groups.md gives the argument.

use safezone_zones::{Condition, KeyZones};
use smallvec::{SmallVec, smallvec};

use crate::message::Share;
use crate::message::ledger::KeyId;
use crate::message::ledger::own_limits::OwnLimits;

/// A key is brittle if its proof has less than so many times its noise to spare.
const BRITTLE_NOISES: f64 = 2.0;

/// The statements about one bucket, added up.
#[derive(Clone, Debug)]
pub(crate) struct Tally {
    /// The keys whose ids some site gives. There is seldom more than one.
    pub keys: SmallVec<[KeyTally; 1]>,
    /// The debts that have no id. They count against every key, known or not.
    pub unnamed_debt: i128,
    /// Whether some site pushes it, although it does not push every key.
    pub has_pushers: bool,
    /// How many sites do not push the bucket.
    pub(super) with_floors: usize,
    /// No less than the shares of those sites, which the leader cannot count on. More is safe, since a margin with no
    /// records is never negative.
    pub(super) given_away: u64,
    pub(super) dims: usize,
}

/// The statements about one key, added up.
#[derive(Clone, Debug)]
pub(crate) struct KeyTally {
    pub id: KeyId,
    /// What is pushed.
    pub sums: SmallVec<[i128; 2]>,
    pub has_rows: bool,
    /// Its debts and lent floors.
    pub floors: i128,
    pub is_lent: bool,
    pub firing: FiringTally,
}

/// The statements that one key fires, added up.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct FiringTally {
    pub sites: usize,
    pub floors: i128,
    pub records: i128,
}

/// What is known of the keys of one bucket.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Proof {
    /// Every site pushes them.
    Exact,
    /// None is across.
    Calm,
    /// There is just this one, and it is across.
    Firing(KeyId),
    Open,
}

impl Tally {
    /// The part of a limit on a total that goes with the pushed sums. The seats keep the sites' shares below the whole.
    pub fn share(&self) -> f64 {
        1.0 - self.given_away as f64 / Share::WHOLE
    }

    /// Whether every site pushes the bucket.
    pub fn is_exact(&self) -> bool {
        self.with_floors == 0
    }

    /// Whether no key is across in other `zones`, in which only the sites that push it have a debt.
    pub fn is_calm_by_pushes(&self, zones: Option<&KeyZones>) -> bool {
        self.keys.iter().filter(|key| key.has_rows).all(|key| {
            zones.is_some_and(|zones| {
                let share = if zones.needs_witness() { 1.0 } else { self.share() };
                covers(zones.tilted(share, &key.sums), zones.slack().into())
                    || covers(zones.calm(share, &key.sums), 0)
            })
        })
    }

    pub fn proof(&self, condition: &Condition, zones: Option<&KeyZones>, own: &OwnLimits) -> Proof {
        let Some(zones) = zones.filter(|_| !self.is_exact()) else {
            return if self.is_exact() { Proof::Exact } else { Proof::Open };
        };
        let share = if zones.needs_witness() { 1.0 } else { self.share() };
        if let [KeyTally { id, sums, firing, .. }] = &self.keys[..]
            && firing.sites == self.with_floors
            && let Some(zones) = own.zones_of(*id, zones)
            && covers(zones.firing(1.0, sums), firing.floors - 1)
            && condition.count(sums).saturating_add(firing.records) >= zones.least_records().into()
        {
            return Proof::Firing(*id);
        }
        let is_calm =
            |key: &KeyTally| own.zones_of(key.id, zones).is_some_and(|zones| self.is_calm(key, zones, 0));
        let are_others_calm = self.unnamed_debt == 0 || {
            let no_sums: SmallVec<[i128; 2]> = smallvec![0; self.dims];
            covers(zones.tilted(share, &no_sums), self.unnamed_debt + i128::from(zones.slack()))
        };
        if are_others_calm && self.keys.iter().all(is_calm) { Proof::Calm } else { Proof::Open }
    }

    /// Whether chance alone could soon open a key that is calm. It only guides the policy.
    #[expect(clippy::cast_possible_truncation, reason = "it saturates")]
    pub fn is_brittle(&self, key: &KeyTally, zones: &KeyZones) -> bool {
        let debts = -(key.floors + self.unnamed_debt).min(0) as f64;
        let noise = (zones.noise(&key.sums).powi(2) + debts).sqrt();
        !self.is_calm(key, zones, (BRITTLE_NOISES * noise) as i128)
    }

    /// Whether a key is proved not to be across, with so many units to spare.
    fn is_calm(&self, key: &KeyTally, zones: &KeyZones, spare: i128) -> bool {
        let share = if zones.needs_witness() { 1.0 } else { self.share() };
        let floors = (key.floors + self.unnamed_debt).saturating_sub(spare);
        key.firing.sites == 0
            && ((!key.is_lent && covers(zones.tilted(share, &key.sums), floors + i128::from(zones.slack())))
                || covers(zones.calm(share, &key.sums), floors))
    }
}

/// Whether a margin and some floors add up to 0 or more, with no rounding.
#[expect(clippy::cast_possible_truncation, reason = "it is whole, and saturates")]
fn covers(margin: f64, floors: i128) -> bool {
    !margin.is_nan() && (margin.floor() as i128).saturating_add(floors) >= 0
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use safezone_rules::RuleSet;
    use safezone_zones::Side;

    use super::super::Book;
    use super::super::panel::SiteRole;
    use super::*;
    use crate::SiteId;
    use crate::message::ledger::{Hashing, Mode, Statement};

    const RULES: &str = "fields = { key.type = 'string', x.type = 'number' }
        rule = [
            { name = 'ratio', by = ['key'], value = 'mean(x >= 1)', above = 0.1, min_records = 100 },
            { name = 'total', by = ['key'], value = 'sum(x >= 1)', above = 12 },
        ]";
    const SHARE: Share = Share(1 << 29);

    /// What an honest site may state of a bucket with two keys. `choice` picks among those.
    fn statement(zones: &KeyZones, sums: [Vec<i128>; 2], choice: u8) -> Statement {
        let share = SHARE.fraction();
        let debts =
            sums.each_ref().map(|sums| Mode::Owe.floor_under(zones.tilted(share, sums)).unwrap().min(0));
        let is_alone = sums[1].iter().all(|sum| *sum == 0);
        match choice {
            0 if debts[1] == 0 => Statement::Owes { key: Some(0), floor: debts[0] },
            1 if debts[1] == 0 => Statement::Lends {
                key: 0,
                floor: Mode::LendClosely.floor_under(zones.calm(share, &sums[0])).unwrap(),
            },
            2 if is_alone => {
                let floor = Mode::FireClosely.floor_under(zones.firing(0.0, &sums[0])).unwrap();
                Statement::Fires { key: 0, floor, records: u64::try_from(sums[0][0]).unwrap() }
            }
            3 => Statement::Pushes((0..).zip(sums).filter(|(_, sums)| sums[0] > 0).collect()),
            _ => Statement::Owes { key: None, floor: debts[0].min(debts[1]) },
        }
    }

    #[test]
    fn a_site_that_pushes_no_rows_gives_its_share_back() {
        let rules = RuleSet::parse(RULES).unwrap();
        let condition = &rules.rules()[1].condition;
        let mut book = Book::new(Hashing { secret: 0, bits: 26 }, condition.dims());
        let bare = std::iter::repeat_n(Statement::Pushes(Default::default()), 3);
        for (site, statement) in (0..).map(SiteId).zip(bare.chain([Statement::Lends { key: 0, floor: -10 }]))
        {
            book.count(site, Some(SiteRole { share: SHARE, pushes_all: false }));
            book.state(site, false, &[(0, statement)]);
        }
        let proof =
            book.tally(0).proof(condition, condition.key_zones().as_ref(), &OwnLimits::new(condition));
        assert_eq!(proof, Proof::Calm);
    }

    #[test]
    fn a_small_key_is_brittle_before_its_debts_pass_the_slack() {
        let rules = RuleSet::parse(&RULES.replace("above = 0.1", "above = 0.3")).unwrap();
        let condition = &rules.rules()[0].condition;
        let zones = condition.key_zones().unwrap();
        let with_debtors = |sites| {
            let mut book = Book::new(Hashing { secret: 0, bits: 26 }, condition.dims());
            for site in (0..sites).map(SiteId) {
                book.count(site, Some(SiteRole { share: Share(0), pushes_all: false }));
                book.state(site, false, &[(0, Statement::Owes { key: Some(0), floor: -1 })]);
            }
            let tally = book.tally(0);
            let proof = tally.proof(condition, Some(&zones), &OwnLimits::new(condition));
            (proof, tally.is_brittle(&tally.keys[0], &zones))
        };
        assert_eq!(zones.slack(), 10);
        assert_eq!(
            [3, 7, 10, 11].map(with_debtors),
            [(Proof::Calm, false), (Proof::Calm, true), (Proof::Calm, true), (Proof::Open, true)]
        );
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]

        #[test]
        fn a_proof_is_true_of_the_sums_behind_the_statements(
            rule in 0..2_usize,
            sites in vec(([(0..200_i128, 0..20_i128), (-200..200_i128, 0..20_i128)], 0..5_u8), 1..4),
        ) {
            let rules = RuleSet::parse(RULES).unwrap();
            let condition = &rules.rules()[rule].condition;
            let (zones, dims) = (condition.key_zones().unwrap(), condition.dims());
            let (mut book, mut totals) = (Book::new(Hashing { secret: 0, bits: 26 }, dims), [(); 2].map(|()| vec![0; dims]));
            for (site, (keys, choice)) in (0..).map(SiteId).zip(sites) {
                let sums = keys.map(|(all, bad)| [all.max(0), bad.min(all.max(0))][..dims].to_vec());
                for (total, sums) in totals.iter_mut().zip(&sums) {
                    *total = crate::sums::add_up(dims, [&total[..], sums]);
                }
                book.count(site, Some(SiteRole { share: SHARE, pushes_all: false }));
                book.state(site, false, &[(0, statement(&zones, sums, choice))]);
            }
            let is_across = totals.each_ref().map(|sums| condition.judge(sums).side() == Some(Side::Across));
            let tally = book.tally(0);
            match tally.proof(condition, Some(&zones), &OwnLimits::new(condition)) {
                Proof::Calm => prop_assert_eq!(is_across, [false, false]),
                Proof::Firing(key) => prop_assert_eq!((key, is_across), (0, [true, false])),
                Proof::Exact => prop_assert!(tally.keys.iter().all(|key| key.sums[..] == totals[usize::from(key.id > 0)])),
                Proof::Open => {}
            }
        }
    }
}
