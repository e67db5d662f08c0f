# A batch that could never be taken was told to try again

**Fixed.**

Found by a tester of the clients and connectors, on real processes.

**How it showed.** With a small `--max-body-size`, an OTLP body whose records inherit wide numbers got 429 at an idle site, at every try. Its shipper was stuck on it, and the site said `input_blocked`.

**The cause.** Its columns needed more memory than all requests may hold together, and any lack of that was answered as overload.

**The fix.** A batch that needs more than it could get alone is answered with 413.

**What it cost.** Nothing that could be taken before is refused.

**The test.** `a_batch_whose_columns_could_never_fit_is_too_large_and_not_to_be_tried_again`.
