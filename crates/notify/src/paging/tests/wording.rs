//! What a page says.

use proptest::prelude::Rng;
use proptest::test_runner::{RngAlgorithm, TestRng};
use safezone_protocol::{Mover, RegionMover};
use safezone_zones::Condition;

use super::*;

/// A story of a rule with these lines, over `sites` sites.
fn story_of(lines: &str, sites: usize) -> Story {
    let fields = "[fields]\nstatus = { type = 'number' }\nkey = { type = 'string' }";
    let mut story = Story::new("");
    let set = RuleSet::parse(&format!("{fields}\n[[rule]]\nname = 'narrow'\n{lines}")).unwrap();
    story.news.stored.rules.set = Arc::new(set);
    story.news.stored.fleet = Arc::new(Fleet::of((0..sites).map(|site| format!("s{site}"))));
    story
}

const ERRORS: &str = "value = 'mean(status >= 500)'\nabove = 0.05\nby = ['key']";

/// A share over sites with these failures and records, and its ten strongest movers.
fn share_at(sites: &[(u32, u32)]) -> Decision {
    let (failures, records) = sites.iter().fold((0, 0), |all, site| (all.0 + site.0, all.1 + site.1));
    let share = |failures: u32, records: u32| f64::from(failures) / f64::from(records);
    let mover = |(site, &(own_failures, own_records))| Mover {
        site: SiteId(site),
        moved_by: share(failures, records) - share(failures - own_failures, records - own_records),
        own_value: Some(share(own_failures, own_records)),
        sums: vec![own_records.into(), own_failures.into()],
    };
    let mut movers: Vec<_> = (0..).zip(sites).map(mover).filter(|mover| mover.moved_by > 0.0).collect();
    movers.sort_by(|a, b| b.moved_by.total_cmp(&a.moved_by));
    movers.truncate(10);
    let (value, sums) = (Some(share(failures, records)), vec![records.into(), failures.into()]);
    Decision { value, sums, movers, compares_sites: true, ..decision(true) }
}

fn evidence_of(story: &Story, decision: Decision) -> Evidence {
    evidence_with_reason(story, decision, None)
}

fn evidence_with_reason(story: &Story, decision: Decision, reason: Option<String>) -> Evidence {
    let (rule, group, status) = ("narrow".into(), key("acme"), Status::Firing(decision));
    let change = Change {
        incident: None,
        holders: Vec::new(),
        scopes: Vec::new(),
        epoch: Epoch(1),
        rule,
        group,
        rules_version: 1,
        at_unix_ms: 0,
        status,
    };
    Evidence::of(&change, &story.news.stored.rules.set.rules()[0], &story.news.stored.fleet, reason)
}

#[test]
fn a_page_says_what_broke() {
    let mut story = Story::new(
        "where = \"key != 'test'\"\nannotations = { note = '{{ $labels.rule }} is at {{ $value }}' }",
    );
    story.news.stored.fleet = Arc::new(Fleet::of(["oslo", "lima"].map(String::from)));
    let (moved_by, sums) = (-0.5, vec![600, 0, 0]);
    let decision = Decision {
        compares_sites: true,
        movers: vec![Mover { site: SiteId(0), moved_by, own_value: Some(0.125), sums: sums.clone() }],
        regions: vec![RegionMover { region: "eu".into(), moved_by, own_value: Some(0.2), sums }],
        sums: vec![900, 100, 0],
        earlier_sums: Some(vec![40, 50, 10]),
        ..decision(true)
    };
    story.store_change(0, Group::default(), Status::Firing(decision));
    story.catch_up(0);
    let Alert { evidence, annotations, .. } = story.first_alert();
    assert_eq!(&annotations["note"], "narrow is at 0.25");
    assert_eq!(
        evidence.summary,
        "narrow is FIRING: entropy(origin) = 0.25, below 0.5 (where key != 'test'). 1000 records, in region eu, at oslo"
    );
    assert_eq!((&*evidence.sites[0].name, evidence.sites[0].value), ("oslo", Some(0.125)));
    assert_eq!((&*evidence.regions[0].name, evidence.regions[0].value), ("eu", Some(0.2)));
    let shares: Vec<_> =
        evidence.categories.iter().map(|it| (&*it.name, it.earlier_share, it.share)).collect();
    assert_eq!(shares, [("east", Some(0.4), 0.9), ("west", Some(0.5), 0.1), ("other", Some(0.1), 0.0)]);
}

