# A false page opens as a maintenance ends and its site returns

**Fixed.** Found by the simulator, in five of 100 fresh seeds of `--still`. It has not been shown on real processes.

**How it shows.** An alert is across only without a site that is away on maintenance, so its page is withheld. The maintenance ends at the instant at which the site starts again or is reached again. Within 0.3 s the page opens. In the shrunk plan it resolves 0.1 s later.

**Cause.** It is not traced. For that moment the site seems to count as neither excused nor missing.

**Fix.** It went with the changes to withheld pages between `52c5fd7d` and `d254b763`.

**Test.** The plan `maintenance-ends-as-its-site-returns` failed under 3 of 12 timings before those, and passes under 300 after them.

[Some relatives](pages-still-open-or-end-on-still-data.md) are open.
