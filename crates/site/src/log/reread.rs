//! Reads the logged records again, for new rules, audits and queries.

use std::io;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use anyhow::Context;
use safezone_protocol::{Caveat, Span, Tick};
use safezone_rules::{Batch, RuleSet};

use super::format::{BatchGroup, Contents};
use super::translate::Translation;
use super::{Catalog, Misread, Segment, columns};
use crate::excess::Excess;
use crate::window::{Fill, Pane, PanesByDate, Stamp, UnseenGaps};

/// What is done with the logged batches.
pub trait Visitor {
    /// Whether it looks at a field. The columns of the others may be left empty.
    fn needs(&self, _field: usize) -> bool {
        true
    }

    /// How the batches that were logged under some rules are to be given for others.
    fn translation(&self, logged: &RuleSet, rules: &RuleSet) -> Translation {
        Translation::new(logged, rules)
    }

    /// Takes the batch at this position.
    fn batch(&mut self, position: u64, stamp: Stamp, batch: &Batch);

    /// A batch of this tick [has ages](columns::Unpacked::has_ages).
    fn has_ages(&mut self, _tick: Tick) {}

    /// The batches of this tick have been given. Another segment may have more of them.
    fn end_of_tick(&mut self, _tick: Tick) {}

    /// These batches cannot be read. None is later than the tick.
    fn hole(&mut self, _through: Tick, _positions: RangeInclusive<u64>) {}
}

/// Sums the batches that came at `ticks` for `rules`, and hands their panes to `sink`, as a window takes them.
///
/// It gives [`Caveat::LateRecords`] if the window may have held other sums, since an earlier release went by the records' ages.
pub fn reread(
    catalog: &Catalog,
    rules: &Arc<RuleSet>,
    ticks: Range<Tick>,
    sink: impl FnMut(Tick, Span, &Pane),
) -> anyhow::Result<UnseenGaps> {
    let mut summer = Summer::new(rules, sink);
    let mut gaps = sum_up(catalog, rules, ticks, &mut summer)?;
    summer.last_with_ages.into_iter().for_each(|tick| gaps.note(Caveat::LateRecords, tick));
    Ok(gaps)
}

fn sum_up(
    catalog: &Catalog,
    rules: &Arc<RuleSet>,
    ticks: Range<Tick>,
    summer: &mut impl Visitor,
) -> anyhow::Result<UnseenGaps> {
    let is_read = |field| rules.rules().iter().any(|rule| rule.fields.contains(&field));
    let mut gaps = UnseenGaps::default();
    if let Some(removed) = catalog.removed {
        gaps.note(Caveat::ShortLog, removed.tick);
    }
    gaps.merge(visit(catalog.segments_of(&ticks), rules, is_read, ticks.clone(), summer)?);
    Ok(gaps)
}

struct Summer<'a, Sink> {
    rules: &'a RuleSet,
    panes: PanesByDate,
    holes: Vec<(Tick, RangeInclusive<u64>)>,
    last_with_ages: Option<Tick>,
    sink: Sink,
}

impl<'a, Sink> Summer<'a, Sink> {
    fn new(rules: &'a RuleSet, sink: Sink) -> Self {
        Self { rules, panes: PanesByDate::default(), holes: Vec::new(), last_with_ages: None, sink }
    }
}

impl<Sink: FnMut(Tick, Span, &Pane)> Visitor for Summer<'_, Sink> {
    fn translation(&self, logged: &RuleSet, rules: &RuleSet) -> Translation {
        Translation::new(logged, rules).for_sums_of(logged, rules)
    }

    fn batch(&mut self, position: u64, stamp: Stamp, batch: &Batch) {
        self.panes.add(position, Pane::of(self.rules, batch).dated(stamp.backdated()));
    }

    fn has_ages(&mut self, tick: Tick) {
        self.last_with_ages = Some(tick);
    }

    fn end_of_tick(&mut self, tick: Tick) {
        std::mem::take(&mut self.panes).iter().for_each(|(span, pane)| (self.sink)(tick, span, pane));
    }

    fn hole(&mut self, through: Tick, positions: RangeInclusive<u64>) {
        self.holes.push((through, positions));
    }
}

