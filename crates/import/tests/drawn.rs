//! Drawn alerts over drawn series, in promtool and through `scrape`'s own code. `IMPORT_SEEDS=A..B` draws others.
//!
//! Series come, go, stand still and reset. A rate changes only between the windows that are judged, since Prometheus
//! estimates where a rule is exact.
#![expect(clippy::unwrap_used, reason = "these are tests")]

use std::collections::BTreeMap;
use std::process::Command;

use rand::prelude::*;
use safezone_backtest::cases::Cases;
use safezone_connectors::scrape::{Counters, Cutting, read};
use safezone_rules::RuleSet;
use serde_json::{Value, json};

/// They are 10 s apart, and the alert is judged at the last.
const READINGS: usize = 26;
/// The labels `c` and `a` of each series.
const SERIES: [[&str; 2]; 5] = [["p", ""], ["p", "x"], ["q", "x"], ["q", "y"], ["", ""]];

/// What an alert keeps of its series' labels.
#[derive(Clone, Copy, PartialEq)]
enum Kept {
    Nothing,
    ByC,
    WithoutA,
    All,
}

impl Kept {
    fn groups(self) -> Vec<[&'static str; 2]> {
        let mut groups = Vec::from(SERIES.map(|[c, a]| match self {
            Self::Nothing => ["", ""],
            Self::ByC | Self::WithoutA => [c, ""],
            Self::All => [c, a],
        }));
        groups.dedup();
        groups
    }

    /// A group as a failed case names it.
    fn name(self, [c, a]: [&str; 2]) -> String {
        let labels = [("a", a), ("c", c)].into_iter().filter(|(_, value)| !value.is_empty());
        let series = Vec::from_iter(labels.map(|(name, value)| format!("{name}={value:?}"))).join(", ");
        match self {
            Self::Nothing => String::new(),
            Self::ByC => format!("{:?}", if c.is_empty() { "(none)" } else { c }),
            Self::WithoutA | Self::All => format!("{:?}", format!("{{{series}}}")),
        }
    }
}

/// Each series' value at each reading.
type Samples = BTreeMap<String, [Option<f64>; READINGS]>;

/// Draws an alert. A sum between `«` and `»` may count as 0 while it has no series, as the guide says.
struct Alert<'a> {
    random: &'a mut StdRng,
    kept: Kept,
    /// The sums that have been drawn, each of which could be a recording rule.
    sums: Vec<String>,
    /// The quotients that are recording rules of one name, and differ in a label.
    parts: Vec<String>,
}

