# `rules test` fired a key whose only record had the weight 0

**Fixed.** Found by a tester of the operator's tools. It was reported as `rules_test_fires_a_key_of_weight_zero`.

**How it showed.** Under a `below` count the case was FIRING, and the fleet SAFE.

**Cause.** A row of zeros made its key known. A site takes that for no record.

**Fix.** The cases leave such a row out too.

**Test.** `a_record_of_no_weight_makes_no_key_known`.
