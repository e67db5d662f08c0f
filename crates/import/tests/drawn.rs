//! Drawn alerts over drawn series, in promtool and through `scrape`'s own code. `IMPORT_SEEDS=A..B` draws others.
//!
//! Series come, go, stand still and reset. A rate changes only between the windows that are judged, since Prometheus
//! estimates where a rule is exact.
#![expect(clippy::unwrap_used, reason = "these are tests")]

use std::collections::BTreeMap;
use std::process::Command;
use std::time::{Duration, Instant};

use rand::prelude::*;
use safezone_backtest::cases::Cases;
use safezone_connectors::scrape::{Metrics, read};
use safezone_rules::RuleSet;
use serde_json::{Value, json};

/// They are 10 s apart, and the alert is judged at the last.
const READINGS: usize = 26;
const GROUPS: [&str; 3] = ["p", "q", ""];

/// Each series' value at each reading.
type Samples = BTreeMap<String, [Option<f64>; READINGS]>;

/// Draws an alert. A sum between `«` and `»` may count as 0 while it has no series, as the guide says.
struct Alert<'a> {
    random: &'a mut StdRng,
    is_grouped: bool,
    /// The sums that have been drawn, each of which could be a recording rule.
    sums: Vec<String>,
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
        let sum = format!("sum by ({}) ({inner})", if self.is_grouped { "c" } else { "" });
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
        ]);
        let (function, window) = (self.any(&["rate", "rate", "increase"]), self.any(&["1m", "1m", "30s"]));
        let (matcher, offset) = (self.matcher(), self.any(&["", "", "", " offset 2m"]));
        let sum = self.sum(&format!("{function}({series}{matcher}}}[{window}]{offset})"));
        match may_be_zero && offset.is_empty() {
            _ if !self.is_grouped && self.random.random_ratio(1, 8) => format!("({sum} or vector(0))"),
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
            0 if !a.contains("_sum") => format!("{a} == 0"),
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
        let (by, matcher) = (if self.is_grouped { "le, c" } else { "le" }, self.matcher());
        let (rank, operator, limit) =
            (self.any(&[0.5131, 0.9371]), self.operator(), self.any(&[0.1, 0.5, 2.0]));
        let count = self.sum(&format!("rate(h_count{{{matcher}}}[1m])"));
        let guard = self.any(&[String::new(), format!(" and {count} > 20.51")]);
        format!(
            "histogram_quantile({rank}, sum by ({by}) (rate(h_bucket{{{matcher}}}[1m]))) {operator} {limit}{guard}"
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
        for (c, a) in [("p", ""), ("p", "x"), ("q", "x"), ("q", "y"), ("", "")] {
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
fn scraped(samples: &Samples) -> Vec<Value> {
    let (mut metrics, mut input, start) = (Metrics::default(), Vec::new(), Instant::now());
    metrics.naming_interval = Some(Duration::ZERO);
    let wanted = ["r", "e", "e_seconds", "h", "g"].map(String::from);
    for (reading, seconds) in (0..READINGS).zip((0..).step_by(10)) {
        let lines =
            samples.iter().filter_map(|(series, values)| Some(format!("{series} {}\n", values[reading]?)));
        let types = "# TYPE r counter\n# TYPE e counter\n# TYPE h histogram\n# TYPE g histogram\n";
        let page =
            read(&(types.to_owned() + "# TYPE e_seconds counter\n" + &String::from_iter(lines)), &wanted)
                .unwrap();
        metrics.update(start + Duration::from_secs(seconds), page, |_, record| {
            input.push(json!({ "at": format!("{seconds}s"), "record": record }));
        });
    }
    input
}

/// A rule file with the alert, which reads these sums from recording rules.
fn rule_file(expr: &str, recorded: &[String]) -> String {
    let (mut expr, mut rules) = (expr.to_owned(), Vec::new());
    for (nth, sum) in recorded.iter().enumerate() {
        let name = format!("recorded:{nth}");
        expr = expr.replace(sum, &name);
        rules.push(json!({ "record": name, "expr": sum }));
    }
    rules.push(json!({ "alert": "A", "expr": expr }));
    json!({ "groups": [{ "rules": rules }] }).to_string()
}

/// The groups for which the imported alert fires.
fn firing(file: &str, is_grouped: bool, mut input: Vec<Value>) -> Vec<&'static str> {
    let import = safezone_import::prometheus(file, &Default::default()).unwrap();
    let text = import.text.unwrap_or_else(|| panic!("{file}: {:?}", import.notes));
    let rules = RuleSet::parse_new(&format!("weight_field = '__weight__'\n{text}")).unwrap();
    input.push(json!({ "times": 0, "record": {} }));
    let expected = json!({ "rule": "A", "at": "250s", "status": "SAFE" });
    let cases = json!({ "rules": "", "test": [{ "name": "a", "input": input, "expect": [expected] }] });
    let cases = Cases::parse(&toml::to_string(&cases).unwrap()).unwrap();
    let found = cases.run(&rules, &Default::default()).unwrap().remove(0).failures.concat();
    assert!(!is_grouped || !found.contains("UNCERTAIN"), "{found}\n{text}");
    let is_named = |group: &&str| match is_grouped {
        true => found.contains(&format!("\"{}\"", if group.is_empty() { "(none)" } else { group })),
        false => group.is_empty(),
    };
    GROUPS.into_iter().filter(|group| found.contains("FIRING") && is_named(group)).collect()
}

/// A PromQL vector of zeros for these groups.
fn zeros(groups: &[&str]) -> String {
    let each = groups.iter().map(|group| format!(" or label_replace(vector(0), 'c', '{group}', '', '')"));
    format!("(vector(0) > 1{})", String::from_iter(each))
}

/// Makes `e` a counter of seconds, of which a series gains less than one in a window.
fn in_seconds(samples: Samples) -> Samples {
    let convert = |(series, values): (String, [Option<f64>; READINGS])| match series.strip_prefix("e{") {
        Some(labels) => (format!("e_seconds{{{labels}"), values.map(|it| Some(it? / 4096.0))),
        None => (series, values),
    };
    samples.into_iter().map(convert).collect()
}

#[test]
fn drawn_alerts_give_the_verdict_of_promtool() {
    compare_with_promtool(false);
}

#[test]
fn drawn_alerts_on_a_counter_of_seconds_give_the_verdict_of_promtool() {
    compare_with_promtool(true);
}

fn compare_with_promtool(has_seconds: bool) {
    let seeds = std::env::var("IMPORT_SEEDS").unwrap_or("0..200".into());
    let (first, end) = seeds.split_once("..").unwrap();
    let test = |seed: u64| {
        let random = &mut StdRng::seed_from_u64(seed);
        let is_grouped = random.random();
        let mut alert = Alert { random, is_grouped, sums: Vec::new() };
        let (mut marked, mut sums) = (alert.whole(), alert.sums);
        let mut samples = draw_samples(random, &marked);
        if has_seconds {
            sums.iter_mut().chain([&mut marked]).for_each(|it| *it = it.replace("(e{", "(e_seconds{"));
            samples = in_seconds(samples);
        }
        let expr = marked.replace(['«', '»'], "");
        let groups = |recorded| firing(&rule_file(&expr, recorded), is_grouped, scraped(&samples));
        let plain = groups(&[]);
        if random.random_ratio(1, 3) {
            assert_eq!(groups(&sums), plain, "seed {seed}: recording rules change {expr}");
        }
        let ours = zeros(&plain);
        let all = zeros(if is_grouped { &GROUPS } else { &[""] });
        let filled = marked.replace('«', "(").replace('»', &format!(" or {all})"));
        // A group that has no series at all need not be known.
        let least = if is_grouped { &expr } else { &filled };
        let queries =
            [format!("(({least}) unless {ours}) + {seed}"), format!("({ours} unless ({filled})) - {seed}")];
        let queries = queries.map(|expr| json!({ "expr": expr, "eval_time": "250s", "exp_samples": [] }));
        let series = samples.iter().map(|(series, values)| {
            let values = values.map(|value| value.map_or("_".into(), |it| it.to_string())).join(" ");
            json!({ "series": series.replace("a=\"\",", "").replace("c=\"\"", ""), "values": values })
        });
        json!({ "interval": "10s", "input_series": Vec::from_iter(series), "promql_expr_test": queries })
    };
    let tests = Vec::from_iter((first.parse().unwrap()..end.parse().unwrap()).map(test));
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, json!({ "tests": tests }).to_string()).unwrap();
    let output = Command::new("promtool").args(["test", "rules"]).arg(file.path()).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&[output.stdout, output.stderr].concat()));
}