impl Alert<'_> {
    fn any<T: Clone>(&mut self, choices: &[T]) -> T {
        choices.choose(self.random).unwrap().clone()
    }

    fn matcher(&mut self) -> &'static str {
        self.any(&[
            "", "", "", "", "a='x'", "a!='x'", "a=''", "a!=''", "a=~'x|'", "a=~'.+'", "a!~'y'", "a!~'.*'",
            "c!='p'",
        ])
    }

    fn sum(&mut self, inner: &str) -> String {
        let sum = match self.kept {
            Kept::Nothing => format!("sum({inner})"),
            Kept::ByC => format!("sum by (c) ({inner})"),
            Kept::WithoutA => format!("sum without (a, le, part, nth) ({inner})"),
            Kept::All if inner.contains("le=") => format!("sum without (le) ({inner})"),
            Kept::All => format!("({inner})"),
        };
        self.sums.push(sum.clone());
        sum
    }

    fn total(&mut self, may_be_zero: bool) -> String {
        let series = self.any(&[
            "r{",
            "r{",
            "r{",
            "r{",
            "e{",
            "e{",
            "h_count{",
            "h_sum{",
            "g_count{",
            "g_bucket{le='0.5',",
            "g_bucket{le=~'1([.]0)?',",
        ]);
        let (function, window) = (self.any(&["rate", "rate", "increase"]), self.any(&["1m", "1m", "30s"]));
        let (matcher, offset) = (self.matcher(), self.any(&["", "", "", " offset 2m"]));
        let sum = self.sum(&format!("{function}({series}{matcher}}}[{window}]{offset})"));
        match may_be_zero && offset.is_empty() {
            _ if self.kept == Kept::Nothing && self.random.random_ratio(1, 8) => {
                format!("({sum} or vector(0))")
            }
            true => format!("«{sum}»"),
            false => sum,
        }
    }

    fn comparison(&mut self) -> String {
        let [a, b, c, d] = [true, true, false, false].map(|may_be_zero| self.total(may_be_zero));
        let [errors, all, time, timed] =
            ["r{a='x'}", "r", "g_sum", "g_count"].map(|series| self.sum(&format!("rate({series}[1m])")));
        let value = self.any(&[
            a.clone(),
            format!("{a} / {c}"),
            format!("100 * {a} / {c}"),
            format!("1 - {a} / {c}"),
            format!("{a} / ({c} + {d})"),
            format!("({a} - {b}) / {c}"),
            format!("{a} / clamp_min({c}, 1)"),
            format!("{a} / ({c} > 0.0171)"),
            format!("abs({a} - {b})"),
            format!("ln({a})"),
            format!("exp(-{a})"),
            format!("{a} ^ 2"),
            format!("clamp_max(sqrt({a}), 3)"),
            format!("«{errors}» / {all}"),
            format!("1e7 * «{time}» / {timed}"),
        ]);
        // No value is near any of these limits, where rounding would decide.
        let (operator, limit) = (self.operator(), self.any(&[0.05171, 0.53171, 0.97133, 4.31171, 217.131]));
        match self.random.random_range(0..10) {
            0 if !a.contains("_sum") => format!("{a} {} 0", self.any(&["==", "!="])),
            2 if self.parts.is_empty() && self.kept != Kept::All => {
                let [reads, writes] = ["r", "e"].map(|metric| {
                    let [part, all] =
                        ["a='x'", ""].map(|it| self.sum(&format!("rate({metric}{{{it}}}[1m])")));
                    format!("«{part}» / {all}")
                });
                self.parts = vec![reads, writes];
                format!("sum without (part) (PARTS) {operator} {limit}")
            }
            1 => {
                let is_measured = a.contains("offset") && !c.contains("offset");
                let c = if is_measured { format!("«{c}»") } else { c };
                format!("{a} {} {limit} * {c}", self.any(&["<", ">"]))
            }
            _ => format!("{value} {operator} {limit}"),
        }
    }

    fn operator(&mut self) -> &'static str {
        self.any(&[">", ">", ">=", "<", "<="])
    }

    fn quantile(&mut self) -> String {
        let matcher = self.matcher();
        let by = match self.kept {
            Kept::Nothing => "sum by (le)",
            Kept::ByC => "sum by (le, c)",
            Kept::WithoutA => "sum without (a, part, nth)",
            Kept::All => "",
        };
        let (rank, operator, limit) =
            (self.any(&[0.5131, 0.9371]), self.operator(), self.any(&[0.1, 0.5, 2.0]));
        let count = self.sum(&format!("rate(h_count{{{matcher}}}[1m])"));
        let guard = self.any(&[String::new(), format!(" and {count} > 20.51")]);
        format!(
            "histogram_quantile({rank}, {by} (rate(h_bucket{{{matcher}}}[1m]))) {operator} {limit}{guard}"
        )
    }

    fn whole(&mut self) -> String {
        if self.random.random_ratio(1, 6) {
            return self.quantile();
        }
        let mut expr = self.comparison();
        for _ in 0..self.any(&[0, 0, 1, 2]) {
            expr = format!("{expr} {} {}", self.any(&["and", "or"]), self.comparison());
        }
        expr
    }
}

/// A counter, or with `bounds` a histogram, whose observations each add `size` to its sum.
fn draw_series(
    random: &mut StdRng,
    name: &str,
    labels: &str,
    bounds: &[&str],
    size: f64,
    samples: &mut Samples,
) {
    let (mut counts, mut rates, mut is_there) = (vec![0_u32; bounds.len().max(1)], Vec::new(), false);
    for reading in 0..READINGS {
        if [0, 7, 16].contains(&reading) {
            is_there = random.random_ratio(3, 5);
            let choices: &[u32] = if is_there && random.random_ratio(3, 5) { &[0, 1, 3, 20] } else { &[0] };
            rates = counts.iter().map(|_| *choices.choose(random).unwrap()).collect();
        }
        if reading == 0 && is_there {
            counts.fill(9000);
        }
        // Nobody can see a reset after which a counter has already passed its last value.
        let is_seen = counts.iter().zip(&rates).all(|(count, rate)| *count > 10 * rate);
        if is_seen && is_there && random.random_ratio(1, 15) {
            counts.fill(0);
        }
        is_there &= reading != 24 || rates.iter().any(|rate| *rate > 0) || random.random();
        counts.iter_mut().zip(&rates).for_each(|(count, rate)| *count += 10 * rate);
        let mut put = |series: String, value: f64| {
            samples.entry(format!("{name}{series}{labels}}}")).or_default()[reading] =
                is_there.then_some(value);
        };
        let mut under = 0.0;
        for (bound, count) in bounds.iter().zip(&counts) {
            under += f64::from(*count);
            put(format!("_bucket{{le=\"{bound}\","), under);
        }
        if bounds.is_empty() {
            put("{".into(), counts[0].into());
        } else {
            put("_count{".into(), under);
            put("_sum{".into(), under * size);
        }
    }
}

