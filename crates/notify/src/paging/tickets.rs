//! The alerts that follow troubles: how long each cause has lasted, and which tickets are open.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::book::Book;
use super::page::{Id, subject_of};
use crate::labels::subject_of_ticket;
use crate::troubles::{Cause, HEARING_MS, Trouble, Troubles};
use crate::{Alert, Evidence, Labels};

/// A ticket's labels, since when it has been called for, and by which cause.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct SavedWait(pub Labels, pub u64, #[serde(default)] pub Cause);

#[derive(Clone, Debug, Default)]
pub(super) struct Tickets {
    /// By [subject](subject_of_ticket), so that an edit of labels neither restarts a wait nor closes a ticket.
    all: BTreeMap<Labels, Ticket>,
    /// When this leader last looked for troubles.
    looked_ms: Option<u64>,
}

#[derive(Clone, Debug, Default)]
struct Ticket {
    waits: BTreeMap<Cause, Wait>,
    /// Its page, and that page's rule.
    open: Option<(Id, String)>,
}

#[derive(Clone, Copy, Debug)]
struct Wait {
    since_ms: u64,
    /// When the cause was last seen, and when it was last seen or hidden.
    seen_ms: Option<u64>,
    possible_ms: u64,
}

impl Tickets {
    pub fn inherit(waits: Vec<SavedWait>) -> Self {
        let mut tickets = Self::default();
        for SavedWait(labels, since_ms, cause) in waits {
            let wait = Wait { since_ms, seen_ms: None, possible_ms: 0 };
            tickets.all.entry(subject_of_ticket(&labels)).or_default().waits.insert(cause, wait);
        }
        tickets
    }

    pub fn waits(&self) -> Vec<SavedWait> {
        let waits =
            self.all.iter().flat_map(|(subject, it)| it.waits.iter().map(move |wait| (subject, wait)));
        waits.map(|(subject, (cause, wait))| SavedWait(subject.clone(), wait.since_ms, *cause)).collect()
    }

    /// Whether this leader has looked, and no ticket with these labels is about to open.
    pub fn rules_out(&self, labels: &Labels) -> bool {
        self.looked_ms.is_some()
            && self.all.get(&subject_of_ticket(labels)).is_none_or(|it| it.open.is_some())
    }

    /// Takes in all the troubles that there are now.
    pub fn see(&mut self, book: &mut Book, now_ms: u64, mut troubles: Troubles) {
        let looked_ms = self.looked_ms.replace(now_ms);
        if looked_ms.is_none() {
            self.take_over(book, now_ms);
        }
        let before = self.waits();
        for (subject, _) in troubles.found.iter().filter(|(_, trouble)| trouble.seen.is_some()) {
            self.all.entry(subject.clone()).or_default();
        }
        self.all.retain(|subject, ticket| {
            let trouble = troubles.found.remove(subject);
            if let Some(trouble) = &trouble {
                ticket.note_causes(now_ms, looked_ms, trouble, &troubles);
            }
            ticket.step(book, now_ms, trouble)
        });
        book.has_new_writing |= before != self.waits();
    }

    /// Whatever the last leader knew of counts as possible until now, and began no later, whatever its clock said.
    fn take_over(&mut self, book: &mut Book, now_ms: u64) {
        let open = book.open_tickets().filter(|(_, it)| it.kind.is_ticket()).map(|(id, it)| (id, it.clone()));
        for (id, alert) in Vec::from_iter(open) {
            let ticket = self.all.entry(subject_of_ticket(&alert.labels)).or_default();
            if ticket.waits.is_empty() {
                let wait = Wait { since_ms: alert.starts_at_unix_ms, seen_ms: None, possible_ms: 0 };
                ticket.waits.insert(Cause::Lasting, wait);
            }
            if alert.starts_at_unix_ms > now_ms {
                book.rewrite(alert.rule(), id, |alert| alert.starts_at_unix_ms = now_ms);
            }
            ticket.open = Some((id, alert.rule().to_owned()));
        }
        for wait in self.all.values_mut().flat_map(|it| it.waits.values_mut()) {
            (wait.since_ms, wait.possible_ms) = (wait.since_ms.min(now_ms), now_ms);
        }
    }
}

impl Ticket {
    fn note_causes(&mut self, now_ms: u64, looked_ms: Option<u64>, trouble: &Trouble, all: &Troubles) {
        for (cause, wait) in self.waits.iter_mut().filter(|_| trouble.may_hide_causes) {
            let is_hidden = match cause {
                Cause::Lasting => true,
                Cause::Passing => self.open.is_some(),
                Cause::BlindAt(site) => {
                    all.absent_sites.contains(site) || all.unseen_rules.contains(trouble.alert.rule())
                }
            };
            if is_hidden {
                wait.possible_ms = now_ms;
            }
        }
        if let Some((cause, _)) = trouble.seen {
            // One cause that directly follows another makes one spell with it.
            let last = self.waits.values().find(|wait| wait.seen_ms.is_some() && wait.seen_ms == looked_ms);
            let since_ms = self.waits.get(&cause).or(last).map_or(now_ms, |wait| wait.since_ms);
            self.waits.insert(cause, Wait { since_ms, seen_ms: Some(now_ms), possible_ms: now_ms });
        }
    }

    /// Opens, rewords or closes the ticket. False once nothing is left of it.
    fn step(&mut self, book: &mut Book, now_ms: u64, trouble: Option<Trouble>) -> bool {
        let open = self.open.as_ref().and_then(|(id, rule)| Some((*id, book.written(rule, *id)?.clone())));
        let clears_after_ms = open.as_ref().map_or(0, |(_, alert)| alert.kind.clears_after_ms());
        let is_hazy = trouble.as_ref().is_some_and(|it| it.may_hide_causes);
        self.waits.retain(|cause, wait| {
            // Beside a site's trouble, blindness is known only from the sites' views, which are older than the rule's.
            let lasts_ms =
                if is_hazy && matches!(cause, Cause::BlindAt(_)) { HEARING_MS } else { clears_after_ms };
            wait.possible_ms == now_ms || now_ms < wait.possible_ms + lasts_ms
        });
        if let Some(Trouble { alert, seen: Some((cause, delay_ms)), .. }) = trouble {
            let Alert { evidence, annotations, .. } = &alert;
            match open {
                Some((id, open))
                    if (&open.evidence.summary, &open.annotations) != (&evidence.summary, annotations) =>
                {
                    book.rewrite(open.rule(), id, |open| {
                        open.evidence = Evidence { epoch: open.evidence.epoch, ..evidence.clone() };
                        open.annotations = annotations.clone();
                    });
                }
                None if now_ms >= self.waits[&cause].since_ms.saturating_add(delay_ms) => {
                    let (rule, subject) =
                        (alert.rule().to_owned(), subject_of(&subject_of_ticket(&alert.labels)));
                    self.open = Some((book.write(alert, subject, &book.present()), rule));
                }
                Some(_) | None => {}
            }
        }
        if let Some((id, rule)) = self.open.take_if(|_| self.waits.is_empty()) {
            book.end_in_words(&rule, id, now_ms, String::new());
        }
        !self.waits.is_empty()
    }
}