#[test]
fn a_partial_finding_says_first_what_failed_and_last_why_it_is_partial() {
    let story = story_of(ERRORS, 3);
    let told = |decision| evidence_with_reason(&story, decision, Some("s2 is missing".into())).summary;
    assert_eq!(
        told(share_at(&[(5, 45), (6, 45)])),
        "narrow{key=\"acme\"} is FIRING on incomplete data: mean(status >= 500) = 0.1222, above 0.05. \
         11 of 90 records have status >= 500, everywhere. Incomplete because s2 is missing"
    );
    let back = told(Decision { across: false, ..share_at(&[(1, 45), (1, 45)]) });
    assert!(back.contains(" is not firing on incomplete data: "), "{back}");
}

#[test]
fn a_page_counts_the_failures_and_blames_only_sites_that_differ() {
    let story = story_of(ERRORS, 3);
    let told = |decision| evidence_of(&story, decision).summary.split_once("0.05. ").unwrap().1.to_owned();
    let uneven = share_at(&[(9_100, 90_000), (1_000, 10_000), (3, 10)]);
    assert_eq!(told(uneven), "10103 of 100010 records have status >= 500, everywhere");
    let one_site = share_at(&[(10, 1_000), (200, 1_000), (12, 1_000)]);
    assert_eq!(told(one_site.clone()), "222 of 3000 records have status >= 500, at s1");
    assert_eq!(
        told(Decision { compares_sites: false, ..one_site }),
        "222 of 3000 records have status >= 500"
    );
}

#[test]
fn a_rule_on_successes_counts_the_other_records_as_its_failures() {
    let story = story_of("value = 'mean(status < 500)'\nbelow = 0.95", 3);
    let evidence = evidence_of(&story, share_at(&[(900, 1_000), (800, 1_000)]));
    assert!(
        evidence.summary.contains(". 300 of 2000 records do not have status < 500"),
        "{}",
        evidence.summary
    );
}

/// The evidence of a rule over sites with these sums. For one test, they are the records and the passes.
fn evidence_of_formula<const DIMS: usize>(value: &str, limit: &str, sites: [[i128; DIMS]; 3]) -> Evidence {
    evidence_at(&story_of(&format!("value = '{value}'\n{limit}"), 3), &sites.map(Vec::from))
}

fn evidence_at(story: &Story, sites: &[Vec<i128>]) -> Evidence {
    let condition = &story.news.stored.rules.set.rules()[0].condition;
    let condition = Condition { min_records: 0, ..condition.clone() };
    let sums =
        Vec::from_iter((0..condition.dims()).map(|nth| sites.iter().map(|site| site[nth]).sum::<i128>()));
    let value = condition.estimate(&sums).unwrap();
    let rest = |own: &[i128]| Vec::from_iter(sums.iter().zip(own).map(|(all, own)| all - own));
    let mover = |(site, own): (_, &Vec<i128>)| Mover {
        site: SiteId(site),
        moved_by: value - condition.estimate(&rest(own)).unwrap(),
        own_value: condition.estimate(own),
        sums: own.clone(),
    };
    let movers = (0..).zip(sites).map(mover).collect();
    evidence_of(story, Decision { value: Some(value), sums, movers, compares_sites: true, ..decision(true) })
}

