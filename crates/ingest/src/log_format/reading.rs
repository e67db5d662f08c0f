//! Finds the one way in which a server can have written a line.
//!
//! A reading gives each variable a value of its kind. Further fields may follow the format's end. All readings are
//! followed at once, variable by variable, and a line is read only if exactly one gets to the end.

use std::ops::Range;

use super::forced::{self, End};
use super::kind::{Item, Kind, is_number};
use super::template::{Escape, Template, Variable};
use crate::{escapes, upstreams};

/// What may stand between a format's end and a further field.
const SEPARATORS: &[u8] = b" \t,;|";
/// A line in which one variable can end in more places than this is taken to have several readings.
const MAX_ENDS: usize = 64;
/// So is one whose bytes have been looked at this often. That keeps the work linear in a body's length, whatever its
/// format is and whatever a client puts into it.
const MAX_LOOKS: usize = 512;

/// Why a line was not read, with the index of the variable at fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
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
    looks_left: usize,
}

/// Which readings are followed.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Pass {
    #[default]
    All,
    /// For a line that has several: only those whose lists name equally many upstreams, as nginx's always do, and that
    /// do not part a time from its zone.
    TieBreak,
    /// For a line that has none: also those in which the protocol has the spaces that a client may send after it.
    Padded,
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
        if self.follow_forced(template, line).is_some() {
            debug_assert_eq!(
                Self::default().follow_all(template, line),
                Ok(&self.values[..]),
                "{}",
                line.escape_ascii()
            );
            return Ok(&self.values);
        }
        self.follow_all(template, line)
    }

    /// `None` says nothing of how many readings the line has.
    fn follow_forced(&mut self, template: &Template, line: &[u8]) -> Option<()> {
        let mut start = (template.prefix.is_empty() || line.starts_with(&template.prefix))
            .then_some(template.prefix.len())?;
        self.values.clear();
        for (index, variable) in template.variables.iter().enumerate() {
            let end = match forced::end(variable, template.escape, line, start)? {
                End::Only(end) => end,
                End::First(end) => {
                    latest_ends(&template.variables[index..], line).last().filter(|&latest| latest == end)?
                }
            };
            (variable.ends_at(line, end) && variable.fits(&line[start..end], end - start)).then_some(())?;
            self.values.push(start..end);
            start = end + variable.end.len();
        }
        let (last, value) = (template.variables.last()?, &line[self.values.last()?.clone()]);
        (can_end_format(last, value, &line[start..]) && !may_hold_further_fields(template, value))
            .then_some(())
    }

    #[inline(never)]
    fn follow_all(&mut self, template: &Template, line: &[u8]) -> Result<&[Range<usize>], Unread> {
        match self.follow(template, line, Pass::All) {
            Err(several @ Unread::SeveralReadings(_)) => {
                self.follow(template, line, Pass::TieBreak).or(Err(several))?
            }
            Err(none @ Unread::NoReading(_)) => {
                let protocol = template.protocol.ok_or(none)?;
                self.follow(template, line, Pass::Padded).or(Err(none))?;
                let value = &mut self.values[protocol];
                value.end = value.start + line[value.clone()].trim_ascii_end().len();
            }
            Ok(()) => {}
        }
        Ok(&self.values)
    }

    fn follow(&mut self, template: &Template, line: &[u8], pass: Pass) -> Result<(), Unread> {
        if !line.starts_with(&template.prefix) {
            return Err(Unread::NoReading(0));
        }
        (self.pass, self.looks_left) = (pass, MAX_LOOKS * (line.len() + 1));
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
        let (shortest, mut reach) = lengths(variable, template.escape, text);
        if self.pass == Pass::Padded && template.protocol == Some(index) && reach > 0 {
            reach += text[reach..].iter().take_while(|&&byte| byte == b' ').count();
        }
        self.look_at(reach, index)?;
        // Only a client can make the next value begin with the rest of a list's separator.
        let is_whole_list = matches!(kind, Kind::Upstreams(_)) && next.is_none_or(|it| !it.kind.is_clients());
        for length in (shortest..reach + 1).filter(|&length| variable.ends_at(text, length)) {
            if self.steps.len() > first && start + length > self.latest_end(template, index, line) {
                break;
            }
            self.look_at(length + self.steps.len() - first, index)?;
            let (value, after) = text.split_at(length);
            if next.is_none() && !can_end_format(variable, value, &after[end.len()..])
                || !variable.fits(value, reach)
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

    fn look_at(&mut self, bytes: usize, index: usize) -> Result<(), Unread> {
        self.looks_left = self.looks_left.checked_sub(bytes).ok_or(Unread::SeveralReadings(index))?;
        Ok(())
    }

    fn latest_end(&mut self, template: &Template, index: usize, line: &[u8]) -> usize {
        if self.latest_ends.is_empty() {
            self.latest_ends.extend(latest_ends(&template.variables, line));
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
        _ if variable.is_apaches_empty_user(text) => exactly(2),
        (_, None, Escape::Backslash) => escaped(text),
    }
}

/// For each of a format's last `variables`, from the very last back, the last place at which it leaves room for the others.
#[inline]
fn latest_ends(variables: &[Variable], mut line: &[u8]) -> impl Iterator<Item = usize> {
    variables.iter().rev().map(move |variable| {
        line = &line[..(0..line.len() + 1).rfind(|&at| variable.ends_at(line, at)).unwrap_or(0)];
        line.len()
    })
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

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    const NAMES: [&str; 12] = [
        "status",
        "request_time",
        "host",
        "remote_addr",
        "remote_logname",
        "remote_user",
        "upstream_addr",
        "upstream_status",
        "time_iso8601",
        "uri",
        "http_x",
        "own",
    ];
    const ENDS: [&str; 16] =
        [" ", " ", " ", "", "\t", ",", ", ", " : ", ":", "-", "\"", "\" \"", " \"", "] ", "a", "\\"];
    const PIECES: [&str; 9] = [
        "200",
        "0.1",
        "-",
        "a",
        "~",
        "\"\"",
        "\\\"",
        "\\x22",
        "a value that takes more than one step to scan",
    ];

    #[test]
    fn the_short_cut_finds_only_what_following_every_reading_finds() {
        let (random, mut taken) = (&mut StdRng::seed_from_u64(1), 0);
        for _ in 0..20_000 {
            let variable = |random: &mut StdRng| {
                format!("${{{}}}{}", NAMES.choose(random).unwrap(), ENDS.choose(random).unwrap())
            };
            let format = String::from_iter((0..random.random_range(1..5)).map(|_| variable(random)));
            let template = Template::parse(
                &format,
                *[Escape::Backslash, Escape::None].choose(random).unwrap(),
                Kind::Own,
            )
            .unwrap();
            for _ in 0..20 {
                let mut line = template.ordinary_line(random.random_range(0..3));
                for _ in 0..random.random_range(0..4) {
                    let (at, pieces) =
                        (random.random_range(0..=line.len()), *[&ENDS[..], &PIECES].choose(random).unwrap());
                    line.splice(
                        at..line.len().min(at + random.random_range(0..2)),
                        pieces.choose(random).unwrap().bytes(),
                    );
                }
                let (mut quick, mut plain) = (Reader::default(), Reader::default());
                if quick.follow_forced(&template, &line).is_some() {
                    assert_eq!(
                        plain.follow_all(&template, &line),
                        Ok(&quick.values[..]),
                        "{format} {:?}: {}",
                        template.escape,
                        line.escape_ascii()
                    );
                    taken += 1;
                }
            }
        }
        assert!(taken > 50_000, "{taken}");
    }
}
