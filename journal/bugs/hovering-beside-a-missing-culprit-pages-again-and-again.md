# Hovering beside a missing culprit pages again and again

**Open.** A tester of the core found it, with the script `hovering_beside_a_missing_culprit_pages_again_and_again`.

While the site at fault was paused, the others hovered about the limit, and one failure paged six times in 40 s.
The cause, the attempt and the test are those of [a short absence that pages again](short-absence-pages-a-failing-customer-again.md).
