//! A script makes one edit after another, each as soon as the last is stored.

use safezone_protocol::Status;
use safezone_protocol::store::Maintenance;

use crate::stage::{SKEWED, Stage};

fn versions(stage: &Stage) -> u64 {
    let stored = stage.back_up();
    stored.rules.version + stored.fleet.version
}

#[test]
fn a_crossing_fires_in_time_while_edits_come_without_a_pause() {
    let edits: [fn(&mut Stage); 2] = [
        |stage| stage.apply_rules(&format!("{}\n#", stage.rules().source())),
        |stage| {
            let leave = Maintenance { until_unix_ms: u64::MAX - versions(stage), reason: String::new() };
            stage.edit_fleet(|fleet| fleet.sites[2].maintenance = Some(leave));
        },
    ];
    for edit in edits {
        for mut stage in [Stage::new(1), Stage::keyed(1, "value = 'mean(status >= 500)'\nabove = 0.05")] {
            stage.run(5_000);
            let (mut edited, mut transcript) = (0, String::new());
            for step in 0..500 {
                if std::mem::replace(&mut edited, versions(&stage)) < versions(&stage) {
                    edit(&mut stage);
                }
                if step == 200 {
                    stage.windows[1] = SKEWED;
                    stage.set(1, "acme", [1_000, 900]);
                }
                transcript += &stage.run(10);
            }
            let fires = stage.changes.iter().any(|change| matches!(change.status, Status::Firing(_)));
            assert!(fires && !stage.was_uncertain_since(5.0) && edited > 6, "{edited} edits\n{transcript}");
        }
    }
}
