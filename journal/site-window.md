# Windows across a change of rules

**The problem.** New rules must be filled from the log while seals go on every 100 ms, and rules that did not change must
not notice. With 1,000 sums the window holds 6 million numbers.

I considered two ways and built neither. Rewriting the panes for the new rules puts that copy on the thread that seals.
Building a whole new window from the log sums 64 rules again to add one, and lets a gap in the log disturb rules that were complete.

Sums add, so nothing need be copied. A change begins a new generation of panes, the old generation only ages, and a rule's window is the total of
the generations that keep its sums. A fill is one more generation, for the waiting rules alone. Recovery replays the log's changes of rules through
the same calls, so it has no logic of its own for them. A property test mixes ticks, skips, changes and late fills, and compares
every rule that has no caveat with a sum from scratch.

The cost: a fill was not saved, so a restart within a window of a change filled again. Since then, [checkpoints](site-checkpoints.md)
hold fills too.

Panes are varints in chunks, where plain `i128`s would be 95 MiB for 1,034 sums. The whole process takes 31 MiB then
([site-costs.md](site-costs.md)).

**Changed fields** are judged by the records and not by the declarations. A longer list of categories is a gap only if some logged
record was "other", and fewer decimals only if a logged number lies on a tie.
