# Quick edits of labels during a flood make a watched key UNCERTAIN for a moment

**Fixed.** [Edits reconcile](../edits.md#edits-reconcile), so the monitor keeps its list of unwatched keys. The plan `edits-in-a-flood-doubt-a-watched-key` passes under 300 timings.

## Before that

Found by a sweep of the simulator.

**How it shows.** One of two sites has turned made-up keys away, both have just returned from a cut link, and their labels are edited eight times in 3.4 s. Round trips take 200 ms.
A calm key that was watched before the flood is then UNCERTAIN with `too_many_groups` in one answer. Nothing is SAFE that should not be, and no alert is late.

**The cause.** It is not traced. Each edit starts the rule's monitor afresh, and the view lists the unwatched keys anew. No fix has been tried.
