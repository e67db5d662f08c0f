//! The figures that are read at each scrape. docs/reference/metrics.md introduces them to operators.
//!
//! A replica with no read lease leaves out those of rules and sites, so that a stale value is a gap and not a flat line.
//! Keys come from outside, so only a bounded number of groups get series of their own.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use safezone_net::now;
use safezone_protocol::store::Member;
use safezone_protocol::timing::{Distance, Schedule};
use safezone_protocol::{Now, Progress, SiteView, TICK_MS, Tick, Wait};
use safezone_store::{Leased, ServedRule};

use crate::charts::FRESH_TICKS;
use crate::json::State;
use crate::replica::Replica;

/// The most groups of one rule that get a series.
const GROUP_SERIES_MAX: usize = 1_000;

pub struct Scrape(pub Replica);

impl fmt::Debug for Scrape {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Scrape")
    }
}

impl Collector for Scrape {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let (Self(replica), mut families) = (self, Families::default());
        let is_serving = replica.read_local(|leased| families.add_fleet(replica, leased, now())).is_some();
        let (stored, leads) = (replica.store.stored(), replica.leader() == Some(replica.id));
        let mut add = |name, help, value| families.add(name, help, Vec::new(), Some(value));
        add("safezone_leader", "Whether this coordinator leads", f64::from(leads));
        add("safezone_serving", "Whether it has a read lease, and so serves statuses", f64::from(is_serving));
        add("safezone_term", "The last term in its copy of the store", stored.term.0 as f64);
        add("safezone_epoch", "The last epoch in its copy of the store", stored.epoch.0 as f64);
        add("safezone_rules_version", "The version of the running rules", stored.rules.version as f64);
        add("safezone_fleet_sites", "Sites in the fleet", stored.fleet.members().count() as f64);
        add(
            "safezone_lookups_total",
            "Questions that it has put to the sites for viewers",
            replica.group_values.lookups() as f64,
        );
        let (apart, schedule) = (replica.apart(), Schedule::set_by(&stored.rules.set));
        let mut add_ms = |name, help, ms| add(name, help, Duration::from_millis(ms).as_secs_f64());
        add_ms(
            "safezone_coordinator_round_trip_seconds",
            "The longest round trip between two coordinators",
            apart.measured_ms,
        );
        add_ms("safezone_beat_seconds", "The beat that the rule file sets", schedule.beat_ticks * TICK_MS);
        add_ms(
            "safezone_worst_case_alert_seconds",
            "How long an alert can take at this distance if the leader is lost",
            schedule.distance.max(Distance::of(apart.measured_ms)).worst_case_ms(schedule.beat_ticks),
        );
        for (member, unix_s) in replica.store.certificate_ends() {
            families.add(
                "safezone_etcd_certificate_expiry_timestamp_seconds",
                "When the certificate that a member of etcd last showed ends",
                vec![("member".into(), escaped(&member))],
                Some(unix_s as f64),
            );
        }
        replica.site_views.progress().iter().for_each(|progress| families.add_round(progress));
        families.encode(&mut encoder)
    }
}

