//! After an edit that sites cannot work out the past of, the earlier version of a rule decides for a while.

use std::sync::Arc;

use safezone_rules::{Batch, RuleSet};

const TWO: &str = "origin = { type = 'category', values = ['east', 'west'] }";
const THREE: &str = "origin = { type = 'category', values = ['east', 'west', 'images'] }";
const COARSE: &str = "a.type = 'number'\nb.type = 'number'\nc.type = 'number'";
const FINE: &str = "a = { type = 'number', decimals = 1 }\nb.type = 'number'\nc.type = 'number'";

fn file(fields: &str, rule: &str) -> Arc<RuleSet> {
    let other = "[[rule]]\nname = 'other'\nvalue = 'count()'\nabove = 1";
    let source = format!("window = '1m'\n[fields]\n{fields}\n[[rule]]\nname = 'r'\n{rule}\n{other}");
    Arc::new(RuleSet::parse(&source).unwrap())
}

fn mean(fields: &str, options: &str) -> Arc<RuleSet> {
    file(fields, &format!("value = 'mean(a + b + c)'\n{options}"))
}

fn switch(set: &RuleSet) -> Option<u64> {
    set.switches().map(|(_, tick)| tick).next()
}

fn fingerprints(set: &RuleSet) -> Vec<u64> {
    set.rules().iter().map(|rule| rule.fingerprint).collect()
}

#[test]
fn a_rule_waits_only_for_what_the_sites_cannot_work_out() {
    let (entropy, east) = ("value = 'entropy(origin)'", "value = 'mean(origin == \"east\")'");
    let keyed = "value = 'count()'\nby = ['origin']\nfor = '20s'";
    let cases = [
        ((TWO, entropy), (THREE, entropy), Some(630)),
        ((TWO, entropy), (THREE, "value = 'entropy(origin)'\nwindow = '30d'"), Some(6030)),
        (("", "value = 'count()'"), (TWO, east), Some(630)),
        ((TWO, keyed), (THREE, keyed), Some(930)),
        ((THREE, keyed), (TWO, keyed), Some(330)),
        ((THREE, entropy), (TWO, entropy), None),
        ((TWO, east), (THREE, east), None),
        ((TWO, east), (TWO, entropy), None),
        (("origin.type = 'string'", east), (TWO, entropy), None),
    ];
    for (old, new, expected) in cases {
        let [before, after] = [old, new].map(|(fields, rule)| file(fields, &format!("{rule}\nabove = 0.5")));
        assert_eq!(switch(&after.replacing(&before, 0)), expected, "{old:?} to {new:?}");
    }
}

#[test]
fn the_earlier_version_decides_and_sites_add_up_both() {
    let (old, new) = (mean(COARSE, "above = 1"), mean(FINE, "above = 2"));
    let deciding = new.replacing(&old, 0);
    assert_eq!((fingerprints(&deciding), deciding.file().source()), (fingerprints(&old), new.source()));

    let at_site = RuleSet::parse(deciding.source()).unwrap();
    assert_eq!(fingerprints(&at_site), [fingerprints(&old), fingerprints(&new)[..1].to_vec()].concat());
    assert_eq!(fingerprints(&at_site), fingerprints(deciding.with_incoming()));
    assert_eq!(at_site.digest(), deciding.digest());
    let batch = Batch { records: 1, columns: vec![vec![14], vec![1], vec![2], vec![3]], ..Batch::default() };
    let mut pane = vec![0; at_site.pane_keys().len()];
    at_site.accumulate(&batch, &mut pane);
    let sums = |rule: usize| Vec::from_iter(at_site.rules()[rule].pane_indexes.iter().map(|sum| pane[*sum]));
    assert_eq!((sums(0), sums(2)), (vec![1, 6], vec![1, 64]));

    assert_eq!(deciding.after_switches(|_| true).source(), new.source());
}

#[test]
fn a_second_edit_puts_the_switch_off_only_if_it_needs_other_sums_again() {
    let old = mean(COARSE, "above = 1");
    let running = mean(FINE, "above = 1").replacing(&old, 0);
    let finer = mean(&FINE.replace("= 1", "= 2"), "above = 1").replacing(&running, 100);
    assert_eq!((switch(&finer), fingerprints(&finer)), (Some(730), fingerprints(&old)));
    assert_eq!(switch(&mean(FINE, "above = 2").replacing(&running, 100)), Some(630));
    assert_eq!(old.replacing(&running, 100).source(), old.source());
    let renamed = Arc::new(RuleSet::parse(&running.file().source().replace("'r'", "'s'")).unwrap());
    assert_eq!(switch(&renamed.replacing(&running, 100)), None);
}

#[test]
fn earlier_versions_that_are_damaged_are_refused_and_those_in_an_applied_file_are_dropped() {
    let running = mean(FINE, "above = 1").replacing(&mean(COARSE, "above = 1"), 0);
    let error = RuleSet::parse(&running.source().replace("r = 630", "r = 'soon'")).unwrap_err();
    assert!(error.to_string().contains("the earlier versions of the rules cannot be read"), "{error}");
    assert_eq!(running.replacing(running.file(), 100).source(), running.file().source());
}
