//! Sums worked out again from the logged records, for new rules and for audits.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use anyhow::Context;
use safezone_protocol::{Caveat, Span, Tick};
use safezone_rules::{Batch, RuleSet};

use super::format::{BatchGroup, Contents};
use super::translate::Translation;
use super::{Catalog, Segment, columns};
use crate::window::{Fill, Pane, UnseenGaps};

/// Sums the batches of `ticks` for `rules`, and hands each tick's pane to `sink`, perhaps in parts.
pub fn reread(
    catalog: &Catalog,
    rules: &Arc<RuleSet>,
    ticks: Range<Tick>,
    sink: impl FnMut(Tick, Span, &Pane),
) -> anyhow::Result<UnseenGaps> {
    let mut reader = Reader {
        rules,
        logged_rules: Arc::clone(rules),
        ticks: ticks.clone(),
        sink,
        gaps: UnseenGaps::default(),
        logged: Batch::default(),
        translated: Batch::default(),
    };
    if let Some(removed) = catalog.removed {
        reader.gaps.note(Caveat::ShortLog, removed.tick);
    }
    let mut buffer = Vec::new();
    for segment in catalog.segments.iter().filter(|s| s.last.tick >= ticks.start && s.first.tick < ticks.end)
    {
        match segment.read(&mut buffer) {
            Ok(_) => reader.read(segment, &Contents::parse(&buffer))?,
            // It has grown old since the catalog was copied.
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                reader.gaps.note(Caveat::ShortLog, segment.last.tick);
            }
            Err(error) => {
                return Err(error).with_context(|| format!("cannot read {}", segment.path.display()));
            }
        }
    }
    Ok(reader.gaps)
}

/// Builds a fill that the window asked for.
pub fn fill(catalog: &Catalog, mut fill: Fill) -> anyhow::Result<Fill> {
    fill.narrow();
    let filled = build(catalog, fill.clone())?;
    fill.gaps = filled.gaps.clone();
    fill.exact_part().map_or(Ok(filled), |exact| build(catalog, exact))
}

fn build(catalog: &Catalog, mut fill: Fill) -> anyhow::Result<Fill> {
    let rules = Arc::clone(fill.rules());
    let gaps = reread(catalog, &rules, fill.ticks(), |tick, span, pane| fill.push(tick, span, pane))?;
    fill.gaps.merge(gaps);
    Ok(fill)
}

struct Reader<'a, Sink> {
    rules: &'a Arc<RuleSet>,
    logged_rules: Arc<RuleSet>,
    ticks: Range<Tick>,
    sink: Sink,
    gaps: UnseenGaps,
    logged: Batch,
    translated: Batch,
}

impl<Sink: FnMut(Tick, Span, &Pane)> Reader<'_, Sink> {
    fn read(&mut self, segment: &Segment, contents: &Contents<'_>) -> anyhow::Result<()> {
        if let Some(header) = contents.header {
            self.logged_rules = segment.rules(header, &self.logged_rules)?;
        }
        let translation = Translation::new(&self.logged_rules, self.rules);
        let mut next = segment.first.position;
        for groups in contents.groups.chunk_by(|a, b| a.tick == b.tick) {
            let (tick, first) = (groups[0].tick, groups[0].first);
            let mut pane = Pane::from(vec![0; self.rules.pane_keys().len()]);
            for group in groups {
                let unreadable =
                    self.ticks.contains(&tick) && self.add(group, &translation, &mut pane).is_none();
                if unreadable || group.first != next {
                    self.note_damage(segment, tick);
                }
                next = group.span().last + 1;
            }
            if tick >= self.ticks.end {
                return Ok(());
            } else if tick >= self.ticks.start {
                (self.sink)(tick, Span { first, last: next - 1 }, &pane);
            }
        }
        if next <= segment.last.position {
            self.note_damage(segment, segment.last.tick);
        }
        Ok(())
    }

    fn add(&mut self, group: &BatchGroup<'_>, translation: &Translation, pane: &mut Pane) -> Option<()> {
        for batch in &group.batches {
            let fields = self.logged_rules.fields();
            columns::unpack(batch.columns, batch.accepted as usize, fields, &mut self.logged)?;
            translation.apply(&self.logged, &mut self.translated, |field| {
                if self.rules.rules().iter().any(|rule| rule.fields.contains(&field)) {
                    self.gaps.note(Caveat::LacksField(self.rules.fields()[field].name.clone()), group.tick);
                }
            });
            pane.add(&Pane::of(self.rules, &self.translated));
        }
        Some(())
    }

    fn note_damage(&mut self, segment: &Segment, through: Tick) {
        tracing::error!(segment = %segment.path.display(), %through, "the log is damaged");
        self.gaps.note(Caveat::LostInput, through);
    }
}