fn draw_samples(random: &mut StdRng, expr: &str) -> Samples {
    let mut samples = Samples::new();
    let is_used = |name: &&str| ["{", "_"].iter().any(|next| expr.contains(&format!("({name}{next}")));
    for name in ["r", "e", "h", "g"].into_iter().filter(is_used) {
        for [c, a] in SERIES {
            let (bounds, size): (&[&str], _) = match name {
                "h" => (&["0.1", "0.5", "2", "+Inf"], 0.375),
                "g" if a == "x" => (&["0.25", "1", "+Inf"], 3e-7),
                "g" => (&["0.5", "+Inf"], 4e-8),
                _ => (&[], 0.0),
            };
            draw_series(random, name, &format!("a=\"{a}\",c=\"{c}\""), bounds, size, &mut samples);
        }
    }
    samples
}

/// The records that `scrape` sends, as the inputs of a case.
fn scraped(samples: &Samples, rules: &RuleSet) -> Vec<Value> {
    let (mut counters, mut input) = (Counters::default(), Vec::new());
    counters.naming_interval_ms = Some(0);
    counters.series_fields = rules.series_fields().into_iter().map(|field| field.name).collect();
    let wanted = ["r", "e", "e_seconds", "h", "g"].map(String::from);
    for (reading, seconds) in (0..READINGS).zip((0..).step_by(10)) {
        let lines =
            samples.iter().filter_map(|(series, values)| Some(format!("{series} {}\n", values[reading]?)));
        let types = "# TYPE r counter\n# TYPE e counter\n# TYPE h histogram\n# TYPE g histogram\n";
        let page =
            read(&(types.to_owned() + "# TYPE e_seconds counter\n" + &String::from_iter(lines)), &wanted)
                .unwrap();
        let lines = Vec::from_iter(
            counters.update(1000 * seconds, page).batches(Cutting::new(0)).flat_map(|(_, lines)| lines),
        );
        for record in serde_json::Deserializer::from_slice(&lines).into_iter::<Value>().map(Result::unwrap) {
            input.push(json!({ "at": format!("{seconds}s"), "record": record }));
        }
    }
    input
}

/// A rule file with the alert. It reads the `recorded` sums from recording rules, with labels as generators of objectives give.
fn rule_file(expr: &str, parts: &[String], recorded: &[String]) -> String {
    let (mut expr, mut rules) = (expr.replace("PARTS", "parts"), Vec::new());
    for (nth, part) in parts.iter().enumerate() {
        rules.push(json!({ "record": "parts", "expr": part.replace(['«', '»'], ""), "labels": { "part": nth.to_string() } }));
    }
    for (nth, sum) in recorded.iter().enumerate() {
        if !sum.starts_with("sum") || sum.contains("without (le)") {
            expr = expr.replace(sum, &format!("(series:{nth})"));
            rules.push(json!({ "record": format!("series:{nth}"), "expr": sum }));
            continue;
        }
        expr = expr.replace(sum, &format!("max without (nth) (recorded{{nth='{nth}'}})"));
        rules.push(json!({ "record": "recorded", "expr": sum, "labels": { "nth": nth.to_string() } }));
    }
    rules.push(json!({ "alert": "A", "expr": expr }));
    json!({ "groups": [{ "rules": rules }] }).to_string()
}

/// The groups for which the imported alert fires.
fn firing(file: &str, kept: Kept, samples: &Samples) -> Vec<[&'static str; 2]> {
    let import = safezone_import::prometheus(file, &Default::default()).unwrap();
    let text = import.text.unwrap_or_else(|| panic!("{file}: {:?}", import.notes));
    let rules = RuleSet::parse_new(&format!("weight_field = '__weight__'\n{text}")).unwrap();
    let mut input = scraped(samples, &rules);
    input.push(json!({ "times": 0, "record": {} }));
    let expected = json!({ "rule": "A", "at": "250s", "status": "SAFE" });
    let cases = json!({ "rules": "", "test": [{ "name": "a", "input": input, "expect": [expected] }] });
    let cases = Cases::parse(&toml::to_string(&cases).unwrap()).unwrap();
    let found = cases.run(&rules, &Default::default()).unwrap().remove(0).failures.concat();
    assert!(kept == Kept::Nothing || !found.contains("UNCERTAIN"), "{found}\n{text}");
    kept.groups()
        .into_iter()
        .filter(|group| found.contains("FIRING") && found.contains(&kept.name(*group)))
        .collect()
}

