# A shadow rule that is mended and made live in one edit pages for what the edit leaves out

**Open.**

**Found by** a tester of [the fix](leaving-the-shadow-with-a-new-field-pages-nobody.md) for the opposite fault.

**How it shows.** A shadow rule fires only for the errors of bots. One edit declares a field, adds a `where` that leaves them out, and takes `shadow` away. The earlier version goes on deciding while the new window fills, and pages. Taking `shadow` away in a later edit, once the new version has taken over, pages nobody.

**Two histories.** In the other, the `where` changes nothing and the customer truly fails. The sites' logs lack the field, so the past window is the same in both.

**What was tried.** The commit "Let the new version decide at once when an edit takes a rule out of the shadow" ended the false page. But a customer that then began to fail was not reported in 25 s, since the new version lacks most of its window. We chose the answer that pages, and took it back.

**What is left to try.** The earlier version's page could wait until the new one is across on the records that it has.

**Test.** `a_shadow_that_is_given_a_new_where_as_it_goes_live_does_not_go_on_deciding` is expected to fail.
