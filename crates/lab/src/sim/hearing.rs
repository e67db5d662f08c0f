//! Writes down what leaders could know of the sites. The checker judges pages by that.

use std::collections::BTreeMap;
use std::ops::Range;

use safezone_protocol::coordinator::STEP_MS;
use safezone_protocol::message::FromSite;
use safezone_protocol::store::Fleet;
use safezone_protocol::{Caveat, Coverage, Epoch, GapKind, Gaps, SiteId, Term, Tick};

use super::plan::{Configs, number_of};
use super::visits::Visit;
use crate::promises::{Heard, Hearing, Hole, Sight, Spell, Word};

/// What leaders have heard so far.
#[derive(Default)]
pub struct Listener {
    hearing: Hearing,
    /// By coordinator, its term if it leads, and what it had at its last step.
    leaders: BTreeMap<usize, (Option<Term>, Vec<Standing>)>,
    /// By coordinator, rule and site, the tick of the last word that was written down, and its place in the hearing.
    words: BTreeMap<(usize, String, usize), (Option<Tick>, usize)>,
}

/// What one leader has had of one rule's sites for some steps in a row.
struct Standing {
    rule: String,
    /// Those that are present, missing and excluded.
    sites: [Vec<SiteId>; 3],
    /// The sights of those that are present, and lack something.
    lacks: BTreeMap<SiteId, Sight>,
    when_ms: Range<u64>,
}

