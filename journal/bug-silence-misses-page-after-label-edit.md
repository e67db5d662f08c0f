# After an edit of labels, the dashboard's silence missed the open page

**Fixed.**

Found by a tester of the clients and connectors, on real processes. `010f926` has it too.

**How it showed.** A rule's `severity` was edited during an incident. **Silence** then made a silence that did not match the open page, and a group that was silenced was said not to be.

**The cause.** An open alert keeps its old labels, and the matchers were made from the running rule's.

**The fix.** The coordinator asks Alertmanager for the group's alerts, and takes the labels of the one whose `epoch` annotation is a change of that group in its own store. No other fleet's alert has such an epoch.
A label that the rule has gained since is matched as absent. Matching on `rule` and the group alone would have silenced other fleets that share the Alertmanager.

**The cost.** Alertmanager gets two questions in place of one. The running rule's labels still stand if it does not answer, if that change has left the store or the rule has an annotation `epoch` of its own,
or if the old labels would match another fleet's alert too. The page's own `silence` link always has the page's labels.

**The test.** `a_silence_has_the_labels_that_the_open_page_has_kept_and_matches_no_other_fleets` fails without the fix.