fn labelled(vector: &str, name: &str, value: &str) -> String {
    format!("label_replace({vector}, '{name}', '{value}', '', '')")
}

/// A PromQL vector of zeros for these groups.
fn zeros(groups: &[[&str; 2]]) -> String {
    let each =
        groups.iter().map(|[c, a]| format!(" or {}", labelled(&labelled("vector(0)", "c", c), "a", a)));
    format!("(vector(0) > 1{})", String::from_iter(each))
}

/// Makes `e` a counter of which a series gains less than one in a window.
fn make_fractions(samples: &mut Samples) {
    for (_, values) in samples.iter_mut().filter(|(series, _)| series.starts_with("e{")) {
        *values = values.map(|it| Some(it? / 4096.0));
    }
}

/// Makes some series of the plain counters NaN throughout one of the windows that are judged.
fn spoil(random: &mut StdRng, samples: &mut Samples) {
    for (_, values) in samples.iter_mut().filter(|(series, _)| series.starts_with(['r', 'e'])) {
        if random.random_ratio(1, 6) {
            let readings = if random.random() { 7..16 } else { 16..READINGS };
            values[readings].fill(Some(f64::NAN));
        }
    }
}

#[test]
fn drawn_alerts_give_the_verdict_of_promtool() {
    compare_with_promtool(false);
}

#[test]
fn drawn_alerts_on_counters_with_fractions_and_nan_give_the_verdict_of_promtool() {
    compare_with_promtool(true);
}

fn compare_with_promtool(has_fractions: bool) {
    let seeds = std::env::var("IMPORT_SEEDS").unwrap_or("0..200".into());
    let (first, end) = seeds.split_once("..").unwrap();
    let test = |seed: u64| {
        let random = &mut StdRng::seed_from_u64(seed);
        let kept =
            *[Kept::Nothing, Kept::Nothing, Kept::ByC, Kept::WithoutA, Kept::All].choose(random).unwrap();
        let mut alert = Alert { random, kept, sums: Vec::new(), parts: Vec::new() };
        let (marked, sums, parts) = (alert.whole(), alert.sums, alert.parts);
        // A part that is `0 / 0` is left out, as the guide says.
        let each_part = parts
            .iter()
            .enumerate()
            .map(|(nth, part)| labelled(&format!("{part} >= 0"), "part", &nth.to_string()));
        let spelled_out = marked.replace("PARTS", &Vec::from_iter(each_part).join(" or "));
        let mut samples = draw_samples(random, &spelled_out);
        if has_fractions {
            make_fractions(&mut samples);
            // A sum of recording rules leaves out one with no value, and `!=` holds of NaN in PromQL.
            if parts.is_empty() && !marked.contains("!= 0") {
                spoil(random, &mut samples);
            }
        }
        let unmarked = |text: &str| text.replace(['«', '»'], "");
        let groups = |recorded| firing(&rule_file(&unmarked(&marked), &parts, recorded), kept, &samples);
        let plain = groups(&[]);
        if random.random_ratio(1, 3) {
            assert_eq!(groups(&sums), plain, "seed {seed}: recording rules change {marked}");
        }
        let ours = zeros(&plain);
        let filled = spelled_out.replace('«', "(").replace('»', &format!(" or {})", zeros(&kept.groups())));
        // A group that has no series at all need not be known.
        let least = if kept == Kept::Nothing { filled.clone() } else { unmarked(&spelled_out) };
        let queries =
            [format!("(({least}) unless {ours}) + {seed}"), format!("({ours} unless ({filled})) - {seed}")];
        let queries = queries.map(|expr| json!({ "expr": expr, "eval_time": "250s", "exp_samples": [] }));
        let series = samples.iter().map(|(series, values)| {
            let values = values.map(|value| value.map_or("_".into(), |it| it.to_string())).join(" ");
            json!({ "series": series.replace("a=\"\",", "").replace("c=\"\"", ""), "values": values })
        });
        json!({ "interval": "10s", "input_series": Vec::from_iter(series), "promql_expr_test": queries })
    };
    // In this one a sum of recording rules lacks the series of one part.
    let tests = Vec::from_iter((first.parse().unwrap()..end.parse().unwrap()).chain([710_703]).map(test));
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, json!({ "tests": tests }).to_string()).unwrap();
    let output = Command::new("promtool").args(["test", "rules"]).arg(file.path()).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&[output.stdout, output.stderr].concat()));
}