impl Listener {
    /// A coordinator has made a step. `fleet` has every site that ever was a member.
    pub fn note_step<'a>(
        &mut self,
        coordinator: usize,
        now_ms: u64,
        coverage: impl Iterator<Item = Coverage<'a>>,
        lent: impl Iterator<Item = &'a str>,
        fleet: &Fleet,
    ) {
        let mut coverage = coverage.peekable();
        let (last_term, mut old) = self.leaders.remove(&coordinator).unwrap_or_default();
        let (mut term, mut new) = (coverage.peek().map(|it| it.term), Vec::new());
        // A rule that is lent goes on by what it had as it left.
        for rule in lent {
            term = term.or(last_term);
            for mut standing in old.extract_if(.., |it| it.rule == rule && it.when_ms.end == now_ms) {
                standing.when_ms.end += STEP_MS;
                new.push(standing);
            }
            let spells = self.hearing.words.get_mut(rule).into_iter().flatten();
            for (number, spells) in spells {
                let last = self.words.get(&(coordinator, rule.into(), *number));
                let last = last.and_then(|(_, place)| spells.get_mut(*place));
                last.filter(|it| it.when_ms.end == now_ms)
                    .into_iter()
                    .for_each(|it| it.when_ms.end += STEP_MS);
            }
        }
        self.hearing.terms_ms.extend((term.is_some() && term != last_term).then_some(now_ms));
        for coverage in coverage {
            self.note_words(coordinator, now_ms, &coverage, fleet);
            let Coverage { rule, present, missing, excluded, gaps, .. } = coverage;
            let (sites, until_ms) = ([present, missing, excluded], now_ms + STEP_MS);
            let lacks = BTreeMap::from_iter(gaps.iter().map(|(site, gaps)| (*site, sight_of(gaps))));
            let goes_on = |it: &Standing| {
                it.when_ms.end == now_ms && it.rule == rule && it.sites == sites && it.lacks == lacks
            };
            let mut standing =
                old.iter().position(goes_on).map(|place| old.remove(place)).unwrap_or_else(|| Standing {
                    rule: rule.into(),
                    sites: sites.map(Vec::from),
                    lacks,
                    when_ms: now_ms..until_ms,
                });
            standing.when_ms.end = until_ms;
            new.push(standing);
        }
        old.into_iter().for_each(|standing| self.close(standing, fleet));
        self.leaders.insert(coordinator, (term, new));
    }

    fn note_words(&mut self, coordinator: usize, now_ms: u64, coverage: &Coverage, fleet: &Fleet) {
        for (&site, &tick) in &coverage.words {
            let Some(number) = number_of(fleet, site) else { continue };
            let spells =
                self.hearing.words.entry(coverage.rule.into()).or_default().entry(number).or_default();
            let last =
                self.words.entry((coordinator, coverage.rule.into(), number)).or_insert((tick, spells.len()));
            if last.0 != tick || spells.get(last.1).is_none_or(|it| it.when_ms.end != now_ms) {
                let word = coverage.word_of(site).map(|it| Word {
                    when_ms: 0..0,
                    secret: it.hashing.secret,
                    bucket_bits: it.hashing.bits,
                    sums: it.sums,
                    floors: it.floors,
                    debts: it.debts,
                    has_every_key: !it.may_lack_keys,
                });
                *last = (tick, spells.len());
                spells.push(Word { when_ms: now_ms..now_ms, ..word.unwrap_or_default() });
            }
            spells[last.1].when_ms.end = now_ms + STEP_MS;
        }
    }

    fn close(&mut self, Standing { rule, sites, mut lacks, when_ms }: Standing, fleet: &Fleet) {
        let by_site = self.hearing.sights.entry(rule).or_default();
        for (sites, usual) in sites.iter().zip([Sight::AtHand(Vec::new()), Sight::Missing, Sight::Excused]) {
            for site in sites {
                let Some(number) = number_of(fleet, *site) else { continue };
                let sight = lacks.remove(site).unwrap_or(usual.clone());
                let spells = by_site.entry(number).or_default();
                match spells
                    .last_mut()
                    .filter(|last| last.when_ms.end == when_ms.start && last.sight == sight)
                {
                    Some(last) => last.when_ms.end = when_ms.end,
                    None => spells.push(Spell { when_ms: when_ms.clone(), sight }),
                }
            }
        }
    }

    /// The store has taken a transaction, and is in the generation that `began` at this epoch.
    pub fn note_generation(&mut self, at_ms: u64, began: Epoch) {
        let generations = &mut self.hearing.generations;
        generations.extend((began.0 > generations.last().map_or(0, |it| it.1)).then_some((at_ms, began.0)));
    }

    /// A coordinator has read a message from an honest site.
    pub fn note_message(
        &mut self,
        (site, at_ms, is_leader): (usize, u64, bool),
        message: &FromSite,
        configs: &Configs,
    ) {
        let (FromSite::Report(report) | FromSite::Clock(_, Some(report))) = message else { return };
        let Hearing { reports, sums, holes, .. } = &mut self.hearing;
        reports.entry(site).or_default().extend(is_leader.then_some(Heard { at_ms, tick: report.through }));
        let Some(rules) = configs.0.iter().find(|rules| rules.digest() == report.rules_digest) else {
            return;
        };
        for (index, rule) in rules.rules().iter().enumerate() {
            let samples = report.samples.iter().filter(|sample| sample.rule == index);
            for sample in samples.clone().filter(|_| is_leader) {
                sums.entry(rule.name.clone())
                    .or_default()
                    .entry(site)
                    .or_default()
                    .push(Heard { at_ms, tick: sample.tick });
            }
            for gaps in samples.map(|sample| &sample.gaps).chain([Gaps::of_rule(&report.gaps, index)]) {
                let (last, sight) =
                    (holes.get(&rule.name).and_then(|it| it.get(&site)?.last()), sight_of(gaps));
                if last.map_or(!gaps.is_empty(), |(_, last)| *last != sight) {
                    holes.entry(rule.name.clone()).or_default().entry(site).or_default().push((at_ms, sight));
                }
            }
        }
    }

    /// All that was heard, once the run is over.
    pub fn finish(mut self, fleet: &Fleet, visits: &[Visit]) -> Hearing {
        for standing in std::mem::take(&mut self.leaders).into_values().flat_map(|(_, all)| all) {
            self.close(standing, fleet);
        }
        let spells = self.hearing.sights.values_mut().flat_map(BTreeMap::values_mut);
        spells.for_each(|spells| spells.sort_by_key(|spell| spell.when_ms.start));
        for Visit { at_ms, view, .. } in visits {
            for rule in &view.rules {
                self.hearing
                    .unconfirmed
                    .entry(rule.name.clone())
                    .or_default()
                    .push((*at_ms, rule.unconfirmed));
            }
        }
        self.hearing
    }
}

fn sight_of(gaps: &Gaps) -> Sight {
    let is_lost = |cause: &Caveat| cause.kind() == GapKind::Unseen;
    if gaps
        .causes()
        .any(|cause| is_lost(cause) && !matches!(cause, Caveat::LostInput | Caveat::TooManyGroups))
    {
        return Sight::Unfilled;
    }
    let holes = gaps.iter().filter(|gap| gap.cause != Caveat::TooManyGroups).map(|gap| Hole {
        ticks: gap.from.0..if gap.is_growing { u64::MAX } else { gap.through.0 + 1 },
        part: gap.part.fraction(),
        is_lost: is_lost(&gap.cause),
        is_refused: !is_lost(&gap.cause) && !gap.is_nameless,
    });
    Sight::AtHand(holes.collect())
}
