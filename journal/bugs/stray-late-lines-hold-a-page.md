# Stray late lines held every page open

**Fixed.** Found by a tester of the connectors, with `stray-late-lines-hold-a-page`.

**How it showed.** One shipper sent 1,000 records every 5 s, and another log two late lines a second. Pages were still open four windows after the incident. ff81bee6 has it too.

**Cause.** The ticks between two good batches were a run of late ones, and so a gap. [Rejected lines had been mended](rejected-records-resolve-a-page.md), and late ones not.

**Fix.** Both use one test: a run counts only if its records come at least half as fast as the good ones did.

**Test.** `stray_late_lines_between_the_batches_of_a_good_shipper_are_no_gap`.

**Cost.** None.
