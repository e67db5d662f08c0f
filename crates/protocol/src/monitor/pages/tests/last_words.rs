//! A key that a site was asked for, and had no records of, counts as a row of zeros and takes none.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use proptest::collection::{btree_map, btree_set};
use proptest::prelude::*;
use safezone_rules::{Rule, RuleSet};

use super::super::last_words::LastWords;
use crate::monitor::parts::rows::{KeyId, Rows};
use crate::monitor::parts::{LastWord, SiteSums};
use crate::{Gap, Gaps, SiteId, Tick};

fn rule() -> Rule {
    let fields = "fields = { key.type = 'string', x.type = 'number' }";
    let file = format!(
        "{fields}\n[[rule]]\nname = 'r'\nby = ['key']\nwindow = '1m'\nvalue = 'mean(x >= 1)'\nabove = 0.3"
    );
    RuleSet::parse(&file).unwrap().rules()[0].clone()
}

#[derive(Clone, Debug)]
struct Said {
    rows: BTreeMap<KeyId, [i128; 2]>,
    asked: BTreeSet<KeyId>,
    hole_ticks: u64,
    is_of_some_keys: bool,
    has_returned: bool,
}

fn said() -> impl Strategy<Value = Said> {
    let (rows, asked) = (btree_map(0..8_u64, [1..500_i128, 0..2], 0..5), btree_set(0..8_u64, 0..6));
    (rows, asked, prop::sample::select(&[0, 50, 900][..]), any::<[bool; 2]>()).prop_map(
        |(rows, asked, hole_ticks, [is_of_some_keys, has_returned])| Said {
            rows,
            asked,
            hole_ticks,
            is_of_some_keys,
            has_returned,
        },
    )
}

/// What is left of a site's words, one after the other.
fn last_of(all: &[Said], has_rows_of_zeros: bool) -> LastWord {
    let (rule, mut words) = (rule(), LastWords::default());
    for (said, tick) in all.iter().zip((10_000..).step_by(1_000).map(Tick)) {
        let asked = said.asked.iter().copied().collect();
        let sums = SiteSums::new(said.rows.clone().into_iter().collect(), asked, 2);
        let hole = Gap { from: tick - said.hole_ticks, through: tick, ..Gap::WHOLE };
        let word = LastWord {
            tick,
            sums: if has_rows_of_zeros { Rows::from_iter(sums.iter()).into() } else { sums },
            gaps: Gaps::from_iter((said.hole_ticks > 0).then_some(hole)),
            is_of_some_keys: said.is_of_some_keys,
            has_returned: said.has_returned,
            ..LastWord::default()
        };
        words.add(&rule, SiteId(0), word, tick);
    }
    words.of(SiteId(0)).unwrap().0.clone()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2_000))]

    #[test]
    fn a_word_is_filled_as_if_it_had_rows_of_zeros(all in prop::collection::vec(said(), 1..4)) {
        let [short, long] = [false, true].map(|has_rows_of_zeros| last_of(&all, has_rows_of_zeros));
        prop_assert_eq!(Vec::from_iter(short.sums.iter()), Vec::from_iter(long.sums.iter()));
        prop_assert_eq!((short.sums.len(), short.may_lack_keys), (long.sums.len(), long.may_lack_keys));
    }
}

#[test]
fn a_site_that_leaves_again_with_a_hole_takes_no_room_for_the_keys_that_it_lacks() {
    let (rule, mut words, asked) = (rule(), LastWords::default(), Arc::<[KeyId]>::from_iter(0..10_000));
    for tick in [10_000, 10_100].map(Tick) {
        let sums = SiteSums::new(Rows::from_iter([(7, [100, 1])]), asked.clone(), 2);
        let gaps = Gaps::from_iter([Gap { from: tick - 60, through: tick - 10, ..Gap::WHOLE }]);
        words.add(
            &rule,
            SiteId(0),
            LastWord { tick, sums, gaps, is_of_some_keys: true, ..LastWord::default() },
            tick,
        );
    }
    let sums = &words.of(SiteId(0)).unwrap().0.sums;
    assert_eq!((sums.get(8), sums.get(10_000), sums.rows().len()), (Some(&[0, 0][..]), None, 1));
    assert!(Arc::ptr_eq(sums.asked(), &asked));
}
