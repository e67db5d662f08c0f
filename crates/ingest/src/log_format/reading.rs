//! Finds the one way in which a server can have written a line.
//!
//! A reading gives each variable a value of its kind. Further fields may follow the format's end. All readings are
//! followed at once, variable by variable, and a line is read only if exactly one gets to the end.

use std::ops::Range;

use super::kind::{Item, Kind, is_number};
use super::template::{Escape, Template, Variable};
use crate::{escapes, upstreams};

/// What may stand between a format's end and a further field.
const SEPARATORS: &[u8] = b" \t,;|";
/// A line in which one variable can end in more places than this is taken to have several readings. That keeps the work
/// linear in the line's length, whatever a client puts into it.
const MAX_ENDS: usize = 64;

/// Why a line was not read, with the index of the variable at fault.
pub(super) enum Unread {
    NoReading(usize),
    SeveralReadings(usize),
}

/// Memory that is used again for each line.
#[derive(Default)]
pub(super) struct Reader {
    /// The start of the first variable, and then the steps over each variable in turn.
    steps: Vec<Step>,
    /// For each variable, the last place at which it can end and leave room for the rest of the format. It is worked out
    /// only for a line in which some variable has a choice.
    latest_ends: Vec<usize>,
    values: Vec<Range<usize>>,
    pass: Pass,
}

/// Which readings are followed.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Pass {
    #[default]
    All,
    /// For a line that has several: only those whose lists name equally many upstreams, as nginx's always do, and that
    /// do not part a time from its zone.
    TieBreak,
}

/// One way to get past a variable and the text that follows it.
#[derive(Clone, Copy)]
struct Step {
    /// Where the next variable starts.
    at: usize,
    /// The step over the variable before.
    from: usize,
    /// If several readings come this way, a variable at whose end they part.
    fork: Option<usize>,
    /// How many items the lists so far have had, in a tie-break.
    upstreams: Option<usize>,
}

impl Step {
    #[cold]
    fn wins_tie_break(&mut self, kind: Kind, value: &[u8], after: &[u8]) -> bool {
        match (kind, value, after) {
            (Kind::Upstreams(_), ..) => {
                let items = upstreams::items(value).count();
                *self.upstreams.get_or_insert(items) == items
            }
            (Kind::Own, [.., b':', _, _, b':', _, _], [b' ', b'+' | b'-', b'0' | b'1', _, _, _, ..]) => false,
            _ => true,
        }
    }
}

impl Reader {
    /// Where each variable's value lies in the line.
    pub fn read(&mut self, template: &Template, line: &[u8]) -> Result<&[Range<usize>], Unread> {
        match self.follow(template, line, Pass::All) {
            Err(several @ Unread::SeveralReadings(_)) => {
                self.follow(template, line, Pass::TieBreak).or(Err(several))?
            }
            outcome => outcome?,
        }
        Ok(&self.values)
    }

    fn follow(&mut self, template: &Template, line: &[u8], pass: Pass) -> Result<(), Unread> {
        if !line.starts_with(&template.prefix) {
            return Err(Unread::NoReading(0));
        }
        self.pass = pass;
        self.steps.clear();
        self.latest_ends.clear();
        self.steps.push(Step { at: template.prefix.len(), from: 0, fork: None, upstreams: None });
        let mut starts = 0..1;
        for index in 0..template.variables.len() {
            for from in starts.clone() {
                self.step_over(template, index, line, from, starts.end)?;
            }
            starts = starts.end..self.steps.len();
            if starts.is_empty() {
                return Err(Unread::NoReading(index));
            }
        }
        let (last, mut step) = (template.variables.len() - 1, self.steps[starts.start]);
        let rival = (starts.len() > 1).then(|| self.fork(last, step, self.steps[starts.start + 1]));
        if let Some(fork) = step.fork.or(rival) {
            return Err(Unread::SeveralReadings(fork));
        }
        self.values.resize(last + 1, 0..0);
        for (value, variable) in self.values.iter_mut().zip(&template.variables).rev() {
            *value = self.steps[step.from].at..step.at - variable.end.len();
            step = self.steps[step.from];
        }
        if may_hold_further_fields(template, &line[self.values[last].clone()]) {
            return Err(Unread::SeveralReadings(last));
        }
        Ok(())
    }

