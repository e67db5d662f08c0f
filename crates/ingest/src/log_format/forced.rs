//! A short cut for a line in which no variable has a choice of where to end.

use super::kind::Kind;
use super::template::{Escape, Variable};
use crate::scan::{self, Chunk};
use crate::upstreams;

/// The first place at which a variable's value can end.
pub(super) enum End {
    Only(usize),
    /// The text that follows the variable may come again within its reach.
    First(usize),
}

/// `None` if the value that begins at `start` has an escape or is a list, or its end takes more to find for another reason.
/// That the variable's own end follows, and that the value is of its kind, is still to be checked.
#[inline(always)]
pub(super) fn end(variable: &Variable, escape: Escape, line: &[u8], start: usize) -> Option<End> {
    let (text, first) = (&line[start..], variable.end.first().copied());
    if variable.kind == Kind::Time {
        return Some(End::Only(start + variable.kind.reach(text)?));
    }
    if let Some(item) = variable.kind.item() {
        let stop = first.unwrap_or(b' ');
        let length =
            text.iter().position(|&byte| !item.has_plainly(byte) || byte == stop).unwrap_or(text.len());
        let rest = &text[length..];
        return match rest.first() {
            _ if matches!(variable.kind, Kind::Upstreams(_))
                && upstreams::after_separator(rest).is_some() =>
            {
                None
            }
            Some(b'"') if escape == Escape::Backslash => Some(End::Only(start + length)),
            Some(&byte) if item.has(byte) => {
                first.filter(|_| variable.fence.is_none()).map(|_| End::First(start + length))
            }
            _ => Some(End::Only(start + length)),
        };
    }
    let special = scan::find(line, start, Chunk::specials);
    let is_reach = line.get(special).is_none_or(|&byte| byte != b'\\' && escape == Escape::Backslash);
    if !is_reach || variable.is_apaches_empty_user(text) {
        return None;
    }
    match (first, variable.fence) {
        (None, _) => (special == line.len()).then_some(End::Only(special)),
        (_, Some(fence)) => special.checked_sub(fence).filter(|&end| end >= start).map(End::Only),
        (Some(first), None) => {
            let next = |from| scan::find(line, from, |chunk| chunk.specials() | chunk.equal_to(first));
            let end = Some(next(start)).filter(|&end| end < special)?;
            let mut rival = next(end + 1);
            while rival < special && !variable.ends_at(line, rival) {
                rival = next(rival + 1);
            }
            Some(if rival < special { End::First(end) } else { End::Only(end) })
        }
    }
}
