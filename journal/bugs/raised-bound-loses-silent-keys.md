# Raising `max_groups` makes silent keys SAFE

**Fixed.**

Found by a sweep of the simulator, and then taken up by the outside review of `010f926`.

**How it showed.** A rule had turned hosts away, and they had fallen silent. Once its bound was raised they were SAFE, if another rule counted the same records by the same field (`raised_bound_loses_silent_keys`, and the plan of that name).

**Cause.** The edited rule took over the other rule's table, which had never remembered those hosts, and so asked for no fill.

**Fix.** A rule takes another's table only if its own leaves no keys to the log: it has turned none away, waits for no fill, and counts the same records (`Entry::leaves_keys_to_log`).

**Test.** `a_raised_bound_finds_its_silent_keys_though_another_rule_has_the_same_sums`.

**Cost.** A rule that comes to share its table with the edited one is `filling` with it for a moment.
