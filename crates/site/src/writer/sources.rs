//! Keeps what the site knows of its sources on the disk, and tells them of each batch that is durable.

use safezone_protocol::{Gap, Tick};

use super::Writer;
use crate::inbox::Submission;
use crate::rejections::Rejections;
use crate::sources::{self, Delivery, Sources, Start};
use crate::state::State;
use crate::{files, lock};

impl Writer {
    /// Goes on from the process that left this state.
    pub(super) fn recall_intake(&mut self, earlier: &State) {
        let start = {
            let core = lock(&self.shared.core);
            let ran = earlier.open.max(core.sequencer.last_stamp().unwrap_or_default());
            Start {
                ran,
                sealed: core.start.sealed,
                now: core.now().tick(),
                last_batch: (core.start.position > 0)
                    .then(|| core.sequencer.last_stamp().unwrap_or_default()),
            }
        };
        let saved = files::read_if_present(&self.data.join(sources::FILE));
        // A file that cannot be read is as good as a damaged one.
        let saved = saved.unwrap_or_else(|error| {
            tracing::error!(%error, "cannot read {}", sources::FILE);
            Some(Vec::new())
        });
        let mut intake = lock(&self.shared.intake);
        intake.sources = Sources::load(saved.as_deref(), start);
        intake.rejections = Rejections::after(earlier.rejections);
        intake.gaps = self.state.get().refused_gaps.clone();
        // An earlier release counted only as much of a backlog as fitted a rule's shortest window.
        let too_old =
            |away: &Gap| Gap { through: away.through - self.rules.shortest_window_ticks(), ..away.clone() };
        intake.gaps.extend(earlier.absences.iter().map(too_old).filter(|gap| gap.from < gap.through));
        if let Some(spell) = earlier.rejections.spell {
            intake.sources.recall_rejections(spell.from, spell.through, spell.records);
        }
        drop(intake);
        // The file is there before the first batch, so a later start that misses it knows that it has been lost.
        self.save_sources(false);
    }

    pub(super) fn save_sources(&mut self, is_stopping: bool) {
        let Some((json, news)) = lock(&self.shared.intake).sources.to_save(is_stopping) else { return };
        let saved = files::replace(&self.data.join(sources::FILE), &json);
        if saved.is_ok() {
            lock(&self.shared.intake).sources.handle_saved(news);
        }
        self.log_failure("save what the sources have covered", saved);
    }

    /// A batch is durable with this stamp.
    pub(super) fn deliver(&self, tick: Tick, batch: &mut Submission) {
        let delivery = Delivery { age_ticks: batch.age_ticks.into(), ..std::mem::take(&mut batch.delivery) };
        lock(&self.shared.intake).sources.hear(tick, delivery);
    }

    /// A batch repeats one that was stamped so. It adds no records, but the site may not know yet which interval they cover.
    pub(super) fn deliver_again(&self, tick: Tick, batch: &mut Submission) {
        (batch.delivery.lines, batch.delivery.is_dropped) = (None, false);
        self.deliver(tick, batch);
    }
}
