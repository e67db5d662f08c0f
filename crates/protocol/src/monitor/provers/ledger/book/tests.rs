use std::collections::BTreeMap;
use std::sync::Mutex;

use proptest::collection::{btree_map, vec};
use proptest::prelude::*;

use super::shard::as_cell;
use super::*;
use crate::message::Share;
use crate::message::ledger::{KeyId, Rows};

const HASHING: Hashing = Hashing { secret: 0, bits: 2 };
const SITES: u32 = 7;

#[derive(Clone, Debug)]
enum Deed {
    State(Bucket, Statement),
    Strike,
    Count(Option<u32>),
}

fn deed() -> impl Strategy<Value = Deed> {
    let state = (0..2_u32).prop_flat_map(|bucket| {
        let first = *HASHING.ids(bucket).start();
        let key = || first..first + 3;
        // Large numbers are added up apart from the small.
        let floor = || prop_oneof![3 => -9..9_i64, 1 => any::<i32>().prop_map(i64::from), 1 => any::<i64>()];
        let sum = || prop_oneof![3 => floor().prop_map(i128::from), 1 => -1_i128 << 100..1 << 100];
        let statement = prop_oneof![
            (prop::option::of(key()), floor())
                .prop_map(|(key, floor)| Statement::Owes { key, floor: floor.min(0) }),
            (key(), floor()).prop_map(|(key, floor)| Statement::Lends { key, floor }),
            (key(), floor(), 0..9_u64).prop_map(|(key, floor, records)| Statement::Fires {
                key,
                floor,
                records
            }),
            btree_map(key(), [sum(), sum()], 0..3)
                .prop_map(|rows| Statement::Pushes(rows.into_iter().collect())),
        ];
        statement.prop_map(move |statement| Deed::State(bucket, statement))
    });
    prop_oneof![12 => state, 1 => Just(Deed::Strike), 5 => prop::option::weighted(0.7, 1..9_u32).prop_map(Deed::Count)]
}

/// The sites with floors, the shares given away and the unnamed debt. Then for each key its two sums, its floors, the
/// sites, floors and records of its firing, and whether it is pushed and lent for.
type Figures = ([i128; 3], BTreeMap<KeyId, [i128; 8]>);

fn figures_of(tally: &Tally) -> Figures {
    let keys = tally.keys.iter().map(|it| {
        let (sums, firing) = (&it.sums, it.firing);
        let [pushed, lent] = [it.has_rows, it.is_lent].map(i128::from);
        (
            it.id,
            [sums[0], sums[1], it.floors, firing.sites as i128, firing.floors, firing.records, pushed, lent],
        )
    });
    ([tally.with_floors as i128, tally.given_away.into(), tally.unnamed_debt], keys.collect())
}

fn add_up<'a>(statements: impl Iterator<Item = (u32, Option<&'a Statement>)>, largest_share: u32) -> Figures {
    let (mut whole, mut keys) = Figures::default();
    for (share, statement) in statements {
        whole[0] += i128::from(!matches!(statement, Some(Statement::Pushes(_))));
        whole[1] += if matches!(statement, Some(Statement::Pushes(rows)) if !rows.is_empty()) {
            0
        } else {
            share.into()
        };
        let mut add =
            |id, more: [i128; 8]| keys.entry(id).or_default().iter_mut().zip(more).for_each(|(a, b)| *a += b);
        match statement.cloned() {
            None | Some(Statement::Owes { floor: 0, .. }) => {}
            Some(Statement::Owes { key: None, floor }) => whole[2] += i128::from(floor),
            Some(Statement::Owes { key: Some(key), floor }) => add(key, [0, 0, floor.into(), 0, 0, 0, 0, 0]),
            Some(Statement::Lends { key, floor }) => add(key, [0, 0, floor.into(), 0, 0, 0, 0, 1]),
            Some(Statement::Fires { key, floor, records }) => {
                add(key, [0, 0, 0, 1, floor.into(), records.into(), 0, 0])
            }
            Some(Statement::Pushes(rows)) => {
                rows.iter(2).for_each(|(key, it)| add(key, [it[0], it[1], 0, 0, 0, 0, 1, 0]))
            }
        }
    }
    keys.values_mut().flat_map(|key| &mut key[6..]).for_each(|count| *count = count.signum());
    whole[1] = whole[1].min(whole[0] * i128::from(largest_share));
    (whole, keys)
}