#[test]
fn a_formula_over_one_test_counts_and_blames_the_records_that_take_it_toward_its_limit() {
    for (value, limit) in [
        ("1 - mean(status < 500)", "above = 0.05"),
        ("(1 - mean(status < 500)) / (1 - 0.999)", "above = 14"),
        ("100 * mean(status < 500)", "below = 95"),
        ("count() - sum(status < 500)", "above = 100"),
        ("sum(status < 500) / count()", "below = 0.95"),
        ("1 - mean(status >= 500)", "below = 0.95"),
        ("sum(status >= 500) / count()", "above = 0.05"),
        ("sum(status >= 500)", "above = 100"),
        ("rate(status >= 500)", "above = 0.1"),
        ("sum(status >= 500) / count()", "above = 0.05\nmin_records = 2000"),
        ("sum(status >= 500)", "above = 100\nmin_records = 2000"),
        ("rate(status >= 500)", "above = 0.1\nmin_records = 2000"),
        ("count() / sum(status < 500)", "above = 1.05"),
        ("sum(status >= 500) / (count() - sum(status >= 500))", "above = 0.05"),
    ] {
        let site = |records, errors| [records, if value.contains('<') { records - errors } else { errors }];
        let told = |sites| {
            let evidence = evidence_of_formula(value, limit, sites);
            (evidence.counts.unwrap().failures, evidence.blame.unwrap())
        };
        let at_one = [site(1500, 500), site(1000, 0), site(1000, 0)];
        assert_eq!(told(at_one), (Some(500), "at s0".into()), "{value}");
        let at_all = [site(3000, 300), site(1000, 100), site(1000, 100)];
        assert_eq!(told(at_all), (Some(500), "everywhere".into()), "{value}");
    }
}

#[test]
fn a_formula_that_is_not_linear_has_failures_only_if_they_all_move_it_one_way() {
    let sites = [[1500, 1400], [1000, 500], [1000, 500]];
    for (value, failures) in [("mean(status >= 500)^2", Some(2400)), ("abs(mean(status >= 500) - 0.5)", None)]
    {
        let evidence = evidence_of_formula(value, "above = 0.1", sites);
        assert_eq!((evidence.counts.unwrap().failures, &*evidence.blame.unwrap()), (failures, "at s0"));
    }
}

#[test]
fn a_curved_formula_blames_a_site_for_its_share_of_failures_and_not_for_its_size_or_by_chance() {
    let at_one = [[1000, 500], [1000, 0], [1000, 0]];
    for (value, limit, sites, blame) in [
        ("mean(status < 500)^2", "below = 0.97", [[1000, 920], [1000, 1000], [1000, 1000]], "at s0"),
        ("sum(status >= 500)^2 / count()", "above = 0.5", [[3000, 300], [500, 50], [500, 50]], "everywhere"),
        (
            "abs(mean(status >= 500) - 0.01)",
            "above = 0.015",
            [[30, 6], [1000, 100], [1000, 100]],
            "everywhere",
        ),
        ("(sum(status >= 500) + 1) / (count() + 2)", "above = 0.02", at_one, "at s0"),
        ("min(sum(status >= 500), 100)", "above = 50", at_one, "at s0"),
        ("min(mean(status >= 500), 0.1)", "above = 0.05", at_one, "at s0"),
        ("min(mean(status >= 500), 0.1)", "above = 0.05", [[1000, 500]; 3], "everywhere"),
    ] {
        assert_eq!(evidence_of_formula(value, limit, sites).blame.unwrap(), blame, "{value}");
    }
}

#[test]
fn a_formula_that_rises_and_falls_with_its_failures_blames_no_site_by_chance() {
    let value = "mean(status >= 500) * (1 - mean(status >= 500))";
    let evidence = evidence_of_formula(value, "above = 0.05", [[30, 6], [1000, 100], [1000, 100]]);
    assert_eq!(evidence.blame.unwrap(), "everywhere", "a site is blamed by chance");
    for (limit, sites, blame) in [
        ("above = 0.05", [[1000, 400], [1000, 10], [1000, 10]], "at s0"),
        ("above = 0.05", [[30, 15], [1000, 100], [1000, 100]], "at s0"),
        ("above = 0.05", [[1000, 600], [1000, 990], [1000, 990]], "at s0"),
        ("above = 0.05", [[30, 24], [1000, 900], [1000, 900]], "everywhere"),
        ("below = 0.2", [[1000, 0], [1000, 300], [1000, 300]], "at s0"),
        ("below = 0.2", [[30, 1], [1000, 100], [1000, 100]], "everywhere"),
    ] {
        assert_eq!(evidence_of_formula(value, limit, sites).blame.unwrap(), blame, "{sites:?}");
    }
}

