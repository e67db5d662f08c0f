# The import refused a file that had a key with no value

**Fixed.** Found by a developer who tried rule files as people save them.

**How it showed.** A group whose alerts were all commented out, a bare `labels:` or an annotation with no text stopped the whole import, with an error such as "expected sequence start". promtool accepts all three.

**Cause.** YAML reads those as null, which is no list, map or text.

**Fix.** Null is empty there, as in Prometheus.

**Test.** `a_key_with_no_value_is_empty_as_in_prometheus`.
