# A key with no limit was in doubt, or stayed firing, if its ratio was infinite

**Fixed.**

**Found by** a tester.

**How it showed.** Under a table with no `default`, a made-up customer with only errors made the rule UNCERTAIN. A failing customer whose row was deleted kept its page.

**Cause.** Having no limit is a limit of 1e30, which an infinite value passes.

**Fix.** Such a key hides no crossing, and is back while it has no value.

**Test.** `a_key_with_no_limit_is_not_across_although_its_ratio_is_infinite`.