    /// Adds a step for each value that a variable can have after the step `from`. Its steps begin at `first`.
    #[inline]
    fn step_over(
        &mut self,
        template: &Template,
        index: usize,
        line: &[u8],
        from: usize,
        first: usize,
    ) -> Result<(), Unread> {
        let (variable, next) = (&template.variables[index], template.variables.get(index + 1));
        let Step { at: start, fork, upstreams, .. } = self.steps[from];
        let (text, kind, end) = (&line[start..], variable.kind, &*variable.end);
        let (shortest, reach) = lengths(variable, template.escape, text);
        // Only a client can make the next value begin with the rest of a list's separator.
        let is_whole_list = matches!(kind, Kind::Upstreams(_)) && next.is_none_or(|it| !it.kind.is_clients());
        for length in (shortest..reach + 1).filter(|&length| begins_with(&text[length..], end)) {
            if self.steps.len() > first && start + length > self.latest_end(template, index, line) {
                break;
            }
            let (value, after) = text.split_at(length);
            if next.is_none() && !can_end_format(variable, value, &after[end.len()..])
                || !kind.fits(value, reach)
                || is_whole_list && upstreams::is_cut(value, after, end)
            {
                continue;
            }
            let mut step = Step { at: start + length + end.len(), from, fork, upstreams };
            if self.pass == Pass::TieBreak && !step.wins_tie_break(kind, value, after) {
                continue;
            }
            let meets = |other: &Step| (other.at, other.upstreams) == (step.at, step.upstreams);
            match (first..self.steps.len()).find(|&other| meets(&self.steps[other])) {
                Some(other) if self.steps[other].fork.is_some() => {}
                Some(other) => self.steps[other].fork = Some(self.fork(index, step, self.steps[other])),
                None if self.steps.len() - first == MAX_ENDS => return Err(Unread::SeveralReadings(index)),
                None => self.steps.push(step),
            }
        }
        Ok(())
    }

    fn latest_end(&mut self, template: &Template, index: usize, line: &[u8]) -> usize {
        if self.latest_ends.is_empty() {
            let mut rest = line;
            for Variable { end, .. } in template.variables.iter().rev() {
                rest = &rest[..(0..rest.len() + 1).rfind(|&at| begins_with(&rest[at..], end)).unwrap_or(0)];
                self.latest_ends.push(rest.len());
            }
            self.latest_ends.reverse();
        }
        self.latest_ends[index]
    }

    /// The first variable that ends elsewhere in the two readings that take these steps over the variable `index`.
    fn fork(&self, mut index: usize, mut one: Step, mut other: Step) -> usize {
        while one.from != other.from {
            (index, one, other) = (index - 1, self.steps[one.from], self.steps[other.from]);
        }
        index
    }
}

/// The least and the greatest length of a variable's value at the start of `text`.
#[inline]
fn lengths(variable: &Variable, escape: Escape, text: &[u8]) -> (usize, usize) {
    let exactly = |length| (length, length);
    let escaped = |text| {
        let reach = escapes::value_length(text);
        variable.fence.map_or((0, reach), |fence| exactly(reach.saturating_sub(fence)))
    };
    match (variable.kind, variable.kind.reach(text), escape) {
        (Kind::Time, Some(reach), _) => exactly(reach),
        (Kind::One(Item::AnyWord), Some(reach), Escape::Backslash) => {
            let (shortest, longest) = escaped(&text[..text.len().min(reach + variable.end.len())]);
            (shortest, longest.min(reach))
        }
        (_, Some(reach), _) => (0, reach),
        // A text with which the format ends is the rest of the line.
        (_, None, Escape::None) if variable.end.is_empty() => exactly(text.len()),
        (_, None, _) if variable.end.is_empty() => exactly(memchr::memchr(b'\t', text).unwrap_or(text.len())),
        (_, None, Escape::None) => (0, text.len()),
        // Apache's way to write the empty name, which any client can give.
        (Kind::User | Kind::Text, ..) if variable.name == "remote_user" && text.starts_with(b"\"\" ") => {
            exactly(2)
        }
        (_, None, Escape::Backslash) => escaped(text),
    }
}

/// Faster than `starts_with` for the few bytes between two variables.
#[inline]
fn begins_with(text: &[u8], start: &[u8]) -> bool {
    text.len() >= start.len() && start.iter().zip(text).all(|(one, other)| one == other)
}

/// Whether the `rest` of a line, after the format's last variable and its end, is nothing or further fields.
fn can_end_format(last: &Variable, value: &[u8], rest: &[u8]) -> bool {
    let Some(separator) = rest.first() else { return true };
    match value {
        [] if last.end.is_empty() => false,
        // A server's name that is a regular expression.
        [b'~', ..] if last.end.is_empty() => separator.is_ascii_whitespace(),
        _ => SEPARATORS.contains(separator),
    }
}

/// Whether the rest of a line, as the value of one of nginx's texts, is as likely a shorter value and further fields: it
/// has a bare quote, or ends in a number or a dash after the format's own separator. Many an agent does end in a number.
fn may_hold_further_fields(template: &Template, value: &[u8]) -> bool {
    let [.., before, last] = &template.variables[..] else { return false };
    if !last.end.is_empty() || !last.kind.is_text() || last.kind == Kind::Own {
        return false;
    }
    let separator = before.end.iter().rfind(|byte| SEPARATORS.contains(byte));
    let last_word = separator.and_then(|&it| memchr::memrchr(it, value)).map(|at| &value[at + 1..]);
    last_word.is_some_and(|word| word == b"-" || is_number(word) && last.name != "http_user_agent")
        || template.escape == Escape::Backslash && escapes::value_length(value) < value.len()
}
