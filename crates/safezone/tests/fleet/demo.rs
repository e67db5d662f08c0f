//! The demo, as a newcomer runs it.

use crate::harness::safezone;

#[test]
fn the_demo_tells_its_whole_story_and_is_never_silent_for_long() {
    let story = safezone(&["demo"]);
    let scenes = [
        "FIRING    customer-errors for acme",
        "in europe",
        "site-6 is killed",
        "UNCERTAIN customer-errors for acme",
        "FIRING    customer-errors for acme",
        "SAFE      customer-errors for acme",
        "The calm at the end",
        "The whole story",
    ];
    scenes.iter().fold(&story[..], |rest, scene| {
        rest.split_once(scene).unwrap_or_else(|| panic!("{scene:?} is not in its place in:\n{story}")).1
    });
    let seconds: Vec<f64> =
        story.lines().filter_map(|line| line.split_once(" s  ")?.0.trim().parse().ok()).collect();
    assert!(seconds.windows(2).all(|pair| pair[1] - pair[0] < 8.0), "{story}");
}
