//! A report, for people.

use std::fmt::{self, Display, Formatter};

use super::report::{Report, Stretch, percentile};
use crate::promises::Severity;

/// The rest are in the JSON.
const LINES_PER_LIST: usize = 12;

type Row = (&'static str, usize, fn(&Stretch) -> Option<f64>);

const ROWS: [Row; 11] = [
    ("seconds", 0, |s| Some(s.cost.seconds)),
    ("records acknowledged/s", 0, |s| Some(s.acked_records_per_s)),
    ("messages/site/s", 3, |s| Some(s.cost.messages_per_site_s)),
    ("  in the worst 10 s", 3, |s| Some(s.cost.worst_10s_messages_per_site_s)),
    ("wire bytes/site/s", 1, |s| Some(s.cost.wire_bytes_per_site_s)),
    ("kernel packets/site/s", 3, |s| s.cost.kernel_packets_per_site_s),
    ("kernel bytes/site/s", 1, |s| s.cost.kernel_bytes_per_site_s),
    ("cores: mean site", 4, |s| Some(s.cost.site_cores_mean)),
    ("       busiest site", 4, |s| Some(s.cost.site_cores_max)),
    ("       leader", 4, |s| Some(s.cost.leader_cores)),
    ("       coordinators, etcd", 4, |s| Some(s.cost.central_cores)),
];

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        self.write_stretches(f)?;
        writeln!(f)?;
        writeln!(
            f,
            "memory          {:.1} MiB at a site, {:.1} MiB at the leader",
            self.site_rss_mib_max, self.leader_rss_mib
        )?;
        match self.steps_within_ms {
            u64::MAX => writeln!(f, "longest step    beyond the highest bucket")?,
            ms => writeln!(f, "longest step    under {ms} ms")?,
        }
        if let (Some(p50), Some(p99)) = (self.ack_p50_ms, self.ack_p99_ms) {
            writeln!(f, "acknowledged    in {p50:.1} ms, p99 {p99:.1} ms; {} retries", self.retries)?;
        }
        writeln!(f, "faults          {}", self.faults.len())?;
        self.member_losses.iter().try_for_each(|loss| writeln!(f, "  {loss}"))?;
        writeln!(f, "UNCERTAIN       {} spells", self.uncertain.len())?;
        for spell in self.uncertain.iter().take(LINES_PER_LIST) {
            let at_s = (spell.from_unix_ms as f64 - self.whole.from_unix_ms as f64) / 1000.0;
            writeln!(f, "  {} at {at_s:.1} s, for {} ms", spell.rule, spell.lasted_ms)?;
        }
        if let Some(worst) = self.verdict.waited_delays_ms.iter().max() {
            writeln!(
                f,
                "after a `for`   {} alerts, the slowest in {worst} ms",
                self.verdict.waited_delays_ms.len()
            )?;
        }
        write!(f, "alerts          {}", self.verdict.alert_delays_ms.len())?;
        if let (Some(median), Some(worst)) = (self.alert_delay_median_ms, self.alert_delay_worst_ms) {
            write!(f, ", after a median of {median} ms and at worst {worst} ms")?;
        }
        let mut partial_ms = self.verdict.partial_delays_ms.clone();
        partial_ms.sort_unstable();
        if let Some((median, worst)) = percentile(&partial_ms, 50).zip(partial_ms.last()) {
            let count = partial_ms.len();
            write!(f, "\n  partial       {count}, after a median of {median} ms and at worst {worst} ms")?;
        }
        let (checked, unjudged) = (self.verdict.cuts_checked, self.verdict.cuts_unjudged);
        write!(f, "\ncuts            {checked} checked, {unjudged} not")?;
        if self.verdict.counts.incidents_checked > 0 {
            write!(f, "\nincidents       {} checked", self.verdict.counts.incidents_checked)?;
        }
        let (wrong, late): (Vec<_>, Vec<_>) =
            self.verdict.broken.iter().partition(|it| it.severity == Severity::Wrong);
        write!(f, "\nbroken promises {}", self.broken_promises)?;
        if self.broken_promises > 0 {
            write!(f, ": {} wrong, {} late", wrong.len(), late.len())?;
        }
        wrong.iter().chain(&late).take(LINES_PER_LIST).try_for_each(|broken| write!(f, "\n  {broken}"))?;
        self.comparison.iter().try_for_each(|comparison| write!(f, "\n\n{comparison}"))
    }
}

impl Report {
    fn write_stretches(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let mut columns: Vec<_> =
            self.stretches.iter().map(|(name, stretch)| (name.as_str(), stretch)).collect();
        columns.sort_by_key(|(_, stretch)| stretch.from_unix_ms);
        columns.insert(0, ("whole", &self.whole));
        write!(f, "{:<26}", format!("{} sites", self.sites))?;
        columns.iter().try_for_each(|(name, _)| write!(f, "{name:>12}"))?;
        for (label, decimals, figure) in ROWS {
            write!(f, "\n{label:<26}")?;
            for (_, stretch) in &columns {
                write!(
                    f,
                    "{:>12}",
                    figure(stretch).map_or("-".into(), |figure| format!("{figure:.decimals$}"))
                )?;
            }
        }
        if self.unanswered.is_some() {
            write!(f, "\nlongest with no answer, s")?;
        }
        for rule in self.whole.longest_unanswered_ms.keys() {
            write!(f, "\n  {rule:<24}")?;
            for (_, stretch) in &columns {
                write!(f, "{:>12.1}", stretch.longest_unanswered_ms[rule] as f64 / 1000.0)?;
            }
        }
        writeln!(f)
    }
}
