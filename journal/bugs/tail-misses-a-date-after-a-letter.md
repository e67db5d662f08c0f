# `tail` stayed on yesterday's file if the date had an unusual place or form

Found by the outside review of a8ed07c0.

**How it showed.** Given `log20270110.txt`, `tail` never read `log20270111.txt`, and its source stayed up.

**The cause.** A date had to follow neither a letter nor a digit. Dates in other forms, or in a directory's name, were passed over in the same silence.

**The fix.** A date may be next to a letter. For anything else that may be a date, `tail` reports a failure once its log has stopped growing and a later file has been written to.
It does not follow that file, since a number that only looks like a date may be another server's.

The first fix took `ip-172-31-10-25.log` for a dated log, and its busy neighbour for a successor, as a tester found. A successor's date must now have its full year, or be within a day of the file's own.

**The test** is `a_dated_log_that_has_stopped_while_a_later_one_grows_is_a_failure`.
