# A site that was killed just after a source's return forgot the gap

**Fixed.** Found by a tester of the fixes, with `crash-forgets-a-returned-sources-gap`.

**How it showed.** A source was away for longer than a rule's shortest window, and the site was killed 2 s after its return. The rule, which had been firing, was SAFE while some 14 s of its 40 s lacked that source's records. With the kill after 7 s it was UNCERTAIN.

**Cause.** The source was saved as up at once, and [its gap](returning-tail-forgets-its-gap.md) only with the next horizon, up to 5 s later. In between, neither file showed the absence.

**Fix.** The gaps are saved in the site's state before the list of sources is, and both are read under one lock. That also covers a `scrape` that returns and a source that is retired.
If the state cannot be saved, the list stays as it was, and both are tried again.

**Test.** `a_sources_gap_outlasts_a_kill_just_after_its_return_also_on_a_full_disk`.

**Cost.** One more write of the state when the list of sources and the gaps have both changed. A steady heartbeat writes nothing, and no format changes.