/// The values are written as they are, so any that comes from outside must be [`escaped`].
type Labels = Vec<(Cow<'static, str>, String)>;

/// Samples by the name of their metric. A name that ends in `_total` is a counter, and any other a gauge.
#[derive(Default)]
struct Families(BTreeMap<&'static str, Family>);

struct Family {
    help: &'static str,
    samples: Vec<(Labels, f64)>,
}

impl Families {
    fn add(&mut self, name: &'static str, help: &'static str, labels: Labels, value: Option<f64>) {
        if let Some(value) = value {
            self.0.entry(name).or_insert(Family { help, samples: Vec::new() }).samples.push((labels, value));
        }
    }

    fn add_fleet(&mut self, replica: &Replica, leased: &Leased, now: Now) {
        self.add(
            "safezone_missing_sites",
            "Sites that are missing",
            Vec::new(),
            Some(leased.view.missing.len() as f64),
        );
        for served in leased.rules() {
            self.add_rule(&served, now);
            if leased.view.leader == replica.id {
                self.add_groups(
                    replica,
                    &served,
                    now.tick() - 2 * leased.copy.stored.rules.set.lease_ms() / TICK_MS,
                );
            }
        }
        for view in replica.site_views.of_term(leased.view.term).iter().flat_map(|views| views.iter()) {
            if let Some(member) = leased.copy.stored.fleet.sites.get(view.site.index()) {
                self.add_site(member, view, now);
            }
        }
    }

    fn add_rule(&mut self, served: &ServedRule, now: Now) {
        let (status, exact, estimate) = (served.status(), served.live.exact, served.live.estimate);
        let rule = ("rule".into(), status.rule);
        for state in [State::Safe, State::Firing, State::Uncertain] {
            let labels = vec![rule.clone(), ("status".into(), state.to_string())];
            self.add(
                "safezone_rule_status",
                "1 for the status that a rule has",
                labels,
                Some(f64::from(state == status.status)),
            );
        }
        let groups = served.rule.is_grouped().then(|| served.group_counts());
        if let Some(counts) = groups {
            for (state, count) in
                [("firing", counts.firing), ("partial", counts.partial), ("pending", counts.pending)]
            {
                let labels = vec![rule.clone(), ("state".into(), state.into())];
                self.add(
                    "safezone_rule_groups",
                    "A rule's groups that fire, are across in part, or wait",
                    labels,
                    Some(count as f64),
                );
            }
        }
        let age_s = |tick: Tick| now.unix_ms.saturating_sub(tick.end_ms()) as f64 / 1000.0;
        let exact_value = exact.map(|exact| exact.value);
        let is_fresh = exact.is_some_and(|exact| now.tick().since(exact.tick) <= FRESH_TICKS);
        let value = if is_fresh { exact_value } else { estimate };
        let partial = status.partial;
        let own_wait = status.pending_since_tick.or(partial.and_then(|partial| partial.pending_since_tick));
        let is_pending = own_wait.is_some() || groups.is_some_and(|groups| groups.pending > 0);
        let mut add = |name, help, value| self.add(name, help, vec![rule.clone()], value);
        add("safezone_rule_value", "The exact value if it is fresh, and otherwise the estimate", value);
        add("safezone_rule_estimate", "The value over each site's newest known sums", estimate);
        add("safezone_rule_exact_value", "The value at the latest cut, however old", exact_value);
        add("safezone_rule_exact_age_seconds", "How old that cut is", exact.map(|exact| age_s(exact.tick)));
        add("safezone_rule_limit", "The limit", served.rule.default_limit().threshold());
        add(
            "safezone_rule_pending",
            "Whether it, one of its groups or a partial finding is waiting out its for",
            Some(f64::from(is_pending)),
        );
        add(
            "safezone_rule_partial_across",
            "Whether it would fire on the data at hand",
            partial.map(|it| f64::from(it.across)),
        );
        add(
            "safezone_rule_groups_out_of_domain",
            "Its groups that are UNCERTAIN because they have no value",
            groups.map(|counts| counts.out_of_domain as f64),
        );
        add("safezone_rule_partial_value", "The value behind that finding", partial.and_then(|it| it.value));
        add(
            "safezone_rule_evidence_age_seconds",
            "How long ago every present site was last checked",
            Some(age_s(Tick(status.checked_through_tick))),
        );
    }

    fn add_round(&mut self, it: &Progress) {
        let rule = || vec![("rule".into(), it.rule.clone())];
        let mut add = |name, help, value| self.add(name, help, rule(), Some(value));
        let [closed_age, age] =
            [it.closed_age_ms, it.age_ms].map(|ms| Duration::from_millis(ms).as_secs_f64());
        add(
            "safezone_round_served",
            "Whether a keyed rule's statuses may be served",
            f64::from(it.is_served),
        );
        add("safezone_round_closed_age_seconds", "The age of its last round that closed", closed_age);
        add("safezone_round_age_seconds", "The age of its latest round", age);
        add("safezone_round_steps", "How many times that round has directed sites", it.steps.into());
        add("safezone_round_statements", "The sites' statements about its keys", it.statements as f64);
        add("safezone_rounds_closed_total", "Its rounds that have closed", it.rounds.0 as f64);
        add("safezone_rounds_passed_total", "Those that were given up for a later one", it.rounds.1 as f64);
        add("safezone_round_queries_total", "Its queries of all sites", it.queries as f64);
        let mut add_each = |name, help, label: &'static str, values: &[(&str, f64)]| {
            for (text, value) in values {
                self.add(name, help, [rule(), vec![(label.into(), text.to_string())]].concat(), Some(*value));
            }
        };
        let waits = Wait::ALL.map(|wait| (wait.name(), f64::from(wait == it.wait)));
        add_each("safezone_round_waiting", "1 for what its round waits for", "for", &waits);
        let sites = [
            ("awaited", it.awaited_sites),
            ("spelling", it.spelling_sites),
            ("undirected", it.unwritten_orders),
        ];
        let sites = sites.map(|(state, count)| (state, count as f64));
        add_each("safezone_round_sites", "The sites that hold it up", "state", &sites);
        let keys = [
            ("open", it.open_keys),
            ("across", it.keys_across),
            ("nameless", it.nameless_keys),
            ("pushed", it.pushed_keys),
        ];
        let keys = keys.map(|(state, count)| (state, count as f64));
        add_each("safezone_round_keys", "The keys that it deals with", "state", &keys);
        let bytes = [
            ("outgoing", it.outgoing_bytes),
            ("incoming", it.incoming_bytes),
            ("undecoded", it.undecoded_bytes),
        ];
        let bytes = bytes.map(|(state, count)| (state, count as f64));
        add_each("safezone_round_bytes", "Its bytes that are under way", "state", &bytes);
    }

    /// Those that fire come first. A value from before `since` is left out, as it would show as a flat line.
    fn add_groups(&mut self, replica: &Replica, served: &ServedRule, since: Tick) {
        let names = series_labels(served.rule.group_label_names());
        for group in &served.some_active_groups(GROUP_SERIES_MAX) {
            let own = names
                .iter()
                .zip(group.0.iter())
                .map(|(name, (_, value))| (name.clone().into(), escaped(value)));
            self.add(
                "safezone_group_value",
                "The value of a group that fires or is pending",
                [("rule".into(), served.rule.name.clone())].into_iter().chain(own).collect(),
                replica.group_values.read(served.rule, group, |line| line.value_since(since)).flatten(),
            );
        }
    }

    fn add_site(&mut self, member: &Member, view: &SiteView, now: Now) {
        let in_maintenance = member.maintenance_at(now.unix_ms).is_some();
        let input = view.input;
        let mut add =
            |name, help, value| self.add(name, help, vec![("site".into(), member.name.clone())], value);
        add("safezone_fleet_site_present", "Whether statuses cover a site", Some(f64::from(view.present)));
        add("safezone_fleet_site_maintenance", "Whether it may be away", Some(f64::from(in_maintenance)));
        add(
            "safezone_fleet_site_idle_seconds",
            "How long it had gone without a record",
            input.map(|it| it.idle_ticks as f64 * TICK_MS as f64 / 1000.0),
        );
        add(
            "safezone_fleet_site_rejected_total",
            "Its records that were malformed",
            input.map(|it| it.rejected as f64),
        );
        add(
            "safezone_fleet_site_late_total",
            "Its records that were too old",
            input.map(|it| it.late as f64),
        );
        add(
            "safezone_fleet_site_unreadable_total",
            "Its fields that were taken as absent",
            input.map(|it| it.unreadable as f64),
        );
    }

    fn encode(&self, encoder: &mut DescriptorEncoder) -> fmt::Result {
        for (name, Family { help, samples }) in &self.0 {
            let counter = name.strip_suffix("_total");
            let kind = if counter.is_some() { MetricType::Counter } else { MetricType::Gauge };
            let mut family = encoder.encode_descriptor(counter.unwrap_or(name), help, None, kind)?;
            if let [(labels, value)] = &samples[..]
                && labels.is_empty()
            {
                match counter {
                    Some(_) => ConstCounter::new(*value).encode(family)?,
                    None => ConstGauge::new(*value).encode(family)?,
                }
                continue;
            }
            for (labels, value) in samples {
                let sample = family.encode_family(labels)?;
                match counter {
                    Some(_) => ConstCounter::new(*value).encode(sample)?,
                    None => ConstGauge::new(*value).encode(sample)?,
                }
            }
        }
        Ok(())
    }
}

/// A page may have the label `__name__`, but in a series that is the metric's name.
fn series_labels(of_page: Vec<String>) -> Vec<String> {
    let mut free = String::from("group___name__");
    while of_page.contains(&free) {
        free.insert_str(0, "group_");
    }
    of_page.into_iter().map(|name| if name == "__name__" { free.clone() } else { name }).collect()
}

/// A label's value as OpenMetrics writes it.
fn escaped(value: &str) -> String {
    value.replace('\\', r"\\").replace('"', r#"\""#).replace('\n', r"\n")
}

#[cfg(test)]
mod tests {
    #[test]
    fn no_label_of_a_group_takes_the_place_of_its_metrics_name() {
        let labels = |names: [&str; 2]| super::series_labels(names.map(String::from).into());
        assert_eq!(labels(["__name__", "host"]), ["group___name__", "host"]);
        assert_eq!(labels(["__name__", "group___name__"]), ["group_group___name__", "group___name__"]);
    }

    #[test]
    fn a_key_cannot_end_its_label_or_its_line() {
        assert_eq!(super::escaped("a\\\"} 1\nup"), r#"a\\\"} 1\nup"#);
    }
}
