# The runbook's upgrade took a node that still ran ff81bee6 for upgraded

**Fixed.** Found by a tester of the operator's tools.

**How it showed.** ff81bee6 and its successors all called themselves 0.1.0. The runbook's loop compares `safezone_build_info` with the package's version, so it would pass a node that had not restarted.

**Cause.** Nobody had raised the version. The runbook's test makes up an earlier one, so it could not notice.

**Fix.** The version is 0.2.0. Nothing else was tried.

**Test.** `the_version_is_not_that_of_the_last_release`.

**Cost.** None.
