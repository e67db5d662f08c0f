# New `decimals` on a `by` field page every firing key again

**Open.** Found by the outside review of ff81bee6 as a lead, and shown by a tester of the connectors as the case `decimals` of `leads`.

**How it showed.** The key `1.5` became `1.50`. Its page resolved, and a new one opened.

**Cause.** A key is its spelling.

**What was weighed.** Nothing. There was no time.

**Test.** None shows it.
