# A group that was asked for by a value that no key can have was SAFE

**Fixed.** Its reproduction is `undeclared_value_is_safe`.

Found by the outside review of `010f926`.

**How it showed.** Every record had the origin `north`, which the category does not declare, and the version `1.5`, and every one failed. `?origin=north` and `?version=1.5` were answered SAFE.

**Cause.** The API took the text of the query as the key. Those records count under `other` and `1.50`, and a key that was never mentioned is SAFE.

**Fix.** `Rule::group_value` reads the text as a site would, and every call about one group goes through it. The answer names the group that it is about. An empty or unreadable value gets 400. Refusing undeclared values too would have broken the promise that any key can be asked for.

**Test.** `readers::a_group_is_looked_up_by_the_value_that_its_records_count_under`.

**Cost.** None.