/// The leader names only the sites that moved the value the way that it went, and it went down from 1/2.
#[test]
fn a_page_does_not_say_everywhere_if_its_value_was_further_across_at_the_earlier_cut() {
    let story = story_of("value = '(sum(status >= 500) + 1) / (count() + 2)'\nabove = 0.02", 3);
    let blame = |earlier: [i128; 2]| {
        let (value, sums, earlier_sums) = (Some(81.0 / 3002.0), vec![3000, 80], Some(earlier.into()));
        let decision = Decision { value, sums, earlier_sums, compares_sites: true, ..decision(true) };
        evidence_of(&story, decision).blame
    };
    assert_eq!([[0, 0], [3000, 80], [2920, 0]].map(blame), [None, None, Some("everywhere".into())]);
}

#[test]
fn a_total_blames_the_site_that_fell_further_than_the_rest_and_not_the_busiest() {
    let story = story_of("value = 'count()'\nbelow = 900", 2);
    let blame = |own: u32, rest: u32| {
        let (own_value, sums) = (Some(own.into()), vec![own.into()]);
        let movers = vec![Mover { moved_by: f64::from(own) - 800.0, own_value, sums, ..Mover::default() }];
        let (value, sums, earlier_sums) =
            (Some((own + rest).into()), vec![(own + rest).into()], Some(vec![1000]));
        evidence_of(
            &story,
            Decision { value, sums, earlier_sums, movers, compares_sites: true, ..decision(true) },
        )
        .blame
    };
    assert_eq!([blame(400, 100), blame(400, 200)].map(Option::unwrap), ["everywhere", "at s0"]);
}

/// The blame for a total of which the first site has `own`. It had 10 of 400 at a cut of a day ago.
fn blame_after_a_long_calm(sites: usize, own: u32, rest: u32) -> Option<String> {
    let story = story_of("value = 'count()'\nabove = 900", sites);
    let (own_value, sums) = (Some(own.into()), vec![own.into()]);
    let movers = vec![Mover { moved_by: f64::from(own) - 10.0, own_value, sums, ..Mover::default() }];
    let (value, sums) = (Some((own + rest).into()), vec![(own + rest).into()]);
    let (earlier_sums, moved_since) = (Some(vec![400]), Some(Tick(0)));
    let mut found =
        Decision { value, sums, earlier_sums, moved_since, movers, compares_sites: true, ..decision(true) };
    let cut = Arc::make_mut(&mut found.cut);
    // The pager gets its cuts with their inputs left packed.
    (cut.tick, cut.inputs) = (Tick(864_000), Vec::new());
    evidence_of(&story, found).blame
}

#[test]
fn a_total_blames_a_site_that_floods_after_a_long_calm_although_the_rest_have_more_together() {
    assert_eq!(blame_after_a_long_calm(10, 11_800, 9 * 1_900).as_deref(), Some("at s0"));
}

/// With `--nocapture`, it prints the table in journal/one-incident-one-page.md.
#[test]
fn chance_seldom_gets_a_site_blamed_and_a_site_that_fails_alone_mostly_is() {
    let mut random = TestRng::deterministic_rng(RngAlgorithm::ChaCha);
    for (sites, records) in [(3, 100), (12, 20), (12, 1000), (800, 5), (800, 50)] {
        let story = story_of(ERRORS, sites);
        let mut blamed = |first_rate: f64, other_rate: f64| {
            let mut trial = || {
                let site = |site| {
                    let rate = if site == 0 { first_rate } else { other_rate };
                    let fails = |_: &u32| f64::from(random.next_u32()) < rate * f64::from(u32::MAX);
                    ((0..records).filter(fails).map(|_| 1).sum(), records)
                };
                !evidence_of(&story, share_at(&(0..sites).map(site).collect::<Vec<_>>())).sites.is_empty()
            };
            (0..200).filter(|_| trial()).count()
        };
        let (by_chance, rightly) = (blamed(0.06, 0.06), blamed(0.9, 0.05));
        println!(
            "{sites} sites of {records} records: of 200, {by_chance} blamed by chance, and {rightly} rightly"
        );
        assert!(by_chance <= 4 && rightly >= 100);
    }
}

