//! Pages beside a source that always trails, and beside a metric that is new to its site.

use safezone_protocol::{Caveat, Gap, Gaps};

use crate::absences::{set_totals, staged, totals};
use crate::incidents::told;
use crate::stage::Stage;

/// Site 0 has all the traffic, and its log is flushed every 20 s from `first` on. Its gap begins with that flush.
fn flush(stage: &mut Stage, first: f64, window_s: i128, each_second: impl Fn(i128) -> i128, seconds: i128) {
    for tick in 0..10 * seconds {
        let (now, flushed) = (tick / 10, tick / 200 * 20);
        set_totals(stage, [(now - window_s..flushed).map(&each_second).sum(), 0, 0]);
        let through = Stage::tick_ending(first) + u64::try_from(tick).unwrap() + 1;
        let from = Stage::tick_ending(first).max(through - 200);
        stage.gaps[0] = Gaps::from_iter([Gap { from, through, ..Gap::WHOLE }]);
        stage.run(100);
    }
}

#[test]
fn a_log_that_is_flushed_less_often_than_its_window_pages_no_low_total_after_its_first_flush() {
    for config in totals("below = 10") {
        let mut stage = staged(&config, [80, 0, 0]);
        set_totals(&mut stage, [0; 3]);
        stage.run_to(50.0);
        flush(&mut stage, 50.0, 10, |_| 8, 200);
        assert_eq!(told(&stage), ["firing", "resolved"], "{config}");
    }
}

#[test]
fn a_true_fall_in_a_buffered_log_pages_however_high_the_traffic_was_at_its_first_flush() {
    for config in totals("below = 100") {
        for (later, pages) in [(3, &[][..]), (1, &["firing"])] {
            let mut stage = staged(&config.replace("'10s'", "'1m'"), [6_000, 0, 0]);
            flush(&mut stage, 30.0, 60, |second| if second < 40 { 100 } else { later }, 240);
            assert_eq!(told(&stage), pages, "{later} {config}");
        }
    }
}

/// At 30 s some sites say that they have only just begun to read the metric `some`. Each site has 1,000 records of another, and
/// its records of `some` go from one number to another. The stage keeps two sums, so any third one is 0.
fn with_a_new_metric(value: &str, sites: &[usize], before: i128, after: [i128; 3]) -> Stage {
    let value = value.replace("SOME", "sum(__name__ == 'some')");
    let rule = format!("name = 'r'\nvalue = \"{value}\"\nwindow = '10m'\nabove = 0.05");
    let fields = "fields = { __name__.type = 'string', nan = { type = 'number', default = 0 } }";
    let mut stage = Stage::with_config(1, &format!("{fields}\n[[rule]]\n{rule}"));
    stage.windows = [[before + 1_000, before]; 3];
    stage.run_to(30.0);
    let gaps = Gaps::up_to(Caveat::lacks_metric("some"), Stage::tick_ending(30.0));
    sites.iter().for_each(|site| stage.gaps[*site] = gaps.clone());
    stage.run(2_000);
    stage.changes.clear();
    stage.windows = after.map(|some| [some + 1_000, some]);
    stage.run_to(400.0);
    stage
}

#[test]
fn a_ratio_pages_beside_a_newly_read_metric_only_if_it_is_across_whatever_that_metrics_past_was() {
    let successes = |sites, after| with_a_new_metric("1 - SOME / (count() - SOME)", sites, 1_000, after);
    assert_eq!(told(&successes(&[0], [500, 1_000, 1_000])), [""; 0]);
    assert_eq!(told(&successes(&[0], [500, 800, 1_000])), ["firing"]);
    for divisor in ["__name__ == 'all'", "__name__ == 'some' and nan == 1"] {
        let errors = with_a_new_metric(&format!("SOME / (sum({divisor}) + 3000)"), &[0, 1, 2], 0, [500; 3]);
        assert_eq!(told(&errors), ["firing"], "{divisor}");
    }

    let mut stage = successes(&[0, 1, 2], [500; 3]);
    stage.run_to(630.0);
    assert_eq!(told(&stage), [""; 0]);
    stage.gaps = Default::default();
    stage.run(3_000);
    assert_eq!(told(&stage), ["firing"]);
}
