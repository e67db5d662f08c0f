# A `tail` on a wrong path blinded its site

**Fixed.** Found by a tester of the connectors' fixes, and caused by ce6b95c5. Its script is `tail_that_never_read_blinds_its_site`.

**How it showed.** The site waited for the wrong path for good.

**The cause.** A run that had never been up said that it was stopping, which made it a source.

**The fix.** Such a run says nothing.

**The test** is `a_run_that_was_never_up_says_nothing_as_it_stops`.