/// Each of four sites has requests that take 20 to 180 ms, and of its last 5 minutes' some fail and take ten times as long.
/// With `--nocapture`, it prints the table in journal/on-call.md.
#[test]
fn a_quantile_a_burn_rate_and_a_z_score_seldom_blame_one_of_four_equal_sites_and_do_blame_one_that_fails_alone()
 {
    let mut random = TestRng::deterministic_rng(RngAlgorithm::ChaCha);
    for (value, limit, share) in [
        ("quantile(status, 0.99, [50, 100, 200, 500, 1000, 2500])", 200.0, 0.04),
        ("min(mean(status > 199)[1h], mean(status > 199)[5m]) / 0.001", 1.0, 0.04),
        ("(1 - max(mean(status < 200)[1h], mean(status < 200)[5m])) / 0.001", 1.0, 0.04),
        ("(mean(status)[5m] - mean(status)[1h] offset 5m) / stddev(status)[1h] offset 5m", 1.0, 0.1),
        ("(mean(status)[5m] - mean(status)[1h]) / stddev(status)[1h]", 0.5, 0.1),
    ] {
        let story = story_of(&format!("value = '{value}'\nabove = {limit:?}"), 4);
        let rule = &story.news.stored.rules.set.rules()[0];
        let mut sums_at = |share: f64| {
            let mut request = |share: f64| {
                let fails = f64::from(random.next_u32()) < share * f64::from(u32::MAX);
                i128::from(20 + random.next_u32() % 160) * if fails { 10 } else { 1 }
            };
            let recent = Vec::from_iter((0..150).map(|_| request(share)));
            let past = Vec::from_iter((0..1650).map(|_| request(0.0)));
            let sum = |(nth, (name, window)): (usize, (&String, &safezone_rules::Window))| {
                let of = |ms: i128| match name.split('[').next().unwrap() {
                    _ if value.starts_with("quantile") => {
                        ([50, 100, 200, 500, 1000, 2500].partition_point(|bound| *bound < ms) == nth).into()
                    }
                    "count" => 1,
                    "sum(status)" => ms,
                    "sum(status > 199)" => (ms > 199).into(),
                    "sum(status < 200)" => (ms < 200).into(),
                    _ => ms * ms,
                };
                let recent = recent.iter().filter(|_| window.offset_ticks == 0);
                recent.chain(past.iter().filter(|_| window.ticks > 6000)).map(|ms| of(*ms)).sum::<i128>()
            };
            Vec::from_iter(rule.sum_names.iter().zip(&rule.windows).enumerate().map(sum))
        };
        let mut blamed = |shares: [f64; 4], wanted: fn(&str) -> bool| {
            (0..200)
                .filter(|_| wanted(&evidence_at(&story, &shares.map(&mut sums_at)).blame.unwrap()))
                .count()
        };
        let by_chance = blamed([share; 4], |blame| blame != "everywhere");
        let rightly = blamed([4.0 * share, 0.0, 0.0, 0.0], |blame| blame == "at s0");
        println!("{value}: of 200, {by_chance} blamed by chance, and {rightly} rightly");
        assert!(by_chance <= 4 && rightly >= 190, "{value}");
    }
}

