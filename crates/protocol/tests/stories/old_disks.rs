//! A failing site comes back at once on an old copy of its disk, whose log has the same id and an empty window.

use safezone_protocol::{SiteId, Span};

use crate::incidents::{set_failing, told};
use crate::pages::configs;
use crate::stage::Stage;

/// Site 2 dies so many seconds after the start.
fn return_on_an_old_disk(config: &str, died: f64, has_new_leader: bool) -> Stage {
    let mut stage = Stage::with_config(1, config);
    (stage.keeps_marks, stage.span) = (true, Some(Span { first: 1, last: 5 }));
    stage.forgery = Some(|report| report.position = 5);
    set_failing(&mut stage, 2, true);
    if has_new_leader {
        stage.run_to(died - 1.0);
        stage.restore(stage.back_up());
    }
    stage.run_to(died);
    stage.cut_off.insert((2, 0));
    stage.run(100);
    stage.cut_off.clear();
    (stage.forgery, stage.span, stage.windows[2]) = (None, None, [0; 2]);
    stage.customers[2].clear();
    stage.restart_with(2, true);
    stage.run(5_000);
    stage
}

#[test]
fn an_old_disk_does_not_answer_for_a_tick_at_which_its_log_had_other_batches() {
    for config in ["window = '30s'", "window = '30s'\nfor = '10s'"].into_iter().flat_map(configs) {
        for (died, has_new_leader) in itertools::iproduct!([21.1, 21.4, 39.1, 39.4], [false, true]) {
            let stage = return_on_an_old_disk(&config, died, has_new_leader);
            let with_batches = Stage::tick_ending(1.0)..=Stage::tick_ending(died);
            let cuts = stage.changes.iter().filter_map(|change| Some(&change.status.decision()?.cut));
            for cut in cuts.filter(|cut| with_batches.contains(&cut.tick)) {
                let is_true = cut.inputs.iter().all(|it| it.site != SiteId(2) || it.span.is_some());
                assert!(is_true, "{cut:?} after a death at {died} under {config}");
            }
            assert!(!told(&stage).contains(&"resolved"), "after a death at {died} under {config}");
        }
    }
}
