# After an edit of labels, the dashboard's silence missed the open page

**Fixed.** A silence matches only the rule, the group and `safezone_fleet`. The test is `a_silence_matches_the_open_page_and_the_next_although_labels_are_edited`. See [delivery](../delivery.md).

The rest of this page describes the bug as it stood at `1a9b12ab`.

Found by a tester of the clients and connectors, on real processes. `010f926` has it too.

**How it showed.** A rule's `severity` was edited during an incident. **Silence** then made a silence that did not match the open page, and a group that was silenced was said not to be.

**The cause.** An open alert keeps its old labels, and the matchers were made from the running rule's.

**What was tried.** The coordinator asked Alertmanager for the group's alerts, and took the labels of one whose `epoch` annotation was a change of that group in its own store.
Matching on `rule` and the group alone would have silenced other fleets that share the Alertmanager.

**Why it was undone.** A tester who tried to break it showed two cases that had been right before.

- The silence had the old labels, so the group's next incident paged inside it.
- A group can have two open alerts: its own with the old labels, which waits for a missing site, and a partial finding with the new ones. For 3 of 8 groups the silence missed the page that had just been sent, and the API said `silenced: true`.

**What is left to try.** A matcher such as `severity=~"page|critical"` for each label that differs would cover both the open page and the next. Meanwhile the page's own `silence` link always has the page's labels.

**The test.** `a_silence_matches_the_labels_that_the_open_page_has_kept` is expected to fail.
