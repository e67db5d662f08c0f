//! The traffic that every seed has, in which an entropy or a correlation crosses its limit a few times.

use super::Dice;
use crate::scenario::Options;
use crate::sim::Input;

const CONFIG: &str = include_str!("../../../../../scenarios/rules/faults.toml");
const STORY_RULES: [&str; 2] = ["origin-concentration", "latency-follows-size"];

pub fn traffic(dice: &mut Dice, options: &Options, is_quiet: bool) -> Input {
    // Very rarely, a small fleet's own noise drowns the story.
    let traffic = (0..10).find_map(|_| {
        let (story, config) = if is_quiet { quiet(dice) } else { (restless(dice), CONFIG.into()) };
        Input::new(&story, &config, options).ok()
    });
    traffic.expect("some story fits the fleet")
}

/// The text of a scenario in which one rule crosses a few times, and perhaps another hovers.
fn restless(dice: &mut Dice) -> String {
    let first = dice.within(0..2);
    let (rule, other) = (STORY_RULES[first], STORY_RULES[1 - first]);
    let (kind, mut phase, mut level) = (dice.within(0..4), 0.0, 0.0);
    let mut curve = Vec::new();
    while phase < 0.9 {
        let (calm, bad) = if kind == 0 { (0.0, 0.6) } else { (-1.0, 1.0) };
        phase += dice.within(0.08..0.25);
        let next = if curve.len() % 4 == 0 { bad } else { calm };
        level = if curve.is_empty() { calm } else { level };
        curve.push([phase, level]);
        (phase, level) = (phase + dice.pick(&[0.0, 0.0, 0.05, 0.2]), next);
        curve.push([phase, level]);
    }
    let hover = |rule| format!("[[steer]]\nrule = '{rule}'\ndepth = 0.01\nwobble = 1\ncurve = [[0, 0]]\n");
    let main = match kind {
        0 => format!("[[push]]\nrule = '{rule}'\nkind = 'surge'\ncurve = {curve:?}\n"),
        1 if dice.one_in(2) => hover(rule),
        _ => format!("[[steer]]\nrule = '{rule}'\ndepth = 0.1\ncurve = {curve:?}\n"),
    };
    let (gap, counting) = (dice.pick(&[0.02, 0.3, 0.3]), dice.pick(&[0, 1]));
    let second = if dice.one_in(5) { hover(other) } else { String::new() };
    format!("gap = {gap}\n[noise]\ncounting = {counting}\n{main}{second}")
}

/// The texts of a scenario in which one site is flooded now and then, and of its two rules.
fn quiet(dice: &mut Dice) -> (String, String) {
    let (rule, height, length) =
        (dice.pick(&STORY_RULES), dice.pick(&[0.5, 3.0]), dice.pick(&[0.03, 0.03, 0.1]));
    let starts = [dice.within(0.1..0.3), dice.within(0.6..0.8)];
    let curve =
        starts.map(|at| [[at, 0.0], [at, height], [at + length, height], [at + length, 0.0]]).concat();
    let noise = "{ site_rate = 0.01, site_mix = 0.01, shared_rate = 0, shared_mix = 0, counting = 0 }";
    let push = format!("{{ rule = '{rule}', kind = 'surge', curve = {curve:?} }}");
    let two_rules = CONFIG.rsplit_once("[[rule]]").expect("there are three").0;
    (format!("gap = 0.5\nnoise = {noise}\npush = [{push}]\n"), two_rules.into())
}