proptest! {
    #[test]
    fn the_last_judgement_of_each_bucket_is_of_what_the_panel_states_now(deeds in vec((0..SITES, deed()), 0..120)) {
        let (mut book, mut largest_share) = (Book::new(HASHING, 2), 0);
        let (mut stated, mut shares, judged) = (BTreeMap::new(), BTreeMap::new(), Mutex::new(BTreeMap::new()));
        for (site, deed) in deeds.into_iter().map(|(site, deed)| (SiteId(site), deed)) {
            match deed {
                Deed::State(bucket, statement) => {
                    book.state(site, false, &[(bucket, statement.clone())]);
                    stated.insert((bucket, site), statement);
                }
                Deed::Strike => {
                    book.strike(&[site]);
                    stated.retain(|(_, other), _| *other != site);
                }
                Deed::Count(share) => {
                    book.count(site, share.map(|share| SiteRole { share: Share(share), pushes_all: false }));
                    shares.insert(site, share);largest_share = largest_share.max(share.unwrap_or(0));
                }
            }
            let note = |bucket, tally: &Tally| {
                judged.lock().unwrap().insert(bucket, figures_of(tally));
                Marks::default()
            };
            book.mark(book.judge(usize::MAX, note), |_, _, _| {});
            prop_assert!(!book.has_changed());
            for bucket in 0..2 {
                let panel = shares.iter().filter_map(|(site, share)| Some(((*share)?, stated.get(&(bucket, *site)))));
                let found = if book.entry(bucket).is_some() { judged.lock().unwrap()[&bucket].clone() } else { figures_of(&book.tally(bucket)) };
                prop_assert_eq!(found, add_up(panel, largest_share));
                let mut pushers = FixedBitSet::new();
                book.add_row_pushers(bucket, &mut pushers);
                prop_assert!(pushers.ones().eq(book.row_pushers(bucket).map(SiteId::index)));
                prop_assert_eq!(book.holder_count(bucket), book.cells(bucket).count());
                let cells = stated.iter().filter(|((other, _), it)| *other == bucket && as_cell(it).is_some());
                prop_assert!(book.cells(bucket).eq(cells.map(|((_, site), it)| (*site, it.clone()))));
            }
        }
    }
}

#[test]
fn a_bucket_that_nobody_speaks_of_any_more_gives_its_place_to_another() {
    let mut book = Book::new(Hashing { secret: 0, bits: 26 }, 2);
    for bucket in 0..4 {
        for floor in [-1, 0] {
            book.state(SiteId(0), false, &[(bucket, Statement::Owes { key: None, floor })]);
            book.tidy(usize::MAX);
        }
    }
    assert_eq!((book.entries().count(), book.buckets().count()), (1, 0));
}

#[test]
fn every_sum_of_a_long_row_is_added_up() {
    let mut book = Book::new(HASHING, 6);
    let row =
        |times: i128| [(0, Statement::Pushes(Rows::one(7, &[1, 2, 3, 4, 5, 1 << 70].map(|it| it * times))))];
    for (site, times) in [(0, 1), (1, 5), (1, 2)] {
        book.count(SiteId(site), Some(SiteRole { share: Share(0), pushes_all: false }));
        book.state(SiteId(site), false, &row(times));
    }
    assert_eq!(book.tally(0).keys[0].sums[..], [3, 6, 9, 12, 15, 3 << 70]);
}