/// Gives `visitor` the batches that came at `ticks` in these segments, with the columns of `rules`.
///
/// It is a gap if a batch lacks a field that `is_read`.
pub fn visit<'a>(
    segments: impl Iterator<Item = &'a Segment>,
    rules: &Arc<RuleSet>,
    is_read: impl Fn(usize) -> bool,
    ticks: Range<Tick>,
    visitor: &mut impl Visitor,
) -> anyhow::Result<UnseenGaps> {
    let mut reader = Reader {
        rules,
        is_read: (0..rules.fields().len()).map(is_read).collect(),
        logged_rules: Arc::clone(rules),
        ticks,
        visitor,
        gaps: UnseenGaps::default(),
        logged: Batch::default(),
        translated: Batch::default(),
        excess: Excess::default(),
    };
    let mut buffer = Vec::new();
    for segment in segments {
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

/// Builds a fill that the window asked for, and adds any new damage to the catalog's holes.
pub fn fill(catalog: &mut Catalog, mut fill: Fill) -> anyhow::Result<Fill> {
    fill.narrow();
    let filled = build(catalog, fill.clone())?;
    fill.gaps = filled.gaps.clone();
    fill.exact_part().map_or(Ok(filled), |exact| build(catalog, exact))
}

fn build(catalog: &mut Catalog, mut fill: Fill) -> anyhow::Result<Fill> {
    let (rules, ticks) = (Arc::clone(fill.rules()), fill.ticks());
    let sink = |tick, span, pane: &Pane| fill.push(tick, span, pane);
    let mut summer = Summer::new(&rules, sink);
    let gaps = sum_up(catalog, &rules, ticks.clone(), &mut summer)?;
    for (tick, hole) in summer.holes.into_iter().filter(|(tick, _)| *tick >= ticks.start) {
        fill.gaps.note(Caveat::LostInput, catalog.date_hole(tick, hole, fill.last_loss + 1));
    }
    fill.gaps.merge(gaps);
    fill.finish();
    Ok(fill)
}

struct Reader<'a, V> {
    rules: &'a Arc<RuleSet>,
    is_read: Vec<bool>,
    logged_rules: Arc<RuleSet>,
    ticks: Range<Tick>,
    visitor: &'a mut V,
    gaps: UnseenGaps,
    logged: Batch,
    translated: Batch,
    excess: Excess,
}

impl<V: Visitor> Reader<'_, V> {
    fn read(&mut self, segment: &Segment, contents: &Contents<'_>) -> anyhow::Result<()> {
        if let Some(header) = contents.header {
            let misread = segment.misread_fields(header);
            if misread.iter().any(|it| it == Misread::WEIGHT) {
                self.gaps.note(Caveat::LostInput, segment.last.tick);
                return Ok(());
            }
            self.logged_rules = segment.rules(header, &misread, &self.logged_rules)?;
        }
        let is_changed = self.logged_rules.fields() != self.rules.fields();
        let translation = is_changed.then(|| self.visitor.translation(&self.logged_rules, self.rules));
        let mut next = segment.first.position;
        for groups in contents.groups.chunk_by(|a, b| a.tick == b.tick) {
            let tick = groups[0].tick;
            for group in groups {
                let unreadable =
                    self.ticks.contains(&tick) && self.add(group, translation.as_ref()).is_none();
                if group.first != next {
                    self.note_damage(segment, tick, next..=group.first - 1);
                }
                if unreadable {
                    self.note_damage(segment, tick, group.first..=group.span().last);
                }
                next = group.span().last + 1;
            }
            if tick >= self.ticks.end {
                return Ok(());
            } else if tick >= self.ticks.start {
                self.visitor.end_of_tick(tick);
            }
        }
        if next <= segment.last.position {
            self.note_damage(segment, segment.last.tick, next..=segment.last.position);
        }
        Ok(())
    }

    fn add(&mut self, group: &BatchGroup<'_>, translation: Option<&Translation>) -> Option<()> {
        for (position, stamp, batch) in group.iter() {
            let (fields, records) = (self.logged_rules.fields(), batch.accepted as usize);
            let needs = |field| self.visitor.needs(field);
            let is_needed =
                |field| translation.map_or_else(|| needs(field), |it| it.made_of(field).any(needs));
            if columns::unpack_some(batch.columns, records, fields, is_needed, &mut self.logged)?.has_ages {
                self.visitor.has_ages(group.tick);
            }
            if let Some(translation) = translation {
                translation.apply(&self.logged, &mut self.translated, |field| {
                    if self.is_read[field] {
                        self.gaps
                            .note(Caveat::LacksField(self.rules.fields()[field].name.clone()), group.tick);
                    }
                });
            }
            self.give(position, stamp, translation.is_some());
        }
        Some(())
    }

    /// Hands the batch on, unless it was taken under other rules and its weights could overflow the sums of these.
    fn give(&mut self, position: u64, stamp: Stamp, is_translated: bool) {
        let tick = stamp.tick;
        let batch = if is_translated { &self.translated } else { &self.logged };
        let weight = self.rules.excess_weight(batch);
        if weight > 0 {
            let Some(excess) = self.excess.with(weight, tick, self.rules.longest_window_ticks()) else {
                return self.gaps.note(Caveat::ShortLog, tick);
            };
            self.excess = excess;
        }
        self.visitor.batch(position, stamp, batch);
    }

    fn note_damage(&mut self, segment: &Segment, through: Tick, positions: RangeInclusive<u64>) {
        self.visitor.hole(through, positions);
        tracing::error!(segment = %segment.path.display(), %through, "the log is damaged");
        self.gaps.note(Caveat::LostInput, through);
    }
}
