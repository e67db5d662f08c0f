# One line from the future made `backtest` leave out the rest of a log

**Fixed.** The backtest sorts a log: each record counts at its own time, so no line can make another late.
`lines_from_the_future_hold_back_no_other_wherever_they_are` has a first line, scattered lines and a run of 100 from the future.
[times-of-real-logs.md](../times-of-real-logs.md) has the decision. What follows is the earlier fix, which guessed, and whose code and tests are gone.

Found by a tester of the operator's tools, on real processes.

**How it showed.** One line of a log was dated an hour ahead. `backtest --records` left out every later line for that hour, and said SAFE over a minute of errors. Its warning blamed the sound lines. A site counts them all.

**The cause.** A log is held back until the time of its next line. All that followed was then later than `max_age`.

**The fix.** A line that jumps over 10 s ahead counts with those after it, if most of the next 31, and two at least, go on from where the log was. A warning says how many there were.
A first attempt looked only at the lines that follow. It took the few sound lines of a log that was mostly late for the wrong ones.
Two testers of the fix showed the same for a log's first line, which is now never moved. Such a file is the very same as one that begins with a line from the future.

**What it cost.** A log does not say when its lines were written, so this is a guess. Where most lines are from a clock that is ahead, or over 16 in a row are, the rest are still late. The warning counts them.

**The tests.** `a_line_from_the_future_holds_back_no_other_although_one_after_a_pause_waits_for_its_time` and `a_first_line_is_not_from_the_future_because_the_next_are_late`. `a_first_line_from_the_future_holds_back_no_other` is expected to fail.
