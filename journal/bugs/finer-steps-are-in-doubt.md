# A window that is shortened to finer steps is UNCERTAIN for its new length

**Open.** It concerns keyed rules alone. Take a window that is edited from `1d` to `1h`, and a key whose only failures came in the old step of a minute in which the new window begins. In one world they came in its first second, and in the other in its last.
The site has added that minute up and its log no longer reaches it, so every node is in the same state. SAFE is right in the first world, and FIRING in the second.

So the rule is UNCERTAIN with `short_log`, and pages on the rest of its window, as [the reference](../../docs/reference/editing.md#what-an-edit-keeps) says. `a_keyed_window_that_starts_inside_a_longer_pane_says_that_it_is_short` shows that the doubt comes and ends.
Letting the day's rule [decide meanwhile](../edits.md#make-before-break) would hide the doubt, but only by putting the edit off for 50 minutes in which the shorter window pages nobody.
`a_keyed_window_that_is_shortened_to_finer_steps_is_never_in_doubt` is expected to fail.

## Before that

Found by the outside review of `010f926`, as a part of [an edit that throws away a day's sums](edit-drops-long-window.md).

**How it showed.** It is what is left of [an edit that throws away a day's sums](edit-drops-long-window.md). After an edit from `1d` to `1h`, a site with steady traffic says `short_log` for up to an hour. The rule has all its
other sums, but is never SAFE in that time. An edit from `1d` to `12h` or `6h` keeps the step, and has no such doubt.

**Cause.** A day slides in steps of a minute, and an hour in steps of 10 s. The new window's start comes to lie inside an old step, whose records the site has added up and no longer has in its log.
A record early in that minute and one late in it leave the site in the same state, and only one of them is in the new window. So an exact answer needs the finer steps to have been kept before the edit.

**The fix for rules without keys.** They now keep them: the last 50 minutes by the second, 5 hours by 10 s, and 50 hours by the minute, as far as their own step is coarser. Those are the longest windows that have such steps.
`a_window_that_is_shortened_to_finer_steps_is_never_in_doubt` shows it, and the site's randomised test no longer allows these rules that doubt. A window with a long offset and a short length can still need steps that were not kept.

**Its cost.** Up to 7,800 more steps for all such rules together, at a few bytes for each sum. The checkpoint has them at its end, where older releases do not look. After an upgrade they begin empty.

**Why not for keyed rules.** A day has 1,440 steps, and would have 6,240. That is up to four times the memory of a site's largest tables, for every such rule, edited or not. Counting the whole old step would instead make records leave up to a minute late, where
[the reference](../../docs/reference/rules.md#windows) promises 10 s. So such a rule says that it is in doubt, which hides nothing.

**What finer steps would cost, measured.** We fed a day of 1,000 uneven keys to a window with the day's table alone, and to one that also had five hours by 10 s and 50 minutes by the second, in a development build.

| Records a second | Saved bytes | Time |
|--:|---|---|
| 5 | 565,422 and 731,651, or +29% | 1.1 and 2.3 s |
| 50 | 2,280,526 and 2,924,250, or +28% | 3.9 and 5.5 s |

So our guess of four times the memory was wrong for uneven keys, since a short step has few of them. But each record is added three times, for every long keyed rule and for ever, where sources were allowed a tenth of a site's processor time.
That is too much for an hour of needless doubt after a rare edit, so the spare tables were not built.

**What cannot shorten it.** The log has the ticks of the last 10 minutes, which the window's start reaches last. Using it would end an hour's doubt after 50 minutes, and a longer log is already used if it covers the whole window.
A start that falls between two old steps is exact, but that is one step in six, and the rule would turn SAFE for 10 s in each minute. An old step without records is already no reason for doubt, unless it lies between two that have some.

**What is left to try.** The old step bounds what is missing. A site could report that bound for each key, and the rule would then be in doubt only when the missing part could decide it. That needs new bytes on the wire, and a change to the kernel.

**Keeping finer steps for keys was tried**, by giving a day's rule two more rules over the same sums, with windows of 5 hours and 50 minutes. After a simulated day of 50 keys that have records in every step, the checkpoint had 255 kB in place of 179.
That is 42% more, where four times had been feared, though memory was not measured. The edit to an hour still said `short_log`, so keeping the steps is not enough: the handover would also have to make use of them. That was not built.
