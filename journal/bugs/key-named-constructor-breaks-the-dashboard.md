# A key named `constructor` breaks the dashboard

**Fixed.** Found by a tester of the connectors, with no script.

**How it showed.** That rule's page threw an error, and stayed as it was under "Live".

**Cause.** The texts of the search boxes were looked up in an object, which inherits that name.

**Fix.** Only its own entries count.

**Test.** `a_key_may_have_a_name_that_every_object_of_the_browser_has`.

**Cost.** None.
