//! An edit of one rule delays no key of another, even during a fault.

use crate::floods::{ERRORS, junk};
use crate::stage::{KEYED_CONFIG, Stage};

const KEYS: usize = 100;
const OTHER: &str = "[[rule]]\nname = 'other'\nby = ['customer']\nvalue = 'mean(status >= 500)'\n";

/// The keys fail from the tick that ends a tenth of a second after this one, which has just had a beat.
const FAILS_AT: u32 = 166;

/// How many tenths of a second the keys take to page. `fault` is called at each tenth.
fn tenths_to_page(edit_at: Option<u32>, fault: impl Fn(&mut Stage, u32)) -> u32 {
    let config = |limit: f64| format!("{KEYED_CONFIG}{ERRORS}{OTHER}above = {limit}\n");
    let mut stage = Stage::with_config(3, &config(0.9));
    let set_all = |stage: &mut Stage, errors: i128| {
        for (site, nth) in (0..3).flat_map(|site| (0..KEYS).map(move |nth| (site, nth))) {
            stage.set(site, &junk(nth, 30), [1_000, errors]);
        }
    };
    set_all(&mut stage, 0);
    for tenth in 1..FAILS_AT + 100 {
        stage.run(100);
        if tenth == FAILS_AT {
            set_all(&mut stage, 500);
        }
        if Some(tenth) == edit_at {
            stage.apply_rules(&config(0.8));
        }
        fault(&mut stage, tenth);
        let paged = stage.changes.iter().filter(|it| it.incident.is_some()).map(|it| &it.group);
        if std::collections::BTreeSet::from_iter(paged).len() == KEYS {
            return tenth - FAILS_AT - 1;
        }
    }
    panic!("the keys never page");
}

/// `fault` is also told when the edit comes, or would have.
fn assert_no_edit_delays_them(fault: impl Fn(&mut Stage, u32, u32)) {
    for edit_at in (FAILS_AT - 6..FAILS_AT + 18).step_by(2) {
        let [alone, edited] =
            [None, Some(edit_at)].map(|edit| tenths_to_page(edit, |stage, at| fault(stage, at, edit_at)));
        assert!(edited <= alone.min(30), "{edited} tenths after an edit at {edit_at}, and {alone} with none");
    }
}

#[test]
fn an_edit_of_another_rule_delays_no_key_while_a_site_is_missing() {
    assert_no_edit_delays_them(|stage, at, _| {
        if at == 30 {
            stage.stop(2);
        }
    });
}

#[test]
fn an_edit_of_another_rule_delays_no_key_between_a_restart_and_a_takeover() {
    assert_no_edit_delays_them(|stage, at, edit_at| {
        if at + 30 == edit_at {
            stage.restart(2);
        } else if at == edit_at + 6 {
            stage.dead = Some(0);
        }
    });
}
