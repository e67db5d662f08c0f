//! `[5m]` and `offset 1h`, which give a statistic a window of its own.

use crate::Window;
use crate::duration::{MAX_DURATION_MS, TICK_MS, whole_ticks};
use crate::error::{Mistake, Span};
use crate::syntax::{Ast, Form, Period};

/// A site keeps one pane for each step of a window's reach.
const MAX_STEPS: u64 = 1 << 16;

/// What is inside the `[…]` and `offset` that end `ast`, if any do, and the window that it is over.
///
/// The innermost length holds, and offsets add up.
pub(super) fn peel<'a>(mut ast: &'a Ast<'a>, mut window: Window) -> Result<(&'a Ast<'a>, Window), Mistake> {
    while let Form::Over { operand, period, duration } = &ast.form {
        let ticks = whole_ticks(duration.text, &duration.span)?;
        window = match period {
            Period::Last => Window::new(ticks, window.offset_ticks),
            Period::Offset => Window::new(window.ticks, window.offset_ticks + ticks),
        };
        ast = operand;
    }
    Ok((ast, window))
}

/// Refuses a window that a site could not keep.
pub(super) fn check(window: Window, span: &Span) -> Result<(), Mistake> {
    if window.offset_ticks > MAX_DURATION_MS / TICK_MS {
        return Err(Mistake::new(span, "the offsets add up to more than 30 days", "use a shorter one"));
    }
    if window.span_ticks() / window.step_ticks > MAX_STEPS {
        let help = "use a longer window, in whole minutes, or a shorter offset";
        return Err(Mistake::new(span, "this window is too short to keep for so long an offset", help));
    }
    Ok(())
}