#[test]
fn a_z_score_blames_the_one_site_with_slow_requests_however_steady_the_others_are() {
    let story =
        story_of("value = '(mean(status)[5m] - mean(status)[1h]) / stddev(status)[1h]'\nabove = 0.1", 4);
    let rule = &story.news.stored.rules.set.rules()[0];
    let sums_with = |slow: usize| {
        let sum = |(name, window): (&String, &safezone_rules::Window)| {
            let steady = (0..if window.ticks > 6000 { 3000 } else { 50 }).map(|nth| 10 + nth % 7);
            let of = |ms: i128| match name.split('[').next().unwrap() {
                "count" => 1,
                "sum(status)" => ms,
                _ => ms * ms,
            };
            steady.chain(vec![2000; slow]).map(of).sum::<i128>()
        };
        Vec::from_iter(rule.sum_names.iter().zip(&rule.windows).map(sum))
    };
    for (slow, blame) in [([10, 0, 0, 0], "at s0"), ([30, 0, 0, 0], "at s0"), ([11, 6, 7, 6], "everywhere")] {
        assert_eq!(evidence_at(&story, &slow.map(sums_with)).blame.unwrap(), blame, "{slow:?}");
    }
}

#[test]
fn a_storm_leads_with_what_its_groups_share_and_names_the_worst() {
    let mut story = story_of(ERRORS, 3);
    for nth in 1..=6 {
        let decision = share_at(&[(100 * nth, 1_000), (0, 1_000)]);
        let Mover { moved_by, own_value, sums, .. } = decision.movers[0].clone();
        let regions = vec![RegionMover { region: "eu".into(), moved_by, own_value, sums }];
        let decision = Decision { regions, movers: Vec::new(), ..decision };
        story.store_change(0, key(&format!("c{nth}")), Status::Firing(decision));
    }
    story.catch_up(0);
    let storm =
        Arc::<crate::storm::StormCache>::default().of(&story.paging, "narrow", |_, _| None).unwrap().words;
    assert!(
        storm.starts_with("In region eu: 6 groups fire. The worst are c6 (600 of 2000), c5 (500"),
        "{storm}"
    );
}

#[test]
fn a_silence_covers_one_group_whatever_its_key_and_gives_away_no_password() {
    let args =
        NotifyArgs { alertmanager: vec!["http://me:secret@am:9093".parse().unwrap()], ..Default::default() };
    let group = Group([("key".into(), "a \"b\"".into()), ("site.region".into(), String::new())].into());
    let url = crate::Silences::new(&NotifyArgs { fleet_name: Some("ours".into()), ..args }, "")
        .form_url(&rules("by = ['key', 'site.region']").rules()[0], &group)
        .unwrap();
    let query = url.strip_prefix("http://am:9093/#/silences/new?").unwrap();
    let (_, filter) = form_urlencoded::parse(query.as_bytes()).next().unwrap();
    assert_eq!(filter, r#"{key="a \"b\"",rule="narrow",safezone_fleet="ours",site_region=""}"#);
}

#[test]
fn templates_in_labels_are_filled_in_and_a_stored_rule_cannot_replace_a_pages_own() {
    let mut story =
        Story::new("by = ['key']\nlabels = { route = '{{ $labels.key | toUpper }}', incident = 'mine' }");
    story.store_group(0, "acme {{ $value }}", "firing");
    story.catch_up(0);
    let labels = &story.first_alert().labels;
    assert_eq!([&labels["route"], &labels["incident"]], ["ACME {{ $VALUE }}", "1"]);
}

#[test]
fn a_long_rule_gives_a_short_page_that_still_has_its_value() {
    let (long, keys) =
        ("é".repeat(5000), Vec::from_iter((0..300).map(|nth| format!("'customer-{nth}'"))).join(", "));
    let mut story = Story::new(&format!("where = \"key in [{keys}]\"\nannotations = {{ note = '{long}' }}"));
    story.expect(0, "partly-across", &["+narrow"]);
    let Alert { evidence: Evidence { summary, .. }, annotations, .. } = story.first_alert();
    assert!(
        summary.contains("= 0.25, below 0.5") && summary.ends_with("because oslo is missing"),
        "{summary}"
    );
    assert!(summary.len() <= 1024 && annotations["note"].len() <= 4096 && annotations["note"].ends_with('…'));
    assert!(serde_json::to_vec(&story.first_alert()).unwrap().len() < 6000);
}
