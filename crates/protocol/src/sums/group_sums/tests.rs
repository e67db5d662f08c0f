use std::collections::BTreeMap;

use proptest::prelude::*;

use super::*;

/// Values of every width, and those at which one width ends.
fn value() -> impl Strategy<Value = i128> {
    let edge = (prop::sample::select(&[7, 15, 31, 63, 127][..]), -2..2_i128, any::<bool>());
    prop_oneof![
        6 => -3..4_i128,
        1 => edge.prop_map(|(bits, off, is_low)| (if is_low { -1_i128 } else { 1 } << bits).wrapping_add(off)),
    ]
}

proptest! {
    #[test]
    fn paged_integers_are_exact_at_every_width_and_a_clone_never_changes(
        steps in prop::collection::vec((prop::collection::vec((0..150_usize, value()), 0..40), 0..6000_usize), 1..12)
    ) {
        let (mut paged, mut plain, mut clones) = (PagedIntegers::default(), vec![0_i128; 1500], Vec::new());
        for (terms, len) in steps {
            let terms = terms.into_iter().map(|(index, more)| (10 * index, more));
            terms.clone().for_each(|(index, more)| plain[index] = plain[index].wrapping_add(more));
            paged.add_all(terms);
            clones.push((paged.clone(), plain.clone()));
            paged.truncate(len);
            plain.iter_mut().skip(len).for_each(|value| *value = 0);
        }
        for (paged, plain) in clones {
            prop_assert_eq!(Vec::from_iter((0..plain.len()).map(|index| paged.get(index))), plain);
        }
    }

    #[test]
    fn clones_of_a_dictionary_part_without_seeing_each_others_keys(
        steps in prop::collection::vec((0..3_usize, 0..4_u8, 0..600_usize, 1..300_usize), 1..16)
    ) {
        let names = Vec::from_iter((0..900).map(|key| "7".repeat(key % 3) + &"-".repeat(key / 3 % 3) + &"x".repeat(key / 9)));
        let mut all: [(Dictionary, BTreeMap<&[u8], usize>); 3] = Default::default();
        for (which, action, first, count) in steps {
            let keys = Vec::from_iter(names[first..][..count].iter().map(String::as_bytes));
            let (dictionary, plain) = &mut all[which];
            match action {
                0 => all[which] = all[(which + 1) % 3].clone(),
                1 => keys.iter().filter_map(|key| plain.remove(key)).for_each(|id| dictionary.remove(id)),
                _ => {
                    for (key, id) in keys.iter().zip(dictionary.intern_all(&keys)) {
                        prop_assert_eq!(*plain.entry(key).or_insert(id), id);
                    }
                }
            }
        }
        for (dictionary, plain) in all {
            let copy = Dictionary::of((0..dictionary.end()).map(|id| dictionary.key(id))).unwrap();
            prop_assert!(dictionary.keys() == plain.len() && dictionary.end() <= names.len());
            for key in names.iter().map(String::as_bytes) {
                prop_assert_eq!([dictionary.find(key), copy.find(key)], [plain.get(key).copied(); 2]);
            }
        }
    }

    #[test]
    fn the_slots_that_changed_are_just_those_that_read_differently(
        steps in prop::collection::vec(prop::collection::vec((0..8_usize, 0..4_u8, value()), 0..6), 1..10)
    ) {
        let (mut keys, mut present, mut sums): (GroupKeys, FixedBitSet, [PagedIntegers; 2]) = Default::default();
        let (mut tables, mut names) = (vec![GroupSums::default()], (0..).map(|name: u32| name.to_string()));
        for changes in steps {
            for (slot, action, value) in changes.into_iter().map(|(slot, action, value)| (slot * 90, action, value)) {
                present.grow(slot + 1);
                if action == 0 || keys.id(slot).is_none() {
                    // The next key takes both the slot and the id.
                    let mut dictionary = keys.dictionary().clone();
                    keys.id(slot).into_iter().for_each(|id| dictionary.remove(id));
                    keys.free(slot);
                    keys.set_dictionary(&dictionary);
                    keys.put(slot, names.next().unwrap().as_bytes());
                }
                present.set(slot, action != 1);
                sums[usize::from(action % 2)].add_all((action > 1).then_some((slot, value)).into_iter());
            }
            let table = GroupSums::new(keys.clone(), present.clone(), sums.clone());
            tables.push(GroupSums::from_rows(2, table.iter().map(|(_, key, sums)| (key.to_key(), sums))));
            tables.push(table);
        }
        let latest = tables.last().unwrap();
        for earlier in &tables {
            let changed = Vec::from_iter((0..720).filter(|&slot| latest.at(slot) != earlier.at(slot)));
            prop_assert_eq!([&latest.changed_since(earlier), &earlier.changed_since(latest)], [&changed; 2]);
        }
    }
}

#[test]
fn a_dictionary_with_a_key_twice_is_refused() {
    assert!(Dictionary::of([Some(&b"a"[..]), None, Some(b"a")].into_iter()).is_none());
}

#[test]
fn a_full_filter_has_all_of_its_keys_and_few_others() {
    let (mut filter, bits) = (KeyFilter::default(), |key: usize| KeyBits::of(&key.to_le_bytes()));
    (0..KeyFilter::CAPACITY).for_each(|key| _ = filter.insert(bits(key)));
    assert!((0..KeyFilter::CAPACITY).all(|key| filter.contains(bits(key))));
    assert!((KeyFilter::CAPACITY..).take(100_000).filter(|&key| filter.contains(bits(key))).count() < 50);
}
