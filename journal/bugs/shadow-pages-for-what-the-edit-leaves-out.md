# A shadow rule that is mended and made live in one edit paged for what the edit leaves out

**Fixed** for means, ratios and the like. **Open** for totals, for rules with several windows, and where the edit changes the keys.

**Found by** a tester of [the fix](leaving-the-shadow-with-a-new-field-pages-nobody.md) for the opposite fault.

**How it showed.** A shadow rule fires only for the errors of bots. One edit declares a field, adds a `where` that leaves them out, and takes `shadow` away. The earlier version went on deciding while the new window filled, and paged.

**Two histories.** In the other, the `where` changes nothing and the customer truly fails. The sites' logs lack the field, so the past window is the same in both. The records that come after the edit tell them apart.

**What failed.** The commit "Let the new version decide at once when an edit takes a rule out of the shadow" ended the false page. But a customer that then began to fail was not reported in 25 s, since the new version lacks most of its window. It was taken back.

**Fix.** The earlier version goes on deciding, on trial. A group's page opens, or leaves the shadow, only while the new version is across too on the records that it has. The leader compares the two once in a tick.

**Cost.** A true failure pages once its group has had `min_records` since the edit, and a round trip later than it did.

**What is left.** A total over a few seconds is under its limit whether or not its customer fails, and the leader has no sums of a calm key to stretch. A comparison of windows has no past yet. There the earlier version still pages at once, which is the answer that pages.

**Test.** `a_shadow_that_reads_a_new_field_as_it_goes_live_pages_only_for_what_the_new_version_finds_too`, which was an expected failure in a shorter form.
