# A namespace's token could not give a shared field a default of its own

**Fixed.**

**Found by** the outside review of a8ed07c0.

**How it showed.** It got 403 for an edit that the reference allows.

**Cause.** Any difference in a field that another namespace reads was refused.

**Fix.** Only a change of the form in which the others read it is.

**Test.** `a_default_of_its_own_for_a_shared_field_is_not_beyond_a_namespace`.
