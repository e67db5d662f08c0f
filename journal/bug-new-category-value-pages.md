# Listing one more value of a category pages on steady traffic

**Fixed for `entropy` with `below` and `herfindahl` with `above`. Open for other rules.**

Found by a tester of the core, on real processes. `010f926` has it too.

**How it showed.** The traffic was a third each of east, west and images, which is 1.585 bits whether or not "images" is listed. An edit listed it.
Within 0.3 s a partial finding paged with "entropy(origin) = 1, below 1.2", and so did a rule on `herfindahl`.

**Cause.** A site cannot tell which of its older "other" records had the new value, so it said `lacks_field` and left those records out, and only those.
That is a skewed sample and not a shorter window. The leader [withholds only totals](bug-new-field-pages-everyone.md) under `lacks_field`.

**Fix.** A rule that fires when the mix is concentrated goes on counting those records as "other" (`Rule::keeps_other_of`), whether its older sums come from panes, from a table or from the log.
At the edit its value is then what it was before. Entropy is concave and the Herfindahl index is convex, so a window of older and newer records is no more concentrated than both of its parts.
The leader is unchanged and no finding is held back.

**Cost.** For one window, one value's records are split between its own count and "other". That adds at most one bit times their share to the entropy, so a mix that is only just across can page later, by up to a window.
The finding's value is still not the true one, which no site knows, and the status says so. A fill from the log sums such batches twice.

**What is still open.** Other rules get the same sums as before, and can page falsely. Counting the records as "other" would be no better for them: it raises a `kl_divergence` whose "other" has a small weight, and the split raises an `entropy` with `above`.
A fill leaves the records out for a concentration rule too, if it shares its sums with such a rule. An edit that also tightens the limit beyond what the old list gave still pages.
To withhold these findings would lose true pages for a window, as [earlier fixes did](testers.md#what-the-fixes-broke), so that was not built.
A full fix pages only if the value is across however the unknown records are shared out. The leader needs their number for that, which changes the wire format.

**Tests.** `listing_one_more_value_does_not_make_steady_traffic_look_concentrated` fails without the fix. `a_flood_from_any_origin_is_across_just_after_one_more_value_was_listed` shows that a true incident is still found.
`listing_one_more_value_does_not_make_steady_traffic_diverge` is expected to fail.
